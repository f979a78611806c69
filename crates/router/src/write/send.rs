//! One round of write requests, at most one to each group, inside a transaction or outside.

use std::cell::Cell;
use std::sync::Arc;

use futures::future::try_join;
use smallvec::{SmallVec, smallvec};
use waybill_catalog::{Groups, Route};
use waybill_document::{Code, WorkMeter};
use waybill_protocol::{
    Change, GroupId, Posting, Query, Rule, SessionId, Statement, StatementResult, Target, Timestamp, TransactionId,
    Write, WriteScope, Written,
};

use super::Writes;
use super::current::{changed_search, is_costly_to_check, unlocked};
use super::post::inserted;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::{Operation, Scope};
use crate::runtime::{rarely, try_join_all};
use crate::transaction::{Company, rests_on_its_lock};

const ROUND_STATEMENTS_MAX: usize = 1000;
const ROUND_BYTES_MAX: usize = 4 << 20;
/// An update that needs a different entry each time, as with `$currentDate`, is run in a transaction instead.
const REFUSALS_MAX: u32 = 2;

#[derive(Default)]
pub(super) struct Round {
    runs: SmallVec<[(GroupId, Vec<Statement>); 1]>,
    statements: usize,
    bytes: usize,
    ahead: Option<Ahead>,
}

/// A later snapshot for a transaction's round to run at. The move to it is checked in the same round trip.
pub(crate) struct Ahead {
    pub(crate) time: Timestamp,
    /// Groups that have already answered at that time.
    pub(crate) answered: Groups,
}

/// One group's answer to a read's request for locks.
pub(crate) struct LockAnswer {
    pub(crate) result: Option<StatementResult>,
    /// When it holds, if that is later than was asked.
    pub(crate) refreshed_to: Option<Timestamp>,
    /// As in `RunResult`.
    pub(crate) is_checked: bool,
}

/// What one group made of its statements.
pub(super) struct RunResult {
    pub(super) group: GroupId,
    pub(super) numbers: SmallVec<[u32; 4]>,
    /// For as many as ran. Absent if the route was out of date.
    pub(super) results: Option<Vec<StatementResult>>,
    /// One of them was `Departed`, before its document was delivered.
    pub(super) has_departure: bool,
    /// As in `Written`. Only after a round of locks is the caller left to move the snapshot.
    refreshed_to: Option<Timestamp>,
    /// The round was sent `Ahead`, and the snapshot may move there.
    is_checked: bool,
}

struct RunReply {
    group: GroupId,
    numbers: SmallVec<[u32; 4]>,
    /// One that has already been acted on.
    notice: Option<Written>,
    /// Absent if the route was out of date.
    written: Option<Written>,
    /// Those that `written` answers, in a transaction.
    statements: Vec<Statement>,
}

/// The next number of one of the router's own sessions, which nothing else uses until this is dropped: a group takes
/// a session's higher number to mean that its lower ones are over.
pub(super) struct LentId {
    worker: Writes,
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

    pub(super) fn has(&self, group: GroupId) -> bool {
        self.runs.iter().any(|(other, _)| *other == group)
    }

    /// As if each group had stopped before its first statement.
    pub(super) fn into_unrun(self) -> SmallVec<[RunResult; 1]> {
        let unrun =
            |(group, run): (_, Vec<_>)| RunResult { results: Some(Vec::new()), ..RunResult::unsent(group, &run) };
        self.runs.into_iter().map(unrun).collect()
    }

    pub(super) fn is_only_for(&self, group: GroupId) -> bool {
        self.runs.iter().all(|(other, _)| *other == group)
    }
}

impl RunResult {
    fn unsent(group: GroupId, statements: &[Statement]) -> Self {
        Self {
            group,
            numbers: statements.iter().map(|statement| statement.number).collect(),
            results: None,
            has_departure: false,
            refreshed_to: None,
            is_checked: false,
        }
    }
}

impl Writes {
    pub(super) fn lend_id(&self) -> LentId {
        let spare = self.local().spare_ids.borrow_mut().pop();
        let last = spare.unwrap_or_else(|| {
            let session = SessionId((u128::from(self.random()) << 64 | u128::from(self.random())).to_be_bytes());
            TransactionId { session, number: 0 }
        });
        LentId { worker: self.clone(), id: TransactionId { number: last.number + 1, ..last } }
    }
}

