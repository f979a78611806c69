//! A transaction's copies of the documents that it locked as it read them.
//!
//! Invariant: each copy is its document as the transaction would now read it. The read that brought it is checked
//! whenever the snapshot moves, and it is dropped when a group runs any statement that could have changed it. So an update
//! that the router works out from a copy has a true answer, even if the lock has been lost and it can never commit.

use std::time::Duration;

use waybill_catalog::Route;
use waybill_protocol::{
    CollectionId, CollectionRef, DeferredWrite, Document, GroupId, Instant, Locked, LockedDocument, Pin, Rule,
};

/// Half of the time for which a group keeps a reader's lock. After that, only the group can say if there is a conflict.
const TRUSTED_FOR: Duration = Duration::from_millis(50);
const COPIES_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Copies(Vec<DocumentCopy>);

pub(crate) struct DocumentCopy {
    collection: CollectionRef,
    pub(crate) group: GroupId,
    pub(crate) key: Pin,
    pub(crate) body: Document,
    locked_at: Instant,
    /// It has been updated here, and its group has not been sent the result.
    is_deferred: bool,
    /// As in `DeferredWrite`.
    is_replacement: bool,
}

impl Copies {
    /// The group has been sent all of its deferred writes.
    pub(crate) fn keep(
        &mut self,
        collection: CollectionRef,
        group: GroupId,
        locked: Vec<LockedDocument>,
        now: Instant,
    ) {
        for LockedDocument { key, body } in locked {
            self.0.retain(|copy| (copy.group, &copy.key) != (group, &key));
            if self.0.len() < COPIES_MAX && self.has_room_for(&body) {
                self.0.push(DocumentCopy {
                    collection,
                    group,
                    key,
                    body,
                    locked_at: now,
                    is_deferred: false,
                    is_replacement: false,
                });
            }
        }
    }

    pub(crate) fn contains(&self, group: GroupId, key: &Pin) -> bool {
        self.0.iter().any(|copy| (copy.group, &copy.key) == (group, key))
    }

    /// A copy with a deferred write is kept.
    pub(super) fn forget(&mut self, group: GroupId, key: &Pin) {
        self.0.retain(|copy| copy.is_deferred || (copy.group, &copy.key) != (group, key));
    }

    pub(crate) fn has_room_for(&self, document: &[u8]) -> bool {
        self.0.iter().map(|copy| copy.body.len()).sum::<usize>() + document.len() <= 2 * Locked::BYTES_MAX
    }

    /// Those that an update may be worked out from, each with its place for `update`.
    pub(crate) fn usable(&self, route: &Route, now: Instant) -> impl Iterator<Item = (usize, &DocumentCopy)> {
        let is_usable = move |copy: &DocumentCopy| {
            copy.collection == route.reference(copy.group) && now - copy.locked_at < TRUSTED_FOR
        };
        self.0.iter().enumerate().filter(move |(_, copy)| is_usable(copy))
    }

    pub(crate) fn update(&mut self, place: usize, body: Document, is_replacement: bool) -> &DocumentCopy {
        let copy = &mut self.0[place];
        (copy.body, copy.is_deferred) = (body, true);
        copy.is_replacement |= is_replacement;
        copy
    }

    pub(crate) fn has_deferred(&self) -> bool {
        self.0.iter().any(|copy| copy.is_deferred) && Rule::ReadDeferred.holds()
    }

    pub(crate) fn has_deferred_in(&self, collection: CollectionId, group: GroupId) -> bool {
        self.0.iter().any(|copy| copy.is_deferred && (copy.collection.id, copy.group) == (collection, group))
    }

    pub(super) fn deferred(&self, group: GroupId) -> Vec<DeferredWrite> {
        let deferred = self.0.iter().filter(|copy| copy.is_deferred && copy.group == group);
        let write = |copy: &DocumentCopy| DeferredWrite {
            collection: copy.collection,
            key: copy.key.clone(),
            document: copy.body.clone(),
            is_replacement: copy.is_replacement,
        };
        deferred.map(write).collect()
    }

    /// The group has run its deferred writes, and then statements that may have `changed` a collection.
    pub(crate) fn note_written(&mut self, group: GroupId, changed: Option<CollectionId>) {
        self.0.iter_mut().filter(|copy| copy.group == group).for_each(|copy| copy.is_deferred = false);
        if Rule::DropStaleCopies.holds() {
            self.0.retain(|copy| copy.group != group || Some(copy.collection.id) != changed);
        }
    }
}
