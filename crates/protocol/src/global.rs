//! Global secondary indexes, which tell a router which groups a query need not ask.
//!
//! An entry says that a document with some shard key *may* have some index key. Entries are spread over the groups by
//! the hash of the index's first field, and a group that stores them is their *index shard*. Each value has three index shards: a
//! writer *posts* to any one, so that no two groups can stop an insert in another, and a reader asks them all.
//!
//! Invariant: if a document has a key at some time, a lookup at that time finds its entry. The entry is
//! majority-committed before the document is, and the document commits at a later time than any lookup that missed it.
//!
//! Entries are never changed or removed. They go stale, which costs only time, until the whole index is replaced by a new
//! *generation*. That is also how it changes index shards. If another group only takes one index shard's place, the new generation
//! shares its predecessor's rows, so only that index shard's entries are copied.

use aws_lc_rs::digest::{Context, SHA256};
use bson::RawDocument;
use bytes::Bytes;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use waybill_document::{IndexSpec, KeyPattern, KeyRange, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{CollectionId, CollectionRef, GroupId, IndexId, ReadTime, Timestamp, encode};

/// For an entry's two keys together.
pub const GLOBAL_ENTRY_BYTES_MAX: usize = 2048;

/// One generation of the global form of an index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GlobalIndex {
    /// Drawn from the same numbers as the collection's indexes, and never used again.
    pub generation: IndexId,
    /// The generation whose rows it uses: itself, or an earlier one with as many index shards.
    pub stored_as: IndexId,
    pub index: IndexId,
    /// A group may have several places, but never two of one value's.
    #[serde(deserialize_with = "two_or_more")]
    pub index_shards: Vec<GroupId>,
}

/// The groups that may store one value's entries. A generation with only two index shards names the first again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexShards([GroupId; 3]);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GlobalEntry {
    pub key: Bytes,
    /// How much of the key is the index's first field, which chooses the index shards. It is zero if the entry `is_digested`.
    pub value_bytes: u16,
    /// Encoded. It names no group, so moving a range changes no entry.
    pub shard_key: Bytes,
}

/// What must be stored before a document may be.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Posting {
    pub index_shards: IndexShards,
    /// As in `GlobalIndex`. Where two generations agree on this and on the index shards, one posting serves both.
    pub stored_as: IndexId,
    /// Absent for an *irregular* document: one with an array on an indexed path, or with keys that are too long. The
    /// index shard then stops answering for the generation.
    pub entry: Option<GlobalEntry>,
}

/// Names a posting within one write. No client can make two collide, for then only one of them would be posted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PostingDigest([u8; 16]);

/// A blind write, with no lock and no receipt. The clock on its reply is the time that the documents must commit above.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Post {
    pub collection: CollectionRef,
    pub postings: Vec<Posting>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    pub collection: CollectionRef,
    pub generation: IndexId,
    /// Ascending and disjoint.
    pub ranges: Vec<KeyRange>,
    pub reverse: bool,
    /// Entries that were posted a moment ago come on top of this, since their documents may not be there yet.
    pub entries_max: u32,
    pub time: ReadTime,
    /// How many requests its query would otherwise have taken. Only one of a query's lookups gives more than zero.
    pub spares: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entries {
    pub entries: Vec<GlobalEntry>,
    /// The key of the first entry that was left out, if any was.
    pub next: Option<Bytes>,
    /// Documents whose entries were missed commit later than this.
    pub time: Timestamp,
}

/// What one group has seen of one index since it was last asked. It decides whether the index is worth keeping global.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexTraffic {
    /// The requests that reads by listed values took, or would have taken without a global index.
    pub reads: u32,
    /// Keys that updates gave to documents.
    pub changes: u32,
    pub is_irregular: bool,
}

impl GlobalIndex {
    /// For a value as `KeyPattern::leading_values_of` gives it.
    pub fn index_shards_of(&self, value: &[u8]) -> IndexShards {
        let place = self.place_of(value);
        IndexShards([0, 1, 2].map(|step| self.index_shards[(place + step) % self.index_shards.len()]))
    }

    fn place_of(&self, value: &[u8]) -> usize {
        (xxh3_64(value) % self.index_shards.len() as u64) as usize
    }

    /// Sorted. A spanning index has one for each key. For another, there are none for a document that the index leaves out, or whose first indexed field is null or missing:
    /// those would all go to one index shard, and no lookup asks for them.
    pub fn postings(&self, spec: &IndexSpec, shard_key: &KeyPattern, document: &RawDocument) -> Result<Vec<Posting>> {
        let mut keys = spec.keys(document)?;
        if spec.spans_groups(shard_key) {
            let shard_key = Bytes::from(shard_key.shard_key(document)?);
            let mut postings =
                Vec::from_iter(keys.keys.iter().map(|it| self.posting_of(GlobalEntry::digested(it, &shard_key))));
            postings.sort_unstable();
            return Ok(postings);
        }
        let Some(key) = keys.keys.pop() else { return Ok(Vec::new()) };
        let shard_key = shard_key.shard_key(document)?;
        let is_regular = !keys.multikey && key.len() + shard_key.len() <= GLOBAL_ENTRY_BYTES_MAX;
        let (key, shard_key) = (Bytes::from(key), Bytes::from(shard_key));
        let posting = |value: Vec<u8>| {
            let entry = GlobalEntry { key: key.clone(), value_bytes: value.len() as u16, shard_key: shard_key.clone() };
            Posting {
                index_shards: self.index_shards_of(&value),
                stored_as: self.stored_as,
                entry: is_regular.then_some(entry),
            }
        };
        let mut postings: Vec<_> = spec.pattern().leading_values_of(document)?.into_iter().map(posting).collect();
        postings.sort_unstable();
        postings.dedup();
        Ok(postings)
    }

    /// For an entry of another generation, or of a spanning index.
    pub fn posting_of(&self, entry: GlobalEntry) -> Posting {
        let value = &entry.key[..entry.key.len().min(entry.value_bytes.into())];
        let index_shards = match entry.is_digested() {
            true => IndexShards::only(self.index_shards[self.place_of(&entry.key)]),
            false => self.index_shards_of(value),
        };
        Posting { index_shards, stored_as: self.stored_as, entry: Some(entry) }
    }
}

impl IndexShards {
    pub fn only(group: GroupId) -> Self {
        Self([group; 3])
    }

    /// In the order that writers try them. Only a spanning index has fewer than two.
    pub fn groups(&self) -> &[GroupId] {
        let [first, second, third] = self.0;
        &self.0[..if third != first { 3 } else { 1 + usize::from(second != first) }]
    }
}

impl Posting {
    pub fn digest(&self, collection: CollectionId) -> PostingDigest {
        let mut hash = Context::new(&SHA256);
        hash.update(&collection.0.to_le_bytes());
        hash.update(&encode(self));
        PostingDigest(*hash.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// True of about one posting in `one_in`, for an estimate.
    pub fn is_sampled(&self, collection: CollectionId, one_in: u64) -> bool {
        xxh3_64_with_seed(&encode(self), collection.0.into()).is_multiple_of(one_in)
    }
}

fn two_or_more<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<GroupId>, D::Error> {
    let index_shards = Vec::deserialize(input)?;
    if index_shards.len() >= 2 {
        Ok(index_shards)
    } else {
        Err(D::Error::custom("a global index with too few keepers"))
    }
}
