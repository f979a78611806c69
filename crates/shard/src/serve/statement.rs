//! Running one statement, as far as the edit that it would make. Nothing is changed or locked here, so a statement
//! that has to wait is simply run again.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bson::oid::ObjectId;
use waybill_document::{
    Code, Error, Filter, Origin, Update, UpdateContext, Validator, WorkMeter, check_stored, check_stored_as, field,
    trusted,
};
use waybill_protocol::{
    Attempt, Change, Document, DocumentIncarnation, Image, Pin, StatementResult, Target, Timestamp,
};
use waybill_storage::{IndexEntry, Scan, Store, Table};

use crate::data::collections::CollectionState;
use crate::data::document_incarnation::DocumentIncarnationTest;
use crate::data::documents::Version;
use crate::data::edit::Edit;
use crate::data::search::{Search, Searched, Source, Visit};
use crate::data::twins::{Places, listed_places, next_place_in_use};
use crate::env::effort::{KEYS_PER_ROW, ROWS_PER_STATEMENT, rows_in};
use crate::env::halt::{Halt, Result, disk_full, fail};
use crate::log::dead_runs::LeapingRows;
use crate::log::keys::{DocumentKey, EntryKey, prefix_end};
use crate::schedule::waiting::Wait;
use crate::serve::read::id_of;
use crate::shard::Shard;
use crate::txn::locks::LockKey;
use crate::txn::open::Writes;

/// How many one statement may pass in checking its unique keys, which it cannot do in turns.
const DEAD_ENTRIES_MAX: usize = 150_000;
/// An insert that would have to pass more than this of its `_id`'s orphans waits for them to be deleted.
const PASSED_TWINS_ROWS_MAX: usize = 8192;

/// Where and when a statement runs.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub(crate) store: &'a dyn Store,
    pub(crate) collection: &'a Arc<CollectionState>,
    /// The collection's, unless the client bypasses it.
    pub(crate) validator: Option<&'a Validator>,
    /// Whether a refusal says which rule was broken, which costs far more than finding that one was.
    pub(crate) explains: bool,
    pub(crate) may_use_reserve: bool,
    pub(crate) attempt: Option<Attempt>,
    /// What it sees. A document that has changed since is a write conflict.
    pub(crate) snapshot: Timestamp,
    /// It waits for the overlapping transactions that were prepared by then.
    pub(crate) prepared_by: Timestamp,
    /// The documents that its transaction has read, and the time that it read them at.
    pub(crate) reads: (&'a [Pin], Timestamp),
    /// A document whose pending increments need not be waited for; see `Shard::execute_alone`.
    pub(crate) passes_shares: Option<&'a DocumentKey>,
}

impl Context<'_> {
    pub(crate) fn at(self, snapshot: Timestamp) -> Self {
        Self { snapshot, prepared_by: snapshot, ..self }
    }

    fn validate(&self, old: Option<&Document>, new: &Document, wall: Timestamp) -> Result<(), Error> {
        let old = old.map(|old| trusted(old));
        let Some(validator) = self.validator else { return Ok(()) };
        let validator = validator.at(update_context(wall, wall))?;
        if validator.allows(old, trusted(new))? {
            return Ok(());
        }
        if !validator.only_warns() {
            let bare = || Error::new(Code::DocumentValidationFailure, "");
            return Err(if self.explains { validator.refusal(trusted(new)) } else { bare() });
        }
        tracing::warn!(namespace = self.collection.definition.namespace, "a document would fail validation");
        Ok(())
    }

    pub(crate) fn has_read(&self, key: &DocumentKey) -> bool {
        self.reads.0.iter().any(|pin| pin.0 == key.bytes())
    }
}

pub(crate) struct Executed {
    pub(crate) result: StatementResult,
    pub(crate) edit: Option<Edit>,
    /// A document that it looked at and left as it was. A transaction still locks it: it has relied on what it says.
    pub(crate) unchanged: Option<DocumentKey>,
}

/// Who else has a key of a unique index.
pub(crate) struct KeyHolder {
    pub(crate) document: Option<DocumentKey>,
    /// When another document last gave the key up, if that was after the snapshot. Otherwise, no later than it.
    released_at: Timestamp,
    dead_entries_passed: usize,
}

