//! A router's HTTP endpoint: `GET /status` and `GET /metrics`.

use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};
use waybill_router::Router;

use crate::http::{Request, Response};
use crate::metrics::{LinkMetrics, Page};

/// A router's `/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouterStatus {
    pub connections: i64,
    pub open_transactions: u64,
}

pub(super) struct Admin {
    pub router: Router,
    pub links: LinkMetrics,
    /// Of each worker.
    pub connections: Vec<Gauge>,
}

impl Admin {
    pub(super) fn respond(&self, request: &Request<'_>) -> Response {
        let connections = self.connections.iter().map(Gauge::get).sum();
        let stats = self.router.stats();
        match (request.method, request.path) {
            ("GET", "/status") => {
                Response::json(&RouterStatus { connections, open_transactions: stats.open_transactions })
            }
            ("GET", "/metrics") => {
                let mut page = Page::new(&self.links);
                page.gauge("connections", "Connected clients", connections as u64);
                page.gauge("sessions", "Sessions that this router remembers", stats.sessions);
                page.gauge("open_transactions", "Transactions that have not ended", stats.open_transactions);
                page.gauge("open_cursors", "Cursors with more to return", stats.open_cursors);
                page.counter("transactions_committed", "Transactions committed", stats.transactions_committed);
                page.counter("transactions_aborted", "Transactions aborted", stats.transactions_aborted);
                page.counter("snapshots_advanced", "Conflicts spared by moving a snapshot", stats.snapshots_advanced);
                page.counter("doubts_settled", "Transactions settled at a primary's request", stats.doubts_settled);
                page.into_response()
            }
            _ => Response::not_found(),
        }
    }
}
