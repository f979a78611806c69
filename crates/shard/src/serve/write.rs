//! Serving a batch of statements, alone or in a transaction.

use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::{
    AbortReason, Attempt, Change, CollectionId, DeferredWrite, Failure, Participation, Pin, Posting, Rule, Stall,
    Statement, StatementResult, Timestamp, TransactionId, Write, Written,
};
use waybill_storage::Store;

use crate::data::edit::ROW_OVERHEAD_BYTES;
use crate::data::global::unposted;
use crate::env::halt::{Halt, Result, fail};
use crate::ledger::sessions::{Receipts, Session};
use crate::log::overlay::Secrecy;
use crate::schedule::waiting::Wait;
use crate::serve::statement::{Context, Executed, done};
use crate::shard::{Progress, Shard};
use crate::txn::commit::too_old;
use crate::txn::locks::{LockKey, Mode};
use crate::txn::open::{Open, aborted};

const REPLICATION_PAUSE: Duration = Duration::from_millis(2);
/// For telling a bulk load from a live batch. A load comes as many batches, each of them split among the groups.
const ROWS_PER_BATCHED_STATEMENT: usize = 64;
const PARSED_BYTES_PER_ROW: usize = 256;

/// What a transaction's statement may do in place of waiting or failing; see `WriteScope::Transaction`.
#[derive(Clone, Copy)]
pub(crate) struct Liberties<'a> {
    pub(crate) may_refresh: bool,
    pub(crate) may_share: bool,
    pub(crate) wants_notice: bool,
    pub(crate) pins: &'a [Pin],
    pub(crate) deferred: &'a [DeferredWrite],
    /// Its place in queues.
    pub(crate) rank: Timestamp,
}

impl Shard {
    pub(crate) fn write_alone(
        &mut self,
        store: &dyn Store,
        cached: &dyn Store,
        write: &Write,
        id: TransactionId,
        floor: Timestamp,
        progress: &mut Progress,
    ) -> Result<Written> {
        if write.statements.len() == 1 {
            self.turns.note_live(self.now.instant);
        }
        self.turns.check_rested(self.now.instant, progress.results.len() * ROWS_PER_BATCHED_STATEMENT)?;
        self.timeline.observe(floor);
        self.supersede_open(id);
        let session = self.sessions.take(self.overlay.view(cached), id.session);
        let mut session = session.map_err(|error| Halt::from(error).contained())?;
        let (mut receipts, bytes_before) = (Receipts::new(), self.overlay.bytes());
        let ran = self.run_alone(cached, write, id, &session, &mut receipts, progress).map_err(Halt::contained);
        // Also when the rest must wait: a statement and its receipt belong in one entry.
        if !receipts.is_empty() {
            self.note_receipt(write.collection.id);
            let names = self.collections.names_in(write.collection, id.session);
            session.commit(store, &mut self.overlay, id.number, receipts, names, self.timeline.clock())?;
        }
        self.sessions.put_back_changed(&mut self.overlay, session);
        let logged = self.overlay.bytes().saturating_sub(bytes_before);
        self.headroom.note_logged(write.collection.id, logged, self.now.instant);
        ran.map(|unposted| Written {
            unposted,
            results: std::mem::take(&mut progress.results),
            term: self.term,
            refreshed_to: None,
            shared: false,
            locked_until: Timestamp::ZERO,
        })
    }

