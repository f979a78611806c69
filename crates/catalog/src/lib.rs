//! What the catalog says, and how it may change. The catalog is an ordinary group holding ordinary documents; this
//! crate gives them meaning, and routers read and write them.
//!
//! Each change to a collection is a function from one entry to the next, which a router stores by compare-and-set on
//! `CollectionEntry::revision`.

mod access;
mod adoption;
mod balance;
mod binding;
mod buckets;
mod claim_replicas;
mod collection;
mod conversion;
mod fields;
mod forgotten;
mod global;
mod group;
mod indexes;
mod jumbo;
mod key_zones;
mod layout;
mod lists;
mod lookup;
mod lost;
mod moves;
mod namespace;
mod options;
mod outline;
mod packing;
mod read_only;
mod refinement;
mod rename;
mod renewal;
mod route;
mod sharding;
mod spanning;
mod system;
mod time_series;
mod view;

pub use access::{
    ADMIN_DATABASE, Action, CustomRole, Inherited, OPERATOR, Principals, Privileges, Resource, Role, RoleName, User,
    UserName,
};
pub use balance::{Cut, Run, Shift};
pub use binding::{Binding, natural_direction};
pub use buckets::Buckets;
pub use claim_replicas::{ClaimPlacement, GroupConditions};
pub use collection::{CollectionEntry, ComingKey, Relocation, Stage};
pub use forgotten::Forgotten;
pub use global::{Circumstances, Generation, Phase, Withdrawal};
pub use group::{GroupEntry, Standing};
pub use indexes::{IndexChoice, IndexEntry, missing_uniqueness};
pub use jumbo::{HeavyKey, Jumbo, JumboRange, JumboReason};
pub use key_zones::{Misplaced, ZoneHeirs, ZoneMap, ZonePart, ZoneRange, may_share_values};
pub use layout::{Layout, Range, RangeChoice};
pub use lookup::LookupFields;
pub use lost::LostRanges;
pub use moves::{Move, Moves, Turn};
pub use namespace::{LOCAL_DATABASE, check_namespace, check_unreserved, database_of, next_spelling, recovered_name};
pub use options::Modification;
pub use outline::{DefinitionChange, DefinitionKind, document_with_capacity, namespace_to_document, uuid_of};
pub use rename::{Arrival, Departure, Replaced};
pub use renewal::Successor;
pub use route::{Constraints, GlobalRoute, Groups, Route};
pub use sharding::Sharding;
pub use spanning::SpanningIndex;
pub use system::SystemCollection;
pub use time_series::TimeSeries;
pub use view::{View, ViewHolders};
pub use waybill_protocol::STAGING_DATABASE;

/// The collection of `STAGING_DATABASE` that says how much has been loaded.
pub const STAGING_PROGRESS: &str = "progress";
