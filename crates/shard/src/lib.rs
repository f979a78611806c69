//! What only a group's primary does: reads, writes, locks and votes.
//!
//! A `Shard` lives for one term. It is built from the store once every earlier entry has been applied, and dropped on
//! step-down with its open transactions, its waiters and its unsent replies. So nothing here handles a change of role.
//!
//! Each request runs to its end against the store plus an overlay of rows that are not yet majority-committed, and its
//! reply is held until all that it saw is. A request that meets a lock, or needs the disk, is parked, and later
//! run again from the start.

mod acknowledged;
mod activity;
mod cache;
mod claim_replicas;
mod collections;
mod commit;
mod config;
mod contention;
mod crowding;
mod dating;
mod dead_runs;
mod deference;
mod define;
mod delta;
mod describe;
mod document_incarnation;
mod documents;
mod drain;
mod dropped;
mod edit;
mod effort;
mod enrolment;
mod entries;
mod epoch;
mod escrow;
mod expiry;
mod filters;
mod foresight;
mod format_samples;
mod global;
mod halt;
mod headroom;
mod holders;
mod hot;
mod increment;
mod index_build;
mod kept_pages;
mod keys;
mod leases;
mod lingering;
mod live_sessions;
mod load;
mod location_hints;
mod locks;
mod losses;
mod moves;
mod open;
mod outbox;
mod outcomes;
mod overlay;
mod passed;
mod passed_on;
mod prefetch;
mod prepared;
mod race;
mod rank;
mod read;
mod read_locks;
mod receipts;
mod recovery_cost;
mod replaced;
mod reserve;
mod restores;
mod right_of_way;
mod rota;
mod routers;
mod salvage;
mod search;
mod sessions;
mod shard;
mod shedding;
mod statement;
mod status;
mod successor;
mod timeline;
mod trail;
mod turns;
mod twins;
mod upkeep;
mod upserts;
mod waiting;
mod windows;
mod write;

pub use activity::{Activity, Job, Requester};
pub use collections::Definitions;
pub use config::ShardConfig;
pub use format_samples::format_samples;
pub use hot::HotDocument;
pub use lingering::is_lingering;
pub use outbox::Round;
pub use overlay::EntryNumber;
pub use prefetch::{Prefetch, PrefetchId};
pub use prepared::count_prepared;
pub use salvage::{Salvage, SalvagedWrite};
pub use shard::Shard;
pub use status::{ShardCounters, ShardStatus};
pub use successor::Successor;
