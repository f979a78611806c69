//! The group's record of its clients' changes, for change streams. A store has none of it until recording is turned on.
//!
//! Invariant: a change's row is staged in the same log entry as its version, and from `History::complete_from` on no row
//! is missing. Copying a range and sweeping it away are no client's changes, and are not recorded.

mod catalog;
mod creations;
mod description;
mod history;
mod record;

use std::collections::BTreeMap;

use bytes::Bytes;
use waybill_protocol::{
    ChangeHistory, ChangePage, CollectionId, GroupId, HistoryNonce, Position, Timestamp, decode, request,
};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use self::creations::Creation;
use self::history::History;
pub(crate) use self::history::SPARE_BYTES_MIN;
pub(crate) use self::record::Author;
use self::record::Departed;
use crate::base::halt::{damaged, decode_row};
use crate::base::keys;
use crate::data::Data;
use crate::data::edit::FinishedEdit;
use crate::env::Env;
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::Log;
use crate::log::overlay::{Secrecy, View};

pub(crate) struct Changes {
    /// Absent while recording is off.
    history: Option<History>,
    /// For a history that has yet to begin.
    nonce: Option<HistoryNonce>,
    /// Collections that were dropped or suspended while a prepared transaction had still to write to them.
    departed: BTreeMap<CollectionId, Departed>,
    creations: BTreeMap<CollectionId, Creation>,
}

impl Changes {
    pub(super) fn load(env: &Env, store: &dyn Store) -> Result<Self, StoreError> {
        let departed = store.get(Table::Records, keys::DEPARTED)?.as_deref().map(decode_row).transpose()?;
        Ok(Self {
            history: History::load(env, store)?,
            nonce: None,
            departed: departed.unwrap_or_default(),
            creations: creations::load(store)?,
        })
    }

    pub(crate) fn is_recording(&self) -> bool {
        self.history.is_some()
    }

    /// Absent until `complete`.
    pub(crate) fn extent(&self) -> Option<ChangeHistory> {
        self.history.as_ref()?.extent()
    }

    /// Records all that is staged from now on.
    pub(crate) fn turn_on(&mut self, env: &Env, log: &mut Log, request: &request::RecordChanges) {
        self.history.get_or_insert_with(|| History::new(env, request.retention)).retain(env, log, request.retention);
    }

    pub(crate) fn nonce(&mut self, env: &Env, log: &mut Log) -> HistoryNonce {
        *self.nonce.get_or_insert_with(|| HistoryNonce(env.term(), log.tick(env)))
    }

    /// Vouches that no change from `time` on has been missed.
    pub(crate) fn complete(&mut self, env: &Env, log: &mut Log, time: Timestamp) {
        self.nonce = None;
        self.history.iter_mut().for_each(|history| history.begin_at(env, log, time));
    }

    pub(crate) fn note_read(&mut self, env: &Env) {
        self.history.iter_mut().for_each(|history| history.note_read(env));
    }

    /// One slice of the rows before `end`.
    pub(crate) fn page(
        env: &mut Env,
        view: View<'_>,
        read: &request::ReadChanges,
        end: Position,
    ) -> Result<ChangePage, StoreError> {
        let mut page = ChangePage { rows: Vec::new(), next: end.max(read.from.clone()) };
        let (start, end) = (&keys::change(&read.from), &keys::change(&page.next));
        let mut rows = view.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        let (mut passed, mut bytes_passed, mut bytes_kept, mut cost) = (0, 0, 0, 1);
        while rows.advance()? {
            let position = || keys::split_change(rows.key()).ok_or_else(|| damaged("a change's key"));
            if passed > 0 && (cost >= env.slice_rows() as usize || bytes_kept >= read.bytes_max as usize) {
                page.next = position()?;
                break;
            }
            let (namespace, collection): (&str, CollectionId) = decode(rows.value()).map_err(damaged)?;
            let database = namespace.split('.').next().unwrap_or_default();
            if collection.is_system() || ["", database, namespace].iter().any(|scope| read.scopes.contains(*scope)) {
                view.note_seen(rows.reveal_after());
                bytes_kept += rows.key().len() + rows.value().len();
                page.rows.push((position()?, Bytes::copy_from_slice(rows.value())));
            }
            (passed, bytes_passed) = (passed + 1, bytes_passed + rows.value().len());
            cost = 1 + passed / KEYS_PER_ROW + rows_in(bytes_passed);
        }
        env.charge(cost);
        Ok(page)
    }

    /// Takes on a closed group's rows. Their keys name that group, so a repeat changes nothing.
    pub(crate) fn adopt(&mut self, env: &Env, log: &mut Log, request: &request::AdoptChanges) {
        let request::AdoptChanges { rows, complete_from } = request;
        let Some(history) = self.history.as_mut().filter(|history| history.extent().is_some()) else { return };
        let bytes = rows.iter().map(|(position, row)| put_row(log, position, row.clone())).sum();
        if let Some((last, _)) = rows.last() {
            history.note_adopted(last.time, bytes);
            history.allow_for_adopted(log, last.time, bytes);
        }
        history.begin_at(env, log, *complete_from);
    }

    /// Lets go of what is too old or too much, and stops recording if nobody wants it.
    fn upkeep(&mut self, env: &Env, log: &mut Log, is_being_written: impl Fn(CollectionId) -> bool) {
        self.history.take_if(|history| !history.upkeep(env, log));
        if self.departed.extract_if(.., |&id, _| !is_being_written(id)).count() > 0 {
            self.save_departed(log);
        }
    }

    fn save_departed(&self, log: &mut Log) {
        if self.departed.is_empty() {
            log.append(Mutation::Delete { table: Table::Records, key: keys::DEPARTED });
        } else {
            log.append_record(keys::DEPARTED, &self.departed);
        }
    }
}

/// Gives its size.
fn put_row(log: &mut Log, position: &Position, row: Bytes) -> u64 {
    let key = keys::change(position);
    let bytes = key.len() + row.len();
    log.put(Table::Records, &key, row, Secrecy::UntilCommitted);
    bytes as u64
}

impl Data {
    pub(crate) fn changes(&self) -> &Changes {
        &self.changes
    }

    pub(crate) fn changes_mut(&mut self) -> &mut Changes {
        &mut self.changes
    }

    pub(crate) fn keep_up_changes(
        &mut self,
        env: &Env,
        log: &mut Log,
        is_being_written: impl Fn(CollectionId) -> bool,
    ) {
        self.changes.upkeep(env, log, &is_being_written);
        self.forget_creations(log, is_being_written);
    }

    /// Whether no client can ever have changed anything here.
    pub(crate) fn is_unused(&self, env: &Env) -> bool {
        let may_have_forgotten = env.term().was_vouched_since(Default::default());
        env.group() != GroupId::CATALOG && !may_have_forgotten && self.collections.last_id().is_system()
    }

    /// For a collection that is about to lose its name, and that a prepared transaction has still to write to.
    pub(crate) fn keep_name_for_changes<'a>(
        &mut self,
        log: &mut Log,
        id: CollectionId,
        prepared: impl Iterator<Item = &'a FinishedEdit>,
    ) {
        let held = self.collections.live(id).filter(|held| !held.definition.is_suspended());
        if let Some(held) = held.filter(|_| self.changes.is_recording()) {
            self.changes.departed.insert(id, Departed::of(held, prepared));
            self.changes.save_departed(log);
        }
    }
}
