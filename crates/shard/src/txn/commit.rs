//! This group's side of a commit: voting, and carrying out the decision.
//!
//! Invariant: the group votes once on each transaction ID, by whichever of a prepare, a commit or a refusal is staged
//! first. Every vote is looked up before anything else is checked, and is sent only once it is majority-committed.

use std::time::Duration;

use std::ops::Range;

use waybill_document::{Code, Error};
use waybill_protocol::{
    AbortReason, Attempt, CollectionRef, Decision, Failure, Instant, NameFilter, ParticipantList, Prepare, Receipt,
    Reply, Rule, SessionId, StatementResult, Timestamp, TransactionId, Vote,
};
use waybill_storage::{Store, StoreError};

use crate::data::edit::FinishedEdit;
use crate::env::effort::{LOCKS_PER_ROW, ROWS_PER_STATEMENT, TRANSACTION_BYTES_PER_ROW};
use crate::env::halt::{Halt, Result, disk_full};
use crate::ledger::claim_replicas::claiming_namesakes;
use crate::ledger::sessions::{Fate, Session, committed_namesakes};
use crate::log::keys::DocumentKey;
use crate::log::overlay::Secrecy;
use crate::migration::PinnedKeys;
use crate::schedule::waiting::Wait;
use crate::shard::{Progress, Shard};
use crate::txn::locks::{LockKey, Mode};
use crate::txn::prepared::{Ending, PreparedTransaction, PreparedWrite, collections_of};
use crate::txn::recovery_cost::rows_to_stage;

const SESSIONS_COMPARED_PER_ROW: usize = 256;

fn refused(reason: AbortReason) -> Vote {
    Vote::Refused { reason }
}

fn pinned(prepare: &Prepare) -> Vec<DocumentKey> {
    prepare.pins.iter().filter_map(|(_, pin)| DocumentKey::from_row(&pin.0)).collect()
}

impl Shard {
    pub(crate) fn vote(&mut self, store: &dyn Store, prepare: &Prepare) -> Result<Vote> {
        let (id, attempt) = (prepare.participation.id, prepare.participation.attempt);
        match self.vote_cast(store, id, Some(attempt))? {
            Some(Vote::Refused { .. }) if !Rule::WriteOnceVote.holds() => {}
            // This attempt's writes are still here, so it was some other that committed.
            Some(Vote::Committed { .. }) if self.open.get(attempt).is_some() => {
                self.abort_open(attempt, AbortReason::NumberUsed);
                return Ok(refused(AbortReason::NumberUsed));
            }
            Some(vote) => return Ok(vote),
            None => {}
        }
        self.release_provisional(attempt);
        self.await_room(prepare)?;
        let grounds = match self.await_followed(store, attempt)? {
            true => self.grounds_to_refuse(store, prepare)?,
            false => Some(AbortReason::BehindOverdue),
        };
        let grounds = grounds.or((!self.has_room_to_vote(attempt)).then_some(AbortReason::NoSpace));
        let rows = self.weights(prepare).sum();
        let (is_prepared, is_crowded_out) = (self.must_prepare(prepare, rows), self.lacks_room(prepare, rows));
        if let Some(reason) = grounds.or(is_crowded_out.then_some(AbortReason::TooMuchPrepared)) {
            self.abort_open(attempt, reason);
            return Ok(self.refuse(store, id, reason)?);
        }

        let (writes, mut locks) = self.open.remove(attempt).map(|open| (open.writes, open.locks)).unwrap_or_default();
        self.effort += writes.bytes / TRANSACTION_BYTES_PER_ROW;
        let pins = pinned(prepare).into_iter().filter(|_| Rule::PinReads.holds()).map(LockKey::Document);
        let held_before = locks.len();
        locks.extend(pins.filter(|lock| self.locks.acquire(lock.clone(), Mode::Pin, attempt)));
        // A write that was undone is held as a pin is, and may have been of any key.
        let pinned_keys = PinnedKeys::of(prepare, &locks[held_before..]).filter(|_| writes.undone.is_empty());
        let edits: Vec<_> = writes.edits.into_values().map(|edit| edit.finish(self.config.deltas_max)).collect();
        if let Some(Receipt { id, statement, .. }) = prepare.receipt {
            self.locks.acquire(LockKey::Receipt(id, statement), Mode::Exclusive, attempt);
            locks.push(LockKey::Receipt(id, statement));
        }
        let receipt = prepare.receipt.clone();
        self.timeline.observe(prepare.snapshot);
        if Rule::PrepareAbovePosting.holds() {
            self.timeline.observe(prepare.posted_at);
        }
        let time = self.tick();
        self.overlay.count_operation();
        if let Some((write, collection)) = prepare.receipt_elsewhere {
            let names = self.collections.names_held(collection, write.session);
            self.sessions.reach(store, &mut self.overlay, write, names, time)?;
            self.note_receipt(collection);
        }
        if !is_prepared {
            let collections = collections_of(edits.iter().map(|edit| &edit.stored.key));
            edits.into_iter().for_each(|edit| self.stage_committed(edit, time, Secrecy::UntilCommitted));
            self.end_committed(store, Ending { id, attempt, collections, receipt, locks }, time)?;
            return Ok(Vote::Committed { time: Some(time) });
        }
        let (participant_list, now) =
            (ParticipantList { id, attempt, groups: prepare.groups.clone(), is_one_round: false }, self.now.instant);
        let documents = locks.iter().filter(|lock| matches!(lock, LockKey::Document(_)));
        documents.for_each(|lock| self.locks.note_prepared(lock));
        let prepared =
            PreparedTransaction::new(participant_list.clone(), time, now, now + self.config.decision_overdue);
        let (shares, is_contended) = (writes.shares, prepare.contended);
        let pinned = [pinned(prepare), writes.undone].concat();
        self.hold_prepared(
            PreparedTransaction { rows, shares, receipt, locks, is_contended, pinned_keys, ..prepared },
            edits,
            pinned,
        );
        Ok(Vote::Prepared { participant_list, time })
    }

