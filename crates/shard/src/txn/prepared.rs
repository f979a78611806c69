//! Prepared transactions, and the outcomes of those that committed.
//!
//! Invariant: once this group votes yes, every later primary holds that transaction's locks until its outcome is in
//! the log. The vote waits for a majority to store the prepare record, any electable member has that record, and a new
//! primary loads them all before it serves; see `successor`.
//!
//! A large commit is staged a slice at a time, in the order of its documents' keys. Until its last slice it stays
//! prepared and keeps every lock, so a reader of a document that is still to be written waits, as it would for another
//! group. Each slice logs how far it got, with the versions that it wrote, so that a successor writes none of them
//! twice.
//!
//! A commit that has waited long for one increment's turn passes over that, stages the rest, and then keeps only the
//! documents that it has still to increment. It logs that too, so that a successor takes back no other lock.
//!
//! Nothing here aborts a prepared transaction on a timer: it may have been committed. Nor is an outcome dropped on
//! one: another participant may still need the commit time.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use waybill_document::{Equalities, FieldDigest, trusted};
use waybill_protocol::{
    Attempt, CollectionId, Instant, LinkId, ParticipantList, PrecommitRecord, Receipt, Rule, SessionId, Timestamp,
    TransactionId,
};
use waybill_storage::{Mutation, Table};

use crate::base::keys::{self, DocumentKey};
use crate::base::wait::LockKey;
use crate::data::edit::FinishedEdit;
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::locks::{Locks, Mode};
use crate::txn::pinned_keys::PinnedKeys;
use crate::txn::record::{PrepareRecord, Reach, Record, Stage, Staged};
use crate::txn::recovery_cost::RecoveryCost;

pub(crate) struct PreparedTransaction {
    pub(crate) participant_list: ParticipantList,
    pub(crate) prepared_at: Timestamp,
    /// Present once all of it has been written.
    pub(crate) committed_at: Option<Timestamp>,
    /// When this primary prepared or inherited it.
    pub(crate) held_since: Instant,
    /// When its router last said that another of its groups was silent.
    pub(super) stranded_at: Option<Instant>,
    /// When it is next reported as in doubt.
    pub(crate) doubt_at: Instant,
    pub(crate) doubted: bool,
    /// Its weight while it is prepared.
    pub(crate) rows: usize,
    /// The documents that it has still to edit or increment, last first.
    pub(crate) unwritten: Vec<DocumentKey>,
    /// Those of them that it increments, in order.
    pub(crate) shares: Vec<DocumentKey>,
    /// All that it writes to.
    pub(crate) collections: CollectionIds,
    /// Those in which it may have a pin. The read behind a pin may be of any range, whatever is in its place.
    pub(crate) pinned_in: CollectionIds,
    /// Narrows that, if it is known.
    pub(crate) pinned_keys: Option<Box<PinnedKeys>>,
    pub(crate) staged: Option<Staged>,
    pub(crate) precommit_record: PrecommitRecord,
    /// See `date_precommit`.
    pub(crate) precommit_date: Option<Timestamp>,
    /// As in `PrepareAs`, if changes are being recorded.
    pub(crate) given_session: Option<SessionId>,
    /// As in `Prepare`.
    pub(crate) is_contended: bool,
    /// The link on which its decision may be held back, until that has been asked for.
    pub(super) deciding_link: Option<LinkId>,
    pub(crate) locks: Vec<LockKey>,
    pub(crate) receipt: Option<Receipt>,
}

pub(crate) type CollectionIds = SmallVec<[CollectionId; 4]>;

/// Each once, if the keys are in order.
pub(crate) fn collections_of<'a>(keys: impl Iterator<Item = &'a DocumentKey>) -> CollectionIds {
    let mut collections = CollectionIds::new();
    for id in keys.map(DocumentKey::collection) {
        if collections.last() != Some(&id) {
            collections.push(id);
        }
    }
    collections
}

impl PreparedTransaction {
    pub(crate) fn new(
        participant_list: ParticipantList,
        prepared_at: Timestamp,
        held_since: Instant,
        doubt_at: Instant,
    ) -> Self {
        Self {
            participant_list,
            prepared_at,
            committed_at: None,
            held_since,
            stranded_at: None,
            doubt_at,
            doubted: false,
            rows: 0,
            unwritten: Vec::new(),
            shares: Vec::new(),
            collections: CollectionIds::new(),
            pinned_in: CollectionIds::new(),
            pinned_keys: None,
            staged: None,
            precommit_record: PrecommitRecord::Absent,
            precommit_date: None,
            given_session: None,
            is_contended: false,
            deciding_link: None,
            locks: Vec::new(),
            receipt: None,
        }
    }

