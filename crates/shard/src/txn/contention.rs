//! A short memory of the documents that transactions have lost a conflict over, so that the next can avoid it.
//!
//! A queue at the write does not help a transaction that read the document first: it would wait its turn only to find
//! its read stale. So for a while, those that read such a document are told to lock it then.

use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::Instant;

use crate::base::keys::DocumentKey;

const MEMORY: Duration = Duration::from_secs(3);
const DOCUMENTS_MAX: usize = 10_000;

#[derive(Default)]
pub(crate) struct Contention {
    last_fought_over: FxHashMap<DocumentKey, Fights>,
}

struct Fights {
    last: Instant,
    /// Since it was last calm.
    count: u32,
}

impl Contention {
    pub(crate) fn note(&mut self, key: &DocumentKey, now: Instant) {
        if self.last_fought_over.len() < DOCUMENTS_MAX || self.contains(key) {
            let fights = self.last_fought_over.entry(key.clone()).or_insert(Fights { last: now, count: 0 });
            (fights.last, fights.count) = (now, fights.count.saturating_add(1));
        }
    }

    pub(crate) fn contains(&self, key: &DocumentKey) -> bool {
        self.last_fought_over.contains_key(key)
    }

    pub(crate) fn count(&self, key: &DocumentKey) -> u32 {
        self.last_fought_over.get(key).map_or(0, |fights| fights.count)
    }

    pub(crate) fn forget_calm(&mut self, now: Instant) {
        self.last_fought_over.retain(|_, fights| now - fights.last < MEMORY);
    }
}
