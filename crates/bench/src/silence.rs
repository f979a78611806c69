//! For each group, the times in which no write to it was acknowledged.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Shared by all threads.
pub(crate) struct Silences(Vec<Mutex<Silence>>);

#[derive(Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Silence {
    pub(crate) writes: u64,
    last_write: Duration,
    pub(crate) longest: Range<Duration>,
    /// Every gap of `OUTAGE_MIN` or more, in order.
    pub(crate) outages: Vec<Range<Duration>>,
}

const OUTAGE_MIN: Duration = Duration::from_millis(500);

impl Silences {
    pub(crate) fn new(groups: usize) -> Self {
        Self((0..groups).map(|_| Mutex::default()).collect())
    }

    pub(crate) fn note_write(&self, group: u16, at: Duration) {
        let mut silence = self.0[usize::from(group)].lock();
        silence.writes += 1;
        silence.end_at(at);
    }

    /// The last silence may be one that lasts to `run_end`.
    pub(crate) fn of(&self, group: usize, run_end: Duration) -> Silence {
        let mut silence = self.0[group].lock().clone();
        silence.end_at(run_end);
        silence
    }
}

impl Silence {
    fn end_at(&mut self, at: Duration) {
        let gap = self.last_write..at;
        if length(&gap) >= OUTAGE_MIN {
            self.outages.push(gap.clone());
        }
        if length(&gap) > length(&self.longest) {
            self.longest = gap;
        }
        self.last_write = self.last_write.max(at);
    }

    /// The worse of the two: a group is not back until every generator can write to it.
    pub(crate) fn merge(&mut self, other: &Silence) {
        self.writes += other.writes;
        if length(&other.longest) > length(&self.longest) {
            self.longest = other.longest.clone();
        }
        self.outages.extend_from_slice(&other.outages);
        self.outages.sort_by_key(|gap| gap.start);
    }
}

pub(crate) fn length(gap: &Range<Duration>) -> Duration {
    gap.end.saturating_sub(gap.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_that_never_comes_back_is_silent_to_the_end() {
        let (silences, end) = (Silences::new(2), Duration::from_secs(10));
        [1, 2, 6, 9].into_iter().for_each(|second| silences.note_write(0, Duration::from_secs(second)));
        silences.note_write(1, Duration::from_secs(3));
        let [first, second] = [0, 1].map(|group| silences.of(group, end));
        assert_eq!((first.writes, first.longest), (4, Duration::from_secs(2)..Duration::from_secs(6)));
        assert_eq!((second.writes, second.longest), (1, Duration::from_secs(3)..end));
    }
}
