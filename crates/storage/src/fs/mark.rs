//! The mark, in a file that cannot be put back.
//!
//! Invariant: a mark is believed only in the very file that it was stored in, and only if nothing else has touched that
//! file since. Its bytes can be copied and restored like any others. The time at which the kernel last saw its inode
//! change cannot: writing, truncating, linking or renaming the file sets that to the present, and no call sets it back.
//! So each mark names that time, as its *seal*. The node itself stores marks through a mapping, which leaves the time alone.
//!
//! A broken seal is as good as no mark, so whatever disturbs the file costs what a reboot does.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::open_for_writing;
use crate::{Mark, MarkFile};

/// A `MarkFile` at a path that should be on tmpfs, such as under `/dev/shm`, and must be outside the data directory.
#[derive(Debug)]
pub struct TmpfsMark {
    file: File,
    mapping: Mapping,
    /// As it was last seen.
    seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seal {
    pub(crate) inode: u64,
    pub(crate) changed_at_ns: u64,
}

/// In every format, the first four bytes are the version and the last four a checksum of the rest.
const MARK_FORMAT: u32 = 3;
const MARK_WORDS: usize = 5;
const MARK_BYTES: usize = 8 * MARK_WORDS;
/// Longer than a tick of the clock that the kernel stamps files by.
const STAMP_TICK: Duration = Duration::from_millis(20);

impl TmpfsMark {
    /// Creates the file and its directory if need be.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        path.parent().map(fs::create_dir_all).transpose()?;
        let (file, bytes) = (open_for_writing(path)?, fs::read(path)?);
        let intact = bytes.split_last_chunk().filter(|(rest, sum)| crc32c::crc32c(rest) == u32::from_le_bytes(**sum));
        let version = intact.and_then(|(rest, _)| rest.first_chunk()).map(|version| u32::from_le_bytes(*version));
        if let Some(version) = version.filter(|version| *version != MARK_FORMAT) {
            return Err(io::Error::other(waybill_protocol::unknown_format(
                path.display(),
                version,
                MARK_FORMAT..=MARK_FORMAT,
            )));
        }
        if decode_mark(&bytes, Seal::of(&file)?).is_none() {
            if version.is_some() {
                tracing::warn!("{} has been copied, restored or touched, so it proves nothing", path.display());
            }
            file.write_all_at(&[0; MARK_BYTES], 0)?;
            file.set_len(MARK_BYTES as u64)?;
            #[allow(clippy::disallowed_methods, reason = "the next change must be stamped with another time")]
            std::thread::sleep(STAMP_TICK);
        }
        Ok(Self { mapping: Mapping::of(&file)?, seal: Seal::of(&file)?, file })
    }
}

impl MarkFile for TmpfsMark {
    fn load(&self) -> Option<Mark> {
        let mut bytes = [0; MARK_BYTES];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        decode_mark(&bytes, Seal::of(&self.file).ok()?)
    }

    fn store(&mut self, mark: Option<Mark>) -> io::Result<()> {
        loop {
            self.mapping.write(&mark.map_or([0; MARK_BYTES], |mark| encode_mark(mark, self.seal)));
            // The kernel stamps a store that has to fault the page in. Someone may have touched the file, too.
            if std::mem::replace(&mut self.seal, Seal::of(&self.file)?) == self.seal {
                return Ok(());
            }
        }
    }
}

impl Seal {
    fn of(file: &File) -> io::Result<Self> {
        let stat = rustix::fs::fstat(file)?;
        let seconds_ns = (stat.st_ctime as u64).wrapping_mul(1_000_000_000);
        Ok(Self { inode: stat.st_ino, changed_at_ns: seconds_ns.wrapping_add(stat.st_ctime_nsec) })
    }
}

/// From one sync to the next only the last word changes, so killing the process cannot tear it.
pub(crate) fn encode_mark(mark: Mark, seal: Seal) -> [u8; MARK_BYTES] {
    let (high, low) = (mark.syncs & !LOW_HALF, mark.syncs & LOW_HALF);
    let words = [high | u64::from(MARK_FORMAT), mark.token, seal.inode, seal.changed_at_ns, low];
    let mut bytes = [0; MARK_BYTES];
    bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    let (summed, checksum) = bytes.split_at_mut(MARK_BYTES - 4);
    checksum.copy_from_slice(&crc32c::crc32c(summed).to_le_bytes());
    bytes
}

const LOW_HALF: u64 = u32::MAX as u64;

fn decode_mark(bytes: &[u8], seal: Seal) -> Option<Mark> {
    let &[high, token, _, _, low] = bytes.as_chunks().0 else { return None };
    let [high, token, low] = [high, token, low].map(u64::from_le_bytes);
    let mark = Mark { token, syncs: high & !LOW_HALF | low & LOW_HALF };
    (encode_mark(mark, seal) == bytes).then_some(mark)
}

/// A file's first `MARK_BYTES`, in memory that is shared with it.
#[derive(Debug)]
struct Mapping(NonNull<[AtomicU64; MARK_WORDS]>);

#[allow(unsafe_code)]
impl Mapping {
    fn of(file: &File) -> io::Result<Self> {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::POPULATE);
        // SAFETY: the kernel picks an address that nothing else uses.
        let start = unsafe { mmap(std::ptr::null_mut(), MARK_BYTES, access, flags, file, 0) }?;
        Ok(Self(NonNull::new(start.cast()).expect("nothing is mapped at address zero")))
    }

    /// If someone has truncated the file, the kernel kills this process, which has promised nothing more.
    fn write(&mut self, bytes: &[u8; MARK_BYTES]) {
        // SAFETY: it begins a page, stays mapped until `drop`, and is reached only through atomics.
        let words = unsafe { self.0.as_ref() };
        for (word, bytes) in words.iter().zip(bytes.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Ordering::Release);
        }
    }
}

#[allow(unsafe_code)]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: `of` mapped it, and no reference to it outlives `write`.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), MARK_BYTES) };
    }
}
