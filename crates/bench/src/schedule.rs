//! When the timed run begins and ends, and when each operation is due.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::net::unix::pipe;

/// The timed run. Every other time is a distance from its start.
pub(crate) struct Clock {
    start: Instant,
    pub(crate) start_unix_ms: u64,
    length_us: AtomicU64,
}

pub(crate) const BURST_LENGTH: Duration = Duration::from_secs(10);

impl Clock {
    pub(crate) fn start(length: Duration) -> Self {
        let length_us = AtomicU64::new(length.as_micros() as u64);
        Self { start: Instant::now(), start_unix_ms: crate::job::unix_ms(), length_us }
    }

    pub(crate) fn now(&self) -> Duration {
        self.start.elapsed()
    }

    pub(crate) fn end(&self) -> Duration {
        Duration::from_micros(self.length_us.load(Relaxed))
    }

    pub(crate) fn end_early(&self) {
        self.length_us.fetch_min(self.now().as_micros() as u64, Relaxed);
    }
}

/// A Poisson process. It never looks at the clock, so a backlog costs no memory and cannot thin out the arrivals.
pub(crate) struct Arrivals {
    per_second: f64,
    /// While the rate is doubled.
    burst: Range<Duration>,
    random: SmallRng,
    last: Duration,
}

impl Arrivals {
    pub(crate) fn new(per_second: f64, burst: Option<Range<Duration>>, seed: u64) -> Self {
        Self {
            per_second,
            burst: burst.unwrap_or_default(),
            random: SmallRng::seed_from_u64(seed),
            last: Duration::ZERO,
        }
    }

    pub(crate) fn next_due(&mut self) -> Duration {
        let per_second = if self.burst.contains(&self.last) { 2.0 * self.per_second } else { self.per_second };
        self.last += Duration::from_secs_f64(-(1.0 - self.random.random::<f64>()).ln() / per_second);
        self.last
    }
}

/// Sleeps to the microsecond. Tokio's timers round up to a millisecond, which would be charged to the server.
pub(crate) struct Alarm(pipe::Receiver);

impl Alarm {
    pub(crate) fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // Not a pipe, but this is the safe way to have Tokio watch a descriptor for reading.
        Ok(Self(pipe::Receiver::from_owned_fd_unchecked(timer)?))
    }

    /// `length` must not be zero, which would disarm the timer.
    pub(crate) async fn sleep(&self, length: Duration) -> io::Result<()> {
        let it_value = Timespec { tv_sec: length.as_secs() as _, tv_nsec: length.subsec_nanos().into() };
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        // Setting the timer resets it, so it is never read: Tokio is only told that it is no longer ready.
        _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        self.0.readable().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_doubles_the_rate_and_then_ends() {
        let burst = Duration::from_secs(10)..Duration::from_secs(20);
        let mut arrivals = Arrivals::new(1000.0, Some(burst), 1);
        let mut counts = [0; 3];
        while let Some(count) = counts.get_mut(arrivals.next_due().as_secs() as usize / 10) {
            *count += 1;
        }
        assert_eq!(counts.map(|count: u32| (count + 500) / 1000), [10, 20, 10]);
    }
}
