//! A worker's head start on the requests of a busy primary.
//!
//! It plans their searches, brings their documents into the cache, and works out the edits that they would make to the
//! latest versions. It knows nothing of locks, receipts or snapshots, and gives up at any error: the request then runs
//! as ever, and uses whichever parts still hold; see `data::draft`.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::sync::Arc;

use waybill_document::{Origin, PatternMeter, Update, WorkMeter, check_stored_as, trusted};
use waybill_protocol::{Change, Document, Expiry, Query, Read, Request, RequestId, Term, Timestamp, Write, Yield};
use waybill_storage::Store;

use crate::base::keys::DocumentKey;
use crate::data::Data;
use crate::data::collections::{CollectionState, CollectionsById};
use crate::data::documents::{Documents, Version};
use crate::data::draft::{Draft, Drafted, DraftedMatches, DraftedPage, Drafts, Traits};
use crate::data::edit::{Edit, key_of};
use crate::data::kept_pages::{ChangeCounts, Hits, PageKey};
use crate::data::scan::{Searched, Source};
use crate::data::search::Search;
use crate::env::Env;
use crate::env::activity::{Activity, Requester};
use crate::env::budget::BYTES_PER_ROW;
use crate::log::Log;
use crate::log::overlay::{EntryNumber, View};
use crate::log::staged::StagedRows;
use crate::schedule::dating::needs_date;
use crate::schedule::litter::Bin;
use crate::schedule::workers::PageRead;
use crate::serve::read;
use crate::serve::statement::{changes_shard_key, modifies, parse_update};
use crate::txn::context::update_context;
use crate::txn::rank::is_all_increments;

/// Later requests wait for these, so it stops after a few milliseconds' work. Loading a document counts, by its size.
const WORK_MAX: usize = 4_000_000;
const BYTES_MAX: usize = 1 << 20;
const STATEMENTS_MAX: usize = 64;
/// Of a filter or an update.
const TEXT_BYTES_MAX: usize = 4 << 10;
const DOCUMENT_BYTES_MAX: usize = 64 << 10;
/// A guess at what each byte of text takes when parsed, and at the rest of a draft.
const PARSED_BYTES_PER_BYTE: usize = 16;
const DRAFT_BYTES: usize = 2 << 10;
/// How far it looks for a statement's documents.
const ROWS_MAX: u32 = 8;
/// And for a read's.
const PAGE_ROWS_MAX: u32 = 48;

/// Drafts one batch of requests, on any thread.
#[derive(Clone)]
pub struct Drafter {
    term: Term,
    collections: Arc<CollectionsById>,
    staged: Arc<StagedRows>,
    documents: Arc<Documents>,
    changes: ChangeCounts,
    hits: Hits,
    bin: Bin,
    work: usize,
    bytes: usize,
}

/// One request's.
struct Drafting<'a> {
    collection: &'a Arc<CollectionState>,
    source: Source<'a>,
    seen: &'a Cell<EntryNumber>,
    changes: ChangeCounts,
    hits: &'a Hits,
    bytes: usize,
}

impl Drafter {
    pub(crate) fn new(env: &Env, log: &Log, data: &Data, bin: Bin) -> Self {
        let (collections, documents) = (data.collections().shared(), data.documents().clone());
        let (changes, hits) = (data.kept_pages().change_counts(), data.kept_pages().hits());
        Self {
            term: env.term(),
            collections,
            staged: log.staged().clone(),
            documents,
            changes,
            hits,
            bin,
            work: 0,
            bytes: 0,
        }
    }

    /// Frees the requests that the primary has finished with. Call it once a batch has been handed over.
    pub fn clear_up(&self) {
        self.bin.empty();
    }

