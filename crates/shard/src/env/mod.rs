//! Settings, the time, counters and the work budget.
//!
//! Invariant: all work is charged, and nothing but a break for the node's sockets and log takes a charge back. So no
//! request can keep the thread until the secondaries elect another primary; see `budget`. `Env::metered` asserts it.

pub(crate) mod activity;
pub(crate) mod budget;
pub(crate) mod config;
pub(crate) mod status;

use waybill_protocol::{Effort, GroupId, Instant, Now, PeerClocks, Term, Timestamp};

use crate::admission::Admission;
use crate::env::config::ShardConfig;
use crate::env::status::ShardCounters;

pub(crate) struct Env {
    config: ShardConfig,
    group: GroupId,
    term: Term,
    now: Now,
    peer_clocks: PeerClocks,
    counters: ShardCounters,
    /// Of the request that is running.
    effort: Effort,
    /// Rows worked through since the last break.
    spent: usize,
    /// How many of those were by the end of the last timeout, and so in an earlier turn.
    spent_earlier: usize,
    admission: Admission,
    disk_full: bool,
    spare_bytes: u64,
    /// See `txn::reserve`.
    room_bytes: u64,
    claim_result_room_bytes: u64,
    level_at: Option<Instant>,
}

impl Env {
    pub(crate) fn new(config: ShardConfig, group: GroupId, term: Term, now: Now) -> Self {
        Self {
            group,
            term,
            now,
            peer_clocks: PeerClocks::default(),
            counters: ShardCounters::default(),
            effort: Effort::default(),
            spent: 0,
            spent_earlier: 0,
            admission: Admission::new(config.overlay_bytes_max, config.rows_per_turn),
            disk_full: false,
            spare_bytes: u64::MAX,
            room_bytes: u64::MAX,
            claim_result_room_bytes: 0,
            level_at: None,
            config,
        }
    }

    pub(crate) fn config(&self) -> &ShardConfig {
        &self.config
    }

    pub(crate) fn admission(&self) -> &Admission {
        &self.admission
    }

    pub(crate) fn group(&self) -> GroupId {
        self.group
    }

    pub(crate) fn term(&self) -> Term {
        self.term
    }

    pub(crate) fn now(&self) -> Now {
        self.now
    }

    pub(crate) fn peer_clocks(&self) -> PeerClocks {
        self.peer_clocks
    }

    pub(crate) fn counters(&self) -> &ShardCounters {
        &self.counters
    }

    pub(crate) fn spent(&self) -> usize {
        self.spent
    }

    pub(crate) fn disk_full(&self) -> bool {
        self.disk_full
    }

    pub(crate) fn spare_bytes(&self) -> u64 {
        if self.disk_full { 0 } else { self.spare_bytes }
    }

    pub(crate) fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    pub(crate) fn claim_result_room_bytes(&self) -> u64 {
        self.claim_result_room_bytes
    }

    /// See `Shard::set_level_at`.
    pub(crate) fn level_at(&self) -> Option<Instant> {
        self.level_at
    }

    /// They are for operators, and no decision reads them.
    pub(crate) fn counters_mut(&mut self) -> &mut ShardCounters {
        &mut self.counters
    }

    pub(crate) fn note_effort(&mut self, effort: Effort) {
        self.effort.add(effort);
    }

    pub(crate) fn take_effort(&mut self) -> Effort {
        std::mem::take(&mut self.effort)
    }

    pub(crate) fn tune(&mut self, config: &ShardConfig) {
        self.config.tune(config);
    }

    pub(crate) fn set_now(&mut self, now: Now) {
        self.now = now;
    }

    pub(crate) fn set_peer_clocks(&mut self, peer_clocks: PeerClocks) {
        self.peer_clocks = peer_clocks;
    }

    pub(crate) fn set_disk_full(&mut self, full: bool) {
        self.disk_full = full;
    }

    pub(crate) fn set_spare(&mut self, spare_bytes: u64) {
        self.spare_bytes = spare_bytes;
    }

    pub(crate) fn set_room(&mut self, room_bytes: u64) {
        self.room_bytes = room_bytes;
    }

    pub(crate) fn set_room_for_claim_results(&mut self, room_bytes: u64) {
        self.claim_result_room_bytes = room_bytes;
    }

    pub(crate) fn set_level_at(&mut self, level_at: Instant) {
        self.level_at = Some(level_at);
    }

    /// For `$currentDate` and `$$NOW`.
    pub(crate) fn date(&self) -> Timestamp {
        self.peer_clocks.stamp(self.now)
    }
}
