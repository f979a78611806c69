//! Which versions of each document an operation's snapshot could have held.
//!
//! A returned document names its version. An absence, or a write that matched nothing, fits several.

use super::versions::{Version, Versions};
use crate::history::{History, Operation, Outcome, Step};
use crate::model::{Key, Row, WriteId};
use crate::violation::{Promise, Violation, ensure};

#[derive(Debug)]
pub(super) struct Observation {
    pub operation: usize,
    pub key: Key,
    /// Places in the document's versions, ascending, and never empty.
    pub candidates: Vec<usize>,
}

pub(super) fn collect(history: &History, versions: &Versions) -> Result<Vec<Observation>, Violation> {
    let mut observations = Vec::new();
    for (index, operation) in history.operations.iter().enumerate() {
        for (&key, chain) in versions {
            let own = chain.iter().position(|version| version.writer == Some(index));
            if own.is_none() && !operation.steps.iter().any(|step| observes(step, key)) {
                continue;
            }
            let applied = own.map_or(&[][..], |own| &chain[own].writes);
            let mut candidates: Vec<_> = own.map_or(0..chain.len(), |own| own - 1..own).collect();
            candidates.retain(|&place| explains(operation, key, chain[place].row, applied));
            ensure!(!candidates.is_empty(), Promise::Snapshot, "no version of {key:?} explains {operation:?}");

            let precedes = |version: &Version| {
                let acknowledged = version.writer.and_then(|writer| history.operations[writer].acknowledged);
                acknowledged.is_some_and(|time| time < operation.began)
            };
            if let Some(latest) = chain.iter().rposition(precedes).filter(|_| operation.fresh) {
                candidates.retain(|&place| place >= latest);
                let missed = &chain[latest];
                ensure!(!candidates.is_empty(), Promise::FreshRead, "{key:?} had {missed:?} before {operation:?}");
            }
            observations.push(Observation { operation: index, key, candidates });
        }
    }
    Ok(observations)
}

fn observes(step: &Step, key: Key) -> bool {
    match step {
        Step::Read { filter, rows, complete } => rows.contains_key(&key) || (*complete && filter.covers(key)),
        Step::Write { write, changed, .. } => {
            changed.is_some() && write.filter.covers(key) && (write.many || write.filter.key().is_some())
        }
    }
}

/// Whether running the operation on `row` gives the replies that came, and leaves the writes that were `applied`.
fn explains(operation: &Operation, key: Key, mut row: Option<Row>, applied: &[WriteId]) -> bool {
    let committed = operation.outcome() == Some(Outcome::Committed);
    operation.steps.iter().all(|step| match step {
        Step::Read { filter, rows, .. } => !observes(step, key) || filter.select(key, row) == rows.get(&key).copied(),
        Step::Write { write, .. } if !observes(step, key) && !applied.contains(&write.id) => true,
        Step::Write { write, changed, image } => {
            let after = write.apply(key, row);
            row = after.unwrap_or(row);
            (write.many || changed.is_none_or(|changed| (changed == 1) == after.is_some()))
                && (!committed || applied.contains(&write.id) == after.is_some())
                && image.is_none_or(|image| row.is_some_and(|row| image == (key, row)))
        }
    })
}