    fn grounds_to_refuse(&mut self, store: &dyn Store, prepare: &Prepare) -> Result<Option<AbortReason>, StoreError> {
        let participation = &prepare.participation;
        let reason = match self.held_for(participation) {
            _ if !Rule::CountStatements.holds() => None,
            Ok(open) if open.sequence == participation.sequence && open.partial.is_empty() => None,
            Ok(_) => Some(AbortReason::StatementRunning),
            // A group that only keeps the receipt, or pins, was sent no statements.
            Err(AbortReason::LostWithPrimary) if participation.sequence == 0 => None,
            Err(reason) => Some(reason),
        };
        if self.moves.closed {
            return Ok(Some(AbortReason::GroupClosed));
        } else if reason.is_none() && self.pins_are_astray(prepare, &pinned(prepare)) {
            return Ok(Some(AbortReason::PinMoved));
        } else if reason.is_none() && self.rests_on_replaced(prepare) {
            return Ok(Some(AbortReason::DependencyReplaced));
        }
        if reason.is_none()
            && !self.apply_deferred(store, participation.attempt, prepare.snapshot, &prepare.deferred)?
        {
            return Ok(Some(AbortReason::DeferredTooLate));
        }
        if reason.is_none() && !self.may_pin(store, participation.attempt, &pinned(prepare), prepare.snapshot)? {
            return Ok(Some(AbortReason::PinRefused));
        }
        let (None, Some(receipt)) = (reason, &prepare.receipt) else { return Ok(reason) };
        if self.is_stale(receipt.collection) {
            return Ok(Some(AbortReason::ReceiptStale));
        } else if self.check_unpaused(receipt.collection.id, Some(participation.attempt)).is_err() {
            return Ok(Some(AbortReason::RangePaused));
        }
        let claimed = !self.locks.holders(&LockKey::Receipt(receipt.id, receipt.statement)).is_empty();
        let unused =
            matches!(self.look_up_receipt(store, receipt.id, receipt.statement, receipt.collection)?, Ok(None));
        Ok((claimed || !unused).then_some(AbortReason::RepeatedWrite))
    }

    pub(crate) fn poll(&mut self, store: &dyn Store, id: TransactionId, attempt: Option<Attempt>) -> Result<Vote> {
        if let Some(lock) = self.prepared.receipt_lock(id) {
            return Err(Wait::ToRead(lock).into());
        }
        let vote = match self.vote_cast(store, id, attempt)? {
            Some(vote) => vote,
            // Any client can ask a status. A participant list is polled only to free the locks that it holds elsewhere.
            None if attempt.is_none() && !self.has_room_to_rule() => return Err(disk_full()),
            None => self.refuse(store, id, AbortReason::Fenced)?,
        };
        if attempt.is_some() && matches!(vote, Vote::Refused { .. }) {
            self.note_veto(store, id)?;
        }
        Ok(vote)
    }

