//! How far a member has come in catching up, and when it should be done.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_protocol::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub unit: Unit,
    pub done: u64,
    pub total: u64,
    /// At the pace so far. Absent until there is one.
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Unit {
    /// Of a store that is being copied.
    Bytes,
    /// Of the log.
    Entries,
}

/// Where a stretch of catching up began.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub(crate) at: Instant,
    pub(crate) left: u64,
}

impl Start {
    /// The total grows under load, so the pace is that at which the gap closes.
    pub(crate) fn progress(self, now: Instant, unit: Unit, done: u64, total: u64) -> Progress {
        let (left, elapsed): (u64, Duration) = (total.saturating_sub(done), now - self.at);
        let closed = self.left.checked_sub(left).filter(|closed| *closed > 0);
        let seconds_left = closed.map(|closed| (elapsed.as_secs_f64() * left as f64 / closed as f64).ceil() as u64);
        Progress { unit, done: done.min(total), total, seconds_left }
    }
}

impl std::fmt::Display for Progress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { done, total, .. } = *self;
        match self.unit {
            Unit::Bytes => {
                let percent = u128::from(done) * 100 / u128::from(total.max(1));
                write!(f, "copied {percent}% of {} MiB", total.div_ceil(1 << 20))?;
            }
            Unit::Entries => write!(f, "applied {done} of {total} log entries")?,
        }
        self.seconds_left.map_or(Ok(()), |seconds| write!(f, ", about {seconds} s left"))
    }
}
