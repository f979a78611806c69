//! A cache bounded in bytes, which evicts what was least recently used but keeps small values for longer.
//!
//! A miss costs about the same whatever the value's size, so a byte does more good in a small one. This approximates
//! GreedyDual-Size: a small value goes round the queue several times before it is evicted.

use std::hash::Hash;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

/// A guess at what a slot, its key and their allocations cost.
const SLOT_BYTES: usize = 200;
/// A value gets one more round for each time that it fits in this.
const BYTES_PER_ROUND: usize = 4 << 10;
const EXTRA_ROUNDS_MAX: usize = 8;
/// Bounds what one insertion does, when a long run of small values comes to the end of the queue together.
const REPRIEVES_PER_EVICTION_MAX: usize = 64;

pub(crate) struct Cache<K, V> {
    slots: LruCache<K, Slot<V>, FxBuildHasher>,
    bytes: usize,
    bytes_max: usize,
}

struct Slot<V> {
    value: V,
    bytes: usize,
    /// How often it has come to the end of the queue since it was last used.
    rounds: u8,
}

impl<K: Hash + Eq, V> Cache<K, V> {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { slots: LruCache::with_hasher(usize::MAX, FxBuildHasher), bytes: 0, bytes_max }
    }

    /// Whether it is far from evicting anything.
    pub(crate) fn has_room(&self) -> bool {
        self.bytes < self.bytes_max / 4 * 3
    }

    /// Does not count as a use.
    pub(crate) fn peek(&self, key: &K) -> Option<&V> {
        self.slots.peek(key).map(|slot| &slot.value)
    }

    pub(crate) fn get(&mut self, key: &K) -> Option<&V> {
        self.get_mut(key).map(|value| &*value)
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let slot = self.slots.get_mut(key)?;
        slot.rounds = 0;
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
        self.bytes -= self.slots.insert(key, Slot { value, bytes, rounds: 0 }).map_or(0, |replaced| replaced.bytes);
        while self.bytes > self.bytes_max {
            self.evict_one();
        }
    }

    fn evict_one(&mut self) {
        // A value that has just been inserted must not come to the front of the queue before others have gone.
        let mut reprieves_left = REPRIEVES_PER_EVICTION_MAX.min(self.slots.len() / 4);
        while let Some((key, mut slot)) = self.slots.remove_lru() {
            if reprieves_left == 0 || usize::from(slot.rounds) >= (BYTES_PER_ROUND / slot.bytes).min(EXTRA_ROUNDS_MAX) {
                self.bytes -= slot.bytes;
                return;
            }
            (slot.rounds, reprieves_left) = (slot.rounds + 1, reprieves_left - 1);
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
