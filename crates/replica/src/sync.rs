//! Group commit, and what a full or failing disk does to it.
//!
//! One job is out at a time, and all that arrives meanwhile shares the next. A primary sends its entries without
//! waiting for its own sync, but counts itself towards the majority only afterwards.

use std::time::Duration;

use waybill_protocol::Instant;
use waybill_storage::{LogError, LogFiles, LogJob, LogStep, MarkFile, ReplicaStore};

use crate::Replica;

#[derive(Default)]
pub(crate) struct Syncer {
    /// Kept until it is done, since it is run again if the disk is full.
    job: Option<(LogJob, Instant)>,
    unpolled: bool,
    /// The job has met a full disk.
    full: bool,
    retry_due: bool,
    below_reserve: bool,
    /// The time taken by the latest unbroken run of slow syncs.
    slow_for: Duration,
}

/// In election timeouts: how long a sync may take before the member counts as unwell.
const STALL: f64 = 5.0;

const SLOW_SYNC: Duration = Duration::from_millis(50);
/// One long sync is a stall, and says little about the next.
const SLOW_SYNC_COUNTS_MAX: Duration = Duration::from_millis(500);

impl Syncer {
    pub(crate) fn is_slow(&self) -> bool {
        self.slow_for >= Duration::from_secs(1)
    }

    /// Well after `is_slow`, so that members which share a slow disk hear it of each other first.
    pub(crate) fn is_too_slow_to_lead(&self) -> bool {
        self.slow_for >= Duration::from_secs(4)
    }

    fn finish_job(&mut self, now: Instant) {
        let took = self.job.take().map_or(Duration::ZERO, |(_, since)| now - since);
        self.slow_for = if took < SLOW_SYNC { Duration::ZERO } else { self.slow_for + took.min(SLOW_SYNC_COUNTS_MAX) };
        self.full = false;
    }

    pub(crate) fn retry(&mut self) {
        self.unpolled |= std::mem::take(&mut self.retry_due);
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn poll_job(&mut self) -> Option<LogJob> {
        self.syncer.job.as_ref().filter(|_| std::mem::take(&mut self.syncer.unpolled)).map(|(job, _)| job.clone())
    }

    pub(crate) fn start_sync(&mut self) {
        // A lost disk is left as it was found until it has a floor, or the next start could not tell that it is lost.
        if self.gate.is_lost() || self.has_stopped() {
            return;
        }
        if let Some(job) = self.log_mut().take_job() {
            for step in &job.steps {
                if let LogStep::Write { bytes, .. } = step {
                    self.counters.log_bytes_written += bytes.len() as u64;
                }
            }
            (self.syncer.job, self.syncer.unpolled) = (Some((job, self.now)), true);
        }
    }

    pub fn handle_log_done(&mut self, now: Instant, result: Result<(), LogError>) {
        self.now = now;
        match result {
            Ok(()) => {
                self.syncer.finish_job(now);
                self.counters.log_syncs += 1;
                self.log_mut().job_done();
                self.mark_sync();
                if self.has_stopped() {
                    return;
                }
                let end = self.log().durable_end();
                self.raft.on_persist_entries(end.index.0, end.term.0);
                self.absorb();
                self.release_held();
                self.settle_proposals();
            }
            Err(LogError::Full) => {
                if !std::mem::replace(&mut self.syncer.full, true) {
                    tracing::warn!("the disk is full; the log waits for space");
                    self.counters.full_disk_waits += 1;
                }
                self.syncer.retry_due = true;
            }
            Err(error) => self.stop(error.to_string()),
        }
    }

    pub fn handle_free_space(&mut self, free_bytes: u64) {
        self.syncer.below_reserve = free_bytes < self.config.disk_reserve_bytes;
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.syncer.below_reserve || self.syncer.full || self.applier.full
    }

    pub(crate) fn has_disk_trouble(&self) -> bool {
        let stalled = |(_, since): &(_, Instant)| self.now - *since > self.election_timeouts(STALL);
        self.is_disk_full() || self.syncer.job.as_ref().is_some_and(stalled)
    }

    /// Whether new client writes should be refused: this disk is full, or no majority can be made without one that is.
    pub fn is_out_of_space(&self) -> bool {
        let backups = || self.leading.iter().flat_map(|leading| &leading.backups);
        let with_room = || backups().filter(|backup| backup.is_responsive() && !backup.health.disk_full).count();
        self.is_disk_full() || backups().any(|backup| backup.health.disk_full) && with_room() < self.peers_needed()
    }
}
