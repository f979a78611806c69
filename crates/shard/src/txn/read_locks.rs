//! Locks that a transaction takes as it reads, on documents that it will probably write, and the writes that its router
//! then works out by itself.
//!
//! Invariant: no answer rests on such a lock until a write has relied on it. The read is made at a snapshot like any
//! other, and a later write checks afresh that the document is unchanged. So the lock may be skipped, or may lapse,
//! and it does rather than fail a transaction that only reads, or keep a writer waiting for one.

use waybill_protocol::{Attempt, Change, CollectionId, Document, Instant, Request, Stall, Timestamp};

use crate::base::halt::{Result, conflict};
use crate::base::keys::DocumentKey;
use crate::base::wait::LockKey;
use crate::data::collections::CollectionState;
use crate::data::edit::{Edit, ROW_OVERHEAD_BYTES};
use crate::data::global::unposted;
use crate::env::Env;
use crate::env::budget::KEYS_PER_ROW;
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::locks::Mode;

#[derive(Default)]
pub(crate) struct ReadLocks {
    held: Vec<ReadLock>,
    /// Lost, and not taken again.
    lapsed: Vec<DocumentKey>,
    /// Those of `held` that a read has taken while it waits for another of its documents.
    provisional: Vec<DocumentKey>,
    /// The request that is waiting has waited long enough, and is to go on without its lock.
    forgo: bool,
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

impl Transactions {
    /// While a read waits for another of its documents, since two busy ones are seldom free at the same moment.
    pub(crate) fn hold_provisionally(&mut self, env: &Env, attempt: Attempt, key: &DocumentKey) {
        let lock = LockKey::Document(key.clone());
        if let Some(open) = self.open.get_mut(attempt)
            && self.locks.acquire(lock.clone(), Mode::Exclusive, attempt)
        {
            open.locks.push(lock);
            open.read_locks.held.push(ReadLock { key: key.clone(), taken: env.now().instant, fought_over: false });
            open.read_locks.provisional.push(key.clone());
        }
    }

    /// Before any write or vote of the transaction. Those documents may have changed since its snapshot, and it must
    /// not take its locks for proof that they have not. If it is the same read, nobody runs before that has taken them
    /// again.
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
    pub(super) fn lapse_read_locks_in(&mut self, attempt: Attempt, collection: CollectionId) {
        let Some(open) = self.open.get_mut(attempt) else { return };
        for ReadLock { key, .. } in open.read_locks.held.extract_if(.., |held| held.key.collection() == collection) {
            let lock = LockKey::Document(key.clone());
            open.locks.retain(|held| *held != lock);
            self.locks.release(vec![lock], attempt);
            open.read_locks.lapsed.push(key);
        }
    }

    pub(crate) fn holds_alone(&self, attempt: Attempt, key: &DocumentKey) -> bool {
        self.locks.mode_held_by(&LockKey::Document(key.clone()), attempt) == Some(Mode::Exclusive)
    }

    /// A write has relied on this lock, so it must not lapse.
    pub(crate) fn keep_lock(&mut self, env: &Env, attempt: Attempt, key: &DocumentKey) {
        if self.open.get_mut(attempt).is_some_and(|open| open.read_locks.note_written(key)) {
            self.read_then_written.note(key, env.now().instant);
        }
    }

    /// A read does not wait behind a transaction whose client has gone quiet.
    pub(crate) fn has_idle_holder(&self, env: &mut Env, lock: &LockKey) -> bool {
        env.charge(self.locks.holders(lock).len() / KEYS_PER_ROW);
        let mut holders = self.locks.holders(lock).iter().filter_map(|&holder| self.open.get(holder));
        holders.any(|open| env.now().instant - open.answered >= 2 * self.patience.longest(env.now().instant))
    }

    /// Frees a wanted lock that its holder has only read under, if its time is up or it would otherwise be wounded. One
    /// that is waiting elsewhere also gives way to a transaction of an earlier `rank`: it has probably not been shown
    /// the document, and can queue again where the other would have to be run again. Returns whether to spare the
    /// holder.
    pub(crate) fn lapse_read_lock(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        lock: &LockKey,
        holder: Attempt,
        at_once: bool,
        rank: Option<Timestamp>,
    ) -> bool {
        let (LockKey::Document(key), Some(open)) = (lock, self.open.get(holder)) else { return false };
        let gives_way = open.stall.0 != Stall::Running && rank.is_some_and(|rank| rank < open.rank);
        let time_to_write = self.patience.longest(env.now().instant);
        let lapses = |held: &ReadLock| {
            held.key == *key && (at_once || gives_way || env.now().instant - held.taken >= time_to_write)
        };
        let Some(place) = open.read_locks.held.iter().position(lapses) else { return false };
        let is_free = self.end_lease_if_expired(env, log, holder);
        let Some(open) = self.open.get_mut(holder).filter(|_| is_free) else { return true };
        open.read_locks.lapsed.push(key.clone());
        open.read_locks.held.swap_remove(place);
        open.locks.retain(|held| held != lock);
        self.locks.release(vec![lock.clone()], holder);
        env.counters_mut().read_locks_lapsed += 1;
        true
    }

    /// Returns false if the transaction has ended.
    pub(crate) fn forgo_read_lock(&mut self, attempt: Attempt) -> bool {
        self.open.get_mut(attempt).map(|open| open.read_locks.forgo = true).is_some()
    }

    /// Whether its request has waited long enough, and is to go on without its lock.
    pub(crate) fn take_forgone(&mut self, attempt: Attempt) -> bool {
        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        std::mem::take(&mut open.read_locks.forgo)
    }

    /// The documents must be free. `refreshed_to` is the later snapshot that the read has had to move to.
    pub(crate) fn hold_for_read(
        &mut self,
        env: &mut Env,
        attempt: Attempt,
        documents: &[(DocumentKey, Document)],
        refreshed_to: Option<Timestamp>,
    ) {
        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        let fought_over = refreshed_to.is_some();
        open.refreshed_to = refreshed_to.or(open.refreshed_to);
        env.counters_mut().snapshot_advances += u64::from(fought_over);
        for (key, _) in documents {
            let lock = LockKey::Document(key.clone());
            if self.locks.acquire(lock.clone(), Mode::Exclusive, attempt) {
                open.locks.push(lock);
                // No read relies on the earlier lock, or it would have had a pin, and been declined.
                open.read_locks.lapsed.retain(|lapsed| lapsed != key);
                open.read_locks.held.push(ReadLock { key: key.clone(), taken: env.now().instant, fought_over });
            }
        }
    }

    pub(crate) fn add_deferred(&mut self, attempt: Attempt, collection: &CollectionState, edit: Edit) -> Result<()> {
        let open = self.open.get_mut(attempt).ok_or_else(conflict)?;
        if !open.writes.edits.contains_key(&edit.key) && !unposted(collection, Some(&edit), &[])?.is_empty() {
            return Err(conflict());
        }
        let locks = LockKey::for_edit(&edit.key, &edit.entries);
        open.locks.extend(locks.filter(|lock| self.locks.acquire(lock.clone(), Mode::Exclusive, attempt)));
        open.writes.insert(edit);
        Ok(())
    }
}
