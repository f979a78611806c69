//! Locks that a transaction takes as it reads, on documents that it will probably write, and the writes that its router
//! then works out by itself.
//!
//! Invariant: no answer rests on such a lock until a write has relied on it. The read is made at a snapshot like any
//! other, and a later write checks afresh that the document is unchanged. So the lock may be skipped, or may lapse,
//! and it does rather than fail a transaction that only reads, or keep a writer waiting for one.

use std::ops::ControlFlow;
use std::time::Duration;

use waybill_protocol::{
    Attempt, Change, CollectionId, DeferredWrite, Document, Instant, Locked, LockedDocument, Pin, Request, Rule, Stall,
    StatementResult, Target, Timestamp,
};
use waybill_storage::{Store, StoreError};

use crate::data::edit::ROW_OVERHEAD_BYTES;
use crate::data::global::unposted;
use crate::env::effort::ROWS_PER_STATEMENT;
use crate::env::halt::{Halt, Result};
use crate::log::keys::DocumentKey;
use crate::serve::statement::{Context, changes_shard_key, conflict, done, key_of};
use crate::shard::Shard;
use crate::txn::locks::{LockKey, Mode};

/// How long a reader has to make its write, once another wants the document.
const TIME_TO_WRITE: Duration = Duration::from_millis(100);
/// A read does not wait behind a transaction whose client has been quiet for this long.
const IDLE_HOLDER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct ReadLocks {
    held: Vec<ReadLock>,
    /// Lost, and not taken again.
    lapsed: Vec<DocumentKey>,
    /// Those of `held` that a read has taken while it waits for another of its documents.
    provisional: Vec<DocumentKey>,
    /// The request that is waiting has waited long enough, and is to go on without its lock.
    pub(crate) forgo: bool,
}

struct ReadLock {
    key: DocumentKey,
    taken: Instant,
    /// The document had changed since the snapshot, so without the lock a write would have failed.
    fought_over: bool,
}

impl ReadLocks {
    pub(crate) fn have_lapsed(&self) -> bool {
        !self.lapsed.is_empty()
    }

    /// Its router may have deferred a write to any of these, and not been heard.
    pub(crate) fn lapsed_in(&self, collection: CollectionId) -> impl Iterator<Item = &DocumentKey> {
        self.lapsed.iter().filter(move |key| key.collection() == collection)
    }

    pub(crate) fn documents(&self) -> impl Iterator<Item = &DocumentKey> {
        self.held.iter().map(|lock| &lock.key)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.documents().chain(&self.lapsed).map(|key| ROW_OVERHEAD_BYTES + key.bytes().len()).sum()
    }

    /// The lock is now an ordinary one. Returns whether it was a read's, and has saved a conflict.
    fn note_written(&mut self, key: &DocumentKey) -> bool {
        let place = self.held.iter().position(|lock| lock.key == *key);
        place.is_some_and(|place| self.held.swap_remove(place).fought_over)
    }
}

pub(crate) fn is_read_lock(request: &Request) -> bool {
    matches!(request, Request::Write(write) if write.statements.iter().any(|it| matches!(it.change, Change::Lock { .. })))
}

/// All of a read's matches, each of which is free to be locked.
struct Claimed {
    documents: Vec<(DocumentKey, Document)>,
    pin: Option<Pin>,
}

impl Shard {
    /// Runs a `Change::Lock`. Whatever would fail the statement only makes it decline.
    pub(crate) fn lock_for_read(
        &mut self,
        context: Context<'_>,
        attempt: Attempt,
        change: &Change,
        may_refresh: bool,
    ) -> Result<StatementResult> {
        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        let (Change::Lock { target, limit }, false) = (change, std::mem::take(&mut open.read_locks.forgo)) else {
            return Ok(StatementResult::NO_MATCH);
        };
        // A write that its router answered could not be refused for lack of space.
        if self.disk_full || context.collection.has_moved_under(change, context.snapshot) {
            return Ok(StatementResult::NO_MATCH);
        }
        let (mut claimed, mut refreshed_to) = (self.claim_matches(context, attempt, target, *limit), None);
        if may_refresh && matches!(claimed, Err(Halt::Fail(_))) {
            let time = *refreshed_to.insert(self.timeline.clock());
            claimed = self.claim_matches(context.at(time), attempt, target, *limit);
        }
        let Claimed { documents, pin } = match claimed {
            Ok(Some(claimed)) => claimed,
            Ok(None) | Err(Halt::Fail(_)) => return Ok(StatementResult::NO_MATCH),
            Err(halt) => return Err(halt),
        };

        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        let fought_over = refreshed_to.is_some();
        open.refreshed_to = refreshed_to.or(open.refreshed_to);
        self.counters.snapshot_advances += u64::from(fought_over);
        for (key, _) in &documents {
            let lock = LockKey::Document(key.clone());
            if self.locks.acquire(lock.clone(), Mode::Exclusive, attempt) {
                open.locks.push(lock);
                // No read relies on the earlier lock, or it would have had a pin, and been declined.
                open.read_locks.lapsed.retain(|lapsed| lapsed != key);
                open.read_locks.held.push(ReadLock { key: key.clone(), taken: self.now.instant, fought_over });
            }
        }
        if documents.iter().map(|(_, body)| body.len()).sum::<usize>() > Locked::BYTES_MAX {
            return Ok(done(true, false, None));
        }
        let contended = fought_over || documents.iter().any(|(key, _)| self.read_then_written.contains(key));
        let documents = documents.into_iter().map(|(key, body)| LockedDocument { key: Pin(key.bytes().clone()), body });
        Ok(StatementResult::Locked(Box::new(Locked { documents: documents.collect(), pin, contended })))
    }

