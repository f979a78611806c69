//! Sending a round of a transaction's writes or locks, and moving its snapshot to where the answers hold.
//!
//! Invariant: a group is enlisted before it is sent anything, so that an abort reaches it. And a write's result is given only once
//! it holds at the transaction's snapshot, with every write that was acknowledged before the transaction began.

use std::cell::Cell;
use std::sync::Arc;

use futures::future::try_join;
use smallvec::{SmallVec, smallvec};
use waybill_catalog::{Groups, Route};
use waybill_document::Code;
use waybill_protocol::{
    Change, CollectionRef, Gain, GroupId, Query, Rule, Statement, StatementResult, Target, Timestamp, Write,
    WriteScope, Written,
};

use super::current::{changed_search, is_costly_to_check, unlocked};
use super::gains::Ran;
use super::send::{Round, RunResult, Runs};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::{Operation, Scope};
use crate::runtime::{rarely, try_join_all};
use crate::transaction::{RoundTraits, rests_on_its_lock};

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

struct RunReply {
    group: GroupId,
    numbers: SmallVec<[u32; 4]>,
    /// One that has already been acted on.
    notice: Option<Written>,
    /// Absent if the route was out of date.
    written: Option<Written>,
    /// Those that `written` answers.
    statements: Vec<Statement>,
    /// The version that they ran under.
    collection: CollectionRef,
    gains: Vec<(usize, Gain)>,
}

/// What came of one round trip.
struct Exchange {
    replies: Runs<RunReply>,
    has_posted: bool,
    /// As in `RunResult`.
    is_checked: bool,
}

impl Operation {
    pub(super) async fn send_in_transaction(
        &mut self,
        route: &Arc<Route>,
        round: Round,
        ahead: Option<Ahead>,
        ordered: bool,
    ) -> Result<Runs<RunResult>, Cause> {
        self.enlist_groups(route, &round, ahead.is_some()).await?;
        let (is_alone, only_locks) = (round.has_one_statement(), round.only_locks());
        let ahead_at = ahead.as_ref().map(|ahead| ahead.time);
        let Exchange { mut replies, has_posted, is_checked } = self.exchange(route, round, ahead, ordered).await?;
        let Scope::Transaction(transaction) = &mut self.scope else { return Err(unexpected_reply()) };
        if has_posted {
            transaction.posted_at = self.worker.floor();
        }
        transaction.has_written |= !only_locks;
        let changed = (!only_locks).then_some(route.entry().id);
        for RunReply { group, notice, written, .. } in &replies {
            notice.iter().chain(written).for_each(|written| transaction.note_written(*group, changed, written));
        }
        // After a round of locks, the caller moves the snapshot.
        if !only_locks {
            if let [RunReply { group, statements, written: Some(written), .. }] = &mut replies[..]
                && is_notice(written)
                && let Some(statement) = statements.pop()
            {
                let ahead = Ahead { time: self.worker.tick().max(transaction.snapshot), answered: Groups::new() };
                let round = Round::of_one(*group, statement);
                return rarely(|| self.send_in_transaction(route, round, Some(ahead), ordered)).await;
            }
            self.move_to_replies(&replies, ahead_at, is_checked).await?;
            if self.may_have_missed_a_write(route, &replies).await? {
                // Any other has had some effect, or would now run after the statements that followed it.
                let has_missed = |it: &RunReply| it.written.iter().all(|it| it.results == [StatementResult::NO_MATCH]);
                let missed = replies.pop().filter(|it| is_alone && has_missed(it)).ok_or_else(changed_search)?;
                rarely(|| self.catch_up(std::slice::from_ref(&missed.group))).await?;
                let mut round = Round::default();
                missed.statements.into_iter().for_each(|statement| round.push(missed.group, statement, 0));
                return rarely(|| self.send_in_transaction(route, round, None, ordered)).await;
            }
        }
        if replies.iter().any(|reply| !reply.gains.is_empty()) {
            rarely(|| self.clear_round(route, replies.iter_mut().filter_map(RunReply::as_ran).collect())).await?;
        }
        // After this round's own move, which they hold at, and before any other.
        let read_set = &mut self.transaction_mut().ok_or_else(unexpected_reply)?.read_set;
        for (group, change, result) in replies.iter().flat_map(RunReply::results) {
            read_set.note_result(route, group, change, result);
        }
        let runs = replies.into_iter().map(|it| RunResult::new(it.group, it.numbers, it.written, is_checked));
        self.deliver_departures(route, runs.collect()).await
    }

