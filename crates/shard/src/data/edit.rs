//! A change to one document, from the statement that makes it to the rows that record it.

use bson::{RawBson, rawdoc};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{Code, EntryBytes, Error, IndexKeys, KeptFilter, field, trusted};
use waybill_protocol::request::ChangedDocument;
use waybill_protocol::{CollectionId, Document, Timestamp};
use waybill_storage::{IndexEntry, StoreError, Table, VersionKind, apply_delta, version_key};

use crate::base::halt::{Result, damaged};
use crate::base::keys::{self, DocumentKey, EntryKey};
use crate::data::collections::{CollectionState, Collections, Index};
use crate::data::documents::Version;
use crate::data::observer::Observer;
use crate::data::walk::relist;
use crate::data::{Data, delta};
use crate::env::Env;
use crate::env::budget::rows_in;
use crate::log::Log;
use crate::log::outcome_log::ChangedOutcome;
use crate::log::overlay::{EntryNumber, Secrecy};

/// A delta saves too little on a document smaller than this.
const DELTA_WORTHWHILE_BYTES: usize = 256;
/// Each row counts for this much beyond its length, so that a limit in bytes also bounds the rows in one log entry.
pub(crate) const ROW_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug)]
pub(crate) struct Edit {
    pub(crate) key: DocumentKey,
    /// The latest committed version. It stays so while the edit's transaction holds the lock.
    pub(crate) before: Version,
    pub(crate) after: Option<Document>,
    /// In order of their keys.
    pub(crate) entries: Vec<EntryChange>,
    /// Its transaction has deleted `before`, so `after` is another document; see `document_incarnation`.
    pub(crate) follows_deletion: bool,
    /// Changes are being recorded, and its client replaced the document.
    pub(crate) is_replacement: bool,
    /// From `before` to `after`, if that has been worked out.
    pub(crate) delta: Option<Bytes>,
    /// A version of its collection under which the document is known to keep its shard key.
    pub(crate) keeps_key_under: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EntryChange {
    pub(crate) entry: EntryKey,
    pub(crate) gained: bool,
    /// Both gaining and losing a unique key lock it.
    pub(crate) unique: bool,
}

/// An edit as a prepare record holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredEdit {
    pub(crate) key: DocumentKey,
    pub(crate) row: VersionRow,
    /// There is no document there now, so a successor has nothing to read.
    pub(crate) is_insert: bool,
    pub(crate) entries: Vec<EntryChange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum VersionRow {
    Whole(#[serde(deserialize_with = "waybill_protocol::well_formed")] Document),
    Delta(Bytes),
    Deleted,
    /// A deletion and an insert at one time.
    Successor(#[serde(deserialize_with = "waybill_protocol::well_formed")] Document),
    /// As `Whole`, for an edit that `is_replacement`.
    Replacement(#[serde(deserialize_with = "waybill_protocol::well_formed")] Document),
}

/// A stored edit with the documents on either side of it, which readers test their filters against.
#[derive(Clone, Debug)]
pub(crate) struct FinishedEdit {
    pub(crate) stored: StoredEdit,
    pub(crate) before: Version,
    pub(crate) after: Option<Document>,
    keeps_key_under: Option<u64>,
}

impl Edit {
    /// Works out what replacing `before` with `after` does to the collection's indexes. Also returns the cost, in rows.
    pub(crate) fn plan(
        collection: &CollectionState,
        key: DocumentKey,
        before: Version,
        after: Option<Document>,
        mut note_novel_keys: impl FnMut(&Index, &IndexKeys),
    ) -> Result<(Self, usize)> {
        let (mut entries, mut entry_bytes) = (Vec::new(), EntryBytes::new(key.encoded_id()));
        // An index that was built while it was an orphan has passed it by.
        let may_lack_entries = before.body.as_ref().is_some_and(|body| !collection.shows(body, Timestamp::MAX));
        let meter = waybill_document::WorkMeter::start();
        for index in collection.maintained_indexes() {
            let is_indexed = !may_lack_entries && index.is_ready_at(Timestamp::MAX);
            // Whatever has been stored can be deleted.
            if after.is_some() || !is_indexed {
                meter.check_versions(2)?;
            }
            // Or a deletion would take the failure for a document that has no entries.
            index.spec.kept_filter().map(KeptFilter::compiled).transpose()?;
            let new = after.as_ref().map(|body| index_keys(index, &key, body)).transpose()?;
            new.iter().try_for_each(|keys| entry_bytes.add(keys))?;
            let old = before.body.as_ref().map(|body| old_keys(index, &key, body, is_indexed)).transpose()?.flatten();
            if let Some(new) = new.as_ref().filter(|new| !index.allows_for(new)) {
                note_novel_keys(index, new);
            }
            let (old, new) = (sorted_keys(&old), sorted_keys(&new));
            let present = if may_lack_entries { &[] } else { old };
            for (these, others, gained) in [(old, new, false), (new, present, true)] {
                entries.extend(these.iter().filter(|this| others.binary_search(this).is_err()).map(|this| {
                    EntryChange {
                        entry: EntryKey::new(index.id, this, &key),
                        gained,
                        unique: index.spec.refuses_duplicates(),
                    }
                }));
            }
        }
        entries.sort_by(|a: &EntryChange, b| a.entry.cmp(&b.entry));
        let rows = entries.len() + rows_in(entry_bytes.total() + after.as_ref().map_or(0, Bytes::len));
        let keeps_key = match (&collection.shard_key, &before.body, &after) {
            (Some(pattern), Some(old), Some(new)) => pattern.has_identical_shard_keys(trusted(old), trusted(new)),
            _ => false,
        };
        let keeps_key_under = keeps_key.then_some(collection.definition.version);
        let edit = Self {
            key,
            before,
            after,
            entries,
            follows_deletion: false,
            is_replacement: false,
            delta: None,
            keeps_key_under,
        };
        Ok((edit, rows))
    }

    /// Does the costly part of `finish` now.
    pub(crate) fn with_delta(self) -> Self {
        let bodies = self.before.body.as_ref().zip(self.after.as_ref().filter(|it| it.len() >= DELTA_WORTHWHILE_BYTES));
        Self { delta: bodies.map(|(before, after)| delta::diff(before, after).into()), ..self }
    }

    /// Whether it gains this entry or loses it, if it does either.
    pub(crate) fn gains(&self, entry: &EntryKey) -> Option<bool> {
        let place = self.entries.binary_search_by(|change| change.entry.cmp(entry)).ok()?;
        Some(self.entries[place].gained)
    }

    pub(crate) fn finish(self, deltas_max: u8) -> FinishedEdit {
        let row = match (&self.before.body, &self.after) {
            (_, None) => VersionRow::Deleted,
            (Some(_), Some(after)) if self.follows_deletion => VersionRow::Successor(after.clone()),
            (Some(_), Some(after)) if self.is_replacement => VersionRow::Replacement(after.clone()),
            (Some(before), Some(after)) if self.before.deltas < deltas_max && after.len() >= DELTA_WORTHWHILE_BYTES => {
                let delta = self.delta.unwrap_or_else(|| delta::diff(before, after).into());
                if delta.len() < after.len() / 2 { VersionRow::Delta(delta) } else { VersionRow::Whole(after.clone()) }
            }
            (_, Some(after)) => VersionRow::Whole(after.clone()),
        };
        let stored = StoredEdit { key: self.key, row, is_insert: self.before.body.is_none(), entries: self.entries };
        FinishedEdit { stored, before: self.before, after: self.after, keeps_key_under: self.keeps_key_under }
    }
}

impl StoredEdit {
    /// At least what its rows take.
    pub(crate) fn bytes(&self) -> usize {
        let row = match &self.row {
            VersionRow::Whole(document) | VersionRow::Successor(document) | VersionRow::Replacement(document) => {
                document.len()
            }
            VersionRow::Delta(delta) => delta.len(),
            VersionRow::Deleted => 0,
        };
        let entries = self.entries.iter().map(|change| ROW_OVERHEAD_BYTES + change.entry.bytes().len());
        ROW_OVERHEAD_BYTES + self.key.bytes().len() + row + entries.sum::<usize>()
    }

    pub(crate) fn restore(self, before: Version) -> Result<FinishedEdit, StoreError> {
        let after = match &self.row {
            VersionRow::Whole(document) | VersionRow::Successor(document) | VersionRow::Replacement(document) => {
                Some(document.clone())
            }
            VersionRow::Deleted => None,
            VersionRow::Delta(delta) => {
                let after = before.body.as_ref().and_then(|before| apply_delta(before, delta));
                let after = after.filter(|after| waybill_document::is_well_formed(after));
                Some(after.ok_or_else(|| damaged(format_args!("the prepared change to {:?}", self.key)))?.into())
            }
        };
        Ok(FinishedEdit { stored: self, before, after, keeps_key_under: None })
    }
}

impl Data {
    /// As `Edit::plan`, and logs what that finds out about the indexes.
    pub(crate) fn plan_edit(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        collection: &CollectionState,
        key: DocumentKey,
        before: Version,
        after: Option<Document>,
    ) -> Result<Edit> {
        let id = key.collection();
        let (edit, rows) =
            Edit::plan(collection, key, before, after, |index, keys| self.note_keys(log, id, index, keys))?;
        env.charge(rows);
        Ok(edit)
    }

    /// Makes an edit part of the group's state at `time`.
    pub(crate) fn stage_edit(
        &mut self,
        env: &Env,
        log: &mut Log,
        observer: &mut impl Observer,
        edit: FinishedEdit,
        time: Timestamp,
        secrecy: Secrecy,
    ) {
        let FinishedEdit { stored: StoredEdit { key, row, entries, .. }, before, after, keeps_key_under } = edit;
        // Dropping a collection or an index does not wait for prepared transactions, so their rows may have no home.
        if !self.collections.has_documents(key.collection()) {
            return;
        }
        self.kept_pages.note_edit(&key, &entries, time);
        let collection = self.collections.live(key.collection());
        if let Some(collection) = collection.filter(|_| before.body.is_some()) {
            self.traffic.note_update(collection, &entries);
        }
        if matches!(row, VersionRow::Deleted | VersionRow::Successor(_)) {
            log.put_record(keys::deletion(time, key.bytes()), &());
        }
        let (kind, value, deltas) = match row {
            VersionRow::Whole(document) | VersionRow::Replacement(document) => (VersionKind::Whole, document, 0),
            VersionRow::Successor(document) => {
                // It sorts after the whole version, which is what a read of this time finds.
                let deletion = version_key(key.bytes(), time, VersionKind::Deleted);
                log.put(Table::Documents, &deletion, Bytes::new(), secrecy);
                (VersionKind::Whole, document, 0)
            }
            VersionRow::Delta(delta) => (VersionKind::Delta, delta, before.deltas.saturating_add(1)),
            VersionRow::Deleted => (VersionKind::Deleted, Bytes::new(), 0),
        };
        log.put(Table::Documents, &version_key(key.bytes(), time, kind), value, secrecy);
        let log_entry = log.latest();
        for EntryChange { entry, gained, .. } in entries {
            if collection.is_some_and(|held| held.index(entry.index()).is_some()) {
                let state = if gained { IndexEntry::LiveSince(time) } else { IndexEntry::DeadSince(time) };
                log.put_entry(&entry, state, secrecy);
            }
        }
        if collection.is_some() {
            self.count_version(env, log, &key, before.body.as_ref(), after.as_ref(), time);
        }
        if let Some(collection) = self.collections.live(key.collection()) {
            let may_change_key = keeps_key_under != Some(collection.definition.version);
            if let Some(shard_key) = collection.listed_key().filter(|_| may_change_key) {
                relist(log, shard_key, &key, [before.body.as_ref(), after.as_ref()], time);
            }
            observer.note_version(log, collection, &key, before.body.as_ref(), after.as_ref());
        }
        if let collection @ (CollectionId::OUTCOMES | CollectionId::LOSS_WATERMARKS | CollectionId::FENCES) =
            key.collection()
            && let Some(id) = after.as_ref().or(before.body.as_ref()).and_then(|body| field(trusted(body), "_id"))
        {
            let id = rawdoc! { "_id": RawBson::from(id) }.into_bytes().into();
            log.note_changed_outcome(ChangedOutcome::Document(ChangedDocument { collection, id }));
        }
        assert_eq!(log_entry, log.latest(), "a version of {key:?} was staged apart from its index entries");
        let reveal_after = if secrecy == Secrecy::Decided { EntryNumber::NONE } else { log.latest() };
        self.documents.remember(key, Version { time, body: after, deltas, reveal_after });
        log.note_write(time);
    }

    /// Changes a document that no request can see, without pushing those that they use out of the cache.
    pub(crate) fn write_unseen(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        observer: &mut impl Observer,
        collection: &CollectionState,
        key: DocumentKey,
        before: Version,
        after: Option<Document>,
    ) -> Result<()> {
        let edit = self.plan_edit(env, log, collection, key.clone(), before, after)?;
        let time = log.tick(env);
        self.stage_edit(env, log, observer, edit.finish(env.config().deltas_max), time, Secrecy::UntilCommitted);
        self.documents.forget(&key);
        log.mark_boundary();
        Ok(())
    }

    /// Keeps the sizes.
    fn count_version(
        &mut self,
        env: &Env,
        log: &mut Log,
        key: &DocumentKey,
        before: Option<&Document>,
        after: Option<&Document>,
        time: Timestamp,
    ) {
        let Some(collection) = self.collections.known(key.collection()) else { return };
        let tally = self.growth.is_kept(env.now().instant).then(|| self.tally(key.collection()));
        self.sizes.note(log, collection, before, after, time);
        // An update may turn a spare copy into a document of the group's own.
        if before.is_some() != after.is_some() || !collection.orphan_ranges.is_tidy() {
            self.recounts.note(key.collection(), time, log.latest());
        }
        if let Some(tally) = tally {
            self.growth.note(key.collection(), time, tally, self.sizes.of_owned(key.collection()));
        }
    }
}

/// Fails for a document that this index cannot hold.
pub(crate) fn index_keys(index: &Index, key: &DocumentKey, body: &[u8]) -> Result<IndexKeys, Error> {
    let keys = index.spec.keys(trusted(body))?;
    EntryBytes::new(key.encoded_id()).add(&keys).map(|()| keys)
}

/// A version that cannot be indexed has no entries: it will fail the index's build.
fn old_keys(index: &Index, key: &DocumentKey, body: &[u8], is_indexed: bool) -> Result<Option<IndexKeys>, Error> {
    match if is_indexed { index.spec.keys_of_indexed(trusted(body)) } else { index_keys(index, key, body) } {
        // These show no such thing. Entries that were left behind would answer for it in plans that read only the index.
        Err(error) if error.code == Code::InternalError || is_indexed && error.code == Code::ExceededMemoryLimit => {
            Err(error)
        }
        keys => Ok(keys.ok()),
    }
}

fn sorted_keys(keys: &Option<IndexKeys>) -> &[Vec<u8>] {
    keys.as_ref().map_or(&[], |keys| &keys.keys)
}

pub(crate) fn key_of(collection: &CollectionState, document: &[u8]) -> Result<DocumentKey, Error> {
    let id =
        field(trusted(document), "_id").ok_or_else(|| Error::new(Code::InvalidIdField, "the document has no _id"))?;
    DocumentKey::for_id(collection.id(), id)
}

/// The cost of staging one write. Each field of a shard key is sought in the document, before and after.
pub(crate) fn rows_to_stage(
    collections: &Collections,
    key: &DocumentKey,
    before_and_after: [Option<&Document>; 2],
    entries: &[EntryChange],
) -> usize {
    let shard_key = collections.known(key.collection()).and_then(|collection| collection.required_key());
    let passes = 1 + 2 * shard_key.map_or(0, |shard_key| shard_key.paths().count());
    let body_bytes: usize = before_and_after.into_iter().flatten().map(Document::len).sum();
    let entry_bytes: usize = entries.iter().map(|change| change.entry.bytes().len()).sum();
    1 + entries.len() + rows_in(passes * body_bytes + entry_bytes)
}
