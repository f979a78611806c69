//! A retryable write's claim on its number, which goes with the write itself if one group has all the claim replicas and the document.
//!
//! Invariant: while the claim is owed, nothing is sent under the number but a write that carries the claim. Every other way settles it first.

use std::cell::Cell;

use waybill_protocol::{GroupId, TransactionId, WriteDigest, WriteScope};

use super::Operation;
use crate::error::Cause;
use crate::runtime::{in_box, rarely};

#[derive(Default)]
pub(super) struct WriteClaim {
    /// Until the number is known to have been claimed.
    is_owed: Cell<bool>,
    /// The group that has all the claim replicas, if one has.
    sole_home: Cell<Option<GroupId>>,
    /// It has been sent, alone or with a write, whatever came of that.
    was_sent: Cell<bool>,
    is_exclusive: Cell<bool>,
}

impl Operation {
    /// Comes before anything else that a retryable write does. The claim itself waits for the digest of its statements.
    pub(super) async fn begin_write_claim(&self, id: TransactionId) -> Result<(), Cause> {
        let home = self.worker.sole_claim_home(id.session);
        self.write_claim.is_owed.set(true);
        self.write_claim.sole_home.set(home);
        match home {
            Some(_) => self.worker.before_claiming_write(id).await,
            None => Ok(()),
        }
    }

    /// As `settle_write_claim`, unless a write may yet carry the claim.
    pub(crate) async fn claim_unless_carried(&self) -> Result<(), Cause> {
        if self.write_claim.sole_home.get().is_none() { self.settle_write_claim().await } else { Ok(()) }
    }

    /// Comes before anything is done under the number that cannot carry the claim. It fails if the number is spent.
    pub(crate) async fn settle_write_claim(&self) -> Result<(), Cause> {
        if let Some(id) = self.retryable_id().filter(|_| self.write_claim.is_owed.get()) {
            self.write_claim.was_sent.set(true);
            in_box(|| self.worker.claim_for_write(id, self.digests.of_write())).await?;
            self.write_claim.is_owed.set(false);
        }
        Ok(())
    }

    /// As `settle_write_claim`, unless the round is one request, which can carry the claim.
    pub(crate) async fn settle_write_claim_unless_only(
        &self,
        id: TransactionId,
        groups: &[GroupId],
    ) -> Result<(), Cause> {
        let may_carry = self.write_claim.sole_home.get().is_some_and(|home| groups == [home]);
        if may_carry && self.retryable_id() == Some(id) { Ok(()) } else { self.settle_write_claim().await }
    }

    /// Comes before a statement is sent whose copies may be bound for different groups. Only the claim replicas can keep those
    /// from both running, so it waits for three as a transaction does.
    pub(crate) async fn claim_exclusively(&self) -> Result<(), Cause> {
        let Some(id) = self.retryable_id().filter(|_| !self.write_claim.is_exclusive.get()) else { return Ok(()) };
        let digest = self.digests.of_write();
        if digest != WriteDigest::UNKNOWN {
            self.settle_write_claim().await?;
            rarely(|| self.worker.insist_on_write_claim(id, digest.exclusive())).await?;
        }
        self.write_claim.is_exclusive.set(true);
        Ok(())
    }

    /// For a write outside a transaction.
    pub(crate) fn scope_alone(&self, id: TransactionId, group: GroupId) -> WriteScope {
        let floor = self.worker.floor();
        if !self.write_claim.is_owed.get() {
            return WriteScope::Alone { id, floor };
        }
        assert!(
            (self.write_claim.sole_home.get(), self.retryable_id()) == (Some(group), Some(id)),
            "{id:?} would be written in {group:?} without its claim"
        );
        self.write_claim.was_sent.set(true);
        WriteScope::Claiming { id, floor }
    }

    /// For a write that has been answered, and so whose claim was granted. What is left of it needs none.
    pub(super) fn note_write_claimed(&self, scope: &mut WriteScope) {
        if let WriteScope::Claiming { id, floor } = *scope {
            self.write_claim.is_owed.set(false);
            *scope = WriteScope::Alone { id, floor };
        }
    }

    /// A command that has sent no write must still be told if its number is spent.
    pub(super) fn has_unsent_write_claim(&self) -> bool {
        self.write_claim.is_owed.get() && !self.write_claim.was_sent.get()
    }
}
