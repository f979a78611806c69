//! A node's HTTP endpoint: `GET /status`, `/metrics`, `/health` and `/ready`, `POST /vouch`, and what `founding` serves.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use waybill_node::{Progress, State};
use waybill_protocol::Now;

use super::founding::{self, NodeIdentity, RUN_HEADER};
use super::vitals::Vitals;
use super::{Core, Mail};
use crate::http::{PROBES, Request, Response};
use crate::mailbox::Mailbox;
use crate::metrics::{LinkMetrics, Page};
use crate::{CLUSTER_HEADER, CONSENT_HEADER};

const PATIENCE: Duration = Duration::from_secs(3);

/// A node's `/status`. The default is what is said of one that does not answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub state: NodeState,
    pub term: u64,
    pub prepared: u64,
    pub rolled_back_ops: u64,
    pub resyncs: u64,
    pub waiting_for: Option<String>,
    pub progress: Option<Progress>,
    /// Where it believes the group's members to be.
    pub members: Vec<String>,
    pub elections: u64,
    pub majority_committed: u64,
    pub applied: u64,
    pub lag_entries: u64,
    pub log_base: u64,
    pub log_bytes: u64,
    pub disk_full: bool,
    /// A primary whose own disk, or too many of whose secondaries' disks, are full.
    pub refuses_writes: bool,
    /// The primary of a cluster that has handed over to its standby.
    pub stopped: bool,
    /// A secondary that did catch up, and has since been cut off or left behind.
    pub fallen_behind: bool,
    /// Routers' threads that reach it only through another member.
    pub relayed_links: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Primary,
    #[serde(rename = "backup")]
    Secondary,
    Recovering,
    #[default]
    Unreachable,
}

impl NodeStatus {
    /// What a rolling restart waits for: the member votes, has caught up, and keeps up.
    pub fn is_ready(&self) -> bool {
        matches!(self.state, NodeState::Primary | NodeState::Secondary) && !self.fallen_behind
    }

    /// What it is waiting for, with its progress.
    pub fn wait(&self) -> Option<String> {
        let progress = self.progress.map(|progress| format!(": {progress}")).unwrap_or_default();
        Some(self.waiting_for.clone()? + &progress)
    }
}

impl NodeState {
    pub fn name(self) -> &'static str {
        match self {
            Self::Primary => "primary",
            Self::Secondary => "backup",
            Self::Recovering => "recovering",
            Self::Unreachable => "unreachable",
        }
    }
}

/// How far a node's start has come.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Opening,
    /// The disk is too full for the store to open.
    WaitingForSpace,
    /// The core is there to be asked.
    Open,
}

pub(super) struct Admin {
    identity: NodeIdentity,
    mailbox: Mailbox<Mail>,
    links: LinkMetrics,
    vitals: Vitals,
    stage: Arc<Mutex<Stage>>,
    /// Nothing guards the port but its being on loopback.
    trusts_loopback: bool,
}

impl Admin {
    pub(super) fn new(
        identity: NodeIdentity,
        mailbox: Mailbox<Mail>,
        links: LinkMetrics,
        vitals: Vitals,
        trusts_loopback: bool,
    ) -> Self {
        Self { identity, mailbox, links, vitals, stage: Arc::default(), trusts_loopback }
    }

    pub(super) fn stage(&self) -> Arc<Mutex<Stage>> {
        self.stage.clone()
    }

