//! One of a backup's files of documents, as it is filled.

use std::io::Write;

use anyhow::Result;
use bson::RawDocument;

use super::checksums::Summed;
use super::folder::{Folder, NewFile};
use super::manifest::DataFile;

/// The folder of collections' files.
pub(super) const DATA: &str = "data";

pub(super) struct FileWriter<'a> {
    output: zstd::Encoder<'static, Summed<NewFile<'a>>>,
    file: DataFile,
}

impl<'a> FileWriter<'a> {
    pub(super) fn create(folder: &'a Folder, path: String) -> Result<Self> {
        let output = zstd::Encoder::new(Summed::create(folder, &path)?, 1)?;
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