    /// Returns the entries of global indexes that it stopped for, if it did.
    fn run_alone(
        &mut self,
        store: &dyn Store,
        write: &Write,
        id: TransactionId,
        session: &Session,
        receipts: &mut Receipts,
        progress: &mut Progress,
    ) -> Result<Vec<Posting>> {
        // Another copy of this write is being carried out as a transaction, and will leave a receipt if it commits.
        if let Some(lock) = self.prepared.receipt_lock(id) {
            return Err(Wait::ToRead(lock).into());
        }
        if session.is_spent(id.number) || self.prepared.attempt_of(id).is_some() {
            return Err(too_old(id).into());
        }
        if session.bars(self.overlay.view(store), id.number)? {
            return Err(self.barred(session, id, write.collection));
        }
        let collection = self.collections.routed(&self.overlay, write.collection)?;
        self.check_not_closed()?;
        self.check_unpaused(collection.id(), None)?;
        // Transactions prepared after the request arrived were not acknowledged before it, and need not be seen.
        let prepared_by = *progress.arrival_time.get_or_insert(self.timeline.clock());
        let context = Context {
            store,
            collection: &collection,
            validator: collection.validator.as_deref().filter(|_| !write.unvalidated),
            explains: true,
            may_use_reserve: write.may_use_reserve,
            attempt: None,
            snapshot: Timestamp::MAX,
            prepared_by,
            reads: (&[], Timestamp::MAX),
            passes_shares: None,
        };
        let (effort_before, mut receipt_bytes) = (self.effort, session.receipt_bytes(id.number));
        for statement in &write.statements[progress.results.len()..] {
            if self.has_had_turn(effort_before) {
                self.turns.note_long(self.now.instant, self.effort - effort_before);
                return Err(Wait::Until(self.now.instant).into());
            }
            // A few bytes of statements can rewrite gigabytes, so a batch is held to the pace of replication too.
            if self.overlay.bytes() >= self.headroom.bytes_max(collection.id(), self.now.instant) {
                return Err(Wait::Until(self.now.instant + REPLICATION_PAUSE).into());
            }
            let receipt = session.receipt(id.number, statement.number).filter(|_| Rule::ReplayReceipts.holds());
            let is_real = collection.id() != CollectionId::NOTHING;
            // This copy's client will be told "no match", so the number must be committed first.
            let confirms = receipt == Some(&StatementResult::TentativeMiss)
                && (is_real || matches!(statement.change, Change::Miss));
            let change = if confirms { &Change::Miss } else { &statement.change };
            if let Some(result) = receipt.filter(|_| !confirms) {
                self.counters.replayed_statements += 1;
                progress.results.push(result.clone());
                if write.ordered && result.is_error() {
                    break;
                }
                continue;
            }
            let context = Context { explains: receipt_bytes.has_room_for_errors(), ..context };
            let executed = self.execute_alone(context, change, &mut progress.first_blocked);
            let Executed { result, edit, .. } = executed.or_else(as_result)?;
            if context.explains
                && matches!(&result, StatementResult::Failed(error) if error.code == Code::DocumentValidationFailure)
            {
                // Explaining a refusal parses the validator again, clause by clause.
                self.effort += collection.definition.options.len() / PARSED_BYTES_PER_ROW;
            }
            let mut needed = unposted(&collection, edit.as_ref(), &write.posted)?;
            if !needed.is_empty() {
                let later = &write.statements[progress.results.len() + 1..];
                needed.extend(self.foresee_postings(context, later, write));
                progress.last_statement_logged = false;
                return Ok(needed);
            }
            let result = receipt_bytes.admit(result);
            if let StatementResult::Done { .. } = result {
                let time = self.tick();
                if let Some(edit) = edit {
                    self.stage_edit(edit.finish(self.config.deltas_max), time, Secrecy::UntilCommitted);
                }
                self.overlay.count_operation();
                self.counters.statements += 1;
            }
            let result = if is_real && !confirms { result } else { unplaced(change, result) };
            // A failure has a receipt too, or a late copy could succeed after its client was told of a duplicate key.
            // Only a full disk is spared, whose reserve is for decisions.
            let (logged, stops) = match &result {
                StatementResult::Done { .. } | StatementResult::Missed | StatementResult::TentativeMiss => {
                    (true, false)
                }
                StatementResult::Failed(error) => (error.code != Code::OutOfDiskSpace, write.ordered),
                StatementResult::Refused(_) => (true, write.ordered),
                StatementResult::SearchTooLong
                | StatementResult::Departed { .. }
                | StatementResult::Locked(_)
                | StatementResult::Next => (false, true),
            };
            if logged {
                receipts.push((statement.number, result.clone()));
            }
            progress.last_statement_logged = logged;
            progress.results.push(result);
            if stops {
                break;
            }
        }
        Ok(Vec::new())
    }

    /// What the next statements would need as things stand, so that a batch does not stop at each one.
    fn foresee_postings(&mut self, context: Context<'_>, statements: &[Statement], write: &Write) -> Vec<Posting> {
        let (mut postings, effort_max) = (Vec::new(), self.effort + self.config.rows_per_turn as usize);
        for statement in statements {
            let Some(Ok(executed)) = (self.effort < effort_max).then(|| self.execute(context, &statement.change))
            else {
                break;
            };
            postings.extend(unposted(context.collection, executed.edit.as_ref(), &write.posted).unwrap_or_default());
        }
        postings
    }

