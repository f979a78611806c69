//! The latest changes of one kind, for telling whether a page that was read earlier still stands.
//!
//! Each is linked to the one before it in its bucket, so a search costs as much as the changes that may concern it.
//!
//! Invariant: changes are numbered from 1, and a chain lists every change in its bucket, in falling order. A search that would
//! need one which has been forgotten says so.

use std::collections::VecDeque;

use waybill_protocol::Timestamp;

/// Going through more than this would cost as much as reading the page again.
const CHANGES_MAX: usize = 4096;
const BUCKETS: usize = 4096;

pub(super) trait Mark {
    /// Marks that may be sought together have the same one.
    fn bucket(&self) -> u64;
}

pub(super) struct RecentChanges<T> {
    /// Oldest first.
    changes: VecDeque<Change<T>>,
    /// The number of each bucket's latest change.
    latest: Box<[u64]>,
    count: u64,
    /// No change that is missing from the list is later than this.
    forgotten_through: Timestamp,
}

struct Change<T> {
    mark: T,
    time: Timestamp,
    /// The highest time so far. Decisions come out of order, so `time` does not always rise.
    highest: Timestamp,
    previous_in_bucket: u64,
}

impl<T: Mark> RecentChanges<T> {
    pub(super) fn new(forgotten_through: Timestamp) -> Self {
        Self { changes: VecDeque::new(), latest: vec![0; BUCKETS].into(), count: 0, forgotten_through }
    }

    pub(super) fn count(&self) -> u64 {
        self.count
    }

    pub(super) fn push(&mut self, mark: T, time: Timestamp) {
        let highest = self.changes.back().map_or(time, |last| last.highest.max(time));
        if self.changes.len() == CHANGES_MAX
            && let Some(first) = self.changes.pop_front()
        {
            self.forgotten_through = self.forgotten_through.max(first.time);
        }
        self.count += 1;
        let previous_in_bucket = std::mem::replace(&mut self.latest[mark.bucket() as usize % BUCKETS], self.count);
        self.changes.push_back(Change { mark, time, highest, previous_in_bucket });
    }

    /// How many changes came before the first one that is later than `time`, unless that may have been forgotten.
    pub(super) fn through(&self, time: Timestamp) -> Option<u64> {
        let later = self.changes.iter().rev().take_while(|change| change.highest > time).count();
        (self.forgotten_through <= time).then_some(self.count - later as u64)
    }

    /// The earliest time after `after` at which a change in the bucket of `like` passes the test, leaving out the first `checked`.
    /// It is zero if that may have been forgotten.
    pub(super) fn first_after(&self, after: Timestamp, checked: u64, like: &T, test: impl Fn(&T) -> bool) -> Timestamp {
        let forgotten = self.count - self.changes.len() as u64;
        let (mut number, mut first) = (self.latest[like.bucket() as usize % BUCKETS], Timestamp::MAX);
        while number > checked {
            let Some(place) = number.checked_sub(forgotten + 1) else { return Timestamp::ZERO };
            let Change { mark, time, previous_in_bucket, .. } = &self.changes[place as usize];
            assert!(*previous_in_bucket < number, "change {number} is linked to a later one");
            if test(mark) && *time > after {
                first = first.min(*time);
            }
            number = *previous_in_bucket;
        }
        first
    }
}
