//! Scanning an index.

use waybill_protocol::Timestamp;
use waybill_storage::{IndexEntry, Scan, StoreError, Table};

use crate::base::halt::damaged;
use crate::base::keys::EntryKey;
use crate::log::dead_runs::LeapingRows;
use crate::log::overlay::View;

/// The entries in a range of keys, except for runs of them that are known to be dead.
pub(crate) struct EntryScan<'a> {
    view: View<'a>,
    time: Timestamp,
    rows: LeapingRows<'a>,
}

/// Whether an entry's document has its key at the scan's time.
#[derive(Clone, Copy)]
pub(crate) enum Standing {
    LiveSince(Timestamp),
    DeadSince(Timestamp),
    /// Only the document can tell.
    Unsure,
}

impl<'a> EntryScan<'a> {
    /// `rows_max` is the most that the caller will take.
    pub(crate) fn new(view: View<'a>, range: Scan<'_>, time: Timestamp, rows_max: u32) -> Self {
        debug_assert_eq!(range.table, Table::Indexes);
        let mut rows = LeapingRows::new(view, range, time);
        rows.set_rows_max(rows_max);
        Self { view, time, rows }
    }

    pub(crate) fn next(&mut self) -> Result<Option<(EntryKey, Standing)>, StoreError> {
        if !self.rows.advance()? {
            return Ok(None);
        }
        let row = self.rows.rows();
        let entry = EntryKey::from_row(row.key()).ok_or_else(|| damaged("an index entry's key"))?;
        let (standing, died) = match IndexEntry::decode(row.value()) {
            IndexEntry::DeadSince(since) if since <= self.time => {
                (Standing::DeadSince(since), Some((since, row.reveal_after())))
            }
            IndexEntry::LiveSince(since) if since <= self.time => (Standing::LiveSince(since), None),
            _ => (Standing::Unsure, None),
        };
        if !matches!(standing, Standing::Unsure) {
            self.view.note_seen(row.reveal_after());
        }
        self.rows.pass(entry.bytes(), died);
        Ok(Some((entry, standing)))
    }

    /// Passes the entries before this edge.
    pub(crate) fn seek(&mut self, edge: &[u8]) {
        self.rows.seek(edge);
    }

    pub(crate) fn leapt_dead_by(&self) -> Timestamp {
        self.rows.leapt_dead_by()
    }
}
