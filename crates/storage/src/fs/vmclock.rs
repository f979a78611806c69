//! The VM generation ID: a counter that the hypervisor changes whenever it loads the machine from a snapshot.
//!
//! Nothing inside a snapshot can tell a restore from a pause. The counter is in a page that belongs to the hypervisor, which
//! Linux offers as a device. The layout is `struct vmclock_abi`, in the kernel's `include/uapi/linux/vmclock-abi.h`.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;
use std::sync::atomic::Ordering;

use rustix::mm::ProtFlags;

use super::mapping::Mapping;

/// A VMClock device that counts generations, or a file that is laid out like one.
#[derive(Debug)]
pub struct VmClock(Mapping<WORDS>);

const MAGIC: &[u8; 4] = b"VCLK";
const VERSION: u16 = 1;
const HAS_GENERATION: u64 = 1 << 8;

// Places in the structure, in words of eight bytes.
const VERSION_WORD: usize = 1;
const FLAGS_WORD: usize = 3;
const GENERATION_WORD: usize = 13;
const WORDS: usize = GENERATION_WORD + 1;

impl VmClock {
    pub fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut words) = (File::open(path)?, [[0; 8]; WORDS]);
        file.read_exact(words.as_flattened_mut())?;
        if !words[0].starts_with(MAGIC) || !words[VERSION_WORD].starts_with(&VERSION.to_le_bytes()) {
            return Err(io::Error::new(ErrorKind::InvalidData, "it is not a VMClock of version 1"));
        }
        if u64::from_le_bytes(words[FLAGS_WORD]) & HAS_GENERATION == 0 {
            return Err(io::Error::new(ErrorKind::Unsupported, "this hypervisor does not count generations"));
        }
        Mapping::of(&file, ProtFlags::READ).map(Self)
    }

    /// One aligned word cannot be torn, so this needs no part in the structure's sequence lock.
    pub(super) fn generation(&self) -> u64 {
        // Only a relaxed load is allowed of memory that cannot be written.
        u64::from_le(self.0.words()[GENERATION_WORD].load(Ordering::Relaxed))
    }
}
