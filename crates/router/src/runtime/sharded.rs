//! A map that several threads use at once, each under one of many short locks.

use std::hash::{BuildHasher, Hash};
use std::sync::{Mutex, MutexGuard};

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::lock;

const SHARDS: usize = 64;

pub(crate) struct Sharded<K, V>([Shard<K, V>; SHARDS]);

/// A cache line each, so that threads on different shards do not slow one another.
#[repr(align(64))]
struct Shard<K, V>(Mutex<FxHashMap<K, V>>);

impl<K, V> Default for Sharded<K, V> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Shard(Mutex::default())))
    }
}

impl<K: Hash, V> Sharded<K, V> {
    pub(crate) fn shard(&self, key: &K) -> MutexGuard<'_, FxHashMap<K, V>> {
        // The map within uses the lowest bits and the highest.
        lock(&self.0[(FxBuildHasher.hash_one(key) >> 40) as usize % SHARDS].0)
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = MutexGuard<'_, FxHashMap<K, V>>> {
        self.0.iter().map(|shard| lock(&shard.0))
    }
}
