//! Continuous backup: an *archive* that can give the cluster as it was at any time.
//!
//! ```text
//! archive.json   whose it is, and whether the rest is encrypted
//! segments/N     one cluster time: the catalog then, and the changes and outcomes since segment N - 1
//! bases/N        every document at the time of segment N
//! begun/N        such a base is being taken
//! parts/N-GROUP  one group's share of it
//! plans/N-TRY    how several machines share that segment's changes
//! claims/N-ID-K  some machine is copying share K of the plan ID
//! shares/N-ID-K  the chunks of that share
//! closed/N       a restore had closed some names, at the time of segment N or since N - 1
//! data/N-UUID    the documents and events that those list, in chunks
//! ```
//!
//! Invariant: no object is ever overwritten, and a segment or a base is created only after all that it lists. So a crash
//! leaves only chunks that nothing lists, and of two archivers only one can add the next segment. Nothing from a base's
//! number on refers to a lower number than that base's own segment does, so pruning goes by numbers alone.
//!
//! A restore *folds* a base and the later changes into an ordinary backup, and restores that.

mod base;
mod blocks;
mod buckets;
mod catalog;
mod changes;
mod chunks;
mod cipher;
mod events;
mod feeds;
mod fold;
mod follow;
mod layout;
mod ledgers;
mod listings;
mod moment;
mod outcomes;
mod partitions;
mod patrol;
mod sharing;
mod store;
mod stream;

pub(super) use base::Pace;
pub(super) use blocks::{Block, Numbers};
pub(super) use catalog::id_of;
pub(super) use events::collection_of;
pub(super) use fold::fold;
pub(super) use follow::FollowArgs;
pub(super) use layout::Archive;
pub(super) use ledgers::{CATALOG, Outline, follow_outcomes};
pub(super) use moment::Moment;
pub(super) use outcomes::{session_prefix, start_of};
