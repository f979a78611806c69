//! From the threads' records to the report's figures.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::{BurstReport, Findings, GroupReport, MinuteReport, OperationReport, OutageReport, Report, SecondReport};
use crate::Args;
use crate::job::Operation;
use crate::record::{MoveSample, Record, Second, percentile_ms};
use crate::silence::{self, Silence};

const FAILOVER_WINDOW: Duration = Duration::from_secs(30);
const TARGET_P99_MS: f64 = 25.0;
/// A server that was already behind before the burst must not pass by staying there.
const RECOVERED_P99_MS_MAX: f64 = 100.0;

impl Report {
    pub(crate) fn new(args: &Args, database: &str, mut findings: Findings) -> Self {
        findings.record.moves.sort_unstable_by_key(|sample| sample.due_ms);
        let (groups, outages) = (groups(&findings), outages(&findings));
        let Findings { record, audit, server_cpu_s, generator_cpu_s, started_unix_ms, length, .. } = findings;
        let seconds = length.as_secs_f64().max(f64::EPSILON);
        let mut total = Second::default();
        record.seconds.iter().for_each(|second| total.merge(second));

        let txn_ms = |fraction| percentile_ms(&record.moves, fraction).unwrap_or(0.0);
        let writes = record.latencies_of(|operation| matches!(operation, Operation::Update | Operation::Insert));
        let reads = record.latencies_of(Operation::is_read);
        Self {
            workload: args.workload,
            wide: args.wide,
            reads_by_key: args.reads_by_key,
            database: database.to_owned(),
            seed: args.seed,
            docs: args.docs,
            rate: args.rate,
            generators: findings.generators,
            clients: findings.clients,
            threads: findings.threads,
            load_s: findings.load.as_secs_f64(),
            started_unix_ms,
            seconds,
            interrupted: length < args.length(),
            writes: total.writes,
            writes_per_s: total.writes as f64 / seconds,
            reads_per_s: total.reads as f64 / seconds,
            txn_per_s: total.moves as f64 / seconds,
            txn_p50_ms: txn_ms(0.5),
            txn_p99_ms: txn_ms(0.99),
            txn_p999_ms: txn_ms(0.999),
            txn_max_ms: txn_ms(1.0),
            txn_retries: record.move_retries,
            txn_attempts_max: record.move_attempts_max,
            txn_spread: findings.is_placement_known.then(|| spread(&record.moves)),
            write_p50_ms: writes.percentile_ms(0.5),
            write_p99_ms: writes.percentile_ms(0.99),
            read_p50_ms: reads.percentile_ms(0.5),
            read_p99_ms: reads.percentile_ms(0.99),
            operations: operations(&record),
            waited_for_client: total.waited_for_client,
            waited_for_connection: total.waited_for_connection,
            failures: total.failures,
            wrong_answers: record.violations.total() + audit.violations.total(),
            audit,
            server_cpu_s,
            writes_per_server_cpu_s: server_cpu_s.map(|cpu_s| total.writes as f64 / cpu_s),
            pids_exited: findings.pids_exited,
            generator_cpu_s,
            generator_cpu_us_per_write: generator_cpu_s * 1e6 / total.writes.max(1) as f64,
            longest_gap_ms: groups.iter().map(|group| group.longest_gap_ms).fold(0.0, f64::max),
            groups,
            outages,
            burst: args.burst_window().map(|window| burst(&record, window, started_unix_ms)),
            timeline: timeline(&record, length, started_unix_ms),
            minutes: minutes(&record.moves, length),
            errors: record.errors,
            violations: record.violations,
        }
    }
}

/// `moves` must be in the order in which they were due.
fn due_in(moves: &[MoveSample], window: Range<Duration>) -> &[MoveSample] {
    let position = |time: Duration| moves.partition_point(|sample| u128::from(sample.due_ms) < time.as_millis());
    &moves[position(window.start)..position(window.end)]
}

