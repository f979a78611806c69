//! When a primary proposes its next entry.
//!
//! An entry costs two syncs and a dozen wake-ups whatever its size, so a busy group does best with few large ones. A
//! quiet group never waits.

use std::time::Duration;

use waybill_protocol::Instant;

/// Each member syncs one batch at a time, so a second entry in flight would commit little sooner, and waiting for the
/// first lets entries grow with the load. But a slow network is filled, by not waiting longer than this.
const GAP_MAX: Duration = Duration::from_millis(4);
/// A busy document can pass only as many transactions as fit end to end, so a vote that a queue is waiting on goes at
/// once. But such entries average no more than one in this time: thousands of increments a second do best in batches.
const HURRIED_GAP: Duration = Duration::from_millis(1);
const HURRIED_BURST: u32 = 4;
const HURRIED_IN_FLIGHT_MAX: usize = 8;
/// An entry with this many operations shows that more are on their way.
const CROWDED_OPERATIONS: u32 = 4;
/// Disks and networks that commit faster than this have room for every entry, and a timer is too coarse to help.
const UNHURRIED_COMMIT: Duration = Duration::from_micros(700);

#[derive(Default)]
pub(crate) struct Pace {
    next_entry: Option<Instant>,
    next_hurried: Instant,
    /// The last entry took longer than `GAP_MAX` to commit.
    is_sluggish: bool,
}

impl Pace {
    pub(crate) fn note_proposed(&mut self, now: Instant, was_hurried: bool) {
        self.next_entry = Some(now + GAP_MAX);
        if was_hurried {
            let unused_since = Instant(now.0.saturating_sub(HURRIED_GAP * HURRIED_BURST));
            self.next_hurried = self.next_hurried.clamp(unused_since, now) + HURRIED_GAP;
        }
    }

    /// After a crowded entry it rests for half as long as that took, so the slower a disk is, the less it is asked.
    pub(crate) fn note_committed(&mut self, now: Instant, proposed: Instant, operations: u32, is_last: bool) {
        let took = now - proposed;
        self.is_sluggish = took >= GAP_MAX;
        if is_last {
            let rests = operations >= CROWDED_OPERATIONS && took >= UNHURRIED_COMMIT;
            self.next_entry = rests.then(|| proposed + (took + took / 2).min(GAP_MAX));
        }
    }

    /// The next entry need not wait for those in flight.
    pub(crate) fn hurry(&mut self, in_flight: usize) {
        if in_flight < HURRIED_IN_FLIGHT_MAX {
            self.next_entry = Some(self.next_hurried);
        }
    }

    /// Any transaction waits for three entries in turn, so those are hurried too, while that leaves half a burst for queues.
    pub(crate) fn has_ration_to_spare(&self, now: Instant) -> bool {
        self.next_hurried + HURRIED_GAP * (HURRIED_BURST / 2) <= now
    }

    pub(crate) fn may_propose(&mut self, now: Instant) -> bool {
        self.next_entry.take_if(|next| *next <= now);
        self.next_entry.is_none()
    }

    /// Whether an entry would confirm the lead about as soon as a check of its own.
    pub(crate) fn is_brisk(&self) -> bool {
        !self.is_sluggish
    }

    /// When the wait for the next entry ends, if there is one.
    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.next_entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(microseconds: u64) -> Instant {
        Instant(Duration::from_micros(microseconds))
    }

    fn next_entry_after(took: u64, operations: u32) -> u64 {
        let mut pace = Pace::default();
        pace.note_proposed(at(0), false);
        assert!(!pace.may_propose(at(100)));
        pace.note_committed(at(took), at(0), operations, true);
        (took..).find(|&time| pace.may_propose(at(time))).unwrap()
    }

    #[test]
    fn hurried_entries_go_at_once_until_they_come_too_thickly() {
        let mut pace = Pace::default();
        let mut goes = |&time: &u64| {
            pace.hurry(1);
            pace.may_propose(at(time)).then(|| pace.note_proposed(at(time), true)).is_some()
        };
        let sent: Vec<_> = (10_000..12_500).step_by(100).filter(&mut goes).collect();
        assert_eq!(sent, [10_000, 10_100, 10_200, 10_300, 10_400, 11_000, 12_000]);
    }

    #[test]
    fn other_transactions_leave_a_queue_some_of_the_ration() {
        let mut pace = Pace::default();
        for now in (10_000..20_000).step_by(100).map(at) {
            pace.has_ration_to_spare(now).then(|| pace.note_proposed(now, true));
            pace.hurry(1);
            assert!(pace.may_propose(now));
        }
    }

    #[test]
    fn only_a_crowded_entry_that_was_slow_to_commit_is_followed_by_a_rest() {
        assert_eq!(next_entry_after(1000, 1), 1000);
        assert_eq!(next_entry_after(400, 50), 400);
        assert_eq!(next_entry_after(1000, 50), 1500);
        assert_eq!(next_entry_after(3500, 50), 4000);
        assert_eq!(next_entry_after(9000, 50), 9000);
    }
}
