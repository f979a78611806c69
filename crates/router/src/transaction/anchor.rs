//! Naming a transaction's first group to its claim replicas, so that its commit needs no claim; see `commit::claim`.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use waybill_protocol::{Claim, GroupId, Rule};

use super::Transactions;
use super::state::Transaction;
use crate::commit::Epoch;

/// Shared with the task that claims it, since the transaction may go on to another thread meanwhile.
pub(super) struct Anchor {
    group: OnceLock<GroupId>,
    is_first_claim_sent: AtomicBool,
    is_held: AtomicBool,
    began_in: Epoch,
}

impl Anchor {
    pub(super) fn new(began_in: Epoch) -> Self {
        Self { group: OnceLock::new(), is_first_claim_sent: false.into(), is_held: false.into(), began_in }
    }

    /// If it has no group yet, that will need a claim of its own.
    pub(super) fn for_first_claim(&self) -> Option<GroupId> {
        self.is_first_claim_sent.store(true, Relaxed);
        self.group.get().copied()
    }

    pub(super) fn set_held(&self) {
        self.is_held.store(true, Relaxed);
    }
}

impl Transactions {
    /// For a group that is about to be sent a write. Only the first counts, and nothing waits for its claim.
    pub(crate) fn anchor_in(&self, transaction: &Transaction, group: GroupId) {
        let is_first = !self.config().claims_always && transaction.anchor.group.set(group).is_ok();
        if is_first && transaction.anchor.is_first_claim_sent.load(Relaxed) {
            let claim = Claim { anchor: Some(group), ..Claim::to_start(transaction.id, transaction.attempt) };
            let (worker, anchor) = (self.clone(), transaction.anchor.clone());
            self.spawn(async move {
                if worker.claim_anchor(claim).await {
                    anchor.set_held();
                }
            });
        }
    }

    pub(super) fn needs_claim_to_commit(&self, transaction: &Transaction) -> bool {
        let Anchor { group, is_held, began_in, .. } = &*transaction.anchor;
        let votes = |group| transaction.voters().contains(group) || !Rule::AnchorMustVote.holds();
        !(is_held.load(Relaxed) && group.get().is_some_and(votes))
            || self.recovery().distrusts_anchor(transaction.id.session, *began_in)
    }
}
