//! What a node tells a router that is surveying the cluster. It names documents, so it is never served over HTTP.

use serde::Serialize;
use waybill_node::{Event, HotDocument, ResyncProgress};
use waybill_protocol::{Document, NEWEST_FORMAT, Now};

use super::steward::Facts;
use super::{Core, NodeStatus, admin};

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: NodeStatus,
    #[serde(flatten)]
    facts: Facts,
    version: &'static str,
    required_format: i64,
    newest_format: i64,
    /// The newest that all its routers speak.
    routers_format: i64,
    /// The clock that `events` and the counts go by.
    uptime_ms: u64,
    /// These two count from its election, and are 0 unless it is primary.
    statements: u64,
    reads: u64,
    resync: Option<ResyncProgress>,
    events: Vec<Event>,
    hot: Vec<HotDocument>,
}

pub(super) fn of(core: &mut Core, facts: Facts, required_format: u32, routers_format: u32, now: Now) -> Document {
    let status = core.status();
    let counters = status.shard.as_ref().map(|shard| shard.counters.clone()).unwrap_or_default();
    let report = Report {
        facts,
        version: env!("CARGO_PKG_VERSION"),
        required_format: required_format.into(),
        newest_format: NEWEST_FORMAT.into(),
        routers_format: routers_format.into(),
        uptime_ms: now.instant.0.as_millis() as u64,
        statements: counters.statements,
        reads: counters.pages,
        resync: status.replica.resync,
        events: status.replica.events.clone(),
        hot: core.hot_documents(now),
        status: admin::summary(status),
    };
    // Only a number beyond BSON's range could fail, and a report that is no document counts as no answer.
    bson::serialize_to_vec(&report).unwrap_or_default().into()
}
