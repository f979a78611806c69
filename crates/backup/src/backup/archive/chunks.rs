//! A series of documents, cut into objects that are small enough to hold in memory.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use bson::{RawDocument, RawDocumentBuf};
use serde::{Deserialize, Serialize};

use super::Archive;
use super::buckets::ALL_BUCKETS;
use crate::hex;

/// One document may take a chunk past this.
pub(super) const CHUNK_BYTES: usize = 16 << 20;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Chunk {
    pub(super) name: String,
    /// This and the sum are from before compression.
    pub(super) bytes: u64,
    sha256: String,
    pub(super) buckets: RangeInclusive<usize>,
}

/// A chunk's bytes, which have been checked.
pub(super) struct Fetched(Vec<u8>);

pub(super) struct ChunkWriter<'a> {
    archive: &'a Archive,
    /// Of the segment or the base that will list them.
    number: u64,
    pending: Vec<u8>,
    stored: Vec<Chunk>,
}

/// Documents that seldom change, so that each segment can list the chunks of the one before.
#[derive(Default)]
pub(super) struct Reused(Option<(Vec<RawDocumentBuf>, Vec<Chunk>)>);

impl Reused {
    pub(super) fn has(&self, documents: &[RawDocumentBuf]) -> bool {
        self.0.as_ref().is_some_and(|(earlier, _)| earlier == documents)
    }

    pub(super) fn store(&mut self, documents: Vec<RawDocumentBuf>, mut writer: ChunkWriter) -> Result<Vec<Chunk>> {
        if let Some((_, chunks)) = self.0.as_ref().filter(|_| self.has(&documents)) {
            return Ok(chunks.clone());
        }
        documents.iter().try_for_each(|document| writer.extend(&[document]))?;
        Ok(self.0.insert((documents, writer.finish()?)).1.clone())
    }
}

impl Chunk {
    /// `number` is that of the segment or the base that will list it.
    pub(super) fn store(archive: &Archive, number: u64, buckets: RangeInclusive<usize>, bytes: &[u8]) -> Result<Self> {
        let name = archive.create_chunk(number, bytes)?;
        Ok(Self { name, bytes: bytes.len() as u64, sha256: sha256(bytes), buckets })
    }

    pub(super) fn copy(&self, archive: &Archive, number: u64) -> Result<Self> {
        Self::store(archive, number, self.buckets.clone(), &self.fetch(archive)?.0)
    }

    pub(super) fn fetch(&self, archive: &Archive) -> Result<Fetched> {
        let bytes = archive.read(&self.name)?;
        ensure!(sha256(&bytes) == self.sha256, "{} is damaged: its checksum is wrong", self.name);
        Ok(Fetched(bytes))
    }
}

impl Fetched {
    pub(super) fn each(&self, mut visit: impl FnMut(&RawDocument) -> Result<()>) -> Result<()> {
        let mut rest = &self.0[..];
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
    chunks.iter().try_for_each(|chunk| chunk.fetch(archive)?.each(&mut visit))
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
        self.stored.push(Chunk::store(self.archive, self.number, ALL_BUCKETS, &self.pending)?);
        self.pending.clear();
        Ok(())
    }
}

pub(super) fn sha256(bytes: &[u8]) -> String {
    hex(digest(&SHA256, bytes).as_ref())
}
