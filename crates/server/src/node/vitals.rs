//! The metrics of a node that its core cannot know: its name, and how its disk and its thread are doing.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use rustix::time::{ClockId, clock_gettime};
use waybill_node::ProcessorUse;
use waybill_rocks::SetAside;

use crate::config::NodeConfig;
use crate::control::Control;
use crate::metrics::Page;

#[derive(Clone)]
pub(super) struct Vitals {
    identity: Vec<(&'static str, String)>,
    data_dir: PathBuf,
    control: Arc<Control>,
    pub log_write_seconds: Histogram,
}

impl Vitals {
    pub(super) fn new(config: &NodeConfig, control: Arc<Control>) -> Self {
        let (group, member) = (config.group.to_string(), config.member.to_string());
        Self {
            identity: vec![("cluster", config.cluster.clone()), ("group", group), ("member", member)],
            data_dir: config.data_dir.clone(),
            control,
            log_write_seconds: Histogram::new(exponential_buckets(0.000_25, 2.0, 15)),
        }
    }

    pub(super) fn write(&self, page: &mut Page) {
        page.identity("node", self.identity.clone());
        page.add("log_write_seconds", "Time to write and sync a batch of entries", self.log_write_seconds.clone());
        if let Ok(kept) = SetAside::list(&self.data_dir.join("store")) {
            page.gauge("given_up_histories", "Sets of writes kept for an operator to read", kept.len() as u64);
        }
        if let Some((free, size)) = disk_space(&self.data_dir) {
            page.gauge("disk_free_bytes", "Room on the data's disk", free);
            page.gauge("disk_size_bytes", "The size of that disk", size);
        }
        self.control.write_metrics(page);
    }
}

/// The bytes that are free, and in all.
pub(super) fn disk_space(path: &Path) -> Option<(u64, u64)> {
    let disk = rustix::fs::statvfs(path).ok()?;
    Some((disk.f_bavail.saturating_mul(disk.f_frsize), disk.f_blocks.saturating_mul(disk.f_frsize)))
}

/// The processor time that the calling thread has used.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// How much of a processor the calling thread is using, and how long it waits for one.
pub(super) struct ProcessorShare {
    since: Instant,
    used: Duration,
    queued: Duration,
    slices: u64,
}

impl ProcessorShare {
    pub(super) fn start() -> Self {
        // A kernel that does not count these shows no waits.
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let count = |place| counts.split_whitespace().nth(place).and_then(|count| count.parse().ok()).unwrap_or(0);
        Self { since: Instant::now(), used: thread_time(), queued: Duration::from_nanos(count(1)), slices: count(2) }
    }

    /// Since the last call.
    pub(super) fn measure(&mut self) -> ProcessorUse {
        let last = std::mem::replace(self, Self::start());
        let share = |time: Duration| time.div_duration_f64(self.since - last.since);
        let queued = self.queued.saturating_sub(last.queued);
        ProcessorUse {
            running: share(self.used.saturating_sub(last.used)),
            queued: share(queued),
            wait: queued.div_f64(self.slices.saturating_sub(last.slices).max(1) as f64),
        }
    }
}
