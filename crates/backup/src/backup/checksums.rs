//! Files that are summed as they are written and read, and the list of their sums, as `sha256sum` writes it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{self, SHA256};

use super::folder::{Folder, NewFile};
use crate::directories::sync_path_to;
use crate::hex;

pub(super) const SUMS: &str = "SHA256SUMS";

/// By each file's path within the backup.
pub(super) struct Sums(pub(super) BTreeMap<String, String>);

pub(super) struct Summed<F> {
    file: F,
    digest: digest::Context,
}

impl Sums {
    pub(super) fn read(directory: &Path) -> Result<Self> {
        ensure!(directory.is_dir(), "there is no such directory");
        ensure!(directory.join(SUMS).exists(), "it has no {SUMS}, so it is incomplete or is not a backup");
        let text = fs::read_to_string(directory.join(SUMS)).with_context(|| format!("{SUMS} is damaged"))?;
        let entry = |line: &str| line.strip_suffix('\n')?.split_once("  ").map(|(sum, name)| (name.into(), sum.into()));
        text.split_inclusive('\n').map(entry).collect::<Option<_>>().map(Self).context(format!("{SUMS} is damaged"))
    }

    /// Every other file must be durable already.
    pub(super) fn write(&self, directory: &Path) -> Result<()> {
        let (folder, unfinished) = (Folder::at(directory), format!("{SUMS}.tmp"));
        let mut file = folder.create(&unfinished)?;
        self.0.iter().try_for_each(|(name, sum)| writeln!(file, "{sum}  {name}"))?;
        file.finish()?;
        File::open(directory)?.sync_all()?;
        fs::rename(directory.join(unfinished), directory.join(SUMS))?;
        sync_path_to(&directory.join(SUMS))
    }

    /// Reads whatever is left of the file.
    pub(super) fn check(&self, name: &str, mut file: Summed<impl Read>) -> Result<()> {
        io::copy(&mut file, &mut io::sink())?;
        ensure!(self.0.get(name) == Some(&hex(file.digest.finish().as_ref())), "its checksum is wrong");
        Ok(())
    }
}

impl<F> Summed<F> {
    fn new(file: F) -> Self {
        Self { file, digest: digest::Context::new(&SHA256) }
    }
}

impl Summed<Box<dyn Read>> {
    pub(super) fn open(folder: &Folder, path: &str) -> Result<Self> {
        folder.open(path).map(Self::new)
    }
}

impl<'a> Summed<NewFile<'a>> {
    pub(super) fn create(folder: &'a Folder, path: &str) -> Result<Self> {
        folder.create(path).map(Self::new)
    }

    /// Returns its sum.
    pub(super) fn finish(self) -> Result<String> {
        self.file.finish()?;
        Ok(hex(self.digest.finish().as_ref()))
    }
}

impl<F: Write> Write for Summed<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&count| self.digest.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl<F: Read> Read for Summed<F> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read(bytes).inspect(|&count| self.digest.update(&bytes[..count]))
    }
}
