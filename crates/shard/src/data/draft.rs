//! What a worker has worked out for a request before the primary's thread comes to it; see `serve::drafter`.
//!
//! Invariant: a draft changes no answer. Each part is the result of a pure function, kept with its inputs, and is given
//! only to a caller that was about to call that function on the very same ones. Documents and collections are never
//! changed in place while a draft holds them, so their addresses tell.

use std::cell::Cell;
use std::sync::Arc;

use waybill_document::Update;
use waybill_protocol::{Document, Rule, Timestamp};

use crate::base::keys::DocumentKey;
use crate::data::collections::CollectionState;
use crate::data::documents::Version;
use crate::data::edit::Edit;
use crate::data::search::Search;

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
    search: Cell<Option<Search>>,
    is_unsearched: bool,
    /// Absent once it has made the edit, unless it is a replacement.
    update: Option<Update>,
    /// The documents on either side of the edit.
    bodies: [Option<Document>; 2],
    /// With its cost. The new document is fit to be stored, and has the old one's shard key.
    edit: Cell<Option<(Edit, usize)>>,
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
        }
    }

    pub(crate) fn unsearched(self) -> Self {
        Self { is_unsearched: true, ..self }
    }

    pub(crate) fn with_edit(self, edit: Option<(Edit, usize)>) -> Self {
        let bodies = edit.as_ref().map_or([None, None], |(edit, _)| [edit.before.body.clone(), edit.after.clone()]);
        Self { bodies, edit: edit.into(), ..self }
    }

    pub(crate) fn take_search(&self, collection: &Arc<CollectionState>, time: Timestamp) -> Option<Search> {
        let plans_alike = Arc::ptr_eq(collection, &self.collection) && Search::is_planned_as_now(collection, time);
        self.search.take().filter(|_| plans_alike)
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
