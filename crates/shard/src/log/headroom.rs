//! Room in the overlay that collections with large writes leave to the others. No answer rests on it.
//!
//! A full overlay sheds every write, and each is sent again after a pause. A crowd that keeps it full takes nearly all
//! the room that comes free, so a small write would be shed as often as any of theirs. Only running a write shows how
//! much it logs, so its collection's last writes stand in for that.

use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{CollectionId, Instant};

/// Logged by one request in one slice.
const LARGE_BYTES: usize = 256 << 10;
/// Longer than a full overlay takes to empty.
const MEMORY: Duration = Duration::from_secs(3);

pub(crate) struct Headroom {
    overlay_bytes_max: usize,
    last_large: FxHashMap<CollectionId, Instant>,
}

impl Headroom {
    pub(crate) fn new(overlay_bytes_max: usize) -> Self {
        Self { overlay_bytes_max, last_large: FxHashMap::default() }
    }

    pub(crate) fn note_logged(&mut self, collection: CollectionId, bytes: usize, now: Instant) {
        if bytes >= LARGE_BYTES {
            self.last_large.retain(|_, last| now - *last < MEMORY);
            self.last_large.insert(collection, now);
        }
    }

    /// The collection's writes stop while the overlay holds this much.
    pub(crate) fn bytes_max(&self, collection: CollectionId, now: Instant) -> usize {
        let is_heavy = self.last_large.get(&collection).is_some_and(|&last| now - last < MEMORY);
        if is_heavy { self.overlay_bytes_max / 2 } else { self.overlay_bytes_max }
    }
}
