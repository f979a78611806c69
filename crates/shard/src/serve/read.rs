//! Serving one page of a read.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use bson::RawDocumentBuf;
use waybill_document::{Code, Partial, PatternMeter, Projection, field, trusted};
use waybill_protocol::{
    Document, DocumentIncarnation, MESSAGE_BYTES_MAX, Page, Pin, Read, ReadTime, Timestamp, Yield, decode, encode,
};
use waybill_storage::Store;

use crate::data::collections::CollectionState;
use crate::data::document_incarnation::DocumentIncarnationTest;
use crate::data::kept_pages::{KeptPage, PageKey};
use crate::data::search::{Bookmark, Search, Source};
use crate::data::trail::Trail;
use crate::env::effort::{ROWS_PER_STATEMENT, rows_in};
use crate::env::halt::{Result, fail};
use crate::schedule::waiting::Wait;
use crate::serve::describe::plan_page;
use crate::shard::{Progress, Shard};
use crate::txn::open::aborted;

/// A vote reads all its pinned documents without a break, so one of more than a mebibyte is not offered as a pin.
const PINNED_ROWS_MAX: usize = 128;
const PAGE_BYTES: usize = 4 << 20;

impl Shard {
    pub(crate) fn read(&mut self, store: &dyn Store, read: &Read, progress: &mut Progress) -> Result<Page> {
        let collection = match read.yields {
            Yield::Stored => self.collections.as_stored(read.collection.id)?,
            _ => self.collections.routed(&self.overlay, read.collection)?,
        };
        let bookmark: Option<Bookmark> =
            read.resume.as_deref().map(decode).transpose().map_err(|error| fail(Code::BadValue, error.to_string()))?;
        // A transaction may hold locks, so it does not rest.
        if let (Some(bookmark), None) = (&bookmark, read.transaction) {
            self.turns.check_rested(self.now.instant, bookmark.rows)?;
        }
        let time = match (read.time, progress.read_time) {
            (ReadTime::At(time), _) | (_, Some(time)) => time,
            (ReadTime::Fresh { floor }, None) => {
                // With the bound, it covers even the commits that are only prepared here, and that it does not wait for.
                self.timeline.observe(floor.max(self.now.wall).max(self.acknowledged.bound()));
                self.timeline.clock()
            }
            (ReadTime::EarliestFresh { floor }, None) => {
                let acknowledged = *progress.arrival_time.get_or_insert(self.acknowledged.time());
                // The router chose this group by where the ranges are now.
                let readable = collection.placed_as_of(Timestamp::MAX).max(self.timeline.horizon());
                floor.max(readable).max(acknowledged).max(self.acknowledged.decided())
            }
        };
        let key = PageKey::of(read);
        if let Some((kept, changed_at)) = key.as_ref().and_then(|key| self.kept_pages.get(key, &collection, time)) {
            let clear_through = self.admit(read, &kept.search, time, progress)?;
            let mut page = self.kept_page(&kept, time);
            self.prolong(&mut page, clear_through, changed_at);
            return Ok(page);
        }
        let meter = PatternMeter::start();
        let mut search = Search::new(collection, &read.query, time, bookmark.as_ref())?;
        if let Yield::IdsPresentSince(time) = read.yields {
            search.document_incarnation =
                Some(DocumentIncarnationTest::new(DocumentIncarnation(time), self.timeline.horizon()));
        }
        let compiled_bytes = meter.bytes();
        let clear_through = self.admit(read, &search, time, progress)?;
        let begins_query = bookmark.is_none() && !matches!(read.yields, Yield::Stored);
        if begins_query {
            self.effort += search.race(self.overlay.view(store), time, read.limit.is_some())?;
        }
        let (mut page, trail) = self.page(store, read, &search, bookmark, time)?;
        if begins_query {
            self.note_use(&search);
        }
        if page.resume.is_some() {
            return Ok(page);
        }
        if clear_through > time {
            self.prolong(&mut page, clear_through, self.kept_pages.first_change_after(time, &search, &trail));
        }
        if let Some(key) = key {
            self.kept_pages.offer(key, &page, (search, compiled_bytes), &trail, self.overlay.seen());
        }
        Ok(page)
    }

