//! A router's core: ordinary `async` code on a small executor of its own, with no I/O.
//!
//! A process has one [`Router`], and a [`Worker`] on each thread. A worker has its own links to every node and is never
//! woken by another. What a client may continue on any connection (transactions and cursors) lives in the `Router`, and
//! is checked out by the command that uses it.
//!
//! Nothing here is durable, and nothing needs to be: groups hold the votes, and the catalog holds unfinished changes.

mod access;
mod admin;
mod commit;
mod ddl;
mod error;
mod global;
mod memory;
mod operation;
mod read;
mod replays;
mod reshape;
mod router;
mod routing;
mod runtime;
mod transaction;
mod worker;
mod write;

pub use access::{AccessConfig, Account, Asker, Grounds, OPERATOR, Owner, Right, Signature};
pub use admin::figures::{Extent, Measured};
pub use admin::inspect::{GroupPlan, GroupSize, Validation};
pub use admin::survey::{GroupSurvey, MemberSurvey, Reach};
pub use commit::{HoldPoint, RecoveryToken, Sought, Status};
pub use ddl::{CollectionInfo, Contents, GroupInfo, IndexesCreated, Loss, RangeInfo, ViewChange};
pub use error::{Advice, Error, Result};
pub use memory::{ReplyMemory, Tenant};
pub use operation::{Context, Mode, Operation};
pub use read::{Batch, Batching, CursorId, Find, Listing, NO_COLLECTION, SnapshotListing, SnapshotPage};
pub use replays::outcomes::Inquiry;
pub use reshape::{BalancerSettings, BalancerStatus, MoveProgress, Removal, RemovalState, Share, Sparing};
pub use router::{Config, Router, Stats};
pub use routing::Permit;
pub use runtime::{DatabaseTurn, Effect, NodeId, Pacer, TaskId};
pub use transaction::OpenTransaction;
pub use waybill_catalog::{IndexChoice, Modification, RangeChoice, View};
pub use worker::Worker;
pub use write::{Applied, WriteOp, WriteOutcome};
