//! Telling a member that is already running that its group is new.
//!
//! Invariant: that word is for one run, and is taken only while nothing here shows that the group has held anything. It has
//! the effect of a restart with `ReplicaConfig::bootstrap`, and no later run inherits it.
//!
//! After a reboot, three lost disks look like three new ones. So whoever gives the word must first read the run, and only then
//! find out elsewhere that the group has never been used. `model/founding.rs` checks that order.

use waybill_protocol::Now;
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::gate::{EMPTY, Gate};
use crate::{DiskState, Replica};

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Names this run for `found`.
    pub fn run_id(&self) -> u64 {
        self.incarnation.0
    }

    pub fn disk_state(&self) -> DiskState {
        let has_entries = self.log().end().index.0 > 0 || self.applied().0 > 0 || !self.has_sound_store();
        match &self.gate {
            _ if has_entries => DiskState::Used,
            Gate::Closed { lost: Some(_) } if self.mark.load().is_some() => DiskState::Emptied,
            Gate::Closed { lost: Some(how) } if how == EMPTY => DiskState::Blank,
            Gate::Closed { lost: Some(_) } => DiskState::Used,
            _ => DiskState::Forming,
        }
    }

    /// An operator declares that the group has never been used. Returns false, and does nothing, unless this is that run, its
    /// disk is blank, and every peer has reported that it has no entry.
    pub fn found(&mut self, now: Now, run_id: u64) -> bool {
        let are_peers_empty = self.peers.iter().all(|peer| peer.report.is_some_and(|report| report.end.index.0 == 0));
        let is_new = self.disk_state() == DiskState::Blank && are_peers_empty && self.doubt.is_none();
        if run_id != self.run_id() || !is_new || self.config.is_newcomer() {
            return false;
        }
        (self.now, self.config.bootstrap) = (now.instant, true);
        // Its peers must not go by what it has said of a lost disk.
        self.return_to_gate(None);
        self.counters.lost_disks = self.counters.lost_disks.saturating_sub(1);
        true
    }
}
