//! One member of a group: a replica, and a shard while that replica is primary.
//!
//! A driver loops:
//!
//! 1. Wait for input, or until `poll_timeout`.
//! 2. Pass on all the input that is ready, with the `handle_*` calls.
//! 3. Call `flush` once, so that one entry, one sync and one send serve all of it. It also runs the timers that are due.
//! 4. Drain `poll_effect`, and write all that is bound for one socket together.
//!
//! Call `flush` once after `open`, too.
#![allow(unused, clippy::todo)]

use serde::{Deserialize, Serialize};
use waybill_protocol::{Instant, LinkId, MemberId, NodeMessage, Now, RouterMessage};
pub use waybill_replica::{Counters, Fatal, PeerMessage, ReplicaConfig, ReplicaStatus, State};
use waybill_storage::{LogError, LogFiles, LogJob, MarkFile, ReplicaStore};

pub struct Node<S, F, M>(S, F, M);

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub replica: ReplicaConfig,
    // `pub shard: waybill_shard::ShardConfig` joins this; use `NodeConfig::new`.
}

impl NodeConfig {
    pub fn new(replica: ReplicaConfig) -> Self {
        Self { replica }
    }
}

#[derive(Debug)]
pub enum Effect {
    /// Drop it if the link has closed.
    ToRouter { link: LinkId, message: NodeMessage },
    /// For member `message.to`. Drop it if there is no connection; the node resends what matters.
    ToPeer(PeerMessage),
    /// Run it away from the node's thread, then call `handle_log_done`. No other is issued until then.
    WriteLog(LogJob),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub replica: ReplicaStatus,
    /// Prepared transactions that have no outcome here yet.
    pub prepared: usize,
    /// Transactions that are open and not yet sealed; 0 unless primary.
    pub open: usize,
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Node<S, F, M> {
    /// Reads the whole log, and syncs its end. An empty, old or damaged disk is no error: the node waits at the
    /// restart gate and repairs itself. Another member's disk is an error.
    pub fn open(config: NodeConfig, store: S, files: F, mark: M, now: Now) -> Result<Self, Fatal> {
        todo!()
    }

    /// A link is known from its first message.
    pub fn handle_router_message(&mut self, now: Now, link: LinkId, message: RouterMessage) {
        todo!()
    }

    pub fn handle_link_closed(&mut self, now: Now, link: LinkId) {
        todo!()
    }

    pub fn handle_peer_message(&mut self, now: Now, message: PeerMessage) {
        todo!()
    }

    /// An established connection with this member was closed or reset. It is only a hint, but when a primary's
    /// process dies it spares the group the election timeout.
    pub fn handle_peer_lost(&mut self, now: Now, member: MemberId) {
        todo!()
    }

    /// The result of `LogJob::run` for the outstanding `Effect::WriteLog`.
    pub fn handle_log_done(&mut self, now: Now, result: Result<(), LogError>) {
        todo!()
    }

    /// Report the free space on the data directory's disk about once a second. Until then it counts as ample.
    pub fn handle_free_space(&mut self, free_bytes: u64) {
        todo!()
    }

    /// An operator declares this disk fit to vote with, although the restart gate cannot prove it. If it is in fact
    /// old, acknowledged writes may be lost. Returns false, and does nothing, if the gate was not holding it back.
    pub fn vouch(&mut self, now: Now) -> bool {
        todo!()
    }

    /// Prepares to exit: a primary hands over, and the node never stands for election again. Keep driving it until
    /// `is_retired`, which takes two seconds at most.
    pub fn retire(&mut self, now: Now) {
        todo!()
    }

    pub fn is_retired(&self) -> bool {
        todo!()
    }

    /// Runs due timers, applies what is majority-committed, and turns all input so far into effects. After an error
    /// the driver must drop the node, with any effects that it has not polled.
    pub fn flush(&mut self, now: Now) -> Result<(), Fatal> {
        todo!()
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        todo!()
    }

    /// When `flush` is next due if no input comes. It may be now, when a long job is being done in slices.
    pub fn poll_timeout(&self) -> Instant {
        todo!()
    }

    /// On a backup this counts rows in the store, so it is not for the hot path.
    pub fn status(&self) -> NodeStatus {
        todo!()
    }

    pub fn store(&self) -> &S {
        todo!()
    }

    /// For upkeep that leaves every answer the same, such as a compaction.
    pub fn store_mut(&mut self) -> &mut S {
        todo!()
    }
}
