//! The handlers of requests.

pub(crate) mod define;
pub(crate) mod describe;
pub(crate) mod read;
pub(crate) mod read_locks;
pub(crate) mod reserve;
pub(crate) mod statement;
pub(crate) mod status;
pub(crate) mod successor;
pub(crate) mod write;
