//! What a primary does unasked.

pub(crate) mod index_build;
pub(crate) mod upkeep;
