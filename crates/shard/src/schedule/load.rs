//! How many reads and writes each collection brings this primary, for the balancer.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_document::KeyPattern;
use waybill_protocol::{CollectionId, Instant, Request, Sample};

use super::key_samples::KeySampler;

const WINDOW: Duration = Duration::from_secs(5);

pub(crate) struct Load {
    counted_since: Instant,
    counts: FxHashMap<CollectionId, u64>,
    /// A second, over the last whole window.
    rates: FxHashMap<CollectionId, u64>,
    /// Each has the time when it was asked for, and is dropped a window later.
    samplers: Vec<(CollectionId, Instant, KeySampler)>,
}

impl Load {
    pub(crate) fn new(now: Instant) -> Self {
        Self { counted_since: now, counts: FxHashMap::default(), rates: FxHashMap::default(), samplers: Vec::new() }
    }

    pub(crate) fn note(&mut self, collection: CollectionId, request: &Request) {
        *self.counts.entry(collection).or_default() += 1;
        if let Some((.., sampler)) = self.samplers.iter_mut().find(|(id, ..)| *id == collection) {
            sampler.note(request);
        }
    }

    /// Begins a new sample of the collection's requests, and gives the last as `KeySampler::finish` does.
    pub(crate) fn sample(
        &mut self,
        now: Instant,
        collection: CollectionId,
        key: Arc<KeyPattern>,
    ) -> (Vec<Sample>, u64) {
        let last = self.samplers.extract_if(.., |(id, ..)| *id == collection).next();
        self.samplers.push((collection, now, KeySampler::new(key, self.requests_per_second(collection))));
        last.map(|(.., sampler)| sampler.finish()).unwrap_or_default()
    }

    pub(crate) fn close_window_if_due(&mut self, now: Instant) {
        let span = now - self.counted_since;
        if span >= WINDOW {
            let rate = |(collection, count)| (collection, (count as f64 / span.as_secs_f64()) as u64);
            (self.rates, self.counted_since) = (self.counts.drain().map(rate).collect(), now);
            self.samplers.retain(|(_, since, _)| now - *since < WINDOW);
        }
    }

    pub(crate) fn requests_per_second(&self, collection: CollectionId) -> u64 {
        self.rates.get(&collection).copied().unwrap_or(0)
    }
}
