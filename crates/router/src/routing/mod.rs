//! Finding the groups that hold a collection.
//!
//! Invariant: a cached route may be stale, but a group serves only the version that it holds, so a stale route never
//! gives a wrong answer. The catalog is asked only when a group objects or nothing is cached, and while it is
//! silent the groups are asked too.

mod ask;
mod catalog;
mod collection_ids;
mod copies;
mod directory;
mod group_incarnations;
mod memberships;
mod overtaken;
mod permit;
mod routes;

pub(crate) use directory::Directory;
pub(crate) use group_incarnations::GroupIncarnations;
pub(crate) use memberships::Memberships;
pub(crate) use overtaken::WayOut;
pub use permit::Permit;
pub(crate) use routes::{Loads, OR_MOVED_TOO_OFTEN, Routes, replaced};
