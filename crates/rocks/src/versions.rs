//! Scans of one document's versions, on an iterator that is used again and again.
//!
//! A primary reads a document from its store more than once for each write, and making an iterator over every level
//! would cost it about as much as a seek.

use std::cell::Cell;
use std::sync::Arc;

use rust_rocksdb::{DBRawIterator, ReadOptions};
use self_cell::self_cell;
use waybill_storage::{Rows, Scan, StoreError, Table};

use crate::database::Database;
use crate::no_wait::Reach;
use crate::store_error;

pub(crate) struct Versions {
    database: Arc<Database>,
    /// Absent while a scan has it.
    spare: Cell<Option<OwnedIterator>>,
}

self_cell!(
    struct OwnedIterator {
        owner: Arc<Database>,
        #[covariant]
        dependent: DBRawIterator,
    }
);

impl Versions {
    pub(crate) fn new(database: Arc<Database>) -> Self {
        Self { database, spare: Cell::new(None) }
    }

    /// The scan must be forward, and of one document.
    pub(crate) fn scan(&self, reach: Reach, Scan { start, end, .. }: Scan<'_>) -> impl Rows + use<'_> {
        let spare = self.spare.take().and_then(|mut spare| {
            let refreshed = reach.read(|| spare.with_dependent_mut(|_, iterator| iterator.refresh()));
            matches!(refreshed, Ok(Ok(()))).then_some(spare)
        });
        let mut iterator = spare.unwrap_or_else(|| self.new_iterator());
        let moved = reach.read(|| iterator.with_dependent_mut(|_, iterator| iterator.seek(start)));
        VersionRows { versions: self, iterator: Some(iterator), end: end.to_vec(), reach, started: false, moved }
    }

    /// An iterator keeps flushed buffers and replaced files alive until its next use, so call this now and then.
    pub(crate) fn release(&self) {
        self.spare.take();
    }

    fn new_iterator(&self) -> OwnedIterator {
        let mut options = ReadOptions::default();
        // An upper bound cannot be changed from one scan to the next. This stops it at the end of the document instead.
        options.set_prefix_same_as_start(true);
        OwnedIterator::new(self.database.clone(), |database| {
            database.rocks.raw_iterator_cf_opt(database.family(Table::Documents), options)
        })
    }
}

struct VersionRows<'a> {
    versions: &'a Versions,
    /// Present until it is dropped.
    iterator: Option<OwnedIterator>,
    end: Vec<u8>,
    reach: Reach,
    /// Whether `advance` has reported the row that the seek found.
    started: bool,
    /// Whether the last seek or step found all that it needed in reach.
    moved: Result<(), StoreError>,
}

impl VersionRows<'_> {
    fn iterator(&self) -> &DBRawIterator<'_> {
        self.iterator.as_ref().expect("it has not been dropped").borrow_dependent()
    }

    fn is_on_row(&self) -> bool {
        self.iterator().key().is_some_and(|key| *key < *self.end)
    }
}

impl Rows for VersionRows<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        if std::mem::replace(&mut self.started, true) && self.moved.is_ok() && self.is_on_row() {
            let iterator = self.iterator.as_mut().expect("it has not been dropped");
            self.moved = self.reach.read(|| iterator.with_dependent_mut(|_, iterator| iterator.next()));
        }
        self.moved.clone()?;
        // A failed checksum looks like the end of the rows until one asks.
        if self.is_on_row() { Ok(true) } else { self.iterator().status().map(|()| false).map_err(store_error) }
    }

    fn key(&self) -> &[u8] {
        self.iterator().key().expect("`advance` found a row")
    }

    fn value(&self) -> &[u8] {
        self.iterator().value().expect("`advance` found a row")
    }
}

impl Drop for VersionRows<'_> {
    fn drop(&mut self) {
        // Parts of an iterator remember a failed read, and a miss is one.
        if self.moved.is_ok() && self.iterator().status().is_ok() {
            self.versions.spare.set(self.iterator.take());
        }
    }
}
