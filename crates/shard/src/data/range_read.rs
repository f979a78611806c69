//! One batch of a moving range's documents, as any thread may read it.
//!
//! It reads the latest versions while writes go on, so it may find a document as it was at any moment of the read. That
//! is enough, since a move notes every change to its range, and sends those documents again.

use std::cell::Cell;
use std::sync::Arc;

use waybill_protocol::{Document, KeySpan};
use waybill_storage::{Store, StoreError};

use crate::data::collections::CollectionState;
use crate::data::documents::Documents;
use crate::data::walk::{Limits, Walk};
use crate::log::overlay::View;
use crate::log::staged::StagedRows;

pub(crate) struct RangeRead {
    pub(crate) collection: Arc<CollectionState>,
    pub(crate) keys: KeySpan,
    pub(crate) from: RangePlace,
    pub(crate) limits: Limits,
    /// Otherwise it waits for the disk.
    pub(crate) may_miss: bool,
    pub(crate) staged: Arc<StagedRows>,
    pub(crate) documents: Arc<Documents>,
}

/// How far a move had got when a read began. What was read is of use only while the move is still there.
#[derive(Clone, PartialEq)]
pub(crate) struct RangePlace {
    pub(crate) walk: Walk,
    /// A copy must not follow a change that may be later than it.
    pub(crate) changes_sent: u64,
}

pub(crate) struct RangeBatch {
    pub(crate) documents: Vec<Document>,
    /// Absent if the walk is over.
    pub(crate) rest: Option<Walk>,
    pub(crate) cost: usize,
}

impl RangeRead {
    pub(crate) fn run(&self, store: &dyn Store) -> Result<RangeBatch, StoreError> {
        let seen = Cell::default();
        let view = View::new(store, &self.staged, &seen);
        let stretch = self.from.walk.stretch(view, &self.documents, self.limits, |_| true)?;
        // A document may have taken another shard key since its entry was read.
        let is_within = |body: &Document| self.keys.contains(&self.collection.shard_key_of(body));
        let documents = stretch.documents.into_iter().map(|visit| visit.body).filter(is_within).collect();
        Ok(RangeBatch { documents, rest: stretch.rest, cost: stretch.cost })
    }
}
