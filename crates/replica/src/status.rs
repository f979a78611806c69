//! What a replica reports about itself.

use serde::{Deserialize, Serialize};
use waybill_protocol::{LogIndex, MemberId, Term};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub state: State,
    pub term: Term,
    /// The member believed to lead this term.
    pub primary: Option<MemberId>,
    /// Why the state is `Recovering`, or what else holds the member up, in words for an operator.
    pub waiting_for: Option<String>,
    /// The log holds the entries after this one.
    pub log_base: LogIndex,
    pub last_index: LogIndex,
    pub majority_committed: LogIndex,
    pub applied: LogIndex,
    /// Entries not yet applied here; on a primary, entries that its slowest backup lacks.
    pub lag_entries: u64,
    pub log_bytes: u64,
    pub disk_full: bool,
    pub counters: Counters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Elected, and has applied an entry of its own term.
    Primary,
    /// A voter that has caught up since it started.
    Backup,
    Recovering,
}

/// Counts since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Elections won.
    pub elections: u64,
    /// Times that it asked for pre-votes.
    pub campaigns: u64,
    pub step_downs: u64,
    pub handovers: u64,
    pub rollbacks: u64,
    pub rolled_back_ops: u64,
    /// Checkpoints installed.
    pub resyncs: u64,
    pub resync_bytes_copied: u64,
    /// Found already staged by an earlier attempt.
    pub resync_bytes_reused: u64,
    pub checkpoints_served: u64,
    pub proven_by_mark: u64,
    pub proven_by_peers: u64,
    pub proven_by_operator: u64,
    /// Starts on a disk found empty, old or damaged.
    pub lost_disks: u64,
    pub torn_tails: u64,
    pub damaged_logs: u64,
    pub damaged_stores: u64,
    pub full_disk_waits: u64,
    pub log_truncations: u64,
    /// Reads of entries that had left the cache.
    pub log_reads: u64,
    pub log_syncs: u64,
    pub log_bytes_written: u64,
    pub entries_proposed: u64,
    pub confirmations: u64,
    pub messages_sent: u64,
}
