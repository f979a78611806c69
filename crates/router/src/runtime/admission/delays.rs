//! The delays that show overload: this thread's turns, each primary's queue, and the time that requests spend in transit.
//!
//! None of them includes a wait for a lock, a sync or a client, so those never look like load. Each is the least of several
//! readings, so a queue counts only if it stands. Transit is judged against the least that its path has shown, so distance does not count either.
//! Nor does jitter, as from a machine that loses time to its host: holding work back would not drain it, and only makes batches smaller.

use std::time::Duration;

use waybill_protocol::{Instant, Term};

use super::lane::Load;

/// Longer turns make larger batches, which cost less, but each step of a transaction waits for one.
const TURN_TARGET: Duration = Duration::from_millis(6);
const BACKLOG_TARGET: Duration = Duration::from_millis(5);
/// A path may be slower than its base by this, or by its base if that is more.
const TRANSIT_TARGET: Duration = Duration::from_millis(8);
/// A thread with more time to spare than this is not full, however long its turns are.
const BUSY: f64 = 0.95;
/// A path may also be late by as much as its transits differ among themselves, up to this.
const JITTER_MAX: Duration = Duration::from_millis(40);
/// Jitter and a falling base each go one part in so many of the way to a new reading.
const SMOOTHING: u32 = 8;
const READINGS_MIN: u32 = 4;
/// After this long, fewer readings will do.
const READING_TIME_MAX: Duration = Duration::from_millis(200);
/// One reading of a queue this long is enough, since no jitter is allowed as much.
const SURE_BACKLOG: Duration = Duration::from_millis(50);
/// A group that has given no reading for this long is taken to be idle.
const MEMORY: Duration = Duration::from_millis(500);

/// The turns of one thread since they were last judged.
#[derive(Default)]
pub(super) struct Turns {
    seconds: f64,
    squares: f64,
    /// The pressure of the span before. One long turn may be only a costly command, or a wait for a core.
    earlier: f64,
}

/// The way to one primary, and the queue at its end.
pub(super) struct Path {
    term: Term,
    /// It tends to the least transit that the path has shown, from whatever has been put down to it.
    base: Duration,
    /// It is the usual spread among the transits that are judged together.
    jitter: Duration,
    pending: Option<Pending>,
    latest: (Reading, Instant),
}

/// The readings that have not been judged.
struct Pending {
    least: Reading,
    longest_transit: Duration,
    count: u32,
    since: Instant,
    /// Some request among them was sent only once.
    has_transit: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Reading {
    /// A request's round trip, less the time for which its primary had it.
    transit: Duration,
    backlog: Duration,
}

impl Turns {
    pub(super) fn note(&mut self, turn: Duration) {
        self.seconds += turn.as_secs_f64();
        self.squares += turn.as_secs_f64().powi(2);
    }

    /// Also returns the length of the turn that an arrival would have met on average, and begins afresh.
    pub(super) fn judge(&mut self, span: Duration, now: Instant) -> (Load, Duration) {
        let Self { seconds, squares, earlier } = *self;
        let turn = Duration::from_secs_f64(if seconds > 0.0 { squares / seconds } else { 0.0 });
        let (lateness, busy) = (turn.div_duration_f64(TURN_TARGET), seconds / span.as_secs_f64());
        let pressure = if busy >= BUSY { lateness } else { lateness.min(busy) };
        *self = Self { earlier: pressure, ..Self::default() };
        (Load { pressure: pressure.min(earlier.max(1.0)), lag: 4 * turn, read_at: now }, turn)
    }
}

impl Path {
    pub(super) fn new(term: Term, now: Instant) -> Self {
        Self { term, base: Duration::MAX, jitter: Duration::ZERO, pending: None, latest: (Reading::default(), now) }
    }

    pub(super) fn term(&self) -> Term {
        self.term
    }

