//! Ranges that a primary of format 31 handed over while a member of their recipient lacked them. This build keeps no new one.
//!
//! Invariant: nothing here deletes or writes over the documents of such a range until a router releases it, or the upgrade
//! is finalised, which waits for that. So format 31 finds the range as it left it, and can send it to a vouched recipient.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waybill_protocol::{CollectionId, Document, KeptRange, KeySpan};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys;
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::log::Log;

#[derive(Serialize, Deserialize)]
struct Kept {
    range: KeptRange,
    keys: KeySpan,
    /// What `keys` are of.
    shard_key: Option<Document>,
}

/// By their collections, and their first keys.
#[derive(Default)]
pub(crate) struct KeptRanges(BTreeMap<CollectionId, BTreeMap<Vec<u8>, Kept>>);

impl KeptRanges {
    pub(super) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let ([start, end], mut loaded) = (keys::KEPT_RANGES, Self::default());
        let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        while rows.advance()? {
            let kept: Kept = decode_row(rows.value())?;
            loaded.0.entry(kept.range.collection).or_default().insert(kept.keys.start.to_vec(), kept);
        }
        Ok(loaded)
    }

    pub(crate) fn list(&self) -> Vec<KeptRange> {
        self.0.values().flat_map(BTreeMap::values).map(|kept| kept.range).collect()
    }

    /// Whether any of these keys is kept.
    pub(crate) fn meet(&self, collection: CollectionId, keys: &KeySpan) -> bool {
        let later = self.0.get(&collection).and_then(|all| all.range(keys.start.to_vec()..).next());
        self.contain(collection, &keys.start) || later.is_some_and(|(start, _)| keys.contains(start))
    }

    pub(crate) fn have_document(&self, held: &CollectionState, body: &[u8]) -> bool {
        self.0.contains_key(&held.id()) && self.contain(held.id(), &held.shard_key_of(body))
    }

    fn contain(&self, collection: CollectionId, key: &[u8]) -> bool {
        let last = self.0.get(&collection).and_then(|all| all.range(..=key.to_vec()).next_back());
        last.is_some_and(|(_, kept)| kept.keys.contains(key))
    }
}

impl Data {
    pub(crate) fn kept_ranges(&self) -> &KeptRanges {
        &self.kept_ranges
    }

    /// Lets their sweeps begin.
    pub(crate) fn release_kept(&mut self, log: &mut Log, is_chosen: impl Fn(KeptRange) -> bool) {
        for (&collection, all) in &mut self.kept_ranges.0 {
            for (_, kept) in all.extract_if(.., |_, kept| is_chosen(kept.range)) {
                log.delete_record(keys::kept_range(collection, kept.range.of));
                self.sweeps.insert(collection);
            }
        }
        self.kept_ranges.0.retain(|_, all| !all.is_empty());
    }
}
