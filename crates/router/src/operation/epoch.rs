//! Ending a command's snapshot when an epoch begins; see `commit::recovery::epochs`.

use waybill_document::Code;
use waybill_protocol::{Rule, Timestamp};

use super::{Operation, Scope};
use crate::error::Cause;

impl Operation {
    /// Comes after the replies for that time, and before anything in them is used.
    pub(crate) fn check_epoch(&self, time: Timestamp) -> Result<(), Cause> {
        let epoch = self.transaction().map_or(self.loss_guard.epoch(), |transaction| transaction.epoch);
        if self.worker.recovery().has_epoch_ended(epoch) && !epoch.is_safe(time) && Rule::EndOldSnapshots.holds() {
            let message = "the loss of a group has been accepted since this snapshot was taken";
            return Err(Cause::new(Code::SnapshotUnavailable, message));
        }
        Ok(())
    }

    /// For a read that takes a snapshot of its own, or starts again.
    pub(crate) fn renew_epoch(&mut self) {
        self.loss_guard.set_epoch(self.worker.recovery().epoch());
    }

    /// A snapshot session will name the time of its first read from then on.
    pub(crate) async fn make_read_time_safe(&mut self) -> Result<(), Cause> {
        if !matches!(self.scope, Scope::Snapshot(None)) {
            return Ok(());
        }
        let outcome =
            self.worker.recovery().make_safe(self.read_time).await.and_then(|()| self.check_epoch(self.read_time));
        if let Some(cursor) = self.opened_cursor.take_if(|_| outcome.is_err()) {
            self.worker.kill_cursor(cursor);
        }
        outcome
    }
}
