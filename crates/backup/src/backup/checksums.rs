//! Files that are summed as they are written and read, and the list of their sums, as `sha256sum` writes it.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{self, SHA256};

use crate::directories::sync_path_to;
use crate::hex;

pub(super) const SUMS: &str = "SHA256SUMS";

/// By each file's path within the backup.
pub(super) struct Sums(pub(super) BTreeMap<String, String>);

pub(super) struct Summed {
    file: File,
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
        let unfinished = directory.join(SUMS).with_extension("tmp");
        let mut file = Summed::create(&unfinished)?;
        self.0.iter().try_for_each(|(name, sum)| writeln!(file, "{sum}  {name}"))?;
        file.finish()?;
        File::open(directory)?.sync_all()?;
        fs::rename(unfinished, directory.join(SUMS))?;
        sync_path_to(&directory.join(SUMS))
    }

    /// Reads whatever is left of the file.
    pub(super) fn check(&self, name: &str, mut file: Summed) -> Result<()> {
        io::copy(&mut file, &mut io::sink())?;
        ensure!(self.0.get(name) == Some(&hex(file.digest.finish().as_ref())), "its checksum is wrong");
        Ok(())
    }
}

impl Summed {
    /// Only its owner may read it: a backup holds every document, and what passwords can be guessed against.
    pub(super) fn create(path: &Path) -> Result<Self> {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
        Ok(Self::new(file.with_context(|| format!("cannot create {}", path.display()))?))
    }

    pub(super) fn open(path: &Path) -> Result<Self> {
        Ok(Self::new(File::open(path)?))
    }

    fn new(file: File) -> Self {
        Self { file, digest: digest::Context::new(&SHA256) }
    }

    /// Makes what was written durable, and returns its sum.
    pub(super) fn finish(self) -> Result<String> {
        self.file.sync_all()?;
        Ok(hex(self.digest.finish().as_ref()))
    }
}

impl Write for Summed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&count| self.digest.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Read for Summed {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read(bytes).inspect(|&count| self.digest.update(&bytes[..count]))
    }
}
