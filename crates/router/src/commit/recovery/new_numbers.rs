//! Which IDs can still be called aborted, after a loss that some router has not reported on; see `witnesses`.
//!
//! That router may have sent the lost group a retryable write under any number, unclaimed. But it sent none under a transaction's number.
//! And a session that has begun a transaction since the loss, and asked to commit it, had used no higher number before.
//! So while a witness is silent, routers tell the catalog of each transaction that begins, until its session has asked for such a commit.
//!
//! Nobody waits for that. What goes unreported only leaves an outcome unknown.

use std::collections::BTreeSet;
use std::sync::Mutex;

use waybill_protocol::{SessionId, TransactionId};

use super::epochs::Epoch;
use super::{Chore, Recovery};
use crate::commit::fences::{Bit, Fences};
use crate::error::Cause;
use crate::runtime::{Sharded, lock, try_join_all};

const UNREPORTED_MAX: usize = 100_000;
const REPORTS_IN_FLIGHT_MAX: usize = 30;
/// A session that is forgotten is reported again.
const SESSIONS_PER_SHARD_MAX: usize = 4000;

#[derive(Default)]
pub(super) struct NewNumbers {
    unreported: Mutex<BTreeSet<(TransactionId, Step)>>,
    /// The latest epoch in which each session has asked this router to commit.
    committing_in: Sharded<SessionId, bson::Timestamp>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Begun,
    /// It began in this epoch.
    Committing(bson::Timestamp),
}

impl Recovery {
    pub(super) fn note_begun(&self, id: TransactionId) {
        self.note_step(id, Step::Begun);
    }

    pub(super) fn note_committing(&self, id: TransactionId, claimed_in: Epoch) {
        self.note_step(id, Step::Committing(claimed_in.stored()));
    }

    fn note_step(&self, id: TransactionId, step: Step) {
        if !self.may_lack_witness() {
            return;
        }
        let known = &self.process().new_numbers;
        {
            let (mut shard, mut unreported) = (known.committing_in.shard(&id.session), lock(&known.unreported));
            if shard.get(&id.session) == Some(&self.epoch().stored()) || unreported.len() >= UNREPORTED_MAX {
                return;
            }
            if let Step::Committing(epoch) = step {
                if shard.len() >= SESSIONS_PER_SHARD_MAX {
                    shard.clear();
                }
                shard.insert(id.session, epoch);
            }
            unreported.insert((id, step));
        }
        self.report_new_numbers_if_any();
    }

    pub(super) fn report_new_numbers_if_any(&self) {
        self.start_chore(Chore::ReportNewNumbers, async |worker| {
            let unreported = &worker.process().new_numbers.unreported;
            loop {
                let some: Vec<_> = lock(unreported).iter().copied().take(REPORTS_IN_FLIGHT_MAX).collect();
                if some.is_empty() {
                    return Ok(());
                }
                try_join_all(some.iter().map(|&(id, step)| worker.store_step(id, step))).await?;
                some.iter().for_each(|stored| _ = lock(unreported).remove(stored));
            }
        });
    }

    async fn store_step(&self, id: TransactionId, step: Step) -> Result<(), Cause> {
        match step {
            Step::Begun => Fences(self).set(id, Bit::Begun).await,
            Step::Committing(epoch) => Fences(self).lower_first_commit(id, epoch).await,
        }
    }

    pub(super) async fn may_be_unreported_write(&self, id: TransactionId) -> Result<bool, Cause> {
        // Nobody runs anything as `anyones`.
        Ok(id.session != id.session.anyones()
            && self.may_lack_witness()
            && Fences(self)
                .first_commit(id.session, self.epoch().stored())
                .await?
                .is_none_or(|first| id.number < first)
            && !Fences(self).has_own(id, Bit::Begun).await?
            && !self.is_claimed_by_transaction(id).await?
            && self.lacks_witness().await?
            && !self.was_settled_as_new(id).await?)
    }

    /// Routers of format 30 reported no beginnings. For an ID that they have settled, the claim replicas still show its own.
    async fn was_settled_as_new(&self, id: TransactionId) -> Result<bool, Cause> {
        Ok(Fences(self).has_own(id, Bit::Fenced).await?
            && !Fences(self).has_own(id, Bit::Written).await?
            && self.is_claimed_since_loss(id).await?)
    }
}
