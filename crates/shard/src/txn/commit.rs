//! Carrying out the decision on a transaction, a slice at a time.

use std::time::Duration;

use waybill_protocol::{AbortReason, Attempt, Decision, Instant, NameFilter, Receipt, Rule, Timestamp};
use waybill_storage::{Store, StoreError};

use crate::base::halt::Result;
use crate::base::wait::{LockKey, Progress, Wait};
use crate::data::Data;
use crate::data::changes::Author;
use crate::data::edit::{FinishedEdit, rows_to_stage};
use crate::data::observer::Observer;
use crate::env::Env;
use crate::env::budget::{LOCKS_PER_ROW, ROWS_PER_STATEMENT};
use crate::ledger::Ledger;
use crate::log::Log;
use crate::log::overlay::Secrecy;
use crate::txn::prepared::{Ending, PreparedTransaction, PreparedWrite};
use crate::txn::{Transactions, Waiters, votes};

impl Transactions {
    /// Returns whether this primary has a record of the attempt. If it has none, it may be one that was replaced before
    /// the prepare was sent, and its acknowledgement must not let the others forget.
    pub(crate) fn decide(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        waiters: &mut impl Waiters,
        observer: &mut impl Observer,
        store: &dyn Store,
        attempt: Attempt,
        decision: Decision,
        progress: &mut Progress,
    ) -> Result<bool> {
        let (shares, begun_at, rows) = match self.prepared.get(attempt) {
            Some(prepared) if prepared.committed_at.is_none() => {
                (prepared.shares.clone(), prepared.staged.as_ref().map(|staged| staged.commit_time), prepared.rows)
            }
            Some(_) => return Ok(true),
            None => {
                self.abort_open(env, log, waiters, attempt, AbortReason::RefusedElsewhere);
                return Ok(false);
            }
        };
        self.prepared.recovery_cost.note_progress(rows, env.now().instant);
        // A commit that has begun is finished, whoever asks.
        let decision = begun_at.map_or(decision, Decision::Commit);
        if decision == Decision::Superseded {
            let round = *progress.round.get_or_insert_with(|| log.request_round());
            if !log.is_confirmed(round) {
                return Err(Wait::Until(env.now().instant + Duration::from_millis(10)).into());
            }
        }
        let committed_at = match decision {
            Decision::Commit(time) => Some(time),
            Decision::Abort | Decision::Superseded => None,
        };
        if let Some(time) = committed_at {
            if Rule::CommitRaisesClock.holds() {
                log.observe(time);
                log.cover(env, time);
            }
            log.note_decision(time);
            if let Err(wait) = self.await_turn(env, attempt, &shares, time) {
                if self.has_waited_long(env, attempt, *progress.first_blocked.get_or_insert(env.now().instant)) {
                    self.commit_around_increments(env, log, data, ledger, observer, store, attempt, time)?;
                    progress.first_blocked = Some(env.now().instant);
                }
                return Err(wait.into());
            }
            self.stage_prepared(env, log, data, observer, store, attempt, time)?;
        }
        while let Some(write) = self.prepared.take_write(attempt) {
            assert!(committed_at.is_none(), "{attempt:?} has committed, and a write of it was about to be dropped");
            if let PreparedWrite::Share(key) = write {
                self.escrow.withdraw(&key, attempt);
            }
        }
        let doubt_at = env.now().instant + env.config().decision_overdue;
        let ending = self.prepared.decide(log, attempt, committed_at, doubt_at);
        env.charge(1 + ending.locks.len() / LOCKS_PER_ROW);
        log.count_operation();
        let is_logged = self.prepared.get(attempt).is_none_or(|prepared| prepared.committed_at == committed_at);
        assert!(is_logged, "{attempt:?} would let go of its locks before its outcome, {decision:?}, is logged");
        match committed_at {
            Some(time) => {
                if begun_at.is_some() {
                    note_late_commit(observer, &ending);
                }
                self.end_committed(env, log, data, ledger, observer, store, ending, time)?;
            }
            None => {
                votes::record_refusal(env, log, ledger, observer, store, ending.id)?;
                if decision == Decision::Abort {
                    self.note_veto(log, ledger, store, ending.id)?;
                }
                self.locks.release(ending.locks, attempt);
            }
        }
        Ok(true)
    }

    /// Whether a decision that has waited for its turn since then should `commit_around_increments`.
    pub(crate) fn has_waited_long(&self, env: &Env, attempt: Attempt, since: Instant) -> bool {
        env.now().instant - since >= env.config().turn_wait_max
            && self.prepared.get(attempt).is_some_and(PreparedTransaction::may_hold_up_others)
    }