    /// `store` is as for `ScanJob::run`, and is not waited for. `activity` is this thread's own.
    pub fn draft(&mut self, store: &dyn Store, activity: &Activity, id: RequestId, request: &Request) -> Drafts {
        let (collection, count) = match request {
            Request::Read(read) => (read.collection, 1),
            Request::Write(write) if is_load(write) => (write.collection, write.statements.len()),
            Request::Write(write) => (write.collection, write.statements.len().min(STATEMENTS_MAX)),
            _ => return Drafts::default(),
        };
        let Some(collection) = self.collections.get(&collection.id).filter(|it| it.has_compiled_indexes()) else {
            return Drafts::default();
        };
        let kind = if matches!(request, Request::Read(_)) { "a read" } else { "a write" };
        activity.begin(kind, Some(collection.clone()), Some(Requester { id, term: self.term }));
        let (cached, seen, meter) = (store.cached(), Cell::default(), WorkMeter::start());
        let view = View::new(cached.as_deref().unwrap_or(store), &self.staged, &seen);
        let source = Source { view, documents: &self.documents, own: None, time: Timestamp::MAX, rows_max: ROWS_MAX };
        let mut drafting =
            Drafting { collection, source, seen: &seen, changes: self.changes, hits: &self.hits, bytes: 0 };
        let mut statements = Vec::with_capacity(count);
        let has_time = || self.work + meter.read() < WORK_MAX;
        while statements.len() < count && has_time() && self.bytes + drafting.bytes < BYTES_MAX {
            let patterns = PatternMeter::start();
            let draft = match request {
                Request::Read(read) => drafting.read(read),
                Request::Write(write) => drafting.change(&write.statements[statements.len()].change),
                _ => None,
            };
            // A costly statement is worked out again where its budget and its memory are counted.
            let Some(draft) = draft.filter(|_| has_time() && patterns.bytes() == 0) else { break };
            drafting.bytes += DRAFT_BYTES;
            statements.push(draft);
        }
        let traits = (statements.len() == count && count < STATEMENTS_MAX)
            .then(|| Traits { needs_date: needs_date(request), is_all_increments: is_all_increments(request) });
        activity.end();
        (self.work, self.bytes) = (self.work + meter.read(), self.bytes + drafting.bytes);
        Drafts { statements, bytes: drafting.bytes, traits }
    }
}

