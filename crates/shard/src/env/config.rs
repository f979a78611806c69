//! Tuning. None of it changes an answer, only how soon it comes or whether a transaction must be run again.

use std::time::Duration;

use crate::env::activity::Activity;

#[derive(Clone, Debug)]
pub struct ShardConfig {
    /// The version that this member has marked its directory with, and told its peers. It logs none higher. It only rises.
    pub required_format: u32,
    /// For the latest versions of documents, sessions, kept pages and location hints.
    pub cache_bytes: usize,
    /// The caches of sessions and their claims may grow to this, even if their share of `cache_bytes` is less.
    pub session_bytes_min: usize,
    /// How long replaced versions stay readable.
    pub history: Duration,
    /// How long a cursor or a backup can keep them for. Without this, one that is read slowly for ever would fill the
    /// disk.
    pub history_max: Duration,
    /// How far the logged ceiling runs ahead of the clock. A successor's clock may jump by this much.
    pub ceiling_lead: Duration,
    /// How many deltas may follow a whole version. A cold read pays for each.
    pub deltas_max: u8,
    /// How many rows one request may examine before others get the thread. Beside live traffic, fewer; see `slices`.
    pub rows_per_turn: u32,
    /// For all the ranges that it sends and receives, while it has live traffic.
    pub move_bytes_per_second: u64,
    /// Writes are refused while this much waits for a majority.
    pub overlay_bytes_max: usize,
    /// Whether transactions may increment one document at once; see `escrow`.
    pub share_increments: bool,
    pub transaction_bytes_max: usize,
    /// For all open transactions together; see `crowding`.
    pub open_bytes_max: usize,
    /// For the ordinary transactions that are prepared, and again for the large ones; see `recovery_cost`.
    pub prepared_rows_max: usize,
    pub transaction_lifetime: Duration,
    /// A router may not have heard of a change, so an attempt that has ended is remembered for at least this long.
    pub longest_transaction_lifetime: Duration,
    /// How long a driver may go on retrying a write. Its receipt is kept at least twice as long.
    pub session_timeout: Duration,
    /// How long a feed of sessions outlasts its migrations, since a drain or a balancer soon begins others. Keep it well
    /// under `session_timeout`, or the next migration sends sessions that have expired meanwhile.
    pub feed_lifetime: Duration,
    /// How many rows of the outcome log are kept. A write adds one at most, so they outlast the default history of changes.
    pub outcome_log_rows: u64,
    /// How long a transaction's statement waits for any one holder of a lock.
    pub lock_wait_max: Duration,
    /// How long a commit waits for an increment's turn before it goes on with its other documents.
    pub turn_wait_max: Duration,
    /// For how long a transaction may move its snapshot without checking its locks here; see `leases`.
    pub lock_lease: Duration,
    /// A router silent for this long is lost.
    pub router_silence_max: Duration,
    /// A prepare or an outcome that has stood this long is reported as in doubt, even if its router is alive.
    pub decision_overdue: Duration,
    /// Whether its driver runs `ScanJob`s. Otherwise long reads take turns on the thread.
    pub has_workers: bool,
    /// Where the shard shows what it is doing.
    pub activity: Activity,
}

impl ShardConfig {
    /// Takes the other's settings that may change while a primary serves.
    pub fn tune(&mut self, other: &Self) {
        (self.history, self.history_max) = (other.history, other.history_max);
        self.move_bytes_per_second = other.move_bytes_per_second;
        self.longest_transaction_lifetime = self.longest_transaction_lifetime.max(self.transaction_lifetime);
        self.transaction_lifetime = other.transaction_lifetime;
        self.required_format = self.required_format.max(other.required_format);
    }
}

impl Default for ShardConfig {
    fn default() -> Self {
        Self {
            required_format: waybill_protocol::OLDEST_FORMAT,
            cache_bytes: 64 << 20,
            session_bytes_min: 0,
            history: Duration::from_secs(300),
            history_max: Duration::from_secs(48 * 60 * 60),
            ceiling_lead: Duration::from_millis(500),
            deltas_max: 16,
            rows_per_turn: 1000,
            move_bytes_per_second: 256 << 20,
            overlay_bytes_max: 64 << 20,
            share_increments: true,
            transaction_bytes_max: 32 << 20,
            open_bytes_max: 640 << 20,
            prepared_rows_max: 500_000,
            transaction_lifetime: Duration::from_secs(60),
            longest_transaction_lifetime: Duration::from_secs(60),
            session_timeout: Duration::from_secs(30 * 60),
            feed_lifetime: Duration::from_secs(120),
            outcome_log_rows: 5_000_000,
            lock_wait_max: Duration::from_secs(2),
            turn_wait_max: Duration::from_millis(100),
            lock_lease: Duration::from_millis(100),
            router_silence_max: Duration::from_secs(2),
            decision_overdue: Duration::from_secs(1),
            has_workers: false,
            activity: Activity::default(),
        }
    }
}