fn due_in_second(moves: &[MoveSample], second: u64) -> &[MoveSample] {
    due_in(moves, Duration::from_secs(second)..Duration::from_secs(second + 1))
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

fn operations(record: &Record) -> BTreeMap<&'static str, OperationReport> {
    let kinds = record.latencies.iter().map(|(operation, latencies)| (operation.name(), latencies));
    let reports = kinds.chain([("move_of_busiest_item", &record.busiest_item)]).map(|(name, latencies)| {
        let [p50_ms, p99_ms, p999_ms] = [0.5, 0.99, 0.999].map(|fraction| latencies.percentile_ms(fraction));
        (name, OperationReport { count: latencies.count(), p50_ms, p99_ms, p999_ms })
    });
    reports.collect()
}

fn spread(moves: &[MoveSample]) -> BTreeMap<usize, f64> {
    let mut counts = BTreeMap::<_, f64>::new();
    for groups in moves.iter().map(|sample| sample.groups.as_slice().len()).filter(|&groups| groups > 0) {
        *counts.entry(groups).or_default() += 1.0;
    }
    let total: f64 = counts.values().sum();
    counts.into_iter().map(|(groups, count)| (groups, count / total)).collect()
}

/// A move that never started has no groups, and so avoids them all.
fn p99_avoiding(moves: &[MoveSample], groups: &[u16]) -> Option<f64> {
    let avoids = |sample: &&MoveSample| !sample.groups.as_slice().iter().any(|group| groups.contains(group));
    percentile_ms(moves.iter().filter(avoids), 0.99)
}

fn groups(findings: &Findings) -> Vec<GroupReport> {
    let moves = if findings.groups.len() > 1 { &findings.record.moves[..] } else { &[] };
    let report = |(group, (name, silence)): (u16, &(String, Silence))| {
        let gap = &silence.longest;
        GroupReport {
            name: name.clone(),
            writes: silence.writes,
            longest_gap_ms: milliseconds(silence::length(gap)),
            gap_began_unix_ms: findings.started_unix_ms + gap.start.as_millis() as u64,
            txn_avoiding_p99_ms: p99_avoiding(moves, &[group]),
            txn_avoiding_p99_after_gap_ms: p99_avoiding(
                due_in(moves, gap.start..gap.start + FAILOVER_WINDOW),
                &[group],
            ),
        }
    };
    let mut groups: Vec<_> = (0..).zip(&findings.groups).map(report).collect();
    groups.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
    groups
}

fn outages(findings: &Findings) -> Vec<OutageReport> {
    let each = (0u16..).zip(&findings.groups);
    let mut gaps: Vec<_> = each.flat_map(|(group, (_, it))| it.outages.iter().map(move |gap| (gap, group))).collect();
    gaps.sort_by_key(|(gap, _)| gap.start);
    let mut outages: Vec<(Range<Duration>, Duration, Vec<u16>)> = Vec::new();
    for (gap, group) in gaps {
        if outages.last().is_none_or(|(span, ..)| span.end <= gap.start) {
            outages.push((gap.clone(), Duration::ZERO, Vec::new()));
        }
        let (span, longest, groups) = outages.last_mut().expect("one was just pushed");
        (span.end, *longest) = (span.end.max(gap.end), silence::length(gap).max(*longest));
        if !groups.contains(&group) {
            groups.push(group);
        }
    }
    let report = |(span, longest, groups): (Range<Duration>, Duration, Vec<u16>)| OutageReport {
        began_unix_ms: findings.started_unix_ms + span.start.as_millis() as u64,
        groups: groups.iter().map(|&group| findings.groups[usize::from(group)].0.clone()).collect(),
        longest_gap_ms: milliseconds(longest),
        txn_avoiding_p99_ms: p99_avoiding(
            due_in(&findings.record.moves, span.start..span.start + FAILOVER_WINDOW),
            &groups,
        ),
    };
    outages.into_iter().map(report).collect()
}

