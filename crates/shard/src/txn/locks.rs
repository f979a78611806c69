//! Locks, held by open and prepared transactions, and the queues behind them.
//!
//! A write outside a transaction takes none: it runs and is staged in one step, once the locks that it needs are free.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use waybill_protocol::{Attempt, CollectionId, Timestamp};

use crate::base::keys::{DocumentKey, EntryKey};
use crate::base::wait::{LockKey, Ticket, Wait};
use crate::data::edit::EntryChange;
use crate::txn::rank::behind;

/// Holders in the same mode share a lock, unless that mode is `Exclusive`. See `escrow` for the other two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    #[default]
    Exclusive,
    Increment,
    Pin,
}

impl LockKey {
    pub(crate) fn unique(entry: &EntryKey) -> Self {
        Self::Unique(entry.shared_prefix())
    }

    /// All that a change to one document needs.
    pub(crate) fn for_edit(key: &DocumentKey, entries: &[EntryChange]) -> impl Iterator<Item = LockKey> {
        let unique = entries.iter().filter(|change| change.unique).map(|change| Self::unique(&change.entry));
        std::iter::once(Self::Document(key.clone())).chain(unique)
    }
}

#[derive(Default)]
pub(crate) struct Locks {
    by_key: FxHashMap<LockKey, Lock>,
    /// They only want a holder's outcome, so they all go first.
    woken_readers: VecDeque<Ticket>,
    /// Locks whose writers have not had their turn since the last release.
    released: VecDeque<LockKey>,
    /// The lock whose first writer is being run.
    turn: Option<LockKey>,
}

#[derive(Default)]
struct Lock {
    holders: Attempts,
    mode: Mode,
    /// Its exclusive holder is prepared, so increments may line up to follow it.
    is_prepared: bool,
    /// They become the holders when that one is decided.
    followers: Attempts,
    readers: Vec<Ticket>,
    /// By rank. In order of arrival, a transaction that holds one busy document would queue for the next behind
    /// hundreds that hold nothing, and be wounded before its turn came; and so would each of those.
    /// Each comes with the last rank that may join the holders ahead of it.
    writers: BTreeMap<(Timestamp, Ticket), Timestamp>,
    /// The rank of a writer that has left the head of the queue to fetch a later snapshot. Nobody of a later one joins
    /// the holders.
    kept_for: Option<Timestamp>,
}

/// In order, since thousands may share a lock, and each of them is looked for several times.
#[derive(Debug, Default)]
struct Attempts(SmallVec<[Attempt; 1]>);

impl Attempts {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn contains(&self, attempt: &Attempt) -> bool {
        self.0.binary_search(attempt).is_ok()
    }

    fn insert(&mut self, attempt: Attempt) {
        if let Err(place) = self.0.binary_search(&attempt) {
            self.0.insert(place, attempt);
        }
    }

    fn remove(&mut self, attempt: Attempt) {
        if let Ok(place) = self.0.binary_search(&attempt) {
            self.0.remove(place);
        }
    }
}

/// Behind more than this, the first writer gets no notice. It looks through them each time that one comes or goes.
const HOLDERS_FOR_NOTICE_MAX: usize = 256;

/// A write outside a transaction holds nothing while it waits, and those that queue behind it do. So on a busy
/// document it lets them share for this long, and waits for a gap.
pub(crate) const LONE_WRITE_PATIENCE: Duration = Duration::from_millis(50);

impl Lock {
    fn is_compatible(&self, mode: Mode) -> bool {
        self.holders.is_empty() || (self.mode == mode && mode != Mode::Exclusive)
    }
}

impl Locks {
    pub(crate) fn len(&self) -> usize {
        self.by_key.len()
    }

    pub(crate) fn holders(&self, key: &LockKey) -> &[Attempt] {
        self.by_key.get(key).map_or(&[], |lock| &lock.holders.0)
    }

    pub(crate) fn mode_held_by(&self, key: &LockKey, attempt: Attempt) -> Option<Mode> {
        self.by_key.get(key).filter(|lock| lock.holders.contains(&attempt)).map(|lock| lock.mode)
    }

