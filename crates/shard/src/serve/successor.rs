//! A member that has been elected, and does not serve yet.
//!
//! It must first read the definitions, and take over the locks, votes and outcomes of earlier primaries. Clients choose
//! how much there is of each. A primary that fell silent for all of it would be deposed, and so would each of its
//! successors, so it is done a turn at a time, and documents are fetched away from the thread.
//!
//! Invariant: nobody is given the `Shard` until it holds every lock that a prepare record lists.

use std::collections::{BTreeSet, VecDeque};

use waybill_protocol::{Attempt, GroupId, Instant, Now, ParticipantList, Rule, Term, Timestamp, TransactionId};
use waybill_storage::{Store, StoreError};

use crate::data::collections::Definitions;
use crate::data::documents::Version;
use crate::data::edit::StoredEdit;
use crate::data::increment::Increment;
use crate::env::halt::{damaged, decode_row};
use crate::log::keys::{self, DocumentKey};
use crate::schedule::prefetch::{Prefetch, PrefetchId};
use crate::txn::locks::{LockKey, Mode};
use crate::txn::prepared::{
    PrepareRecord, PreparedTransaction, Reach, Record, Stage, Staged, collections_of, first_key, rows_from,
};
use crate::txn::recovery_cost::{INHERITED_BYTES_PER_ROW, ROWS_PER_FETCH};
use crate::{Shard, ShardConfig};

/// Call `take_turn` until it gives the shard, and `poll_prefetch` after each.
pub struct Successor {
    config: ShardConfig,
    group: GroupId,
    term: Term,
    due: Instant,
    definitions: Definitions,
    /// Present once the definitions have been read.
    heir: Option<Heir>,
}

impl Successor {
    /// The store that it is shown must hold every entry of earlier terms, and no later one.
    pub fn new(config: ShardConfig, group: GroupId, term: Term, now: Instant) -> Self {
        Self { config, group, term, due: now, definitions: Definitions::default(), heir: None }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn take_turn(&mut self, store: &dyn Store, now: Now) -> Result<Option<Shard>, StoreError> {
        self.due = now.instant;
        if self.heir.is_none() {
            self.definitions.read_more(store)?;
            if self.definitions.are_complete() {
                let definitions = std::mem::take(&mut self.definitions);
                let shard = Shard::load(definitions, store, self.config.clone(), self.group, self.term, now)?;
                let next_record = Some(first_key(&shard.marks));
                self.heir = Some(Heir { shard, next_record, holdings: VecDeque::new(), taken: 0 });
            }
        }
        if let Some(heir) = &mut self.heir {
            heir.take_turn(store, now)?;
        }
        let is_ready = |heir: &mut Heir| heir.next_record.is_none() && heir.holdings.is_empty();
        Ok(self.heir.take_if(is_ready).map(|heir| heir.shard))
    }

    /// When the next turn is due, unless it waits for a prefetch.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.heir.as_ref().is_none_or(|heir| heir.shard.prefetches.is_idle()).then_some(self.due)
    }

    pub fn poll_prefetch(&mut self) -> Option<Prefetch> {
        self.heir.as_mut()?.shard.poll_prefetch()
    }

    pub fn handle_prefetched(&mut self, id: PrefetchId) {
        if let Some(heir) = &mut self.heir {
            heir.shard.prefetches.end(id);
        }
    }

    /// How many locks it has taken over so far.
    pub fn locks(&self) -> usize {
        self.heir.as_ref().map_or(0, |heir| heir.shard.locks.len())
    }
}

struct Heir {
    shard: Shard,
    /// The key of the first record that is unread, if any may be.
    next_record: Option<Vec<u8>>,
    /// From the records that have been read.
    holdings: VecDeque<(Attempt, Holding)>,
    /// How many have been taken up, which names a step's reads.
    taken: usize,
}

/// One part of a prepared transaction.
enum Holding {
    /// Its decision will need its session, and cannot stop for the disk.
    Session(TransactionId),
    Edit(StoredEdit),
    Share(DocumentKey, Increment),
    Lock(LockKey, Mode),
}

impl Heir {
    fn take_turn(&mut self, store: &dyn Store, now: Now) -> Result<(), StoreError> {
        self.shard.now = now;
        if self.holdings.is_empty() {
            self.read_records(store)?;
        }
        let versions = self.fetch(store)?.unwrap_or_default();
        for version in versions {
            let (attempt, holding) = self.holdings.pop_front().expect("one was fetched for each");
            self.shard.metered(|shard, _| shard.take_up(attempt, holding, version))?;
            self.taken += 1;
            if self.shard.has_had_turn(0) {
                break;
            }
        }
        self.shard.effort = 0;
        Ok(())
    }