enum Located {
    Found(DocumentKey, Document),
    Nothing,
    TooFar,
}

pub(crate) fn done(matched: bool, modified: bool, image: Option<Document>) -> StatementResult {
    StatementResult::Done { matched, modified, upserted_id: None, image }
}

pub(crate) fn conflict() -> Halt {
    fail(Code::WriteConflict, "Write conflict: a document was changed after this transaction's snapshot")
}

impl Shard {
    pub(crate) fn execute(&mut self, context: Context<'_>, change: &Change) -> Result<Executed> {
        self.effort += ROWS_PER_STATEMENT;
        self.metered(|shard, meter| shard.execute_metered(context, change, meter))
    }

    /// Each call into the query engine has a budget of its own, so their sum is checked between them.
    fn execute_metered(&mut self, context: Context<'_>, change: &Change, meter: &WorkMeter) -> Result<Executed> {
        if self.disk_full && !(context.may_use_reserve && self.has_room_to_rule()) {
            return Err(disk_full());
        }
        if context.collection.has_moved_under(change, context.snapshot) {
            return Err(fail(
                Code::WriteConflict,
                "Write conflict: a range was moved after this transaction's snapshot",
            ));
        }
        let (target, update) = match change {
            Change::Insert(document) | Change::InsertTwin(document) | Change::InsertUnmatched { document, .. } => {
                if let Change::InsertUnmatched { filter, .. } = change {
                    let (filter, effort) = self.filters.parse(filter)?;
                    self.effort += effort;
                    self.pending_upserts.await_matches(&self.locks, context.collection.id(), &filter)?;
                }
                let first = key_of(context.collection, document)?;
                let edit = self.insert(context, &first, document.clone(), matches!(change, Change::InsertTwin(_)))?;
                // Every insert of this `_id` claims its first place, so a lock on that makes them take turns.
                let unchanged = Some(first).filter(|first| *first != edit.key);
                return Ok(Executed { result: done(true, true, None), edit: Some(edit), unchanged });
            }
            Change::Update { target, update, .. } => (target, Some(Update::parse(trusted(update))?)),
            Change::Delete { target, .. } => (target, None),
            Change::Lock { .. } => return Err(fail(Code::BadValue, "only a transaction can lock a document")),
            Change::Reserve(id) => return self.reserve(context, id),
            Change::Fail(error) => return Err(error.clone().into()),
            Change::Miss | Change::MissTentatively => {
                return Ok(Executed { result: StatementResult::NO_MATCH, edit: None, unchanged: None });
            }
        };
        meter.check()?;
        let (search, located) = self.locate(context, target)?;
        let mut unchanged = None;
        let (result, edit) = match (located, change, update) {
            (Located::TooFar, ..) => (StatementResult::SearchTooLong, None),
            (Located::Found(key, old), Change::Update { image, .. }, Some(update)) => {
                let before = self.claim(context, &key)?;
                meter.check()?;
                let new = Document::from(
                    update.apply(trusted(&old), &search.filter, &self.update_context(&update))?.into_bytes(),
                );
                meter.check()?;
                let modified = new != old || update.rewrites(trusted(&old));
                let image = image.map(|image| if image == Image::Before { old.clone() } else { new.clone() });
                let edit = if modified {
                    context.validate(Some(&old), &new, self.date())?;
                    meter.check()?;
                    if changes_shard_key(context.collection, &old, &new)? {
                        // It will arrive as a twin may, under the looser limit of a restore.
                        check_stored(trusted(&new), None)?;
                        let deletion = self.checked_edit(context, key, before, None)?;
                        return Ok(depart(context, new, done(true, true, image), Some(deletion)));
                    }
                    Some(self.checked_edit(context, key, before, Some(new))?)
                } else {
                    unchanged = Some(key);
                    None
                };
                (done(true, modified, image), edit)
            }
            (Located::Found(key, old), ..) => {
                let before = self.claim(context, &key)?;
                let image = matches!(change, Change::Delete { image: true, .. }).then_some(old);
                (done(true, true, image), Some(self.checked_edit(context, key, before, None)?))
            }
            (Located::Nothing, Change::Update { upsert: Some(new_id), image, .. }, Some(update)) => {
                // A transaction's snapshot would not show the rival's document anyway.
                if context.attempt.is_none() {
                    self.pending_upserts.await_matches(&self.locks, context.collection.id(), &search.filter)?;
                }
                let new =
                    update.upsert(&search.filter, &self.update_context(&update), ObjectId::from_bytes(*new_id))?;
                let new = Document::from(new.into_bytes());
                let image = (*image == Some(Image::After)).then(|| new.clone());
                let result =
                    StatementResult::Done { matched: false, modified: false, upserted_id: Some(id_of(&new)), image };
                if !is_routed_here(context.collection, &search.filter, &new)? {
                    context.validate(None, &new, self.date())?;
                    return Ok(depart(context, new, result, None));
                }
                (result, Some(self.insert(context, &key_of(context.collection, &new)?, new, false)?))
            }
            (Located::Nothing, ..) => (done(false, false, None), None),
        };
        Ok(Executed { result, edit, unchanged })
    }

