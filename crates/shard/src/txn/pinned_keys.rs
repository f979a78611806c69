//! Which ranges a prepared transaction's pins keep from moving.
//!
//! A pin names a place, which may be empty or hold a document of any range. What it protects is the shard keys that its
//! read covered, and only the router knows those. Without them, as in a record from before format 31, a pin holds its whole
//! collection.

use serde::{Deserialize, Serialize};
use waybill_protocol::{CollectionId, KeySpan, Prepare};

use crate::base::keys::DocumentKey;
use crate::base::wait::LockKey;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PinnedKeys {
    covered: Vec<(CollectionId, KeySpan)>,
    /// Those that it has locked for its pins alone.
    places: Vec<DocumentKey>,
}

impl PinnedKeys {
    /// `None` unless the prepare says what each of its pins covers.
    pub(crate) fn of(prepare: &Prepare, locks: &[LockKey]) -> Option<Box<Self>> {
        let is_complete = !prepare.pins.is_empty() && prepare.pinned_keys.len() == prepare.pins.len();
        let places = locks.iter().filter_map(|lock| match lock {
            LockKey::Document(key) => Some(key.clone()),
            _ => None,
        });
        is_complete.then(|| Box::new(Self { covered: prepare.pinned_keys.clone(), places: places.collect() }))
    }

    pub(crate) fn meet(&self, collection: CollectionId, keys: &KeySpan) -> bool {
        self.covered.iter().any(|(id, covered)| *id == collection && covered.meets(keys))
    }

    /// Whether the lock on this place stands for nothing more than those keys.
    pub(crate) fn account_for(&self, place: &DocumentKey) -> bool {
        self.places.contains(place)
    }
}
