//! Where a backup's files are.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::scratch::{Scratch, Stream, StreamWriter};

pub(super) enum Folder {
    Directory(PathBuf),
    /// A backup that was made from an archive, which may be encrypted. Only this process can read it.
    Scratch(Arc<Scratch>, Streams),
}

/// The files that have been finished, by their paths.
type Streams = Mutex<BTreeMap<String, Stream>>;

pub(super) enum NewFile<'a> {
    InDirectory(File),
    InScratch { writer: StreamWriter, path: String, streams: &'a Streams },
}

impl Folder {
    pub(super) fn at(directory: &Path) -> Self {
        Self::Directory(directory.to_owned())
    }

    pub(super) fn in_scratch() -> Result<Self> {
        Ok(Self::Scratch(Scratch::new()?, Streams::default()))
    }

    /// Only its owner may read the file: a backup holds every document, and what passwords can be guessed against.
    pub(super) fn create(&self, path: &str) -> Result<NewFile<'_>> {
        Ok(match self {
            Self::Directory(directory) => {
                let path = directory.join(path);
                let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
                NewFile::InDirectory(file.with_context(|| format!("cannot create {}", path.display()))?)
            }
            Self::Scratch(scratch, streams) => {
                NewFile::InScratch { writer: scratch.begin_stream(), path: path.to_owned(), streams }
            }
        })
    }

    pub(super) fn open(&self, path: &str) -> Result<Box<dyn Read>> {
        Ok(match self {
            Self::Directory(directory) => Box::new(File::open(directory.join(path))?),
            Self::Scratch(_, streams) => Box::new(streams.lock().get(path).context("it was never written")?.reader()),
        })
    }
}

impl NewFile<'_> {
    /// In a directory, this makes the file durable.
    pub(super) fn finish(self) -> Result<()> {
        match self {
            Self::InDirectory(file) => file.sync_all()?,
            Self::InScratch { writer, path, streams } => {
                let stream = writer.finish()?;
                assert!(streams.lock().insert(path, stream).is_none(), "a file was written twice");
            }
        }
        Ok(())
    }

    fn output(&mut self) -> &mut dyn Write {
        match self {
            Self::InDirectory(file) => file,
            Self::InScratch { writer, .. } => writer,
        }
    }
}

impl Write for NewFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output().flush()
    }
}
