//! The collections that have been dropped here, at a bit each.
//!
//! Invariant: none is ever forgotten. A router that was paused could otherwise install one again from its cached route,
//! and have writes acknowledged that nobody will ever read.

use std::collections::BTreeMap;

use waybill_protocol::CollectionId;
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::halt::decode_row;
use crate::keys;
use crate::overlay::Overlay;

/// For each block of ids that has any, which of them.
pub(crate) struct Dropped(BTreeMap<u32, u128>);

impl Dropped {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let [start, end] = keys::DROPPED;
        let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        let mut blocks = BTreeMap::new();
        while rows.advance()? {
            let (block, bits) = decode_row(rows.value())?;
            blocks.insert(block, bits);
        }
        Ok(Self(blocks))
    }

    pub(crate) fn contains(&self, id: CollectionId) -> bool {
        let (block, bit) = place(id);
        self.0.get(&block).is_some_and(|bits| bits & bit != 0)
    }

    pub(crate) fn insert(&mut self, overlay: &mut Overlay, id: CollectionId) {
        let (block, bit) = place(id);
        let bits = self.0.entry(block).or_default();
        *bits |= bit;
        overlay.log_record(&keys::dropped(block), &(block, *bits));
    }
}

pub(crate) fn place(id: CollectionId) -> (u32, u128) {
    (id.0 / u128::BITS, 1 << (id.0 % u128::BITS))
}