    /// A request that has been sent again has no `transit`. Behind a long queue all have been, so their `backlog` must count.
    pub(super) fn note(&mut self, transit: Option<Duration>, backlog: Duration, now: Instant) {
        let reading = Reading { transit: transit.unwrap_or(self.latest.0.transit), backlog };
        let new = Pending { least: reading, longest_transit: Duration::ZERO, count: 0, since: now, has_transit: false };
        let Pending { least, longest_transit, count, has_transit, .. } = self.pending.get_or_insert(new);
        *least = Reading { transit: least.transit.min(reading.transit), backlog: least.backlog.min(reading.backlog) };
        *longest_transit = reading.transit.max(*longest_transit);
        *has_transit |= transit.is_some();
        *count += 1;
    }

    /// A primary that has a queue and costly work replies seldom, so its queue is remembered while it `has_requests` of this thread's.
    pub(super) fn judge(&mut self, now: Instant, has_requests: impl FnOnce() -> bool) {
        let is_ripe = |it: &mut Pending| {
            it.count >= READINGS_MIN || now - it.since >= READING_TIME_MAX || it.least.backlog >= SURE_BACKLOG
        };
        match self.pending.take_if(is_ripe) {
            Some(Pending { least, longest_transit, count, has_transit, .. }) => {
                let toward = |old: Duration, new: Duration| old - old / SMOOTHING + new / SMOOTHING;
                if has_transit && least.transit < self.base {
                    self.base =
                        if self.base == Duration::MAX { least.transit } else { toward(self.base, least.transit) };
                }
                if has_transit && count > 1 {
                    self.jitter = toward(self.jitter, longest_transit - least.transit).min(JITTER_MAX);
                }
                self.latest = (least, now);
            }
            None if now - self.latest.1 >= MEMORY => {
                let backlog = Some(self.latest.0.backlog).filter(|backlog| !backlog.is_zero() && has_requests());
                self.latest = (Reading { transit: Duration::ZERO, backlog: backlog.unwrap_or_default() }, now);
            }
            None => {}
        }
    }

    pub(super) fn backlog_pressure(&self) -> f64 {
        self.latest.0.backlog.div_duration_f64(BACKLOG_TARGET.max(self.jitter))
    }

    /// A request and its reply each wait for up to one `turn` of this thread, which is not the path's doing.
    pub(super) fn transit_pressure(&self, turn: Duration) -> f64 {
        let excess = self.latest.0.transit.saturating_sub(self.base.saturating_add(2 * turn));
        excess.div_duration_f64(TRANSIT_TARGET.max(self.base).max(self.jitter))
    }

    pub(super) fn load(&self, pressure: f64) -> Load {
        let (Reading { transit, backlog }, read_at) = self.latest;
        Load { pressure, lag: 2 * (transit + backlog), read_at }
    }

    /// Holding work back has not shortened the transit, so the path itself has become longer.
    pub(super) fn accept_transit(&mut self) {
        self.base = self.base.max(self.latest.0.transit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the share of a second's reviews that find the path late, once it has had these transits for three seconds.
    fn share_late(transit_ms: impl Fn(u64) -> u64) -> f64 {
        let (start, millis) = (Instant::default(), Duration::from_millis);
        let mut path = Path::new(Term::default(), start);
        let late = (0..600).filter(|&step| {
            let now = start + millis(10 * step);
            path.note(Some(millis(if step < 200 { 1 } else { transit_ms(step) })), Duration::ZERO, now);
            path.judge(now, || true);
            step >= 500 && path.transit_pressure(Duration::ZERO) > 1.0
        });
        late.count() as f64 / 100.0
    }

    #[test]
    fn a_queue_that_stands_counts_and_jitter_of_the_same_mean_does_not() {
        assert_eq!(share_late(|step| 28 + step % 5), 1.0);
        assert_eq!(share_late(|step| 10 + step * 23 % 41), 0.0);
        assert_eq!(share_late(|step| 100 + step * 61 % 200), 1.0);
    }

    #[test]
    fn a_long_queue_counts_until_the_thread_has_no_request_in_it() {
        let start = Instant::default();
        let mut path = Path::new(Term::default(), start);
        path.note(None, Duration::from_secs(2), start);
        for (after, has_requests) in [(1, true), (2, true), (3, false)] {
            path.judge(start + after * MEMORY, || has_requests);
            assert_eq!(path.backlog_pressure() > 1.0, has_requests);
            assert_eq!(path.transit_pressure(Duration::ZERO), 0.0);
        }
    }
}
