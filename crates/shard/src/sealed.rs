//! Prepared transactions, and the outcomes of those that committed.
//!
//! Invariant: once this group votes yes, every later primary holds that transaction's locks until its outcome is in
//! the log. The vote waits for a majority to store the prepare record, any electable member has that record, and a new
//! primary loads them all before it serves.
//!
//! Nothing here aborts a prepared transaction on a timer: it may have been committed. Nor is an outcome dropped on
//! one: another participant may still need the commit time.

use std::collections::BTreeMap;
use std::ops::Bound;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use waybill_protocol::{Attempt, Ballot, CollectionId, Instant, Receipt, Rule, Timestamp, TransactionId};
use waybill_storage::{Mutation, Rows, Scan, Store, StoreError, Table};

use crate::edit::{SealedEdit, StoredEdit};
use crate::halt::decode_row;
use crate::keys::{self, DocumentKey, collection_prefix, prefix_end};
use crate::locks::LockKey;
use crate::overlay::Overlay;
use crate::shard::Shard;
use crate::upkeep::Marks;

/// How many prepared transactions a store holds, on any member.
pub fn count_prepared(store: &dyn Store) -> Result<usize, StoreError> {
    let (mut rows, mut prepared) = (stored_rows(store)?, 0);
    while rows.advance()? {
        prepared += usize::from(matches!(decode_row::<Record>(rows.value())?.stage, Stage::Prepared { .. }));
    }
    Ok(prepared)
}

/// Rows are keyed by time and the scan starts at a logged mark, or it would wade through millions of deleted ones.
fn stored_rows(store: &dyn Store) -> Result<Box<dyn Rows + '_>, StoreError> {
    let start = keys::sealed(Marks::load(store)?.sealed_from);
    Ok(store.scan(Scan {
        table: Table::Records,
        start: &start,
        end: keys::SEALED_END,
        reverse: false,
        one_document: false,
    }))
}

#[derive(Serialize, Deserialize)]
struct Record {
    ballot: Ballot,
    prepared_at: Timestamp,
    stage: Stage,
}

#[derive(Serialize, Deserialize)]
enum Stage {
    Prepared { edits: Vec<StoredEdit>, receipt: Option<Receipt> },
    Committed(Timestamp),
}

pub(crate) struct Sealed {
    pub(crate) ballot: Ballot,
    pub(crate) prepared_at: Timestamp,
    pub(crate) committed_at: Option<Timestamp>,
    /// When it is next reported as in doubt.
    pub(crate) doubt_at: Instant,
    pub(crate) doubted: bool,
    locks: Vec<LockKey>,
    receipt: Option<Receipt>,
}

/// What a prepared transaction leaves to be done once it is decided.
pub(crate) struct Unsealed {
    pub(crate) id: TransactionId,
    pub(crate) edits: Vec<SealedEdit>,
    pub(crate) receipt: Option<Receipt>,
    pub(crate) locks: Vec<LockKey>,
}

#[derive(Default)]
pub(crate) struct SealedTransactions {
    by_attempt: FxHashMap<Attempt, Sealed>,
    by_id: FxHashMap<TransactionId, Attempt>,
    /// The writes of those that are prepared, each with its prepare time.
    edits: BTreeMap<DocumentKey, (SealedEdit, Timestamp)>,
    /// The retryable statements that prepared transactions are carrying out.
    receipts: std::collections::BTreeSet<(TransactionId, u32)>,
    prepared: usize,
    newest: Timestamp,
}

impl SealedTransactions {
    pub(crate) fn prepared(&self) -> usize {
        self.prepared
    }

    pub(crate) fn outcomes(&self) -> usize {
        self.by_attempt.len() - self.prepared
    }

    pub(crate) fn get(&self, attempt: Attempt) -> Option<&Sealed> {
        self.by_attempt.get(&attempt)
    }

