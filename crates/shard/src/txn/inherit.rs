//! Taking over an earlier primary's prepared transactions, a part at a time; see `Successor`.

use std::collections::{BTreeSet, VecDeque};

use waybill_protocol::{Attempt, ParticipantList, PrecommitRecord, Rule, Timestamp, TransactionId};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{damaged, decode_row};
use crate::base::keys::{self, DocumentKey};
use crate::base::wait::LockKey;
use crate::data::Data;
use crate::data::documents::Version;
use crate::data::edit::StoredEdit;
use crate::data::increment::Increment;
use crate::env::Env;
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::locks::Mode;
use crate::txn::prepared::{PreparedTransaction, collections_of};
use crate::txn::record::{PrepareRecord, Reach, Record, Stage, Staged};

/// One part of a prepared transaction.
pub(crate) enum Holding {
    /// Its decision will need its session, and cannot stop for the disk.
    Session(TransactionId),
    Edit(StoredEdit),
    Share(DocumentKey, Increment),
    Lock(LockKey, Mode),
}

impl Transactions {
    pub(crate) fn take_up(
        &mut self,
        env: &mut Env,
        attempt: Attempt,
        holding: Holding,
        latest: Version,
    ) -> Result<(), StoreError> {
        match (holding, &latest.body) {
            // The document has gone with its collection.
            (Holding::Session(_), _) | (Holding::Share(..), None) => {}
            (Holding::Lock(lock, mode), _) => self.inherit_lock(env, attempt, lock, mode)?,
            (Holding::Edit(edit), _) => {
                for lock in LockKey::for_edit(&edit.key, &edit.entries) {
                    self.inherit_lock(env, attempt, lock, Mode::Exclusive)?;
                }
                self.prepared.add_edit(attempt, edit.restore(latest)?);
            }
            (Holding::Share(key, increment), Some(body)) => {
                let prepared_at = self.prepared.get(attempt).map_or(Timestamp::ZERO, |prepared| prepared.prepared_at);
                let (lock, followed_body) =
                    (LockKey::Document(key.clone()), self.prepared.prepared_body(&key).cloned());
                // Records come in order of time, so any write that it follows has been taken up.
                if self.precommit_time_of_holder(&lock).is_some() {
                    self.locks.note_prepared(&lock);
                }
                self.escrow.inherit(key.clone(), attempt, increment, prepared_at, body.clone(), followed_body)?;
                self.inherit_lock(env, attempt, lock, Mode::Increment)?;
                self.prepared.add_share(attempt, key);
                env.counters_mut().inherited_increments += 1;
            }
        }
        Ok(())
    }

    fn inherit_lock(&mut self, env: &mut Env, attempt: Attempt, lock: LockKey, mode: Mode) -> Result<(), StoreError> {
        env.charge(1);
        if !self.locks.admits(&lock, mode, attempt) {
            return Err(damaged("two prepare records that hold one lock"));
        }
        let is_forgotten = !Rule::InheritLocks.holds() && !matches!(lock, LockKey::Turn(_));
        if is_forgotten || self.locks.acquire(lock.clone(), mode, attempt) {
            self.prepared.add_lock(attempt, lock);
        }
        Ok(())
    }

    /// A write that has been staged keeps only its locks, until the rest have been too or it has let them go.
    fn list_holdings(
        &mut self,
        env: &mut Env,
        data: &Data,
        mut prepared: PreparedTransaction,
        prepare: PrepareRecord,
        holdings: &mut VecDeque<(Attempt, Holding)>,
    ) {
        let PrepareRecord { rows, mut edits, mut increments, mut pins, receipt, .. } = prepare;
        let attempt = prepared.participant_list.attempt;
        let mut hold = |holding| holdings.push_back((attempt, holding));
        hold(Holding::Session(prepared.participant_list.id));
        if let Some(receipt) = &receipt {
            hold(Holding::Lock(LockKey::Receipt(receipt.id, receipt.statement), Mode::Exclusive));
        }
        if !increments.is_empty() {
            hold(Holding::Lock(LockKey::Turn(attempt), Mode::Exclusive));
        }
        let written = || edits.iter().map(|edit| &edit.key).chain(increments.iter().map(|(key, _)| key));
        prepared.list_writes(written());
        pins.sort();
        prepared.pinned_in = collections_of(pins.iter());
        // A write's own lock holds its document.
        let written: BTreeSet<_> = written().collect();
        pins.retain(|key| !written.contains(key));
        if prepared.staged.as_ref().is_some_and(|staged| staged.reach == Reach::Unlocked) {
            (edits, pins) = Default::default();
            increments.retain(|(key, _)| !prepared.has_staged(key));
        }
        for edit in edits.into_iter().filter(|edit| data.collections().has_documents(edit.key.collection())) {
            if prepared.has_staged(&edit.key) {
                LockKey::for_edit(&edit.key, &edit.entries).for_each(|lock| hold(Holding::Lock(lock, Mode::Exclusive)));
            } else {
                hold(Holding::Edit(edit));
            }
        }
        for (key, increment) in increments {
            hold(match prepared.has_staged(&key) {
                true => Holding::Lock(LockKey::Document(key), Mode::Increment),
                false => Holding::Share(key, increment),
            });
        }
        pins.into_iter().for_each(|key| hold(Holding::Lock(LockKey::Document(key), Mode::Pin)));
        self.prepared.insert(PreparedTransaction { rows, receipt, ..prepared });
        env.counters_mut().inherited += 1;
    }

    /// Takes in one row, and adds what is left to `take_up` to `holdings`.
    pub(crate) fn inherit_record(
        &mut self,
        env: &mut Env,
        log: &Log,
        data: &Data,
        store: &dyn Store,
        row: &[u8],
        holdings: &mut VecDeque<(Attempt, Holding)>,
    ) -> Result<(), StoreError> {
        let Record { participant_list, prepared_at, stage } = decode_row(row)?;
        let participant_list = ParticipantList::from(participant_list);
        if self.prepared.get(participant_list.attempt).is_some() {
            return Err(damaged("two prepare records of one attempt"));
        }
        // All are in doubt at once: their routers may have died too.
        let now = env.now().instant;
        let prepared = PreparedTransaction::new(participant_list, prepared_at, now, now);
        let (prepare, pinned_keys) = match stage {
            Stage::Committed(time) => {
                self.prepared.insert(PreparedTransaction { committed_at: Some(time), ..prepared });
                return Ok(());
            }
            Stage::Prepared(prepare) => (prepare, None),
            Stage::PreparedWithPinnedKeys(prepare, keys) => (prepare, Some(keys)),
        };
        let view = log.view(store);
        let staged = Staged::load(view, prepared_at)?;
        let precommit_record = view.record(&keys::precommitted(prepared_at))?.unwrap_or_default();
        let precommit_date = match precommit_record {
            PrecommitRecord::At(_) => view.record(&keys::precommit_date(prepared_at))?,
            PrecommitRecord::Absent | PrecommitRecord::Untimed => None,
        };
        let given_session =
            if data.changes().is_recording() { view.record(&keys::given_session(prepared_at))? } else { None };
        let prepared =
            PreparedTransaction { staged, precommit_record, precommit_date, given_session, pinned_keys, ..prepared };
        self.list_holdings(env, data, prepared, prepare, holdings);
        Ok(())
    }
}