    /// Returns once nothing that the search could find at `time` can change any more. For the earliest fresh time, it
    /// also gives a later one if no prepared write can change the search by then.
    fn admit(&mut self, read: &Read, search: &Search, time: Timestamp, progress: &mut Progress) -> Result<Timestamp> {
        let sole = search.sole_document(&mut self.documents, &self.prepared, &self.locks);
        let overlapping = |shard: &mut Self, time| {
            search.overlapping(sole.as_ref(), (&shard.prepared, &shard.escrow), time, &mut shard.effort)
        };
        let present = self.timeline.clock().max(self.now.wall).max(time);
        let is_clear = matches!(read.time, ReadTime::EarliestFresh { .. }) && overlapping(self, present).is_none();
        let wait_for_prepared = |shard: &mut Self, time| match is_clear {
            true => Ok(()),
            false => overlapping(shard, time).map_or(Ok(()), |lock| Err(Wait::ToRead(lock))),
        };
        if read.time.is_fresh() && progress.read_time.is_none() {
            // A transaction prepared before this read arrived may have been acknowledged already, with a commit time
            // far above our clock. Its decision raises the clock, so the time is picked for good only after that.
            wait_for_prepared(self, *progress.arrival_time.get_or_insert(time))?;
            progress.read_time = Some(time);
        }
        self.read_at(&search.collection, time)?;
        if progress.arrival_time != Some(time) {
            wait_for_prepared(self, time)?;
        }
        if let Some(participation) = read.transaction.filter(|participation| participation.sequence > 0) {
            self.held_for(&participation).map_err(aborted)?;
        }
        Ok(if is_clear { present } else { time })
    }

    /// Makes a page good for later times too, in case another group has seen a later change.
    fn prolong(&mut self, page: &mut Page, clear_through: Timestamp, changed_at: Timestamp) {
        let until = clear_through.min(Timestamp(changed_at.0.saturating_sub(1)));
        if until > page.time {
            self.timeline.read_at(&mut self.overlay, self.now, until);
            page.time = until;
        }
    }

    fn note_use(&mut self, search: &Search) {
        self.index_uses.note(search);
        self.traffic.note_search(search);
    }

    fn kept_page(&mut self, kept: &KeptPage, time: Timestamp) -> Page {
        self.note_use(&kept.search);
        self.overlay.note_seen(kept.reveal_after);
        self.turns.note_live(self.now.instant);
        self.effort += 1 + rows_in(kept.page.documents.iter().map(Document::len).sum());
        self.counters.kept_pages_served += 1;
        Page { time, unchanged_since: kept.page.unchanged_since.max(self.timeline.horizon()), ..kept.page.clone() }
    }

    /// Checks that the versions at `time` are still here, and promises to write no more of them.
    pub(crate) fn read_at(&mut self, collection: &CollectionState, time: Timestamp) -> Result<()> {
        if time < self.timeline.horizon() {
            let message =
                format!("Time {time:?} is older than the versions kept, which start at {:?}", self.timeline.horizon());
            return Err(fail(Code::SnapshotTooOld, message));
        }
        if self.moves.closed && collection.definition.ownership.includes(self.group) {
            self.check_not_closed()?;
        }
        if time < collection.definition.placed_at {
            let message = format!("{} has been sharded or moved since time {time:?}", collection.definition.namespace);
            return Err(fail(Code::SnapshotUnavailable, message));
        }
        if self.losses.is_uncertain(collection.id(), time) {
            let message = format!("only a group that has been lost knew which writes had committed by time {time:?}");
            return Err(fail(Code::SnapshotUnavailable, message));
        }
        self.timeline.read_at(&mut self.overlay, self.now, time);
        Ok(())
    }

