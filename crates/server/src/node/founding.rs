//! A node's side of `waybill cluster init`: `GET /founding` says what its disk shows, and `POST /found` says that its group is new.

use serde::{Deserialize, Serialize};
use waybill_node::DiskState;
use waybill_protocol::Now;

use super::admin::summary;
use super::{Core, NodeStatus};
use crate::config::NodeConfig;
use crate::http::Response;

/// `POST /found` names in this header the run that `GET /founding` gave.
pub const RUN_HEADER: &str = "Waybill-Run";

/// Which node this is, by its settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub cluster: String,
    pub group: String,
    pub member: u64,
}

/// A node's `/founding`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundingStatus {
    pub identity: NodeIdentity,
    pub run: u64,
    pub disk: DiskState,
    pub status: NodeStatus,
}

impl NodeIdentity {
    pub(super) fn of(config: &NodeConfig) -> Self {
        Self { cluster: config.cluster.clone(), group: config.group.to_string(), member: config.member.0 }
    }
}

pub(super) fn describe(core: &Core, identity: NodeIdentity) -> Response {
    let (run, disk) = core.founding_state();
    Response::json(&FoundingStatus { identity, run, disk, status: summary(core.status()) })
}

pub(super) fn found(core: &mut Core, now: Now, run: u64) -> Response {
    if !core.found(now, run) {
        let why =
            "This node has been restarted, has yet to hear from both its peers, or knows that its group is not new";
        return Response::text("409 Conflict", &format!("{why}, so nothing was done."));
    }
    tracing::info!("told that its group is new, so its empty disk is not a lost one");
    Response::text("200 OK", "The node is founding its group.")
}
