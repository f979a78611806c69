//! A router's HTTP endpoint: `GET /status`, `/metrics`, `/health` and `/ready`, and the console.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use serde::{Deserialize, Serialize};
use waybill_router::{Reach, Router};

use super::Workers;
use super::audit::AuditLog;
use super::console::Console;
use super::visits::{Mail, visit};
use crate::http::{Request, Response};
use crate::mailbox::Mailbox;
use crate::metrics::{LinkMetrics, Page};

const PATIENCE: Duration = Duration::from_secs(3);
/// A busy thread must not make the router look unreachable.
const STATUS_PATIENCE: Duration = Duration::from_millis(200);

/// A router's `/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouterStatus {
    pub connections: i64,
    pub open_transactions: u64,
    /// It reaches no primary, nor a majority of any group's members.
    #[serde(default)]
    pub cut_off: bool,
    /// It refuses every command, since it lacks `auth` and its cluster has logins.
    #[serde(default)]
    pub lacks_auth: bool,
    /// By name, the groups that it sends nothing although their nodes answer, and why.
    #[serde(default)]
    pub refusals: BTreeMap<String, String>,
    /// The value in force, which may have been changed live.
    pub drain_s: Option<u64>,
    #[serde(default)]
    pub cluster: String,
    /// How many it knows, with the catalog's; or 0 if it was too busy to say.
    #[serde(default)]
    pub groups: usize,
}

pub(super) struct Admin {
    pub router: Router,
    pub service: waybill_wire::Service,
    pub links: LinkMetrics,
    pub workers: Workers,
    pub console: Console,
    pub audit: Arc<AuditLog>,
}

