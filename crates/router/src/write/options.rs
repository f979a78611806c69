//! What a command asks of all its writes.

use waybill_protocol::{Change, CollectionId, Document, Timestamp};

use crate::error::Cause;
use crate::runtime::TimeLimit;

#[derive(Default)]
pub struct WriteOptions {
    /// `bypassDocumentValidation`: its writes are not checked by their collections' validators.
    pub unvalidated: bool,
    /// Unless `bypassEmptyTsReplacement`: a whole document's empty timestamps are given the time.
    pub fills_timestamps: bool,
    /// `allowTwins`: an insert may share its `_id` with a document that has another shard key, even in one group.
    /// It is off because applications expect a duplicate to be refused. A restore into fewer groups needs it. See
    /// `journal/decisions/twins.md`.
    pub allows_twins: bool,
    /// `sharesKeysWith`, each as `{_id}`: a twin's other keys are checked, and may be shared only where one of these holds them.
    pub sharers: Option<Vec<Document>>,
    /// `unchangedSince`: each insert fails if a document with its `_id` has come or gone since this time. It needs `sharers`.
    pub unchanged_since: Option<Timestamp>,
    /// What any group has deleted since then: each collection, and a document with the `_id`.
    pub deleted_since: Vec<(CollectionId, Document)>,
    /// For a retryable write: why its variables could not be bound at this copy's time. Its updates and deletes then serve only to
    /// find their receipts, and each that has none fails so.
    pub unbound: Option<Cause>,
    /// Whether the command uses its time, so that any of its updates and deletes may fail in one copy and not in another.
    pub is_timed: bool,
    /// `bulkWrite`: Go's driver makes the `_id`s of its inserts afresh for a retry.
    pub may_get_new_ids: bool,
    /// See `Operation::count_writes_on_timeout`.
    pub(crate) stop_at: Option<TimeLimit>,
}

impl WriteOptions {
    /// The insert that these options ask for.
    pub(super) fn insert(&self, document: Document) -> Change {
        match (self.sharers.clone(), self.unchanged_since) {
            (Some(sharers), Some(since)) => Change::PutBack { document, sharers, since },
            (Some(sharers), None) => Change::InsertBeside { document, sharers },
            (None, _) if self.allows_twins => Change::InsertTwin(document),
            (None, _) => Change::Insert(document),
        }
    }
}