    /// Carries out all of a commit but the increments whose turn has not come. Those may be behind a transaction that
    /// waits for another group's election, which must not hold up any other document.
    fn commit_around_increments(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        observer: &mut impl Observer,
        store: &dyn Store,
        attempt: Attempt,
        time: Timestamp,
    ) -> Result<()> {
        self.stage_prepared(env, log, data, observer, store, attempt, time)?;
        if let Some(ending) = self.prepared.unlock_staged(log, attempt, time) {
            env.charge(1 + ending.locks.len() / LOCKS_PER_ROW);
            log.count_operation();
            env.counters_mut().commits_around_increments += 1;
            // Its documents' ranges may now move, and its number must follow them.
            note_late_commit(observer, &ending);
            self.record_commit(log, data, ledger, observer, store, ending, time)?;
            self.locks.wake_readers(&LockKey::Turn(attempt));
        }
        Ok(())
    }

    /// Spends one slice on the writes of a prepared transaction that has committed, and asks for another if any are
    /// left. It passes over increments that are out of turn.
    fn stage_prepared(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        observer: &mut impl Observer,
        store: &dyn Store,
        attempt: Attempt,
        commit_time: Timestamp,
    ) -> Result<()> {
        let spent_max = env.spent() + env.config().rows_per_turn as usize;
        let (mut passed_over, mut stopped_at) = (Vec::new(), None);
        let author = self.prepared.get(attempt).map(|prepared| Author {
            id: prepared.participant_list.id,
            attempt,
            given_session: prepared.given_session,
            date: prepared.precommit_date,
        });
        while stopped_at.is_none()
            && let Some(write) = self.prepared.take_write(attempt)
        {
            let edit = match write {
                PreparedWrite::Edit(edit) => Some(edit),
                PreparedWrite::Share(key)
                    if self.escrow.previous(&key, attempt, commit_time).is_some()
                        || self.is_behind_write(&key, attempt) =>
                {
                    passed_over.push(key);
                    None
                }
                PreparedWrite::Share(key) => {
                    env.charge(ROWS_PER_STATEMENT);
                    env.metered(|env, _| self.redeem(env, log, data, store, key, attempt, commit_time))?
                }
            };
            let Some(edit) = edit else { continue };
            let key = edit.stored.key.clone();
            data.record_change(env, log, &edit, commit_time, author);
            stage_committed(env, log, data, observer, edit, commit_time, Secrecy::Decided);
            stopped_at = (env.spent() >= spent_max).then_some(key);
        }
        env.charge(passed_over.len());
        self.prepared.put_back(attempt, passed_over);
        if stopped_at.is_some_and(|last| self.prepared.pause(log, attempt, commit_time, last)) {
            env.counters_mut().commits_paused += 1;
            return Err(Wait::Until(env.now().instant).into());
        }
        Ok(())
    }

    pub(super) fn end_committed(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &Data,
        ledger: &mut Ledger,
        observer: &mut impl Observer,
        store: &dyn Store,
        ending: Ending,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        env.counters_mut().transactions_committed += 1;
        self.record_commit(log, data, ledger, observer, store, ending, time)
    }

    /// The locks go at once: whatever is written next follows these rows in the same log.
    fn record_commit(
        &mut self,
        log: &mut Log,
        data: &Data,
        ledger: &mut Ledger,
        observer: &mut impl Observer,
        store: &dyn Store,
        ending: Ending,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let session = ending.id.session;
        let names = ending.collections.iter().map(|&collection| data.collections().names_held(collection, session));
        let names = names.fold(NameFilter::default(), NameFilter::and);
        ledger.commit(log, store, ending.id, Vec::new(), names, time)?;
        observer.note_commit();
        if let Some(Receipt { id, statement, result, collection }) = ending.receipt {
            observer.note_receipt(collection.id);
            let names = data.collections().names_in(collection, id.session);
            ledger.commit(log, store, id, vec![(statement, result)], names, time)?;
        }
        self.locks.release(ending.locks, ending.attempt);
        Ok(())
    }
}

pub(super) fn stage_committed(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    observer: &mut impl Observer,
    edit: FinishedEdit,
    time: Timestamp,
    secrecy: Secrecy,
) {
    let bodies = [edit.before.body.as_ref(), edit.after.as_ref()];
    env.charge(rows_to_stage(data.collections(), &edit.stored.key, bodies, &edit.stored.entries));
    env.metered(|env, _| data.stage_edit(env, log, observer, edit, time, secrecy));
}

/// As `note_commit`, if some of the edits were staged in earlier slices, so that any migration of their collections may
/// have sent them. No other migration may wait for it, since its pause does not stop such commits.
fn note_late_commit(observer: &mut impl Observer, ending: &Ending) {
    ending.collections.iter().for_each(|&collection| observer.note_receipt(collection));
}
