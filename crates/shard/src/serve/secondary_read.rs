//! A later page of a long read, on a member that has no shard: only a store, to which entries go on being applied.
//!
//! Invariant: the page is one that the primary could have given. Its node starts the job only once the store has the entry
//! of the read's `ReadIndex`, and no later entry changes what the query finds at its time. Later entries can only remove
//! rows, by moving the horizon or dropping an index or the collection, and each leaves a record that is checked afterwards.

use std::cell::Cell;
use std::sync::Arc;

use waybill_document::{Code, FilterCache};
use waybill_protocol::{
    BackupPage, BackupRead, Collection, Effort, LinkId, ReadTime, RequestId, Rule, SliceRead, Yield, check_size,
    decode, encoded_size,
};
use waybill_storage::{Store, StoreError, Table};

use crate::base::halt::{Halt, Result, decode_row, fail};
use crate::base::keys;
use crate::data::collections::CollectionState;
use crate::data::documents::Documents;
use crate::data::scan::Source;
use crate::data::search::{Bookmark, Search};
use crate::env::activity::{Activity, Requester};
use crate::log::overlay::View;
use crate::log::staged::StagedRows;
use crate::log::timeline::stored_horizon;
use crate::serve::{explain, read, slices};

/// Call `run` on any thread, and hand the result back.
#[derive(Debug)]
pub struct SecondaryScan {
    pub link: LinkId,
    pub requester: Requester,
    pub request: Box<BackupRead>,
    pub rows_max: u32,
}

/// What a `SecondaryScan` found. An error is the store's own trouble.
pub struct SecondaryScanned {
    pub link: LinkId,
    pub id: RequestId,
    pub page: Result<BackupPage, StoreError>,
}

impl SecondaryScan {
    /// Whether it goes through the documents in the order of their keys, and so through each of the store's files from start to end.
    pub fn is_sequential(&self) -> bool {
        matches!(self.request.read.yields, Yield::Slice(_))
    }

    /// It waits for the disk. `store` is absent if it has been closed. `activity` is this thread's own.
    pub fn run(self, store: Option<&dyn Store>, activity: &Activity) -> SecondaryScanned {
        let page = match store.map_or(Ok(BackupPage::Unavailable), |store| self.read(store, activity)) {
            Ok(page) => Ok(page),
            Err(Halt::Store(error @ (StoreError::Damaged(_) | StoreError::Failed(_)))) => Err(error),
            // Rows that were removed under it may seem undecodable.
            Err(_) => Ok(BackupPage::Refused),
        };
        activity.end();
        SecondaryScanned { link: self.link, id: self.requester.id, page }
    }

    fn read(&self, store: &dyn Store, activity: &Activity) -> Result<BackupPage> {
        let (read, time) = (&self.request.read, self.request.read_index.time);
        if let Yield::Slice(slice) = &read.yields {
            return self.read_slice(store, activity, slice);
        }
        let resume = read.resume.as_deref().filter(|_| read.time == ReadTime::At(time) && read.transaction.is_none());
        let bookmark: Bookmark = resume.and_then(|resume| decode(resume).ok()).ok_or_else(unreadable)?;
        let collection = Arc::new(self.readable_collection(store)?);
        activity.begin("a read", Some(collection.clone()), Some(self.requester));
        let mut search = Search::new(collection, &read.query, &read.yields, time, Some(&bookmark))?;
        // Nothing here hears of writes, so no cache may outlast the page.
        let (staged, seen, documents) = (StagedRows::default(), Cell::default(), Documents::new(0));
        let view = View::new(store, &staged, &seen);
        let source = Source { view, documents: &documents, own: None, time, rows_max: self.rows_max };
        let found = read::page(source, read, &mut search, Some(bookmark))?;
        if Rule::RecheckSecondaryPage.holds() {
            let collection = self.readable_collection(store)?;
            let mut indexes = search.legs().iter().filter_map(|leg| leg.index.as_ref());
            let has_indexes = indexes.all(|used| collection.index(used.id).is_some_and(|it| it.is_ready_at(time)));
            if !has_indexes || time < stored_horizon(store)? {
                return Err(unreadable());
            }
        }
        let page = BackupPage::Read(found.page.into(), explain::effort(&search, &found.searched));
        check_size(encoded_size(&page))?;
        Ok(page)
    }

    /// A slice is read by its collection's id, so it needs no definition: only that the documents of its time are still here.
    fn read_slice(&self, store: &dyn Store, activity: &Activity, slice: &SliceRead) -> Result<BackupPage> {
        let (id, time) = (self.request.read.collection.id, self.request.read_index.time);
        activity.begin("a read", None::<Arc<CollectionState>>, Some(self.requester));
        let (staged, seen) = (StagedRows::default(), Cell::default());
        let page = slices::read_as_secondary(View::new(store, &staged, &seen), id, slice, time, self.rows_max)?;
        if Rule::RecheckSecondaryPage.holds() {
            // A drop turns the one row into the other in a single entry, so they are looked for in this order.
            let definition = store.get(Table::Records, &keys::collection(id))?;
            let is_live =
                definition.map(|row| decode_row::<Collection>(&row)).transpose()?.is_some_and(|it| !it.dropped);
            if !is_live && store.get(Table::Records, &keys::lingering(id))?.is_none() || time < stored_horizon(store)? {
                return Err(unreadable());
            }
        }
        let page = BackupPage::Read(page.into(), Effort::default());
        check_size(encoded_size(&page))?;
        Ok(page)
    }

    /// Any later version will do that still knows who owned each key at the read's time.
    fn readable_collection(&self, store: &dyn Store) -> Result<CollectionState> {
        let BackupRead { read, read_index } = &*self.request;
        let row = store.get(Table::Records, &keys::collection(read.collection.id))?.ok_or_else(unreadable)?;
        let collection = CollectionState::load(store, &row, &FilterCache::default())?;
        let is_same = collection.name == read_index.name && !collection.definition.dropped;
        (is_same && collection.definition.placed_at <= read_index.time).then_some(collection).ok_or_else(unreadable)
    }
}

fn unreadable() -> Halt {
    fail(Code::SnapshotUnavailable, "this member cannot read at that time")
}
