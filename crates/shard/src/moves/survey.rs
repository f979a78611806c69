//! Sampling a collection's shard keys, weighted by size, to find where to cut it.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use waybill_document::{KeyPattern, trusted};
use waybill_protocol::{CollectionId, Document, Sample, Timestamp, Transferred};
use waybill_storage::Store;

use crate::halt::Result;
use crate::shard::Shard;

const PAGE_BYTES_MAX: usize = 4 << 20;

impl Shard {
    /// Fails on a document that cannot have such a key.
    pub(super) fn survey(
        &mut self,
        store: &dyn Store,
        collection: CollectionId,
        key: &Document,
        bytes_per_sample: u64,
        rows: usize,
        resume: Option<&[u8]>,
    ) -> Result<Transferred> {
        let Some(collection) = self.collections.live(collection).cloned() else {
            return Ok(Transferred::Samples { samples: Vec::new(), resume: None, busy: false });
        };
        let key = KeyPattern::parse(trusted(key))?;
        // A transaction that was prepared before the key was announced may still commit.
        for (edit, _) in self.sealed.edits_in(collection.id()).filter(|_| resume.is_none()) {
            edit.after.iter().try_for_each(|after| key.shard_key(trusted(after)).map(drop))?;
        }
        let stretch = self.stretch(store, collection.id(), resume.unwrap_or_default(), rows, PAGE_BYTES_MAX)?;
        let mut samples = Vec::new();
        for (id, body) in stretch.documents.iter().filter(|(_, body)| collection.shows(body, Timestamp::MAX)) {
            key.shard_key(trusted(body))?;
            // Every so many bytes would not do: keys often repeat in step with `_id`.
            let (lot, bytes) = (scramble(FxBuildHasher.hash_one(id)) % bytes_per_sample.max(1), body.len() as u64);
            if lot < bytes {
                let bound = key.bound_of(trusted(body))?.into_bytes().into();
                samples.push(Sample { bound, bytes: bytes.max(bytes_per_sample) });
            }
        }
        Ok(Transferred::Samples { samples, resume: stretch.next.map(|key| key.bytes().clone()), busy: self.is_busy() })
    }
}

/// SplitMix64's last steps.
fn scramble(hash: u64) -> u64 {
    let hash = (hash ^ hash >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let hash = (hash ^ hash >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    hash ^ hash >> 31
}
