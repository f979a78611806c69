//! The count of batches of outcomes that have been restored here, which is read after an entry and before its use; see `replays`.

use std::sync::atomic::Ordering::SeqCst;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Counters;
use waybill_document::trusted;

use super::Routing;
use crate::error::Cause;

const COUNTER: &str = "restoredBatches";

impl Routing {
    pub(crate) async fn count_restored_batch(&self) -> Result<(), Cause> {
        self.upsert_in_catalog(Counters, rawdoc! { "_id": COUNTER }, rawdoc! { "$inc": { "count": 1_i64 } }).await
    }

    pub(crate) async fn learn_of_restores(&self) -> Result<(), Cause> {
        if let Some(counter) = self.read_catalog(Counters, rawdoc! { "_id": COUNTER }).await?.first() {
            self.note_restored_batches(trusted(counter).get_i64("count")? as u64);
        }
        Ok(())
    }

    pub(crate) fn restored_batches(&self) -> u64 {
        self.process().restored_batches.load(SeqCst)
    }

    pub(crate) fn note_restored_batches(&self, count: u64) {
        self.process().restored_batches.fetch_max(count, SeqCst);
    }
}
