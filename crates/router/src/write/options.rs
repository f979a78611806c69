//! What a command asks of all its writes.

use waybill_protocol::Document;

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
    /// For a retryable write: why its variables could not be bound at this copy's time. Its updates and deletes then serve only to
    /// find their receipts, and each that has none fails so.
    pub unbound: Option<Cause>,
    /// Whether the command uses its time, so that any of its updates and deletes may fail in one copy and not in another.
    pub is_timed: bool,
    /// See `Operation::count_writes_on_timeout`.
    pub(crate) stop_at: Option<TimeLimit>,
}
