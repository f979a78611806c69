//! How the tallies have changed of late, so that all groups can give theirs as they were at one time.
//!
//! Invariant: it has every change, to documents that the group owned, whose time is after `since`.
//!
//! It is in memory alone, and is kept only for a while after a router has asked for a tally.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{CollectionId, Instant, Tally, Timestamp};

const KEPT_AFTER_ASKING: Duration = Duration::from_secs(60);
/// About 10 MB. Beyond it, the oldest are forgotten.
const CHANGES_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Growth(Option<Record>);

struct Record {
    since: Timestamp,
    kept_until: Instant,
    /// In the order in which they were made, which is not that of their times.
    changes: FxHashMap<CollectionId, VecDeque<Change>>,
    /// The collection of each change, in the same order.
    order: VecDeque<CollectionId>,
}

struct Change {
    time: Timestamp,
    /// The latest time of this change and those before it.
    latest: Timestamp,
    documents: i64,
    bytes: i64,
}

impl Growth {
    /// No write so far is later than `clock`.
    pub(crate) fn keep(&mut self, clock: Timestamp, now: Instant) {
        let kept_until = now + KEPT_AFTER_ASKING;
        let new = || Record { since: clock, kept_until, changes: FxHashMap::default(), order: VecDeque::new() };
        self.0.get_or_insert_with(new).kept_until = kept_until;
    }

    /// While this is true, every change must be noted.
    pub(crate) fn is_kept(&mut self, now: Instant) -> bool {
        self.0.take_if(|record| record.kept_until < now);
        self.0.is_some()
    }

    pub(crate) fn note(&mut self, collection: CollectionId, time: Timestamp, before: Tally, after: Tally) {
        let Some(record) = self.0.as_mut().filter(|_| before != after) else { return };
        let documents = after.documents as i64 - before.documents as i64;
        let bytes = after.bytes as i64 - before.bytes as i64;
        let changes = record.changes.entry(collection).or_default();
        if let Some(last) = changes.back_mut().filter(|last| last.time == time) {
            (last.documents, last.bytes) = (last.documents + documents, last.bytes + bytes);
            return;
        }
        let latest = changes.back().map_or(time, |last| last.latest.max(time));
        changes.push_back(Change { time, latest, documents, bytes });
        record.order.push_back(collection);
        if record.order.len() > CHANGES_MAX {
            record.forget_oldest();
        }
    }

    /// What a tally was at `time`, if the record goes back that far, and how many changes were examined.
    pub(crate) fn undo(&self, collection: CollectionId, present: Tally, time: Timestamp) -> Option<(Tally, usize)> {
        let record = self.0.as_ref().filter(|record| record.since <= time)?;
        let (mut documents, mut bytes, mut examined) = (present.documents as i64, present.bytes as i64, 0);
        let changes = record.changes.get(&collection).into_iter().flatten().rev();
        for change in changes.take_while(|change| change.latest > time) {
            examined += 1;
            if change.time > time {
                (documents, bytes) = (documents - change.documents, bytes - change.bytes);
            }
        }
        Some((Tally { documents: documents.try_into().ok()?, bytes: bytes.try_into().ok()? }, examined))
    }
}

impl Record {
    fn forget_oldest(&mut self) {
        let collection = self.order.pop_front().expect("it is full");
        let changes = self.changes.get_mut(&collection).expect("the order names only changes that are kept");
        self.since = self.since.max(changes.pop_front().expect("no list is empty").time);
        if changes.is_empty() {
            self.changes.remove(&collection);
        } else if changes.len() < changes.capacity() / 4 {
            changes.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: CollectionId = CollectionId(7);

    fn tally(documents: u64) -> Tally {
        Tally { documents, bytes: 10 * documents }
    }

    fn undone(growth: &Growth, present: u64, time: u64) -> Option<Tally> {
        growth.undo(ID, tally(present), Timestamp(time)).map(|(tally, _)| tally)
    }

    #[test]
    fn changes_are_undone_by_their_times_whatever_their_order() {
        let mut growth = Growth::default();
        growth.keep(Timestamp(10), Instant::default());
        for (time, before, after) in [(30, 5, 6), (30, 6, 7), (20, 7, 3)] {
            growth.note(ID, Timestamp(time), tally(before), tally(after));
        }
        let expected = [None, Some(tally(5)), Some(tally(1)), Some(tally(3))];
        assert_eq!([9, 10, 20, 30].map(|time| undone(&growth, 3, time)), expected);
    }

    #[test]
    fn no_time_is_answered_whose_changes_have_been_forgotten() {
        let (mut growth, count) = (Growth::default(), CHANGES_MAX as u64 + 2);
        growth.keep(Timestamp::ZERO, Instant::default());
        (1..=count).for_each(|time| growth.note(ID, Timestamp(time), tally(time - 1), tally(time)));
        assert_eq!([1, 2].map(|time| undone(&growth, count, time)), [None, Some(tally(2))]);
        assert!(!growth.is_kept(Instant::default() + 2 * KEPT_AFTER_ASKING));
        assert_eq!(undone(&growth, count, count), None);
    }
}