    /// For an attempt whose participant list lists this group, and which is refused here. That shows, even after a loss, that the ID
    /// has committed nowhere.
    pub(crate) fn note_veto(&mut self, store: &dyn Store, id: TransactionId) -> Result<(), StoreError> {
        let view = self.overlay.view(store);
        let is_refused = self.sessions.fate(view, id)? == Fate::Refused && !self.sessions.has_abstained(view, id)?;
        if is_refused && self.prepared.attempt_of(id).is_none() {
            self.sessions.veto(store, &mut self.overlay, id)?;
        }
        Ok(())
    }

    pub(crate) fn namesakes(&mut self, store: &dyn Store, of: SessionId) -> Result<Vec<u64>> {
        let mut found = committed_namesakes(self.overlay.view(store), of)?;
        found.extend(claiming_namesakes(self.overlay.view(store), of)?);
        let open = self.open.iter().map(|(_, open)| open.id.session);
        let under_way = open.chain(self.prepared.iter().map(|prepared| prepared.participant_list.id.session));
        found.extend(under_way.filter(|session| session.is_namesake_of(of)));
        self.effort +=
            (self.open.len() + self.prepared.undecided() + self.prepared.outcomes()) / SESSIONS_COMPARED_PER_ROW;
        Ok(found.into_iter().map(|session| session.tag() ^ of.tag()).collect())
    }

    fn vote_cast(
        &mut self,
        store: &dyn Store,
        id: TransactionId,
        attempt: Option<Attempt>,
    ) -> Result<Option<Vote>, StoreError> {
        if let Some(prepared) = self.prepared.attempt_of(id).and_then(|held| self.prepared.get(held)) {
            let begun_at = prepared.staged.as_ref().map(|staged| staged.commit_time);
            return Ok(Some(match prepared.committed_at.or(begun_at) {
                _ if attempt.is_some_and(|asked| asked != prepared.participant_list.attempt) => {
                    refused(AbortReason::NumberUsed)
                }
                Some(time) => Vote::Committed { time: Some(time) },
                None => self.in_doubt_after_loss_vote(prepared.participant_list.attempt).unwrap_or_else(|| {
                    Vote::Prepared { participant_list: prepared.participant_list.clone(), time: prepared.prepared_at }
                }),
            }));
        }
        Ok(match self.sessions.fate(self.overlay.view(store), id)? {
            Fate::Undecided if attempt.is_some_and(|attempt| self.prepared.get(attempt).is_some()) => {
                Some(self.refuse(store, id, AbortReason::AttemptOfAnother)?)
            }
            Fate::Undecided => None,
            Fate::Committed => Some(Vote::Committed { time: None }),
            // `Written` would pass for a refusal, of a transaction that a lost group may have committed.
            Fate::Refused | Fate::Written if self.sessions.has_abstained(self.overlay.view(store), id)? => {
                Some(Vote::Abstained)
            }
            Fate::Written => {
                self.refuse(store, id, AbortReason::Written)?;
                Some(Vote::Written)
            }
            Fate::Refused => Some(self.refuse(
                store,
                id,
                attempt.and_then(|it| self.open.why_ended(it)).unwrap_or(AbortReason::Fenced),
            )?),
        })
    }

    fn refuse(&mut self, store: &dyn Store, id: TransactionId, reason: AbortReason) -> Result<Vote, StoreError> {
        if let Some((attempt, _)) = self.open.of_session(id.session).filter(|&(_, number)| number == id.number)
            && Rule::WriteOnceVote.holds()
        {
            self.abort_open(attempt, reason);
        }
        self.record_refusal(store, id)?;
        Ok(refused(reason))
    }

    fn record_refusal(&mut self, store: &dyn Store, id: TransactionId) -> Result<(), StoreError> {
        if self.sessions.refuse(store, &mut self.overlay, id, self.timeline.clock())? {
            self.note_refusal();
        }
        Ok(())
    }

