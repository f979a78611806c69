//! What a loss changes on the way from a claim to a prepare. Each step here costs little unless a group has been lost.
//!
//! Invariant: an ID is prepared only in the epoch in which it was won, and is not won if claim replicas that are gone may have ruled on it.

use std::pin::pin;
use std::time::Duration;

use waybill_protocol::{ClaimResult, GroupId, Rule, SessionId, TransactionId};

use super::{Epoch, Recovery};
use crate::commit::Abort;
use crate::commit::fences::{Bit, Fences};
use crate::error::Cause;

/// Short, since a write must not wait for the catalog to elect.
const LISTING_WAIT: Duration = Duration::from_millis(200);

impl Recovery {
    /// Gives what the claim replicas would have said, if none had been lost.
    pub(in crate::commit) async fn check_claim(
        &self,
        id: TransactionId,
        claim_result: ClaimResult,
    ) -> Result<ClaimResult, Cause> {
        if claim_result <= ClaimResult::Refused {
            self.note_begun(id);
        }
        // A successor's claim replicas are empty, though their predecessors may have let another attempt commit.
        let is_old = claim_result < ClaimResult::Passed
            && Rule::RefuseOldClaims.holds()
            && self.may_be_transaction_before_loss(id).await?;
        Ok(match claim_result {
            _ if is_old => ClaimResult::Committing,
            ClaimResult::Granted => self.claim_result_before_loss(id).await?,
            claim_result => claim_result,
        })
    }

    /// Comes after a retryable write's claim, and before the write is sent. `is_claimed` if three claim replicas have granted it.
    pub(in crate::commit) async fn witness_write(&self, id: TransactionId, is_claimed: bool) -> Result<(), Cause> {
        if is_claimed {
            self.note_used(id);
        } else {
            // If a loss has been accepted already, this write must not be reported as one from before it.
            if self.is_any_group_usurped() {
                self.until(self.now().instant + LISTING_WAIT, pin!(Box::pin(self.load_groups()))).await;
            }
            self.note_unclaimed(id);
        }
        self.check_registered().await
    }

    /// Whether a transaction needs a claim to commit, though its anchor was held. In a blind bucket only that claim shows the ID
    /// to be new. And a loss since it began may have taken some of the claim replicas that hold its anchor.
    pub(crate) fn distrusts_anchor(&self, session: SessionId, began_in: Epoch) -> bool {
        self.may_be_blind(session) || self.has_epoch_ended(began_in)
    }

    /// `receipt` names the write that a router's own transaction is for.
    /// Nothing may be awaited between this and the prepares, or one could go to a successor that was not known here.
    pub(crate) async fn before_prepare(
        &self,
        id: TransactionId,
        receipt: Option<TransactionId>,
        groups: &[GroupId],
        claimed_in: Epoch,
    ) -> Result<(), Abort> {
        if let Some(write) = receipt
            && self.may_precede_loss(write).await?
        {
            return Err(Abort::ReceiptMayBeLost);
        }
        if groups.iter().any(|&group| self.group_incarnations().is_joining_successor(group))
            && Box::pin(Fences(self).has(receipt.unwrap_or(id), Bit::Fenced)).await?
        {
            return Err(Abort::Fenced);
        }
        // The claim replicas that were lost may have refused it to a rival, or be about to grant it to one.
        if self.has_epoch_ended(claimed_in) && Rule::CommitInOwnEpoch.holds() {
            return Err(Abort::EpochEnded);
        }
        Ok(())
    }
}
