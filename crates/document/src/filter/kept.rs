//! The filters that definitions keep: validators, and those of partial indexes.
//!
//! Clients choose how many there are, and a few kilobytes can take a whole budget to compile, or fill megabytes. So each
//! is compiled when it is first needed, into a cache with a limit. The only way to one is `compiled`, which can fail, so
//! nobody can take a filter that is not compiled for none at all.

use std::collections::VecDeque;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use bson::RawDocument;
use bytes::Bytes;

use crate::{Collation, Filter, PatternMeter, Result, WORK_MAX, trusted, work};

/// A filter counts for this many times its BSON, besides its patterns. Most take far less.
const GROWTH: usize = 16;
const OVERHEAD_BYTES: usize = 512;

/// Clones share what has been compiled.
#[derive(Clone, Debug)]
pub struct KeptFilter {
    source: Bytes,
    collation: Collation,
    slot: Arc<Slot>,
    cache: FilterCache,
}

#[derive(Debug, Default)]
struct Slot {
    compiled: Mutex<Option<Result<Arc<Filter>>>>,
    /// Since the cache last considered letting it go.
    is_used: AtomicBool,
}

/// Clones are one cache.
#[derive(Clone, Default)]
pub struct FilterCache(Arc<Mutex<Filled>>);

#[derive(Default)]
struct Filled {
    /// With their sizes. The first is the next to be considered.
    slots: VecDeque<(Weak<Slot>, usize)>,
    bytes: usize,
}

impl KeptFilter {
    pub(crate) fn new(source: Bytes, cache: &FilterCache) -> Self {
        Self { source, collation: Collation::SIMPLE, slot: Arc::default(), cache: cache.clone() }
    }

    pub(crate) fn under(self, collation: Collation) -> Self {
        Self { collation, slot: Arc::default(), ..self }
    }

    pub(crate) fn collation(&self) -> Collation {
        self.collation
    }

    pub(crate) fn source(&self) -> &RawDocument {
        trusted(&self.source)
    }

    /// Whether `compiled` would return at once.
    pub fn is_ready(&self) -> bool {
        self.slot.is_used.store(true, Relaxed);
        lock(&self.slot.compiled).is_some()
    }

    pub fn compiled(&self) -> Result<Arc<Filter>> {
        self.slot.is_used.store(true, Relaxed);
        if let Some(compiled) = &*lock(&self.slot.compiled) {
            return compiled.clone();
        }
        let (has_whole_budget, patterns) = (work::remaining() >= WORK_MAX, PatternMeter::start());
        let compiled = self.collation.bounded(|| Filter::nested(self.source())).map(Arc::new);
        // A failure within somebody's budget may say nothing of the filter.
        if (compiled.is_ok() || has_whole_budget) && lock(&self.slot.compiled).replace(compiled.clone()).is_none() {
            self.cache.admit(&self.slot, OVERHEAD_BYTES + GROWTH * self.source.len() + patterns.bytes());
        }
        compiled
    }
}

impl FilterCache {
    /// Room for all of the largest collection's at once: 6 MiB of BSON, and the 18 MiB of patterns that a budget pays for.
    pub const BYTES_MAX: usize = 128 << 20;

    fn admit(&self, slot: &Arc<Slot>, bytes: usize) {
        let mut filled = lock(&self.0);
        let mut reprieves = filled.slots.len();
        while filled.bytes + bytes > Self::BYTES_MAX
            && let Some((oldest, size)) = filled.slots.pop_front()
        {
            if let Some(held) = oldest.upgrade() {
                if reprieves > 0 && held.is_used.swap(false, Relaxed) {
                    reprieves -= 1;
                    filled.slots.push_back((oldest, size));
                    continue;
                }
                *lock(&held.compiled) = None;
            }
            filled.bytes -= size;
        }
        filled.slots.push_back((Arc::downgrade(slot), bytes));
        filled.bytes += bytes;
    }
}

impl fmt::Debug for FilterCache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("FilterCache").field(&lock(&self.0).bytes).finish()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    #[test]
    fn the_cache_lets_old_filters_go_and_they_are_compiled_again() {
        let (cache, source) = (FilterCache::default(), Bytes::from(rawdoc! { "a": "x".repeat(1 << 20) }.into_bytes()));
        let filters: Vec<_> = (0..20).map(|_| KeptFilter::new(source.clone(), &cache)).collect();
        filters.iter().for_each(|filter| drop(filter.compiled().unwrap()));
        assert_eq!(filters.iter().filter(|filter| filter.is_ready()).count(), 7);
        assert!(filters.iter().all(|filter| filter.compiled().unwrap().matches(trusted(&source)) == Ok(true)));
    }

    #[test]
    fn a_failure_for_want_of_budget_is_not_kept() {
        let filter = KeptFilter::new(rawdoc! { "a": 1 }.into_bytes().into(), &FilterCache::default());
        assert!(work::within(1, || filter.compiled()).is_err());
        assert!(filter.compiled().is_ok());
    }
}
