//! One category of the audit log on disk: `NAME.log`, and before it `NAME.log.1` to `NAME.log.4`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

const OLDER_FILES: u32 = 4;

pub(super) struct Files {
    path: PathBuf,
    bytes_max: u64,
    /// Open from a write until the next sync, so that an operator may move or delete the file at any time.
    unsynced: Option<File>,
}

pub(super) enum Room {
    SameFile,
    NewFile,
    OldestDeleted,
}

impl Files {
    pub(super) fn open(path: PathBuf, bytes_max: u64) -> io::Result<Self> {
        let mut files = Self { path, bytes_max, unsynced: None };
        match files.current() {
            // A router must start on a full disk.
            Err(error) if error.kind() != ErrorKind::StorageFull => Err(error),
            _ => Ok(files),
        }
    }

    /// Begins a new file if this one has no room for so many bytes.
    pub(super) fn make_room(&mut self, bytes: u64) -> io::Result<Room> {
        let length = self.current()?.metadata()?.len();
        if self.bytes_max == 0 || length == 0 || length + bytes <= self.bytes_max {
            return Ok(Room::SameFile);
        }
        self.unsynced = None;
        let of_age = |age| if age == 0 { self.path.clone() } else { self.path.with_added_extension(format!("{age}")) };
        // A gap, which an operator leaves by taking a file away, is filled first.
        let gap = (1..=OLDER_FILES).find(|&age| !of_age(age).exists());
        (0..gap.unwrap_or(OLDER_FILES)).rev().try_for_each(|age| fs::rename(of_age(age), of_age(age + 1)))?;
        Ok(gap.map_or(Room::OldestDeleted, |_| Room::NewFile))
    }

    /// Whole or not at all, since half a line would spoil the next.
    pub(super) fn append(&mut self, line: &str) -> io::Result<()> {
        let mut file = self.current()?;
        let length = file.metadata()?.len();
        file.write_all(line.as_bytes()).inspect_err(|_| _ = file.set_len(length))
    }

    pub(super) fn take_unsynced(&mut self) -> Option<File> {
        self.unsynced.take()
    }

    fn current(&mut self) -> io::Result<&File> {
        let open = || File::options().create(true).append(true).open(&self.path);
        let file = self.unsynced.take().map_or_else(open, Ok)?;
        Ok(self.unsynced.insert(file))
    }
}
