//! Making files' names durable. A synced file is lost with the power all the same, unless each directory above it is too.

use std::fs::{DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};

pub(crate) fn create_directory(path: &Path, mode: u32) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(mode).create(path);
    created.with_context(|| format!("cannot create {}", path.display()))
}

/// Syncs each directory on the way to this file, since any of them may be new, even if someone else made it.
pub(crate) fn sync_path_to(file: &Path) -> Result<()> {
    for (height, directory) in file.canonicalize()?.ancestors().skip(1).enumerate() {
        match File::open(directory).and_then(|opened| opened.sync_all()) {
            // We may only pass through it, or its file system cannot be written to. So we have made nothing in it.
            Err(error)
                if height > 0
                    && matches!(
                        error.kind(),
                        ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem
                    ) => {}
            synced => synced.with_context(|| format!("cannot sync {}", directory.display()))?,
        }
    }
    Ok(())
}
