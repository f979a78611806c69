//! Collections, documents and indexes.

pub(crate) mod collections;
pub(crate) mod delta;
pub(crate) mod document_incarnation;
pub(crate) mod documents;
pub(crate) mod dropped;
pub(crate) mod edit;
pub(crate) mod entries;
pub(crate) mod filters;
pub(crate) mod global;
pub(crate) mod holders;
pub(crate) mod increment;
pub(crate) mod kept_pages;
pub(crate) mod lingering;
pub(crate) mod location_hints;
pub(crate) mod passed;
pub(crate) mod race;
pub(crate) mod restores;
pub(crate) mod salvage;
pub(crate) mod search;
pub(crate) mod trail;
pub(crate) mod twins;
