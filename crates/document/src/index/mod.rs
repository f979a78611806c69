//! Indexes and shard keys: the keys that a document has, and the ranges of keys that a filter can match.
//!
//! Invariant: a document that matches a filter has at least one key within the filter's ranges. Ranges may hold more,
//! so whoever scans them applies the filter again.

mod bounds;
mod collated;
mod implication;
mod long;
mod old_null;
mod pattern;
mod plan;
mod range;
mod spec;
mod special;
mod tuples;
mod union;

pub use self::{
    long::stored_key,
    pattern::KeyPattern,
    plan::{Candidate, Plan, plan},
    range::KeyRange,
    spec::{IndexKeys, IndexSpec},
    special::Rings,
    union::Union,
};
pub(crate) use self::{
    pattern::{Field, Order},
    tuples::for_each_tuple,
};
