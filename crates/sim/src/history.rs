//! What clients asked and what they were told. The checks in `check` see nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::TransactionId;

use crate::model::{Filter, Key, Row, Write, WriteId};

#[derive(Debug, Default)]
pub(crate) struct History {
    /// In the order that they began.
    pub operations: Vec<Operation>,
    /// Every document's contents before the first operation.
    pub initial: BTreeMap<Key, Option<Row>>,
    /// Every account's log after the last.
    pub final_logs: BTreeMap<Key, Vec<WriteId>>,
}

/// Something that sees one snapshot and takes effect all at once: a transaction, a lone statement, or a read with all
/// its batches.
#[derive(Clone, Debug, Default)]
pub(crate) struct Operation {
    pub id: Option<TransactionId>,
    pub is_transaction: bool,
    /// It must see every write that was acknowledged before it began.
    pub fresh: bool,
    /// What its session had seen when it began.
    pub follows: Vec<Point>,
    pub began: Duration,
    pub steps: Vec<Step>,
    /// What its client can conclude from the replies alone.
    pub told: Option<Outcome>,
    /// What `transactionStatus` has said.
    pub status: Option<Outcome>,
    /// When anyone was first told that it committed.
    pub acknowledged: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Committed,
    Aborted,
}

/// One of an operation's two places in the order of all events.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Point {
    Snapshot(usize),
    Commit(usize),
}

#[derive(Clone, Debug)]
pub(crate) enum Step {
    /// If it is `complete`, no other document matched.
    Read { filter: Filter, rows: BTreeMap<Key, Row>, complete: bool },
    /// `changed` counts documents, and is absent if no reply came. `image` is `findAndModify`'s new document.
    Write { write: Write, changed: Option<u32>, image: Option<(Key, Row)> },
}

impl Operation {
    pub(crate) fn outcome(&self) -> Option<Outcome> {
        self.told.or(self.status)
    }

    pub(crate) fn writes(&self) -> impl Iterator<Item = (&Write, Option<u32>)> {
        self.steps.iter().filter_map(|step| match step {
            Step::Write { write, changed, .. } => Some((write, *changed)),
            Step::Read { .. } => None,
        })
    }
}
