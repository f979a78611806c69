//! Whether the document in some place is the one that was there at an earlier time.
//!
//! Invariant: a `Deleted` version lies between any two documents that a place has held in turn. If one commit both
//! removes a document and puts another in its place, as a change of shard key may, that version lies just beneath the
//! new one.

use waybill_protocol::{DocumentIncarnation, Timestamp};
use waybill_storage::StoreError;

use crate::base::keys::DocumentKey;
use crate::data::collections::CollectionState;
use crate::data::documents::{Version, load, may_have_been_deleted};
use crate::env::budget::rows_in;
use crate::log::overlay::View;

/// It errs towards no, and its router then looks for the document again.
#[derive(Clone, Copy)]
pub(crate) struct DocumentIncarnationTest {
    since: Timestamp,
    has_history: bool,
}

impl DocumentIncarnationTest {
    pub(crate) fn new(DocumentIncarnation(since): DocumentIncarnation, horizon: Timestamp) -> Self {
        Self { since, has_history: since >= horizon }
    }

    /// For a document's `body` from `written_at` on. The cost is added to `rows`.
    pub(crate) fn passes(
        self,
        view: View<'_>,
        collection: &CollectionState,
        (key, body, written_at): (&DocumentKey, &[u8], Timestamp),
        rows: &mut usize,
    ) -> Result<bool, StoreError> {
        // A copy that came with its range is dated by this group's clock, which the read may not have raised.
        if !collection.shows(body, self.since) {
            return Ok(false);
        } else if written_at <= self.since {
            return Ok(true);
        } else if !self.has_history || may_have_been_deleted(view, key, (self.since, written_at), rows)? {
            return Ok(false);
        }
        let Version { body: Some(earlier), .. } = load(view, key, self.since)? else { return Ok(false) };
        *rows += rows_in(earlier.len());
        // An insert may have written over an orphan.
        Ok(collection.shard_key_of(&earlier) == collection.shard_key_of(body))
    }
}
