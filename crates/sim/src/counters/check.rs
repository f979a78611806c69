//! Replays the committed writes in order of commit time, and holds every answer to the result.
//!
//! - Each guard held when its transaction committed.
//! - Each operation's reads all held at one time: the one that it named, if it named any.
//! - For a transaction that committed, that time is after every earlier write to the counters that it wrote. This is
//!   snapshot isolation with exclusive locks, which is what an application that guards against write skew relies on.

use std::collections::{BTreeMap, VecDeque};

use waybill_protocol::Timestamp;

use super::model::{Event, FIRST_BALANCE, Operation, ReadTime, Record, Row, Step};
use crate::coverage::{Coverage, Path};
use crate::history::Outcome;
use crate::violation::{Promise, Violation, ensure, violation};

type CommitTimes = BTreeMap<usize, Timestamp>;

/// One counter's versions. A plain write's own time is unknown, so it has that of the commit before it.
struct Versions {
    rows: Vec<(Timestamp, Option<Row>)>,
    /// The plain writes that the final state lists, and the replay has yet to reach.
    plain_to_come: VecDeque<(usize, i64)>,
}

struct Replay<'a> {
    operations: &'a [Operation],
    commit_times: &'a CommitTimes,
    counters: Vec<Versions>,
}

pub(super) fn check(
    record: &Record,
    counters: i32,
    commit_times: &CommitTimes,
    coverage: &mut Coverage,
) -> Result<(), Violation> {
    check_outcomes(record, commit_times)?;
    let versions = |counter| {
        let last = record.final_rows.iter().find(|(id, _)| *id == counter);
        Versions {
            rows: vec![(Timestamp::ZERO, Some(Row { balance: FIRST_BALANCE, ..Row::default() }))],
            plain_to_come: last.into_iter().flat_map(|(_, row)| row.plain.clone()).collect(),
        }
    };
    let counters = (0..counters).map(versions).collect();
    let mut replay = Replay { operations: &record.operations, commit_times, counters };
    (0..replay.counters.len()).try_for_each(|counter| replay.run_plain_writes(counter))?;
    let mut order: Vec<_> = commit_times.iter().map(|(&number, &time)| (time, number)).collect();
    order.sort();
    order.iter().try_for_each(|&(time, number)| replay.commit(number, time, coverage))?;

    let times: Vec<_> = [Timestamp::ZERO].into_iter().chain(order.iter().map(|&(time, _)| time)).collect();
    (0..record.operations.len()).try_for_each(|number| replay.check_reads(number, &times))
}

fn check_outcomes(record: &Record, commit_times: &CommitTimes) -> Result<(), Violation> {
    for (number, operation) in record.operations.iter().enumerate() {
        let plain_writes = record.final_rows.iter().flat_map(|(_, row)| &row.plain);
        let effects = plain_writes.filter(|(plain, _)| *plain == number).count()
            + usize::from(commit_times.contains_key(&number));
        ensure!(effects <= 1, Promise::AppliedOnce, "{number}: {operation:?}");
        match operation.told {
            Some((Outcome::Committed, _)) => ensure!(effects == 1, Promise::Durable, "{number}: {operation:?}"),
            Some((Outcome::Aborted, _)) => {
                ensure!(effects == 0, Promise::AbortedIsInvisible, "{number}: {operation:?}")
            }
            None => {}
        }
    }
    Ok(())
}

