//! One round of write requests, at most one to each group, inside a transaction or outside.

use std::sync::Arc;

use futures::future::try_join_all;
use smallvec::{SmallVec, smallvec};
use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{
    Change, GroupId, Query, SessionId, Statement, StatementResult, Target, TransactionId, Write, WriteScope, Written,
};

use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Scope;
use crate::{Operation, Worker};

const ROUND_STATEMENTS_MAX: usize = 1000;
const ROUND_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Round {
    runs: SmallVec<[(GroupId, Vec<Statement>); 1]>,
    statements: usize,
    bytes: usize,
}

/// What one group made of its statements.
pub(super) struct RunResult {
    pub(super) group: GroupId,
    pub(super) numbers: SmallVec<[u32; 4]>,
    /// For as many as ran. Absent if the route was out of date.
    pub(super) results: Option<Vec<StatementResult>>,
}

/// The next number of one of the router's own sessions, which nothing else uses until this is dropped: a group takes
/// a session's higher number to mean that its lower ones are over.
pub(super) struct LentId {
    worker: Worker,
    pub(super) id: TransactionId,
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

    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        !Self::has_room(self.statements, self.bytes)
    }

    pub(super) fn has_room(statements: usize, bytes: usize) -> bool {
        statements < ROUND_STATEMENTS_MAX && bytes < ROUND_BYTES_MAX
    }

    pub(super) fn is_only_for(&self, group: GroupId) -> bool {
        self.runs.iter().all(|(other, _)| *other == group)
    }
}

impl Worker {
    pub(super) fn lend_id(&self) -> LentId {
        let spare = self.0.spare_ids.borrow_mut().pop();
        let last = spare.unwrap_or_else(|| {
            let session = SessionId((u128::from(self.random()) << 64 | u128::from(self.random())).to_be_bytes());
            TransactionId { session, number: 0 }
        });
        LentId { worker: self.clone(), id: TransactionId { number: last.number + 1, ..last } }
    }
}

impl Drop for LentId {
    fn drop(&mut self) {
        self.worker.0.spare_ids.borrow_mut().push(self.id);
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
    ) -> Result<SmallVec<[RunResult; 1]>, Cause> {
        let lent = (id.is_none() && self.transaction().is_none()).then(|| self.worker.lend_id());
        let id = id.or(lent.as_ref().map(|lent| lent.id));
        if let Scope::Transaction(transaction) = &mut self.scope {
            round.runs.iter().for_each(|(group, _)| transaction.enlist(&self.worker, route, *group));
        }

        let changes = || round.runs.iter().flat_map(|(_, run)| run).map(|statement| &statement.change);
        let only_locks = changes().all(|change| matches!(change, Change::Lock(_)));
        // A lock protects the document that a statement found, but not its coming first.
        let (this, movable) = (&*self, round.statements == 1 || !changes().any(is_sorted));
        let several = round.runs.len() > 1;
        let mut requests = round.runs.into_iter().map(|(group, statements)| async move {
            let scope = match (this.transaction(), id) {
                (Some(transaction), _) => transaction.write_scope(group, movable, several),
                (None, id) => WriteScope::Alone { id: id.ok_or_else(unexpected_reply)?, floor: this.worker.floor() },
            };
            let numbers = statements.iter().map(|statement| statement.number).collect();
            let write =
                Write { collection: route.reference(), scope, statements, ordered, unvalidated: this.unvalidated };
            Ok::<_, Cause>((group, numbers, Fault::unless_moved(this.ask_write(route, group, write).await)?))
        });
        let answers: SmallVec<[_; 1]> = match requests.len() {
            1 => smallvec![requests.next().expect("there is one").await?],
            _ => try_join_all(&mut requests).await?.into(),
        };
        drop(requests);

        let written = || answers.iter().filter_map(|(group, _, written)| Some((*group, written.as_ref()?)));
        if let Some(transaction) = self.transaction_mut() {
            transaction.has_written |= !only_locks;
            written().for_each(|(group, written)| transaction.note_written(group, written));
        }
        if let Some((time, group)) = written().filter_map(|(group, written)| Some((written.advanced_to?, group))).max()
        {
            let locked = |result: &StatementResult| matches!(result, StatementResult::Done { matched: true, .. });
            if !written().all(|(_, written)| written.advanced_to == Some(time) || written.results.iter().all(locked)) {
                return Err(Cause::new(
                    Code::WriteConflict,
                    "another transaction changed a document that this one writes",
                ));
            }
            match self.transaction_mut().filter(|_| only_locks) {
                Some(transaction) => transaction.advance_due = Some((time, group)),
                None => Box::pin(self.advance(time, group)).await?,
            }
        }
        let run = |(group, numbers, written): (_, _, Option<Written>)| RunResult {
            group,
            numbers,
            results: written.map(|written| written.results),
        };
        let mut runs: SmallVec<[_; 1]> = answers.into_iter().map(run).collect();
        let mut results = runs.iter().flat_map(|run| run.results.iter().flatten());
        if results.any(|result| matches!(result, StatementResult::Departed { .. })) {
            Box::pin(self.deliver(route, &mut runs)).await?;
        }
        Ok(runs)
    }

    /// Queues for a document that the transaction will probably write, before the client has seen any version of it.
    /// The caller must see to `Transaction::advance_due`.
    pub(crate) async fn lock_before_reading(
        &mut self,
        route: &Arc<Route>,
        group: GroupId,
        query: &Query,
    ) -> Result<(), Fault> {
        let change = Change::Lock(Target { query: query.clone(), only: None });
        match self.write_one(route, group, Statement { number: 0, change }).await? {
            StatementResult::Failed(cause) => return Err(cause.into()),
            _ => self.transaction_mut().into_iter().for_each(|transaction| transaction.locked_to_read = true),
        }
        Ok(())
    }

    /// In the operation's transaction, or else under a lent id.
    pub(crate) async fn write_one(
        &mut self,
        route: &Arc<Route>,
        group: GroupId,
        statement: Statement,
    ) -> Result<StatementResult, Fault> {
        let mut round = Round::default();
        round.push(group, statement, 0);
        let run = self.send_round(route, round, None, true).await?.pop();
        Ok(run.and_then(|run| run.results).ok_or(Fault::Moved)?.pop().ok_or_else(unexpected_reply)?)
    }
}

fn is_sorted(change: &Change) -> bool {
    match change {
        Change::Insert(_) | Change::InsertTwin(_) => false,
        Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock(target) => {
            target.query.sort.is_some()
        }
    }
}