    fn update_context(&mut self, update: &Update) -> UpdateContext {
        let time = if update.stores_timestamp() { self.tick() } else { self.timeline.clock().max(self.now.wall) };
        update_context(self.date(), time)
    }

    fn own_writes(&self, attempt: Option<Attempt>) -> Option<&Writes> {
        Some(&self.open.get(attempt?)?.writes)
    }

    pub(crate) fn search_for(&mut self, context: Context<'_>, target: &Target) -> Result<Search> {
        // An earlier statement of the same batch may have made an index multikey.
        let collection = self.collections.known(context.collection.id()).unwrap_or(context.collection).clone();
        match &target.only {
            Some(only) => {
                let (filter, effort) = self.filters.parse(&target.query.filter)?;
                self.effort += effort;
                let mut search = Search::only(collection, filter, only)?;
                search.document_incarnation = DocumentIncarnation::of(only).map(|document_incarnation| {
                    DocumentIncarnationTest::new(document_incarnation, self.timeline.horizon())
                });
                Ok(search)
            }
            None => Search::new(collection, &target.query, context.snapshot, None),
        }
    }

    fn locate(&mut self, context: Context<'_>, target: &Target) -> Result<(Search, Located)> {
        let search = self.ready_search(context, target)?;
        if search.may_have_twins {
            return Ok((search, Located::TooFar));
        }
        let sort = search.sort.as_ref().filter(|_| !search.is_ordered());
        let mut first: Option<(Vec<u8>, DocumentKey, Document)> = None;
        let searched = self.run_search(context, target, &search, &mut |key, body| {
            let rank = sort.map(|sort| sort.key(trusted(&body))).transpose()?.unwrap_or_default();
            if first.as_ref().is_none_or(|(best, ..)| rank < *best) {
                first = Some((rank, key, body));
            }
            Ok(if sort.is_some() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        let located = match first {
            Some((_, key, body)) if sort.is_none() || searched.stopped_at.is_none() => Located::Found(key, body),
            None if searched.stopped_at.is_none() => Located::Nothing,
            _ => Located::TooFar,
        };
        Ok((search, located))
    }

    /// Plans the search, once no prepared write could change what it finds.
    pub(crate) fn ready_search(&mut self, context: Context<'_>, target: &Target) -> Result<Search> {
        let mut search = self.search_for(context, target)?;
        let sole = search.sole_document(&mut self.documents, &self.prepared, &self.locks);
        let prepared = (&self.prepared, &self.escrow);
        if let Some(lock) = search.overlapping(sole.as_ref(), prepared, context.prepared_by, &mut self.effort) {
            // In the writers' queue, a transaction that shares the document would be waiting for itself.
            let queues = sole.is_some()
                && context.attempt.is_none_or(|attempt| self.locks.mode_held_by(&lock, attempt).is_none());
            return Err(if queues { Wait::ToWrite(lock) } else { Wait::ToRead(lock) }.into());
        }
        self.effort += search.race(self.overlay.view(context.store), context.snapshot, true)?;
        Ok(search)
    }

    pub(crate) fn run_search(
        &mut self,
        context: Context<'_>,
        target: &Target,
        search: &Search,
        visit: Visit<'_>,
    ) -> Result<Searched> {
        let source = Source {
            view: self.overlay.view(context.store),
            documents: &mut self.documents,
            own: context.attempt.and_then(|attempt| self.open.get(attempt)).map(|open| &open.writes),
            time: context.snapshot,
            // A router that has named the document has no other way to find it.
            rows_max: if target.only.is_some() { u32::MAX } else { self.config.rows_per_turn },
        };
        let searched = search.run(source, None, visit)?;
        self.effort += searched.rows;
        self.index_uses.note(search);
        self.check_unshared(&searched)?;
        Ok(searched)
    }

    /// Checks that the statement may change this document, and returns its latest committed version.
    pub(crate) fn claim(&mut self, context: Context<'_>, key: &DocumentKey) -> Result<Version> {
        if let Some(edit) = self.own_writes(context.attempt).and_then(|own| own.edits.get(key)) {
            return Ok(edit.before.clone());
        }
        if self.own_writes(context.attempt).is_some_and(|own| own.shares.contains(key)) {
            return Err(conflict());
        }
        let latest = self.documents.latest(self.overlay.view(context.store), key)?;
        // Neither waiting nor a later snapshot can help with a document that was read before it changed.
        if context.has_read(key) && latest.time > context.reads.1 {
            self.read_then_written.note(key, self.now.instant);
            self.hotspots.note(key, |heat| &mut heat.conflicts);
            return Err(conflict());
        }
        if context.passes_shares != Some(key) {
            self.locks.check_free(LockKey::Document(key.clone()), context.attempt)?;
        }
        if latest.time > context.snapshot { Err(conflict()) } else { Ok(latest) }
    }

    fn reserve(&mut self, context: Context<'_>, id: &Document) -> Result<Executed> {
        let first = key_of(context.collection, id)?;
        let collection = self.collections.known(first.collection()).unwrap_or(context.collection).clone();
        if self.claim_place(context, &first)?.1.is_some()
            || collection.orphan_ranges.twinned.may_contain(first.encoded_id())
                && self.has_numbered_twin(context, &first)?
        {
            return Err(duplicate_id(&collection, id).into());
        }
        Ok(Executed { result: done(true, false, None), edit: None, unchanged: Some(first) })
    }

    fn insert(
        &mut self,
        context: Context<'_>,
        first: &DocumentKey,
        document: Document,
        may_be_twin: bool,
    ) -> Result<Edit> {
        context.validate(None, &document, self.date())?;
        let origin = if may_be_twin { Origin::Restored } else { Origin::Written };
        // An earlier statement of the same batch may have made a twin.
        let collection = self.collections.known(first.collection()).unwrap_or(context.collection).clone();
        let is_duplicate =
            |other: &Document| !may_be_twin || collection.shard_key_of(other) == collection.shard_key_of(&document);
        let duplicate = || duplicate_id(&collection, &document);
        let (before, occupant) = self.claim_place(context, first)?;
        if occupant.as_ref().is_some_and(is_duplicate) {
            return Err(duplicate().into());
        }
        let is_twinned = collection.orphan_ranges.twinned.may_contain(first.encoded_id());
        if !may_be_twin && is_twinned && self.has_numbered_twin(context, first)? {
            return Err(duplicate().into());
        }
        if may_be_twin && (is_twinned || occupant.is_some()) {
            let (view, shard_key) = (self.overlay.view(context.store), collection.shard_key_of(&document));
            let own = self.own_writes(context.attempt).map(|own| own.numbered_places(first)).unwrap_or_default();
            for place in listed_places(view, first, &shard_key)?.iter().chain(&own) {
                self.effort += 1;
                if self.claim_place(context, place)?.1.as_ref().is_some_and(is_duplicate) {
                    return Err(duplicate().into());
                }
            }
            if occupant.is_some() {
                let view = self.overlay.view(context.store);
                let places = Places::load(view, &mut self.documents, &collection, first.clone(), &shard_key)?;
                let place = places.vacant_beside(view, &own)?;
                let before = self.claim(context, &place)?;
                self.note_place(first, &place);
                return self.checked_edit_as(origin, context, place, before, Some(document));
            }
        }
        self.checked_edit_as(origin, context, first.clone(), before, Some(document))
    }

    /// It stops at the first that it finds, and so passes only orphans and what the transaction has deleted.
    fn has_numbered_twin(&mut self, context: Context<'_>, first: &DocumentKey) -> Result<bool> {
        let own = self.own_writes(context.attempt);
        if own.is_some_and(|own| own.numbered_edits(first).any(|edit| edit.after.is_some())) {
            return Ok(true);
        }
        let (mut after, effort_before) = (first.clone(), self.effort);
        while let Some(place) = next_place_in_use(self.overlay.view(context.store), first, &after, context.snapshot)? {
            if self.claim_place(context, &place)?.1.is_some() {
                return Ok(true);
            }
            self.effort += 1;
            if self.effort - effort_before > PASSED_TWINS_ROWS_MAX {
                return Err(self.await_move(context));
            }
            after = place;
        }
        Ok(false)
    }

    /// As `claim`, and also returns the document that an insert finds there.
    fn claim_place(&mut self, context: Context<'_>, place: &DocumentKey) -> Result<(Version, Option<Document>)> {
        let latest = self.claim(context, place)?;
        self.effort += rows_in(latest.body.as_ref().map_or(0, Document::len));
        let occupant = match self.own_writes(context.attempt).and_then(|own| own.edits.get(place)) {
            Some(edit) => edit.after.clone(),
            None if self.is_taken(context, &latest)? => latest.body.clone(),
            None => None,
        };
        Ok((latest, occupant))
    }

    pub(crate) fn checked_edit(
        &mut self,
        context: Context<'_>,
        key: DocumentKey,
        before: Version,
        after: Option<Document>,
    ) -> Result<Edit> {
        self.checked_edit_as(Origin::Written, context, key, before, after)
    }

    /// Plans an edit, and checks it against all that must hold of a stored document. Every statement that writes one
    /// comes through here.
    fn checked_edit_as(
        &mut self,
        origin: Origin,
        context: Context<'_>,
        key: DocumentKey,
        before: Version,
        after: Option<Document>,
    ) -> Result<Edit> {
        if let Some(after) = &after {
            check_stored_as(origin, trusted(after), context.collection.required_key())?;
        }
        let edit = self.plan_edit(context.collection, key, before, after)?;
        for change in edit.entries.iter().filter(|change| change.unique) {
            self.locks.check_free(LockKey::unique(&change.entry), context.attempt)?;
        }
        let Some(after) = &edit.after else { return Ok(edit) };
        // A key that the transaction took from this document earlier, and now gives back, is no change to the stored
        // entries; but it may have given that key to another document in between.
        let earlier = self.own_writes(context.attempt).and_then(|own| own.edits.get(&edit.key));
        let regained = earlier
            .iter()
            .flat_map(|earlier| &earlier.entries)
            .filter(|it| it.unique && !it.gained && edit.gains(&it.entry).is_none());
        let gained = edit.entries.iter().filter(|change| change.gained).chain(regained);
        let gained: Vec<_> = gained.filter(|change| change.unique).map(|change| change.entry.clone()).collect();
        let mut dead_entries = 0;
        for entry in gained {
            if dead_entries > DEAD_ENTRIES_MAX {
                let message = "this document's unique keys have lately belonged to too many others: try again later";
                return Err(fail(Code::ExceededMemoryLimit, message));
            }
            let holder = self.other_holder(context.store, &entry, context.attempt, context.snapshot)?;
            dead_entries += holder.dead_entries_passed;
            self.effort += 1 + holder.dead_entries_passed / KEYS_PER_ROW;
            let view = self.overlay.view(context.store);
            let taken_at = holder.document.as_ref().map(|other| self.documents.latest(view, other)).transpose()?;
            self.effort += rows_in(taken_at.iter().flat_map(|version| &version.body).map(Document::len).sum());
            if taken_at.map_or(holder.released_at, |version| version.time) > context.snapshot {
                return Err(conflict());
            }
            if let Some(index) = context.collection.index(entry.index()).filter(|_| holder.document.is_some()) {
                return Err(index
                    .spec
                    .duplicate_key_error(&context.collection.definition.namespace, trusted(after))
                    .into());
            }
        }
        Ok(edit)
    }

    /// Looks for another document with this entry's key, in the latest state with the attempt's own writes on top.
    pub(crate) fn other_holder(
        &self,
        store: &dyn Store,
        entry: &EntryKey,
        attempt: Option<Attempt>,
        snapshot: Timestamp,
    ) -> Result<KeyHolder> {
        let (start, own) = (entry.shared_prefix(), self.own_writes(attempt));
        let end = prefix_end(&start);
        // Whether the transaction's latest edit of the entry's document gains the entry or loses it.
        let own_change = |other: &EntryKey| own?.edits.get(&other.document())?.gains(other);
        let bounds = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
        let mut holder = KeyHolder { document: None, released_at: Timestamp::ZERO, dead_entries_passed: 0 };
        // The transaction may have passed the key through any number of its documents.
        for other in own.into_iter().flat_map(|own| own.entries.range::<[u8], _>(bounds)).filter(|it| *it != entry) {
            if own_change(other) == Some(true) {
                holder.document = Some(other.document());
                break;
            }
            holder.dead_entries_passed += 1 + rows_in(other.bytes().len()) * KEYS_PER_ROW;
        }

        let view = self.overlay.view(store);
        // A key that is taken and given up all day, as a lock's is, has a dead entry for each document that had it.
        let range = Scan { table: Table::Indexes, start: &start, end: &end, reverse: false, one_document: false };
        let mut scan = LeapingRows::new(view, range, snapshot);
        while holder.document.is_none() && scan.advance()? {
            let row = scan.rows();
            let (state, reveal_after) = (IndexEntry::decode(row.value()), row.reveal_after());
            let other =
                EntryKey::from_row(row.key()).ok_or_else(|| crate::env::halt::damaged("an index entry's key"))?;
            view.note_seen(reveal_after);
            let mut died = None;
            match state {
                IndexEntry::DeadSince(time) => {
                    holder.released_at = holder.released_at.max(time);
                    holder.dead_entries_passed += 1 + rows_in(other.bytes().len()) * KEYS_PER_ROW;
                    died = Some((time, reveal_after));
                }
                IndexEntry::Live if other == *entry || own_change(&other) == Some(false) => {}
                IndexEntry::Live => holder.document = Some(other.document()),
            }
            scan.pass(other.bytes(), died);
        }
        Ok(holder)
    }
}

fn update_context(wall: Timestamp, clock: Timestamp) -> UpdateContext {
    UpdateContext {
        now: bson::DateTime::from_millis(wall.to_unix().as_millis() as i64),
        timestamp: bson::Timestamp { time: clock.seconds(), increment: clock.increment() },
    }
}

pub(crate) fn key_of(collection: &CollectionState, document: &[u8]) -> Result<DocumentKey, Error> {
    let id =
        field(trusted(document), "_id").ok_or_else(|| Error::new(Code::InvalidIdField, "the document has no _id"))?;
    DocumentKey::for_id(collection.id(), id)
}

/// Only a transaction can take a document from one group to another.
fn depart(context: Context<'_>, document: Document, result: StatementResult, deletion: Option<Edit>) -> Executed {
    let (result, edit) = match context.attempt {
        Some(_) => (StatementResult::Departed { document, result: Box::new(result) }, deletion),
        None => (StatementResult::SearchTooLong, None),
    };
    Executed { result, edit, unchanged: None }
}

pub(crate) fn changes_shard_key(collection: &CollectionState, old: &[u8], new: &[u8]) -> Result<bool, Error> {
    let Some(pattern) = &collection.shard_key else { return Ok(false) };
    Ok(pattern.paths().any(|path| path != "_id")
        && pattern.shard_key(trusted(old))? != pattern.shard_key(trusted(new))?)
}

/// An upsert is routed by its filter, so its document belongs here if it has a shard key that the filter allows.
fn is_routed_here(collection: &CollectionState, filter: &Filter, new: &[u8]) -> Result<bool, Error> {
    let Some(pattern) = &collection.shard_key else { return Ok(true) };
    let key = pattern.shard_key(trusted(new))?;
    Ok(pattern.ranges(filter).iter().any(|range| range.contains(&key)))
}

fn duplicate_id(collection: &CollectionState, document: &Document) -> waybill_document::Error {
    waybill_document::IndexSpec::primary().duplicate_key_error(&collection.definition.namespace, trusted(document))
}
