//! What became of each session's transactions and writes.

pub(crate) mod claim_replicas;
pub(crate) mod epoch;
pub(crate) mod live_sessions;
pub(crate) mod outcomes;
pub(crate) mod receipts;
pub(crate) mod sessions;
