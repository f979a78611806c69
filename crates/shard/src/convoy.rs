//! Working off a backlog on busy documents.
//!
//! A queue goes by age, so increments, which could all share the document, alternate with writers that need it alone, and
//! pass in twos and threes. That is right while waits are short. Once they are long, the increments of each stretch of
//! time count as being as old as its start, and pass as one *convoy*. Every group draws the stretches alike, so a convoy
//! that has one document is also first in line for the next.

use std::time::Duration;

use waybill_protocol::{Change, Request, Statement, Timestamp, Write, WriteScope};

use crate::increment::{Increment, Roles};
use crate::shard::Task;

const BACKLOG_AGE: Duration = Duration::from_millis(500);
/// The most that a convoy overtakes anyone by.
const STRETCH_MS: u64 = 500;
/// Larger requests are not looked through.
const STATEMENTS_MAX: usize = 8;
const STATEMENT_BYTES_MAX: usize = 4 << 10;

/// Such a transaction has no head start in queues, which would let each document's queue get ahead of the others.
pub(crate) fn is_in_backlog(age: Timestamp, now: Timestamp) -> bool {
    age < now.before(BACKLOG_AGE)
}

/// Gives the task its convoy's age, if it belongs in one. Returns whether that is new.
pub(crate) fn join(task: &mut Task, now: Timestamp) -> bool {
    let Request::Write(Write { scope: WriteScope::Transaction { age, may_share: true, .. }, statements, .. }) =
        &mut task.request
    else {
        return false;
    };
    let start = Timestamp::from_unix(Duration::from_millis(age.to_unix().as_millis() as u64 / STRETCH_MS * STRETCH_MS));
    let joins = start < *age
        && is_in_backlog(*age, now)
        && statements.len() <= STATEMENTS_MAX
        && statements.iter().all(|statement| is_increment(statement, now));
    if joins {
        (*age, task.age) = (start, start);
    }
    joins
}

fn is_increment(statement: &Statement, wall: Timestamp) -> bool {
    let Change::Update { target, update, image: None, .. } = &statement.change else { return false };
    let increment = Increment { filter: target.query.filter.clone(), update: update.clone(), wall };
    increment.filter.len() + update.len() <= STATEMENT_BYTES_MAX && increment.terms(&mut Roles::default()).is_some()
}
