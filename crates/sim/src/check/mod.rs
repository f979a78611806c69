//! Checks a history against the promises, knowing nothing of how the cluster works.
//!
//! First `versions` works out every state that each document went through, which shows whether each write took effect
//! exactly as often as its client was told. Then `observations` finds the versions that each operation could have
//! seen, and `order` looks for one order of snapshots and commits that explains them all.

mod observations;
mod order;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::BTreeSet;

use crate::history::{History, Operation, Step};
use crate::model::Collection;
use crate::violation::{Promise, Violation, ensure};

pub(crate) fn check(history: &History) -> Result<(), Violation> {
    for operation in &history.operations {
        check_status(operation)?;
        check_unique_codes(operation)?;
    }
    let versions = versions::reconstruct(history)?;
    let observations = observations::collect(history, &versions)?;
    order::check(history, &versions, observations)
}

/// Status speaks of writes, so it may say "aborted" of an operation that had none to make.
fn check_status(operation: &Operation) -> Result<(), Violation> {
    let has_record = operation.writes().any(|(_, changed)| operation.is_transaction || changed != Some(0));
    if let (true, Some(told), Some(status)) = (has_record, operation.told, operation.status) {
        ensure!(
            told == status,
            Promise::SettledStatus,
            "the client was told {told:?}, but status differs: {operation:?}"
        );
    }
    Ok(())
}

fn check_unique_codes(operation: &Operation) -> Result<(), Violation> {
    for step in &operation.steps {
        let Step::Read { filter, rows, .. } = step else { continue };
        let codes: BTreeSet<_> = rows.iter().map(|(key, row)| (key.site(), row.code)).collect();
        let unique = filter.collection != Collection::Items || codes.len() == rows.len();
        ensure!(unique, Promise::UniqueIndex, "two items of one site have the same code: {rows:?}");
    }
    Ok(())
}
