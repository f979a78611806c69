//! The files `format.N` in a store's directory. They are empty: the version is in the name, which cannot be torn and does not rot.
//!
//! The highest is the version that a build must speak to open the directory. It outlasts any replacement of the store.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use waybill_protocol::{STORED_FORMATS, unknown_format};

/// Fails if this build could not open the store, which may be running. A new one has no format. Changes nothing.
pub fn check_format(store: &Path) -> io::Result<Option<u32>> {
    let (mut highest, entries) = match fs::read_dir(store) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entries => (None, entries?),
    };
    for entry in entries {
        if let Some(found) = entry?.file_name().to_string_lossy().strip_prefix("format.") {
            let known = found.parse().ok().filter(|version| STORED_FORMATS.contains(version));
            known.ok_or_else(|| io::Error::other(unknown_format("the store", found, STORED_FORMATS)))?;
            highest = highest.max(known);
        }
    }
    Ok(highest)
}

/// Once this returns, no build that lacks the version opens the store.
pub fn mark_format(store: &Path, version: u32) -> io::Result<()> {
    File::create(store.join(format!("format.{version}")))?;
    crate::directories::sync(store)
}
