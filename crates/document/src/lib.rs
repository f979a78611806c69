//! Documents as MongoDB defines them. This crate knows nothing of groups, transactions or disks.

mod error;

pub use error::{Code, Error, Result};