fn burst(record: &Record, window: Range<Duration>, start_unix_ms: u64) -> BurstReport {
    let calm_p99_ms = percentile_ms(due_in(&record.moves, Duration::ZERO..window.start), 0.99).unwrap_or(0.0);
    let recovered_p99_ms = (2.0 * calm_p99_ms).clamp(TARGET_P99_MS, RECOVERED_P99_MS_MAX);
    let has_recovered = |&second: &u64| {
        percentile_ms(due_in_second(&record.moves, second), 0.99).is_some_and(|ms| ms <= recovered_p99_ms)
    };
    let recovered_at = (window.end.as_secs()..record.seconds.len() as u64).find(has_recovered).map(Duration::from_secs);
    let cleared_at = record.seconds.iter().take(window.end.as_secs() as usize).map(|second| second.cleared_at).max();
    BurstReport {
        began_unix_ms: start_unix_ms + window.start.as_millis() as u64,
        txn_p99_ms: percentile_ms(due_in(&record.moves, window.clone()), 0.99),
        recovered_p99_ms,
        drain_ms: recovered_at.map(|at| milliseconds(at.max(cleared_at.unwrap_or_default()) - window.end)),
    }
}

fn timeline(record: &Record, run_end: Duration, start_unix_ms: u64) -> Vec<SecondReport> {
    let report = |index: u64| {
        let second = record.seconds.get(index as usize).copied().unwrap_or_default();
        let moves = due_in_second(&record.moves, index);
        let over = |ms: u32| moves.iter().filter(|sample| sample.latency_us > 1000 * ms).count();
        SecondReport {
            unix_ms: start_unix_ms + 1000 * index,
            writes: second.writes,
            txns: second.moves,
            reads: second.reads,
            failures: second.failures,
            waited_for_connection: second.waited_for_connection,
            waited_for_client: second.waited_for_client,
            txn_p50_ms: percentile_ms(moves, 0.5),
            txn_p99_ms: percentile_ms(moves, 0.99),
            txns_due: moves.len(),
            txns_over_25_ms: over(25),
            txns_over_50_ms: over(50),
        }
    };
    (0..run_end.as_secs_f64().ceil() as u64).map(report).collect()
}

fn minutes(moves: &[MoveSample], run_end: Duration) -> Vec<MinuteReport> {
    let report = |minute: u64| {
        let moves = due_in(moves, Duration::from_secs(60 * minute)..Duration::from_secs(60 * (minute + 1)));
        MinuteReport {
            txn_p50_ms: percentile_ms(moves, 0.5),
            txn_p99_ms: percentile_ms(moves, 0.99),
            txn_p999_ms: percentile_ms(moves, 0.999),
        }
    };
    (0..run_end.as_secs() / 60).map(report).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Ending, Finished};

    /// A burst from second 10 to 20 in a run of 30, with one move a second.
    fn drain_ms(latency_ms: impl Fn(u64) -> u64) -> Option<f64> {
        let mut record = Record::new(Duration::MAX);
        for second in 0..30 {
            let due = Duration::from_secs(second);
            let (at, ending) = (due + Duration::from_millis(latency_ms(second)), Ending::Acknowledged);
            let finished = Finished { operation: Operation::Move, due, at, ending, details: <_>::default() };
            record.add(finished, Duration::MAX);
        }
        burst(&record, Duration::from_secs(10)..Duration::from_secs(20), 0).drain_ms
    }

    #[test]
    fn a_burst_has_drained_when_its_work_is_done_and_latency_is_back() {
        assert_eq!(drain_ms(|_| 5), Some(0.0));
        assert_eq!(drain_ms(|_| 900), None);
        assert_eq!(drain_ms(|second| if (10..24).contains(&second) { 900 } else { 5 }), Some(4000.0));
        assert_eq!(drain_ms(|second| if second == 19 { 7000 } else { 5 }), Some(6000.0));
        assert_eq!(drain_ms(|second| if second >= 10 { 900 } else { 5 }), None);
    }
}
