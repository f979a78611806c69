//! How many reads and writes each collection brings this primary, for the balancer.

use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{CollectionId, Instant};

const WINDOW: Duration = Duration::from_secs(5);

pub(crate) struct Load {
    counted_since: Instant,
    counts: FxHashMap<CollectionId, u64>,
    /// A second, over the last whole window.
    rates: FxHashMap<CollectionId, u64>,
}

impl Load {
    pub(crate) fn new(now: Instant) -> Self {
        Self { counted_since: now, counts: FxHashMap::default(), rates: FxHashMap::default() }
    }

    pub(crate) fn note(&mut self, collection: CollectionId) {
        *self.counts.entry(collection).or_default() += 1;
    }

    pub(crate) fn close_window_if_due(&mut self, now: Instant) {
        let span = now - self.counted_since;
        if span >= WINDOW {
            let rate = |(collection, count)| (collection, (count as f64 / span.as_secs_f64()) as u64);
            (self.rates, self.counted_since) = (self.counts.drain().map(rate).collect(), now);
        }
    }

    pub(crate) fn requests_per_second(&self, collection: CollectionId) -> u64 {
        self.rates.get(&collection).copied().unwrap_or(0)
    }
}