    /// Takes all the documents that it edits or increments.
    pub(crate) fn list_writes<'a>(&mut self, keys: impl Iterator<Item = &'a DocumentKey>) {
        let mut keys: Vec<_> = keys.collect();
        keys.sort();
        self.collections = collections_of(keys.iter().copied());
        self.unwritten = keys.into_iter().rev().filter(|key| !self.has_staged(key)).cloned().collect();
    }

    fn has_to_write(&self, key: &DocumentKey) -> bool {
        self.unwritten.binary_search_by(|it| key.cmp(it)).is_ok()
    }

    /// Nothing of its commit has been logged.
    pub(crate) fn is_undecided(&self) -> bool {
        self.committed_at.is_none() && self.staged.is_none()
    }

    pub(crate) fn has_staged(&self, key: &DocumentKey) -> bool {
        self.staged.as_ref().is_some_and(|staged| staged.includes(key))
    }

    /// One that has gone round increments has finished with every collection but theirs.
    pub(crate) fn is_writing_to(&self, collection: CollectionId) -> bool {
        match &self.staged {
            Some(Staged { reach: Reach::Unlocked, .. }) => self.shares.iter().any(|key| key.collection() == collection),
            _ => self.collections.contains(&collection),
        }
    }

    /// Whether it holds more than its turn and one document to increment.
    pub(crate) fn may_hold_up_others(&self) -> bool {
        self.locks.len() > 2
    }

    fn log_staged(&mut self, log: &mut Log, commit_time: Timestamp, reach: Reach) {
        let reach = self.staged.take().map(|staged| staged.reach).into_iter().fold(reach, Reach::max);
        let mut staged = Staged { commit_time, reach, passed_over: Vec::new() };
        staged.passed_over = self.shares.iter().take_while(|key| staged.includes(key)).cloned().collect();
        log.append_record(&keys::staged(self.prepared_at), self.staged.insert(staged));
    }
}

/// One write of a prepared transaction.
pub(crate) enum PreparedWrite {
    Edit(FinishedEdit),
    Share(DocumentKey),
}

/// What a transaction leaves to be done once its writes have been staged or dropped.
pub(crate) struct Ending {
    pub(crate) id: TransactionId,
    pub(crate) attempt: Attempt,
    pub(crate) collections: CollectionIds,
    pub(crate) receipt: Option<Receipt>,
    pub(crate) locks: Vec<LockKey>,
}

#[derive(Default)]
pub(crate) struct PreparedTransactions {
    by_attempt: FxHashMap<Attempt, PreparedTransaction>,
    by_id: FxHashMap<TransactionId, Attempt>,
    /// The edits of those that are prepared, until they are staged, each with its prepare time.
    edits: BTreeMap<DocumentKey, (FinishedEdit, Timestamp, OnceCell<FieldDigest>)>,
    /// What those will add to the store.
    unwritten_bytes: usize,
    /// The retryable statements that prepared transactions are carrying out.
    receipts: BTreeSet<(TransactionId, u32)>,
    prepared: usize,
    pub(crate) recovery_cost: RecoveryCost,
    newest: Timestamp,
}

impl PreparedTransactions {
    pub(crate) fn undecided(&self) -> usize {
        self.prepared
    }

    pub(crate) fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub(crate) fn outcomes(&self) -> usize {
        self.by_attempt.len() - self.prepared
    }

    pub(crate) fn get(&self, attempt: Attempt) -> Option<&PreparedTransaction> {
        self.by_attempt.get(&attempt)
    }

    pub(super) fn note_stranded(&mut self, attempt: Attempt, now: Instant) {
        self.by_attempt.get_mut(&attempt).into_iter().for_each(|prepared| prepared.stranded_at = Some(now));
    }

    pub(super) fn note_deciding_link(&mut self, attempt: Attempt, link: LinkId) {
        self.by_attempt.get_mut(&attempt).into_iter().for_each(|prepared| prepared.deciding_link = Some(link));
    }

    pub(super) fn take_deciding_link(&mut self, attempt: Attempt) -> Option<LinkId> {
        self.by_attempt.get_mut(&attempt)?.deciding_link.take()
    }

