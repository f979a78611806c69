//! The count of batches of outcomes that have been restored here, which is read after an entry and before its use; see `replays`.

use std::sync::atomic::Ordering::SeqCst;

use super::Routing;
use crate::error::Cause;

const COUNTER: &str = "restoredBatches";

impl Routing {
    pub(crate) async fn count_restored_batch(&self) -> Result<(), Cause> {
        self.increment_counter(COUNTER).await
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
