//! The keys of spanning indexes that an edit gains, and whether its write may take them; see the protocol crate's `spanning`.
//!
//! Invariant: no ticket is honoured if its key has been checked here with a ticket as late. The fences are only in memory, so
//! whatever loses some raises a floor above them: a full table, an election, or a range that arrives.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use waybill_document::{Error, trusted};
use waybill_protocol::{Clearance, CollectionId, Gain, IndexId, Posting, Rule, Timestamp, Write, WriteScope};

use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::edit::{Edit, index_keys};

/// Of each of the two tables, which then take 4 MiB in all.
const FENCES_MAX: usize = 100_000;

pub(crate) struct Fences {
    /// By a hash of the key. A collision only makes a write ask for another ticket.
    recent: FxHashMap<u64, Timestamp>,
    older: FxHashMap<u64, Timestamp>,
    floor: Timestamp,
}

impl Fences {
    pub(crate) fn new(floor: Timestamp) -> Self {
        Self { recent: FxHashMap::default(), older: FxHashMap::default(), floor }
    }

    pub(crate) fn raise_all(&mut self, time: Timestamp) {
        self.floor = self.floor.max(time);
    }

    pub(crate) fn raise(&mut self, collection: CollectionId, index: IndexId, key: &[u8], ticket: Timestamp) {
        if self.recent.len() >= FENCES_MAX {
            let forgotten = std::mem::replace(&mut self.older, std::mem::take(&mut self.recent));
            self.raise_all(forgotten.into_values().max().unwrap_or_default());
        }
        let fence = self.recent.entry(FxBuildHasher.hash_one((collection, index, key))).or_default();
        *fence = ticket.max(*fence);
    }

    fn honour(&self, collection: CollectionId, gain: &Gain, ticket: Timestamp) -> bool {
        let name = FxBuildHasher.hash_one((collection, gain.index, &gain.key[..]));
        let mut fences = [&self.recent, &self.older].into_iter().filter_map(|table| table.get(&name));
        ticket > self.floor && fences.all(|&fence| ticket > fence) || !Rule::HeedFences.holds()
    }
}

impl Data {
    /// For a write outside a transaction: the gains that must be cleared before it can run. It fails if another group has one's key.
    pub(crate) fn uncleared(
        &self,
        collection: &CollectionState,
        edit: Option<&Edit>,
        write: &Write,
    ) -> Result<Vec<Posting>, Error> {
        let Some(edit @ Edit { after: Some(after), .. }) = edit.filter(|_| collection.has_spanning_index) else {
            return Ok(Vec::new());
        };
        let clearances = if let WriteScope::Cleared { clearances, .. } = &write.scope { &clearances[..] } else { &[] };
        let mut uncleared = Vec::new();
        for gain in gains(collection, edit, None)? {
            let place = clearances.binary_search_by_key(&gain.digest(write.collection), |(digest, _)| *digest);
            match place.map(|place| clearances[place].1) {
                Ok(Clearance::Free(ticket)) if self.fences.honour(collection.id(), &gain, ticket) => {}
                Ok(Clearance::Taken) => {
                    let spec = &collection.index(gain.index).expect("the gain was found by this index").spec;
                    return Err(spec.duplicate_key_error(
                        &collection.definition.namespace,
                        trusted(after),
                        Some(&gain.key),
                    ));
                }
                _ => uncleared.push(gain.into_report(0)),
            }
        }
        Ok(uncleared)
    }

    pub(crate) fn fences_mut(&mut self) -> &mut Fences {
        &mut self.fences
    }
}

/// `earlier` is its transaction's last edit of the same place. A key that stays while the shard key changes is gained too.
pub(crate) fn gains(collection: &CollectionState, edit: &Edit, earlier: Option<&Edit>) -> Result<Vec<Gain>, Error> {
    let Some(after) = &edit.after else { return Ok(Vec::new()) };
    let mut keys = Vec::new();
    match earlier {
        None => {
            let gained = edit.entries.iter().filter(|it| it.gained && it.unique).map(|it| &it.entry);
            let spanning = gained.filter(|entry| collection.index(entry.index()).is_some_and(|it| it.spans_groups));
            keys.extend(spanning.map(|entry| (entry.index(), entry.bytes().slice_ref(entry.key()))));
        }
        // An edit's entries are relative to the committed version, and so do not show a key that is taken back.
        Some(earlier) => {
            let previous =
                earlier.after.as_ref().filter(|it| collection.shard_key_of(it) == collection.shard_key_of(after));
            for index in collection.maintained_indexes().filter(|index| index.spans_groups) {
                let had = previous.map(|it| index_keys(index, &edit.key, it)).transpose()?.unwrap_or_default().keys;
                let new =
                    index_keys(index, &edit.key, after)?.keys.into_iter().filter(|it| had.binary_search(it).is_err());
                keys.extend(new.map(|key| (index.id, key.into())));
            }
        }
    }
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let shard_key = bytes::Bytes::from(collection.shard_key_of(after));
    Ok(keys.into_iter().map(|(index, key)| Gain { index, key, shard_key: shard_key.clone() }).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_outlives_its_place_in_the_tables() {
        let (collection, index) = (CollectionId(20), IndexId(1));
        let gain = |key: &'static [u8]| Gain { index, key: key.into(), shard_key: Default::default() };
        let mut fences = Fences::new(Timestamp(5));
        fences.raise(collection, index, b"fenced", Timestamp(50));
        let honoured =
            |fences: &Fences, key| [5, 6, 50, 51].map(|it| fences.honour(collection, &gain(key), Timestamp(it)));
        assert_eq!(honoured(&fences, b"other"), [false, true, true, true]);
        for number in 0..3 * FENCES_MAX {
            assert_eq!(honoured(&fences, b"fenced"), [false, false, false, true]);
            fences.raise(collection, index, &number.to_le_bytes(), Timestamp(10));
        }
        assert!(fences.recent.len() + fences.older.len() <= 2 * FENCES_MAX);
    }
}