    pub(super) fn respond(&self, request: &Request<'_>) -> Response {
        let stage = *self.stage.lock();
        let (is_open, disk_full) = (stage == Stage::Open, stage == Stage::WaitingForSpace);
        let names_cluster = request.cluster == Some(self.identity.cluster.as_bytes());
        match (request.method, request.path) {
            (_, path) if !request.is_monitor && !PROBES.contains(&path) => Response::not_a_monitor(),
            (method, _) if method != "GET" && !request.is_operator => Response::not_an_operator(),
            (_, "/status" | "/vouch" | "/founding" | "/found")
                if self.trusts_loopback && request.names_another_host() =>
            {
                Response::text("403 Forbidden", "On loopback, ask for this by the node's address or as localhost.")
            }
            // A browser sends this with every such request, and a node has no pages of its own.
            (method, _) if method != "GET" && request.header("Origin").is_some() => {
                Response::text("403 Forbidden", "A web page may not act on a node.")
            }
            ("GET", "/status") if !is_open => {
                let need = if disk_full {
                    "space on its disk, to open the store"
                } else {
                    "its disk: it is opening the store and reading the log"
                };
                let (state, waiting_for) = (NodeState::Recovering, Some(need.into()));
                Response::json(&NodeStatus { state, waiting_for, disk_full, ..NodeStatus::default() })
            }
            ("GET", "/metrics") if disk_full => {
                let mut page = self.page();
                write_health(
                    &NodeStatus { state: NodeState::Recovering, disk_full, ..NodeStatus::default() },
                    &mut page,
                );
                page.into_response()
            }
            // Reading a long log is no reason to be restarted.
            ("GET", "/health" | "/healthz") if !is_open => Response::text("200 OK", "starting"),
            _ if !is_open => Response::text("503 Service Unavailable", "The node is starting."),
            ("GET", "/status") => self.visit(|core, _| Response::json(&summary(core.status()))),
            ("GET", "/health" | "/healthz") => self.visit(|_, _| Response::text("200 OK", "alive")),
            ("GET", "/ready" | "/readyz") => {
                let may_explain = request.is_monitor && !(self.trusts_loopback && request.names_another_host());
                self.visit(move |core, _| readiness(core, may_explain))
            }
            ("GET", "/metrics") => {
                let page = self.page();
                // The page is encoded here, and not on the core's thread.
                self.ask(move |core, _| metrics(core, page)).map_or_else(busy, Page::into_response)
            }
            ("GET", "/founding") => {
                let identity = self.identity.clone();
                self.visit(move |core, _| founding::describe(core, identity))
            }
            ("POST", "/found") => match request.header(RUN_HEADER).and_then(|run| run.parse().ok()) {
                Some(run) if names_cluster => self.visit(move |core, now| founding::found(core, now, run)),
                _ => Response::text("403 Forbidden", "Only `waybill cluster init` can tell that a group is new."),
            },
            ("POST", "/vouch") if names_cluster && request.header(CONSENT_HEADER) == Some("true") => self.visit(vouch),
            ("POST", "/vouch") => {
                let risk = "Vouching for a disk that is not current can lose acknowledged writes.";
                let way = format!(
                    "To do it, name the cluster in a {CLUSTER_HEADER} header, and add `{CONSENT_HEADER}: true`."
                );
                Response::text("403 Forbidden", &format!("{risk} {way}"))
            }
            _ => Response::not_found(),
        }
    }

    fn page(&self) -> Page {
        let mut page = Page::new(&self.links);
        self.vitals.write(&mut page);
        page
    }

    fn visit(&self, ask: impl FnOnce(&mut Core, Now) -> Response + Send + 'static) -> Response {
        self.ask(ask).unwrap_or_else(busy)
    }

    fn ask<T: Send + 'static>(&self, ask: impl FnOnce(&mut Core, Now) -> T + Send + 'static) -> Option<T> {
        let (reply, answer) = mpsc::channel();
        self.mailbox.post(Mail::Visit(Box::new(move |core, now| drop(reply.send(ask(core, now))))));
        answer.recv_timeout(PATIENCE).ok()
    }
}

fn busy() -> Response {
    Response::text("503 Service Unavailable", "The node is busy, and will act on this later.")
}

fn vouch(core: &mut Core, now: Now) -> Response {
    if !core.vouch(now) {
        let why = "This node is not waiting to prove its disk, nor the last member that has one; or it is empty and has \
                   yet to hear from a member with data";
        return Response::text("409 Conflict", &format!("{why}, so nothing was done."));
    }
    tracing::warn!("an operator has vouched for this disk");
    Response::text("200 OK", "The node now trusts its disk.")
}

