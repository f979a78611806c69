//! Keeping the aborts that this router has told of, if the claim replicas that granted their IDs are lost.
//!
//! Their successors would grant such an ID to a second copy of its first statement. Aborts are too many to report each to the
//! catalog, so a session's latest is reported only once a group has been formed again, or an epoch has ended.

use waybill_protocol::TransactionId;

use super::Transactions;
use super::session::Stage;
use crate::commit::Epoch;

/// One session's numbers, each with the epoch in which it was claimed.
#[derive(Default)]
pub(super) struct UnreportedAbort {
    running: Option<(u64, Epoch)>,
    aborted: Option<(u64, Epoch)>,
}

impl UnreportedAbort {
    pub(super) fn begin(&mut self, number: u64, epoch: Epoch) {
        self.running = Some((number, epoch));
    }

    /// Call it before the session goes on from `number`.
    pub(super) fn observe(&mut self, number: u64, stage: &Stage) {
        let has_aborted = |running: &mut (u64, Epoch)| {
            running.0 == number && matches!(stage, Stage::Aborted { attempt: Some(_), .. })
        };
        self.aborted = self.running.take_if(has_aborted).or(self.aborted);
    }
}

impl Transactions {
    pub(crate) fn report_aborts_at_risk(&self) {
        let is_any_lost = self.is_any_group_usurped();
        if !is_any_lost && !self.group_incarnations().has_successors() {
            return;
        }
        for mut shard in self.process().sessions.0.shards() {
            for (&session, state) in shard.iter_mut() {
                state.unreported_abort.observe(state.number, &state.stage);
                let is_at_risk = |it: &mut (u64, Epoch)| is_any_lost || self.epochs().has_ended(it.1);
                if let Some((number, epoch)) = state.unreported_abort.aborted.take_if(is_at_risk) {
                    self.note_refused(TransactionId { session, number }, epoch);
                }
            }
        }
    }
}
