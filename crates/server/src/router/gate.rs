//! The gate's lines, as the metrics and the console show them.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use serde_json::{Value, json};
use waybill_router::{Bottleneck, GateStatus};

use crate::metrics::Page;

type Labels = [(&'static str, String); 2];

pub(super) fn write_metrics(status: &GateStatus, page: &mut Page) {
    let (waiting, waits) = (Family::<Labels, Gauge>::default(), Family::<Labels, Gauge<f64, AtomicU64>>::default());
    let places = Family::<Labels, Gauge>::default();
    // These two are always there, so that a query of an idle router gives zero and not nothing.
    let idle = [Bottleneck::Router, Bottleneck::Network].map(|bottleneck| (bottleneck, Default::default()));
    for (bottleneck, line) in idle.into_iter().chain(status.lines.clone()) {
        let labels = [("cause", bottleneck.cause().to_owned()), ("group", bottleneck.group_name().unwrap_or_default())];
        waiting.get_or_create(&labels).set(line.waiting as i64);
        places.get_or_create(&labels).set(line.places as i64);
        waits.get_or_create(&labels).set(line.wait.as_secs_f64());
    }
    page.add("gate_waiting", "Commands in line, by what is full: router, network, group or document", waiting);
    page.add("gate_wait_seconds", "How long the next of those has waited", waits);
    page.add("gate_places", "How many commands may be under way for that cause, while there is a line", places);
    page.counter("gate_held", "Commands that have had to wait in line", status.held);
    page.add("gate_held_seconds", "The time for which they waited", ConstCounter::new(status.waited.as_secs_f64()));
    page.counter("gate_refused", "Those that got error 462", status.refused);
    page.counter("gate_dropped", "Those whose clients left, or whose time limits passed", status.dropped);
}

pub(super) fn to_json(status: &GateStatus) -> Value {
    let lines = status.lines.iter().map(|(bottleneck, line)| {
        let wait_ms = line.wait.as_millis() as u64;
        json!({ "cause": bottleneck.cause(), "group": bottleneck.group_name(), "waiting": line.waiting, "wait_ms": wait_ms })
    });
    lines.collect()
}
