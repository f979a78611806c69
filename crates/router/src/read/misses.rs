//! Queries that a global index has lately failed to narrow, so that the next few do not pay for trying.
//!
//! A dominant value has too many entries for a list, and so many inserts under way that its newest entries name no
//! documents yet. It is also the value that is asked for most.

use std::sync::Mutex;
use std::time::Duration;

use waybill_protocol::Instant;

use crate::runtime::lock;

const SLOTS: usize = 1024;
const REMEMBERED_FOR: Duration = Duration::from_secs(1);

/// A hash of an index, its leading values, and roughly what else a query asks.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct QueryKind(pub(super) u64);

/// Forgetting one early, or taking one kind for another, costs only time.
pub(crate) struct Misses(Mutex<Vec<Option<(QueryKind, Instant)>>>);

impl Default for Misses {
    fn default() -> Self {
        Self(Mutex::new(vec![None; SLOTS]))
    }
}

impl Misses {
    pub(super) fn note(&self, kind: QueryKind, now: Instant) {
        lock(&self.0)[kind.0 as usize % SLOTS] = Some((kind, now + REMEMBERED_FOR));
    }

    pub(super) fn includes(&self, kind: QueryKind, now: Instant) -> bool {
        lock(&self.0)[kind.0 as usize % SLOTS].is_some_and(|(missed, until)| missed == kind && now < until)
    }
}
