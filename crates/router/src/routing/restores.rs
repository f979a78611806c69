//! The count of batches of outcomes that have been restored here, which is read after an entry and before its use; see `replays`.

use std::sync::atomic::Ordering::SeqCst;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Counters;
use waybill_document::trusted;
use waybill_protocol::CollectionId;

use super::Routing;
use crate::error::Cause;

const COUNTER: &str = "restoredBatches";
/// The last collection that had been made by the time of some count. A restore has made all of its own before it counts a batch.
const RESTORED_THROUGH: &str = "restoredThrough";

impl Routing {
    pub(crate) async fn count_restored_batch(&self) -> Result<(), Cause> {
        self.increment_counter(COUNTER).await?;
        let (count, last) = (self.read_counter(COUNTER).await?.cast_signed(), self.last_collection_id().await?);
        let raise = rawdoc! { "$max": { "count": count, "collection": i64::from(last.0) } };
        self.upsert_in_catalog(Counters, rawdoc! { "_id": RESTORED_THROUGH }, raise).await
    }

    /// No later collection has come from a restore. A router of format 30 counts a batch without saying so, and then any may have.
    pub(crate) async fn last_restored_collection(&self) -> Result<CollectionId, Cause> {
        let count = self.read_counter(COUNTER).await?;
        let found = self.read_catalog(Counters, rawdoc! { "_id": RESTORED_THROUGH }).await?;
        let noted = |name| found.first().map_or(Ok(0), |note| trusted(note).get_i64(name));
        Ok(CollectionId(if noted("count")?.cast_unsigned() < count { u32::MAX } else { noted("collection")? as u32 }))
    }

    pub(crate) async fn learn_of_restores(&self) -> Result<(), Cause> {
        self.note_restored_batches(self.read_counter(COUNTER).await?);
        Ok(())
    }

    pub(crate) fn restored_batches(&self) -> u64 {
        self.process().restored_batches.load(SeqCst)
    }

    pub(crate) fn note_restored_batches(&self, count: u64) {
        self.process().restored_batches.fetch_max(count, SeqCst);
    }
}