impl Replay<'_> {
    fn commit(&mut self, number: usize, time: Timestamp, coverage: &mut Coverage) -> Result<(), Violation> {
        let operation = &self.operations[number];
        for counter in written(operation) {
            let (changed_at, mut row) = self.counters[counter].latest().clone();
            coverage.add(Path::TiedIncrements, u64::from(changed_at == time));
            for step in operation.steps.iter().filter(|step| step.counter as usize == counter) {
                let before = row.clone().filter(|row| step.guard.contains(&row.balance));
                let changed = |row: Row, balance| Row { balance, since: row.since + 1, last: Some(number), ..row };
                row = match (&step.event, before) {
                    (Event::Saw(_), _) if self.shows(step, row.as_ref()) => row,
                    (Event::Added(amount), Some(before)) => Some(changed(before.clone(), before.balance + amount)),
                    (Event::Set(balance), Some(before)) => Some(changed(before, *balance)),
                    (Event::Inserted(balance), None) => Some(changed(Row::default(), *balance)),
                    (Event::Deleted, Some(_)) => None,
                    _ => {
                        let evidence = format!("{number} committed at {time:?} on {row:?}, against its {step:?}");
                        return Err(violation!(Promise::Snapshot, "{evidence}\n{operation:?}"));
                    }
                };
            }
            let rows = &mut self.counters[counter].rows;
            // Nobody may see one of two commits at the same time without the other.
            rows.retain(|(changed_at, _)| *changed_at != time);
            rows.push((time, row));
            self.run_plain_writes(counter)?;
        }
        Ok(())
    }

    /// Runs those that came before the next transaction.
    fn run_plain_writes(&mut self, counter: usize) -> Result<(), Violation> {
        let versions = &mut self.counters[counter];
        while let (time, Some(mut row)) = versions.latest().clone()
            && let Some((number, since)) = versions.plain_to_come.pop_front_if(|(_, since)| *since == row.since)
        {
            let [Step { guard, event: Event::Added(amount), .. }] = &self.operations[number].steps[..] else {
                return Err(violation!(Promise::Snapshot, "{number} was no plain write"));
            };
            ensure!(guard.contains(&row.balance), Promise::Snapshot, "plain write {number} ran on {row:?}");
            (row.balance, row.since) = (row.balance + amount, 0);
            row.plain.push((number, since));
            versions.rows.push((time, Some(row)));
        }
        Ok(())
    }

    /// `times` are all those at which a transaction changed anything.
    fn check_reads(&self, number: usize, times: &[Timestamp]) -> Result<(), Violation> {
        let operation = &self.operations[number];
        if operation.is_plain_write {
            return Ok(());
        }
        let (promise, earliest, latest) = match (self.commit_times.get(&number), operation.time) {
            (Some(&time), _) => {
                let rows = written(operation).into_iter().flat_map(|counter| &self.counters[counter].rows);
                let overwritten = rows.map(|&(at, _)| at).filter(|&at| at < time).max();
                (Promise::Snapshot, overwritten.unwrap_or_default(), Timestamp(time.0 - 1))
            }
            (None, ReadTime::At(time)) => (Promise::Snapshot, time, time),
            (None, ReadTime::Any) => (Promise::Snapshot, Timestamp::ZERO, Timestamp::MAX),
            (None, ReadTime::Fresh) => {
                let is_read = |counter: &usize| operation.steps.iter().any(|step| step.counter as usize == *counter);
                let owed = |other: &Operation| precedes(other, operation) && written(other).iter().any(is_read);
                let acknowledged = self.commit_times.iter().filter(|(other, _)| owed(&self.operations[**other]));
                let acknowledged = acknowledged.map(|(_, &time)| time);
                (Promise::FreshRead, acknowledged.max().unwrap_or_default(), Timestamp::MAX)
            }
        };
        // What it saw of its own writes was checked by the replay, if it committed.
        let unwritten = |&(place, step): &(usize, &Step)| {
            operation.steps[..=place].iter().all(|it| it.counter != step.counter || matches!(it.event, Event::Saw(_)))
        };
        let reads: Vec<_> = operation.steps.iter().enumerate().filter(unwritten).map(|(_, step)| step).collect();
        let holds_at = |time| {
            let shown = |step: &&Step| {
                let mut rows = self.counters[step.counter as usize].at(time);
                rows.any(|row| self.shows(step, row) && self.has_plain_writes_owed(operation, step.counter, row))
            };
            reads.iter().all(shown)
        };
        let later = times.iter().copied().filter(|&time| earliest < time && time <= latest);
        ensure!(
            [earliest].into_iter().chain(later).any(holds_at),
            promise,
            "the reads of {number} held at no one time from {earliest:?} to {latest:?}: {operation:?}"
        );
        Ok(())
    }

    /// Plain writes have no commit time to hold a fresh read to, so they are looked for in the version itself.
    fn has_plain_writes_owed(&self, reader: &Operation, counter: i32, row: Option<&Row>) -> bool {
        let all = self.counters[counter as usize].latest().1.iter().flat_map(|latest| &latest.plain);
        let mut missed = all.skip(row.map_or(0, |row| row.plain.len()));
        !matches!(reader.time, ReadTime::Fresh)
            || !missed.any(|&(number, _)| precedes(&self.operations[number], reader))
    }

    /// Whether a step that read would have been shown what it was, had this been the counter.
    fn shows(&self, step: &Step, row: Option<&Row>) -> bool {
        // Of two commits at the same time, either may be the last.
        let changed_at = |row: &Row| row.last.map(|number| self.commit_times.get(&number));
        match (&step.event, row.filter(|row| step.guard.contains(&row.balance))) {
            (Event::Saw(Some(seen)), Some(row)) => {
                (seen.balance, seen.since, &seen.plain) == (row.balance, row.since, &row.plain)
                    && changed_at(seen) == changed_at(row)
            }
            (event, row) => *event == Event::Saw(None) && row.is_none(),
        }
    }
}

