//! `/metrics`. The cores keep plain counts, so each request builds a registry from one look at them.

use procfs::{WithCurrentSystemInfo, process::Process};
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::{Metric, Registry};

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
        registry.register(
            "dropped_messages",
            "Entries and relayed messages dropped at a full link",
            links.dropped_messages.clone(),
        );
        Self(registry)
    }

    pub(crate) fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value as i64));
    }

    pub(crate) fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// `waybill_<kind>_info`, which queries join on to tell whose the other series are.
    pub(crate) fn identity(&mut self, kind: &str, mut labels: Vec<(&'static str, String)>) {
        labels.push(("version", env!("CARGO_PKG_VERSION").to_owned()));
        self.0.register(kind, "What this process is", Info::new(labels));
    }

    pub(crate) fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        self.0.register(name, help, metric);
    }

    pub(crate) fn into_response(self) -> Response {
        let mut body = String::new();
        for registry in [&self.0, &process_metrics().unwrap_or_default()] {
            encode_registry(&mut body, registry).expect("writing to memory cannot fail");
        }
        encode_eof(&mut body).expect("writing to memory cannot fail");
        Response::ok("application/openmetrics-text; version=1.0.0; charset=utf-8", body)
    }
}

/// Under the names that Prometheus's own clients use.
fn process_metrics() -> procfs::ProcResult<Registry> {
    let process = Process::myself()?;
    let (stat, ticks) = (process.stat()?, procfs::ticks_per_second() as f64);
    let descriptors_max = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let mut registry = Registry::with_prefix("process");
    registry.register(
        "cpu_seconds",
        "User and system time",
        ConstCounter::new((stat.utime + stat.stime) as f64 / ticks),
    );
    let gauges = [
        ("resident_memory_bytes", "Memory in use", stat.rss_bytes().get() as f64),
        ("start_time_seconds", "When it started", procfs::boot_time_secs()? as f64 + stat.starttime as f64 / ticks),
        ("open_fds", "Open files and sockets", process.fd_count()? as f64),
        ("max_fds", "The limit on those", descriptors_max as f64),
        ("threads", "Threads", stat.num_threads as f64),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    Ok(registry)
}
