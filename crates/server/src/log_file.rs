//! Keeps standard error from filling the disk, when it is a file. One older file is kept beside it, as `NAME.1`.

use std::fs::{self, File};
use std::io::{self, StderrLock};
use std::os::unix::fs::MetadataExt;

use rustix::fs::{FileType, fstat};

pub(crate) struct LogFile {
    /// Absent for a terminal or a pipe, or if files may grow.
    bytes_max: Option<u64>,
}

impl LogFile {
    pub(crate) fn new(bytes_max: u64) -> Self {
        let is_file = fstat(io::stderr()).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_file());
        Self { bytes_max: Some(bytes_max).filter(|&bytes| is_file && bytes > 0) }
    }

    /// For one line.
    pub(crate) fn writer(&self) -> StderrLock<'static> {
        let stderr = io::stderr().lock();
        if self.bytes_max.is_some_and(|limit| fstat(&stderr).is_ok_and(|stat| stat.st_size as u64 >= limit)) {
            // There is nowhere to report a failure, and the next line tries again.
            let _ = rotate();
        }
        stderr
    }
}

fn rotate() -> io::Result<()> {
    let path = fs::read_link("/proc/self/fd/2")?;
    let old = fs::metadata(&path)?;
    let shares_stdout = fstat(io::stdout()).is_ok_and(|stat| (stat.st_dev, stat.st_ino) == (old.dev(), old.ino()));
    // The new file is made first, so that a full disk changes nothing.
    let draft = path.with_added_extension("new");
    let new = File::options().create(true).append(true).open(&draft)?;
    new.set_permissions(old.permissions())?;
    // With a second name, the file is never missing for a reader. Not every file system has those.
    let older = path.with_added_extension("1");
    let _ = fs::remove_file(&older);
    fs::hard_link(&path, &older).or_else(|_| fs::rename(&path, &older))?;
    fs::rename(&draft, &path)?;
    if shares_stdout {
        rustix::stdio::dup2_stdout(&new)?;
    }
    Ok(rustix::stdio::dup2_stderr(&new)?)
}
