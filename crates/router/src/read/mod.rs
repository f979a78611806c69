//! Reads: scatter, merge, and hand out in batches.
//!
//! Invariant: a read has one time, across all its groups and all its pages.

mod commands;
mod cursor;
mod pins;
mod results;
mod scan;

pub use commands::Find;
pub(crate) use cursor::Cursors;
pub use cursor::{Batch, Batching, CursorId};
pub(crate) use pins::Pins;
pub(crate) use scan::{Scan, ScanPlan};
