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
/// Only a write-ahead log in a reused file has these.
const RECYCLED_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];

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
    if read(&name)?.chunks(BLOCK_BYTES).any(has_recycled_record) {
        return Err(damaged(format!("{name} has a record of a write-ahead log's type")));
    }
    Ok(())
}

/// RocksDB looks for these types before it tests a length or a checksum, and reads such a record again for ever. All
/// else is left to it, since it tolerates the torn last record that a power loss may leave on every member at once.
fn has_recycled_record(mut block: &[u8]) -> bool {
    while let Some((&[.., low, high, kind], rest)) = block.split_first_chunk::<HEADER_BYTES>() {
        let length = u16::from_le_bytes([low, high]).into();
        if RECYCLED_TYPES.contains(&kind) {
            return true;
        }
        block = rest.get(length..).filter(|_| (kind, length) != (0, 0)).unwrap_or_default();
    }
    false
}
