//! What a worker has worked out for a request before the primary's thread comes to it; see `serve::drafter`.
//!
//! Invariant: a draft changes no answer. Each part is the result of a pure function, kept with its inputs, and is given
//! only to a caller that was about to call that function on the very same ones. Documents and collections are never
//! changed in place while a draft holds them, so their addresses tell. A page's inputs are the entries that it passed and the
//! documents that it fetched; see `trail`.

use std::cell::{Cell, Ref, RefCell};
use std::ops::Deref;
use std::sync::Arc;

use waybill_document::Update;
use waybill_protocol::{Document, Page, Rule, Timestamp};

use crate::base::keys::DocumentKey;
use crate::data::collections::CollectionState;
use crate::data::documents::Version;
use crate::data::edit::Edit;
use crate::data::kept_pages::{ChangeCounts, KeptPages};
use crate::data::scan::Searched;
use crate::data::search::Search;
use crate::log::overlay::EntryNumber;

/// For a read, or for each of a write's first statements. The default has none.
#[derive(Default)]
pub struct Drafts {
    pub(crate) statements: Vec<Draft>,
    /// A guess at their size.
    pub(crate) bytes: usize,
    pub(crate) traits: Option<Traits>,
}

/// What the scheduler would otherwise read a request's statements for.
#[derive(Clone, Copy)]
pub(crate) struct Traits {
    pub(crate) needs_date: bool,
    pub(crate) is_all_increments: bool,
}

pub(crate) struct Draft {
    collection: Arc<CollectionState>,
    /// Planned for the end of time.
    search: RefCell<Option<Search>>,
    is_unsearched: bool,
    update: Option<Update>,
    /// The documents on either side of the edit.
    bodies: [Option<Document>; 2],
    /// With its cost. The new document is fit to be stored, and has the old one's shard key.
    edit: Cell<Option<(Edit, usize)>>,
    page: Cell<Option<Box<DraftedPage>>>,
    matches: Option<Box<DraftedMatches>>,
}

/// A whole search, as of the end of time. Its request had not been admitted, so anything may have been staged meanwhile.
pub(crate) struct Drafted<T> {
    pub(crate) found: T,
    pub(crate) searched: Searched,
    /// The latest entry that it shows.
    pub(crate) seen: EntryNumber,
    /// From before it began.
    pub(crate) changes: ChangeCounts,
}

pub(crate) type DraftedPage = Drafted<Page>;
pub(crate) type DraftedMatches = Drafted<Vec<(DocumentKey, Document)>>;

impl<T> Drafted<T> {
    /// Whether the search that made it would now find the same at `time`.
    fn holds_at(&self, time: Timestamp, search: &Search, kept: &KeptPages) -> bool {
        let since = self.searched.changed_at.max(search.collection.placed_as_of(Timestamp::MAX));
        // At the end of time a write has no time of its own to tell it by.
        let is_early_enough = (since..Timestamp::MAX).contains(&time);
        is_early_enough && kept.is_untouched(self.changes, search, &self.searched.trail) || !Rule::CheckDraft.holds()
    }
}

/// A statement's search. A draft only lends its own, since the statement may have to wait and run again.
#[expect(clippy::large_enum_variant, reason = "it lives on the stack, for one statement")]
pub(crate) enum Planned<'a> {
    Own(Search),
    Lent(Ref<'a, Search>),
}

impl Deref for Planned<'_> {
    type Target = Search;

    fn deref(&self) -> &Search {
        match self {
            Self::Own(search) => search,
            Self::Lent(search) => search,
        }
    }
}

impl Drafts {
    pub(crate) fn get(&self, statement: usize) -> Option<&Draft> {
        self.statements.get(statement)
    }

    /// Whether it is of a read that has been planned, but whose documents have not been sought.
    pub(crate) fn is_unsearched(&self) -> bool {
        self.get(0).is_some_and(|draft| draft.is_unsearched)
    }
}

