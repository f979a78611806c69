//! Each check can fail: small histories with one anomaly each.

use std::time::Duration;

use super::check;
use crate::history::{History, Operation, Outcome, Point, Step};
use crate::model::{Collection, Effect, Filter, Key, Row, Write, WriteId};
use crate::violation::Promise;

const A: Key = Key { collection: Collection::Accounts, id: 0 };
const B: Key = Key { collection: Collection::Accounts, id: 1 };

/// Write `n` sets its account's tag to `n`.
fn tag(key: Key, id: u16) -> Write {
    let effect = Effect::Add { amount: 1, tag: Some(id as i32) };
    Write { id: WriteId(id), filter: Filter::one(key, true), effect, many: false }
}

fn write(key: Key, id: u16) -> Step {
    Step::Write { write: tag(key, id), changed: Some(1), image: None }
}

fn read(key: Key, log: &[u16]) -> Step {
    let row = log.iter().fold(Row::NEW_ACCOUNT, |row, &id| tag(key, id).apply(key, Some(row)).flatten().unwrap());
    Step::Read { filter: Filter::one(key, true), rows: [(key, row)].into(), complete: true }
}

fn committed(steps: impl Into<Vec<Step>>) -> Operation {
    let (told, acknowledged) = (Some(Outcome::Committed), Some(Duration::from_secs(1)));
    Operation { steps: steps.into(), is_transaction: true, told, acknowledged, ..Operation::default() }
}

fn broken(operations: impl Into<Vec<Operation>>, a: &[u16], b: &[u16]) -> Option<Promise> {
    let history = History {
        operations: operations.into(),
        initial: [A, B].map(|key| (key, Some(Row::NEW_ACCOUNT))).into(),
        final_logs: [(A, a), (B, b)].map(|(key, log)| (key, log.iter().copied().map(WriteId).collect())).into(),
    };
    check(&history).err().map(|violation| violation.promise)
}

#[test]
fn write_skew_is_allowed() {
    let operations = [committed([read(A, &[]), write(B, 1)]), committed([read(B, &[]), write(A, 2), read(A, &[2])])];
    assert_eq!(broken(operations, &[2], &[1]), None);
}

#[test]
fn a_write_must_take_effect_as_often_as_was_said() {
    let transfer = committed([write(A, 1), write(B, 2)]);
    assert_eq!(broken([transfer.clone()], &[1], &[]), Some(Promise::Durable));
    assert_eq!(broken([transfer.clone()], &[1, 1], &[2]), Some(Promise::AppliedOnce));
    let aborted = Operation { told: Some(Outcome::Aborted), ..transfer.clone() };
    assert_eq!(broken([aborted], &[1], &[]), Some(Promise::AbortedIsInvisible));
    let disowned = Operation { status: Some(Outcome::Aborted), ..transfer };
    assert_eq!(broken([disowned], &[1], &[2]), Some(Promise::SettledStatus));
}

#[test]
fn half_a_transaction_is_caught() {
    let operations = [committed([write(A, 1), write(B, 2)]), committed([read(A, &[1]), read(B, &[])])];
    assert_eq!(broken(operations, &[1], &[2]), Some(Promise::Snapshot));
}

#[test]
fn a_lost_update_is_caught() {
    let operations = [committed([read(A, &[]), write(A, 1)]), committed([read(A, &[]), write(A, 2)])];
    assert_eq!(broken(operations, &[1, 2], &[]), Some(Promise::Snapshot));
}

#[test]
fn a_long_fork_is_caught() {
    let readers = [committed([read(A, &[1]), read(B, &[])]), committed([read(A, &[]), read(B, &[2])])];
    let operations = [[committed([write(A, 1)]), committed([write(B, 2)])], readers].concat();
    assert_eq!(broken(operations, &[1], &[2]), Some(Promise::Snapshot));
}

#[test]
fn a_stale_read_is_caught_if_it_is_fresh_or_in_the_writers_session() {
    let stale = Operation { began: Duration::from_secs(2), ..committed([read(A, &[])]) };
    let after_write = |reader| broken([committed([write(A, 1)]), reader], &[1], &[]);
    assert_eq!(after_write(stale.clone()), None);
    assert_eq!(after_write(Operation { fresh: true, ..stale.clone() }), Some(Promise::FreshRead));
    assert_eq!(after_write(Operation { follows: vec![Point::Commit(0)], ..stale }), Some(Promise::Snapshot));
}

#[test]
fn a_document_missing_from_an_index_is_caught() {
    // A's tag is 0, 1, then 4. The reader's B places it between the two changes.
    let writers = [committed([write(A, 1), write(B, 2)]), committed([write(B, 3), write(A, 4)])];
    let filter = Filter { tags: Some(1..=1), ..Filter::all(Collection::Accounts) };
    let reader = committed([read(B, &[2]), Step::Read { filter, rows: [].into(), complete: true }]);
    assert_eq!(broken([&writers[..], &[reader]].concat(), &[1, 4], &[2, 3]), Some(Promise::Snapshot));
}
