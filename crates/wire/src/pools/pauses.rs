//! How long a driver should pause, when one of its commands has been sent back.
//!
//! Left to itself it pauses for 5 ms at first and half a second at most. Hundreds of reruns then fill its queue for
//! connections, and each statement of the holder waits behind them all. So the pause is about as long as the locks will take to pass
//! all who are pausing. A driver draws a random part of it, so they come back twice as fast as that, and the locks are never idle.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use std::time::Duration;

use waybill_protocol::Instant;

/// No driver pauses for longer.
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(10);
const TURNS: RangeInclusive<Duration> = Duration::from_micros(500)..=Duration::from_secs(1);
const FIRST_TURN: Duration = Duration::from_millis(4);

/// For the clients at one address.
pub(super) struct Pauses {
    /// When each that is pausing is expected back. There are never more than give the longest pause.
    expected: BinaryHeap<Reverse<Instant>>,
    /// A running estimate of the median time from one waiter's turn to the next's.
    turn: Duration,
    /// Absent unless others were waiting then.
    served_at: Option<Instant>,
}

impl Default for Pauses {
    fn default() -> Self {
        Self { expected: BinaryHeap::new(), turn: FIRST_TURN, served_at: None }
    }
}

impl Pauses {
    pub(super) fn next(&mut self, now: Instant) -> Duration {
        while self.expected.peek().is_some_and(|&Reverse(at)| at <= now) {
            self.expected.pop();
        }
        let pause = (self.turn * self.expected.len() as u32).clamp(*PAUSES.start(), *PAUSES.end());
        if pause < *PAUSES.end() {
            self.expected.push(Reverse(now + pause / 2));
        }
        pause
    }

    pub(super) fn note_served(&mut self, now: Instant, others_wait: bool) {
        if let Some(last) = std::mem::replace(&mut self.served_at, others_wait.then_some(now)) {
            let turn = if now > last + self.turn { self.turn * 17 / 16 } else { self.turn * 16 / 17 };
            self.turn = turn.clamp(*TURNS.start(), *TURNS.end());
        }
    }
}
