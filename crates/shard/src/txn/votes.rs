//! This group's vote on a transaction.
//!
//! Invariant: the group votes once on each transaction ID, by whichever of a prepare, a commit or a refusal is staged
//! first. Every vote is looked up before anything else is checked, and is sent only once it is majority-committed.

use waybill_protocol::{AbortReason, Attempt, ParticipantList, Prepare, Receipt, Rule, SessionId, TransactionId, Vote};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Result, disk_full};
use crate::base::keys;
use crate::base::keys::DocumentKey;
use crate::base::wait::{LockKey, Wait};
use crate::data::Data;
use crate::data::changes::Author;
use crate::data::observer::Observer;
use crate::env::Env;
use crate::env::budget::TRANSACTION_BYTES_PER_ROW;
use crate::ledger::Ledger;
use crate::ledger::sessions::Fate;
use crate::log::Log;
use crate::log::overlay::Secrecy;
use crate::txn::locks::Mode;
use crate::txn::pinned_keys::PinnedKeys;
use crate::txn::prepared::{Ending, PreparedTransaction, collections_of};
use crate::txn::{Transactions, Waiters, commit};

impl Transactions {
    /// Votes yes, on a transaction of this weight. Unless it `is_prepared`, that commits it.
    pub(crate) fn accept(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        observer: &mut impl Observer,
        store: &dyn Store,
        prepare: &Prepare,
        given_session: Option<SessionId>,
        rows: usize,
        is_prepared: bool,
    ) -> Result<Vote> {
        let (id, attempt) = (prepare.participation.id, prepare.participation.attempt);
        let earlier = self.prepared.attempt_of(id);
        assert!(
            earlier.is_none() || !Rule::WriteOnceVote.holds(),
            "{id:?} got a vote for {attempt:?}, after one for {earlier:?}"
        );
        let (writes, mut locks) = self.open.remove(attempt).map(|open| (open.writes, open.locks)).unwrap_or_default();
        env.charge(writes.bytes / TRANSACTION_BYTES_PER_ROW);
        let pins = pinned(prepare).into_iter().filter(|_| Rule::PinReads.holds()).map(LockKey::Document);
        let held_before = locks.len();
        locks.extend(pins.filter(|lock| self.locks.acquire(lock.clone(), Mode::Pin, attempt)));
        // A write that was undone is held as a pin is, and may have been of any key.
        let pinned_keys = PinnedKeys::of(prepare, &locks[held_before..]).filter(|_| writes.undone.is_empty());
        let edits: Vec<_> = writes.edits.into_values().map(|edit| edit.finish(env.config().deltas_max)).collect();
        if let Some(Receipt { id, statement, .. }) = prepare.receipt {
            self.locks.acquire(LockKey::Receipt(id, statement), Mode::Exclusive, attempt);
            locks.push(LockKey::Receipt(id, statement));
        }
        let receipt = prepare.receipt.clone();
        log.observe(prepare.snapshot);
        if Rule::PrepareAbovePosting.holds() {
            log.observe(prepare.posted_at);
        }
        let time = log.tick(env);
        log.count_operation();
        if let Some((write, collection)) = prepare.receipt_elsewhere {
            let names = data.collections().names_held(collection, write.session);
            ledger.reach(log, store, write, names, time)?;
            observer.note_receipt(collection);
        }
        if !is_prepared {
            let collections = collections_of(edits.iter().map(|edit| &edit.stored.key));
            edits.into_iter().for_each(|edit| {
                data.record_change(env, log, &edit, time, Some(Author { id, given_session, attempt, date: None }));
                commit::stage_committed(env, log, data, observer, edit, time, Secrecy::UntilCommitted)
            });
            self.end_committed(
                env,
                log,
                data,
                ledger,
                observer,
                store,
                Ending { id, attempt, collections, receipt, locks },
                time,
            )?;
            return Ok(Vote::Committed { time: Some(time) });
        }
        let (participant_list, now) =
            (ParticipantList { id, attempt, groups: prepare.groups.clone(), is_one_round: false }, env.now().instant);
        let documents = locks.iter().filter(|lock| matches!(lock, LockKey::Document(_)));
        documents.for_each(|lock| self.locks.note_prepared(lock));
        let prepared =
            PreparedTransaction::new(participant_list.clone(), time, now, now + env.config().decision_overdue);
        let (shares, is_contended) = (writes.shares, prepare.contended);
        let pinned = [pinned(prepare), writes.undone].concat();
        // A history that begins later begins after this commit.
        let given_session = given_session.filter(|_| data.changes().is_recording());
        given_session.iter().for_each(|given| log.append_record(&keys::given_session(time), given));
        self.hold_prepared(
            log,
            PreparedTransaction { rows, shares, receipt, locks, is_contended, pinned_keys, given_session, ..prepared },
            edits,
            pinned,
        );
        Ok(Vote::Prepared { participant_list, time })
    }

