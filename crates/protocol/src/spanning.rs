//! Unique indexes that *span* groups: those of a sharded collection whose keys do not say which group may hold them.
//!
//! Each group keeps such an index unique among its own documents, as it does any other. A write by which a document *gains* a key
//! must also be *cleared* with the other groups. Its router posts an entry to the key's one index shard, which answers with a
//! *ticket* and with the shard keys of the key's earlier entries. The owners of those are then *checked* for the key. While the
//! index has no ready generation, the router makes the ticket itself, and checks every group.
//!
//! Invariant: of two gains of one key, the one with the later ticket checks the group of the other. It finds the document there, or
//! waits for its transaction's lock, or else leaves a *fence*, for which that group refuses every earlier ticket.
//!
//! A transaction gains the key first, and is cleared afterwards, so its lock stands in for a ticket. Giving a key up needs
//! nothing, since an entry only says where to check. So no deletion, abort or crash can leave a key held.

use aws_lc_rs::digest::{Context, SHA256, digest};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CollectionRef, GLOBAL_ENTRY_BYTES_MAX, GlobalEntry, GroupId, IndexId, IndexShards, Participation, Posting,
    Timestamp, encode,
};

const DIGEST_BYTES: usize = 16;

/// A document with this shard key comes to have this key of a spanning index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gain {
    pub index: IndexId,
    /// As the index stores it.
    pub key: Bytes,
    pub shard_key: Bytes,
}

/// Names a gain under one version of its collection, so a clearance does not outlive the route that it was made by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GainDigest([u8; DIGEST_BYTES]);

/// What the other groups have said of a gain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clearance {
    /// None has the key, or will give it to a write with an earlier ticket than this.
    Free(Timestamp),
    Taken,
}

/// Posts entries to a ready generation, and asks for their rivals. It is answered once they are majority-committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PostGains {
    pub collection: CollectionRef,
    pub generation: IndexId,
    /// Sorted.
    pub entries: Vec<GlobalEntry>,
    pub floor: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rivals {
    /// It is later than that of every entry which was posted before.
    pub ticket: Timestamp,
    /// For each entry, the other shard keys that its key has been posted with. Absent if it could be in any group.
    pub shard_keys: Vec<Option<Vec<Bytes>>>,
}

/// Asks for the duplicate-key error of each key that a document here has, and fences the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckKeys {
    pub collection: CollectionRef,
    pub keys: Vec<CheckedKey>,
    /// No earlier than any of the asker's tickets, even if it lists no keys.
    pub time: Timestamp,
    pub transaction: Option<CheckingTransaction>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckedKey {
    pub index: IndexId,
    pub key: Bytes,
    pub ticket: Timestamp,
}

/// A key that has changed hands since its snapshot is a write conflict, and so is one that another open transaction has locked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckingTransaction {
    /// Present if it has written in this group.
    pub participation: Option<Participation>,
    pub snapshot: Timestamp,
    pub age: Timestamp,
}

/// For an index that every group has just built. A check that came earlier may have missed a document, so the group voids all
/// earlier tickets, aborts the open transactions that have gained a key, and answers once the prepared ones have ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealIndex {
    pub collection: CollectionRef,
    pub index: IndexId,
    pub floor: Timestamp,
}

/// Asks for the keys that the group's documents have had from `since` until now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListKeys {
    pub collection: CollectionRef,
    pub index: IndexId,
    pub since: Timestamp,
    /// Empty at first.
    pub resume: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyPage {
    /// Ascending. There may be none, even before the end.
    pub keys: Vec<Bytes>,
    /// Absent at the end.
    pub resume: Option<Bytes>,
}

impl Gain {
    pub fn digest(&self, collection: CollectionRef) -> GainDigest {
        let mut hash = Context::new(&SHA256);
        hash.update(&encode(&(collection, self.index, &self.key, &self.shard_key)));
        GainDigest(*hash.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    pub fn entry(&self) -> GlobalEntry {
        GlobalEntry::digested(&self.key, &self.shard_key)
    }

    /// A group reports a gain among `Written::unposted`, whose shape is fixed. It names the catalog, which is never an index shard.
    /// `place` is its statement's in a transaction's request.
    pub fn into_report(self, place: usize) -> Posting {
        let value_bytes = u16::try_from(place).unwrap_or(u16::MAX);
        let entry = Some(GlobalEntry { key: self.key, value_bytes, shard_key: self.shard_key });
        Posting { index_shards: IndexShards::only(GroupId::CATALOG), stored_as: self.index, entry }
    }

    /// Undoes `into_report`, and leaves the true postings.
    pub fn take_reported(unposted: &mut Vec<Posting>) -> Vec<(usize, Self)> {
        let reports = unposted.extract_if(.., |it| it.index_shards == IndexShards::only(GroupId::CATALOG));
        let gain = |Posting { stored_as: index, entry, .. }| {
            entry.map(|it| (it.value_bytes.into(), Self { index, key: it.key, shard_key: it.shard_key }))
        };
        reports.filter_map(gain).collect()
    }
}

impl GlobalEntry {
    /// A spanning index's entry has only a digest of its key, so that keys of any kind and length will do. A collision costs a check.
    pub fn digested(key: &[u8], shard_key: &Bytes) -> Self {
        let mut key = digest(&SHA256, key).as_ref()[..DIGEST_BYTES].to_vec();
        // As any other key, it must lie within `KeyRange::full`, by which a generation is copied.
        key[0] &= 0x7F;
        let fits = DIGEST_BYTES + shard_key.len() <= GLOBAL_ENTRY_BYTES_MAX;
        Self { key: key.into(), value_bytes: 0, shard_key: if fits { shard_key.clone() } else { Bytes::new() } }
    }

    pub fn is_digested(&self) -> bool {
        self.value_bytes == 0
    }

    /// False if its shard key was too long to store, so that its document could be in any group.
    pub fn has_shard_key(&self) -> bool {
        !self.shard_key.is_empty()
    }
}
