//! Which ranges a prepared transaction's pins keep from moving.
//!
//! A pin names a place, which may be empty or hold a document of any range. What it protects is the shard keys that its
//! read covered, and only the router knows those. They are not logged, so after an election a pin holds its whole
//! collection.

use waybill_protocol::{CollectionId, KeySpan, Prepare};

use crate::base::keys::DocumentKey;
use crate::base::wait::LockKey;

pub(crate) struct PinnedKeys {
    covered: Vec<(CollectionId, KeySpan)>,
    /// The locks that it has for its pins alone.
    locks: Vec<LockKey>,
}

impl PinnedKeys {
    /// `None` unless the prepare says what each of its pins covers.
    pub(crate) fn of(prepare: &Prepare, locks: &[LockKey]) -> Option<Box<Self>> {
        let is_complete = !prepare.pins.is_empty() && prepare.pinned_keys.len() == prepare.pins.len();
        is_complete.then(|| Box::new(Self { covered: prepare.pinned_keys.clone(), locks: locks.to_vec() }))
    }

    pub(crate) fn meet(&self, collection: CollectionId, keys: &KeySpan) -> bool {
        self.covered.iter().any(|(id, covered)| *id == collection && covered.meets(keys))
    }

    /// Whether the lock on this place stands for nothing more than those keys.
    pub(crate) fn account_for(&self, place: &DocumentKey) -> bool {
        self.locks.iter().any(|lock| matches!(lock, LockKey::Document(key) if key == place))
    }
}