impl Versions {
    fn latest(&self) -> &(Timestamp, Option<Row>) {
        self.rows.last().expect("there is always a first version")
    }

    /// The last commit's version, and those of the plain writes that followed it.
    fn at(&self, time: Timestamp) -> impl Iterator<Item = Option<&Row>> {
        let rows = &self.rows[..self.rows.partition_point(|&(at, _)| at <= time)];
        let changed_at = rows.last().map(|&(at, _)| at);
        rows.iter().rev().take_while(move |(at, _)| Some(*at) == changed_at).map(|(_, row)| row.as_ref())
    }
}

fn precedes(writer: &Operation, reader: &Operation) -> bool {
    writer.told.is_some_and(|(_, at)| at < reader.began)
}

fn written(operation: &Operation) -> Vec<usize> {
    let writes = operation.steps.iter().filter(|step| !matches!(step.event, Event::Saw(_)));
    let mut counters: Vec<_> = writes.map(|step| step.counter as usize).collect();
    counters.sort_unstable();
    counters.dedup();
    counters
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::counters::model::ANY_BALANCE;
    use crate::dice::millis;

    #[test]
    fn a_fresh_read_must_see_an_acknowledged_plain_write() {
        let broken_by_a_miss_at = |began| {
            let only = |event| vec![Step { counter: 0, guard: ANY_BALANCE, event }];
            let told = Some((Outcome::Committed, millis(2)));
            let write = Operation { is_plain_write: true, steps: only(Event::Added(1)), told, ..Operation::default() };
            let saw = Event::Saw(Some(Row { balance: FIRST_BALANCE, ..Row::default() }));
            let read = Operation { began, time: ReadTime::Fresh, steps: only(saw), ..Operation::default() };
            let last = Row { balance: FIRST_BALANCE + 1, plain: vec![(0, 0)], ..Row::default() };
            let record = Record { operations: vec![write, read], final_rows: vec![(0, last)], ..Record::default() };
            check(&record, 1, &CommitTimes::new(), &mut Coverage::default()).err().map(|violation| violation.promise)
        };
        assert_eq!(broken_by_a_miss_at(millis(1)), None);
        assert_eq!(broken_by_a_miss_at(millis(3)), Some(Promise::FreshRead));
    }
}
