//! A least-recently-used cache bounded in bytes.

use std::hash::Hash;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

/// A guess at what a slot, its key and their allocations cost.
const SLOT_BYTES: usize = 200;

pub(crate) struct Cache<K, V> {
    slots: LruCache<K, (V, usize), FxBuildHasher>,
    bytes: usize,
    bytes_max: usize,
}

impl<K: Hash + Eq, V> Cache<K, V> {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { slots: LruCache::with_hasher(usize::MAX, FxBuildHasher), bytes: 0, bytes_max }
    }

    pub(crate) fn get(&mut self, key: &K) -> Option<&V> {
        self.slots.get(key).map(|(value, _)| value)
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.slots.get_mut(key).map(|(value, _)| value)
    }

    pub(crate) fn take(&mut self, key: &K) -> Option<V> {
        let (value, bytes) = self.slots.remove(key)?;
        self.bytes -= bytes;
        Some(value)
    }

    pub(crate) fn insert(&mut self, key: K, value: V, value_bytes: usize) {
        let bytes = value_bytes + SLOT_BYTES;
        self.bytes += bytes;
        self.bytes -= self.slots.insert(key, (value, bytes)).map_or(0, |(_, replaced)| replaced);
        while self.bytes > self.bytes_max
            && let Some((_, (_, evicted))) = self.slots.remove_lru()
        {
            self.bytes -= evicted;
        }
    }
}