    /// Returns whether this primary has a record of the attempt. If it has none, it may be one that was replaced before
    /// the prepare was sent, and its acknowledgement must not let the others forget.
    pub(crate) fn decide(
        &mut self,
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
                self.abort_open(attempt, AbortReason::RefusedElsewhere);
                return Ok(false);
            }
        };
        self.prepared.recovery_cost.note_progress(rows, self.now.instant);
        // A commit that has begun is finished, whoever asks.
        let decision = begun_at.map_or(decision, Decision::Commit);
        if decision == Decision::Superseded {
            let round = *progress.round.get_or_insert_with(|| self.outbox.request_round());
            if !self.outbox.is_confirmed(round) {
                return Err(Wait::Until(self.now.instant + Duration::from_millis(10)).into());
            }
        }
        let committed_at = match decision {
            Decision::Commit(time) => Some(time),
            Decision::Abort | Decision::Superseded => None,
        };
        if let Some(time) = committed_at {
            if Rule::CommitRaisesClock.holds() {
                self.timeline.observe(time);
                self.timeline.cover(&mut self.overlay, self.now, time);
            }
            self.acknowledged.note_decision(time);
            if let Err(wait) = self.await_turn(attempt, &shares, time) {
                if self.has_waited_long(attempt, *progress.first_blocked.get_or_insert(self.now.instant)) {
                    self.commit_around_increments(store, attempt, time)?;
                    progress.first_blocked = Some(self.now.instant);
                }
                return Err(wait.into());
            }
            self.stage_prepared(store, attempt, time)?;
        }
        while let Some(write) = self.prepared.take_write(attempt) {
            assert!(committed_at.is_none(), "{attempt:?} has committed, and a write of it was about to be dropped");
            if let PreparedWrite::Share(key) = write {
                self.escrow.withdraw(&key, attempt);
            }
        }
        let doubt_at = self.now.instant + self.config.decision_overdue;
        let ending = self.prepared.decide(&mut self.overlay, attempt, committed_at, doubt_at);
        self.effort += 1 + ending.locks.len() / LOCKS_PER_ROW;
        self.overlay.count_operation();
        match committed_at {
            Some(time) => {
                if begun_at.is_some() {
                    self.note_late_commit(&ending);
                }
                self.end_committed(store, ending, time)?;
            }
            None => {
                self.record_refusal(store, ending.id)?;
                if decision == Decision::Abort {
                    self.note_veto(store, ending.id)?;
                }
                self.locks.release(ending.locks, attempt);
            }
        }
        Ok(true)
    }

    /// Whether a decision that has waited for its turn since then should `commit_around_increments`.
    pub(crate) fn has_waited_long(&self, attempt: Attempt, since: Instant) -> bool {
        self.now.instant - since >= self.config.turn_wait_max
            && self.prepared.get(attempt).is_some_and(PreparedTransaction::may_hold_up_others)
    }

    /// Carries out all of a commit but the increments whose turn has not come. Those may be behind a transaction that
    /// waits for another group's election, which must not hold up any other document.
    fn commit_around_increments(&mut self, store: &dyn Store, attempt: Attempt, time: Timestamp) -> Result<()> {
        self.stage_prepared(store, attempt, time)?;
        if let Some(ending) = self.prepared.unlock_staged(&mut self.overlay, attempt, time) {
            self.effort += 1 + ending.locks.len() / LOCKS_PER_ROW;
            self.overlay.count_operation();
            self.counters.commits_around_increments += 1;
            // Its documents' ranges may now move, and its number must follow them.
            self.note_late_commit(&ending);
            self.record_commit(store, ending, time)?;
            self.locks.wake_readers(&LockKey::Turn(attempt));
        }
        Ok(())
    }

    /// Takes one turn at the writes of a prepared transaction that has committed, and asks for another if any are left.
    /// It passes over increments that are out of turn.
    fn stage_prepared(&mut self, store: &dyn Store, attempt: Attempt, commit_time: Timestamp) -> Result<()> {
        let effort_max = self.effort + self.config.rows_per_turn as usize;
        let (mut passed_over, mut stopped_at) = (Vec::new(), None);
        while stopped_at.is_none()
            && let Some(write) = self.prepared.take_write(attempt)
        {
            let edit = match write {
                PreparedWrite::Edit(edit) => Some(edit),
                PreparedWrite::Share(key) if self.escrow.previous(&key, attempt, commit_time).is_some() => {
                    passed_over.push(key);
                    None
                }
                PreparedWrite::Share(key) => {
                    self.effort += ROWS_PER_STATEMENT;
                    self.metered(|shard, _| shard.redeem(store, key, attempt, commit_time))?
                }
            };
            let Some(edit) = edit else { continue };
            let key = edit.stored.key.clone();
            self.stage_committed(edit, commit_time, Secrecy::Decided);
            stopped_at = (self.effort >= effort_max).then_some(key);
        }
        self.effort += passed_over.len();
        self.prepared.put_back(attempt, passed_over);
        if stopped_at.is_some_and(|last| self.prepared.pause(&mut self.overlay, attempt, commit_time, last)) {
            self.counters.commits_paused += 1;
            return Err(Wait::Until(self.now.instant).into());
        }
        Ok(())
    }

    fn stage_committed(&mut self, edit: FinishedEdit, time: Timestamp, secrecy: Secrecy) {
        let bodies = [edit.before.body.as_ref(), edit.after.as_ref()];
        self.effort += rows_to_stage(&self.collections, &edit.stored.key, bodies, &edit.stored.entries);
        self.metered(|shard, _| shard.stage_edit(edit, time, secrecy));
    }

    fn end_committed(&mut self, store: &dyn Store, ending: Ending, time: Timestamp) -> Result<(), StoreError> {
        self.counters.transactions_committed += 1;
        self.record_commit(store, ending, time)
    }

    /// The locks go at once: whatever is written next follows these rows in the same log.
    fn record_commit(&mut self, store: &dyn Store, ending: Ending, time: Timestamp) -> Result<(), StoreError> {
        let session = ending.id.session;
        let names = ending.collections.iter().map(|&collection| self.collections.names_held(collection, session));
        let names = names.fold(NameFilter::default(), NameFilter::and);
        self.sessions.commit(store, &mut self.overlay, ending.id, Vec::new(), names, time)?;
        self.note_commit();
        if let Some(Receipt { id, statement, result, collection }) = ending.receipt {
            self.note_receipt(collection.id);
            let names = self.collections.names_in(collection, id.session);
            self.sessions.commit(store, &mut self.overlay, id, vec![(statement, result)], names, time)?;
        }
        self.locks.release(ending.locks, ending.attempt);
        Ok(())
    }

    pub(crate) fn recall(
        &mut self,
        store: &dyn Store,
        id: TransactionId,
        statement: u32,
        collection: CollectionRef,
    ) -> Result<Option<StatementResult>> {
        let lock = LockKey::Receipt(id, statement);
        if !self.locks.holders(&lock).is_empty() {
            return Err(Wait::ToRead(lock).into());
        }
        match self.look_up_receipt(store, id, statement, collection)?? {
            // A miss or a refusal may yield to a receipt in a group that the old route does not lead to.
            None | Some(StatementResult::Missed | StatementResult::Refused(_)) if self.is_stale(collection) => {
                Err(Failure::StaleRouting.into())
            }
            // The router must load the route, and so hear that the write may have been erased.
            Some(_) if self.is_stale(collection) && crate::data::restores::count(self.overlay.view(store))? > 0 => {
                Err(Failure::StaleRouting.into())
            }
            receipt => Ok(receipt),
        }
    }

    pub(crate) fn list_receipts(
        &mut self,
        store: &dyn Store,
        id: TransactionId,
        statements: Range<u32>,
    ) -> Result<Reply> {
        if let Some(lock) = self.prepared.receipt_lock(id) {
            return Err(Wait::ToRead(lock).into());
        }
        let view = self.overlay.view(store);
        let session = self.sessions.take(view, id.session)?;
        let refusal = (session.bars(view, id.number)? || session.is_spent(id.number)).then(|| too_old(id));
        let receipts = session.receipts_among(id.number, statements);
        self.sessions.put_back(session);
        Ok(Reply::Receipts { receipts, refusal })
    }

    /// For a number that the session bars. A status query makes this group refuse even a write that has run where the
    /// present route leads. A number that has been passed is refused by any route, as its receipts may be gone everywhere.
    pub(crate) fn barred(&self, session: &Session, id: TransactionId, collection: CollectionRef) -> Halt {
        if !session.has_passed(id.number) && self.is_stale(collection) {
            return Failure::StaleRouting.into();
        }
        too_old(id).into()
    }

    fn is_stale(&self, collection: CollectionRef) -> bool {
        matches!(self.collections.routed(&self.overlay, collection), Err(Failure::StaleRouting))
    }

    fn look_up_receipt(
        &mut self,
        store: &dyn Store,
        id: TransactionId,
        statement: u32,
        collection: CollectionRef,
    ) -> Result<Result<Option<StatementResult>>, StoreError> {
        let view = self.overlay.view(store);
        let session = self.sessions.take(view, id.session)?;
        let refusal = session.bars(view, id.number)?.then(|| self.barred(&session, id, collection));
        let receipt = session.receipt(id.number, statement).cloned();
        self.sessions.put_back(session);
        Ok(refusal.map_or(Ok(receipt), Err))
    }
}

pub(crate) fn too_old(id: TransactionId) -> Error {
    let message =
        format!("Write {} of this session cannot run: a later one has, or its status was asked for", id.number);
    Error::new(Code::TransactionTooOld, message)
}