    pub(crate) fn attempt_of(&self, id: TransactionId) -> Option<Attempt> {
        self.by_id.get(&id).copied()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Sealed> {
        self.by_attempt.values_mut()
    }

    pub(crate) fn oldest(&self) -> Option<Timestamp> {
        self.by_attempt.values().map(|sealed| sealed.prepared_at).min()
    }

    pub(crate) fn oldest_prepared(&self) -> Option<Timestamp> {
        self.by_attempt.values().filter(|sealed| sealed.committed_at.is_none()).map(|sealed| sealed.prepared_at).min()
    }

    /// The latest prepare time that this primary has held.
    pub(crate) fn newest(&self) -> Timestamp {
        self.newest
    }

    pub(crate) fn edit_of(&self, key: &DocumentKey) -> Option<Timestamp> {
        self.edits.get(key).map(|&(_, prepared_at)| prepared_at)
    }

    pub(crate) fn edits_in(&self, collection: CollectionId) -> impl Iterator<Item = (&SealedEdit, Timestamp)> {
        let start = collection_prefix(collection);
        let edits =
            self.edits.range::<[u8], _>((Bound::Included(&start[..]), Bound::Excluded(&prefix_end(&start)[..])));
        edits.map(|(_, (edit, prepared_at))| (edit, *prepared_at))
    }

    /// The lock to wait on, if a prepared transaction is carrying out any statement of this retryable write.
    pub(crate) fn receipt_lock(&self, id: TransactionId) -> Option<LockKey> {
        self.receipts.range((id, 0)..=(id, u32::MAX)).next().map(|&(id, statement)| LockKey::Receipt(id, statement))
    }

    /// Logs the prepare record. The caller holds `contents.locks`.
    pub(crate) fn prepare(
        &mut self,
        overlay: &mut Overlay,
        ballot: Ballot,
        prepared_at: Timestamp,
        contents: Unsealed,
        doubt_at: Instant,
    ) {
        let edits = contents.edits.iter().map(|edit| edit.stored.clone()).collect();
        let record =
            Record { ballot, prepared_at, stage: Stage::Prepared { edits, receipt: contents.receipt.clone() } };
        overlay.log_record(&keys::sealed(prepared_at), &record);
        self.hold(record.ballot, prepared_at, contents, doubt_at);
    }

    fn hold(&mut self, ballot: Ballot, prepared_at: Timestamp, contents: Unsealed, doubt_at: Instant) {
        let Unsealed { edits, receipt, locks, .. } = contents;
        self.edits.extend(edits.into_iter().map(|edit| (edit.stored.key.clone(), (edit, prepared_at))));
        self.receipts.extend(receipt.iter().map(|receipt| (receipt.id, receipt.statement)));
        self.prepared += 1;
        self.insert(Sealed { ballot, prepared_at, committed_at: None, doubt_at, doubted: false, locks, receipt });
    }

    fn insert(&mut self, sealed: Sealed) {
        self.newest = self.newest.max(sealed.prepared_at);
        self.by_id.insert(sealed.ballot.id, sealed.ballot.attempt);
        self.by_attempt.insert(sealed.ballot.attempt, sealed);
    }

    /// Replaces a prepare record with its outcome, or on an abort with nothing.
    pub(crate) fn decide(
        &mut self,
        overlay: &mut Overlay,
        attempt: Attempt,
        committed_at: Option<Timestamp>,
        doubt_at: Instant,
    ) -> Unsealed {
        let sealed = self.by_attempt.get_mut(&attempt).expect("the caller found it prepared");
        let (locks, receipt) = (std::mem::take(&mut sealed.locks), sealed.receipt.take());
        let edits = locks.iter().filter_map(|lock| match lock {
            LockKey::Document(key) => self.edits.remove(key).map(|(edit, _)| edit),
            LockKey::Unique(_) | LockKey::Receipt(..) => None,
        });
        let edits = edits.collect();
        if let Some(receipt) = &receipt {
            self.receipts.remove(&(receipt.id, receipt.statement));
        }
        self.prepared -= 1;
        let id = sealed.ballot.id;
        match committed_at.filter(|_| Rule::KeepOutcome.holds()) {
            Some(time) => {
                (sealed.committed_at, sealed.doubt_at) = (Some(time), doubt_at);
                let Sealed { ballot, prepared_at, .. } = sealed;
                let record =
                    Record { ballot: ballot.clone(), prepared_at: *prepared_at, stage: Stage::Committed(time) };
                overlay.log_record(&keys::sealed(*prepared_at), &record);
            }
            None => self.remove(overlay, attempt),
        }
        Unsealed { id, edits, receipt, locks }
    }

    pub(crate) fn forget(&mut self, overlay: &mut Overlay, attempt: Attempt) {
        if self.get(attempt).is_some_and(|sealed| sealed.committed_at.is_some()) {
            self.remove(overlay, attempt);
        }
    }

    fn remove(&mut self, overlay: &mut Overlay, attempt: Attempt) {
        let sealed = self.by_attempt.remove(&attempt).expect("the caller found it");
        self.by_id.remove(&sealed.ballot.id);
        overlay.log(Mutation::Delete { table: Table::Records, key: &keys::sealed(sealed.prepared_at) });
    }
}

impl Shard {
    /// Takes over the locks, votes and outcomes of earlier primaries. All are in doubt at once: their routers may have
    /// died too.
    pub(crate) fn inherit(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        let (mut rows, doubt_at) = (stored_rows(store)?, self.now.instant);
        while rows.advance()? {
            let Record { ballot, prepared_at, stage } = decode_row(rows.value())?;
            match stage {
                Stage::Committed(time) => {
                    let (locks, receipt) = (Vec::new(), None);
                    self.sealed.insert(Sealed {
                        ballot,
                        prepared_at,
                        committed_at: Some(time),
                        doubt_at,
                        doubted: false,
                        locks,
                        receipt,
                    });
                }
                Stage::Prepared { edits, receipt } => {
                    let contents = self.restore(store, &ballot, edits, receipt)?;
                    self.sealed.hold(ballot, prepared_at, contents, doubt_at);
                    self.counters.inherited += 1;
                }
            }
        }
        Ok(())
    }

    fn restore(
        &mut self,
        store: &dyn Store,
        ballot: &Ballot,
        stored: Vec<StoredEdit>,
        receipt: Option<Receipt>,
    ) -> Result<Unsealed, StoreError> {
        let mut locks: Vec<_> = receipt.iter().map(|receipt| LockKey::Receipt(receipt.id, receipt.statement)).collect();
        let mut edits = Vec::new();
        for edit in stored.into_iter().filter(|edit| self.collections.live(edit.key.collection()).is_some()) {
            locks.extend(LockKey::for_edit(&edit.key, &edit.entries));
            let before = self.documents.latest(self.overlay.view(store), &edit.key)?;
            edits.push(edit.restore(before)?);
        }
        if Rule::InheritLocks.holds() {
            locks.retain(|lock| self.locks.acquire(lock.clone(), ballot.attempt));
        }
        Ok(Unsealed { id: ballot.id, edits, receipt, locks })
    }
}
