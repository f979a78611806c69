//! The collections that have been dropped: a bit for each of the latest, and for all the older ones a list of
//! exceptions.
//!
//! Invariant: an id that is here stays here. A router that was paused could otherwise install the collection again from
//! its cached route, and have writes acknowledged that nobody will ever read.

use std::collections::BTreeMap;

use waybill_protocol::{CollectionId, Survivors};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys;
use crate::log::Log;

#[derive(Default)]
pub(crate) struct Dropped {
    /// For each block of ids that has any, which of them.
    blocks: BTreeMap<u32, u128>,
    survivors: Survivors,
}

impl Dropped {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let [start, end] = keys::DROPPED;
        let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        let mut blocks = BTreeMap::new();
        while rows.advance()? {
            let (block, bits) = decode_row(rows.value())?;
            blocks.insert(block, bits);
        }
        let survivors = store.get(Table::Records, keys::SURVIVORS)?.as_deref().map(decode_row).transpose()?;
        Ok(Self { blocks, survivors: survivors.unwrap_or_default() })
    }

    pub(crate) fn contains(&self, id: CollectionId) -> bool {
        let (block, bit) = place(id);
        self.blocks.get(&block).is_some_and(|bits| bits & bit != 0) || self.survivors.rules_out(id)
    }

    pub(crate) fn last_id(&self) -> CollectionId {
        let in_blocks = self.blocks.last_key_value().map_or(0, |(block, bits)| block * u128::BITS + bits.ilog2());
        self.survivors.through.max(CollectionId(in_blocks))
    }

    pub(crate) fn insert(&mut self, log: &mut Log, id: CollectionId) {
        let (block, bit) = place(id);
        let bits = self.blocks.entry(block).or_default();
        *bits |= bit;
        log.append_record(&keys::dropped(block), &(block, *bits));
    }

    /// Lets go of the bits that `survivors` makes needless.
    pub(crate) fn condense(&mut self, log: &mut Log, survivors: &Survivors) {
        if survivors.through < self.survivors.through {
            return;
        }
        let ids = survivors.ids.iter().copied().filter(|&id| !self.contains(id)).collect();
        self.survivors = Survivors { through: survivors.through, ids };
        log.append_record(keys::SURVIVORS, &self.survivors);
        for (block, _) in self.blocks.extract_if(..place(survivors.through).0, |_, _| true) {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::dropped(block) });
        }
    }
}

pub(crate) fn place(id: CollectionId) -> (u32, u128) {
    (id.0 / u128::BITS, 1 << (id.0 % u128::BITS))
}

#[cfg(test)]
mod tests {
    use waybill_protocol::{GroupId, Now, Term};
    use waybill_storage::MemoryStore;

    use super::*;
    use crate::env::Env;
    use crate::env::config::ShardConfig;

    #[test]
    fn condensing_keeps_every_drop_in_room_that_follows_the_live_collections() {
        let env = Env::new(ShardConfig::default(), GroupId::CATALOG, Term(1), Now::default());
        let (mut dropped, mut log) = (Dropped::default(), Log::load(&env, &MemoryStore::default()).unwrap());
        (1..10_000).filter(|id| id % 1000 != 7).for_each(|id| dropped.insert(&mut log, CollectionId(id)));
        let live = || (0..10).map(|thousand| CollectionId(thousand * 1000 + 7));
        // The list was made before 500 was dropped, and an older one arrives after it.
        for through in [9500, 600].map(CollectionId) {
            dropped.condense(&mut log, &Survivors { through, ids: live().chain([CollectionId(500)]).collect() });
        }
        assert!((1..10_000).map(CollectionId).filter(|&id| !dropped.contains(id)).eq(live()));
        assert!(dropped.blocks.len() <= 5 && !dropped.contains(CollectionId(10_000)));
    }
}
