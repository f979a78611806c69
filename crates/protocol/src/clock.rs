//! Two kinds of time. `Timestamp` orders writes and reads; `Instant` runs timers. No answer's correctness depends on
//! either being accurate.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a driver of a core tells it about time, with every event.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub instant: Instant,
    /// The machine's wall clock, which may be wrong and may jump.
    pub wall: Timestamp,
}

/// A hybrid logical time, laid out as a BSON Timestamp: seconds since 1970 above, nanoseconds and ticks below.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(#[serde(with = "postcard::fixint::le")] pub u64);

impl Timestamp {
    pub const ZERO: Timestamp = Timestamp(0);
    pub const MAX: Timestamp = Timestamp(u64::MAX);

    pub fn new(seconds: u32, increment: u32) -> Self {
        Self(u64::from(seconds) << 32 | u64::from(increment))
    }

    pub fn from_unix(since_epoch: Duration) -> Self {
        Self::new(since_epoch.as_secs().try_into().unwrap_or(u32::MAX), since_epoch.subsec_nanos())
    }

    pub fn seconds(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn increment(self) -> u32 {
        self.0 as u32
    }

    pub fn to_unix(self) -> Duration {
        Duration::new(self.seconds().into(), self.increment().min(999_999_999))
    }

    /// About `span` later, and never earlier than `self`.
    pub fn after(self, span: Duration) -> Self {
        Self::from_unix(self.to_unix() + span).max(self)
    }
}

impl fmt::Debug for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:09}", self.seconds(), self.increment())
    }
}

/// A hybrid logical clock: it follows the wall clock, but never falls below a time that it has seen.
#[derive(Clone, Debug, Default)]
pub struct Clock {
    latest: Timestamp,
}

impl Clock {
    pub fn latest(&self) -> Timestamp {
        self.latest
    }

    pub fn observe(&mut self, seen: Timestamp) {
        self.latest = self.latest.max(seen);
    }

    /// A time above every one seen or given out so far.
    pub fn tick(&mut self, wall: Timestamp) -> Timestamp {
        self.latest = Timestamp(self.latest.0 + 1).max(wall);
        self.latest
    }
}

/// Monotonic time since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(span))
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Instant) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
