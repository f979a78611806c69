//! MongoDB's own formats: mongodump's directories and BSON files, and mongoexport's JSON lines.

mod export;
mod import;
mod layout;
mod sources;

pub use export::ExportArgs;
pub use import::ImportArgs;
