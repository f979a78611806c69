//! What every part speaks of. Nothing here belongs to one of them.

pub(crate) mod cache;
pub(crate) mod halt;
pub(crate) mod keys;
pub(crate) mod rota;
pub(crate) mod wait;