/// The reason is for those who may read `/status`, since it can quote an error of the store's.
fn readiness(core: &Core, may_explain: bool) -> Response {
    let status = summary(core.status());
    match status.waiting_for.as_ref().filter(|_| !status.is_ready()) {
        None => Response::text("200 OK", status.state.name()),
        Some(_) if !may_explain => Response::text("503 Service Unavailable", status.state.name()),
        Some(need) => Response::text("503 Service Unavailable", &format!("waiting for {need}")),
    }
}

pub(super) fn summary(status: waybill_node::NodeStatus) -> NodeStatus {
    let waybill_node::NodeStatus { replica, prepared, relayed_links, shard, .. } = status;
    let is_out_of_reach = relayed_links > 0 && replica.state == State::Primary;
    NodeStatus {
        state: match replica.state {
            State::Primary => NodeState::Primary,
            State::Secondary => NodeState::Secondary,
            State::Recovering => NodeState::Recovering,
        },
        term: replica.term.0,
        prepared: prepared as u64,
        rolled_back_ops: replica.counters.rolled_back_ops,
        resyncs: replica.counters.resyncs,
        waiting_for: replica
            .waiting_for
            .or_else(|| is_out_of_reach.then(|| "routers, some of which reach it only through a secondary".into())),
        progress: replica.progress,
        members: replica.members,
        elections: replica.counters.elections,
        majority_committed: replica.majority_committed.0,
        applied: replica.applied.0,
        lag_entries: replica.lag_entries,
        log_base: replica.log_base.0,
        log_bytes: replica.log_bytes,
        disk_full: replica.disk_full,
        refuses_writes: replica.refuses_writes,
        stopped: shard.is_some_and(|shard| shard.is_stopped),
        fallen_behind: replica.fallen_behind,
        relayed_links: relayed_links as u64,
    }
}

fn metrics(core: &Core, mut page: Page) -> Page {
    let status = core.status();
    let replica = &status.replica;
    page.gauge("group_members", "How many members its group has", replica.members.len() as u64);
    page.gauge("term", "The latest term", replica.term.0);
    page.gauge("applied_index", "The last log entry in the store", replica.applied.0);
    page.gauge("lag_entries", "Entries not applied here, or that the slowest secondary lacks", replica.lag_entries);
    page.gauge("log_bytes", "The size of the log", replica.log_bytes);
    page.gauge("prepared_transactions", "Prepared, with no outcome here yet", status.prepared as u64);
    page.gauge("open_transactions", "Not yet prepared or committed", status.open as u64);
    page.gauge("relayed_links", "Routers' threads that reach it only through a peer", status.relayed_links as u64);
    let shard = status.shard.clone().unwrap_or_default();
    page.gauge("kept_outcomes", "Commits that other groups have yet to finish", shard.outcomes as u64);
    page.gauge("locks", "Locks that are held or waited for", shard.locks as u64);
    page.gauge("waiting_requests", "Requests that wait for a lock or a turn", shard.waiting as u64);
    page.gauge("unreplicated_bytes", "Rows that wait for a majority", shard.overlay_bytes as u64);
    page.gauge("change_bytes", "Changes kept for change streams", shard.change_bytes);
    let left = replica.resync.map_or(0, |resync| resync.total_bytes.saturating_sub(resync.done_bytes));
    page.gauge("resync_remaining_bytes", "What a resync has yet to copy", left);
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
    for (name, count) in serde_json::json!(shard.counters).as_object().into_iter().flatten() {
        let help = format!("Since this member became primary: {}", name.replace('_', " "));
        page.counter(name, &help, count.as_u64().unwrap_or_default());
    }
    write_health(&summary(status), &mut page);
    page
}

/// What `/status` says of a member's health, for alerts.
fn write_health(status: &NodeStatus, page: &mut Page) {
    page.gauge("primary", "1 on a primary", (status.state == NodeState::Primary).into());
    page.gauge("recovering", "1 until this member has caught up", (status.state == NodeState::Recovering).into());
    page.gauge(
        "fallen_behind",
        "1 on a secondary that has since been cut off or left behind",
        status.fallen_behind.into(),
    );
    page.gauge("disk_full", "1 while writes are refused for lack of space", status.disk_full.into());
}