    pub(crate) fn write_in_transaction(
        &mut self,
        store: &dyn Store,
        write: &Write,
        participation: &Participation,
        snapshot: Timestamp,
        age: Timestamp,
        liberties: Liberties<'_>,
    ) -> Result<Written> {
        let attempt = participation.attempt;
        // A router that is told its route is stale plans afresh and uses this sequence number again, perhaps for other
        // statements. So it is told that only if nothing has run under the number.
        let ran_in_full = |open: &&Open| participation.sequence < open.sequence;
        if let Some(open) = self.open.get(attempt).filter(ran_in_full) {
            self.overlay.note_seen(open.seen);
            let repeat = open.last_reply.clone().filter(|_| participation.sequence + 1 == open.sequence);
            // An older copy still: its router has had the answer and moved on.
            return repeat.ok_or_else(|| aborted(AbortReason::StatementOutOfTurn));
        }
        self.release_provisional(attempt);
        let routed = self.collections.routed(&self.overlay, write.collection);
        if routed.is_err() && self.open.get(attempt).is_some_and(|open| !open.partial.is_empty()) {
            self.abort_open(attempt, AbortReason::CollectionChangedMidWrite);
        }
        if routed.is_err() {
            self.leave_if_untouched(attempt);
        }
        let collection = routed?;
        self.check_not_closed()?;
        self.check_unpaused(collection.id(), Some(attempt))?;
        self.join(store, participation, snapshot, age)?;
        self.surrender_lease(attempt, snapshot);
        self.timeline.read_at(&mut self.overlay, self.now, snapshot);
        let open = self.open.get_mut(attempt).expect("just joined");
        (open.parked, open.rank) = (None, open.rank.min(liberties.rank));

        let context = Context {
            store,
            collection: &collection,
            validator: collection.validator.as_deref().filter(|_| !write.unvalidated),
            explains: true,
            may_use_reserve: false,
            attempt: Some(attempt),
            snapshot,
            prepared_by: snapshot,
            reads: (liberties.pins, snapshot),
            passes_shares: None,
        };
        let mut ran = self.run_in_transaction(context, attempt, write, liberties);
        let is_next = match &ran {
            Err(Halt::Wait(Wait::ToWrite(lock))) if liberties.wants_notice && write.statements.len() == 1 => {
                // Any later, and the lock might be free before the statement had come back.
                let is_just_prepared = |holder| self.prepared.get(holder).map(|it| it.held_since == self.now.instant);
                self.locks.keep_first_place(lock, liberties.rank, is_just_prepared)
            }
            _ => false,
        };
        if is_next {
            self.open.get_mut(attempt).into_iter().for_each(|open| open.add_result(StatementResult::Next));
            ran = Ok(());
        }
        let read_at = self.open.get(attempt).and_then(|open| open.refreshed_to).unwrap_or(snapshot);
        let locked_until = if ran.is_ok() { self.grant_lease(attempt, read_at) } else { Timestamp::ZERO };
        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        open.seen = open.seen.max(self.overlay.take_seen());
        self.overlay.note_seen(open.seen);
        match ran {
            Ok(()) => {
                (open.stall.0, open.answered) = (Stall::Running, self.now.instant);
                let refreshed_to = open.refreshed_to.take();
                let (results, shared) = (std::mem::take(&mut open.partial), !open.writes.shares.is_empty());
                let unposted = std::mem::take(&mut open.unposted);
                let written = Written { results, term: self.term, refreshed_to, shared, locked_until, unposted };
                open.sequence += 1;
                open.keep_reply(written.clone());
                let stall = if is_next { open.stall_elsewhere } else { std::mem::take(&mut open.stall_elsewhere) };
                self.note_stall(attempt, stall);
                if let Some(StatementResult::Failed(_)) = written.results.last() {
                    self.abort_open(attempt, AbortReason::StatementFailed);
                }
                Ok(written)
            }
            Err(Halt::Fail(failure)) => {
                self.counters.conflicts += 1;
                self.abort_open(attempt, AbortReason::StatementConflicted);
                Err(failure.into())
            }
            Err(halt) => Err(halt),
        }
    }

