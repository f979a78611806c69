//! The mark, in a file that cannot be put back.
//!
//! Invariant: a mark is believed only in the very file that it was stored in, and only if nothing else has touched that
//! file since. Its bytes can be copied and restored like any others. The time at which the kernel last saw its inode
//! change cannot: writing, truncating, linking or renaming the file sets that to the present, and no call sets it back.
//! So each mark names that time, as its *seal*. The node itself stores marks through a mapping, which leaves the time alone.
//!
//! A snapshot of the whole machine puts the kernel's memory back too. So the seal also has the machine's generation, where
//! the hypervisor offers one.
//!
//! A broken seal is as good as no mark, so whatever disturbs the file costs what a reboot does.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustix::mm::ProtFlags;

use super::mapping::Mapping;
use super::{VmClock, open_for_writing};
use crate::{Mark, MarkFile};

/// A `MarkFile` at a path that should be on tmpfs, such as under `/dev/shm`, and must be outside the data directory.
#[derive(Debug)]
pub struct TmpfsMark {
    file: File,
    mapping: Mapping<MARK_WORDS>,
    clock: Option<VmClock>,
    /// The file as it was last seen, and the generation in which it was opened.
    seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seal {
    pub(crate) inode: u64,
    pub(crate) changed_at_ns: u64,
    /// Zero where there is none, so that marks from before it was kept are those of a machine that was never restored.
    pub(crate) generation: u64,
}

/// In every format, the first four bytes are the version and the last four a checksum of the rest.
const MARK_FORMAT: u32 = 3;
const MARK_WORDS: usize = 5;
const MARK_BYTES: usize = 8 * MARK_WORDS;
/// Longer than a tick of the clock that the kernel stamps files by.
const STAMP_TICK: Duration = Duration::from_millis(20);

impl TmpfsMark {
    /// Creates the file and its directory if need be.
    pub fn open(path: impl AsRef<Path>, clock: Option<VmClock>) -> io::Result<Self> {
        let (path, generation) = (path.as_ref(), clock.as_ref().map_or(0, VmClock::generation));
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
        if decode_mark(&bytes, Seal::of(&file, generation)?).is_none() {
            if version.is_some() {
                tracing::warn!(
                    "{} has been copied or touched, or it or the machine restored, so it proves nothing",
                    path.display()
                );
            }
            file.write_all_at(&[0; MARK_BYTES], 0)?;
            file.set_len(MARK_BYTES as u64)?;
            #[allow(clippy::disallowed_methods, reason = "the next change must be stamped with another time")]
            std::thread::sleep(STAMP_TICK);
        }
        let mapping = Mapping::of(&file, ProtFlags::READ | ProtFlags::WRITE)?;
        Ok(Self { mapping, clock, seal: Seal::of(&file, generation)?, file })
    }

    /// Never with a later generation: that would pass a restored process's marks as current.
    fn present_seal(&self) -> io::Result<Seal> {
        Seal::of(&self.file, self.seal.generation)
    }
}

impl MarkFile for TmpfsMark {
    fn load(&self) -> Option<Mark> {
        let mut bytes = [0; MARK_BYTES];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        decode_mark(&bytes, self.present_seal().ok()?)
    }

    fn store(&mut self, mark: Option<Mark>) -> io::Result<()> {
        loop {
            let bytes = mark.map_or([0; MARK_BYTES], |mark| encode_mark(mark, self.seal));
            for (word, bytes) in self.mapping.words().iter().zip(bytes.as_chunks().0) {
                word.store(u64::from_ne_bytes(*bytes), Ordering::Release);
            }
            // The kernel stamps a store that has to fault the page in. Someone may have touched the file, too.
            let seal = self.present_seal()?;
            if std::mem::replace(&mut self.seal, seal) == seal {
                return Ok(());
            }
        }
    }

    fn is_machine_restored(&self) -> bool {
        self.clock.as_ref().is_some_and(|clock| clock.generation() != self.seal.generation)
    }
}

impl Seal {
    fn of(file: &File, generation: u64) -> io::Result<Self> {
        let stat = rustix::fs::fstat(file)?;
        let seconds_ns = (stat.st_ctime as u64).wrapping_mul(1_000_000_000);
        Ok(Self { inode: stat.st_ino, changed_at_ns: seconds_ns.wrapping_add(stat.st_ctime_nsec), generation })
    }
}

/// From one sync to the next only the last word changes, so killing the process cannot tear it.
pub(crate) fn encode_mark(mark: Mark, seal: Seal) -> [u8; MARK_BYTES] {
    let (high, low) = (mark.syncs & !LOW_HALF, mark.syncs & LOW_HALF);
    // A seal is only ever compared, and a file that has not changed has its inode still. So these can share a word.
    let place = seal.inode ^ seal.generation;
    let words = [high | u64::from(MARK_FORMAT), mark.token, place, seal.changed_at_ns, low];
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
