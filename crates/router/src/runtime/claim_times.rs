//! How long one group takes to rule on a retryable write's claim, as one thread sees it. A wrong figure costs time, never an answer.
//!
//! One claim is timed at once, and to its end, whether or not its write is still waiting. The figures are smoothed as TCP's are.

use std::time::Duration;

use waybill_protocol::{Instant, RequestId};

/// A group that has not been timed for this long is asked again, in case it has become quicker.
const STALE_AFTER: Duration = Duration::from_millis(500);
/// A claim that has had no answer for this long is taken to be lost, and one that is declined counts as having taken this long.
const TIME_MAX: Duration = Duration::from_millis(500);
/// Each new time moves the figures by one part in this many.
const SMOOTHING: u32 = 4;

#[derive(Default)]
pub(super) struct ClaimTimes {
    timing: Option<(RequestId, Instant)>,
    /// With when it was last changed.
    smoothed: Option<(ClaimTime, Instant)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClaimTime {
    pub(crate) mean: Duration,
    deviation: Duration,
}

impl ClaimTime {
    /// An answer that takes longer than this is late.
    pub(crate) fn patience(self) -> Duration {
        self.mean + self.mean.max(4 * self.deviation)
    }
}

impl ClaimTimes {
    pub(super) fn note_sent(&mut self, now: Instant, id: RequestId) {
        if self.timing.is_none_or(|(_, sent)| now - sent >= TIME_MAX) {
            self.timing = Some((id, now));
        }
    }

    /// For any reply of the group's.
    pub(super) fn note_reply(&mut self, now: Instant, id: RequestId, has_ruled: bool) {
        let Some((_, sent)) = self.timing.take_if(|(timed, _)| *timed == id) else { return };
        let took = if has_ruled { (now - sent).min(TIME_MAX) } else { TIME_MAX };
        let toward = |old: Duration, new: Duration| (old * (SMOOTHING - 1) + new) / SMOOTHING;
        let time = match self.smoothed {
            Some((ClaimTime { mean, deviation }, _)) => {
                ClaimTime { mean: toward(mean, took), deviation: toward(deviation, mean.abs_diff(took)) }
            }
            None => ClaimTime { mean: took, deviation: took / 2 },
        };
        self.smoothed = Some((time, now));
    }

    /// `None` if the group should be timed again. One that is overdue counts as slow at once, before it has answered.
    pub(super) fn expected(&self, now: Instant) -> Option<ClaimTime> {
        let (time, timed_at) = self.smoothed?;
        match self.timing {
            Some((_, sent)) => (now - sent < TIME_MAX).then(|| ClaimTime { mean: time.mean.max(now - sent), ..time }),
            None => (now - timed_at < STALE_AFTER).then_some(time),
        }
    }
}
