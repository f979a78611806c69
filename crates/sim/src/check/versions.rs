//! The versions that each document went through, and who wrote them.

use std::collections::BTreeMap;

use crate::history::{History, Outcome};
use crate::model::{Collection, Key, Row, Write, WriteId};
use crate::violation::{Promise, Violation, ensure, violation};

pub(super) type Versions = BTreeMap<Key, Vec<Version>>;

#[derive(Debug)]
pub(super) struct Version {
    pub row: Option<Row>,
    /// Absent for the first.
    pub writer: Option<usize>,
    pub writes: Vec<WriteId>,
}

pub(super) fn reconstruct(history: &History) -> Result<Versions, Violation> {
    let mut versions: Versions =
        history.initial.iter().map(|(&key, &row)| (key, vec![Version { row, writer: None, writes: vec![] }])).collect();
    let mut writes = BTreeMap::new();
    for (writer, operation) in history.operations.iter().enumerate() {
        writes.extend(operation.writes().map(|(write, _)| (write.id, (writer, write))));
    }

    let mut times_applied = BTreeMap::<WriteId, u32>::new();
    for (&key, log) in &history.final_logs {
        for (place, id) in log.iter().enumerate() {
            ensure!(!log[..place].contains(id), Promise::AppliedOnce, "{key:?} has {id:?} twice");
            let &(writer, write) = writes.get(id).ok_or_else(|| violation!(Promise::Snapshot, "nobody sent {id:?}"))?;
            let applied = append(&mut versions, key, writer, write);
            ensure!(applied, Promise::Snapshot, "{key:?} did not match when it was changed by {write:?}");
            *times_applied.entry(*id).or_default() += 1;
        }
    }
    for &(writer, write) in writes.values() {
        let committed = history.operations[writer].outcome() == Some(Outcome::Committed);
        if let Some(key) = write.filter.key().filter(|key| committed && key.collection == Collection::Items) {
            times_applied.insert(write.id, append(&mut versions, key, writer, write).into());
        }
    }

    for operation in &history.operations {
        for (write, changed) in operation.writes() {
            let applied = times_applied.get(&write.id).copied().unwrap_or(0);
            let certain = write.filter.collection == Collection::Accounts
                && write.filter.key().is_some()
                && write.filter.balance_min.is_none();
            let (least, most) = match (operation.outcome(), changed) {
                (Some(Outcome::Aborted), _) => (0, 0),
                (Some(Outcome::Committed), Some(changed)) => (changed, changed),
                (Some(Outcome::Committed), None) => (certain.into(), 1),
                (None, _) if operation.id.is_none() => (0, 1),
                (None, _) => return Err(violation!(Promise::SettledStatus, "never settled: {operation:?}")),
            };
            let promise = match () {
                _ if applied < least => Promise::Durable,
                _ if most == 0 => Promise::AbortedIsInvisible,
                _ => Promise::AppliedOnce,
            };
            ensure!(
                (least..=most).contains(&applied),
                promise,
                "{:?} changed {applied} documents: {operation:?}",
                write.id
            );
        }
    }
    Ok(versions)
}

/// An operation's consecutive writes make one version, since nobody else may see what lies between them.
fn append(versions: &mut Versions, key: Key, writer: usize, write: &Write) -> bool {
    let chain = versions.get_mut(&key).expect("workloads write only the documents that they declared");
    let last = chain.last_mut().expect("every chain starts with a version");
    let Some(row) = write.apply(key, last.row) else { return false };
    if last.writer == Some(writer) {
        last.row = row;
        last.writes.push(write.id);
    } else {
        chain.push(Version { row, writer: Some(writer), writes: vec![write.id] });
    }
    true
}
