//! A group's part in global indexes: demanding that entries be posted before their documents are written, keeping its
//! share of the entries, and counting the traffic that decides which indexes are global.

mod demand;
mod gains;
pub(crate) mod index_shard;
mod newcomers;
mod traffic;

pub(crate) use demand::unposted;
pub(crate) use gains::{Fences, gains};
pub(crate) use newcomers::Newcomers;
pub(crate) use traffic::Traffic;
