//! The beginning of a file, in memory that is shared with it.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ptr::NonNull;
use std::sync::atomic::AtomicU64;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// If someone truncates the file, the kernel kills this process at its next access.
#[derive(Debug)]
pub(super) struct Mapping<const WORDS: usize>(NonNull<[AtomicU64; WORDS]>);

impl<const WORDS: usize> Mapping<WORDS> {
    pub(super) fn of(file: &File, access: ProtFlags) -> io::Result<Self> {
        let flags = MapFlags::SHARED | MapFlags::POPULATE;
        // SAFETY: the kernel picks an address that nothing else uses.
        let start = unsafe { mmap(std::ptr::null_mut(), 8 * WORDS, access, flags, file, 0) }?;
        Ok(Self(NonNull::new(start.cast()).expect("nothing is mapped at address zero")))
    }

    pub(super) fn words(&self) -> &[AtomicU64; WORDS] {
        // SAFETY: it begins a page, stays mapped until `drop`, and is reached only through atomics.
        unsafe { self.0.as_ref() }
    }
}

impl<const WORDS: usize> Drop for Mapping<WORDS> {
    fn drop(&mut self) {
        // SAFETY: `of` mapped it, and no reference to it outlives this value.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), 8 * WORDS) };
    }
}
