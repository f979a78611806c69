//! What an operator asks of a cluster, and the upkeep that no client asks for.

pub(crate) mod bulletin;
pub(crate) mod expiry;
pub(crate) mod figures;
pub(crate) mod inspect;
pub(crate) mod survey;
