//! Waking an event loop on time, where epoll would round its wait up to a whole millisecond.
//!
//! It is a timerfd, which stays set while the loop wakes for other reasons. A timeout of `epoll_pwait2` would be set and
//! cancelled at every sleep, and only the thread that sleeps could give one.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};

use super::Source;

/// A later deadline is left to epoll. Most of those are withdrawn before they come, and the rest are not much the later for it.
const NEAR: Duration = Duration::from_millis(2);

pub(crate) struct Timer {
    descriptor: OwnedFd,
    set_for: Option<Instant>,
}

impl Timer {
    /// It rings as an event of `Source::Timer`. Each ring is a new edge, so nobody reads the descriptor.
    pub(crate) fn register(registry: &Registry) -> io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&descriptor.as_raw_fd()), Source::Timer.into(), Interest::READABLE)?;
        Ok(Self { descriptor, set_for: None })
    }

    /// As `net::wait`, for the poll that the timer is registered with, but a near deadline is met within microseconds.
    pub(crate) fn wait(&mut self, poll: &mut Poll, events: &mut Events, deadlines: &[Option<Instant>]) {
        let (now, earliest) = (Instant::now(), deadlines.iter().flatten().min().copied());
        if earliest.is_none_or(|deadline| deadline > now) {
            self.set(now, earliest.filter(|&deadline| deadline < now + NEAR));
        }
        super::wait(poll, events, &[earliest]);
        self.note(events);
    }

    /// It replaces the last deadline, and costs a system call only if it differs.
    pub(crate) fn set(&mut self, now: Instant, deadline: Option<Instant>) {
        if std::mem::replace(&mut self.set_for, deadline) == deadline {
            return;
        }
        // The time is relative, since libfaketime may have moved the clock that `Instant` reads. Zero stops the timer.
        let left = deadline.map(|deadline| deadline.saturating_duration_since(now).max(Duration::from_nanos(1)));
        let it_value = left.unwrap_or_default().try_into().expect("a deadline is within centuries");
        let setting = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting).expect("the setting is valid");
    }

    /// Whoever calls `set` must show it all of the poll's events.
    pub(crate) fn note(&mut self, events: &Events) {
        if events.iter().any(|event| Source::from(event.token()) == Source::Timer) {
            self.set_for = None;
        }
    }
}

#[test]
fn it_rings_each_time_that_it_is_set_and_not_once_it_is_stopped() {
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
    let mut timer = Timer::register(poll.registry()).unwrap();
    let deadline = Instant::now() + Duration::from_micros(300);
    for _ in 0..3 {
        timer.set(Instant::now(), Some(deadline));
        poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
        assert!(!events.is_empty() && Instant::now() >= deadline);
        timer.note(&events);
    }
    timer.set(Instant::now(), Some(Instant::now() + Duration::from_millis(1)));
    timer.set(Instant::now(), None);
    poll.poll(&mut events, Some(Duration::from_millis(20))).unwrap();
    assert!(events.is_empty());
}
