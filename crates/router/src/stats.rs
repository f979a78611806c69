//! What a router counts. Each handle keeps its own counters, and fills in its own part of `Stats`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub sessions: u64,
    pub open_transactions: u64,
    pub open_cursors: u64,
    /// Those of the cursors that are.
    pub change_streams: u64,
    pub cached_routes: u64,
    /// Kept by queries, or in transit to clients.
    pub query_bytes: u64,
    pub transactions_committed: u64,
    pub transactions_aborted: u64,
    pub snapshots_advanced: u64,
    /// Reruns that waited for others to end before they began.
    pub reruns_held: u64,
    /// Transactions that a primary reported in doubt, and this router settled.
    pub doubts_settled: u64,
    /// Chores, reviews of global indexes, and the balancer's rounds and jobs.
    pub background_failures: u64,
    /// Unique indexes that span groups, in which this router found duplicates after a vouching.
    pub broken_unique_indexes: u64,
    /// Entries of global indexes.
    pub entries_posted: u64,
    /// Reads that a global index kept from asking every group, and those that tried one in vain.
    pub reads_narrowed: u64,
    pub reads_not_narrowed: u64,
    /// Pages that a group had read too early for the others, and read again.
    pub pages_read_again: u64,
    /// Pages that a secondary served, and those that the primary had to in its place.
    pub backup_pages: u64,
    pub backup_fallbacks: u64,
    pub change_events_sent: u64,
    /// How far behind the present the changes are that its streams have been given.
    pub change_lag: std::time::Duration,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn increment(&self) -> u64 {
        self.add(1)
    }

    pub(crate) fn add(&self, count: u64) -> u64 {
        self.0.fetch_add(count, Relaxed)
    }

    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
