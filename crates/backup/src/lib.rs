//! Getting data out of a cluster and back in. These are clients: they speak to routers, under a user's own rights.
//!
//! `backup` takes and restores the whole cluster at one time, in files of its own. `exchange` reads and writes
//! MongoDB's formats, and works against MongoDB too. `migrate` copies a live cluster of either kind to another.

mod backup;
mod client;
mod definition;
mod directories;
mod exchange;
mod feed;
mod json;
mod key_zones;
mod local_path;
mod migrate;
mod prepared_index;
mod problems;
mod progress;
mod records;
mod threads;

pub use backup::{BackupArgs, RestoreArgs, StandbyCommand, read_documents};
pub use exchange::{ExportArgs, ImportArgs};
pub use migrate::MigrateArgs;

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
