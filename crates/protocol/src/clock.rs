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

    /// Cluster time follows the fastest clock, never goes back, and ends in 2106. So a reading from 2090 on is not believed,
    /// and counts as a clock that is slow. From any earlier one, `Coasting` takes over 30 years to reach the end.
    pub fn from_wall_clock(since_epoch: Duration) -> Self {
        const YEAR_2090: Duration = Duration::from_secs(3_786_912_000);
        if since_epoch < YEAR_2090 { Self::from_unix(since_epoch) } else { Self::ZERO }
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

    /// About `span` earlier, and never later than `self`.
    pub fn before(self, span: Duration) -> Self {
        Self::from_unix(self.to_unix().saturating_sub(span))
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
        self.latest = Timestamp(self.latest.0.saturating_add(1)).max(wall);
        self.latest
    }
}

/// A clock that runs on at half speed from the latest time that it has seen.
///
/// When the cluster's time is ahead of the wall clock, as it is for a moment after an election, a hybrid clock stands
/// all but still, and one router would take snapshots beneath commits made through another some time ago. These clocks
/// keep in step with each other instead, until the wall clock overtakes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Coasting {
    /// What it would have read when this process started.
    pub origin_nanoseconds: u64,
}

impl Coasting {
    pub fn starting_at(seen: Timestamp, now: Instant) -> Self {
        Self { origin_nanoseconds: seen.to_unix().saturating_sub(now.0 / 2).as_nanos() as u64 }
    }

    pub fn read(self, now: Instant) -> Timestamp {
        Timestamp::from_unix(Duration::from_nanos(self.origin_nanoseconds) + now.0 / 2)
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