    pub(crate) fn check_free(&self, key: LockKey, asker: Option<Attempt>) -> Result<(), Wait> {
        if self.holders(&key).iter().all(|&holder| Some(holder) == asker) { Ok(()) } else { Err(Wait::ToWrite(key)) }
    }

    /// Nobody joins ahead of an older waiter for long, or a writer that needs the document to itself would never get
    /// it.
    pub(crate) fn may_share(&self, key: &LockKey, mode: Mode, attempt: Attempt, rank: Timestamp) -> bool {
        self.by_key.get(key).is_none_or(|lock| {
            let may_follow = lock.is_prepared && mode == Mode::Increment && !lock.followers.contains(&attempt);
            let compatible =
                lock.holders.is_empty() || may_follow || (lock.mode == mode && !lock.holders.contains(&attempt));
            let mut older = lock.writers.iter().take_while(|&(&(waiter, _), _)| waiter < rank);
            compatible
                && older.all(|(_, &yields_to)| rank <= yields_to)
                && lock.kept_for.is_none_or(|kept| rank <= kept)
        })
    }

    /// Whether `acquire` may be called, whoever is waiting.
    pub(crate) fn admits(&self, key: &LockKey, mode: Mode, holder: Attempt) -> bool {
        self.by_key.get(key).is_none_or(|lock| {
            lock.holders.contains(&holder) || lock.is_compatible(mode) || lock.is_prepared && mode == Mode::Increment
        })
    }

    /// Keeps a writer's place until the holders have gone, if it is first in line and the last of them has just been
    /// prepared. `is_just_prepared` gives nothing for one that is still open.
    pub(crate) fn keep_first_place(
        &mut self,
        key: &LockKey,
        rank: Timestamp,
        is_just_prepared: impl Fn(Attempt) -> Option<bool>,
    ) -> bool {
        let Some(lock) = self.by_key.get_mut(key).filter(|lock| lock.mode != Mode::Pin) else { return false };
        let is_first = lock.kept_for.is_none()
            && lock.holders.0.len() + lock.followers.0.len() <= HOLDERS_FOR_NOTICE_MAX
            && lock.writers.keys().next().is_none_or(|&(waiter, _)| rank <= waiter);
        let is_kept = is_first
            && lock
                .holders
                .0
                .iter()
                .chain(&lock.followers.0)
                .rev()
                .try_fold(false, |any, &holder| Some(any | is_just_prepared(holder)?))
                == Some(true);
        if is_kept {
            lock.kept_for = Some(rank);
        }
        is_kept
    }

    /// Returns whether the lock is new to this holder.
    pub(crate) fn acquire(&mut self, key: LockKey, mode: Mode, holder: Attempt) -> bool {
        let lock = self.by_key.entry(key).or_default();
        if lock.holders.contains(&holder) {
            return false;
        } else if lock.is_prepared && mode == Mode::Increment {
            lock.followers.insert(holder);
            return true;
        }
        assert!(lock.is_compatible(mode), "{holder:?} took a lock that {:?} hold", lock.holders);
        lock.holders.insert(holder);
        lock.mode = mode;
        true
    }

    pub(crate) fn release(&mut self, keys: Vec<LockKey>, holder: Attempt) {
        for key in keys {
            let Some(lock) = self.by_key.get_mut(&key) else { continue };
            lock.holders.remove(holder);
            lock.followers.remove(holder);
            if lock.holders.is_empty() && std::mem::take(&mut lock.is_prepared) {
                (lock.holders, lock.mode) = (std::mem::take(&mut lock.followers), Mode::Increment);
            }
            lock.kept_for.take_if(|_| lock.holders.is_empty());
            self.woken_readers.extend(lock.readers.drain(..));
            if !lock.writers.is_empty() {
                self.released.push_back(key);
            } else if lock.holders.is_empty() {
                self.by_key.remove(&key);
            }
        }
    }

    /// From now on, increments may follow the holder of an exclusive lock. Any other first writer may be given notice.
    pub(crate) fn note_prepared(&mut self, key: &LockKey) {
        if let Some(lock) = self.by_key.get_mut(key).filter(|lock| lock.mode != Mode::Pin) {
            lock.is_prepared = lock.mode == Mode::Exclusive;
            self.released.extend((!lock.writers.is_empty()).then(|| key.clone()));
        }
    }

