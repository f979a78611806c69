//! What a primary tells operators and tests of its work.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardStatus {
    pub prepared: usize,
    pub open: usize,
    /// Commits whose time is kept until the other participants have finished.
    pub outcomes: usize,
    /// Locks that are held or waited for.
    pub locks: usize,
    /// Requests waiting for a lock, the thread or the disk.
    pub waiting: usize,
    pub overlay_bytes: usize,
    /// Of the changes that are kept for change streams.
    #[serde(default)]
    pub change_bytes: u64,
    /// The cluster has handed over to its standby.
    pub is_stopped: bool,
    pub counters: ShardCounters,
}

/// Counts since this primary took over.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardCounters {
    /// Pages of results that were read.
    pub pages: u64,
    /// Pages that needed no search.
    pub kept_pages_served: u64,
    /// Pages that were read by a worker thread.
    pub worker_pages: u64,
    /// Edits that a worker thread had worked out in advance.
    pub drafted_edits: u64,
    /// Statements that were applied.
    pub statements: u64,
    /// Retries answered from their receipts.
    pub replayed_statements: u64,
    pub transactions_committed: u64,
    /// Prepared transactions taken over from an earlier primary.
    pub inherited: u64,
    /// Times that a prepared transaction was due to be reported to a router as in doubt.
    pub doubts: u64,
    /// Committed increments that no longer applied, which takes a bug.
    pub increments_skipped: u64,
    /// Times that a request waited for a lock.
    pub lock_waits: u64,
    /// Transactions aborted so that another could have their locks.
    pub wounds: u64,
    /// Statements that met a write conflict.
    pub conflicts: u64,
    /// Conflicts spared by moving a snapshot forward.
    pub snapshot_advances: u64,
    /// Increments that shared their document.
    pub shared_increments: u64,
    /// Locks taken for a read that were given up to a waiter.
    pub read_locks_lapsed: u64,
    /// Updates that a router answered by itself, and sent later.
    pub deferred_writes: u64,
    /// Times that a vote waited for another transaction's write to a shared counter.
    pub votes_behind_writes: u64,
    /// Writes outside transactions that passed pending increments.
    pub writes_between_shares: u64,
    /// Prepared increments taken over from an earlier primary.
    pub inherited_increments: u64,
    /// Times that a decided increment waited for one that might commit before it.
    pub increments_out_of_turn: u64,
    /// Times that a commit was left to go on in a later time slice.
    pub commits_paused: u64,
    /// Times that a commit let go of its other documents while an increment waited for its turn.
    pub commits_around_increments: u64,
    /// Open transactions dropped with their router, or for their age.
    pub abandoned: u64,
    /// Requests that had to wait for the thread.
    pub backlogged: u64,
    /// Times that a request was parked while rows were read from disk.
    pub disk_waits: u64,
    /// Requests that were turned away, to shed load.
    pub overloaded: u64,
    pub ranges_handed_over: u64,
    /// Documents deleted because their range had moved away.
    pub orphans_deleted: u64,
    /// Changes recorded for change streams.
    #[serde(default)]
    pub changes_recorded: u64,
    /// Pages of changes that routers have read.
    #[serde(default)]
    pub change_pages: u64,
    /// Rows of statuses from before format 32 that have been packed.
    #[serde(default)]
    pub ledger_rows_packed: u64,
}
