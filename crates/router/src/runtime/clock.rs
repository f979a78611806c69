//! The hybrid logical clock that a router's threads share. It is at or above every time that a client has been shown.
//!
//! It also keeps up with the fastest wall clock of any primary or router, which dates writes. Otherwise a snapshot could
//! miss one of those, and yet show one that was made afterwards elsewhere. Coasting is not enough, at half speed. Only
//! wall clocks are followed at full speed, so that nobody follows a follower, and a lead ends with the clock that had it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use waybill_protocol::{Coasting, Now, Timestamp};

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct SharedClock {
    latest: AtomicU64,
    coasting_origin: AtomicU64,
    /// What the fastest clock would have read when this process started, in nanoseconds: by the reports since the last
    /// `age_leads`, and by those before it. Zero if none was ahead.
    fastest_origins: [AtomicU64; 2],
}

impl SharedClock {
    pub(crate) fn latest(&self) -> Timestamp {
        Timestamp(self.latest.load(SeqCst))
    }

    pub(crate) fn observe(&self, seen: Timestamp, now: Now) {
        // Reading first leaves the cache line shared when there is nothing to learn.
        if seen > self.latest() {
            self.latest.fetch_max(seen.0, SeqCst);
            if seen > now.wall {
                self.coasting_origin.fetch_max(Coasting::starting_at(seen, now.instant).origin_nanoseconds, SeqCst);
            }
        }
    }

    pub(crate) fn follow(&self, wall: Timestamp, now: Now) {
        if wall > now.wall {
            self.fastest_origins[0].fetch_max(wall.to_unix().saturating_sub(now.instant.0).as_nanos() as u64, SeqCst);
        }
    }

    /// Every primary that still leads must have been heard between two calls.
    pub(super) fn age_leads(&self, now: Now) {
        let [recent, earlier] = &self.fastest_origins;
        // It does not go back when a lead ends.
        if earlier.load(SeqCst) > 0 {
            self.observe(self.read(now), now);
        }
        earlier.store(recent.load(SeqCst), SeqCst);
        recent.store(0, SeqCst);
    }

    /// The time, without a tick.
    pub(crate) fn read(&self, now: Now) -> Timestamp {
        let coasting = Coasting { origin_nanoseconds: self.coasting_origin.load(SeqCst) };
        let fastest_origin = self.fastest_origins[0].load(SeqCst).max(self.fastest_origins[1].load(SeqCst));
        let fastest = Timestamp::from_unix(Duration::from_nanos(fastest_origin) + now.instant.0);
        self.latest().max(now.wall).max(coasting.read(now.instant)).max(fastest)
    }

    pub(crate) fn tick(&self, now: Now) -> Timestamp {
        let least = self.read(now).0;
        let next = |latest: u64| latest.saturating_add(1).max(least);
        let (Ok(before) | Err(before)) = self.latest.fetch_update(SeqCst, SeqCst, |latest| Some(next(latest)));
        Timestamp(next(before))
    }
}

#[cfg(test)]
mod tests {
    use waybill_protocol::Instant;

    use super::*;

    fn after(milliseconds: u64) -> Now {
        let passed = Duration::from_millis(milliseconds);
        Now { instant: Instant(passed), wall: Timestamp::new(1_800_000_000, 0).after(passed) }
    }

    #[test]
    fn after_a_jump_an_idle_router_keeps_ahead_of_what_a_busy_one_did_earlier() {
        let (idle, busy) = (SharedClock::default(), SharedClock::default());
        [&idle, &busy].into_iter().for_each(|clock| clock.observe(after(500).wall, after(0)));
        let written = (0..1000).map(|_| busy.tick(after(10))).max().unwrap();
        assert!(idle.tick(after(11)) > written);
        assert_eq!(idle.tick(after(1001)), after(1001).wall);
    }

    #[test]
    fn a_fast_clock_is_followed_at_full_speed_until_it_is_no_longer_heard() {
        let clock = SharedClock::default();
        clock.follow(after(50).wall, after(0));
        clock.age_leads(after(500));
        assert_eq!(clock.read(after(1000)), after(1050).wall);
        clock.age_leads(after(1500));
        assert_eq!(clock.read(after(1500)), after(1550).wall);
        assert_eq!(clock.read(after(2000)), after(2000).wall);
    }
}
