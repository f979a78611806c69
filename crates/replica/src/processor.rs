//! Whether a member that is late is so through its own work, which would follow the lead to any other.
//!
//! It is if its thread has had a good share of a processor. But on a crowded machine little work fills a thread, which
//! waits its turn for each piece. Then it matters whether the secondaries' machines are any less crowded.

use std::time::Duration;

use waybill_protocol::Instant;

/// How the thread that runs a replica has lately fared.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessorUse {
    /// The share of the time for which it ran.
    pub running: f64,
    /// The share for which it was ready to run, and had no processor.
    pub queued: f64,
    /// How long it was queued each time, on average.
    pub wait: Duration,
}

#[derive(Default)]
pub(crate) struct Processor {
    latest: ProcessorUse,
    crowded_alike_until: Instant,
}

const WORKING_SHARE: f64 = 1.0 / 3.0;
/// A thread that wants a processor for the first share, and has one for the second, is full of work. Each of its steps is stretched by its waits.
const FULL_SHARES: (f64, f64) = (0.75, 0.1);
/// On one machine a secondary waits several times less than its primary, since a scheduler favours a thread that mostly
/// sleeps. On an idle one it waits hundreds of times less than a starved primary does.
const WAIT_RATIO_MAX: u32 = 16;
/// A sync or an echo waits for a processor a few times, and some waits are several times the average. What is later than
/// this many is the fault of the disk or the link.
const WAITS_EXCUSED: u32 = 16;
/// Where processors are free, a thread waits a tenth of this for one. Beside busy neighbours it waits out their slices.
pub(crate) const UNCROWDED_WAIT_MAX: Duration = Duration::from_millis(1);
/// One second's waits are a small sample.
const CROWDING_REMEMBERED_FOR: Duration = Duration::from_secs(3);

impl Processor {
    pub(crate) fn set(&mut self, latest: ProcessorUse) {
        self.latest = latest;
    }

    pub(crate) fn wait(&self) -> Duration {
        self.latest.wait
    }

    /// How much lateness its work can account for, given the shortest wait of any secondary, if it leads.
    pub(crate) fn judge_excuse(&mut self, now: Instant, secondaries_wait: Option<Duration>) -> Duration {
        let ProcessorUse { running, queued, wait } = self.latest;
        let secondaries_wait = secondaries_wait.filter(|_| running + queued >= WORKING_SHARE);
        if secondaries_wait.is_some_and(|theirs| wait / WAIT_RATIO_MAX <= theirs) {
            self.crowded_alike_until = now + CROWDING_REMEMBERED_FOR;
        }
        let is_crowded_alike = secondaries_wait.is_some() && now < self.crowded_alike_until;
        let is_full = running + queued >= FULL_SHARES.0 && running >= FULL_SHARES.1;
        if running >= WORKING_SHARE || is_crowded_alike && is_full {
            Duration::MAX
        } else if is_crowded_alike {
            wait.saturating_mul(WAITS_EXCUSED)
        } else {
            Duration::ZERO
        }
    }
}
