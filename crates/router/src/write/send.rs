//! One round of write requests, at most one to each group, and what `alone` and `in_transaction` share in sending it.

use std::sync::Arc;

use smallvec::SmallVec;
use waybill_catalog::Route;
use waybill_document::{Code, WorkMeter};
use waybill_protocol::{
    Change, GroupId, Posting, Statement, StatementResult, Timestamp, TransactionId, Write, WriteScope, Written,
};

use super::post::inserted;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Operation;
use crate::runtime::rarely;

const ROUND_STATEMENTS_MAX: usize = 1000;
const ROUND_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Round {
    runs: Runs<(GroupId, Vec<Statement>)>,
    statements: usize,
    bytes: usize,
}

/// One for each group of a round.
pub(super) type Runs<T> = SmallVec<[T; 1]>;

/// What one group made of its statements.
pub(super) struct RunResult {
    pub(super) group: GroupId,
    pub(super) numbers: SmallVec<[u32; 4]>,
    /// For as many as ran. Absent if the route was out of date.
    pub(super) results: Option<Vec<StatementResult>>,
    /// One of them was `Departed`, before its document was delivered.
    pub(super) has_departure: bool,
    /// As in `Written`. Only after a round of locks is the caller left to move the snapshot.
    pub(super) refreshed_to: Option<Timestamp>,
    /// The round was sent `Ahead`, and the snapshot may move there.
    pub(super) is_checked: bool,
}

impl Round {
    pub(super) fn push(&mut self, group: GroupId, statement: Statement, bytes: usize) {
        match self.runs.iter_mut().find(|(other, _)| *other == group) {
            Some((_, statements)) => statements.push(statement),
            None => self.runs.push((group, vec![statement])),
        }
        self.statements += 1;
        self.bytes += bytes;
    }

    /// It has no statements, and only carries what a transaction has deferred.
    pub(super) fn empty_for(groups: impl Iterator<Item = GroupId>) -> Self {
        Self { runs: groups.map(|group| (group, Vec::new())).collect(), ..Self::default() }
    }

    pub(super) fn of_one(group: GroupId, statement: Statement) -> Self {
        let mut round = Self::default();
        round.push(group, statement, 0);
        round
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.runs.iter().map(|(group, _)| *group)
    }

    pub(super) fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.runs.iter().flat_map(|(_, run)| run)
    }

    pub(super) fn has_one_statement(&self) -> bool {
        self.statements == 1
    }

    pub(super) fn only_locks(&self) -> bool {
        self.statements().all(|it| matches!(it.change, Change::Lock { .. }))
    }

    /// For each group, the entries in global indexes that its inserts need.
    pub(super) fn postings(&self, route: &Route) -> Runs<Vec<Posting>> {
        let meter = WorkMeter::start();
        self.runs.iter().map(|(_, run)| inserted(route, run, &meter)).collect()
    }

    pub(super) fn into_runs(self) -> Runs<(GroupId, Vec<Statement>)> {
        self.runs
    }

    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        !Self::has_room(self.statements, self.bytes)
    }

    pub(super) fn has_room(statements: usize, bytes: usize) -> bool {
        statements < ROUND_STATEMENTS_MAX && bytes < ROUND_BYTES_MAX
    }

    pub(super) fn has(&self, group: GroupId) -> bool {
        self.runs.iter().any(|(other, _)| *other == group)
    }

    /// As if each group had stopped before its first statement.
    pub(super) fn into_unrun(self) -> Runs<RunResult> {
        let unrun =
            |(group, run): (_, Vec<_>)| RunResult { results: Some(Vec::new()), ..RunResult::unsent(group, &run) };
        self.runs.into_iter().map(unrun).collect()
    }

    pub(super) fn is_only_for(&self, group: GroupId) -> bool {
        self.runs.iter().all(|(other, _)| *other == group)
    }
}

impl RunResult {
    pub(super) fn unsent(group: GroupId, statements: &[Statement]) -> Self {
        Self {
            group,
            numbers: statements.iter().map(|statement| statement.number).collect(),
            results: None,
            has_departure: false,
            refreshed_to: None,
            is_checked: false,
        }
    }

    /// `written` is absent if the route was out of date.
    pub(super) fn new(group: GroupId, numbers: SmallVec<[u32; 4]>, written: Option<Written>, is_checked: bool) -> Self {
        let is_departure = |result: &StatementResult| matches!(result, StatementResult::Departed { .. });
        Self {
            group,
            numbers,
            refreshed_to: written.as_ref().and_then(|written| written.refreshed_to),
            is_checked,
            has_departure: written.iter().flat_map(|written| &written.results).any(is_departure),
            results: written.map(|written| written.results),
        }
    }
}

impl Operation {
    /// Outside a transaction, the statements go under `id`, or under a lent one.
    pub(super) async fn send_round(
        &mut self,
        route: &Arc<Route>,
        round: Round,
        id: Option<TransactionId>,
        ordered: bool,
    ) -> Result<Runs<RunResult>, Cause> {
        match self.transaction() {
            Some(_) => self.send_in_transaction(route, round, None, ordered).await,
            None => self.send_alone(route, round, id, ordered).await,
        }
    }

    /// `posted` are the entries in global indexes that its inserts need.
    pub(super) fn new_write(
        &self,
        route: &Route,
        (group, statements): (GroupId, Vec<Statement>),
        scope: WriteScope,
        ordered: bool,
        posted: &[Posting],
    ) -> Write {
        let (collection, unvalidated) = (route.reference(group), self.write_options.unvalidated);
        let may_use_reserve = self.worker.may_use_reserve();
        let mut write =
            Write { collection, scope, statements, ordered, unvalidated, may_use_reserve, posted: Vec::new() };
        note_posted(&mut write, posted);
        write
    }

    pub(super) async fn deliver_departures(
        &mut self,
        route: &Arc<Route>,
        mut runs: Runs<RunResult>,
    ) -> Result<Runs<RunResult>, Cause> {
        if runs.iter().any(|run| run.has_departure) {
            rarely(|| self.deliver(route, &mut runs)).await?;
        }
        Ok(runs)
    }

    /// For entries that are posted while their documents are written, or afterwards. It is too late to plan again.
    pub(super) async fn post_beside(&self, route: &Arc<Route>, postings: Vec<Posting>) -> Result<(), Cause> {
        let gone = || Cause::new(Code::SnapshotUnavailable, "a collection that it wrote to was dropped or renamed");
        Fault::unless_moved(self.poster.post(self, route, postings).await)?.ok_or_else(gone)
    }

    /// In the operation's transaction, or else under a lent id.
    pub(crate) async fn write_one(
        &mut self,
        route: &Arc<Route>,
        group: GroupId,
        statement: Statement,
    ) -> Result<StatementResult, Fault> {
        let run = self.send_round(route, Round::of_one(group, statement), None, true).await?.pop();
        Ok(run.and_then(|run| run.results).ok_or(Fault::Moved)?.pop().ok_or_else(unexpected_reply)?)
    }
}

pub(super) fn note_posted(write: &mut Write, postings: &[Posting]) {
    write.posted.extend(postings.iter().map(|posting| posting.digest(write.collection.id)));
    write.posted.sort_unstable();
}