    /// It also catches up first, if that is cheaper than checking the results afterwards.
    async fn enlist_groups(&mut self, route: &Arc<Route>, round: &Round, is_ahead: bool) -> Result<(), Cause> {
        if let Some((transaction, group)) = self.transaction().zip(round.groups().next()) {
            transaction.claim.note_write(&self.worker, group);
        }
        if self.must_cover_earlier_writes() {
            let groups: Groups = round.groups().collect();
            self.probe_early(route, false, &groups);
            // A read that locks has its own copy of the snapshot.
            let may_move = !is_ahead && !round.only_locks();
            if may_move && (is_costly_to_check(round.statements()) || self.may_be_far_behind(&groups)) {
                rarely(|| self.try_to_catch_up(route, &groups)).await?;
            }
        }
        let Scope::Transaction(transaction) = &mut self.scope else { return Err(unexpected_reply()) };
        round.groups().for_each(|group| transaction.enlist(&self.worker, route, group));
        Ok(())
    }

    /// Sends each group its statements. Entries are posted, or a move `ahead` is checked, in the same round trip.
    async fn exchange(
        &self,
        route: &Arc<Route>,
        round: Round,
        mut ahead: Option<Ahead>,
        ordered: bool,
    ) -> Result<Exchange, Cause> {
        let (transaction, needed) = (self.transaction().ok_or_else(unexpected_reply)?, round.postings(route));
        let (postings, changes) = (needed.concat(), || round.statements().map(|statement| &statement.change));
        let is_simple = round.has_one_statement() || round.only_locks();
        let traits = RoundTraits {
            // The pages that come with locks are all taken at one time; see `Scan::lock`.
            is_movable: is_simple || changes().all(|change| rests_on_its_lock(route, change)),
            takes_any_match: round.has_one_statement() || !changes().any(wants_first_match),
            is_repeatable: is_simple && postings.is_empty(),
            ahead_at: ahead.as_ref().map(|ahead| ahead.time),
        };
        ahead.iter_mut().for_each(|ahead| ahead.answered.extend(round.groups()));
        let unanswered = &Cell::new(needed.len());
        let mut requests = round.into_runs().into_iter().zip(needed).map(|(run, needed)| async move {
            let (group, numbers) = (run.0, run.1.iter().map(|statement| statement.number).collect());
            let write = self.new_write(route, run, transaction.write_scope(group, traits), ordered, &needed);
            let mut notice = None;
            let answer = match self.ask_leading_primary(route, group, write).await {
                // Its place would be gone by the time that the other groups had answered.
                Ok((mut write, written)) if is_notice(&written) && unanswered.get() > 1 => {
                    number_after(&mut write, notice.insert(written));
                    rarely(|| self.ask_write(route, group, write)).await
                }
                answer => answer,
            };
            unanswered.set(unanswered.get() - 1);
            let (write, mut written) = Fault::unless_moved(answer)?.unzip();
            let gains = written.as_mut().map(|it| Gain::take_reported(&mut it.unposted)).unwrap_or_default();
            let (collection, statements) =
                write.map_or((route.reference(group), Vec::new()), |it| (it.collection, it.statements));
            Ok::<_, Cause>(RunReply { group, numbers, notice, written, statements, collection, gains })
        });
        let (mut has_posted, mut is_checked) = (!postings.is_empty(), false);
        let mut replies: Runs<_> = match (requests.len(), &ahead) {
            // Nothing can see a transaction's documents yet, so they need not wait for their entries.
            _ if has_posted => {
                rarely(|| try_join(try_join_all(&mut requests), self.post_beside(route, postings))).await?.0.into()
            }
            (_, Some(Ahead { time, answered })) => {
                // If it fails, so will the check that is then made as usual.
                let check =
                    async { Ok(!Rule::CheckAhead.holds() || self.check_refresh(*time, answered).await.is_ok()) };
                let replies;
                (replies, is_checked) = Box::pin(async { try_join(try_join_all(&mut requests), check).await }).await?;
                replies.into()
            }
            (1, None) => smallvec![requests.next().expect("there is one").await?],
            _ => try_join_all(&mut requests).await?.into(),
        };
        let unposted = replies.iter_mut().filter_map(|reply| reply.written.as_mut());
        let unposted: Vec<_> = unposted.flat_map(|written| std::mem::take(&mut written.unposted)).collect();
        if !unposted.is_empty() {
            has_posted = true;
            rarely(|| self.post_beside(route, unposted)).await?;
        }
        Ok(Exchange { replies, has_posted, is_checked })
    }

