//! What happened to each operation, kept by the thread that ran it.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, Violations};
use crate::job::Operation;
use crate::job::placement::Groups;

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    /// The latency given to work that failed or never started, so that it counts as late.
    timeout: Duration,
    /// By the second in which operations ended. Acknowledgements after the end of the run are left out.
    pub(crate) seconds: Vec<Second>,
    /// Each move is kept, so that percentiles can be taken afterwards over any time and any groups.
    pub(crate) moves: Vec<MoveSample>,
    pub(crate) latencies: BTreeMap<Operation, Latencies>,
    pub(crate) busiest_item: Latencies,
    pub(crate) move_retries: u64,
    pub(crate) move_attempts_max: u32,
    pub(crate) errors: BTreeMap<String, ErrorCount>,
    pub(crate) violations: Violations,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Latencies {
    #[serde(with = "counts")]
    microseconds: Histogram<u64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    pub(crate) writes: u64,
    pub(crate) moves: u64,
    pub(crate) reads: u64,
    pub(crate) failures: u64,
    pub(crate) waited_for_client: u64,
    pub(crate) waited_for_connection: u64,
    /// When the last operation that was due in this second ended.
    pub(crate) cleared_at: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MoveSample {
    pub(crate) due_ms: u32,
    pub(crate) latency_us: u32,
    pub(crate) groups: Groups,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorCount {
    pub count: u64,
    pub example: String,
}

pub(crate) struct Finished {
    pub(crate) operation: Operation,
    pub(crate) due: Duration,
    pub(crate) at: Duration,
    pub(crate) ending: Ending,
    pub(crate) details: Details,
}

#[derive(Default)]
pub(crate) struct Details {
    pub(crate) groups: Groups,
    /// Of a move.
    pub(crate) attempts: u32,
    pub(crate) is_of_busiest_item: bool,
}

pub(crate) enum Ending {
    Acknowledged,
    Failed(Failure),
    NeverStarted,
}

impl Record {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            seconds: Vec::new(),
            moves: Vec::new(),
            latencies: BTreeMap::new(),
            busiest_item: Latencies::default(),
            move_retries: 0,
            move_attempts_max: 0,
            errors: BTreeMap::new(),
            violations: Violations::default(),
        }
    }

    pub(crate) fn add(&mut self, finished: Finished, run_end: Duration) {
        let Finished { operation, due, at, ending, details: Details { groups, attempts, is_of_busiest_item } } =
            finished;
        let mut latency = at.saturating_sub(due);
        if !matches!(ending, Ending::Acknowledged) {
            latency = latency.max(self.timeout);
        }
        let latency_us = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        self.latencies.entry(operation).or_default().microseconds += u64::from(latency_us);
        if is_of_busiest_item {
            self.busiest_item.microseconds += u64::from(latency_us);
        }
        if operation == Operation::Move {
            self.moves.push(MoveSample { due_ms: due.as_millis() as u32, latency_us, groups });
            self.move_retries += u64::from(attempts.saturating_sub(1));
            self.move_attempts_max = self.move_attempts_max.max(attempts);
        }
        let cleared_at = &mut self.second(due).cleared_at;
        *cleared_at = at.max(*cleared_at);

        match ending {
            Ending::Acknowledged if at >= run_end => {}
            Ending::Acknowledged => {
                let second = self.second(at);
                *(if operation.is_read() { &mut second.reads } else { &mut second.writes }) += 1;
                second.moves += u64::from(operation == Operation::Move);
            }
            Ending::Failed(Failure::Wrong(violation)) => self.violations.add(violation),
            Ending::Failed(Failure::Error(error)) => self.add_error(at, error.cause(), &error),
            Ending::NeverStarted => self.add_error(at, "never started".to_owned(), &"the backlog outlasted the run"),
        }
    }

    fn add_error(&mut self, at: Duration, cause: String, example: &dyn ToString) {
        self.second(at).failures += 1;
        self.errors.entry(cause).or_insert_with(|| ErrorCount { count: 0, example: example.to_string() }).count += 1;
    }

    pub(crate) fn second(&mut self, time: Duration) -> &mut Second {
        let index = time.as_secs() as usize;
        if index >= self.seconds.len() {
            self.seconds.resize(index + 1, Second::default());
        }
        &mut self.seconds[index]
    }

    pub(crate) fn latencies_of(&self, wanted: impl Fn(Operation) -> bool) -> Latencies {
        let mut all = Latencies::default();
        for (_, latencies) in self.latencies.iter().filter(|(operation, _)| wanted(**operation)) {
            all.microseconds += &latencies.microseconds;
        }
        all
    }

    pub(crate) fn merge(&mut self, other: Record) {
        for (index, second) in other.seconds.iter().enumerate() {
            self.second(Duration::from_secs(index as u64)).merge(second);
        }
        self.moves.extend(other.moves);
        for (operation, latencies) in other.latencies {
            self.latencies.entry(operation).or_default().microseconds += latencies.microseconds;
        }
        self.busiest_item.microseconds += other.busiest_item.microseconds;
        self.move_retries += other.move_retries;
        self.move_attempts_max = self.move_attempts_max.max(other.move_attempts_max);
        for (cause, error) in other.errors {
            self.errors.entry(cause).and_modify(|known| known.count += error.count).or_insert(error);
        }
        self.violations.merge(other.violations);
    }
}

