//! The hybrid logical clock that a router's threads share. It is at or above every time that a client has been shown.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use waybill_protocol::{Coasting, Now, Timestamp};

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct SharedClock {
    latest: AtomicU64,
    coasting_origin: AtomicU64,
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

    /// The time, without a tick.
    pub(crate) fn read(&self, now: Now) -> Timestamp {
        let coasting = Coasting { origin_nanoseconds: self.coasting_origin.load(SeqCst) };
        self.latest().max(now.wall).max(coasting.read(now.instant))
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
    use std::time::Duration;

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
}
