//! Resting between the turns of a busy primary, so that one turn serves what would have taken several.
//!
//! A turn costs a wake-up, and runs on caches that others have emptied. On a crowded machine it also waits for a processor.
//! A rest delays requests, so it is a small share of what a commit takes anyway, and only a thread that has much to do takes one.
//! journal/decisions/the-hubs-thread.md has the measurements.
//!
//! Invariant: a rest ends by the loop's next deadline, and within `GAP_MAX` of the start of the last turn.

use std::time::{Duration, Instant};

const GAP_MAX: Duration = Duration::from_micros(600);
/// A sleep overruns by about this much.
const REST_MIN: Duration = Duration::from_micros(50);
/// Of its time, the thread must have run or wanted to for this share.
const BUSY_FROM: f64 = 0.25;

pub(super) struct Rest {
    /// Of a commit's time.
    percent: u32,
    is_busy: bool,
    /// When the last turn began, and the one before.
    turns: [Instant; 2],
    /// From the last rest.
    woke_at: Instant,
}

impl Rest {
    pub(super) fn new(percent: u32, now: Instant) -> Self {
        Self { percent, is_busy: false, turns: [now; 2], woke_at: now }
    }

    pub(super) fn handle_load(&mut self, share: f64) {
        self.is_busy = share >= BUSY_FROM;
    }

    pub(super) fn note_turn(&mut self, began: Instant) {
        self.turns = [began, self.turns[0]];
    }

    /// Call it at the end of a turn.
    pub(super) fn take(&mut self, commit_time: Option<Duration>, deadline: Option<Instant>) {
        let Some(commit_time) = commit_time.filter(|_| self.is_busy) else { return };
        if let Some(length) = self.length(Instant::now(), commit_time, deadline) {
            std::thread::sleep(length);
            self.woke_at = Instant::now();
        }
    }

    fn length(&self, now: Instant, commit_time: Duration, deadline: Option<Instant>) -> Option<Duration> {
        let ([last, earlier], gap) = (self.turns, GAP_MAX.min(commit_time * self.percent / 100));
        // If nothing is likely to come meanwhile, the thread would only sleep twice.
        let is_crowded = last < earlier.max(self.woke_at) + gap;
        let until = deadline.into_iter().fold(last + gap, Instant::min);
        until.checked_duration_since(now + REST_MIN).filter(|length| is_crowded && !length.is_zero())
    }
}

#[test]
fn it_rests_only_between_close_turns_and_never_past_a_deadline() {
    let (start, micros) = (Instant::now(), Duration::from_micros);
    let length = |earlier: u64, commit: u64, deadline: Option<u64>| {
        let mut rest = Rest::new(20, start);
        [earlier, 10_000].into_iter().for_each(|at| rest.note_turn(start + micros(at)));
        rest.length(start + micros(10_050), micros(commit), deadline.map(|at| start + micros(at)))
    };
    assert_eq!(length(9_900, 2_000, None), Some(micros(300)));
    assert_eq!(length(9_900, 1_000_000, None), Some(micros(500)));
    assert_eq!(length(9_900, 2_000, Some(10_200)), Some(micros(100)));
    assert_eq!([length(9_000, 2_000, None), length(9_990, 300, None), length(9_900, 2_000, Some(0))], [None; 3]);
}