    fn page(
        &mut self,
        store: &dyn Store,
        read: &Read,
        search: &Search,
        bookmark: Option<Bookmark>,
        time: Timestamp,
    ) -> Result<(Page, Trail)> {
        let ordered = search.is_ordered();
        let mut page = Page {
            documents: Vec::new(),
            matched: 0,
            time,
            unchanged_since: self.timeline.horizon().max(search.collection.placed_as_of(time)),
            ordered,
            resume: None,
            pin: None,
            contended: false,
            may_have_twins: search.may_have_twins,
            index: search.index(),
            examined: 0,
        };
        let limit = read.trimmed_limit.filter(|_| ordered).map(u64::from).or(read.limit).unwrap_or(u64::MAX);
        // Out of order, a page is cut down to the limit afterwards, so it may as well take in all that it can.
        let top = search.sort.as_ref().filter(|_| !ordered && read.limit.is_some());
        let wanted = if top.is_some() { u64::MAX } else { limit.min(read.page_documents_max.max(1).into()) };
        let (mut found, mut bytes, mut last_match) = (Vec::new(), 0, None);
        let (mut bytes_matched, mut sort_keys) = (0, Vec::new());
        let projection = match &read.yields {
            Yield::Projected(projection) | Yield::Distinct(projection) => Some(Projection::parse(trusted(projection))?),
            _ => None,
        };
        let mut distinct = matches!(read.yields, Yield::Distinct(_)).then(BTreeSet::new);
        let mut partial = match &read.yields {
            Yield::Partial(stages) => {
                self.effort += rows_in(stages.len());
                Some(Partial::parse(trusted(stages))?)
            }
            _ => None,
        };
        let shape = |body: Document| -> Result<Document> {
            Ok(match &projection {
                Some(projection) => projection.apply(trusted(&body), &search.filter)?.into_bytes().into(),
                None if read.yields.is_ids() => id_and_key(&search.collection, &body),
                None => body,
            })
        };
        let source = Source {
            view: self.overlay.view(store),
            documents: &mut self.documents,
            own: read.transaction.and_then(|it| self.open.get(it.attempt)).map(|open| &open.writes),
            time,
            rows_max: self.turns.rows(self.now.instant),
        };
        let searched = search.run(source, bookmark.as_ref(), &mut |key, body| {
            page.matched += 1;
            last_match = Some(key);
            bytes_matched += body.len();
            if let Some(partial) = &mut partial {
                partial.add(body);
                bytes = partial.bytes();
            } else if !matches!(read.yields, Yield::Count | Yield::Plan) {
                // A projection may be far larger than its document, so it is the projection that fills the page.
                let body = if top.is_some() { body } else { shape(body)? };
                // Here its cost counts towards the turn.
                sort_keys.extend(top.map(|sort| sort.key(trusted(&body))).transpose()?);
                bytes += body.len();
                if distinct.as_mut().is_none_or(|rows| rows.insert(body.clone())) {
                    found.push(body);
                }
            }
            Ok(if page.matched >= wanted || bytes >= PAGE_BYTES {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        })?;
        self.effort += ROWS_PER_STATEMENT + searched.rows + rows_in(bytes);
        self.check_unshared(&searched)?;
        found.extend(partial.map(Partial::finish).transpose()?.into_iter().flatten().map(Document::from));
        // When any one match will do, the answer stands for as long as that document does.
        let any_one =
            last_match.as_ref().filter(|_| read.limit == Some(1) && search.sort.is_none() && bookmark.is_none());
        let point = search.point().filter(|_| searched.rows <= PINNED_ROWS_MAX);
        let any_one = any_one.filter(|key| rows_in(bytes_matched) <= PINNED_ROWS_MAX && search.collection.can_pin(key));
        if let (ReadTime::At(_), Some(key)) = (read.time, point.or(any_one)) {
            (page.pin, page.contended) = (Some(Pin(key.bytes().clone())), self.read_then_written.contains(key));
        }
        if sort_keys.len() as u64 > limit {
            let mut keyed: Vec<_> = sort_keys.into_iter().zip(found).collect();
            keyed.sort_by(|a, b| a.0.cmp(&b.0));
            found = keyed.into_iter().take(limit as usize).map(|(_, body)| body).collect();
        }
        if top.is_some() {
            let mut room = MESSAGE_BYTES_MAX;
            for body in &mut found {
                *body = shape(std::mem::take(body))?;
                let too_large = || fail(Code::ExceededMemoryLimit, "the projections of a sorted page are too large");
                room = room.checked_sub(body.len()).ok_or_else(too_large)?;
            }
        }
        page.documents = found;
        if matches!(read.yields, Yield::Plan) {
            page.documents = vec![plan_page(search, &searched, bytes_matched)];
        }
        page.examined = searched.documents;
        page.unchanged_since = page.unchanged_since.max(searched.changed_at);
        if let Some(stop) = searched.stopped_at.filter(|_| !(ordered && page.matched >= limit)) {
            let rows = bookmark.map_or(0, |bookmark| bookmark.rows).saturating_add(searched.rows);
            page.resume = Some(encode(&search.bookmark(stop, rows)).into());
            if read.time.is_fresh() {
                page.unchanged_since = time;
            }
            self.turns.note_long(self.now.instant, searched.rows);
            // A short turn brings the next break as near as a full one, or a crowd of scans would fill the time saved.
            self.effort += (self.config.rows_per_turn - self.turns.rows(self.now.instant)) as usize;
        } else if bookmark.is_none() {
            self.turns.note_live(self.now.instant);
        }
        Ok((page, searched.trail))
    }
}

/// `{_id}`.
pub(crate) fn id_of(body: &[u8]) -> Document {
    let mut id = RawDocumentBuf::new();
    id.append(bson::raw::cstr!("_id"), field(trusted(body), "_id").unwrap_or(bson::RawBsonRef::Null));
    id.into_bytes().into()
}

/// With the key, a router can follow the document if its range moves.
fn id_and_key(collection: &CollectionState, body: &[u8]) -> Document {
    let mut id = trusted(&id_of(body)).to_owned();
    if collection.shard_key.is_some() {
        let key = collection.shard_key_of(body);
        id.append(
            bson::raw::cstr!("key"),
            bson::RawBinaryRef { subtype: bson::spec::BinarySubtype::Generic, bytes: &key },
        );
    }
    id.into_bytes().into()
}
