//! The store, on RocksDB.
//!
//! RocksDB's own write-ahead log is off, since the group's log already holds every change. Each write carries the
//! position of its last entry, and all tables are flushed together, so after a crash the store is exactly as it was at
//! some entry and the node replays the rest.

mod background;
mod backpressure;
mod blob_garbage;
mod by_key;
mod checksums;
mod clearing;
mod database;
mod directories;
mod dropped_ranges;
mod folding;
mod format;
mod given_up;
mod long_keys;
mod manifest;
mod no_wait;
mod options;
mod pinning;
mod prefetcher;
mod reader;
mod removal;
mod rows;
mod scrub;
mod shared;
mod store;
mod translate;
mod upkeep;
mod versions;
mod writer;

use std::io;

use rust_rocksdb::ErrorKind;
use waybill_storage::StoreError;

pub use format::{check_format, mark_format};
pub use given_up::SetAside;
pub use no_wait::reading_ahead;
pub use options::Budget;
pub use shared::SharedStore;
pub use store::RocksStore;

/// RocksDB's C interface reports an error as text, with the system's own words at its end.
fn store_error(error: rust_rocksdb::Error) -> StoreError {
    let kind = error.kind();
    let text = error.into_string();
    let mentions = |causes: [&str; 2]| causes.iter().any(|cause| text.contains(cause));
    if mentions(["No space left on device", "Disk quota exceeded"]) {
        StoreError::Full
    } else if kind == ErrorKind::Corruption || mentions(["No such file or directory", "Input/output error"]) {
        StoreError::Damaged(text)
    } else {
        StoreError::Failed(text)
    }
}

fn io_error(error: io::Error) -> StoreError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StoreError::Full,
        _ => StoreError::Failed(error.to_string()),
    }
}
