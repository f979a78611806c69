//! Keeping files from the machine's other users. New ones are closed by the umask that `main` sets.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

const GROUP_AND_OTHERS: u32 = 0o077;

/// For a directory that an earlier release made, or a copy has put back, if it exists. That closes all that is in it.
pub fn close_to_others(directory: &Path) -> io::Result<()> {
    match fs::metadata(directory).map(|metadata| metadata.permissions().mode()) {
        Ok(mode) if mode & GROUP_AND_OTHERS != 0 => {
            fs::set_permissions(directory, Permissions::from_mode(mode & !GROUP_AND_OTHERS))
        }
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}
