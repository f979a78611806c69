//! Exclusive locks, held by open and prepared transactions, and the queues behind them.
//!
//! A write outside a transaction takes none: it runs and is staged in one step, once the locks that it needs are free.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use waybill_protocol::{Attempt, TransactionId};

use crate::edit::EntryChange;
use crate::keys::{DocumentKey, EntryKey};
use crate::waiting::{Ticket, Wait};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockKey {
    Document(DocumentKey),
    /// One key of a unique index.
    Unique(Bytes),
    /// One statement of a retryable write, which a prepared transaction is carrying out.
    Receipt(TransactionId, u32),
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
    /// Locks whose waiters have not had their turn since the last release.
    released: VecDeque<LockKey>,
}

#[derive(Default)]
struct Lock {
    holder: Option<Attempt>,
    /// They only want the holder's outcome, so they all go first.
    readers: VecDeque<Ticket>,
    writers: VecDeque<Ticket>,
}

impl Locks {
    pub(crate) fn len(&self) -> usize {
        self.by_key.len()
    }

    pub(crate) fn holder(&self, key: &LockKey) -> Option<Attempt> {
        self.by_key.get(key)?.holder
    }

    pub(crate) fn check_free(&self, key: LockKey, asker: Option<Attempt>) -> Result<(), Wait> {
        match self.holder(&key) {
            Some(holder) if Some(holder) != asker => Err(Wait::ToWrite(key)),
            _ => Ok(()),
        }
    }

    /// Returns whether the lock is new to this holder.
    pub(crate) fn acquire(&mut self, key: LockKey, holder: Attempt) -> bool {
        let previous = self.by_key.entry(key).or_default().holder.replace(holder);
        assert!(previous.is_none_or(|previous| previous == holder), "{holder:?} took a lock that {previous:?} holds");
        previous.is_none()
    }

    pub(crate) fn release(&mut self, keys: Vec<LockKey>) {
        for key in keys {
            let Some(lock) = self.by_key.get_mut(&key) else { continue };
            if lock.readers.is_empty() && lock.writers.is_empty() {
                self.by_key.remove(&key);
            } else {
                lock.holder = None;
                self.released.push_back(key);
            }
        }
    }

    pub(crate) fn enqueue(&mut self, wait: &Wait, ticket: Ticket) {
        match wait {
            Wait::ToRead(key) => self.by_key.entry(key.clone()).or_default().readers.push_back(ticket),
            Wait::ToWrite(key) => self.by_key.entry(key.clone()).or_default().writers.push_back(ticket),
            Wait::Until(_) => {}
        }
    }

    /// The next waiter on a lock that is free. Once a woken writer takes it, the rest keep their places.
    pub(crate) fn next_woken(&mut self) -> Option<Ticket> {
        loop {
            let key = self.released.front()?;
            if let Some(lock) = self.by_key.get_mut(key).filter(|lock| lock.holder.is_none()) {
                match lock.readers.pop_front().or_else(|| lock.writers.pop_front()) {
                    Some(ticket) => return Some(ticket),
                    None => drop(self.by_key.remove(key)),
                }
            }
            self.released.pop_front();
        }
    }
}
