//! The new documents of upserts whose searches were too long for one statement, and so ran as a router's transaction.
//!
//! Invariant: of two upserts outside transactions that would each match the other's document in this group, one waits
//! for the other. One that is a single statement then searches again here. Any other is searched for again by its
//! router, once its own document is listed, which shows it all that came first.
//!
//! A new primary has lost the open ones, and its searches wait for the prepared ones as they do for any write.

use waybill_document::{Filter, trusted};
use waybill_protocol::{Attempt, CollectionId, Document};

use crate::base::halt::Result;
use crate::base::keys::DocumentKey;
use crate::base::wait::{LockKey, Wait};
use crate::txn::Transactions;
use crate::txn::locks::Locks;

/// Each counts for as long as its transaction has the document's lock.
#[derive(Default)]
pub(crate) struct PendingUpserts(Vec<Pending>);

struct Pending {
    attempt: Attempt,
    key: DocumentKey,
    document: Document,
}

impl PendingUpserts {
    /// The caller must lock the document before any other request runs.
    pub(crate) fn add(&mut self, attempt: Attempt, key: DocumentKey, document: Document) {
        self.0.push(Pending { attempt, key, document });
    }

    pub(crate) fn forget_ended(&mut self, locks: &Locks) {
        self.0.retain(|it| locks.mode_held_by(&LockKey::Document(it.key.clone()), it.attempt).is_some());
    }

    /// For an upsert with this filter that is about to insert.
    pub(crate) fn await_matches(&mut self, locks: &Locks, collection: CollectionId, filter: &Filter) -> Result<()> {
        self.forget_ended(locks);
        // If the filter fails on it, so will the search once it has committed.
        let is_match = |it: &&Pending| filter.matches(trusted(&it.document)) != Ok(false);
        match self.0.iter().filter(|it| it.key.collection() == collection).find(is_match) {
            Some(rival) => Err(Wait::ToWrite(LockKey::Document(rival.key.clone())).into()),
            None => Ok(()),
        }
    }
}

impl Transactions {
    /// For an upsert with this filter that is about to insert.
    pub(crate) fn await_upserts(&mut self, collection: CollectionId, filter: &Filter) -> Result<()> {
        self.pending_upserts.await_matches(&self.locks, collection, filter)
    }
}
