//! A router's part in global secondary indexes, whose rules are in `waybill_protocol::GlobalIndex`.
//!
//! Writers `post` entries before their documents. Readers `narrow` a query to the groups that the entries point to. The
//! `index_manager` decides, from each index's `account`, which are worth being global, and `build`s and removes their generations.

mod account;
mod build;
mod index_manager;
mod misses;
mod narrow;
mod post;

pub(crate) use build::Builder;
pub(crate) use index_manager::IndexManager;
pub(crate) use misses::Misses;
pub(crate) use narrow::{Candidates, Narrowing};
pub(crate) use post::{Poster, inserted};
