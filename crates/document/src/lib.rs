//! Documents as MongoDB defines them, and its query language. This crate knows nothing of groups, transactions or
//! disks.
//!
//! Everything works on raw BSON, and takes for granted that it has passed `validate`. No call runs for long,
//! whatever it is given: see `work`.

#[macro_use]
mod error;

mod accumulator;
mod capped;
mod collation;
mod digest;
mod expression;
mod faults;
mod filter;
mod geo;
mod index;
mod item_order;
pub mod key;
mod memory;
mod metadata;
mod path;
mod percentile;
mod pipeline;
mod projection;
mod regex;
mod series;
mod sort;
mod sorter;
mod stored;
mod text;
mod update;
mod validate;
mod validator;
mod value;
mod variables;
mod work;

pub use capped::Cap;
pub use collation::Collation;
pub use digest::{Digest, unordered_hash};
pub use error::{Code, Error, Result};
pub use expression::may_be_random;
pub use faults::{arm_fail_point, is_panic_survivable, survive_panics};
pub use filter::{Equalities, FieldChange, FieldDigest, Filter, FilterCache, KeptFilter};
pub use index::{
    Candidate, Contents, Cover, FirstOfEach, IndexKeys, IndexSpec, KeyPattern, KeyRange, KeyVersion, Needs, Plan,
    Rings, Sample, TIME_INDEX, UNLISTED_INDEXES, Union, hinted_special, plan, plan_again, plan_for, stored_key,
};
pub use memory::{Reservation, Resources, Scratch, ScratchFile};
pub use metadata::{Measured, NO_METADATA, forgetting_places};
pub use pipeline::PARSED_GROWTH;
pub use pipeline::{
    Access, Destination, Environment, Feed, Host, Merge, Partial, Pipeline, Source, Task, Unmatched, lets_filters_past,
    namespaces,
};
pub use projection::Projection;
pub use regex::PatternMeter;
pub use series::MetaField;
pub use sort::Sort;
pub use sorter::Sorter;
pub use stored::{EntryBytes, check_stored, check_stored_as, encode_id};
pub use update::described::Version;
pub use update::{Update, UpdateContext};
pub use validate::{
    DOCUMENT_BYTES_MAX, Origin, fill_timestamps, is_deeper_than, is_well_formed, storable, storable_as, trusted,
    validate,
};
pub use validator::Validator;
pub use value::fixed_point::{FIXED_POINT_RANGE, from_fixed_point, to_fixed_point};
pub use value::{compare, field, first_field, nested_documents, show};
pub use variables::{Variables, is_timed, timeless_clauses};
pub use work::{Odometer, WORK_MAX, WorkMeter, bounded};