impl Admin {
    pub(super) fn respond(&self, request: &Request<'_>) -> Response {
        let connections = self.workers.connections.get();
        let stats = self.router.stats();
        match (request.method, request.path) {
            (_, "/status" | "/metrics") if !request.is_monitor => Response::not_a_monitor(),
            ("GET", "/status") => {
                let found = visit(&self.console.worker, STATUS_PATIENCE, |worker, _, answer| {
                    let Reach { is_cut_off, groups, .. } = worker.reach_now();
                    _ = answer.send((is_cut_off, groups, worker.check_logins().is_err(), worker.refusals()));
                });
                let (cut_off, groups, lacks_auth, refusals) = found.unwrap_or_default();
                Response::json(&RouterStatus {
                    connections,
                    open_transactions: stats.open_transactions,
                    cut_off,
                    lacks_auth,
                    refusals,
                    drain_s: Some(self.console.control.obeyed().settings.drain_s),
                    cluster: self.console.cluster.clone(),
                    groups,
                })
            }
            ("GET", "/metrics") => {
                let mut page = Page::new(&self.links);
                page.gauge("connections", "Connected clients", connections as u64);
                page.gauge(
                    "threads_started",
                    "Threads that it has needed, of router_threads",
                    self.workers.loads.started() as u64,
                );
                page.counter(
                    "connections_moved",
                    "Clients passed from one thread to another",
                    self.workers.moves.get(),
                );
                page.counter("node_requests", "Messages to nodes, apart from pings", self.workers.node_requests.get());
                page.gauge("sessions", "Sessions that this router remembers", stats.sessions);
                page.gauge("open_transactions", "Transactions that have not ended", stats.open_transactions);
                page.gauge("open_cursors", "Cursors with more to return", stats.open_cursors);
                page.gauge("query_memory_bytes", "Held by queries, cursors and unsent results", stats.query_bytes);
                page.gauge("query_memory_waiters", "Reads that wait for it", self.router.memory_waiters() as u64);
                page.gauge("cached_routes", "Collections whose routes it holds", stats.cached_routes);
                page.counter("transactions_committed", "Transactions committed", stats.transactions_committed);
                page.counter("transactions_aborted", "Transactions aborted", stats.transactions_aborted);
                page.counter("snapshots_advanced", "Conflicts spared by moving a snapshot", stats.snapshots_advanced);
                page.counter("reruns_held", "Reruns that waited for others to end", stats.reruns_held);
                super::gate::write_metrics(&self.router.gate_status(), &mut page);
                page.counter("doubts_settled", "Transactions settled at a primary's request", stats.doubts_settled);
                page.counter("background_failures", "Times that work for no client failed", stats.background_failures);
                page.counter(
                    "broken_unique_indexes",
                    "Found to have duplicates after a vouching",
                    stats.broken_unique_indexes,
                );
                page.counter("global_entries_posted", "Entries written to global indexes", stats.entries_posted);
                page.counter("reads_narrowed", "Reads that a global index sent to few groups", stats.reads_narrowed);
                page.counter("reads_not_narrowed", "Reads that tried one, then asked all", stats.reads_not_narrowed);
                page.counter("pages_read_again", "Pages read too early for other groups'", stats.pages_read_again);
                page.counter("backup_pages", "Pages of long reads that a secondary served", stats.backup_pages);
                page.counter(
                    "backup_fallbacks",
                    "Pages meant for a secondary that went to the primary",
                    stats.backup_fallbacks,
                );
                page.gauge("change_streams", "Change streams that are open", stats.change_streams);
                page.counter("change_events", "Events sent to change streams", stats.change_events_sent);
                page.gauge(
                    "change_lag_seconds",
                    "How far its change streams are held back by some group",
                    stats.change_lag.as_secs(),
                );
                if let Some(Reach { groups, groups_without_primary: lost, groups_relayed, .. }) =
                    reach(&self.console.worker)
                {
                    page.gauge("groups", "Groups that this router knows, with the catalog's", groups as u64);
                    page.gauge("groups_without_primary", "Those in which no primary answers it", lost as u64);
                    page.gauge(
                        "groups_relayed",
                        "Those whose primary it reaches through a secondary",
                        groups_relayed as u64,
                    );
                }
                let refused = Family::<[(&str, String); 1], Counter>::default();
                for (feature, count) in self.service.refused_features() {
                    refused.get_or_create(&[("feature", feature)]).inc_by(count);
                }
                page.add("refused_features", "Requests for what MongoDB has and Waybill lacks", refused);
                page.identity("router", vec![("cluster", self.console.cluster.clone())]);
                self.console.traffic.write(&mut page);
                self.audit.write_metrics(&mut page);
                self.console.control.write_metrics(&mut page);
                let backup = self.console.history.last_backup_unix_ms().unwrap_or(0) as u64 / 1000;
                page.gauge("last_backup_timestamp_seconds", "The time that the last backup is of; 0 if none", backup);
                let archived = self.console.history.archived_unix_ms().unwrap_or(0) as u64 / 1000;
                page.gauge(
                    "archived_timestamp_seconds",
                    "The latest time that an archive can restore; 0 if none",
                    archived,
                );
                let lag = prometheus_client::metrics::gauge::ConstGauge::new(
                    self.console.history.standby_lag().unwrap_or_default().as_secs_f64(),
                );
                page.add("standby_lag_seconds", "How far a standby is behind its source; 0 if this is none", lag);
                page.into_response()
            }
            ("GET", "/health" | "/healthz") if self.workers.started().iter().all(|worker| reach(worker).is_some()) => {
                Response::text("200 OK", "alive")
            }
            ("GET", "/health" | "/healthz") => Response::text("503 Service Unavailable", "a worker thread is stuck"),
            ("GET", "/ready" | "/readyz") if self.service.is_leaving() => {
                Response::text("503 Service Unavailable", "it is draining its clients, and will then stop")
            }
            ("GET", "/ready" | "/readyz") if lacks_auth(&self.console.worker) => {
                Response::text("503 Service Unavailable", "it lacks auth=true, and its cluster has logins")
            }
            ("GET", "/ready" | "/readyz") => match reach(&self.console.worker) {
                // One group's election is the same through every router, and must not take them all out of service.
                Some(Reach { groups, groups_without_primary: lost, .. }) if 2 * lost <= groups => {
                    Response::text("200 OK", "ready")
                }
                _ => Response::text("503 Service Unavailable", "most groups have no primary that this router reaches"),
            },
            _ => self.console.respond(request),
        }
    }
}

fn lacks_auth(worker: &Mailbox<Mail>) -> bool {
    visit(worker, STATUS_PATIENCE, |worker, _, answer| _ = answer.send(worker.check_logins().is_err())) == Some(true)
}

fn reach(worker: &Mailbox<Mail>) -> Option<Reach> {
    visit(worker, PATIENCE, |worker, _, answer| _ = answer.send(worker.reach_now()))
}
