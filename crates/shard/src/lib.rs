//! What only a group's primary does: reads, writes, locks and votes.
//!
//! A `Shard` lives for one term. It is built from the store once every earlier entry has been applied, and dropped on
//! step-down with its open transactions, its waiters and its unsent replies. So nothing here handles a change of role.
//!
//! Each request runs to its end against the store plus an overlay of rows that are not yet majority-committed, and its
//! reply is held until all that it saw is. A request that meets a lock, or needs the disk, is parked, and later
//! run again from the start.

mod data;
mod env;
mod format_samples;
mod jobs;
mod ledger;
mod log;
mod migration;
mod schedule;
mod serve;
mod shard;
mod txn;

pub use data::collections::Definitions;
pub use data::lingering::is_lingering;
pub use data::salvage::{Salvage, SalvagedWrite};
pub use env::activity::{Activity, Job, Requester};
pub use env::config::ShardConfig;
pub use format_samples::format_samples;
pub use log::outbox::Round;
pub use log::overlay::EntryNumber;
pub use schedule::prefetch::{Prefetch, PrefetchId};
pub use serve::status::{ShardCounters, ShardStatus};
pub use serve::successor::Successor;
pub use shard::Shard;
pub use txn::hot::HotDocument;
pub use txn::prepared::count_prepared;
