//! Writes: split by group, sent until answered, applied once.
//!
//! Invariant: every statement outside a transaction goes out under an id and a number, its client's or one that the
//! router lends it, and a group answers a repeat from its receipt. So resending is always safe.

mod after_loss;
mod batch;
mod defer;
mod families;
mod haul;
mod losses;
mod many;
mod missing;
mod op;
mod order;
mod output;
mod receipts;
mod rekey;
mod rivals;
mod search;
mod send;
mod verdicts;

pub(crate) use haul::Haul;
pub use op::{Applied, WriteOp, WriteOutcome};
pub(crate) use rivals::Rivals;
pub(crate) use send::{Ahead, LockAnswer};
