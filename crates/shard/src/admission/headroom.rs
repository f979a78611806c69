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

#[derive(Default)]
pub(super) struct Headroom {
    last_large: FxHashMap<CollectionId, Instant>,
}

impl Headroom {
    pub(super) fn note_logged(&mut self, collection: CollectionId, bytes: usize, now: Instant) {
        if bytes >= LARGE_BYTES {
            self.last_large.retain(|_, last| now - *last < MEMORY);
            self.last_large.insert(collection, now);
        }
    }

    pub(super) fn is_heavy(&self, collection: CollectionId, now: Instant) -> bool {
        self.last_large.get(&collection).is_some_and(|&last| now - last < MEMORY)
    }
}