    pub(crate) fn attempt_of(&self, id: TransactionId) -> Option<Attempt> {
        self.by_id.get(&id).copied()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &PreparedTransaction> {
        self.by_attempt.values()
    }

    /// What a prepared transaction will make of this document, unless it deletes it.
    pub(crate) fn prepared_body(&self, key: &DocumentKey) -> Option<&waybill_protocol::Document> {
        self.edits.get(key)?.0.after.as_ref()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut PreparedTransaction> {
        self.by_attempt.values_mut()
    }

    pub(crate) fn is_writing_to(&self, collection: CollectionId) -> bool {
        self.iter().any(|prepared| prepared.is_writing_to(collection))
    }

    pub(crate) fn oldest(&self) -> Option<Timestamp> {
        self.by_attempt.values().map(|prepared| prepared.prepared_at).min()
    }

    pub(crate) fn oldest_prepared(&self) -> Option<Timestamp> {
        self.by_attempt
            .values()
            .filter(|prepared| prepared.committed_at.is_none())
            .map(|prepared| prepared.prepared_at)
            .min()
    }

    /// The latest prepare time that this primary has held.
    pub(crate) fn newest(&self) -> Timestamp {
        self.newest
    }

    pub(crate) fn edit_of(&self, key: &DocumentKey) -> Option<Timestamp> {
        self.edits.get(key).map(|&(_, prepared_at, _)| prepared_at)
    }

    /// Whether the commit that holds this document has written it, and has slices still to come.
    pub(crate) fn is_written_early(&self, key: &DocumentKey, locks: &Locks) -> bool {
        let holder = locks.holders(&LockKey::Document(key.clone())).first();
        holder.and_then(|&holder| self.get(holder)).is_some_and(|prepared| prepared.has_staged(key))
    }

    pub(crate) fn edits_in(&self, collection: CollectionId) -> impl Iterator<Item = (&FinishedEdit, Timestamp)> {
        keys::in_collection(&self.edits, collection).map(|(_, (edit, prepared_at, _))| (edit, *prepared_at))
    }

    /// As `edits_in`, each with a quick test of whether it could have such values, before or after.
    pub(super) fn screened_edits_in(
        &self,
        collection: CollectionId,
    ) -> impl Iterator<Item = (&FinishedEdit, Timestamp, impl Fn(&Equalities) -> bool)> {
        keys::in_collection(&self.edits, collection).map(|(_, (edit, prepared_at, digest))| {
            let make = || FieldDigest::of(edit.before.body.iter().chain(&edit.after).map(|body| trusted(body)));
            (edit, *prepared_at, move |it: &Equalities| it.is_empty() || digest.get_or_init(make).may_match(it))
        })
    }

    /// The lock to wait on, if a prepared transaction is carrying out any statement of this retryable write.
    pub(crate) fn receipt_lock(&self, id: TransactionId) -> Option<LockKey> {
        self.receipts.range((id, 0)..=(id, u32::MAX)).next().map(|&(id, statement)| LockKey::Receipt(id, statement))
    }

    /// The lock to wait on, if a transaction that was prepared by this time is carrying out a retryable write that
    /// `matters`.
    pub(crate) fn receipt_prepared_by(&self, time: Timestamp, matters: impl Fn(&Receipt) -> bool) -> Option<LockKey> {
        let carriers = self.by_attempt.values().filter(|prepared| prepared.prepared_at <= time);
        let receipt = carriers.filter_map(|prepared| prepared.receipt.as_ref()).find(|receipt| matters(receipt))?;
        Some(LockKey::Receipt(receipt.id, receipt.statement))
    }

    /// Its edits are added afterwards.
    pub(crate) fn insert(&mut self, prepared: PreparedTransaction) {
        if prepared.committed_at.is_none() {
            self.receipts.extend(prepared.receipt.iter().map(|receipt| (receipt.id, receipt.statement)));
            self.prepared += 1;
            self.recovery_cost.add(prepared.rows, prepared.held_since);
        }
        self.newest = self.newest.max(prepared.prepared_at);
        self.by_id.insert(prepared.participant_list.id, prepared.participant_list.attempt);
        self.by_attempt.insert(prepared.participant_list.attempt, prepared);
    }

    fn held(&mut self, attempt: Attempt) -> &mut PreparedTransaction {
        self.by_attempt.get_mut(&attempt).expect("the caller found it prepared")
    }

    pub(crate) fn add_edit(&mut self, attempt: Attempt, edit: FinishedEdit) {
        let prepared_at = self.held(attempt).prepared_at;
        self.unwritten_bytes += edit.stored.bytes();
        self.edits.insert(edit.stored.key.clone(), (edit, prepared_at, OnceCell::new()));
    }

    pub(crate) fn add_share(&mut self, attempt: Attempt, key: DocumentKey) {
        let shares = &mut self.held(attempt).shares;
        shares.insert(shares.partition_point(|other| *other < key), key);
    }

    pub(crate) fn add_lock(&mut self, attempt: Attempt, lock: LockKey) {
        self.held(attempt).locks.push(lock);
    }

    /// Takes the first write that is left, for the caller to stage or drop.
    pub(crate) fn take_write(&mut self, attempt: Attempt) -> Option<PreparedWrite> {
        loop {
            let prepared = self.held(attempt);
            let key = prepared.unwritten.pop()?;
            if prepared.shares.first() == Some(&key) {
                return Some(PreparedWrite::Share(prepared.shares.remove(0)));
            }
            // A successor has none for a collection whose documents are gone.
            if let Some((edit, ..)) = self.edits.remove(&key) {
                self.unwritten_bytes -= edit.stored.bytes();
                return Some(PreparedWrite::Edit(edit));
            }
        }
    }

    /// For shares that were taken, in this order, and not staged.
    pub(crate) fn put_back(&mut self, attempt: Attempt, shares: Vec<DocumentKey>) {
        let prepared = self.held(attempt);
        prepared.unwritten.extend(shares.iter().rev().cloned());
        prepared.shares.splice(..0, shares);
    }

    /// If this is news, it returns since when the attempt has been held.
    pub(crate) fn precommit(
        &mut self,
        log: &mut Log,
        attempt: Attempt,
        precommit_record: PrecommitRecord,
    ) -> Option<Instant> {
        let is_news = |prepared: &&mut PreparedTransaction| {
            prepared.is_undecided() && prepared.precommit_record < precommit_record
        };
        let prepared = self.by_attempt.get_mut(&attempt).filter(is_news)?;
        prepared.precommit_record = precommit_record;
        log.append_record(&keys::precommitted(prepared.prepared_at), &precommit_record);
        log.count_operation();
        Some(prepared.held_since)
    }

    /// A restore to a given second must include all that was acknowledged before it. A commit time that is ahead of the date
    /// cannot show that, and the decision may come long afterwards. The pre-commit comes between the commit and its reply.
    pub(super) fn date_precommit(&mut self, log: &mut Log, attempt: Attempt, date: Timestamp) {
        let prepared = self.held(attempt);
        if matches!(prepared.precommit_record, PrecommitRecord::At(time) if time > date) {
            log.append_record(&keys::precommit_date(prepared.prepared_at), prepared.precommit_date.get_or_insert(date));
        }
    }

    /// Ends one slice of a commit, unless it has nothing left to write. Returns whether it did.
    pub(crate) fn pause(&mut self, log: &mut Log, attempt: Attempt, time: Timestamp, last: DocumentKey) -> bool {
        let prepared = self.held(attempt);
        let has_more = !prepared.unwritten.is_empty();
        if has_more {
            prepared.log_staged(log, time, Reach::Through(last));
        }
        has_more
    }

    /// For a commit that has only increments left. Gives up the locks that those do not need, if it has any.
    pub(crate) fn unlock_staged(&mut self, log: &mut Log, attempt: Attempt, time: Timestamp) -> Option<Ending> {
        let prepared = self.held(attempt);
        assert_eq!(prepared.unwritten.len(), prepared.shares.len(), "{attempt:?} let go with edits left");
        let is_spare = |lock: &mut LockKey| match lock {
            LockKey::Document(key) => prepared.shares.binary_search(key).is_err(),
            LockKey::Unique(_) => true,
            LockKey::Receipt(..) | LockKey::Turn(_) => false,
        };
        let locks: Vec<_> = prepared.locks.extract_if(.., is_spare).collect();
        if locks.is_empty() {
            return None;
        }
        prepared.log_staged(log, time, Reach::Unlocked);
        Some(Ending {
            id: prepared.participant_list.id,
            attempt,
            collections: prepared.collections.clone(),
            receipt: None,
            locks,
        })
    }

    /// Replaces a prepare record with its outcome, or on an abort with nothing. Its writes must all have been taken.
    pub(crate) fn decide(
        &mut self,
        log: &mut Log,
        attempt: Attempt,
        committed_at: Option<Timestamp>,
        doubt_at: Instant,
    ) -> Ending {
        let prepared = self.by_attempt.get_mut(&attempt).expect("the caller found it prepared");
        assert!(prepared.unwritten.is_empty(), "{attempt:?} was ended with writes left");
        (prepared.unwritten, prepared.shares) = Default::default();
        let (locks, receipt) = (std::mem::take(&mut prepared.locks), prepared.receipt.take());
        let (id, collections) = (prepared.participant_list.id, std::mem::take(&mut prepared.collections));
        if let Some(receipt) = &receipt {
            self.receipts.remove(&(receipt.id, receipt.statement));
        }
        if prepared.staged.take().is_some() {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::staged(prepared.prepared_at) });
        }
        if std::mem::take(&mut prepared.precommit_record) != PrecommitRecord::Absent {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::precommitted(prepared.prepared_at) });
        }
        if prepared.given_session.take().is_some() {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::given_session(prepared.prepared_at) });
        }
        if prepared.precommit_date.take().is_some() {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::precommit_date(prepared.prepared_at) });
        }
        self.prepared -= 1;
        self.recovery_cost.remove(prepared.rows);
        match committed_at.filter(|_| Rule::KeepOutcome.holds()) {
            Some(time) => {
                (prepared.committed_at, prepared.doubt_at) = (Some(time), doubt_at);
                let PreparedTransaction { participant_list, prepared_at, .. } = prepared;
                let record = Record {
                    participant_list: (&*participant_list).into(),
                    prepared_at: *prepared_at,
                    stage: Stage::Committed(time),
                };
                log.append_record(&keys::prepared(*prepared_at), &record);
            }
            None => self.remove(log, attempt),
        }
        Ending { id, attempt, collections, receipt, locks }
    }

    pub(crate) fn forget(&mut self, log: &mut Log, attempt: Attempt) {
        if self.get(attempt).is_some_and(|prepared| prepared.committed_at.is_some()) {
            self.remove(log, attempt);
        }
    }

    fn remove(&mut self, log: &mut Log, attempt: Attempt) {
        let prepared = self.by_attempt.remove(&attempt).expect("the caller found it");
        self.by_id.remove(&prepared.participant_list.id);
        log.append(Mutation::Delete { table: Table::Records, key: &keys::prepared(prepared.prepared_at) });
    }
}

