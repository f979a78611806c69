//! The handlers of requests, starting at `dispatch`. They have no state.
//!
//! Each is a function that borrows the parts that it needs, in their order, so its signature says what it may change.
//! One that takes `Waiters` or `Observer` only reports to the scheduler or the migrations. It returns its reply with a
//! `Safety`.

pub(crate) mod capped;
mod changes;
mod cluster;
mod define;
pub(crate) mod dispatch;
pub(crate) mod drafter;
mod explain;
pub(crate) mod hot;
mod insert;
mod locking_read;
mod put_back;
mod read;
mod replicate;
mod rules;
mod scan_job;
pub(crate) mod secondary_read;
mod sessions;
mod share;
mod slices;
mod spanning;
mod statement;
mod tally;
mod transfer;
mod voting;
pub(crate) mod write;