impl Drop for LentId {
    fn drop(&mut self) {
        self.worker.local().spare_ids.borrow_mut().push(self.id);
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
        if let Some((transaction, (group, _))) = self.transaction().zip(round.runs.first()) {
            transaction.claim.note_write(&self.worker, *group);
        }
        if self.must_cover_earlier_writes() {
            let groups: Groups = round.runs.iter().map(|(group, _)| *group).collect();
            self.probe_early(route, false, &groups);
            let statements = || round.runs.iter().flat_map(|(_, run)| run);
            // A read that locks has its own copy of the snapshot.
            let may_move = round.ahead.is_none() && !statements().all(|it| matches!(it.change, Change::Lock { .. }));
            if may_move && (is_costly_to_check(statements()) || self.may_be_far_behind(&groups)) {
                rarely(|| self.try_to_catch_up(route, &groups)).await?;
            }
        }
        if let Scope::Transaction(transaction) = &mut self.scope {
            round.runs.iter().for_each(|(group, _)| transaction.enlist(&self.worker, route, *group));
        }

        let changes = || round.runs.iter().flat_map(|(_, run)| run).map(|statement| &statement.change);
        let only_locks = changes().all(|change| matches!(change, Change::Lock { .. }));
        let meter = WorkMeter::start();
        let needed: SmallVec<[_; 1]> = round.runs.iter().map(|(_, run)| inserted(route, run, &meter)).collect();
        let mut postings = needed.concat();
        if self.transaction().is_none() && !postings.is_empty() && Rule::PostBeforeInserting.holds() {
            let posted = rarely(|| self.poster.post(self, route, std::mem::take(&mut postings))).await;
            if Fault::unless_moved(posted)?.is_none() {
                return Ok(round.runs.into_iter().map(|(group, run)| RunResult::unsent(group, &run)).collect());
            }
        }
        let is_alone = round.statements == 1;
        let company = Company {
            // The pages that come with locks are all taken at one time; see `Scan::lock`.
            is_movable: is_alone
                || only_locks
                || self.transaction().is_some() && changes().all(|change| rests_on_its_lock(route, change)),
            takes_any_match: is_alone || !changes().any(is_sorted),
            is_repeatable: (is_alone || only_locks) && postings.is_empty(),
            ahead_at: round.ahead.as_ref().map(|ahead| ahead.time),
        };
        let ahead = round.ahead.map(|mut ahead| {
            ahead.answered.extend(round.runs.iter().map(|(group, _)| *group));
            ahead
        });
        let (this, unanswered) = (&*self, &Cell::new(round.runs.len()));
        let mut requests = round.runs.into_iter().zip(needed).map(|((group, statements), needed)| async move {
            let scope = match (this.transaction(), id) {
                (Some(transaction), _) => transaction.write_scope(group, company),
                (None, id) => WriteScope::Alone {
                    id: id.expect("a write outside a transaction has an ID, or has been lent one"),
                    floor: this.worker.floor(),
                },
            };
            let numbers = statements.iter().map(|statement| statement.number).collect();
            let (collection, unvalidated) = (route.reference(group), this.write_options.unvalidated);
            let may_use_reserve = this.worker.may_use_reserve();
            let mut write =
                Write { collection, scope, statements, ordered, unvalidated, may_use_reserve, posted: Vec::new() };
            note_posted(&mut write, &needed);
            let mut reply = RunReply { group, numbers, notice: None, written: None, statements: Vec::new() };
            let written = match this.ask_leading_primary(route, group, write).await {
                Ok((write, written)) if this.transaction().is_none() && !written.unposted.is_empty() => {
                    rarely(|| this.post_and_go_on(route, group, write, written)).await
                }
                Ok((write, written)) if !is_notice(&written) || unanswered.get() == 1 => {
                    reply.statements = write.statements;
                    Ok(written)
                }
                // Its place would be gone by the time that the other groups had answered.
                Ok((mut write, notice)) => {
                    number_after(&mut write, reply.notice.insert(notice));
                    rarely(|| this.ask_write(route, group, write)).await.map(|(write, written)| {
                        reply.statements = write.statements;
                        written
                    })
                }
                Err(fault) => Err(fault),
            };
            unanswered.set(unanswered.get() - 1);
            Ok::<_, Cause>(RunReply { written: Fault::unless_moved(written)?, ..reply })
        });
        let (mut has_posted, mut is_checked) = (!postings.is_empty(), false);
        let mut answers: SmallVec<[_; 1]> = match (requests.len(), &ahead) {
            // Nothing can see a transaction's documents yet, so they need not wait for their entries.
            _ if has_posted => {
                let posting = || this.post_in_transaction(route, postings);
                rarely(|| try_join(try_join_all(&mut requests), posting())).await?.0.into()
            }
            (_, Some(Ahead { time, answered })) => {
                // If it fails, so will the check that is then made as usual.
                let check =
                    async { Ok(!Rule::CheckAhead.holds() || this.check_refresh(*time, answered).await.is_ok()) };
                let answers;
                (answers, is_checked) = Box::pin(async { try_join(try_join_all(&mut requests), check).await }).await?;
                answers.into()
            }
            (1, None) => smallvec![requests.next().expect("there is one").await?],
            _ => try_join_all(&mut requests).await?.into(),
        };
        drop(requests);
        let unposted = answers.iter_mut().filter_map(|answer| answer.written.as_mut());
        let unposted: Vec<_> = unposted.flat_map(|written| std::mem::take(&mut written.unposted)).collect();
        if !unposted.is_empty() {
            has_posted = true;
            rarely(|| self.post_in_transaction(route, unposted)).await?;
        }
        if let (true, Scope::Transaction(transaction)) = (has_posted, &mut self.scope) {
            transaction.posted_at = self.worker.floor();
        }

        if let Some(transaction) = self.transaction_mut() {
            transaction.has_written |= !only_locks;
            let changed = (!only_locks).then_some(route.entry().id);
            for RunReply { group, notice, written, .. } in &answers {
                notice.iter().chain(written).for_each(|written| transaction.note_written(*group, changed, written));
            }
        }
        if let ([RunReply { group, statements, written: Some(written), .. }], false) = (&mut answers[..], only_locks)
            && is_notice(written)
            && let Some(statement) = statements.pop()
        {
            let time = self.worker.tick().max(self.transaction().ok_or_else(unexpected_reply)?.snapshot);
            let mut round = Round { ahead: Some(Ahead { time, answered: Groups::new() }), ..Round::default() };
            round.push(*group, statement, 0);
            return rarely(|| self.send_round(route, round, id, ordered)).await;
        }
        if !only_locks {
            let written = || answers.iter().filter_map(|answer| Some((answer.group, answer.written.as_ref()?)));
            let time_of = |written: &Written| written.refreshed_to.or(company.ahead_at);
            if let Some((time, group)) = written().filter_map(|(group, it)| Some((time_of(it)?, group))).max() {
                let locked = |result: &StatementResult| matches!(result, StatementResult::Done { matched: true, .. });
                if !written().all(|(_, written)| time_of(written) == Some(time) || written.results.iter().all(locked)) {
                    return Err(Cause::new(
                        Code::WriteConflict,
                        "another transaction changed a document that this one writes",
                    ));
                }
                if !(is_checked && company.ahead_at == Some(time)) {
                    rarely(|| self.check_refresh(time, std::slice::from_ref(&group))).await?;
                }
                self.move_snapshot(time);
            }
        }
        if !only_locks && self.must_cover_earlier_writes() {
            let results = answers.iter().flat_map(|RunReply { group, statements, written, .. }| {
                let results = statements.iter().zip(written.iter().flat_map(|it| &it.results));
                results.filter_map(|(statement, result)| unlocked(*group, &statement.change, result))
            });
            let results: Vec<_> = results.collect();
            if !results.is_empty() && !rarely(|| self.are_current(route, &results)).await? {
                // Any other has had some effect, or would now run after the statements that followed it.
                let has_missed = |it: &RunReply| it.written.iter().all(|it| it.results == [StatementResult::NO_MATCH]);
                let missed = answers.pop().filter(|it| is_alone && has_missed(it)).ok_or_else(changed_search)?;
                rarely(|| self.catch_up(std::slice::from_ref(&missed.group))).await?;
                let mut round = Round::default();
                missed.statements.into_iter().for_each(|statement| round.push(missed.group, statement, 0));
                return rarely(|| self.send_round(route, round, id, ordered)).await;
            }
        }
        // After this round's own move, which they hold at, and before any other.
        if let Some(transaction) = self.transaction_mut() {
            for RunReply { group, statements, written, .. } in &answers {
                for (statement, result) in statements.iter().zip(written.iter().flat_map(|it| &it.results)) {
                    transaction.read_set.note_result(route, *group, &statement.change, result);
                }
            }
        }
        let is_departure = |result: &StatementResult| matches!(result, StatementResult::Departed { .. });
        let run = |RunReply { group, numbers, written, .. }| RunResult {
            group,
            numbers,
            refreshed_to: written.as_ref().and_then(|written| written.refreshed_to),
            is_checked,
            has_departure: written.iter().flat_map(|written| &written.results).any(is_departure),
            results: written.map(|written| written.results),
        };
        let mut runs: SmallVec<[_; 1]> = answers.into_iter().map(run).collect();
        if runs.iter().any(|run| run.has_departure) {
            rarely(|| self.deliver(route, &mut runs)).await?;
        }
        Ok(runs)
    }

