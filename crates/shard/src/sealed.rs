//! Prepared transactions, and the outcomes of those that committed.
//!
//! Invariant: once this group votes yes, every later primary holds that transaction's locks until its outcome is in
//! the log. The vote waits for a majority to store the prepare record, any electable member has that record, and a new
//! primary loads them all before it serves.
//!
//! Nothing here aborts a prepared transaction on a timer: it may have been committed. Nor is an outcome dropped on
//! one: another participant may still need the commit time.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use waybill_protocol::{Attempt, Ballot, CollectionId, Instant, Receipt, Rule, Timestamp, TransactionId};
use waybill_storage::{Mutation, Rows, Scan, Store, StoreError, Table};

use crate::edit::{SealedEdit, StoredEdit};
use crate::halt::decode_row;
use crate::increment::Increment;
use crate::keys::{self, DocumentKey};
use crate::locks::{LockKey, Mode};
use crate::overlay::Overlay;
use crate::shard::Shard;
use crate::upkeep::Marks;

/// How many prepared transactions a store holds, on any member.
pub fn count_prepared(store: &dyn Store) -> Result<usize, StoreError> {
    let (mut rows, mut prepared) = (stored_rows(store)?, 0);
    while rows.advance()? {
        prepared += usize::from(matches!(decode_row::<Record>(rows.value())?.stage, Stage::Prepared(_)));
    }
    Ok(prepared)
}

/// What a row holds, unless its transaction has been decided.
pub(crate) fn prepared_in(row: &[u8]) -> Result<Option<(Ballot, Timestamp, Prepare)>, StoreError> {
    let Record { ballot, prepared_at, stage: Stage::Prepared(prepare) } = decode_row(row)? else { return Ok(None) };
    Ok(Some((ballot, prepared_at, prepare)))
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
    Prepared(Prepare),
    Committed(Timestamp),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub(crate) edits: Vec<StoredEdit>,
    pub(crate) increments: Vec<(DocumentKey, Increment)>,
    /// Documents that it holds without changing them.
    pins: Vec<DocumentKey>,
    receipt: Option<Receipt>,
}

pub(crate) struct Sealed {
    pub(crate) ballot: Ballot,
    pub(crate) prepared_at: Timestamp,
    pub(crate) committed_at: Option<Timestamp>,
    /// When this primary prepared or inherited it.
    pub(crate) held_since: Instant,
    /// When it is next reported as in doubt.
    pub(crate) doubt_at: Instant,
    pub(crate) doubted: bool,
    pub(crate) shares: Vec<DocumentKey>,
    pub(crate) locks: Vec<LockKey>,
    pub(crate) receipt: Option<Receipt>,
}

/// What a prepared transaction leaves to be done once it is decided.
pub(crate) struct Unsealed {
    pub(crate) id: TransactionId,
    pub(crate) attempt: Attempt,
    pub(crate) edits: Vec<SealedEdit>,
    pub(crate) shares: Vec<DocumentKey>,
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

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Sealed> {
        self.by_attempt.values()
    }

    /// What a prepared transaction will make of this document, unless it deletes it.
    pub(crate) fn prepared_body(&self, key: &DocumentKey) -> Option<&waybill_protocol::Document> {
        self.edits.get(key)?.0.after.as_ref()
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
        keys::in_collection(&self.edits, collection).map(|(_, (edit, prepared_at))| (edit, *prepared_at))
    }

    /// The lock to wait on, if a prepared transaction is carrying out any statement of this retryable write.
    pub(crate) fn receipt_lock(&self, id: TransactionId) -> Option<LockKey> {
        self.receipts.range((id, 0)..=(id, u32::MAX)).next().map(|&(id, statement)| LockKey::Receipt(id, statement))
    }

    /// The lock to wait on, if a transaction that was prepared by this time is carrying out a retryable write that `matters`.
    pub(crate) fn receipt_prepared_by(&self, time: Timestamp, matters: impl Fn(&Receipt) -> bool) -> Option<LockKey> {
        let carriers = self.by_attempt.values().filter(|sealed| sealed.prepared_at <= time);
        let receipt = carriers.filter_map(|sealed| sealed.receipt.as_ref()).find(|receipt| matters(receipt))?;
        Some(LockKey::Receipt(receipt.id, receipt.statement))
    }

