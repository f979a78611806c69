//! A series of documents, cut into objects that are small enough to hold in memory and to upload in one request.

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use bson::RawDocument;
use serde::{Deserialize, Serialize};

use super::Archive;
use crate::hex;

/// One document may take a chunk past this.
const CHUNK_BYTES: usize = 16 << 20;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Chunk {
    name: String,
    /// This and the sum are from before compression.
    pub(super) bytes: u64,
    sha256: String,
}

pub(super) struct ChunkWriter<'a> {
    archive: &'a Archive,
    /// Of the segment or the base that will list them.
    number: u64,
    pending: Vec<u8>,
    stored: Vec<Chunk>,
}

impl Chunk {
    pub(super) fn each(&self, archive: &Archive, mut visit: impl FnMut(&RawDocument) -> Result<()>) -> Result<()> {
        let bytes = archive.read(&self.name)?;
        ensure!(sha256(&bytes) == self.sha256, "{} is damaged: its checksum is wrong", self.name);
        let mut rest = &bytes[..];
        while let Some(&length) = rest.first_chunk() {
            let document = rest.split_off(..u32::from_le_bytes(length) as usize).context("a document is cut short")?;
            visit(RawDocument::from_bytes(document)?)?;
        }
        Ok(())
    }
}

pub(super) fn each_in(
    archive: &Archive,
    chunks: &[Chunk],
    mut visit: impl FnMut(&RawDocument) -> Result<()>,
) -> Result<()> {
    chunks.iter().try_for_each(|chunk| chunk.each(archive, &mut visit))
}

impl<'a> ChunkWriter<'a> {
    pub(super) fn new(archive: &'a Archive, number: u64) -> Self {
        Self { archive, number, pending: Vec::new(), stored: Vec::new() }
    }

    pub(super) fn extend(&mut self, documents: &[&RawDocument]) -> Result<()> {
        for document in documents {
            self.pending.extend(document.as_bytes());
            if self.pending.len() >= CHUNK_BYTES {
                self.store()?;
            }
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<Vec<Chunk>> {
        if !self.pending.is_empty() {
            self.store()?;
        }
        Ok(self.stored)
    }

    fn store(&mut self) -> Result<()> {
        let name = Archive::new_chunk_name(self.number);
        ensure!(self.archive.create(&name, &self.pending)?, "{name} exists already");
        self.stored.push(Chunk { name, bytes: self.pending.len() as u64, sha256: sha256(&self.pending) });
        self.pending.clear();
        Ok(())
    }
}

pub(super) fn sha256(bytes: &[u8]) -> String {
    hex(digest(&SHA256, bytes).as_ref())
}
