//! `dropDatabase`. It records which collections and views it found, and then any router may drop them.
//!
//! Invariant: nothing is dropped once the record is gone. The record is read after the entries that are then replaced,
//! and it goes only when each of those has been revised. So a router that was paused drops nothing that was put in the
//! database afterwards, even a collection that had been renamed out of it and has come back.
//!
//! Whoever would put something in the database finishes the drop first. What slips in all the same is recorded in a next
//! round, until the database has been seen empty. So every write from before that moment goes, and every later one stays.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection::Drops;
use waybill_catalog::{CollectionEntry, Stage};
use waybill_document::trusted;
use waybill_protocol::Document;

use super::unfinished;
use crate::error::Cause;
use crate::{Operation, Result, Worker};

pub(crate) struct DatabaseDrop {
    pub(crate) number: i64,
    database: String,
    /// Rises whenever `doomed` is replaced.
    round: i64,
    /// The `identity` of each collection and view.
    doomed: BTreeSet<String>,
}

impl Operation {
    pub async fn drop_database(&mut self, database: &str) -> Result<()> {
        self.change(database, async |worker, database| {
            // Or it could yet drop a collection that has been renamed out of the database, and comes back afterwards.
            worker.finish_drops_of(database).await.map_err(unfinished)?;
            let found = worker.read_in_use(database).await?;
            if found.is_empty() {
                return Ok(());
            }
            let number = worker.insert_numbered(Drops, record_of(database, 0, &found)).await?;
            worker.continue_drop(number).await.map_err(unfinished)
        })
        .await
    }
}

impl Worker {
    pub(crate) async fn database_drops(&self, filter: RawDocumentBuf) -> Result<Vec<DatabaseDrop>, Cause> {
        let parse = |record: &Document| {
            let record = trusted(record);
            let doomed = record.get_array("doomed")?.into_iter().filter_map(|it| Some(it.ok()?.as_str()?.to_owned()));
            let (number, database) = (record.get_i64("_id")?, record.get_str("database")?.to_owned());
            Ok(DatabaseDrop { number, database, round: record.get_i64("round")?, doomed: doomed.collect() })
        };
        self.read_catalog(Drops, filter).await?.iter().map(parse).collect()
    }

    /// Comes before a collection or a view is put in the database.
    pub(super) async fn finish_drops_of(&self, database: &str) -> Result<(), Cause> {
        for dropping in self.database_drops(rawdoc! { "database": database }).await? {
            Box::pin(self.continue_drop(dropping.number)).await?;
        }
        Ok(())
    }

    pub(crate) async fn continue_drop(&self, number: i64) -> Result<(), Cause> {
        while let Some(dropping) = self.database_drops(rawdoc! { "_id": number }).await?.pop() {
            let (database, this_round) = (&dropping.database, rawdoc! { "_id": number, "round": dropping.round });
            let found = self.read_in_use(database).await?;
            let is_left =
                |entry: &&CollectionEntry| entry.stage != Stage::Dropping && dropping.doomed.contains(&identity(entry));
            let left: Vec<_> = found.iter().filter(is_left).collect();
            if found.is_empty() {
                self.delete_from_catalog(Drops, this_round).await?;
            } else if !left.is_empty() {
                if !self.read_catalog(Drops, this_round).await?.is_empty() {
                    self.begin_drops(left).await?;
                }
            } else if found.iter().all(|entry| entry.stage == Stage::Dropping) {
                // Listing tells the groups.
                self.list_entries(Some(database)).await?;
            } else {
                self.replace_in_catalog(Drops, this_round, record_of(database, dropping.round + 1, &found)).await?;
            }
        }
        Ok(())
    }

    /// Ends no collection's drop. So a group that is down leaves no others in use meanwhile.
    async fn begin_drops(&self, mut entries: Vec<&CollectionEntry>) -> Result<(), Cause> {
        // Only the others need a group.
        entries.sort_by_key(|entry| entry.stage != Stage::Ready || !entry.moves.running.is_empty());
        for listed in entries {
            let Some(entry) = self.whole(listed).await? else { continue };
            match entry.stage {
                Stage::Ready => drop(self.store_entry(&entry.begin_drop()).await?),
                Stage::Dropped => drop(self.store_view(&entry, None).await?),
                _ => drop(self.load_finished(&entry.namespace).await?),
            }
        }
        Ok(())
    }

    /// The entries of the database's collections, at whatever stage, and of its views.
    async fn read_in_use(&self, database: &str) -> Result<Vec<CollectionEntry>, Cause> {
        let filter = rawdoc! { "$or": [{ "stage": { "$ne": "dropped" } }, { "options.viewOn": { "$exists": true } }] };
        self.read_entries(Some(database), filter).await
    }
}

fn record_of(database: &str, round: i64, doomed: &[CollectionEntry]) -> RawDocumentBuf {
    let doomed: RawArrayBuf = doomed.iter().map(|entry| bson::RawBson::String(identity(entry))).collect();
    rawdoc! { "database": database, "round": round, "doomed": doomed }
}

/// It outlasts a collection's renames and a view's changes, and differs for whatever next has the name.
fn identity(entry: &CollectionEntry) -> String {
    match entry.stage {
        Stage::Dropped => format!("{} {} {}", entry.id.0, entry.version, entry.namespace),
        _ => entry.id.0.to_string(),
    }
}
