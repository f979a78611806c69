//! A scan of the store with the overlay's rows on top.
//!
//! Invariant: it shows every row that was staged before it began, or a later value of that row. On a worker's thread
//! it may show later rows too.

use waybill_storage::{Rows, Scan, Store, StoreError, Table};

use crate::log::overlay::EntryNumber;
use crate::log::staged::{Row, RowKey, Sequence, StagedRows};

/// Most scans end within a few rows, and the longest copy holds up the primary's writes for some microseconds.
const COPIED_ROWS_MIN: usize = 8;
const COPIED_ROWS_MAX: usize = 128;

pub(crate) struct ViewRows<'a> {
    stored: Box<dyn Rows + 'a>,
    stored_is: Stored,
    /// Passed by the scans that `stored` has replaced.
    earlier_tombstones: u64,
    reopenings: u32,
    copied: std::vec::IntoIter<(RowKey, Row)>,
    uncopied: Option<Box<Uncopied<'a>>>,
    current_staged: Option<(RowKey, Row)>,
    reverse: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Values {
    All,
    /// As in `Store::scan_keys`.
    AtHand,
}

impl Values {
    fn scan<'a>(self, store: &'a dyn Store, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        if self == Self::All { store.scan(scan) } else { store.scan_keys(scan) }
    }
}

#[derive(PartialEq)]
enum Stored {
    Used,
    Waiting,
    Exhausted,
}

/// The part of the range that lies beyond the staged rows in hand.
struct Uncopied<'a> {
    store: &'a dyn Store,
    values: Values,
    staged: &'a StagedRows,
    table: Table,
    start: Vec<u8>,
    end: Vec<u8>,
    rows_max: usize,
    /// The scan of the store is sure to show the writes up to this one.
    applied: Sequence,
}

impl<'a> ViewRows<'a> {
    pub(super) fn open(store: &'a dyn Store, staged: &'a StagedRows, scan: Scan<'_>, values: Values) -> Self {
        let (Scan { table, start, end, reverse, .. }, rows_max) = (scan, COPIED_ROWS_MIN);
        let (copied, applied) = staged.copy(scan, rows_max);
        let uncopied = copied.get(rows_max - 1).map(|(last, _)| {
            let (start, end) = (start.to_vec(), end.to_vec());
            Box::new(Uncopied { store, values, staged, table, start, end, rows_max, applied }).beyond(last, reverse)
        });
        Self {
            stored: values.scan(store, scan),
            stored_is: Stored::Used,
            earlier_tombstones: 0,
            reopenings: 0,
            copied: copied.into_iter(),
            uncopied,
            current_staged: None,
            reverse,
        }
    }

    pub(crate) fn advance(&mut self) -> Result<bool, StoreError> {
        loop {
            if self.copied.len() == 0 {
                self.copy_more();
            }
            if self.stored_is == Stored::Used {
                self.stored_is = if self.stored.advance()? { Stored::Waiting } else { Stored::Exhausted };
            }
            let stored_key = (self.stored_is == Stored::Waiting).then(|| self.stored.key());
            let is_staged_first = self.copied.as_slice().first().is_some_and(|(key, _)| {
                stored_key.is_none_or(|stored| if self.reverse { key[..] >= *stored } else { key[..] <= *stored })
            });
            self.current_staged = if is_staged_first { self.copied.next() } else { None };
            let Some((key, row)) = &self.current_staged else {
                let found = stored_key.is_some();
                if found {
                    self.stored_is = Stored::Used;
                }
                return Ok(found);
            };
            if stored_key == Some(key) {
                self.stored_is = Stored::Used;
            }
            if row.value.is_some() {
                return Ok(true);
            }
        }
    }

    /// As `Rows::seek`.
    pub(crate) fn seek(&mut self, edge: &[u8]) -> bool {
        let passed = self.copied.as_slice().partition_point(|(key, _)| (key[..] < *edge) != self.reverse);
        let has_moved = (self.uncopied.is_none() || passed < self.copied.len()) && self.stored.seek(edge);
        if has_moved {
            self.copied.by_ref().take(passed).for_each(drop);
            self.stored_is = Stored::Used;
        }
        has_moved
    }

    /// The scan stands on the last row that was copied.
    fn copy_more(&mut self) {
        let Some(mut rest) = self.uncopied.take() else { return };
        let (start, end, reverse) = (&rest.start, &rest.end, self.reverse);
        let scan = Scan { table: rest.table, start, end, reverse, one_document: false };
        let rows_max = COPIED_ROWS_MAX.min(2 * rest.rows_max);
        let (copied, applied) = rest.staged.copy(scan, rows_max);
        // Rows have gone to the store since its scan was opened, and that would not show them.
        if applied != rest.applied {
            self.earlier_tombstones = self.tombstones_passed();
            self.reopenings += 1;
            (self.stored, self.stored_is) = (rest.values.scan(rest.store, scan), Stored::Used);
        }
        (rest.rows_max, rest.applied) = (rows_max, applied);
        self.uncopied = copied.get(rows_max - 1).map(|(last, _)| rest.beyond(last, reverse));
        self.copied = copied.into_iter();
    }

    pub(crate) fn key(&self) -> &[u8] {
        self.current_staged.as_ref().map_or_else(|| self.stored.key(), |(key, _)| key)
    }

    pub(crate) fn value(&self) -> &[u8] {
        self.current_staged.as_ref().and_then(|(_, row)| row.value.as_deref()).unwrap_or_else(|| self.stored.value())
    }

    pub(crate) fn tombstones_passed(&self) -> u64 {
        self.earlier_tombstones + self.stored.tombstones_passed()
    }

    /// How often it has gone on in a later state of the store.
    pub(crate) fn reopenings(&self) -> u32 {
        self.reopenings
    }

    pub(crate) fn reveal_after(&self) -> EntryNumber {
        self.current_staged.as_ref().map_or(EntryNumber::NONE, |(_, row)| row.reveal_after())
    }
}

impl Uncopied<'_> {
    fn beyond(mut self: Box<Self>, key: &[u8], reverse: bool) -> Box<Self> {
        if reverse {
            self.end = key.to_vec();
        } else {
            self.start = [key, &[0]].concat();
        }
        self
    }
}
