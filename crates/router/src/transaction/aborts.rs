//! Keeping the aborts that this router has told of, if the claim replicas that granted their IDs are lost.
//!
//! Their successors would grant such an ID to a second copy of its first statement. Aborts are too many to report each to the
//! catalog, so a session's latest is reported only once a group has been formed again, or an epoch has ended.

use waybill_protocol::{Reservation, ReservationState, TransactionId};

use super::Transactions;
use super::session::Stage;
use crate::commit::{Abort, Epoch};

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
    /// Their statuses would otherwise be unknown.
    fn report_unprepared_with_lost_anchors(&self) {
        for (id, anchored) in self.recovery().take_own_anchored() {
            let mut shard = self.process().sessions.0.shard(&id);
            let Some(session) = shard.get_mut(&id).filter(|it| it.stage.attempt() == Some(anchored.name)) else {
                continue;
            };
            self.abort_session(session, &Abort::EpochEnded.to_string());
            if matches!(session.stage, Stage::Aborted { .. }) {
                self.recovery()
                    .note_ended(id, Reservation { end: session.number, state: ReservationState::Ended, ..anchored });
            }
        }
    }

    pub(crate) fn report_aborts_at_risk(&self) {
        let is_any_lost = self.recovery().is_any_group_usurped();
        if !is_any_lost && !self.group_incarnations().has_successors() {
            return;
        }
        self.report_unprepared_with_lost_anchors();
        for mut shard in self.process().sessions.0.shards() {
            for (&session, state) in shard.iter_mut() {
                state.unreported_abort.observe(state.number, &state.stage);
                let is_at_risk = |it: &mut (u64, Epoch)| is_any_lost || self.recovery().has_epoch_ended(it.1);
                if let Some((number, epoch)) = state.unreported_abort.aborted.take_if(is_at_risk) {
                    self.recovery().note_refused(TransactionId { session, number }, epoch);
                }
            }
        }
    }
}
