//! Storing documents and their changes by the hashes of their `_id`s, so that each machine of a restore reads only its own.
//!
//! Invariant: the chunks that cover one *bucket* of hashes are given back in the order of their records.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::thread::{self, Scope, ScopedJoinHandle};

use anyhow::{Result, anyhow};
use bson::RawDocument;

use super::Archive;
use super::chunks::{CHUNK_BYTES, Chunk};
use super::partitions::hash_of;
use crate::backup::misfits::id_of;

const BUCKET_BITS: u32 = 5;
const BUCKETS: usize = 1 << BUCKET_BITS;
pub(super) const ALL_BUCKETS: RangeInclusive<usize> = 0..=BUCKETS - 1;
/// The fullest bucket then has about twice its share, or `SHARED_CHUNK_BYTES`.
const PENDING_BYTES_MAX: usize = 64 << 20;
/// Neighbours share a chunk until it is this large.
const SHARED_CHUNK_BYTES: usize = 4 << 20;
const UPLOADS_AT_ONCE: usize = 4;

pub(super) struct BucketWriter<'a, 'env> {
    scope: &'a Scope<'a, 'env>,
    archive: &'a Archive,
    number: u64,
    pending: [Vec<u8>; BUCKETS],
    pending_bytes: usize,
    uploads: VecDeque<ScopedJoinHandle<'a, Result<Chunk>>>,
    stored: Vec<Chunk>,
}

/// Of a document, or of an event's `documentKey`.
pub(super) fn hash_of_id(document: &RawDocument) -> Result<u64> {
    Ok(hash_of(&id_of(document)?))
}

pub(super) fn hashes_in(chunk: &Chunk) -> RangeInclusive<u64> {
    let first_in = |bucket: &usize| (*bucket as u64) << (u64::BITS - BUCKET_BITS);
    first_in(chunk.buckets.start())..=first_in(chunk.buckets.end()) | u64::MAX >> BUCKET_BITS
}

/// Stores what `fill` adds, for the segment or the base of this number.
pub(super) fn store_by_bucket(
    archive: &Archive,
    number: u64,
    fill: impl FnOnce(&mut BucketWriter) -> Result<()>,
) -> Result<Vec<Chunk>> {
    thread::scope(|scope| {
        let (pending, pending_bytes, uploads, stored) = Default::default();
        let mut writer = BucketWriter { scope, archive, number, pending, pending_bytes, uploads, stored };
        fill(&mut writer)?;
        writer.finish()
    })
}

impl BucketWriter<'_, '_> {
    pub(super) fn add(&mut self, hash: u64, record: &RawDocument) -> Result<()> {
        let mut bucket = (hash >> (u64::BITS - BUCKET_BITS)) as usize;
        self.pending[bucket].extend(record.as_bytes());
        self.pending_bytes += record.as_bytes().len();
        if self.pending_bytes >= PENDING_BYTES_MAX || self.pending[bucket].len() >= CHUNK_BYTES {
            bucket = ALL_BUCKETS.max_by_key(|&it| self.pending[it].len()).unwrap_or(bucket);
            self.upload(bucket..=bucket)?;
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Vec<Chunk>> {
        let (mut first, mut bytes) = (0, 0);
        for bucket in ALL_BUCKETS {
            bytes += self.pending[bucket].len();
            if bytes >= SHARED_CHUNK_BYTES || bytes > 0 && bucket == BUCKETS - 1 {
                self.upload(first..=bucket)?;
                (first, bytes) = (bucket + 1, 0);
            }
        }
        self.await_all_but(0)?;
        Ok(self.stored)
    }

    fn upload(&mut self, buckets: RangeInclusive<usize>) -> Result<()> {
        self.await_all_but(UPLOADS_AT_ONCE - 1)?;
        let taken = Vec::from_iter(self.pending[buckets.clone()].iter_mut().map(std::mem::take));
        self.pending_bytes -= taken.iter().map(Vec::len).sum::<usize>();
        let (archive, number) = (self.archive, self.number);
        self.uploads.push_back(self.scope.spawn(move || Chunk::store(archive, number, buckets, &taken.concat())));
        Ok(())
    }

    fn await_all_but(&mut self, count: usize) -> Result<()> {
        for upload in self.uploads.drain(..self.uploads.len().saturating_sub(count)) {
            self.stored.push(upload.join().map_err(|_| anyhow!("an upload's thread panicked"))??);
        }
        Ok(())
    }
}