    pub(crate) fn vote_cast(
        &mut self,
        env: &Env,
        log: &mut Log,
        ledger: &mut Ledger,
        waiters: &mut impl Waiters,
        observer: &mut impl Observer,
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
        Ok(match ledger.fate(log.view(store), id)? {
            Fate::Undecided if attempt.is_some_and(|attempt| self.prepared.get(attempt).is_some()) => {
                Some(self.refuse(env, log, ledger, waiters, observer, store, id, AbortReason::AttemptOfAnother)?)
            }
            Fate::Undecided => None,
            Fate::Committed => Some(Vote::Committed { time: None }),
            // `Written` would pass for a refusal, of a transaction that a lost group may have committed.
            Fate::Refused | Fate::Written if ledger.has_abstained(log.view(store), id)? => Some(Vote::Abstained),
            Fate::Written => {
                self.refuse(env, log, ledger, waiters, observer, store, id, AbortReason::Written)?;
                Some(Vote::Written)
            }
            Fate::Refused => Some(self.refuse(
                env,
                log,
                ledger,
                waiters,
                observer,
                store,
                id,
                attempt.and_then(|it| self.open.why_ended(it)).unwrap_or(AbortReason::Fenced),
            )?),
        })
    }

    pub(crate) fn poll(
        &mut self,
        env: &Env,
        log: &mut Log,
        ledger: &mut Ledger,
        waiters: &mut impl Waiters,
        observer: &mut impl Observer,
        store: &dyn Store,
        id: TransactionId,
        attempt: Option<Attempt>,
    ) -> Result<Vote> {
        if let Some(lock) = self.prepared.receipt_lock(id) {
            return Err(Wait::ToRead(lock).into());
        }
        let vote = match self.vote_cast(env, log, ledger, waiters, observer, store, id, attempt)? {
            Some(vote) => vote,
            // Any client can ask a status. A participant list is polled only to free the locks that it holds elsewhere.
            None if attempt.is_none() && !self.has_room_to_rule(env, log) => return Err(disk_full()),
            None => self.refuse(env, log, ledger, waiters, observer, store, id, AbortReason::Fenced)?,
        };
        if attempt.is_some() && matches!(vote, Vote::Refused { .. }) {
            self.note_veto(log, ledger, store, id)?;
        }
        Ok(vote)
    }

    /// For an attempt whose participant list lists this group, and which is refused here. That shows, even after a
    /// loss, that the ID has committed nowhere.
    pub(crate) fn note_veto(
        &self,
        log: &mut Log,
        ledger: &mut Ledger,
        store: &dyn Store,
        id: TransactionId,
    ) -> Result<(), StoreError> {
        let view = log.view(store);
        let is_refused = ledger.fate(view, id)? == Fate::Refused && !ledger.has_abstained(view, id)?;
        if is_refused && self.prepared.attempt_of(id).is_none() {
            ledger.veto(log, store, id)?;
        }
        Ok(())
    }

    pub(crate) fn refuse(
        &mut self,
        env: &Env,
        log: &mut Log,
        ledger: &mut Ledger,
        waiters: &mut impl Waiters,
        observer: &mut impl Observer,
        store: &dyn Store,
        id: TransactionId,
        reason: AbortReason,
    ) -> Result<Vote, StoreError> {
        if let Some((attempt, _)) = self.open.of_session(id.session).filter(|&(_, number)| number == id.number)
            && Rule::WriteOnceVote.holds()
        {
            self.abort_open(env, log, waiters, attempt, reason);
        }
        record_refusal(env, log, ledger, observer, store, id)?;
        Ok(refused(reason))
    }
}

pub(crate) fn refused(reason: AbortReason) -> Vote {
    Vote::Refused { reason }
}

pub(crate) fn pinned(prepare: &Prepare) -> Vec<DocumentKey> {
    prepare.pins.iter().filter_map(|(_, pin)| DocumentKey::from_row(&pin.0)).collect()
}

pub(super) fn record_refusal(
    env: &Env,
    log: &mut Log,
    ledger: &mut Ledger,
    observer: &mut impl Observer,
    store: &dyn Store,
    id: TransactionId,
) -> Result<(), StoreError> {
    if ledger.refuse(log, store, id, log.clock())? {
        observer.note_refusal(env);
    }
    Ok(())
}
