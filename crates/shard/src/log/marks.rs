//! Where the queues of rows begin.

use serde::{Deserialize, Serialize};
use waybill_protocol::Timestamp;
use waybill_storage::{Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys;
use crate::log::Log;

/// Where two queues of rows begin. Scans start here, above the deleted rows that the store has yet to compact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub(crate) prepared_from: Timestamp,
    pub(crate) deletions_from: Timestamp,
    /// See `SessionPage::complete_from`.
    pub(crate) sessions_complete_from: Timestamp,
}

impl Marks {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        store.get(Table::Records, keys::MARKS)?.as_deref().map_or_else(|| Ok(Self::default()), decode_row)
    }
}

impl Log {
    pub(crate) fn set_marks(&mut self, marks: Marks) {
        self.marks = marks;
        self.overlay.append_record(keys::MARKS, &self.marks);
    }
}