    fn read_records(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        let Some(start) = self.next_record.take() else { return Ok(()) };
        let (mut rows, mut effort) = (rows_from(store, &start), 0);
        while rows.advance()? {
            if effort + self.holdings.len() >= self.shard.config.rows_per_turn as usize {
                self.next_record = Some(rows.key().to_vec());
                break;
            }
            effort += 1 + rows.value().len() / INHERITED_BYTES_PER_ROW;
            let Record { participant_list, prepared_at, stage } = decode_row(rows.value())?;
            let participant_list = ParticipantList::from(participant_list);
            if self.shard.prepared.get(participant_list.attempt).is_some() {
                return Err(damaged("two prepare records of one attempt"));
            }
            // All are in doubt at once: their routers may have died too.
            let now = self.shard.now.instant;
            let prepared = PreparedTransaction::new(participant_list, prepared_at, now, now);
            match stage {
                Stage::Committed(time) => {
                    self.shard.prepared.insert(PreparedTransaction { committed_at: Some(time), ..prepared })
                }
                Stage::Prepared(prepare) => {
                    let view = self.shard.overlay.view(store);
                    let staged = Staged::load(view, prepared_at)?;
                    let precommit_record = view.record(&keys::precommitted(prepared_at))?.unwrap_or_default();
                    self.list(PreparedTransaction { staged, precommit_record, ..prepared }, prepare);
                }
            }
        }
        Ok(())
    }

    /// A write that has been staged keeps only its locks, until the rest have been too or it has let them go.
    fn list(&mut self, mut prepared: PreparedTransaction, prepare: PrepareRecord) {
        let PrepareRecord { rows, mut edits, mut increments, mut pins, receipt, .. } = prepare;
        let attempt = prepared.participant_list.attempt;
        let mut hold = |holding| self.holdings.push_back((attempt, holding));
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
        for edit in edits.into_iter().filter(|edit| self.shard.collections.has_documents(edit.key.collection())) {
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
        self.shard.prepared.insert(PreparedTransaction { rows, receipt, ..prepared });
        self.shard.counters.inherited += 1;
    }

    /// The latest version under each of a turn's worth of holdings. `None` while they are on their way from disk.
    fn fetch(&mut self, store: &dyn Store) -> Result<Option<Vec<Version>>, StoreError> {
        let Shard { prefetches, documents, sessions, overlay, config, now, .. } = &mut self.shard;
        prefetches.read_step(store, (&self.taken.to_be_bytes(), 0), now.instant, |store| {
            let (view, mut versions, mut rows, mut has_missed) = (overlay.view(store), Vec::new(), 0, false);
            for (_, holding) in &self.holdings {
                let read = match holding {
                    Holding::Session(id) => Some(sessions.fate(view, *id).map(|_| Version::default())),
                    Holding::Edit(StoredEdit { is_insert: true, .. }) | Holding::Lock(..) => None,
                    Holding::Edit(StoredEdit { key, .. }) | Holding::Share(key, _) => Some(documents.latest(view, key)),
                };
                rows += if read.is_some() { ROWS_PER_FETCH } else { 1 };
                let version = match read {
                    // It goes on, so that all that it lacks is fetched together.
                    Some(Err(StoreError::Miss)) => {
                        has_missed = true;
                        Version::default()
                    }
                    read => read.transpose()?.unwrap_or_default(),
                };
                rows += version.body.as_ref().map_or(0, |body| body.len()) / INHERITED_BYTES_PER_ROW;
                versions.push(version);
                if rows >= config.rows_per_turn as usize {
                    break;
                }
            }
            if has_missed { Err(StoreError::Miss) } else { Ok(versions) }
        })
    }
}

impl Shard {
    fn take_up(&mut self, attempt: Attempt, holding: Holding, latest: Version) -> Result<(), StoreError> {
        match (holding, &latest.body) {
            // The document has gone with its collection.
            (Holding::Session(_), _) | (Holding::Share(..), None) => {}
            (Holding::Lock(lock, mode), _) => self.inherit_lock(attempt, lock, mode)?,
            (Holding::Edit(edit), _) => {
                for lock in LockKey::for_edit(&edit.key, &edit.entries) {
                    self.inherit_lock(attempt, lock, Mode::Exclusive)?;
                }
                self.prepared.add_edit(attempt, edit.restore(latest)?);
            }
            (Holding::Share(key, increment), Some(body)) => {
                let prepared_at = self.prepared.get(attempt).map_or(Timestamp::ZERO, |prepared| prepared.prepared_at);
                self.escrow.inherit(key.clone(), attempt, increment, prepared_at, body.clone())?;
                self.inherit_lock(attempt, LockKey::Document(key.clone()), Mode::Increment)?;
                self.prepared.add_share(attempt, key);
                self.counters.inherited_increments += 1;
            }
        }
        Ok(())
    }

    fn inherit_lock(&mut self, attempt: Attempt, lock: LockKey, mode: Mode) -> Result<(), StoreError> {
        self.effort += 1;
        if !self.locks.admits(&lock, mode, attempt) {
            return Err(damaged("two prepare records that hold one lock"));
        }
        let is_forgotten = !Rule::InheritLocks.holds() && !matches!(lock, LockKey::Turn(_));
        if is_forgotten || self.locks.acquire(lock.clone(), mode, attempt) {
            self.prepared.add_lock(attempt, lock);
        }
        Ok(())
    }
}
