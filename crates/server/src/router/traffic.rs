//! How many commands a router serves, and how fast: in all for Prometheus, and by the second for the console.
//!
//! Each worker keeps a tally of its own, whose lock it takes once a turn and others take about once a second.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use hdrhistogram::Histogram;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use rustc_hash::FxHashMap;
use serde::Serialize;
use waybill_wire::{Finished, Frontend, Outcome};

use super::slow_log::SlowLog;
use crate::metrics::Page;
use crate::process::Clocks;

const SECONDS_KEPT: usize = 180;
const MICROS_MAX: u64 = 600_000_000;
const BUCKETS_MICROS: [u64; 15] = [
    250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000, 10_000_000,
    30_000_000,
];

pub(super) struct Traffic {
    books: Mutex<Books>,
    pub slow_log: SlowLog,
}

/// One worker's end.
pub(super) struct Meter {
    traffic: Arc<Traffic>,
    tallies: Tallies,
    finished: Vec<Finished>,
}

#[derive(Clone, Serialize)]
pub(super) struct Second {
    pub unix_ms: u64,
    pub reads: Rate,
    pub writes: Rate,
    pub commits: Rate,
    pub failures_per_s: f64,
}

#[derive(Clone, Serialize)]
pub(super) struct Rate {
    per_s: f64,
    p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

type Tallies = Arc<Mutex<FxHashMap<&'static str, Tally>>>;

struct Books {
    workers: Vec<Tallies>,
    totals: BTreeMap<&'static str, Total>,
    /// Reads, writes and commits since `second_began`.
    second: [Histogram<u64>; 3],
    second_failures: u64,
    second_began: Instant,
    history: VecDeque<Second>,
}

struct Tally {
    micros: Histogram<u64>,
    sum_micros: u64,
    failures: u64,
}

#[derive(Clone, Debug, Default)]
struct Total {
    /// The last is for those beyond every bound.
    buckets: [u64; BUCKETS_MICROS.len() + 1],
    sum_micros: u64,
    failures: u64,
}

impl Traffic {
    pub(super) fn start() -> std::io::Result<Arc<Self>> {
        let books = Books {
            workers: Vec::new(),
            totals: BTreeMap::new(),
            second: [histogram(), histogram(), histogram()],
            second_failures: 0,
            second_began: Instant::now(),
            history: VecDeque::new(),
        };
        let traffic = Arc::new(Self { books: Mutex::new(books), slow_log: SlowLog::default() });
        let sampled = traffic.clone();
        crate::process::spawn("traffic", move || {
            loop {
                std::thread::sleep(Duration::from_secs(1));
                lock(&sampled.books).close_second();
                sampled.slow_log.close_second();
            }
        })?;
        Ok(traffic)
    }

    pub(super) fn meter(self: &Arc<Self>) -> Meter {
        let tallies = Tallies::default();
        lock(&self.books).workers.push(tallies.clone());
        Meter { traffic: self.clone(), tallies, finished: Vec::new() }
    }

    /// Oldest first.
    pub(super) fn history(&self) -> Vec<Second> {
        lock(&self.books).history.iter().cloned().collect()
    }

    pub(super) fn write(&self, page: &mut Page) {
        let mut books = lock(&self.books);
        books.gather();
        let failures = Family::<[(&str, &str); 1], Counter>::default();
        for (&name, total) in &books.totals {
            failures.get_or_create(&[("command", name)]).inc_by(total.failures);
        }
        page.add("command_seconds", "From reading a command to writing its reply", Durations(books.totals.clone()));
        page.add("command_failures", "Commands answered with ok: 0, or whose client stopped waiting", failures);
        page.counter("slow_commands", "Commands that took slow_command_ms or more", self.slow_log.count());
    }
}

impl Meter {
    /// Call it once a turn, after the replies have been written.
    pub(super) fn record(&mut self, frontend: &mut Frontend, clocks: Clocks) {
        let Some(now) = frontend.collect_finished(&mut self.finished, || clocks.elapsed()) else { return };
        let mut tallies = lock(&self.tallies);
        for command in self.finished.drain(..) {
            let took = now - command.started;
            let new = || Tally { micros: histogram(), sum_micros: 0, failures: 0 };
            let tally = tallies.entry(command.outline().name()).or_insert_with(new);
            tally.micros.saturating_record(took.as_micros() as u64);
            tally.sum_micros += took.as_micros() as u64;
            tally.failures += u64::from(command.outcome != Outcome::Succeeded);
            self.traffic.slow_log.consider(&command, took);
        }
    }
}

impl Books {
    fn gather(&mut self) {
        for worker in &self.workers {
            for (&name, tally) in lock(worker).iter_mut().filter(|(_, tally)| !tally.micros.is_empty()) {
                let total = self.totals.entry(name).or_default();
                let mut class = class_of(name).map(|class| &mut self.second[class]);
                for step in tally.micros.iter_recorded() {
                    let (micros, count) = (step.value_iterated_to(), step.count_at_value());
                    total.buckets[BUCKETS_MICROS.partition_point(|&bound| bound < micros)] += count;
                    class.iter_mut().for_each(|class| class.saturating_record_n(micros, count));
                }
                tally.micros.reset();
                total.sum_micros += std::mem::take(&mut tally.sum_micros);
                total.failures += tally.failures;
                self.second_failures += std::mem::take(&mut tally.failures);
            }
        }
    }

    fn close_second(&mut self) {
        self.gather();
        let span = std::mem::replace(&mut self.second_began, Instant::now()).elapsed().as_secs_f64();
        let [reads, writes, commits] = self.second.each_mut().map(|micros| {
            let at = |quantile| (!micros.is_empty()).then(|| micros.value_at_quantile(quantile) as f64 / 1e3);
            let rate = Rate { per_s: (micros.len() as f64 / span).round(), p50_ms: at(0.5), p99_ms: at(0.99) };
            micros.reset();
            rate
        });
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let failures_per_s = (std::mem::take(&mut self.second_failures) as f64 / span).round();
        if self.history.len() == SECONDS_KEPT {
            self.history.pop_front();
        }
        self.history.push_back(Second { unix_ms, reads, writes, commits, failures_per_s });
    }
}

/// A place in `Books::second`.
fn class_of(command: &str) -> Option<usize> {
    match command {
        "find" | "getMore" | "aggregate" | "count" | "distinct" => Some(0),
        "insert" | "update" | "delete" | "findAndModify" | "bulkWrite" => Some(1),
        "commitTransaction" => Some(2),
        _ => None,
    }
}

#[derive(Debug)]
struct Durations(BTreeMap<&'static str, Total>);

impl EncodeMetric for Durations {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        for (&name, total) in &self.0 {
            let bounds = BUCKETS_MICROS.iter().map(|&micros| micros as f64 / 1e6).chain([f64::INFINITY]);
            let buckets: Vec<_> = bounds.zip(total.buckets).collect();
            let (sum, count) = (total.sum_micros as f64 / 1e6, total.buckets.iter().sum());
            encoder.encode_family(&[("command", name)])?.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new_with_max(MICROS_MAX, 2).expect("the bounds are sound")
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
