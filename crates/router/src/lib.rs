//! A router's core: ordinary `async` code on a small executor of its own, with no I/O.

mod api;
mod error;

pub use api::*;
pub use error::{Advice, Error, Result};
