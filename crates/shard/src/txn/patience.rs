//! How long a holder of locks may be slow before others take them. No answer rests on it.
//!
//! In a cluster that has fallen behind, every holder is slow. Fixed limits would have most of them run again, and that
//! work would keep it behind. So the limits grow with the time that transactions have lately taken to collect their
//! votes. An outage does not raise that while it lasts, since the transactions that it holds up collect none. When
//! it ends they all do at once, so votes must also stay slow for a while.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use waybill_protocol::Instant;

pub(crate) const SUSPECT_OUTAGE: Duration = Duration::from_millis(100);
const WOUND_AFTER: Duration = Duration::from_millis(5);
const VOTING_TIMES: RangeInclusive<Duration> = Duration::from_millis(1)..=Duration::from_millis(125);
/// Up to this, `longest` is at its least.
const QUICK_VOTING_TIME: Duration = Duration::from_micros(12_500);
const SLOW_SPELL_MIN: Duration = Duration::from_millis(250);
/// With no votes for this long, the limits are the least again.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Patience {
    /// A running estimate of the upper quartile, which a few long waits hardly move.
    voting_time: Duration,
    noted_at: Instant,
    /// From when the estimate was last quick, to the latest slow vote.
    slow_spell: Range<Instant>,
}

impl Patience {
    /// From a prepare here to its pre-commit.
    pub(super) fn note_voting_time(&mut self, took: Duration, now: Instant) {
        let estimate = self.voting_time(now);
        if estimate <= QUICK_VOTING_TIME {
            self.slow_spell = now..now;
        } else if took > QUICK_VOTING_TIME {
            self.slow_spell.end = now;
        }
        (self.voting_time, self.noted_at) = (if took > estimate { estimate * 9 / 8 } else { estimate * 25 / 26 }, now);
    }

    /// An older waiter may wound one that has been stalled for this long. Most stalls are behind a transaction that is
    /// about to commit, and on a busy document each needless wound brings a rerun that is older still, and wounds in
    /// its turn.
    pub(crate) fn before_wounding(&self, now: Instant) -> Duration {
        WOUND_AFTER.max(self.voting_time(now))
    }

    /// After this long any waiter may. It is probably behind a transaction that needs an electing group, and the queue
    /// that forms behind it would spread that outage to healthy groups. A reader has as long to make its write.
    pub(crate) fn longest(&self, now: Instant) -> Duration {
        let has_lasted = self.slow_spell.end - self.slow_spell.start >= SLOW_SPELL_MIN;
        if has_lasted { SUSPECT_OUTAGE.max(self.voting_time(now) * 8) } else { SUSPECT_OUTAGE }
    }

    fn voting_time(&self, now: Instant) -> Duration {
        let remembered = if now - self.noted_at < MEMORY { self.voting_time } else { Duration::ZERO };
        remembered.clamp(*VOTING_TIMES.start(), *VOTING_TIMES.end())
    }
}
