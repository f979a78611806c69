//! Documents as MongoDB defines them. This crate knows nothing of groups, transactions or disks.

mod api;
mod error;

pub use api::*;
pub use error::{Code, Error, Result};
