//! Interrupt moderation for an event loop: a busy one rests between turns, so that each turn serves more and senders
//! need not wake it.

use std::time::{Duration, Instant};

const TURN_PERIOD: Duration = Duration::from_micros(250);
const REST_MIN: Duration = Duration::from_micros(20);
/// Rests go on while they gather this many arrivals on average. A lone client's never do.
const ARRIVALS_WORTH_A_REST: i32 = 2;
const CREDIT_MAX: i32 = 32;
const TURNS_BETWEEN_TRIALS: u32 = 64;

#[derive(Default)]
pub(crate) struct Moderation {
    credit: i32,
    has_rested: bool,
    turns_to_trial: u32,
}

impl Moderation {
    /// Call it at the end of a turn that began at `began` and served `arrivals`.
    pub(crate) fn rest(&mut self, began: Instant, arrivals: usize, deadlines: &[Option<Instant>]) {
        if std::mem::take(&mut self.has_rested) {
            self.credit = (self.credit + arrivals as i32 - ARRIVALS_WORTH_A_REST).min(CREDIT_MAX);
            if self.credit < 0 {
                (self.credit, self.turns_to_trial) = (0, TURNS_BETWEEN_TRIALS);
            }
        }
        if self.turns_to_trial > 0 {
            self.turns_to_trial -= 1;
            return;
        }
        let until = deadlines.iter().flatten().copied().fold(began + TURN_PERIOD, Instant::min);
        let left = until.saturating_duration_since(Instant::now());
        if left > REST_MIN {
            std::thread::sleep(left);
            self.has_rested = true;
        }
    }
}
