//! One of a backup's files of documents, as it is filled.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use bson::RawDocument;

use super::checksums::Summed;
use super::manifest::DataFile;

/// The folder of collections' files.
pub(super) const DATA: &str = "data";

pub(super) struct FileWriter {
    output: zstd::Encoder<'static, Summed>,
    file: DataFile,
}

impl FileWriter {
    pub(super) fn create(directory: &Path, path: String) -> Result<Self> {
        let output = zstd::Encoder::new(Summed::create(&directory.join(&path))?, 1)?;
        Ok(Self { output, file: DataFile { path, ..DataFile::default() } })
    }

    pub(super) fn extend(&mut self, documents: &[&RawDocument]) -> Result<()> {
        for document in documents {
            self.output.write_all(document.as_bytes())?;
            self.file.documents += 1;
            self.file.bytes += document.as_bytes().len() as u64;
        }
        Ok(())
    }

    /// Also gives its sum.
    pub(super) fn finish(self) -> Result<(DataFile, String)> {
        Ok((self.file, self.output.finish()?.finish()?))
    }
}
