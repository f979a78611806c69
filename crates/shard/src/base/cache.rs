//! A cache bounded in bytes, which evicts what has not been used lately but keeps small values for longer.
//!
//! It is CLOCK: a use only marks its slot, and a hand goes round the slots to evict. They lie side by side, so passing
//! one costs little, which matters where threads share a cache under a lock.
//!
//! A miss costs about the same whatever the value's size, so a byte does more good in a small one. This approximates
//! GreedyDual-Size: the hand passes a small value several times before it is evicted.

use std::hash::Hash;

use indexmap::{Equivalent, IndexMap};
use rustc_hash::FxBuildHasher;

/// A guess at what a slot, its key and their allocations cost.
const SLOT_BYTES: usize = 200;
/// A value gets one more round for each time that it fits in this.
const BYTES_PER_ROUND: usize = 4 << 10;
const EXTRA_ROUNDS_MAX: usize = 8;
/// Bounds what one insertion does, when the hand comes to a long run of small values.
const REPRIEVES_PER_EVICTION_MAX: usize = 256;

pub(crate) struct Cache<K, V> {
    slots: IndexMap<K, Slot<V>, FxBuildHasher>,
    hand: usize,
    bytes: usize,
    bytes_max: usize,
}

struct Slot<V> {
    value: V,
    bytes: usize,
    /// How often the hand may yet find it unused.
    rounds_left: u8,
}

fn extra_rounds(bytes: usize) -> u8 {
    (BYTES_PER_ROUND / bytes).min(EXTRA_ROUNDS_MAX) as u8
}

impl<K: Hash + Eq, V> Cache<K, V> {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { slots: IndexMap::default(), hand: 0, bytes: 0, bytes_max }
    }

    /// Whether it is far from evicting anything.
    pub(crate) fn has_room(&self) -> bool {
        self.bytes < self.bytes_max / 4 * 3
    }

    /// Does not count as a use.
    pub(crate) fn peek(&self, key: &(impl Hash + Equivalent<K> + ?Sized)) -> Option<&V> {
        self.slots.get(key).map(|slot| &slot.value)
    }

    pub(crate) fn get(&mut self, key: &(impl Hash + Equivalent<K> + ?Sized)) -> Option<&V> {
        self.get_mut(key).map(|value| &*value)
    }

    pub(crate) fn get_mut(&mut self, key: &(impl Hash + Equivalent<K> + ?Sized)) -> Option<&mut V> {
        let slot = self.slots.get_mut(key)?;
        slot.rounds_left = 1 + extra_rounds(slot.bytes);
        Some(&mut slot.value)
    }

    pub(crate) fn take(&mut self, key: &(impl Hash + Equivalent<K> + ?Sized)) -> Option<V> {
        let slot = self.slots.swap_remove(key)?;
        self.bytes -= slot.bytes;
        Some(slot.value)
    }

    pub(crate) fn insert(&mut self, key: K, value: V, value_bytes: usize) {
        // While the slots move to a larger allocation, there are two of each.
        let bytes = value_bytes + SLOT_BYTES + size_of::<(K, Slot<V>)>();
        if bytes > self.bytes_max {
            self.take(&key);
            return;
        }
        let (mut place, replaced) =
            self.slots.insert_full(key, Slot { value, bytes, rounds_left: extra_rounds(bytes) });
        self.slots[place].rounds_left += u8::from(replaced.is_some());
        self.bytes = self.bytes + bytes - replaced.map_or(0, |slot| slot.bytes);
        while self.bytes > self.bytes_max {
            let victim = self.choose_victim(place);
            // The last slot takes its place, just behind the hand.
            self.bytes -= self.slots.swap_remove_index(victim).expect("the hand is on a slot").1.bytes;
            place = if place == self.slots.len() { victim } else { place };
        }
    }

    /// There must be a slot beside the one that is `spared`.
    fn choose_victim(&mut self, spared: usize) -> usize {
        let mut reprieves_left = REPRIEVES_PER_EVICTION_MAX;
        loop {
            let place = if self.hand < self.slots.len() { self.hand } else { 0 };
            self.hand = place + 1;
            match &mut self.slots[place].rounds_left {
                _ if place == spared => {}
                rounds @ 1.. if reprieves_left > 0 => (*rounds, reprieves_left) = (*rounds - 1, reprieves_left - 1),
                _ => return place,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_is_used_stays_and_one_that_cannot_fit_removes_only_its_old_self() {
        let mut cache = Cache::new(1 << 20);
        for key in 0..1000 {
            cache.insert(key, key, 8 << 10);
            assert_eq!(cache.get(&0), Some(&0));
        }
        let count = cache.slots.len();
        cache.insert(0, 7, 2 << 20);
        assert_eq!((cache.peek(&0), cache.slots.len()), (None, count - 1));
    }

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
