//! Requests that cannot run yet.

pub(crate) mod expiry;
pub(crate) mod foresight;
pub(crate) mod load;
pub(crate) mod prefetch;
pub(crate) mod routers;
pub(crate) mod shedding;
pub(crate) mod waiting;
pub(crate) mod windows;
