//! What the log needs of a file system, and the writes that it asks its driver to make.

use std::io;

use bytes::Bytes;

/// A directory of numbered files that only the log uses.
///
/// The node holds one handle, to recover at the start and to read old entries. Whoever runs `LogJob`s holds another.
pub trait LogFiles {
    /// Every file and its size in bytes.
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>>;

    /// Exactly `length` bytes, or an error.
    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Has the next reads of a synced file go to the disk. A quiet log could stay in the kernel's cache for ever.
    fn uncache(&self, _: FileNumber) {}

    /// Creates the file if need be. `offset` is never past its end. A power loss before `sync` may keep any part of
    /// the write, or none. A full disk is `io::ErrorKind::StorageFull`. The log has no more use for what lay after the
    /// write in that file, so some of that may become zeros.
    fn write(&mut self, file: FileNumber, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the file's contents, size and existence durable.
    fn sync(&mut self, file: FileNumber) -> io::Result<()>;

    /// Need not be durable. Removing a file that does not exist succeeds.
    fn remove(&mut self, file: FileNumber) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileNumber(pub u64);

/// One group commit: usually one write and one sync. A node has at most one outstanding.
#[derive(Clone, Debug)]
pub struct LogJob {
    /// To be done in order. A crash may fall between any two.
    pub steps: Vec<LogStep>,
}

#[derive(Clone, Debug)]
pub enum LogStep {
    Write { file: FileNumber, offset: u64, bytes: Bytes },
    Sync { file: FileNumber },
    Remove { file: FileNumber },
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum LogError {
    /// The node issues the same job again later.
    #[error("the log's disk is full")]
    Full,
    /// The node stops: after a failed sync, nobody knows what the disk holds.
    #[error("the log failed: {0}")]
    Failed(String),
}

impl LogJob {
    /// Blocks until the job is durable.
    pub fn run(&self, files: &mut impl LogFiles) -> Result<(), LogError> {
        self.steps.iter().try_for_each(|step| step.run(files))
    }
}

impl LogStep {
    pub fn run(&self, files: &mut impl LogFiles) -> Result<(), LogError> {
        let failed = |verb, file: &FileNumber, error| LogError::Failed(format!("{verb} file {}: {error}", file.0));
        match self {
            Self::Write { file, offset, bytes } => {
                files.write(*file, *offset, bytes).map_err(|error| match error.kind() {
                    io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => LogError::Full,
                    _ => failed("writing", file, error),
                })
            }
            Self::Sync { file } => files.sync(*file).map_err(|error| failed("syncing", file, error)),
            Self::Remove { file } => files.remove(*file).map_err(|error| failed("removing", file, error)),
        }
    }
}
