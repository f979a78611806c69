//! `dropDatabase`. It stores a record, and then any router may drop what the database holds.
//!
//! Invariant: nothing is dropped once the record is gone. Whoever would replace entries reads them, and then begins a new
//! round in the record. The record goes only if the database has been seen empty in its last round, so each of those
//! entries has been revised by then. A router that was paused therefore drops nothing that is put in the database
//! afterwards, nor a collection that had been renamed out of it and has come back.
//!
//! Invariant: the database is empty when the record goes, which is when streams show the drop. Whoever would use a vacant name
//! first marks its entry as *wanted*, and then looks for a record. So either it finishes the drop itself, or the drop finds the
//! mark, and revises the entry under it.
//!
//! As in MongoDB, a database outlasts its last collection. A *remnant* says so, until the database is dropped.

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection::{Collections, Counters, Drops};
use waybill_catalog::{CollectionEntry, Stage, database_of};
use waybill_document::trusted;
use waybill_protocol::Document;

use super::describe::in_use;
use super::{Ddl, DdlCommand, unfinished};
use crate::error::{Cause, Result};

pub(crate) struct DatabaseDrop {
    pub(crate) number: i64,
    database: String,
    round: i64,
}

impl DdlCommand<'_> {
    pub async fn drop_database(&mut self, database: &str) -> Result<()> {
        self.change(database, async |worker, database| {
            // Or it could yet drop a collection that has been renamed out of the database, and comes back afterwards.
            worker.finish_drops_of(database).await.map_err(unfinished)?;
            let remnant = worker.read_catalog(Counters, remnant_of(database)).await?.pop();
            if remnant.is_none() && worker.read_entries(Some(database), in_use()).await?.is_empty() {
                return Ok(());
            }
            let number = worker.insert_numbered(Drops, rawdoc! { "database": database, "round": 0_i64 }).await?;
            if let Some(remnant) = remnant {
                worker.delete_from_catalog(Counters, trusted(&remnant).to_owned()).await.map_err(unfinished)?;
            }
            worker.continue_drop(number).await.map_err(unfinished)
        })
        .await
    }
}

impl Ddl {
    pub(crate) async fn database_drops(&self, filter: RawDocumentBuf) -> Result<Vec<DatabaseDrop>, Cause> {
        let parse = |record: &Document| {
            let record = trusted(record);
            let (number, database) = (record.get_i64("_id")?, record.get_str("database")?.to_owned());
            Ok(DatabaseDrop { number, database, round: record.get_i64("round")? })
        };
        self.read_catalog(Drops, filter).await?.iter().map(parse).collect()
    }

    /// Comes before a collection or a view is stored over this entry of an unused name. False if that must be read again.
    pub(super) async fn want_vacancy(&self, vacancy: &CollectionEntry) -> Result<bool, Cause> {
        // The revision stays, so that those who want one name do not make each other begin again.
        let unchanged = rawdoc! { "_id": vacancy.namespace.as_str(), "revision": vacancy.revision as i64 };
        Ok(self.replace_in_catalog(Collections, unchanged, rawdoc! { "$set": { "wanted": true } }).await?
            && !self.finish_drops_of(database_of(&vacancy.namespace)).await?)
    }

    /// Comes before a collection or a view leaves its database.
    pub(super) async fn leave_remnant(&self, namespace: &str) -> Result<(), Cause> {
        // An earlier drop's late deletion then misses it.
        let stamp = rawdoc! { "$set": { "stamp": self.random() as i64 } };
        self.upsert_in_catalog(Counters, remnant_of(database_of(namespace)), stamp).await
    }

    /// Whether there were any.
    pub(super) async fn finish_drops_of(&self, database: &str) -> Result<bool, Cause> {
        let drops = self.database_drops(rawdoc! { "database": database }).await?;
        for dropping in &drops {
            Box::pin(self.continue_drop(dropping.number)).await?;
        }
        Ok(!drops.is_empty())
    }

    pub(crate) async fn continue_drop(&self, number: i64) -> Result<(), Cause> {
        while let Some(dropping) = self.database_drops(rawdoc! { "_id": number }).await?.pop() {
            let (database, this_round) = (&dropping.database, rawdoc! { "_id": number, "round": dropping.round });
            let found = self.read_entries(Some(database), rawdoc! { "$or": [in_use(), { "wanted": true }] }).await?;
            let left: Vec<_> = found.iter().filter(|entry| entry.stage != Stage::Dropping).collect();
            if found.is_empty() {
                self.delete_from_catalog(Drops, this_round).await?;
            } else if left.is_empty() {
                // Listing tells the groups.
                self.list_entries(Some(database)).await?;
            } else if self.replace_in_catalog(Drops, this_round, rawdoc! { "$inc": { "round": 1_i64 } }).await? {
                self.begin_drops(left).await?;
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
                Stage::Dropped if entry.view().is_none() => drop(self.store_entry(&entry.revised()).await?),
                Stage::Dropped => drop(self.store_view(&entry, None).await?),
                _ => drop(self.load_finished(&entry.namespace).await?),
            }
        }
        Ok(())
    }
}

fn remnant_of(database: &str) -> RawDocumentBuf {
    rawdoc! { "_id": format!("remnant.{database}") }
}