impl Draft {
    pub(crate) fn new(collection: Arc<CollectionState>, search: Option<Search>, update: Option<Update>) -> Self {
        Self {
            collection,
            search: search.into(),
            is_unsearched: false,
            update,
            bodies: [None, None],
            edit: None.into(),
            page: None.into(),
            matches: None,
        }
    }

    /// A worker searches once the read has been admitted, unless the page will do.
    pub(crate) fn unsearched(self, page: Option<DraftedPage>) -> Self {
        Self { is_unsearched: true, page: page.map(Box::new).into(), ..self }
    }

    pub(crate) fn with_edit(self, edit: Option<(Edit, usize)>) -> Self {
        let bodies = edit.as_ref().map_or([None, None], |(edit, _)| [edit.before.body.clone(), edit.after.clone()]);
        Self { bodies, edit: edit.into(), ..self }
    }

    fn plans_alike(&self, collection: &Arc<CollectionState>, time: Timestamp) -> bool {
        Arc::ptr_eq(collection, &self.collection) && Search::is_planned_as_now(collection, time)
    }

    pub(crate) fn take_search(&self, collection: &Arc<CollectionState>, time: Timestamp) -> Option<Search> {
        self.search.take().filter(|_| self.plans_alike(collection, time))
    }

    /// For the search that was taken, if it has not been run.
    pub(crate) fn put_back(&self, search: Search) {
        self.search.replace(Some(search));
    }

    /// One that has yet to choose among its plans is given away.
    pub(crate) fn lend_search(&self, collection: &Arc<CollectionState>, time: Timestamp) -> Option<Planned<'_>> {
        let search = Ref::filter_map(self.search.borrow(), Option::as_ref).ok()?;
        if search.rivals.is_empty() {
            return self.plans_alike(collection, time).then_some(Planned::Lent(search));
        }
        drop(search);
        self.take_search(collection, time).map(Planned::Own)
    }

    /// The page, if this draft's own search would now find the same at `time`.
    pub(crate) fn take_page(&self, kept: &KeptPages, search: &Search, time: Timestamp) -> Option<Box<DraftedPage>> {
        self.page.take().filter(|drafted| drafted.holds_at(time, search, kept))
    }

    pub(crate) fn with_matches(self, matches: Option<DraftedMatches>) -> Self {
        Self { matches: matches.map(Box::new), ..self }
    }

    /// What `search` would find at `time`, if it is the one that this draft has lent. The transaction's own writes are left out.
    pub(crate) fn matches(&self, kept: &KeptPages, search: &Search, time: Timestamp) -> Option<&DraftedMatches> {
        let is_own = || self.search.borrow().as_ref().is_some_and(|own| std::ptr::eq(own, search));
        self.matches.as_deref().filter(|drafted| is_own() && drafted.holds_at(time, search, kept))
    }

    pub(crate) fn update(&self) -> Option<&Update> {
        self.update.as_ref()
    }

    /// What the update makes of `old`, if it is known to modify it.
    pub(crate) fn updated(&self, collection: &Arc<CollectionState>, old: &Document) -> Option<Document> {
        let [before, after] = &self.bodies;
        let is_current = is_same(before.as_ref(), Some(old)) || !Rule::CheckDraft.holds();
        after.clone().filter(|_| is_current && Arc::ptr_eq(collection, &self.collection))
    }

    pub(crate) fn take_edit(
        &self,
        collection: &Arc<CollectionState>,
        key: &DocumentKey,
        before: &Version,
        after: Option<&Document>,
    ) -> Option<(Edit, usize)> {
        let (edit, rows) = self.edit.take()?;
        let is_current = Arc::ptr_eq(collection, &self.collection)
            && edit.key == *key
            && is_same(edit.before.body.as_ref(), before.body.as_ref())
            && is_same(edit.after.as_ref(), after);
        is_current.then(|| (Edit { before: before.clone(), ..edit }, rows))
    }
}

fn is_same(one: Option<&Document>, other: Option<&Document>) -> bool {
    one.map(|body| body.as_ptr_range()) == other.map(|body| body.as_ptr_range())
}
