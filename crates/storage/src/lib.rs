//! A node's disk: the log, and the store that majority-committed entries are applied to.
//!
//! This crate knows rows and bytes. It never looks inside a document.

mod batch;
mod delta;
mod fold;
mod format_samples;
mod fs;
mod log;
mod mark;
mod membership;
mod memory;
mod replica_store;
mod retention;
mod store;

pub use batch::{Batch, Mutation};
pub use delta::{Chain, Piece, Pieces, apply_delta};
pub use fold::Fold;
pub use format_samples::format_samples;
pub use fs::{LogDirectory, TmpfsMark, VmClock};
pub use log::{
    DiskGeneration, DiskGenerations, FileNumber, Floor, Found, Log, LogConfig, LogError, LogFiles, LogJob, LogStep,
    Standing, TermHistory, Unreadable, Vouching,
};
pub use mark::{Mark, MarkFile};
pub use membership::{MEMBERSHIP_KEY, membership_entry, membership_in};
pub use memory::MemoryStore;
pub use replica_store::{CheckpointFile, GivenUp, LogPosition, ReplicaStore};
pub use retention::{
    HORIZON_KEY, IndexEntry, Sweeper, VERSION_SUFFIX_BYTES, VERSIONS_END, VersionKind, split_version, version_key,
    versions_end,
};
pub use store::{Miss, Rows, Scan, Store, StoreError, Table};
