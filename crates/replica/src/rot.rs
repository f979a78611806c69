//! Keeping rot in a log from costing anything.
//!
//! A start takes damage to the log's last frame for a torn write, and any that the store does not cover for a lost disk.
//! In a quiet group such damage could gather unseen, for months, on every member. So no write is left for long in the log
//! alone, and the log is read back daily, as the store is. `retention` then drops whatever is damaged.

use std::time::Duration;

use waybill_protocol::Instant;
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;

const FLUSH_EVERY: Duration = Duration::from_secs(5 * 60);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

pub(crate) struct RotTimers {
    flush_at: Instant,
    scrub_at: Instant,
}

impl RotTimers {
    /// A start has just read the whole log.
    pub(crate) fn new(now: Instant) -> Self {
        Self { flush_at: now + FLUSH_EVERY, scrub_at: now + SCRUB_EVERY }
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Called at each tick.
    pub(crate) fn guard_against_rot(&mut self) {
        if self.store_need().is_some() {
            return;
        }
        let (now, applied) = (self.now, self.applied());
        // The last of a disk is kept for the ceilings that reads need.
        if now >= self.rot_timers.flush_at && !self.has_less_free_than(self.config.disk_reserve_bytes / 2) {
            self.rot_timers.flush_at = now + FLUSH_EVERY;
            let is_behind = self.store.persisted().is_ok_and(|persisted| persisted < applied);
            let requested = if is_behind { self.store.request_flush() } else { Ok(()) };
            self.check(requested);
        }
        if now >= self.rot_timers.scrub_at {
            self.rot_timers.scrub_at = now + SCRUB_EVERY;
            self.log_mut().begin_scrub();
        }
        self.log_mut().continue_scrub(applied);
    }
}
