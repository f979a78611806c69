//! Keeping the handovers of a busy collection apart.
//!
//! Each one makes every router load the route, and repeats the reads that were on their way to its donor. One after another,
//! they would leave a collection in that state for most of the time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{CollectionId, Instant};

/// Ten or twenty times what a handover takes.
const GAP: Duration = Duration::from_millis(500);

/// When each collection's next handover may begin. The balancer's moves all run on one worker.
#[derive(Default)]
pub(crate) struct Spacing(RefCell<BTreeMap<CollectionId, Instant>>);

impl Spacing {
    /// When the caller may ask for its turn.
    pub(crate) fn reserve(&self, collection: CollectionId, now: Instant) -> Instant {
        let mut free_from = self.0.borrow_mut();
        free_from.retain(|_, from| now < *from);
        let from = free_from.entry(collection).or_insert(now);
        std::mem::replace(from, *from + GAP)
    }

    /// Another move of the collection would only wait, in a place that some other collection's could use.
    pub(crate) fn has_queue(&self, collection: CollectionId, now: Instant) -> bool {
        self.0.borrow().get(&collection).is_some_and(|&from| now + GAP < from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_handovers_of_one_collection_wait_for_each_other() {
        let (spacing, now) = (Spacing::default(), Instant::default());
        let times = [1, 1, 2, 1].map(|id| spacing.reserve(CollectionId(id), now));
        assert_eq!(times, [now, now + GAP, now, now + 2 * GAP]);
        assert!(spacing.has_queue(CollectionId(1), now) && !spacing.has_queue(CollectionId(2), now));
        assert_eq!(spacing.reserve(CollectionId(1), now + 4 * GAP), now + 4 * GAP);
    }
}
