//! A retryable write's claim on its number, which goes with the write itself if one group has all the claim replicas and the document.
//!
//! Invariant: while the claim is owed, nothing is sent under the number but a write that carries the claim. Every other way settles it first.

use std::cell::Cell;

use waybill_protocol::{GroupId, TransactionId, WriteScope};

use super::Operation;
use crate::error::Cause;
use crate::runtime::{in_box, rarely};

#[derive(Default)]
pub(super) struct WriteClaim {
    /// The group that has all the claim replicas, until the number is known to have been claimed.
    owed_to: Cell<Option<GroupId>>,
    /// Some write has carried the claim, whatever came of that.
    was_carried: Cell<bool>,
}

impl Operation {
    /// Comes before anything else that a retryable write does.
    pub(super) async fn begin_write_claim(&self, id: TransactionId) -> Result<(), Cause> {
        let home = self.worker.sole_claim_home(id.session);
        self.write_claim.owed_to.set(home);
        match home {
            Some(_) => self.worker.before_claiming_write(id).await,
            None => in_box(|| self.worker.claim_for_write(id)).await,
        }
    }

    /// Comes before anything is done under the number that cannot carry the claim. It fails if the number is spent.
    pub(crate) async fn settle_write_claim(&self) -> Result<(), Cause> {
        if let Some(id) = self.retryable_id().filter(|_| self.write_claim.owed_to.get().is_some()) {
            rarely(|| self.worker.claim_for_write(id)).await?;
            self.write_claim.owed_to.set(None);
        }
        Ok(())
    }

    /// As `settle_write_claim`, unless the round is one request, which can carry the claim.
    pub(crate) async fn settle_write_claim_unless_only(
        &self,
        id: TransactionId,
        groups: &[GroupId],
    ) -> Result<(), Cause> {
        if self.write_claim.owed_to.get().is_some_and(|home| groups != [home] || self.retryable_id() != Some(id)) {
            self.settle_write_claim().await?;
        }
        Ok(())
    }

    /// For a write outside a transaction.
    pub(crate) fn scope_alone(&self, id: TransactionId, group: GroupId) -> WriteScope {
        let floor = self.worker.floor();
        let Some(home) = self.write_claim.owed_to.get() else { return WriteScope::Alone { id, floor } };
        assert!(
            (home, Some(id)) == (group, self.retryable_id()),
            "{id:?} would be written in {group:?} without its claim"
        );
        self.write_claim.was_carried.set(true);
        WriteScope::Claiming { id, floor }
    }

    /// For a write that has been answered, and so whose claim was granted. What is left of it needs none.
    pub(super) fn note_write_claimed(&self, scope: &mut WriteScope) {
        if let WriteScope::Claiming { id, floor } = *scope {
            self.write_claim.owed_to.set(None);
            *scope = WriteScope::Alone { id, floor };
        }
    }

    /// A command that has sent no write must still be told if its number is spent.
    pub(super) fn has_unsent_write_claim(&self) -> bool {
        self.write_claim.owed_to.get().is_some() && !self.write_claim.was_carried.get()
    }
}
