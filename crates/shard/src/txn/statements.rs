//! What an open transaction keeps of its statements: their locks, their edits and their results.

use waybill_document::Code;
use waybill_protocol::{
    AbortReason, Attempt, Change, LinkId, Stall, Statement, StatementResult, Timestamp, Write, Written,
};

use crate::base::halt::{Halt, Result, fail};
use crate::base::wait::{LockKey, Wait};
use crate::data::collections::CollectionState;
use crate::data::edit::ROW_OVERHEAD_BYTES;
use crate::data::global::{gains, unposted};
use crate::env::Env;
use crate::log::Log;
use crate::txn::context::{Executed, StatementOptions};
use crate::txn::locks::Mode;
use crate::txn::{Transactions, Waiters};

impl Transactions {
    /// For a transaction that has joined.
    pub(crate) fn begin_write(
        &mut self,
        env: &Env,
        log: &mut Log,
        attempt: Attempt,
        snapshot: Timestamp,
        rank: Timestamp,
    ) {
        self.surrender_lease(log, attempt, snapshot);
        log.read_at(env, snapshot);
        let open = self.open.get_mut(attempt).expect("just joined");
        (open.parked, open.rank) = (None, open.rank.min(rank));
    }

    /// Answers a request whose statements have all run, and aborts the transaction if one has failed.
    pub(crate) fn end_write(
        &mut self,
        env: &mut Env,
        log: &Log,
        waiters: &mut impl Waiters,
        attempt: Attempt,
        snapshot: Timestamp,
        (write, collection): (&Write, &CollectionState),
        options: StatementOptions<'_>,
        mut ran: Result<()>,
    ) -> Result<Written> {
        let is_next = match &ran {
            Err(Halt::Wait(Wait::ToWrite(lock))) if options.wants_notice && write.statements.len() == 1 => {
                // Any later, and the lock might be free before the statement had come back.
                let is_just_prepared = |holder| self.prepared.get(holder).map(|it| it.held_since == env.now().instant);
                self.locks.keep_first_place(lock, options.rank, is_just_prepared)
            }
            _ => false,
        };
        if is_next {
            self.open.get_mut(attempt).into_iter().for_each(|open| open.add_result(StatementResult::Next));
            ran = Ok(());
        }
        let read_at = self.open.get(attempt).and_then(|open| open.refreshed_to).unwrap_or(snapshot);
        let locked_until = if ran.is_ok() { self.grant_lease(env, log, attempt, read_at) } else { Timestamp::ZERO };
        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        open.seen = open.seen.max(log.take_seen());
        log.note_seen(open.seen);
        match ran {
            Ok(()) => {
                (open.stall.0, open.answered) = (Stall::Running, env.now().instant);
                let refreshed_to = open.refreshed_to.take();
                let (results, shared) = (std::mem::take(&mut open.partial), !open.writes.shares.is_empty());
                let unposted = std::mem::take(&mut open.unposted);
                let written = Written {
                    results,
                    term: env.term(),
                    configuration: None,
                    refreshed_to,
                    shared,
                    locked_until,
                    unposted,
                };
                let has_failed = matches!(written.results.last(), Some(StatementResult::Failed(_)));
                (open.sequence, open.has_failed) = (open.sequence + 1, has_failed);
                open.keep_reply(written.clone());
                let stall = if is_next { open.stall_elsewhere } else { std::mem::take(&mut open.stall_elsewhere) };
                self.note_stall(env, waiters, attempt, stall);
                // An earlier statement, in another group, may yet prove to have taken a key that the transaction wrote here.
                if has_failed && !collection.has_spanning_index {
                    self.abort_open(env, log, waiters, attempt, AbortReason::StatementFailed);
                }
                Ok(written)
            }
            Err(Halt::Fail(failure)) => {
                env.counters_mut().conflicts += 1;
                self.abort_open(env, log, waiters, attempt, AbortReason::StatementConflicted);
                Err(failure.into())
            }
            Err(halt) => Err(halt),
        }
    }

    pub(crate) fn add_result(&mut self, attempt: Attempt, result: StatementResult) {
        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        open.add_result(result);
    }

    /// Takes the locks of a statement that has run, and keeps its edit and its result.
    pub(crate) fn add_statement(
        &mut self,
        env: &mut Env,
        attempt: Attempt,
        collection: &CollectionState,
        write: &Write,
        statement: &Statement,
        Executed { result, edit, unchanged }: Executed,
    ) -> Result<()> {
        env.counters_mut().statements += 1;

        for key in edit.iter().map(|edit| &edit.key).chain(&unchanged) {
            self.keep_lock(env, attempt, key);
        }
        let open = self.open.get_mut(attempt).expect("nothing ends a transaction while its statement runs");
        open.add_unposted(unposted(collection, edit.as_ref(), &write.posted)?);
        if let Some(edit) = edit.as_ref().filter(|_| collection.has_spanning_index) {
            let gains = gains(collection, edit, open.writes.edits.get(&edit.key))?;
            open.add_unposted(gains.into_iter().map(|gain| gain.into_report(open.partial.len())).collect());
        }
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
        // A standby's source may have made this one edit outside a transaction, where there is no such limit.
        let is_lone_copy = matches!(statement.change, Change::Replicate(_)) && open.writes.edits.len() == 1;
        if open.writes.weight().max(in_reply) > env.config().transaction_bytes_max && !is_lone_copy {
            let message = format!(
                "A transaction may write at most {} MiB in one group",
                env.config().transaction_bytes_max >> 20
            );
            return Err(fail(Code::TransactionTooLarge, message));
        }

        open.add_result(result);
        Ok(())
    }

    /// The rest of the request runs at this later snapshot.
    pub(crate) fn refresh(&mut self, env: &mut Env, attempt: Attempt, time: Timestamp) {
        if let Some(open) = self.open.get_mut(attempt) {
            open.refreshed_to = Some(time);
        }
        env.counters_mut().snapshot_advances += 1;
    }

    /// After each run of one of its writes, whatever came of it.
    pub(crate) fn note_request(&mut self, attempt: Attempt, link: LinkId) {
        self.open.get_mut(attempt).into_iter().for_each(|open| open.link = Some(link));
        self.open.recount(attempt);
    }
}
