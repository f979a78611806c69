//! A router's part in global secondary indexes, whose rules are in `waybill_protocol::GlobalIndex`.
//!
//! Writers post entries before their documents (`write::post`). Readers narrow a query to the groups that the entries point to
//! (`read::narrow`). Here, the `index_manager` decides, from each index's `account`, which are worth being global, and
//! `build`s and removes their generations.

mod account;
mod build;
mod index_manager;

pub(crate) use self::build::Builder;
pub(crate) use self::index_manager::IndexManager;
