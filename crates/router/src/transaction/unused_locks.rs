//! Giving up a read's locks, once its client has taken longer to write than its kind's writers do.
//!
//! Where readers and writers cannot be told apart, both lock. A group would wait 0.1 s for each reader's write. No answer
//! rests on this: such a lock may lapse at any time, and a write that comes after all is checked afresh.

use std::time::Duration;

use waybill_protocol::{Attempt, GroupId, Pin, RouterMessage, SessionId};

use super::Transactions;
use super::lock_predictor::Kind;
use super::session::Stage;
use super::state::Transaction;

impl Transactions {
    /// `place` is the read's among the transaction's watched reads.
    pub(crate) fn release_if_unused(
        &self,
        transaction: &Transaction,
        (kind, place): (Kind, usize),
        locks: Vec<(GroupId, Pin)>,
    ) {
        let Some(grace) = self.lock_predictor().grace(kind).filter(|_| !locks.is_empty()) else { return };
        let (worker, session, attempt) = (self.clone(), transaction.id.session, transaction.attempt);
        self.spawn(async move {
            if worker.outlasts_grace(session, attempt, place, grace, &locks).await {
                for (group, key) in locks {
                    worker.hint_at_read_locks(group, RouterMessage::ReleaseReadLock { attempt, key }).await;
                }
            }
        });
    }

    /// If so, the transaction's copies of those documents are dropped, so that only their group answers a write.
    async fn outlasts_grace(
        &self,
        session: SessionId,
        attempt: Attempt,
        place: usize,
        grace: Duration,
        locks: &[(GroupId, Pin)],
    ) -> bool {
        loop {
            self.sleep(grace).await;
            let mut shard = self.process().sessions.0.shard(&session);
            match shard.get_mut(&session).map(|it| &mut it.stage).filter(|stage| stage.attempt() == Some(attempt)) {
                Some(Stage::Running { .. }) => {}
                Some(Stage::Open(transaction)) => {
                    let is_unused = transaction.watched_reads.end_grace(place);
                    locks.iter().filter(|_| is_unused).for_each(|(group, key)| transaction.copies.forget(*group, key));
                    return is_unused;
                }
                _ => return false,
            }
        }
    }
}