    fn run_in_transaction(
        &mut self,
        context: Context<'_>,
        attempt: Attempt,
        write: &Write,
        liberties: Liberties<'_>,
    ) -> Result<()> {
        let finished = self.open.get(attempt).map_or(0, |open| open.partial.len());
        // The router asks no more of a group that has answered a write at the later snapshot.
        if finished == 0 {
            self.check_guards_at(context.store, attempt, context.snapshot)?;
        }
        // Once a statement has run, it may have changed the same documents again.
        if finished == 0 && !self.apply_deferred(context.store, attempt, context.snapshot, liberties.deferred)? {
            return Err(fail(Code::WriteConflict, format!("Write conflict: {}", AbortReason::DeferredTooLate)));
        }
        // Counted from here, or a request could spend every turn on its deferred writes.
        let effort_before = self.effort;
        for statement in write.statements.iter().skip(finished) {
            if self.has_had_turn(effort_before) {
                return Err(Wait::Until(self.now.instant).into());
            }
            let context =
                context.at(self.open.get(attempt).and_then(|open| open.refreshed_to).unwrap_or(context.snapshot));
            if let Change::Lock { .. } = statement.change {
                let may_refresh = liberties.may_refresh && write.statements.len() == 1;
                let result = self.lock_for_read(context, attempt, &statement.change, may_refresh)?;
                let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
                open.add_result(result);
                continue;
            }
            let Executed { result, edit, unchanged } = match self.execute_at_snapshot(context, &statement.change) {
                Ok(Executed { edit: Some(edit), .. })
                    if liberties.may_share
                        && self.is_often_shared(&edit.key)
                        && self.try_share(context, attempt, &statement.change, liberties.rank, false)? =>
                {
                    shared()
                }
                Ok(executed) => executed,
                Err(obstacle) => self.get_past(obstacle, context, attempt, &statement.change, liberties)?,
            };
            self.counters.statements += 1;

            for key in edit.iter().map(|edit| &edit.key).chain(&unchanged) {
                self.keep_lock(attempt, key);
            }
            let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
            open.add_unposted(unposted(context.collection, edit.as_ref(), &write.posted)?);
            let locks = edit.iter().flat_map(|edit| LockKey::for_edit(&edit.key, &edit.entries));
            open.locks.extend(locks.filter(|lock| self.locks.acquire(lock.clone(), Mode::Exclusive, attempt)));
            if let Some(key) = unchanged
                && self.locks.acquire(LockKey::Document(key.clone()), Mode::Exclusive, attempt)
            {
                // The prepare record lists it.
                open.writes.bytes += ROW_OVERHEAD_BYTES + key.bytes().len();
                open.locks.push(LockKey::Document(key));
            }
            if let Some(edit) = edit {
                if let Change::InsertUnmatched { document, .. } = &statement.change {
                    self.pending_upserts.add(attempt, edit.key.clone(), document.clone());
                }
                open.writes.insert(edit);
            }
            let departed = |result: &StatementResult| match result {
                StatementResult::Departed { document, .. } => document.len(),
                _ => 0,
            };
            let in_reply = if departed(&result) > 0 { open.partial.iter().map(departed).sum() } else { 0 };
            if open.writes.bytes.max(in_reply) > self.config.transaction_bytes_max {
                let message = format!(
                    "A transaction may write at most {} MiB in one group",
                    self.config.transaction_bytes_max >> 20
                );
                return Err(fail(Code::TransactionTooLarge, message));
            }
            let stops = matches!(result, StatementResult::Failed(_) | StatementResult::SearchTooLong);
            open.add_result(result);
            if stops {
                break;
            }
        }
        Ok(())
    }

    /// Tries to save a statement that has met another transaction's lock or write.
    fn get_past(
        &mut self,
        obstacle: Halt,
        context: Context<'_>,
        attempt: Attempt,
        change: &Change,
        liberties: Liberties<'_>,
    ) -> Result<Executed> {
        let conflict = matches!(&obstacle, Halt::Fail(Failure::Error(error)) if error.code == Code::WriteConflict);
        let blocked = conflict || matches!(obstacle, Halt::Wait(_));
        if blocked
            && liberties.may_share
            && self.config.share_increments
            && self.try_share(context, attempt, change, liberties.rank, true)?
        {
            return Ok(shared());
        }
        // A lock protects what an earlier statement found, but not its finding nothing.
        let matched = |result: &StatementResult| matches!(result, StatementResult::Done { matched: true, .. });
        if !(conflict
            && liberties.may_refresh
            && self.open.get(attempt).is_some_and(|open| open.partial.iter().all(matched)))
        {
            return Err(obstacle);
        }
        let time = self.timeline.clock();
        let executed = self.execute_at_snapshot(context.at(time), change)?;
        if let Some(open) = self.open.get_mut(attempt) {
            open.refreshed_to = Some(time);
        }
        self.counters.snapshot_advances += 1;
        Ok(executed)
    }

    fn execute_at_snapshot(&mut self, context: Context<'_>, change: &Change) -> Result<Executed> {
        self.read_at(context.collection, context.snapshot)?;
        self.execute(context, change).or_else(as_result)
    }
}

fn shared() -> Executed {
    Executed { result: done(true, true, None), edit: None, unchanged: None }
}

/// An error that is the statement's own becomes its result. A conflict is the whole transaction's.
fn as_result(halt: Halt) -> Result<Executed> {
    match halt {
        Halt::Fail(Failure::Error(error)) if error.code != Code::WriteConflict => {
            Ok(Executed { result: StatementResult::Failed(error), edit: None, unchanged: None })
        }
        halt => Err(halt),
    }
}

/// Marks a result that no real collection gave, so that it yields to one that did.
fn unplaced(change: &Change, result: StatementResult) -> StatementResult {
    match result {
        StatementResult::Failed(error) if error.code != Code::OutOfDiskSpace => StatementResult::Refused(error),
        StatementResult::Done { .. } if matches!(change, Change::MissTentatively) => StatementResult::TentativeMiss,
        result if result == StatementResult::NO_MATCH => StatementResult::Missed,
        result => result,
    }
}
