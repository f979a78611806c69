//! Indexes and shard keys: the keys that a document has, and the ranges of keys that a filter can match.
//!
//! Invariant: a document that matches a filter has at least one key within the filter's ranges. Ranges may hold more,
//! so whoever scans them applies the filter again.

mod bounds;
mod choice;
mod collated;
mod contents;
mod describe;
mod entries;
mod implication;
mod intervals;
mod key_version;
mod long;
mod needs;
mod old_null;
mod pattern;
mod plan;
mod range;
mod spec;
mod special;
mod tuples;
mod union;

pub use self::{
    contents::Contents,
    key_version::KeyVersion,
    long::stored_key,
    needs::{Cover, FirstOfEach, Needs, Sample},
    pattern::KeyPattern,
    plan::{Candidate, Plan, hinted_special, plan, plan_again, plan_for},
    range::KeyRange,
    spec::{IndexKeys, IndexSpec},
    special::Rings,
    union::Union,
};
pub(crate) use self::{
    pattern::{Field, Order},
    tuples::for_each_tuple,
};

/// The index on a time series' dates, which expires its measurements.
pub const TIME_INDEX: &str = "$time";
/// Each option that gives a collection an index of its own, which no client sees, and the name of that.
pub const UNLISTED_INDEXES: [(&str, &str); 2] = [("capped", crate::Cap::INDEX), ("timeseries", TIME_INDEX)];
