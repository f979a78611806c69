//! `dropDatabase`. It records which collections and views it found, and then any router may drop them.
//!
//! Invariant: nothing is dropped once the record is gone. The record is read after the entries that are then replaced,
//! and it goes only when each of those has been revised. So a router that was paused drops nothing that was put in the
//! database afterwards, even a collection that had been renamed out of it and has come back.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, rawdoc};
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
    /// The `identity` of each collection and view.
    doomed: BTreeSet<String>,
}

impl Operation {
    /// Drops what it finds at first, each once, whatever that is called in the database by then.
    pub async fn drop_database(&mut self, database: &str) -> Result<()> {
        self.change(database, async |worker, database| {
            // Or it could yet drop a collection that has been renamed out of the database, and comes back afterwards.
            for earlier in worker.database_drops().await?.iter().filter(|earlier| earlier.database == database) {
                worker.continue_drop(earlier).await.map_err(unfinished)?;
            }
            let doomed: BTreeSet<_> = worker.read_in_use(database).await?.iter().map(identity).collect();
            if doomed.is_empty() {
                return Ok(());
            }
            let mut dropping = DatabaseDrop { number: 0, database: database.to_owned(), doomed };
            let doomed: RawArrayBuf = dropping.doomed.iter().map(String::as_str).collect();
            dropping.number = worker.insert_numbered(Drops, rawdoc! { "database": database, "doomed": doomed }).await?;
            worker.continue_drop(&dropping).await.map_err(unfinished)?;
            // Listing tells the groups.
            worker.list_entries(Some(database)).await.map(drop).map_err(unfinished)
        })
        .await
    }
}

impl Worker {
    pub(crate) async fn database_drops(&self) -> Result<Vec<DatabaseDrop>, Cause> {
        let parse = |record: &Document| {
            let record = trusted(record);
            let doomed = record.get_array("doomed")?.into_iter().filter_map(|it| Some(it.ok()?.as_str()?.to_owned()));
            let (number, database) = (record.get_i64("_id")?, record.get_str("database")?.to_owned());
            Ok(DatabaseDrop { number, database, doomed: doomed.collect() })
        };
        self.read_catalog(Drops, rawdoc! {}).await?.iter().map(parse).collect()
    }

    /// Begins every collection's drop, and ends none. So a group that is down leaves no others in use meanwhile.
    pub(crate) async fn continue_drop(&self, dropping: &DatabaseDrop) -> Result<(), Cause> {
        let record = || rawdoc! { "_id": dropping.number };
        loop {
            let mut left = self.read_in_use(&dropping.database).await?;
            left.retain(|entry| entry.stage != Stage::Dropping && dropping.doomed.contains(&identity(entry)));
            if left.is_empty() {
                return self.delete_from_catalog(Drops, record()).await.map(drop);
            } else if self.read_catalog(Drops, record()).await?.is_empty() {
                return Ok(());
            }
            // Only the others need a group.
            left.sort_by_key(|entry| entry.stage != Stage::Ready || !entry.moves.running.is_empty());
            for listed in left {
                let Some(entry) = self.whole(&listed).await? else { continue };
                match entry.stage {
                    Stage::Ready => drop(self.store_entry(&entry.begin_drop()).await?),
                    Stage::Dropped => drop(self.store_view(&entry, None).await?),
                    _ => drop(self.load_finished(&entry.namespace).await?),
                }
            }
        }
    }

    /// The entries of the database's collections, at whatever stage, and of its views.
    async fn read_in_use(&self, database: &str) -> Result<Vec<CollectionEntry>, Cause> {
        let filter = rawdoc! { "$or": [{ "stage": { "$ne": "dropped" } }, { "options.viewOn": { "$exists": true } }] };
        self.read_entries(Some(database), filter).await
    }
}

/// It outlasts a collection's renames and a view's changes, and differs for whatever next has the name.
fn identity(entry: &CollectionEntry) -> String {
    match entry.stage {
        Stage::Dropped => format!("{} {} {}", entry.id.0, entry.version, entry.namespace),
        _ => entry.id.0.to_string(),
    }
}
