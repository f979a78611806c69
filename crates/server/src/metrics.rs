//! `/metrics`. The cores keep plain counts, so each request builds a registry from one look at them.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::http::Response;

#[derive(Clone, Default)]
pub(crate) struct LinkMetrics {
    pub open: Gauge,
    pub dropped_messages: Counter,
}

pub(crate) struct Page(Registry);

impl Page {
    pub(crate) fn new(links: &LinkMetrics) -> Self {
        let mut registry = Registry::with_prefix("waybill");
        registry.register("links", "Open links to other processes of the cluster", links.open.clone());
        registry.register("dropped_messages", "Messages dropped at a full link", links.dropped_messages.clone());
        Self(registry)
    }

    pub(crate) fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value as i64));
    }

    pub(crate) fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    pub(crate) fn into_response(self) -> Response {
        let mut body = String::new();
        encode(&mut body, &self.0).expect("writing to memory cannot fail");
        Response { status: "200 OK", content_type: "application/openmetrics-text; version=1.0.0; charset=utf-8", body }
    }
}