    /// For a write outside a transaction, which has stopped at a statement whose entries had not been posted.
    async fn post_and_go_on(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        mut write: Write,
        mut written: Written,
    ) -> Result<Written, Fault> {
        let (mut results, mut refusals) = (Vec::new(), 0);
        loop {
            refusals = if written.results.is_empty() { refusals + 1 } else { 1 };
            write.statements.drain(..written.results.len().min(write.statements.len()));
            results.append(&mut written.results);
            let postings = std::mem::take(&mut written.unposted);
            match write.statements.first().map(|statement| &statement.change) {
                _ if postings.is_empty() => break,
                None => return Err(unexpected_reply().into()),
                Some(Change::Update { .. }) if refusals >= REFUSALS_MAX => {
                    results.push(StatementResult::SearchTooLong);
                    break;
                }
                Some(_) => note_posted(&mut write, &postings),
            }
            self.poster.post(self, route, postings).await?;
            if let WriteScope::Alone { floor, .. } = &mut write.scope
                && Rule::WriteAbovePosting.holds()
            {
                *floor = self.worker.floor();
            }
            (write, written) = self.ask_write(route, group, write).await?;
        }
        Ok(Written { results, ..written })
    }

    async fn post_in_transaction(&self, route: &Arc<Route>, postings: Vec<Posting>) -> Result<(), Cause> {
        let gone = || Cause::new(Code::SnapshotUnavailable, "a collection that it wrote to was dropped or renamed");
        Fault::unless_moved(self.poster.post(self, route, postings).await)?.ok_or_else(gone)
    }

