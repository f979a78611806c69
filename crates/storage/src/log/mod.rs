//! The log.

mod files;

pub use files::{FileNumber, LogError, LogFiles, LogJob, LogStep};
