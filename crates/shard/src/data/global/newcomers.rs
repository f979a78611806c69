//! The entries that an index shard was given a moment ago. Their documents are written afterwards, so a page that
//! counted on them would often come up short, and a busy value's newest page always would. This is only ever a guess.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashSet};
use waybill_protocol::Instant;

/// An entry is new for between one and two of these.
const PERIOD: Duration = Duration::from_millis(40);
const PER_PERIOD_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Newcomers {
    /// Hashes of rows, from this period and the last.
    periods: [FxHashSet<u64>; 2],
    period_ends: Instant,
}

impl Newcomers {
    pub(crate) fn at(&mut self, now: Instant) -> &mut Self {
        if now < self.period_ends {
            return self;
        }
        self.periods.rotate_right(1);
        self.periods[0].clear();
        if now >= self.period_ends + PERIOD {
            self.periods[1].clear();
        }
        self.period_ends = now + PERIOD;
        self
    }

    pub(super) fn note(&mut self, row: &[u8]) {
        if self.periods[0].len() < PER_PERIOD_MAX {
            self.periods[0].insert(FxBuildHasher.hash_one(row));
        }
    }

    pub(super) fn includes(&self, row: &[u8]) -> bool {
        let hash = FxBuildHasher.hash_one(row);
        self.periods.iter().any(|period| period.contains(&hash))
    }
}