impl Transactions {
    /// Logs the prepare record. `prepared` has its weight, its shares, its receipt, and the locks that the attempt
    /// holds.
    pub(super) fn hold_prepared(
        &mut self,
        log: &mut Log,
        mut prepared: PreparedTransaction,
        edits: Vec<FinishedEdit>,
        mut pinned: Vec<DocumentKey>,
    ) {
        let (attempt, prepared_at) = (prepared.participant_list.attempt, prepared.prepared_at);
        let mut shares = std::mem::take(&mut prepared.shares);
        shares.sort();
        prepared.list_writes(edits.iter().map(|edit| &edit.stored.key).chain(&shares));
        let increment = |key: &DocumentKey| (key.clone(), self.escrow.prepare(key, attempt, prepared_at));
        pinned.sort();
        prepared.pinned_in = collections_of(pinned.iter());
        let is_pin = |key: &DocumentKey| !prepared.has_to_write(key) || pinned.binary_search(key).is_ok();
        let pins = prepared.locks.iter().filter_map(|lock| match lock {
            LockKey::Document(key) if is_pin(key) => Some(key.clone()),
            _ => None,
        });
        let prepare = PrepareRecord {
            rows: prepared.rows,
            edits: edits.iter().map(|edit| edit.stored.clone()).collect(),
            increments: shares.iter().map(increment).collect(),
            pins: pins.collect(),
            receipt: prepared.receipt.clone(),
            first_writes: Vec::new(),
        };
        let record = Record {
            participant_list: (&prepared.participant_list).into(),
            prepared_at,
            stage: match &prepared.pinned_keys {
                Some(keys) => Stage::PreparedWithPinnedKeys(prepare, keys.clone()),
                None => Stage::Prepared(prepare),
            },
        };
        log.append_record(&keys::prepared(prepared_at), &record);
        if !shares.is_empty() {
            self.locks.acquire(LockKey::Turn(attempt), Mode::Exclusive, attempt);
            prepared.locks.push(LockKey::Turn(attempt));
        }
        self.prepared.insert(PreparedTransaction { shares, ..prepared });
        edits.into_iter().for_each(|edit| self.prepared.add_edit(attempt, edit));
    }
}
