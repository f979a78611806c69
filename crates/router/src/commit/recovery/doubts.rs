//! Whether an ID that no group has committed may be called aborted, though some group has been lost or forgotten.
//!
//! Invariant: `doubt_about` is the one place that weighs this, so that settling an ID and looking at it cannot disagree.

use waybill_document::Code;
use waybill_protocol::{Rule, TransactionId, request};

use super::Recovery;
use crate::commit::fences::{Bit, Fences};
use crate::error::Cause;

/// Why the outcome of an ID is unknown.
enum Doubt {
    /// Its number is old, or it has been called unknown.
    Recorded,
    /// Its claim replicas have been lost.
    Blind,
    /// A router that may have let it write without a claim has not been heard from.
    Unwitnessed,
    /// A group that the catalog has forgotten cannot be asked.
    Unlisted(Cause),
}

impl Recovery {
    /// For an ID that no group has committed. A claim replica that has lost its rows takes any later claim for the ID's first use, so an
    /// outcome that is unknown for want of claim replicas is marked, and stays so.
    pub(in crate::commit) async fn check_outcome_known(&self, id: TransactionId) -> Result<(), Cause> {
        match self.doubt_about(id).await? {
            None => return Ok(()),
            Some(Doubt::Unlisted(cause)) => return Err(cause),
            Some(Doubt::Blind) => Fences(&self.with_reserve()).set(id, Bit::Unknown).await?,
            Some(Doubt::Recorded | Doubt::Unwitnessed) => {}
        }
        let unknown = lost_outcome();
        if !self.may_have_run_unseen(id.session) {
            return Err(unknown);
        }
        let remedy = "New transactions settle again after forgetUnknownOutcomes: run it once no client uses an ID from before the loss";
        Err(Cause::new(unknown.code, format!("{}. {remedy}", unknown.message)))
    }

    /// Why a lost or forgotten group may have committed an ID that no other has, by the losses that this router knows of. It stores nothing.
    async fn doubt_about(&self, id: TransactionId) -> Result<Option<Doubt>, Cause> {
        let doubt = if Box::pin(self.may_have_run_before_loss(id)).await?
            || self.is_blind(id.session).await? && Fences(self).has(id, Bit::Unknown).await?
        {
            Doubt::Recorded
        } else if Box::pin(self.may_precede_loss_of_claim_replicas(id)).await? {
            Doubt::Blind
        } else if Box::pin(self.may_be_unreported_write(id)).await? {
            Doubt::Unwitnessed
        // Last, since a router reports before it says that it has no more to report.
        } else if Box::pin(self.was_reported_late(id)).await? {
            Doubt::Recorded
        } else if let Some(cause) = Box::pin(self.find_forgotten_group()).await? {
            Doubt::Unlisted(cause)
        } else {
            return Ok(None);
        };
        Ok((!self.is_known_aborted(id).await?).then_some(doubt))
    }

    /// Whether that has been proven before, or one of the groups that its commit needed has refused it.
    async fn is_known_aborted(&self, id: TransactionId) -> Result<bool, Cause> {
        let mut calls = self.call_each(&self.directory().groups(), |_| request::HasVetoed(id));
        while let Some((group, answer)) = calls.next().await {
            if answer? && !self.group_incarnations().is_successor(group) {
                return Ok(true);
            }
        }
        Fences(self).has_own(id, if Rule::FenceIsNoProof.holds() { Bit::Proven } else { Bit::Fenced }).await
    }

    /// For a fenced ID that every group has refused: whether settling it would say "aborted".
    pub(crate) async fn is_beyond_doubt(&self, id: TransactionId) -> Result<bool, Cause> {
        Ok(self.doubt_about(id).await?.is_none())
    }
}

pub(crate) fn lost_outcome() -> Cause {
    let message = "the transaction's outcome is unknown: it may have committed in a group that has been lost";
    Cause::new(Code::OutcomeUnknown, message)
}
