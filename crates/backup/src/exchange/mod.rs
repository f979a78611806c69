//! What MongoDB's tools read and write: mongodump's directories and archives, BSON, JSON, CSV and TSV.

mod archive;
mod columns;
mod dates;
mod decimal_marks;
mod dry_run;
mod dumped_keys;
mod export;
mod import;
mod input;
mod json_records;
mod layout;
mod load;
mod output;
mod replacement;
mod rows;
mod sources;
mod table;
mod text;
mod time_series;
mod twins;

pub use export::ExportArgs;
pub use import::ImportArgs;
