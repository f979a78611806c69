//! Telling a router that a request is waiting for a decision, which it may be holding back for other traffic.
//!
//! That costs the waiter one round trip at most, which is what it paid when every decision left at once.

use waybill_protocol::{Attempt, LinkId, NodeMessage};

use crate::base::wait::LockKey;
use crate::log::Log;
use crate::txn::Transactions;

impl Transactions {
    /// For an attempt that has just been pre-committed, over a link on which decisions may ride.
    pub(crate) fn expect_decision(&mut self, log: &mut Log, attempt: Attempt, link: LinkId) {
        // The decision on a busy document is never held back.
        let Some(prepared) = self.prepared.get(attempt).filter(|it| !it.is_contended && it.shares.is_empty()) else {
            return;
        };
        if prepared.locks.iter().any(|lock| self.locks.is_wanted(lock)) {
            log.notify_once_logged(link, NodeMessage::DecisionAwaited);
        } else {
            self.prepared.note_deciding_link(attempt, link);
        }
    }

    /// Whether the lock's holder has been pre-committed, and nothing has asked for its decision yet. Its client may have gone on to
    /// another transaction, which should find the document as free as if the decision had been sent.
    pub(super) fn may_lack_decision(&self, key: &LockKey) -> bool {
        matches!(*self.locks.holders(key), [holder] if self.prepared.get(holder).is_some_and(|it| it.deciding_link.is_some()))
    }

    /// For a request that is about to wait for this lock. Each holder's router is told once.
    pub(crate) fn ask_for_decision(&mut self, log: &mut Log, key: &LockKey) {
        if let [holder] = *self.locks.holders(key)
            && let Some(link) = self.prepared.take_deciding_link(holder)
        {
            log.notify(link, NodeMessage::DecisionAwaited);
        }
    }
}
