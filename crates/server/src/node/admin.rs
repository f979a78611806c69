//! A node's HTTP endpoint: `GET /status`, `GET /metrics` and `POST /vouch`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_node::State;
use waybill_protocol::Now;

use super::{Core, Mail};
use crate::CLUSTER_HEADER;
use crate::http::{Request, Response};
use crate::mailbox::Mailbox;
use crate::metrics::{LinkMetrics, Page};

const PATIENCE: Duration = Duration::from_secs(3);

/// A node's `/status`. The default is what is said of one that does not answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub state: NodeState,
    pub term: u64,
    pub prepared: u64,
    pub rolled_back_ops: u64,
    pub resyncs: u64,
    pub waiting_for: Option<String>,
    pub elections: u64,
    pub applied: u64,
    pub lag_entries: u64,
    pub log_base: u64,
    pub log_bytes: u64,
    pub disk_full: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Primary,
    Backup,
    Recovering,
    #[default]
    Unreachable,
}

impl NodeState {
    pub fn name(self) -> &'static str {
        match self {
            Self::Primary => "primary",
            Self::Backup => "backup",
            Self::Recovering => "recovering",
            Self::Unreachable => "unreachable",
        }
    }
}

pub(super) struct Admin {
    cluster: String,
    mailbox: Mailbox<Mail>,
    links: LinkMetrics,
    opened: Arc<AtomicBool>,
}

impl Admin {
    pub(super) fn new(cluster: &str, mailbox: Mailbox<Mail>, links: LinkMetrics) -> Self {
        Self { cluster: cluster.into(), mailbox, links, opened: Arc::default() }
    }

    /// To be set once the core is there to be asked.
    pub(super) fn opened(&self) -> Arc<AtomicBool> {
        self.opened.clone()
    }

    pub(super) fn respond(&self, request: &Request<'_>) -> Response {
        let is_open = self.opened.load(Ordering::Relaxed);
        match (request.method, request.path) {
            ("GET", "/status") if !is_open => {
                let waiting_for = Some("its disk: it is opening the store and reading the log".into());
                Response::json(&NodeStatus { state: NodeState::Recovering, waiting_for, ..NodeStatus::default() })
            }
            _ if !is_open => Response::text("503 Service Unavailable", "The node is starting."),
            ("GET", "/status") => self.visit(|core, _| Response::json(&status(core))),
            ("GET", "/metrics") => {
                let page = Page::new(&self.links);
                self.visit(move |core, _| metrics(core, page))
            }
            ("POST", "/vouch") if request.cluster == Some(self.cluster.as_bytes()) => self.visit(vouch),
            ("POST", "/vouch") => {
                let risk = "Vouching for a disk that is not current can lose acknowledged writes.";
                let way = format!("To do it, name the cluster in a {CLUSTER_HEADER} header.");
                Response::text("403 Forbidden", &format!("{risk} {way}"))
            }
            _ => Response::not_found(),
        }
    }

    fn visit(&self, ask: impl FnOnce(&mut Core, Now) -> Response + Send + 'static) -> Response {
        let (reply, answer) = mpsc::channel();
        self.mailbox.post(Mail::Visit(Box::new(move |core, now| drop(reply.send(ask(core, now))))));
        let busy = |_| Response::text("503 Service Unavailable", "The node is busy, and will act on this later.");
        answer.recv_timeout(PATIENCE).unwrap_or_else(busy)
    }
}

fn vouch(core: &mut Core, now: Now) -> Response {
    if !core.vouch(now) {
        return Response::text("409 Conflict", "This node is not waiting to prove its disk, so nothing was done.");
    }
    tracing::warn!("an operator has vouched for this disk");
    Response::text("200 OK", "The node now trusts its disk.")
}

fn status(core: &Core) -> NodeStatus {
    let waybill_node::NodeStatus { replica, prepared, .. } = core.status();
    NodeStatus {
        state: match replica.state {
            State::Primary => NodeState::Primary,
            State::Backup => NodeState::Backup,
            State::Recovering => NodeState::Recovering,
        },
        term: replica.term.0,
        prepared: prepared as u64,
        rolled_back_ops: replica.counters.rolled_back_ops,
        resyncs: replica.counters.resyncs,
        waiting_for: replica.waiting_for,
        elections: replica.counters.elections,
        applied: replica.applied.0,
        lag_entries: replica.lag_entries,
        log_base: replica.log_base.0,
        log_bytes: replica.log_bytes,
        disk_full: replica.disk_full,
    }
}

fn metrics(core: &Core, mut page: Page) -> Response {
    let status = core.status();
    let replica = &status.replica;
    page.gauge("primary", "1 on a primary", (replica.state == State::Primary).into());
    page.gauge("recovering", "1 until this member has caught up", (replica.state == State::Recovering).into());
    page.gauge("term", "The latest term", replica.term.0);
    page.gauge("applied_index", "The last log entry in the store", replica.applied.0);
    page.gauge("lag_entries", "Entries not applied here, or that the slowest backup lacks", replica.lag_entries);
    page.gauge("log_bytes", "The size of the log", replica.log_bytes);
    page.gauge("disk_full", "1 while writes are refused for lack of space", replica.disk_full.into());
    page.gauge("prepared_transactions", "Prepared, with no outcome here yet", status.prepared as u64);
    page.gauge("open_transactions", "Not yet prepared or committed", status.open as u64);
    let files = ["rocksdb.total-sst-files-size", "rocksdb.total-blob-file-size"];
    page.gauge("store_bytes", "The size of the store's files", files.map(|it| core.store().property(it)).iter().sum());
    let properties = [
        ("store_buffer_bytes", "Rows not yet flushed", "rocksdb.cur-size-all-mem-tables"),
        ("store_backlog_bytes", "Compaction that is owed", "rocksdb.estimate-pending-compaction-bytes"),
    ];
    for (name, help, property) in properties {
        page.gauge(name, help, core.store().property(property));
    }
    for (name, count) in serde_json::json!(replica.counters).as_object().into_iter().flatten() {
        let help = format!("Since the process started: {}", name.replace('_', " "));
        page.counter(name, &help, count.as_u64().unwrap_or_default());
    }
    for (name, count) in
        status.shard.iter().flat_map(|shard| serde_json::json!(shard.counters).as_object().cloned()).flatten()
    {
        let help = format!("Since this member became primary: {}", name.replace('_', " "));
        page.counter(&name, &help, count.as_u64().unwrap_or_default());
    }
    page.into_response()
}
