//! The whole cluster at one time.
//!
//! ```text
//! data/0-g0.bson.zst   one group's documents of one collection; or data/0-SLICE.LAYER-g0.bson.zst, some of them
//! index/               what a later backup needs to copy only what is new, and which documents of a layer are superseded
//! outcomes.bson.zst    which transactions had committed
//! manifest.json        the time, the collections with their indexes and keys, the users, and what each file holds
//! SHA256SUMS           of all the others; written last, so that without it a backup is partial
//! ```

mod archive;
mod checksums;
mod copy;
mod file_writer;
mod folder;
mod loading;
mod losses;
mod lost_group;
mod manifest;
mod marks;
mod misfits;
mod omissions;
mod outcomes;
mod rehearsal;
mod restore;
mod scratch;
mod shard_keys;
mod share;
mod slices;
mod snapshot;
mod standby;
mod take;
mod unique_keys;
mod users;
mod verify;

pub use restore::RestoreArgs;
pub use standby::StandbyCommand;
pub use take::BackupArgs;
pub use verify::read_documents;