impl Second {
    pub(crate) fn merge(&mut self, other: &Second) {
        self.writes += other.writes;
        self.moves += other.moves;
        self.reads += other.reads;
        self.failures += other.failures;
        self.waited_for_client += other.waited_for_client;
        self.waited_for_connection += other.waited_for_connection;
        self.cleared_at = self.cleared_at.max(other.cleared_at);
    }
}

impl Latencies {
    pub(crate) fn count(&self) -> u64 {
        self.microseconds.len()
    }

    pub(crate) fn percentile_ms(&self, fraction: f64) -> f64 {
        self.microseconds.value_at_quantile(fraction) as f64 / 1000.0
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self { microseconds: histogram() }
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new(3).expect("3 significant figures are allowed")
}

/// A histogram travels as its values and their counts.
mod counts {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;

    pub(super) fn serialize<S: Serializer>(histogram: &Histogram<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        let counts = histogram.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
        counts.collect::<Vec<_>>().serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Histogram<u64>, D::Error> {
        let mut histogram = histogram();
        for (value, count) in Vec::deserialize(deserializer)? {
            histogram.record_n(value, count).map_err(D::Error::custom)?;
        }
        Ok(histogram)
    }
}

/// The latency in milliseconds that `fraction` of the moves were within, if there were any.
pub(crate) fn percentile_ms<'a>(moves: impl IntoIterator<Item = &'a MoveSample>, fraction: f64) -> Option<f64> {
    let mut latencies: Vec<_> = moves.into_iter().map(|sample| sample.latency_us).collect();
    let rank = ((latencies.len() as f64 * fraction).ceil() as usize).checked_sub(1)?;
    Some(f64::from(*latencies.select_nth_unstable(rank).1) / 1000.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: Duration = Duration::from_secs(10);

    fn finished(due_ms: u64, at_ms: u64, ending: Ending) -> Finished {
        let (due, at) = (Duration::from_millis(due_ms), Duration::from_millis(at_ms));
        Finished { operation: Operation::Move, due, at, ending, details: Details::default() }
    }

    #[test]
    fn work_that_fails_quickly_or_never_starts_counts_as_late() {
        let mut record = Record::new(Duration::from_secs(120));
        (0..98).for_each(|i| record.add(finished(i, i + 2, Ending::Acknowledged), END));
        record.add(finished(0, 1, Ending::Failed(waybill_client::Error::NoServer.into())), END);
        record.add(finished(0, 1, Ending::NeverStarted), END);
        assert_eq!(percentile_ms(&record.moves, 0.98), Some(2.0));
        assert_eq!(percentile_ms(&record.moves, 0.99), Some(120_000.0));
        assert_eq!((record.seconds[0].writes, record.seconds[0].failures), (98, 2));
    }

    #[test]
    fn an_answer_after_the_end_adds_to_latency_but_not_throughput() {
        let mut record = Record::new(Duration::from_secs(120));
        record.add(finished(9_000, 12_000, Ending::Acknowledged), END);
        assert_eq!(percentile_ms(&record.moves, 0.5), Some(3000.0));
        assert!(record.seconds.iter().all(|second| second.writes == 0));
    }
}
