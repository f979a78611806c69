//! What RocksDB must not be given to open, because it would not report the damage.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use waybill_storage::StoreError;

use crate::directories::{CURRENT, holds_rows, list};
use crate::io_error;

// A MANIFEST is blocks of records, each `checksum u32 | length u16 | type u8 | payload`.
const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// A whole record, and the first, middle and last part of one. The types above are for write-ahead logs.
const TYPE_MAX: u8 = 4;

pub(crate) fn check(store: &Path) -> Result<(), StoreError> {
    let damaged = |why: String| StoreError::Damaged(format!("{}: {why}", store.display()));
    let read = |name: &str| {
        fs::read(store.join(name)).map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => io_error(error),
            _ => damaged(format!("reading {name}: {error}")),
        })
    };
    let files = list(store).map_err(io_error)?;
    if !files.iter().any(|file| file.name == CURRENT) {
        // RocksDB would start a new store there, and delete those files as having no part in it.
        let is_new = !holds_rows(store).map_err(io_error)?;
        return if is_new { Ok(()) } else { Err(damaged(format!("it has table files, and no {CURRENT}"))) };
    }
    let name = String::from_utf8_lossy(&read(CURRENT)?).trim_end().to_owned();
    if !read(&name)?.chunks(BLOCK_BYTES).all(has_only_known_types) {
        return Err(damaged(format!("{name} has a record of an unknown type")));
    }
    Ok(())
}

/// RocksDB looks at a record's type before its checksum, and reads one of a write-ahead log's again for ever.
fn has_only_known_types(mut block: &[u8]) -> bool {
    while let Some((&[.., low, high, kind], rest)) = block.split_first_chunk::<HEADER_BYTES>() {
        let length = u16::from_le_bytes([low, high]).into();
        match (kind, rest.get(length..)) {
            (0, _) if length == 0 => break,
            (..=TYPE_MAX, rest) => block = rest.unwrap_or_default(),
            _ => return false,
        }
    }
    true
}