    fn claim_matches(
        &mut self,
        context: Context<'_>,
        attempt: Attempt,
        target: &Target,
        limit: u64,
    ) -> Result<Option<Claimed>> {
        self.effort += ROWS_PER_STATEMENT;
        self.read_at(context.collection, context.snapshot)?;
        let (search, mut documents) = (self.ready_search(context, target)?, Vec::new());
        if search.may_have_twins {
            return Ok(None);
        }
        let searched = self.run_search(context, target, &search, &mut |key, body| {
            documents.push((key, body));
            let is_enough = documents.len() as u64 >= limit.min(Locked::DOCUMENTS_MAX + 1);
            Ok(if is_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let count = documents.len() as u64;
        // It is too late to lock a document of which the transaction has already seen a version.
        let was_seen = |key: &DocumentKey| context.has_read(key) && !self.holds_alone(attempt, key);
        if count > Locked::DOCUMENTS_MAX
            || (count < limit && searched.stopped_at.is_some())
            || documents.iter().any(|(key, _)| was_seen(key))
        {
            return Ok(None);
        }
        for (place, (key, _)) in documents.iter().enumerate() {
            match self.claim(context, key) {
                Err(Halt::Wait(wait)) => {
                    documents[..place].iter().for_each(|(free, _)| self.hold_provisionally(attempt, free));
                    return Err(wait.into());
                }
                claimed => claimed?,
            };
        }
        let any_one = documents.first().map(|(key, _)| key).filter(|key| limit == 1 && search.collection.can_pin(key));
        Ok(Some(Claimed { pin: search.point().or(any_one).map(|key| Pin(key.bytes().clone())), documents }))
    }

    /// While a read waits for another of its documents, since two busy ones are seldom free at the same moment.
    fn hold_provisionally(&mut self, attempt: Attempt, key: &DocumentKey) {
        let lock = LockKey::Document(key.clone());
        if let Some(open) = self.open.get_mut(attempt)
            && self.locks.acquire(lock.clone(), Mode::Exclusive, attempt)
        {
            open.locks.push(lock);
            open.read_locks.held.push(ReadLock { key: key.clone(), taken: self.now.instant, fought_over: false });
            open.read_locks.provisional.push(key.clone());
        }
    }

    /// Before any write or vote of the transaction. Those documents may have changed since its snapshot, and it must not
    /// take its locks for proof that they have not. If it is the same read, nobody runs before that has taken them again.
    pub(crate) fn release_provisional(&mut self, attempt: Attempt) {
        let Some(open) = self.open.get_mut(attempt) else { return };
        for key in std::mem::take(&mut open.read_locks.provisional) {
            open.read_locks.held.retain(|held| held.key != key);
            let lock = LockKey::Document(key);
            open.locks.retain(|held| *held != lock);
            self.locks.release(vec![lock], attempt);
        }
    }

    /// No lease on them may be outstanding.
    pub(crate) fn lapse_read_locks_in(&mut self, attempt: Attempt, collection: CollectionId) {
        let Some(open) = self.open.get_mut(attempt) else { return };
        for ReadLock { key, .. } in open.read_locks.held.extract_if(.., |held| held.key.collection() == collection) {
            let lock = LockKey::Document(key.clone());
            open.locks.retain(|held| *held != lock);
            self.locks.release(vec![lock], attempt);
            open.read_locks.lapsed.push(key);
        }
    }

    fn holds_alone(&self, attempt: Attempt, key: &DocumentKey) -> bool {
        self.locks.mode_held_by(&LockKey::Document(key.clone()), attempt) == Some(Mode::Exclusive)
    }

    /// Returns whether they all took effect. Nothing waits, and a repeat changes nothing.
    pub(crate) fn apply_deferred(
        &mut self,
        store: &dyn Store,
        attempt: Attempt,
        snapshot: Timestamp,
        writes: &[DeferredWrite],
    ) -> Result<bool, StoreError> {
        match writes.iter().try_for_each(|write| self.overwrite(store, attempt, snapshot, write)) {
            Err(Halt::Store(error)) => Err(error),
            applied => Ok(applied.is_ok()),
        }
    }

    fn overwrite(
        &mut self,
        store: &dyn Store,
        attempt: Attempt,
        snapshot: Timestamp,
        write: &DeferredWrite,
    ) -> Result<()> {
        self.effort += ROWS_PER_STATEMENT;
        let collection = self.collections.routed(&self.overlay, write.collection)?;
        let is_checked = Rule::CheckDeferred.holds();
        let is_held =
            |key: &DocumentKey| key.collection() == collection.id() && (self.holds_alone(attempt, key) || !is_checked);
        let key = DocumentKey::from_row(&write.key.0).filter(is_held).ok_or_else(conflict)?;
        let snapshot = if is_checked { snapshot } else { Timestamp::MAX };
        let context = Context {
            store,
            collection: &collection,
            validator: None,
            explains: false,
            may_use_reserve: false,
            attempt: Some(attempt),
            snapshot,
            prepared_by: snapshot,
            reads: (&[], snapshot),
            passes_shares: None,
        };
        let before = self.claim(context, &key)?;
        let own = self.open.get(attempt).ok_or_else(conflict)?.writes.edits.get(&key);
        let old = own.map_or(&before.body, |edit| &edit.after).clone().ok_or_else(conflict)?;
        let new = &write.document;
        if key_of(&collection, &old)? != key_of(&collection, new)? || changes_shard_key(&collection, &old, new)? {
            return Err(conflict());
        }
        self.keep_lock(attempt, &key);
        self.counters.deferred_writes += 1;
        if old != *new {
            let edit = self.checked_edit(context, key, before, Some(new.clone()))?;
            let open = self.open.get_mut(attempt).ok_or_else(conflict)?;
            if !open.writes.edits.contains_key(&edit.key) && !unposted(&collection, Some(&edit), &[])?.is_empty() {
                return Err(conflict());
            }
            let locks = LockKey::for_edit(&edit.key, &edit.entries);
            open.locks.extend(locks.filter(|lock| self.locks.acquire(lock.clone(), Mode::Exclusive, attempt)));
            open.writes.insert(edit);
        }
        Ok(())
    }

    /// A write has relied on this lock, so it must not lapse.
    pub(crate) fn keep_lock(&mut self, attempt: Attempt, key: &DocumentKey) {
        if self.open.get_mut(attempt).is_some_and(|open| open.read_locks.note_written(key)) {
            self.read_then_written.note(key, self.now.instant);
        }
    }

    pub(crate) fn has_idle_holder(&mut self, lock: &LockKey) -> bool {
        self.effort += self.locks.holders(lock).len() / crate::env::effort::KEYS_PER_ROW;
        let mut holders = self.locks.holders(lock).iter().filter_map(|&holder| self.open.get(holder));
        holders.any(|open| self.now.instant - open.answered >= IDLE_HOLDER)
    }

    /// Frees a wanted lock that its holder has only read under, if its time is up or it would otherwise be wounded. One
    /// that is waiting elsewhere also gives way to a transaction of an earlier `rank`: it has probably not been shown the
    /// document, and can queue again where the other would have to be run again. Returns whether to spare the holder.
    pub(crate) fn lapse_read_lock(
        &mut self,
        lock: &LockKey,
        holder: Attempt,
        at_once: bool,
        rank: Option<Timestamp>,
    ) -> bool {
        let (LockKey::Document(key), Some(open)) = (lock, self.open.get(holder)) else { return false };
        let gives_way = open.stall.0 != Stall::Running && rank.is_some_and(|rank| rank < open.rank);
        let lapses = |held: &ReadLock| {
            held.key == *key && (at_once || gives_way || self.now.instant - held.taken >= TIME_TO_WRITE)
        };
        let Some(place) = open.read_locks.held.iter().position(lapses) else { return false };
        let is_free = self.end_lease_if_expired(holder);
        let Some(open) = self.open.get_mut(holder).filter(|_| is_free) else { return true };
        open.read_locks.lapsed.push(key.clone());
        open.read_locks.held.swap_remove(place);
        open.locks.retain(|held| held != lock);
        self.locks.release(vec![lock.clone()], holder);
        self.counters.read_locks_lapsed += 1;
        true
    }
}
