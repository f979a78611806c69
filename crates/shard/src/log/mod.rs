//! The rows that a primary has written, and the replies that wait for them.

pub(crate) mod acknowledged;
pub(crate) mod dead_runs;
pub(crate) mod headroom;
pub(crate) mod keys;
pub(crate) mod outbox;
pub(crate) mod overlay;
pub(crate) mod timeline;
