//! The store's directories, and replacing the live one so that a crash leaves the old store or the new.
//!
//! ```text
//! format.N         which builds may open it; see `format`
//! live/            the store
//! staged/          a peer's checkpoint, as it arrives
//! next/            the successor of `live`. Making it is the moment of replacement: whoever finds it finishes the job
//! discarded/       what was `live`, while it is being deleted
//! checkpoints/N/   a frozen copy of `live`, for a peer
//! given-up/        histories that are kept for an operator; see `given_up`
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};

use waybill_protocol::OLDEST_FORMAT;
use waybill_storage::CheckpointFile;

use crate::format;

/// Unsynced bytes would otherwise pile up, for `install` or the log's next sync to wait on.
const STAGED_SYNC_BYTES: u64 = 8 << 20;

/// Names the MANIFEST, which lists all other files. Without it RocksDB sees no store, and no damage.
pub(crate) const CURRENT: &str = "CURRENT";

pub(crate) struct Directories {
    root: PathBuf,
    /// Staged files whose sync has failed. Linux reports that once, and then keeps the lost pages and counts them as clean.
    unsynced: BTreeSet<String>,
}

impl Directories {
    pub(crate) fn open(root: &Path) -> io::Result<Self> {
        let directories = Self { root: std::path::absolute(root)?, unsynced: BTreeSet::new() };
        directories.check_format()?;
        remove(&directories.checkpoints())?;
        fs::create_dir_all(directories.checkpoints())?;
        directories.root.parent().map(sync).transpose()?;
        directories.finish_replacing()?;
        Ok(directories)
    }

    /// Before anything is touched: a store that RocksDB cannot open is taken for a damaged one, and replaced.
    ///
    /// A store of format 29 is marked before it gains a row, so that the build that wrote it will refuse it.
    fn check_format(&self) -> io::Result<()> {
        fs::create_dir_all(&self.root)?;
        format::check_format(&self.root)?;
        format::mark_format(&self.root, OLDEST_FORMAT)
    }

    pub(crate) fn root(&self) -> &Path {
        &self.root
    }

    pub(crate) fn live(&self) -> PathBuf {
        self.root.join("live")
    }

    pub(crate) fn staged(&self) -> PathBuf {
        self.root.join("staged")
    }

    pub(crate) fn checkpoints(&self) -> PathBuf {
        self.root.join("checkpoints")
    }

    fn discarded(&self) -> PathBuf {
        self.root.join("discarded")
    }

    fn next(&self) -> PathBuf {
        self.root.join("next")
    }

    /// A copy begins each file by comparing it with the source. That must see the disk, since a sync may have failed, in
    /// this run or an earlier one. Pages that have yet to be written stay in the cache, and the next sync answers for them.
    pub(crate) fn read_staged(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if offset == 0 {
            match File::open(file_in(&self.staged(), name)?) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                opened => uncache(&opened?)?,
            }
            self.unsynced.remove(name);
        }
        read(&self.staged(), name, offset, length)
    }

    pub(crate) fn write_staged(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.open_staged(name)?;
        file.write_all_at(bytes, offset)?;
        if offset / STAGED_SYNC_BYTES != (offset + bytes.len() as u64) / STAGED_SYNC_BYTES {
            file.sync_data().inspect_err(|_| _ = self.unsynced.insert(name.to_owned()))?;
        }
        Ok(())
    }

    pub(crate) fn prune_staged(&self, files: &[CheckpointFile]) -> io::Result<()> {
        if !self.staged().try_exists()? {
            return Ok(());
        }
        for found in list(&self.staged())? {
            match files.iter().find(|file| file.name == found.name) {
                Some(file) if file.size_bytes < found.size_bytes => {
                    self.open_staged(&file.name)?.set_len(file.size_bytes)?
                }
                Some(_) => {}
                None => fs::remove_file(self.staged().join(found.name))?,
            }
        }
        Ok(())
    }

    /// Leaves exactly `files` staged, durably.
    pub(crate) fn seal_staged(&mut self, files: &[CheckpointFile]) -> io::Result<()> {
        if let Some(file) = files.iter().find(|file| self.unsynced.contains(&file.name)) {
            // Any other failure has stopped the node. After this one it compares every file again.
            return Err(io::Error::new(ErrorKind::StorageFull, format!("there was no room to sync {}", file.name)));
        }
        fs::create_dir_all(self.staged())?;
        self.prune_staged(files)?;
        for CheckpointFile { name, size_bytes } in files {
            let file = self.open_staged(name)?;
            file.set_len(*size_bytes)?;
            file.sync_all().inspect_err(|_| _ = self.unsynced.insert(name.clone()))?;
        }
        sync(&self.staged())
    }

    /// The store must be closed, as for `replace_with_empty`.
    pub(crate) fn replace_with_staged(&self) -> io::Result<()> {
        fs::rename(self.staged(), self.next())?;
        self.finish_replacing()
    }

    /// It is renamed first, so that a crash cannot leave half a store to be opened.
    pub(crate) fn replace_with_empty(&self) -> io::Result<()> {
        remove(&self.discarded())?;
        if self.live().try_exists()? {
            fs::rename(self.live(), self.discarded())?;
        }
        self.finish_replacing()
    }

    pub(crate) fn finish_replacing(&self) -> io::Result<()> {
        if self.discarded().try_exists()? {
            sync(&self.root)?;
            remove(&self.discarded())?;
        }
        if self.next().try_exists()? {
            sync(&self.root)?;
            remove(&self.live())?;
            fs::rename(self.next(), self.live())?;
        }
        fs::create_dir_all(self.live())?;
        if !self.live().join(CURRENT).try_exists()? && !holds_rows(&self.live())? {
            // Its making was interrupted.
            remove(&self.live())?;
            fs::create_dir(self.live())?;
        }
        sync(&self.root)
    }

    fn open_staged(&self, name: &str) -> io::Result<File> {
        fs::create_dir_all(self.staged())?;
        File::options().write(true).create(true).truncate(false).open(file_in(&self.staged(), name)?)
    }
}

/// Up to `length` bytes: fewer at the file's end, and none if it does not exist.
pub(crate) fn read(directory: &Path, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut file = match File::open(file_in(directory, name)?) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        opened => opened?,
    };
    file.seek(SeekFrom::Start(offset))?;
    let mut bytes = Vec::with_capacity(length.min(1 << 20));
    file.take(length as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Drops those of its pages that the kernel believes to be on the disk.
pub(crate) fn uncache(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

pub(crate) fn list(directory: &Path) -> io::Result<Vec<CheckpointFile>> {
    let describe = |entry: fs::DirEntry| {
        Ok(CheckpointFile { name: entry.file_name().to_string_lossy().into(), size_bytes: entry.metadata()?.len() })
    };
    let mut files = fs::read_dir(directory)?.map(|entry| describe(entry?)).collect::<io::Result<Vec<_>>>()?;
    files.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(files)
}

pub(crate) fn holds_rows(directory: &Path) -> io::Result<bool> {
    Ok(list(directory)?.iter().any(|file| file.name.ends_with(".sst") || file.name.ends_with(".blob")))
}

pub(crate) fn remove(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Names come from peers, so one must not lead out of its directory.
fn file_in(directory: &Path, name: &str) -> io::Result<PathBuf> {
    match Path::new(name).components().collect::<Vec<_>>()[..] {
        [Component::Normal(name)] => Ok(directory.join(name)),
        _ => Err(io::Error::new(ErrorKind::InvalidInput, format!("{name:?} is not a file's name"))),
    }
}

pub(crate) fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
