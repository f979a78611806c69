//! Which IDs can still be called aborted, after a loss that some router has not reported on; see `witnesses`.
//!
//! That router may have sent the lost group a retryable write under any number, unclaimed. But it sent none under a transaction's number.
//! And a session that has begun a transaction since the loss, and asked to commit it, had used no higher number before.
//! So while a witness is silent, routers tell the catalog of each transaction that begins, until its session has asked for such a commit.
//!
//! Nobody waits for that. What goes unreported only leaves an outcome unknown.

use std::collections::BTreeSet;
use std::sync::Mutex;

use bson::raw::CString;
use bson::rawdoc;
use waybill_catalog::SystemCollection;
use waybill_protocol::{SessionId, TransactionId};

use super::epochs::Epoch;
use super::{Chore, Coordinator};
use crate::commit::status::fence_of;
use crate::error::Cause;
use crate::runtime::{Sharded, lock, try_join_all};

/// The field of a document of fences with a bit for each transaction that has begun.
const BEGUN: &str = "begun";
const UNREPORTED_MAX: usize = 100_000;
const REPORTS_IN_FLIGHT_MAX: usize = 30;
/// A session that is forgotten is reported again.
const SESSIONS_PER_SHARD_MAX: usize = 4000;

#[derive(Default)]
pub(crate) struct NewNumbers {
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

impl Coordinator {
    pub(in crate::commit) fn note_begun(&self, id: TransactionId) {
        self.note_step(id, Step::Begun);
    }

    pub(in crate::commit) fn note_committing(&self, id: TransactionId, claimed_in: Epoch) {
        self.note_step(id, Step::Committing(claimed_in.stored()));
    }

    fn note_step(&self, id: TransactionId, step: Step) {
        if !self.may_lack_witness() {
            return;
        }
        let known = &self.process().new_numbers;
        {
            let (mut shard, mut unreported) = (known.committing_in.shard(&id.session), lock(&known.unreported));
            if shard.get(&id.session) == Some(&self.epochs().current().stored()) || unreported.len() >= UNREPORTED_MAX {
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

    pub(crate) fn report_new_numbers_if_any(&self) {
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
        let Step::Committing(epoch) = step else { return self.set_fence_bit(id, BEGUN).await };
        let (field, number) = (CString::try_from(field_of(epoch))?, i64::try_from(id.number).unwrap_or(i64::MAX));
        let change = rawdoc! { "$bit": { "numbers": { "or": 0_i64 } }, "$min": { (field): number } };
        self.upsert_in_catalog(SystemCollection::Fences, fence_of(TransactionId { number: 0, ..id }).0, change).await
    }

    /// The lowest that the session is known to have begun in the present epoch, and asked to commit.
    async fn first_commit_since_loss(&self, session: SessionId) -> Result<Option<u64>, Cause> {
        let field = field_of(self.epochs().current().stored());
        Ok(self.read_beside_fence(TransactionId { session, number: 0 }, &field).await?.map(i64::cast_unsigned))
    }

    pub(in crate::commit) async fn may_be_unreported_write(&self, id: TransactionId) -> Result<bool, Cause> {
        // Nobody runs anything as `anyones`.
        Ok(id.session != id.session.anyones()
            && self.may_lack_witness()
            && self.first_commit_since_loss(id.session).await?.is_none_or(|first| id.number < first)
            && !self.has_own_fence_bit(id, BEGUN).await?
            && !self.is_claimed_by_transaction(id).await?
            && self.lacks_witness().await?
            && !self.was_settled_as_new(id).await?)
    }

    /// Routers of format 30 reported no beginnings. For an ID that they have settled, the claim replicas still show its own.
    async fn was_settled_as_new(&self, id: TransactionId) -> Result<bool, Cause> {
        Ok(self.has_own_fence_bit(id, "numbers").await?
            && !self.has_own_fence_bit(id, "written").await?
            && self.is_claimed_since_loss(id).await?)
    }
}

/// Of a session's first document of fences.
fn field_of(epoch: bson::Timestamp) -> String {
    format!("new_in_{}_{}", epoch.time, epoch.increment)
}
