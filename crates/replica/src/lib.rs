//! One member of a replica group.

mod config;
mod status;

pub use config::ReplicaConfig;
pub use status::{Counters, ReplicaStatus, State};

use serde::{Deserialize, Serialize};
use waybill_protocol::MemberId;

/// Opaque to drivers: carry it with `waybill_protocol::encode`. It may be lost, repeated, delayed or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub from: MemberId,
    pub to: MemberId,
}

/// The node cannot go on safely. The driver must drop it; a restart recovers from what the disk holds.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Fatal(pub String);