impl Drafting<'_> {
    fn read(&mut self, read: &Read) -> Option<Draft> {
        if read.resume.is_some() || matches!(read.yields, Yield::Stored | Yield::Slice(_)) {
            return None;
        }
        let mut search = self.plan(&read.query, &read.yields)?;
        if !search.finds_one_at_most() {
            let page = self.page(read, &mut search);
            if read.transaction.is_none() || page.is_some() {
                return Some(Draft::new(self.collection.clone(), Some(search), None).unsearched(page));
            }
        }
        let found = self.seek(&search, read.limit.unwrap_or(u64::MAX));
        note_match(&mut search, &read.query, found.as_ref());
        // A projection consults the filter.
        if search.point().is_some() && read.yields.projection().is_none() {
            search.filter.free_if_matched();
        }
        Some(Draft::new(self.collection.clone(), Some(search), None))
    }

    /// Only for a short read, which then need not cross to a worker a second time.
    fn page(&mut self, read: &Read, search: &mut Search) -> Option<DraftedPage> {
        let is_simple = search.is_plain_scan()
            && matches!(read.yields, Yield::Documents | Yield::Projected(_))
            && Expiry::of(&read.query).is_none();
        if !is_simple || PageKey::of(read).is_some_and(|key| self.hits.are_likely(&key)) {
            return None;
        }
        let source = Source { rows_max: PAGE_ROWS_MAX, ..self.source };
        let PageRead { page, searched, pinned, rows } = read::page(source, read, search, None).ok()?;
        WorkMeter::note(rows * BYTES_PER_ROW);
        let bytes: usize = page.documents.iter().map(Document::len).sum();
        (page.resume.is_none() && pinned.is_none() && bytes <= 2 * DOCUMENT_BYTES_MAX).then(|| {
            self.bytes += bytes;
            self.drafted(page, searched)
        })
    }

    fn change(&mut self, change: &Change) -> Option<Draft> {
        let (target, update, limit) = match change {
            Change::Insert(document) | Change::InsertTwin(document) => {
                let key = key_of(self.collection, document).ok()?;
                let before = self.source.documents.latest_or_vacancy(self.source.view, &key).ok()?;
                WorkMeter::note(before.body.as_ref().map_or(0, Document::len));
                let edit = self.edit(key, before, document.clone());
                return Some(Draft::new(self.collection.clone(), None, None).with_edit(edit));
            }
            Change::Update { target, update, .. } => (target, Some(parse_update(self.admit(update)?, target).ok()?), 1),
            Change::Delete { target, .. } => (target, None, 1),
            Change::Lock { target, limit } => (target, None, *limit),
            _ => return None,
        };
        let mut search = target.only.is_none().then(|| self.plan(&target.query, &Yield::Documents))??;
        let found = self.seek(&search, limit);
        let first = found.as_ref().and_then(|it| it.found.first());
        let edit = first.zip(update.as_ref()).and_then(|((key, _), update)| self.update(&search, update, key));
        note_match(&mut search, &target.query, found.as_ref());
        // A unique key's holder is found as quickly without.
        let is_reusable =
            matches!(change, Change::Lock { .. }) && search.is_plain_scan() && !search.finds_one_at_most();
        let matches = found.filter(|it| is_reusable && it.searched.stopped_at.is_none());
        self.bytes += matches.iter().flat_map(|it| &it.found).map(|(_, body)| body.len()).sum::<usize>();
        Some(Draft::new(self.collection.clone(), Some(search), update).with_edit(edit).with_matches(matches))
    }

    fn drafted<T>(&self, found: T, searched: Searched) -> Drafted<T> {
        Drafted { found, searched, seen: self.seen.get(), changes: self.changes }
    }

    fn admit<'t>(&mut self, text: &'t Document) -> Option<&'t Document> {
        (text.len() <= TEXT_BYTES_MAX).then(|| self.bytes += PARSED_BYTES_PER_BYTE * text.len()).map(|()| text)
    }

    fn plan(&mut self, query: &Query, yields: &Yield) -> Option<Search> {
        self.admit(&query.filter)?;
        Search::new(self.collection.clone(), query, yields, Timestamp::MAX, None).ok()
    }

    /// Loads its first matches.
    fn seek(&self, search: &Search, limit: u64) -> Option<DraftedMatches> {
        let mut found = Vec::new();
        let visit = &mut |key, body| {
            found.push((key, body));
            Ok(if (found.len() as u64) < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        };
        let searched = search.run(self.source, None, visit).ok()?;
        WorkMeter::note(searched.rows * BYTES_PER_ROW);
        Some(self.drafted(found, searched))
    }

    fn update(&mut self, search: &Search, update: &Update, key: &DocumentKey) -> Option<(Edit, usize)> {
        let before = self.source.documents.latest(self.source.view, key).ok()?;
        let old = before.body.as_ref().filter(|old| old.len() <= DOCUMENT_BYTES_MAX && !update.may_read_clock())?;
        let no_clock = update_context(Timestamp::ZERO, Timestamp::ZERO);
        let new = Document::from(update.apply(trusted(old), &search.filter, &no_clock).ok()?.into_bytes());
        let stays = !changes_shard_key(self.collection, old, &new).ok()?;
        (stays && modifies(update, old, &new)).then(|| self.edit(key.clone(), before, new))?
    }

    fn edit(&mut self, key: DocumentKey, before: Version, after: Document) -> Option<(Edit, usize)> {
        let body_bytes = after.len() + before.body.as_ref().map_or(0, Document::len);
        // An insert's document is its request's own.
        let own_bytes = if before.body.is_some() { body_bytes } else { 0 };
        if body_bytes > 2 * DOCUMENT_BYTES_MAX || self.collection.cap.is_some() {
            return None;
        }
        check_stored_as(Origin::Written, trusted(&after), self.collection.required_key()).ok()?;
        let mut changes_an_index = false;
        let (edit, rows) =
            Edit::plan(self.collection, key, before, Some(after), |_, _| changes_an_index = true).ok()?;
        let entry_bytes: usize = edit.entries.iter().map(|it| size_of_val(it) + it.entry.bytes().len()).sum();
        (!changes_an_index && entry_bytes <= DOCUMENT_BYTES_MAX).then(|| {
            self.bytes += own_bytes + entry_bytes;
            (edit.with_delta(), rows)
        })
    }
}

/// A restore sends nothing but long batches, so only the limits on work and memory cut its drafts short.
fn is_load(write: &Write) -> bool {
    write.statements.first().is_some_and(|first| matches!(first.change, Change::InsertTwin(_)))
}

fn note_match(search: &mut Search, query: &Query, matches: Option<&DraftedMatches>) {
    if let Some((_, body)) = matches.and_then(|it| it.found.first()) {
        search.filter.note_match(&query.filter, body.clone());
    }
}
