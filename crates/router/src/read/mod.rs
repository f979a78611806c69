//! Reads: scatter, merge, and hand out in batches.
//!
//! Invariant: a read has one time, across all its groups and all its pages.

/// As `perform_noted`, for a read that has shown its client nothing until it ends. If its collection is replaced meanwhile, as
/// by `$out`, it starts again on the new one.
macro_rules! perform_read {
    ($operation:ident, $body:expr) => {
        crate::operation::perform_noted!($operation, async {
            let mut tries = 0;
            loop {
                let result = match $body.await {
                    Ok(found) => $operation.make_read_time_safe().await.map(|()| found),
                    failed => failed,
                };
                match result {
                    Err(cause) if tries < 8 && $operation.may_read_again(&cause) => {
                        tries += 1;
                        $operation.renew_epoch();
                    }
                    result => break result,
                }
            }
        })
    };
}

mod aggregate;
mod buffer;
mod commands;
mod cursor;
mod freshness;
mod keepalive;
mod listing;
mod lookup;
mod pins;
mod results;
mod scan;
mod snapshot;
mod trim;
mod views;

pub(crate) use aggregate::Aggregation;
pub use aggregate::NO_COLLECTION;
pub use commands::Find;
pub(crate) use cursor::Cursors;
pub use cursor::{Batch, Batching, CursorId};
pub(crate) use keepalive::KeptSessions;
pub use listing::Listing;
pub(crate) use pins::Pins;
pub(crate) use results::shared;
pub(crate) use scan::{Scan, ScanPlan};
pub use snapshot::{SnapshotListing, SnapshotPage};
