//! One machine's clocks. The monotonic one runs a little fast or slow; the wall clock may be set to anything.

use std::time::Duration;

use waybill_protocol::{Instant, Now, Timestamp};

use crate::dice::Dice;

/// The true time when every run starts, since 1970.
const EPOCH: Duration = Duration::from_secs(1_800_000_000);

#[derive(Clone, Debug)]
pub(crate) struct MachineClock {
    started: Duration,
    /// Milliseconds counted in a true second.
    rate: u32,
    pub wall_error_ms: i64,
}

impl Default for MachineClock {
    fn default() -> Self {
        Self { started: Duration::ZERO, rate: 1000, wall_error_ms: 0 }
    }
}

impl MachineClock {
    pub(crate) fn start_process(&mut self, now: Duration, dice: &mut Dice) {
        self.started = now;
        self.rate = dice.within(950..=1050);
    }

    pub(crate) fn read(&self, now: Duration) -> Now {
        let error = Duration::from_millis(self.wall_error_ms.unsigned_abs());
        let wall = if self.wall_error_ms < 0 { EPOCH + now - error } else { EPOCH + now + error };
        Now { instant: Instant((now - self.started) * self.rate / 1000), wall: Timestamp::from_unix(wall) }
    }

    /// A true time by which this clock shows `deadline`.
    pub(crate) fn true_time(&self, deadline: Instant) -> Duration {
        self.started + deadline.0.min(EPOCH) * 1000 / self.rate + Duration::from_micros(1)
    }
}
