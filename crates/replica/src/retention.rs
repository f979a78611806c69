//! How much log to keep.
//!
//! Invariant: no entry is dropped until the store would hold it after a power loss.
//!
//! Beyond that, the log is kept for other members: little while all are level, up to the configured retention for one
//! that is away, and more for one that is resyncing, or a slow copy would never finish. An *extension* spares a member
//! that is back within the hour a resync. All that is beyond the retention goes well before this member's own disk would
//! make the group refuse writes.

use std::time::Duration;

use waybill_protocol::{LogIndex, MemberId};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;

/// Kept even when every member is level, so that one put back on a recent copy of its disk need not resync.
const LEVEL_BYTES: u64 = 32 << 20;
/// Kept beyond the retention for a secondary that still answers.
const GRACE_BYTES: u64 = 256 << 20;
/// Bounds what a restart has to apply again.
const UNFLUSHED_BYTES_MAX: u64 = 256 << 20;
/// Long enough to outlast the installing of a checkpoint, or a restart.
const PIN_LIFE: Duration = Duration::from_secs(30);
/// For how long the log is extended for a member that takes no entries.
const ABSENCE_MAX: Duration = Duration::from_secs(60 * 60);
/// An extension takes at most one part in this many of the space that would be free without it.
const EXTENSION_PARTS: u64 = 2;
/// The log's next sync waits while files are removed, so an extension goes by this much at each tick.
const RELEASE_BYTES: u64 = 64 << 20;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub(crate) fn handle_pin(&mut self, from: MemberId, index: Option<LogIndex>) {
        let until = self.now + PIN_LIFE;
        self.peer_mut(from).pin = index.map(|index| (index, until));
    }

    pub(crate) fn trim_log(&mut self) {
        if self.store_need().is_some() {
            return;
        }
        let (retention, damaged) = (self.config.log_retention_bytes, self.log().damaged_through());
        // Asked even when there is nothing to drop: it is how an idle member hears of damage found in the background.
        let persisted = self.store.persisted();
        let Some(persisted) = self.check(persisted).map(|persisted| persisted.min(self.applied())) else { return };

        let pins = self.peers.iter().filter_map(|peer| peer.pin).filter(|(_, until)| self.now < *until);
        let has_room = !self.has_less_free_than(self.config.disk_reserve_bytes.saturating_mul(2));
        let limit = pins.filter(|_| has_room).map(|(index, _)| index).fold(persisted, Ord::min);
        // The log is of no use to one that is out of its reach, beyond what that one pins.
        let secondaries = self.leading.iter().flat_map(|leading| &leading.secondaries);
        let answering =
            secondaries.filter(|secondary| has_room && secondary.is_responsive() && !secondary.health.out_of_reach);
        let answering = answering.map(|secondary| self.matched(secondary.member)).fold(limit, Ord::min);
        let base = self.log().base();
        let (extension, extended) = (self.extension_bytes(), self.log().bytes().saturating_sub(retention));
        let is_releasing = has_room && self.config.log_extension_bytes > 0 && extended > GRACE_BYTES;
        let least = if is_releasing { self.log().bytes() - RELEASE_BYTES } else { 0 };
        for (limit, kept_bytes) in [
            (limit.min(self.replicated()), retention.min(LEVEL_BYTES)),
            (answering, retention + extension),
            (limit, retention + extension.max(GRACE_BYTES)),
        ] {
            let kept_bytes = kept_bytes.max(least);
            while self.log().bytes() > kept_bytes && self.log_mut().drop_segment(limit) {}
        }
        if let Some(index) = damaged {
            self.drop_damage(index, persisted);
        }
        self.counters.log_truncations += u64::from(self.log().base() != base);

        let overdue = self.log().bytes_after(persisted) > retention.min(UNFLUSHED_BYTES_MAX);
        if persisted < self.applied() && (overdue || damaged.is_some() || persisted < self.applier.dropped_at) {
            let requested = self.store.request_flush();
            self.check(requested);
        }
    }

    /// Nothing, once the log no longer reaches the member that is furthest behind. After a start, where that is may not be known.
    fn extension_bytes(&self) -> u64 {
        let is_awaited = self.last_level.is_none_or(|level| level >= self.log().base().index)
            && self.now - self.last_level_rose_at < ABSENCE_MAX;
        let spare = self.free_bytes().unwrap_or(0).saturating_sub(self.config.disk_reserve_bytes.saturating_mul(2));
        let extended = self.log().bytes().saturating_sub(self.config.log_retention_bytes);
        let allowed = (spare.saturating_add(extended) / EXTENSION_PARTS).min(self.config.log_extension_bytes);
        if is_awaited && spare > 0 { allowed } else { 0 }
    }

    /// The store has the entries that cannot be read, so the log does without them. A secondary that needs them resyncs.
    fn drop_damage(&mut self, index: LogIndex, persisted: LogIndex) {
        while self.log().damaged_through().is_some() && self.log_mut().drop_segment(persisted) {}
        if self.log().damaged_through().is_some() {
            self.log_mut().seal_segment_of(index);
        } else {
            tracing::warn!(index = index.0, "dropped a damaged part of the log");
            self.counters.damaged_logs += 1;
        }
    }
}