    /// Queues for documents that the transaction will probably write, before the client has seen any version of them.
    /// The caller must move the snapshot to where the answers hold.
    pub(crate) async fn lock_before_reading(
        &mut self,
        route: &Arc<Route>,
        groups: &[GroupId],
        (query, limit): (&Query, u64),
        ahead: Option<Ahead>,
    ) -> Result<Vec<LockAnswer>, Fault> {
        let (target, is_ahead) = (Target { query: Query { sort: None, ..query.clone() }, only: None }, ahead.is_some());
        let mut round = Round { ahead, ..Round::default() };
        for &group in groups {
            round.push(group, Statement { number: 0, change: Change::Lock { target: target.clone(), limit } }, 0);
        }
        let runs = self.send_round(route, round, None, true).await?;
        if runs.iter().any(|run| run.results.is_none()) {
            // It may now hold a lock on a document that has changed since its snapshot, which no pin would notice.
            if is_ahead || runs.iter().any(|run| run.refreshed_to.is_some()) {
                self.fix_snapshot();
            }
            return Err(Fault::Moved);
        }
        let answer = |RunResult { results, refreshed_to, is_checked, .. }| LockAnswer {
            result: results.into_iter().flatten().next(),
            refreshed_to,
            is_checked,
        };
        Ok(runs.into_iter().map(answer).collect())
    }

    /// Before a read of these groups, sends them the deferred writes that it must see.
    pub(crate) async fn send_deferred(&mut self, route: &Arc<Route>, groups: &[GroupId]) -> Result<(), Fault> {
        let copies = &self.transaction().ok_or_else(unexpected_reply)?.copies;
        let behind = groups.iter().filter(|&&group| copies.has_deferred_in(route.entry().id, group));
        let round = Round { runs: behind.map(|&group| (group, Vec::new())).collect(), ..Round::default() };
        let runs = self.send_round(route, round, None, true).await?;
        if runs.iter().all(|run| run.results.is_some()) { Ok(()) } else { Err(Fault::Moved) }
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

fn is_notice(written: &Written) -> bool {
    matches!(written.results[..], [StatementResult::Next])
}

/// Makes a request that has been given notice into its transaction's next one in that group.
fn number_after(write: &mut Write, notice: &Written) {
    if let WriteScope::Transaction { participation, wants_notice, .. } = &mut write.scope {
        participation.sequence += 1;
        participation.term.get_or_insert(notice.term);
        *wants_notice = false;
    }
}

fn note_posted(write: &mut Write, postings: &[Posting]) {
    write.posted.extend(postings.iter().map(|posting| posting.digest(write.collection.id)));
    write.posted.sort_unstable();
}

fn is_sorted(change: &Change) -> bool {
    match change {
        Change::Insert(_) | Change::InsertTwin(_) | Change::Fail(_) | Change::Reserve(_) => false,
        Change::InsertUnmatched { .. } | Change::Miss | Change::MissTentatively => false,
        Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => {
            target.query.sort.is_some()
        }
    }
}