    /// Whether anyone is waiting for its holders to go.
    pub(crate) fn is_wanted(&self, key: &LockKey) -> bool {
        self.by_key.get(key).is_some_and(|lock| {
            !lock.readers.is_empty()
                || !lock.writers.is_empty()
                || !lock.followers.is_empty()
                || lock.kept_for.is_some()
        })
    }

    pub(crate) fn is_held_alone(&self, key: &LockKey) -> bool {
        self.by_key.get(key).is_some_and(|lock| lock.mode == Mode::Exclusive && !lock.holders.is_empty())
    }

    pub(crate) fn is_prepared(&self, key: &LockKey) -> bool {
        self.by_key.get(key).is_some_and(|lock| lock.is_prepared)
    }

    pub(crate) fn is_follower(&self, key: &LockKey, attempt: Attempt) -> bool {
        self.by_key.get(key).is_some_and(|lock| lock.followers.contains(&attempt))
    }

    /// Their votes wait among the readers.
    pub(crate) fn wake_followers(&mut self, key: &LockKey) {
        if self.by_key.get(key).is_some_and(|lock| !lock.followers.is_empty()) {
            self.wake_readers(key);
        }
    }

    pub(crate) fn wake_readers(&mut self, key: &LockKey) {
        self.woken_readers.extend(self.by_key.get_mut(key).into_iter().flat_map(|lock| lock.readers.drain(..)));
    }

    pub(crate) fn enqueue(&mut self, wait: &Wait, ticket: Ticket, rank: Timestamp, is_patient: bool) {
        match wait {
            Wait::ToRead(key) => self.by_key.entry(key.clone()).or_default().readers.push(ticket),
            Wait::ToWrite(key) => {
                // It had its turn too soon, and so would everyone behind it.
                if self.turn.as_ref() == Some(key) {
                    self.released.pop_front();
                }
                let yields_to = if is_patient { behind(rank, LONE_WRITE_PATIENCE) } else { rank };
                self.by_key.entry(key.clone()).or_default().writers.insert((rank, ticket), yields_to);
            }
            Wait::Until(_)
            | Wait::Backlog(_)
            | Wait::Disk(_)
            | Wait::Link(_)
            | Wait::Round(_)
            | Wait::FreeWorker
            | Wait::Worker => {}
        }
    }

    /// For a waiter that will not be run. Those that it was holding back may be able to join the holders.
    pub(crate) fn dequeue(&mut self, key: &LockKey, ticket: Ticket, rank: Timestamp) {
        if self.by_key.get_mut(key).is_some_and(|lock| lock.writers.remove(&(rank, ticket)).is_some()) {
            self.released.push_back(key.clone());
        }
    }

    /// Enough to reach past those with a head start, to the one that is really the oldest.
    pub(crate) fn first_writers(&self, key: &LockKey) -> impl Iterator<Item = Ticket> {
        self.by_key.get(key).into_iter().flat_map(|lock| lock.writers.keys().map(|&(_, ticket)| ticket)).take(8)
    }

    pub(crate) fn writers_waiting(&self, key: &LockKey) -> usize {
        self.by_key.get(key).map_or(0, |lock| lock.writers.len())
    }

    /// The next waiter to run. Call it until there is none.
    pub(crate) fn next_woken(&mut self) -> Option<Ticket> {
        self.turn = None;
        if let Some(ticket) = self.woken_readers.pop_front() {
            return Some(ticket);
        }
        loop {
            let key = self.released.front()?;
            if let Some(lock) = self.by_key.get_mut(key) {
                let may_be_had = lock.holders.is_empty() || lock.mode == Mode::Increment || lock.is_prepared;
                if may_be_had && let Some(((_, ticket), _)) = lock.writers.pop_first() {
                    self.turn = Some(key.clone());
                    return Some(ticket);
                } else if lock.holders.is_empty() && lock.readers.is_empty() {
                    self.by_key.remove(key);
                }
            }
            self.released.pop_front();
        }
    }
}

pub(crate) fn documents_in(locks: &[LockKey], collection: CollectionId) -> impl Iterator<Item = &DocumentKey> {
    locks.iter().filter_map(move |lock| match lock {
        LockKey::Document(key) if key.collection() == collection => Some(key),
        _ => None,
    })
}
