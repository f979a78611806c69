//! The capped collections in which an insert has yet to make all of its room.
//!
//! Invariant: a collection is listed in the log entry that stores the insert. So its evictions go on if that request ends, or its primary does.

use std::collections::BTreeSet;

use waybill_protocol::{CollectionId, Instant};
use waybill_storage::{Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys;
use crate::log::Log;

pub(crate) struct Overfull {
    ids: BTreeSet<CollectionId>,
    due: Instant,
}

impl Overfull {
    pub(super) fn load(store: &dyn Store, now: Instant) -> Result<Self, StoreError> {
        let ids = store.get(Table::Records, keys::OVERFULL)?.as_deref().map(decode_row).transpose()?;
        Ok(Self { ids: ids.unwrap_or_default(), due: now })
    }

    pub(crate) fn contains(&self, id: CollectionId) -> bool {
        self.ids.contains(&id)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Their evictions are left to their next inserts.
    pub(crate) fn clear(&mut self, log: &mut Log) {
        self.ids.clear();
        self.save(log);
    }

    pub(crate) fn add(&mut self, log: &mut Log, id: CollectionId) {
        if self.ids.insert(id) {
            self.save(log);
        }
    }

    pub(crate) fn remove(&mut self, log: &mut Log, id: CollectionId) {
        if self.ids.remove(&id) {
            self.save(log);
        }
    }

    fn save(&self, log: &mut Log) {
        log.put_record(keys::OVERFULL, &self.ids);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        (!self.ids.is_empty()).then_some(self.due)
    }

    /// Those whose next step is due. The step after that is due at `next`.
    pub(crate) fn take_due(&mut self, now: Instant, next: Instant) -> Vec<CollectionId> {
        if now < self.due {
            return Vec::new();
        }
        self.due = next;
        self.ids.iter().copied().collect()
    }
}
