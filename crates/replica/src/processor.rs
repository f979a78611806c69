//! Whether a member that is late is so through its own work, which would follow the lead to any other.
//!
//! It is if its thread has had a good share of a processor. But on a crowded machine little work fills a thread, which
//! waits its turn for each piece. Then it matters whether the backups' machines are any less crowded.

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
/// On one machine a backup waits several times less than its primary, since a scheduler favours a thread that mostly
/// sleeps. On an idle one it waits hundreds of times less than a starved primary does.
const WAIT_RATIO_MAX: u32 = 16;
/// One second's waits are a small sample.
const CROWDING_REMEMBERED_FOR: Duration = Duration::from_secs(3);

impl Processor {
    pub(crate) fn set(&mut self, latest: ProcessorUse) {
        self.latest = latest;
    }

    pub(crate) fn wait(&self) -> Duration {
        self.latest.wait
    }

    /// Given the shortest wait of any backup, if it leads.
    pub(crate) fn judge_working(&mut self, now: Instant, backups_wait: Option<Duration>) -> bool {
        let ProcessorUse { running, queued, wait } = self.latest;
        let Some(backups_wait) = backups_wait.filter(|_| running + queued >= WORKING_SHARE) else {
            return running >= WORKING_SHARE;
        };
        if wait / WAIT_RATIO_MAX <= backups_wait {
            self.crowded_alike_until = now + CROWDING_REMEMBERED_FOR;
        }
        running >= WORKING_SHARE || now < self.crowded_alike_until
    }
}
