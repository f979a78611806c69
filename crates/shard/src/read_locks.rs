//! Locks taken on a contended document before it is read; see `contention`.
//!
//! Invariant: no answer rests on such a lock until a write has relied on it. The read is made at a snapshot like any
//! other, and a later write checks afresh that the document is unchanged. So the lock may be skipped, or may lapse,
//! and it does rather than fail a transaction that only reads, or keep a writer waiting for one.

use std::time::Duration;

use waybill_protocol::{Attempt, Change, Instant, Request};

use crate::keys::DocumentKey;
use crate::locks::LockKey;
use crate::shard::Shard;

/// How long a reader has to make its write, once another wants the document.
const LEASE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ReadLocks {
    held: Vec<ReadLock>,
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
    pub(crate) fn note_taken(&mut self, key: DocumentKey, taken: Instant, fought_over: bool) {
        self.held.push(ReadLock { key, taken, fought_over });
    }

    /// The lock is now an ordinary one. Returns whether it was a read's, and has saved a conflict.
    pub(crate) fn note_written(&mut self, key: &DocumentKey) -> bool {
        let place = self.held.iter().position(|lock| lock.key == *key);
        place.is_some_and(|place| self.held.swap_remove(place).fought_over)
    }
}

pub(crate) fn is_read_lock(request: &Request) -> bool {
    matches!(request, Request::Write(write) if write.statements.iter().all(|it| matches!(it.change, Change::Lock(_))))
}

impl Shard {
    /// Frees a wanted lock that its holder has only read under, if its time is up or it would otherwise be wounded.
    pub(crate) fn lapse_read_lock(&mut self, lock: &LockKey, holder: Attempt, at_once: bool) -> bool {
        let (LockKey::Document(key), Some(open)) = (lock, self.open.get_mut(holder)) else { return false };
        let lapses = |held: &ReadLock| held.key == *key && (at_once || self.now.instant - held.taken >= LEASE);
        let Some(place) = open.read_locks.held.iter().position(lapses) else { return false };
        open.read_locks.held.swap_remove(place);
        open.locks.retain(|held| held != lock);
        self.locks.release(vec![lock.clone()], holder);
        self.counters.read_locks_lapsed += 1;
        true
    }
}
