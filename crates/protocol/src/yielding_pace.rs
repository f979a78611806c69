//! The pace of a copy that goes as fast as live traffic permits. `replica::strain` says whether it is delaying commits.

use crate::Instant;

const GROWTH: f64 = 1.25;
const RETREAT: f64 = 0.7;

/// Invariant: it is never beneath the assured pace, so a copy ends however busy its group is.
pub struct YieldingPace {
    assured_bytes_per_second: u64,
    bytes_per_second: u64,
    judged_at: Instant,
    bytes_since: u64,
}

impl YieldingPace {
    pub fn new(now: Instant, assured_bytes_per_second: u64) -> Self {
        Self { assured_bytes_per_second, bytes_per_second: assured_bytes_per_second, judged_at: now, bytes_since: 0 }
    }

    /// An operator's `setting` overrides even the assured pace.
    pub fn bytes_per_second(&self, setting: u64) -> u64 {
        assert!(self.bytes_per_second >= self.assured_bytes_per_second, "a copy has slowed beyond its assured pace");
        self.bytes_per_second.min(setting)
    }

    pub fn note_copied(&mut self, bytes: u64) {
        self.bytes_since += bytes;
    }

    /// A pace that the copy did not reach says nothing of what the group can bear, so it is not raised further.
    pub fn hear_verdict(&mut self, now: Instant, is_strained: bool) {
        let took = now - std::mem::replace(&mut self.judged_at, now);
        let allowed = self.bytes_per_second as f64;
        let reached =
            (std::mem::take(&mut self.bytes_since) as f64 / took.as_secs_f64().max(f64::EPSILON)).min(allowed);
        let next = if is_strained { allowed * RETREAT } else { allowed.max(reached * GROWTH) };
        self.bytes_per_second = (next as u64).max(self.assured_bytes_per_second);
    }
}