    fn hold(&mut self, ballot: Ballot, prepared_at: Timestamp, contents: Unsealed, now: Instant, doubt_at: Instant) {
        let Unsealed { edits, shares, receipt, locks, .. } = contents;
        self.edits.extend(edits.into_iter().map(|edit| (edit.stored.key.clone(), (edit, prepared_at))));
        self.receipts.extend(receipt.iter().map(|receipt| (receipt.id, receipt.statement)));
        self.prepared += 1;
        self.insert(Sealed {
            ballot,
            prepared_at,
            committed_at: None,
            held_since: now,
            doubt_at,
            doubted: false,
            shares,
            locks,
            receipt,
        });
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
        let shares = std::mem::take(&mut sealed.shares);
        let edits = locks.iter().filter_map(|lock| match lock {
            LockKey::Document(key) => self.edits.remove(key).map(|(edit, _)| edit),
            _ => None,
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
        Unsealed { id, attempt, edits, shares, receipt, locks }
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
    /// Logs the prepare record. The attempt holds `contents.locks`.
    pub(crate) fn prepare(&mut self, ballot: Ballot, prepared_at: Timestamp, contents: Unsealed) {
        let edits: Vec<_> = contents.edits.iter().map(|edit| edit.stored.clone()).collect();
        let increment = |key: &DocumentKey| (key.clone(), self.escrow.prepare(key, ballot.attempt, prepared_at));
        let increments = contents.shares.iter().map(increment).collect();
        let shares = BTreeSet::from_iter(&contents.shares);
        let unchanged =
            |key: &DocumentKey| edits.binary_search_by(|edit| edit.key.cmp(key)).is_err() && !shares.contains(key);
        let pins = contents.locks.iter().filter_map(|lock| match lock {
            LockKey::Document(key) if unchanged(key) => Some(key.clone()),
            _ => None,
        });
        let prepare = Prepare { pins: pins.collect(), edits, increments, receipt: contents.receipt.clone() };
        let record = Record { ballot, prepared_at, stage: Stage::Prepared(prepare) };
        self.overlay.log_record(&keys::sealed(prepared_at), &record);
        self.hold(record.ballot, prepared_at, contents, self.now.instant + self.config.decision_overdue);
    }

    fn hold(&mut self, ballot: Ballot, prepared_at: Timestamp, mut contents: Unsealed, doubt_at: Instant) {
        if !contents.shares.is_empty() {
            self.locks.acquire(LockKey::Turn(ballot.attempt), Mode::Exclusive, ballot.attempt);
            contents.locks.push(LockKey::Turn(ballot.attempt));
        }
        self.sealed.hold(ballot, prepared_at, contents, self.now.instant, doubt_at);
    }

    /// Takes over the locks, votes and outcomes of earlier primaries. All are in doubt at once: their routers may have
    /// died too.
    pub(crate) fn inherit(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        let (mut rows, doubt_at) = (stored_rows(store)?, self.now.instant);
        while rows.advance()? {
            let Record { ballot, prepared_at, stage } = decode_row(rows.value())?;
            if self.sealed.get(ballot.attempt).is_some() {
                return Err(crate::halt::damaged("two prepare records of one attempt"));
            }
            match stage {
                Stage::Committed(time) => {
                    let (locks, receipt) = (Vec::new(), None);
                    self.sealed.insert(Sealed {
                        ballot,
                        prepared_at,
                        committed_at: Some(time),
                        held_since: self.now.instant,
                        doubt_at,
                        doubted: false,
                        shares: Vec::new(),
                        locks,
                        receipt,
                    });
                }
                Stage::Prepared(prepare) => {
                    let contents = self.restore(store, &ballot, prepared_at, prepare)?;
                    self.hold(ballot, prepared_at, contents, doubt_at);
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
        prepared_at: Timestamp,
        prepare: Prepare,
    ) -> Result<Unsealed, StoreError> {
        let (&Ballot { id, attempt, .. }, Prepare { mut edits, increments, pins, receipt }) = (ballot, prepare);
        let mut contents = Unsealed { id, attempt, edits: Vec::new(), shares: Vec::new(), receipt, locks: Vec::new() };
        let receipt_lock = contents.receipt.iter().map(|receipt| LockKey::Receipt(receipt.id, receipt.statement));
        let mut locks: Vec<_> = receipt_lock.map(|lock| (lock, Mode::Exclusive)).collect();
        edits.retain(|edit| self.collections.has_documents(edit.key.collection()));
        for edit in edits {
            locks.extend(LockKey::for_edit(&edit.key, &edit.entries).map(|lock| (lock, Mode::Exclusive)));
            let before = self.documents.latest(self.overlay.view(store), &edit.key)?;
            contents.edits.push(edit.restore(before)?);
        }
        for (key, increment) in increments {
            let Some(body) = self.documents.latest(self.overlay.view(store), &key)?.body else { continue };
            self.escrow.inherit(key.clone(), attempt, increment, prepared_at, body)?;
            locks.push((LockKey::Document(key.clone()), Mode::Increment));
            contents.shares.push(key);
            self.counters.inherited_increments += 1;
        }
        locks.extend(pins.into_iter().map(|key| (LockKey::Document(key), Mode::Pin)));
        for (lock, mode) in locks {
            if !self.locks.admits(&lock, mode, attempt) {
                return Err(crate::halt::damaged("two prepare records that hold one lock"));
            }
            if !Rule::InheritLocks.holds() || self.locks.acquire(lock.clone(), mode, attempt) {
                contents.locks.push(lock);
            }
        }
        Ok(contents)
    }
}
