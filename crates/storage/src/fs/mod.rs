//! The log's files and the mark on a real file system. This is the only module here that does I/O.

mod mapping;
mod mark;
mod vmclock;

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub use self::mark::TmpfsMark;
pub(crate) use self::mark::{Seal, encode_mark};
pub use self::vmclock::VmClock;
use crate::{FileNumber, LogFiles};

/// `LogFiles` in a directory. Open it twice: once for the node, and once for the thread that writes.
#[derive(Debug)]
pub struct LogDirectory {
    path: PathBuf,
    current: Option<OpenFile>,
    last_piece: Vec<u8>,
}

#[derive(Debug)]
struct OpenFile {
    number: FileNumber,
    file: File,
    name_synced: bool,
    /// Its size when it was opened.
    old_bytes: u64,
}

const EXTENSION: &str = ".log";
/// Linux caches a large write in pieces just as large, and each later write and sync there walks the whole piece.
const WRITE_BYTES_MAX: usize = 32 << 10;
const PAGE_BYTES: u64 = 4 << 10;

impl LogDirectory {
    /// Creates the directory if need be.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|directory| !directory.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
        Ok(Self { path, current: None, last_piece: Vec::new() })
    }

    pub fn path_of(&self, file: FileNumber) -> PathBuf {
        self.path.join(format!("{:08}{EXTENSION}", file.0))
    }

    fn switch_to(&mut self, number: FileNumber) -> io::Result<&mut OpenFile> {
        let open = match self.current.take() {
            Some(open) if open.number == number => open,
            _ => {
                let file = open_for_writing(&self.path_of(number))?;
                OpenFile { number, old_bytes: file.metadata()?.len(), file, name_synced: false }
            }
        };
        Ok(self.current.insert(open))
    }
}

impl LogFiles for LogDirectory {
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let name = entry.file_name();
            let number = name.to_str().and_then(|name| name.strip_suffix(EXTENSION)?.parse().ok()).map(FileNumber);
            if let Some(number) = number.filter(|number| self.path_of(*number) == entry.path()) {
                files.push((number, entry.metadata()?.len()));
            }
        }
        Ok(files)
    }

    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        File::open(self.path_of(file))?.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    /// If it cannot be opened, the read will say so.
    fn uncache(&self, file: FileNumber) {
        if let Ok(file) = File::open(self.path_of(file)) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
        }
    }

    /// A reused file may have left the kernel's cache, and writing part of a page would then wait for the disk to read
    /// the rest. So every piece ends where a page does, and the last is filled up with zeros.
    fn write(&mut self, file: FileNumber, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        let mut last_piece = std::mem::take(&mut self.last_piece);
        let OpenFile { file, old_bytes, .. } = self.switch_to(file)?;
        while let Some((piece, rest)) = bytes.split_at_checked(WRITE_BYTES_MAX - (offset % PAGE_BYTES) as usize) {
            file.write_all_at(piece, offset)?;
            (offset, bytes) = (offset + piece.len() as u64, rest);
        }
        let end = offset + bytes.len() as u64;
        bytes.clone_into(&mut last_piece);
        last_piece.resize((end.next_multiple_of(PAGE_BYTES).min(*old_bytes).max(end) - offset) as usize, 0);
        file.write_all_at(&last_piece, offset)?;
        self.last_piece = last_piece;
        Ok(())
    }

    fn sync(&mut self, file: FileNumber) -> io::Result<()> {
        let open = self.switch_to(file)?;
        open.file.sync_data()?;
        if !std::mem::replace(&mut open.name_synced, true) {
            File::open(&self.path)?.sync_all()?;
        }
        Ok(())
    }

    fn remove(&mut self, file: FileNumber) -> io::Result<()> {
        self.current.take_if(|open| open.number == file);
        match fs::remove_file(self.path_of(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

fn open_for_writing(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)
}
