//! What only a group's primary does: reads, writes, locks and votes.
//!
//! A `Shard` lives for one term. It is built from the store once every earlier entry has been applied, and dropped on
//! step-down with its open transactions, its waiters and its unsent replies. So nothing here handles a change of role.
//!
//! Each request runs to its end against the store plus an overlay of rows that are not yet majority-committed, and its
//! reply is held until all that it saw is. A request that meets a lock, or needs the disk, is parked, and later
//! run again from the start.
//!
//! Its state is eight parts with private fields, a folder each, and each knows only those before it: `env`, `log`,
//! `data`, `ledger`, `txn`, `schedule`, `migration` and `jobs`. Beneath them are `base`, which has no state, and
//! `admission`, which `env` holds. Above them, `serve` has the handlers and `shard` the inputs and outputs.
//! `tests/shard/layers.rs` keeps it so.

#![allow(clippy::too_many_arguments, reason = "a function names each part that it reads or changes")]

mod admission;
mod base;
mod data;
mod env;
mod format_samples;
mod jobs;
mod ledger;
mod log;
mod migration;
mod salvage;
mod schedule;
mod serve;
mod shard;
mod txn;

pub use base::wait::Round;
pub use data::collections::Definitions;
pub use data::draft::Drafts;
pub use data::lingering::is_lingering;
pub use env::activity::{Activity, Job, Requester};
pub use env::config::ShardConfig;
pub use env::status::{ShardCounters, ShardStatus};
pub use format_samples::format_samples;
pub use log::overlay::EntryNumber;
pub use salvage::{Salvage, SalvagedWrite};
pub use schedule::prefetch::{Prefetch, PrefetchId};
pub use schedule::workers::{ScanJob, Scanned};
pub use serve::drafter::Drafter;
pub use serve::hot::HotDocument;
pub use serve::secondary_read::{SecondaryScan, SecondaryScanned};
pub use shard::Shard;
pub use shard::successor::Successor;
pub use txn::record::{count_one_round_prepares, count_prepared};
