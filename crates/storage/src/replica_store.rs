//! The store's write side: applying the log, and copying a whole store to a member that the log no longer reaches.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_protocol::{LogIndex, Term};

use crate::{Store, StoreError};

/// All calls come from the thread that runs the node. Only `install`, `wipe`, `prune_staged` and `set_aside` may take long.
///
/// A crash may lose any suffix of the applied entries, as long as rows and `applied` go back together. A store that is
/// too damaged to open is kept, and says so to every call, until the node replaces it from its log or its peers.
pub trait ReplicaStore: Store {
    /// The last entry applied; the default if none. Asked at the start, and after `install`.
    fn applied(&self) -> Result<LogPosition, StoreError>;

    /// Starts to apply each entry's `Batch::mutations` in order and record `through`, in one atomic, unsynced write.
    /// Reads may see it at any time from now. There is no second call, nor `install` or `wipe`, until it has finished.
    fn start_apply(&mut self, entries: Vec<Bytes>, through: LogPosition);

    /// The result of that write, once it has one. After `StoreError::Full` nothing has changed, and it is tried again.
    fn finish_apply(&mut self) -> Option<Result<(), StoreError>>;

    /// An applied index that would survive a power loss. The log is kept from here on. Asked a few times a second.
    fn persisted(&self) -> Result<LogIndex, StoreError>;

    /// Starts making all that is applied durable, without waiting. May be called again before it has finished.
    fn request_flush(&mut self) -> Result<(), StoreError>;

    /// The files of the one frozen copy of this store. If there is none, starts making one that holds at least all
    /// that is applied now. Returns `None` until it is ready; the node asks again.
    fn checkpoint(&mut self) -> Result<Option<Vec<CheckpointFile>>, StoreError>;

    /// Exactly `length` bytes of a file that `checkpoint` listed. If the file has rotted, reading its end is damage.
    fn read_checkpoint(&mut self, name: &str, offset: u64, length: usize) -> Result<Vec<u8>, StoreError>;

    /// Discards the checkpoint, finished or not, if there is one. One left over from before a restart is never reused.
    fn drop_checkpoint(&mut self) -> Result<(), StoreError>;

    /// Up to `length` bytes of a staged file: fewer at its end, and none if it does not exist. Staged files should
    /// outlive a restart but need not be intact, since the node compares them with the source before relying on them.
    /// It does so from each file's beginning, and must then be given what is on the disk, or will be after a sync.
    fn read_staged(&mut self, name: &str, offset: u64, length: usize) -> Result<Vec<u8>, StoreError>;

    /// Writes part of a peer's checkpoint beside the live store, creating the file if need be. `name` has no path in
    /// it. Parts arrive roughly in order; syncing now and then keeps `install` short.
    fn write_staged(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<(), StoreError>;

    /// Frees whatever is staged and has no part in a copy of these files.
    fn prune_staged(&mut self, files: &[CheckpointFile]) -> Result<(), StoreError>;

    /// Replaces the store with the staged `files`, each cut to its listed size (or created, if that is 0), and discards
    /// any others. Durable on return; a crash leaves the old store or the new one. If the copy is no good, returns
    /// `StoreError::Damaged`, having kept the old store if it could tell in time, and the node will copy again.
    /// After `StoreError::Full` the store is as it was, and the staged files must be compared again.
    /// If a full disk stops this or `wipe` half way, that is damage.
    fn install(&mut self, files: &[CheckpointFile]) -> Result<(), StoreError>;

    /// Durably replaces the store with an empty one, when the log or the other members hold all that it did. A crash
    /// leaves all of the old store or none. Staged files stay.
    fn wipe(&mut self) -> Result<(), StoreError>;

    /// Durably keeps a copy of the store and these log entries, for an operator to read. Neither `install` nor `wipe`
    /// touches it. A second call for the same history succeeds, and keeps the first copy.
    fn set_aside(
        &mut self,
        given_up: GivenUp,
        entries: &mut dyn Iterator<Item = (LogIndex, Bytes)>,
    ) -> Result<(), StoreError>;

    /// As `set_aside`, for what is left of a damaged log. It is shown to nobody until `settle_remnants`.
    fn keep_remnants(&mut self, entries: Vec<(LogPosition, Bytes)>) -> Result<(), StoreError>;

    /// Given a primary's term, sets aside the remnants from before a vouching, and deletes the others.
    fn settle_remnants(&mut self, term: Term) -> Result<(), StoreError>;
}

/// Entries that may have been acknowledged, and that the group has gone on without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenUp {
    /// Unknown if the logs no longer reach back to it.
    pub first: Option<LogIndex>,
    pub end: LogPosition,
}

/// Names one log entry. Of two logs, the one that ends at the greater position is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: Term,
    pub index: LogIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointFile {
    pub name: String,
    pub size_bytes: u64,
}
