//! A cache bounded in bytes, which evicts what has not been used lately but keeps small values for longer.
//!
//! A miss costs about the same whatever the value's size, so a byte does more good in a small one. This approximates
//! GreedyDual-Size: a small value goes round the queue several times before it is evicted. A use only marks its slot, as in
//! CLOCK: moving it to the back of the queue would write to three others, each likely to be in another processor's cache.

use std::hash::Hash;

use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

/// A guess at what a slot, its key and their allocations cost.
const SLOT_BYTES: usize = 200;
/// A value gets one more round for each time that it fits in this.
const BYTES_PER_ROUND: usize = 4 << 10;
const EXTRA_ROUNDS_MAX: usize = 8;
/// Bounds what one insertion does, when a long run of small values comes to the end of the queue together.
const REPRIEVES_PER_EVICTION_MAX: usize = 64;

pub(crate) struct Cache<K, V> {
    slots: LinkedHashMap<K, Slot<V>, FxBuildHasher>,
    bytes: usize,
    bytes_max: usize,
}

struct Slot<V> {
    value: V,
    bytes: usize,
    /// How often it may yet come to the end of the queue unused.
    rounds_left: u8,
}

fn extra_rounds(bytes: usize) -> u8 {
    (BYTES_PER_ROUND / bytes).min(EXTRA_ROUNDS_MAX) as u8
}

impl<K: Hash + Eq, V> Cache<K, V> {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { slots: LinkedHashMap::with_hasher(FxBuildHasher), bytes: 0, bytes_max }
    }

    /// Whether it is far from evicting anything.
    pub(crate) fn has_room(&self) -> bool {
        self.bytes < self.bytes_max / 4 * 3
    }

    /// Does not count as a use.
    pub(crate) fn peek(&self, key: &K) -> Option<&V> {
        self.slots.get(key).map(|slot| &slot.value)
    }

    pub(crate) fn get(&mut self, key: &K) -> Option<&V> {
        self.get_mut(key).map(|value| &*value)
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let slot = self.slots.get_mut(key)?;
        slot.rounds_left = 1 + extra_rounds(slot.bytes);
        Some(&mut slot.value)
    }

    pub(crate) fn take(&mut self, key: &K) -> Option<V> {
        let slot = self.slots.remove(key)?;
        self.bytes -= slot.bytes;
        Some(slot.value)
    }

    pub(crate) fn insert(&mut self, key: K, value: V, value_bytes: usize) {
        let bytes = value_bytes + SLOT_BYTES;
        self.bytes += bytes;
        let rounds_left = extra_rounds(bytes);
        match self.slots.get_mut(&key) {
            Some(slot) => {
                self.bytes -= std::mem::replace(slot, Slot { value, bytes, rounds_left: 1 + rounds_left }).bytes
            }
            None => drop(self.slots.insert(key, Slot { value, bytes, rounds_left })),
        }
        while self.bytes > self.bytes_max {
            self.evict_one();
        }
    }

    fn evict_one(&mut self) {
        // A value that has just been inserted must not come to the front of the queue before others have gone.
        let mut reprieves_left = REPRIEVES_PER_EVICTION_MAX.min(self.slots.len() / 4);
        while let Some((key, mut slot)) = self.slots.pop_front() {
            if reprieves_left == 0 || slot.rounds_left == 0 {
                self.bytes -= slot.bytes;
                return;
            }
            (slot.rounds_left, reprieves_left) = (slot.rounds_left - 1, reprieves_left - 1);
            self.slots.insert(key, slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_value_outlasts_large_ones_but_not_for_ever() {
        let mut cache = Cache::new(1 << 20);
        cache.insert(0, (), 100);
        let mut inserted_while_kept = 0;
        while cache.slots.contains_key(&0) {
            inserted_while_kept += 1;
            cache.insert(inserted_while_kept, (), 8 << 10);
            assert!(cache.bytes <= cache.bytes_max && cache.slots.contains_key(&inserted_while_kept));
        }
        assert_eq!(inserted_while_kept / (cache.slots.len() - 1), 1 + EXTRA_ROUNDS_MAX);
    }
}