    /// Moves the snapshot to the latest time at which any group has run its statements. `is_checked` is said of `ahead_at`.
    async fn move_to_replies(
        &mut self,
        replies: &[RunReply],
        ahead_at: Option<Timestamp>,
        is_checked: bool,
    ) -> Result<(), Cause> {
        let written = || replies.iter().filter_map(|reply| Some((reply.group, reply.written.as_ref()?)));
        let time_of = |written: &Written| written.refreshed_to.or(ahead_at);
        let Some((time, group)) = written().filter_map(|(group, it)| Some((time_of(it)?, group))).max() else {
            return Ok(());
        };
        let locked = |result: &StatementResult| matches!(result, StatementResult::Done { matched: true, .. });
        if !written().all(|(_, written)| time_of(written) == Some(time) || written.results.iter().all(locked)) {
            return Err(Cause::new(Code::WriteConflict, "another transaction changed a document that this one writes"));
        }
        if !(is_checked && ahead_at == Some(time)) {
            rarely(|| self.check_refresh(time, std::slice::from_ref(&group))).await?;
        }
        self.move_snapshot(time);
        Ok(())
    }

    /// Whether some result would differ with a write that was acknowledged before the transaction began.
    async fn may_have_missed_a_write(&self, route: &Arc<Route>, replies: &[RunReply]) -> Result<bool, Cause> {
        if !self.must_cover_earlier_writes() {
            return Ok(false);
        }
        let results = replies.iter().flat_map(RunReply::results);
        let results: Vec<_> = results.filter_map(|(group, change, result)| unlocked(group, change, result)).collect();
        Ok(!results.is_empty() && !rarely(|| self.are_current(route, &results)).await?)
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
        let mut round = Round::default();
        for &group in groups {
            round.push(
                group,
                Statement { number: 0, change: Change::Lock { target: target.clone(), limit }, digest: None },
                0,
            );
        }
        let runs = self.send_in_transaction(route, round, ahead, true).await?;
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
        let round = Round::empty_for(behind.copied());
        let runs = self.send_in_transaction(route, round, None, true).await?;
        if runs.iter().all(|run| run.results.is_some()) { Ok(()) } else { Err(Fault::Moved) }
    }
}

impl RunReply {
    fn as_ran(&mut self) -> Option<Ran<'_>> {
        let Self { group, statements, collection, written, gains, .. } = self;
        Some(Ran {
            group: *group,
            collection: *collection,
            statements,
            written: written.as_mut()?,
            gains: std::mem::take(gains),
        })
    }

    fn results(&self) -> impl Iterator<Item = (GroupId, &Change, &StatementResult)> {
        let results = self.statements.iter().zip(self.written.iter().flat_map(|it| &it.results));
        results.map(|(statement, result)| (self.group, &statement.change, result))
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

fn wants_first_match(change: &Change) -> bool {
    match change {
        Change::Insert(_) | Change::InsertTwin(_) | Change::Fail(_) | Change::Reserve(_) => false,
        Change::WriteAs(_) | Change::Replicate(_) => false,
        Change::InsertUnmatched { .. }
        | Change::InsertBeside { .. }
        | Change::PutBack { .. }
        | Change::Miss
        | Change::MissTentatively => false,
        Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => {
            !target.query.takes_any_match()
        }
    }
}
