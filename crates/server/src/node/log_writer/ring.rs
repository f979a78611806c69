//! One direct write at a time, on io_uring. The file is open with `O_DSYNC`, so a write is durable when it ends.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use io_uring::{IoUring, opcode, types};
use mio::unix::SourceFd;
use mio::{Interest, Registry};
use waybill_storage::{FileNumber, LogDirectory, LogFiles};

use super::tail::{APPEND_BYTES_MAX, Append, PAGE_BYTES};
use crate::net::Source;

pub(super) struct Ring {
    ring: IoUring,
    files: LogDirectory,
    current: Option<(FileNumber, File)>,
    /// A page longer than any write, which leaves room to align it.
    buffer: Vec<u8>,
    /// The length of the write that the kernel may be reading from `buffer`.
    in_flight: Option<usize>,
}

impl Ring {
    pub(super) fn open(files: LogDirectory, registry: &Registry) -> io::Result<Self> {
        let ring = IoUring::new(1)?;
        registry.register(&mut SourceFd(&ring.as_raw_fd()), Source::Waker.into(), Interest::READABLE)?;
        Ok(Self { ring, files, current: None, buffer: vec![0; APPEND_BYTES_MAX + PAGE_BYTES], in_flight: None })
    }

    /// If it fails and stays busy, the kernel has refused to take the write, and the ring is of no more use.
    pub(super) fn start(&mut self, append: &Append) -> io::Result<()> {
        assert!(!self.is_busy(), "the buffer is in use");
        let file = types::Fd(self.switch_to(append.file)?.as_raw_fd());
        let aligned = self.buffer.as_ptr().align_offset(PAGE_BYTES);
        let pages = &mut self.buffer[aligned..][..append.length];
        let mut rest = &mut *pages;
        for part in append.parts {
            rest.split_off_mut(..part.len()).expect("the length covers the parts").copy_from_slice(part);
        }
        rest.fill(0);
        let write = opcode::Write::new(file, pages.as_ptr(), append.length as u32).offset(append.offset).build();
        self.in_flight = Some(append.length);
        // SAFETY: while `in_flight` is set, the buffer is neither changed nor freed, and the file is not switched.
        unsafe { self.ring.submission().push(&write) }.expect("the queue is empty");
        self.ring.submit().map(drop)
    }

    pub(super) fn poll(&mut self) -> Option<io::Result<()>> {
        let length = self.in_flight?;
        let result = self.ring.completion().next()?.result();
        self.in_flight = None;
        Some(match usize::try_from(result) {
            Ok(written) if written == length => Ok(()),
            Ok(_) => Err(ErrorKind::WriteZero.into()),
            Err(_) => Err(io::Error::from_raw_os_error(-result)),
        })
    }

    pub(super) fn has_result(&mut self) -> bool {
        !self.ring.completion().is_empty()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.in_flight.is_some()
    }

    fn switch_to(&mut self, number: FileNumber) -> io::Result<&File> {
        let file = match self.current.take().filter(|(current, _)| *current == number) {
            Some((_, file)) => file,
            None => {
                let flags = libc::O_DIRECT | libc::O_DSYNC;
                let file = File::options().write(true).custom_flags(flags).open(self.files.path_of(number))?;
                file.try_lock()?;
                file
            }
        };
        Ok(&self.current.insert((number, file)).1)
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        if self.is_busy() {
            std::mem::take(&mut self.buffer).leak();
        }
    }
}

/// A write on io_uring can outlive a process that is killed, and must not land after the next has read the log. Until
/// it ends it keeps its file open, and so locked.
pub(in crate::node) fn await_earlier_writes(files: &LogDirectory) -> io::Result<()> {
    for (number, _) in files.list()? {
        // Recovery reports a file that cannot be opened. One that cannot be locked was never written this way.
        File::open(files.path_of(number)).and_then(|file| file.lock_shared()).ok();
    }
    Ok(())
}
