//! Rows that this primary has written, and that a majority or its own store may not hold yet.
//!
//! Invariant: the store plus the overlay is the state that the log will have if all of it commits. Requests read that
//! state, so writes to one document need not wait for each other's replication. The price is that a reply must wait
//! for the entries that it saw; `View` notes them.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use waybill_protocol::encode_into;
use waybill_storage::{Batch, Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::log::size_changes::SizeChanges;
use crate::log::staged::{Row, RowValue, StagedRows};
use crate::log::view_rows::{Values, ViewRows};

/// Counts the log entries of one term's primary, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryNumber(pub u64);

impl EntryNumber {
    /// Nothing to wait for.
    pub(crate) const NONE: EntryNumber = EntryNumber(0);
}

/// An entry is closed at the first boundary between operations after this size.
const ENTRY_BYTES: usize = 1 << 20;
const SCRATCH_BYTES_MAX: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Overlay {
    rows: Arc<StagedRows>,
    /// Oldest first, numbered from `applied + 1`.
    unapplied: VecDeque<Entry>,
    applied: EntryNumber,
    bytes: usize,
    /// The latest entry that the request on the primary's thread has seen. Work elsewhere has its own.
    seen: Cell<EntryNumber>,
    /// Records are encoded here.
    scratch: Vec<u8>,
}

/// Whether a reply that shows a row must wait for the row's entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Secrecy {
    UntilCommitted,
    /// The row carries out a decision that stands even if this entry is lost: a successor would write it again.
    Decided,
}

#[derive(Default)]
struct Entry {
    /// Absent once it has been handed to the log.
    batch: Option<Batch>,
    closed: bool,
    sizes: SizeChanges,
    bytes: usize,
}

impl Overlay {
    pub(crate) fn put(&mut self, table: Table, key: &[u8], value: Bytes, secrecy: Secrecy) {
        self.append(Mutation::Put { table, key, value: &value });
        self.remember(table, key, Some(RowValue::Shared(value)), secrecy);
    }

    /// For a value that nothing else will share.
    pub(crate) fn put_copy(&mut self, table: Table, key: &[u8], value: &[u8], secrecy: Secrecy) {
        self.append(Mutation::Put { table, key, value });
        self.remember(table, key, Some(RowValue::copy_of(value)), secrecy);
    }

    pub(crate) fn put_record(&mut self, key: &[u8], record: &impl Serialize) {
        self.with_encoded(record, |this, value| this.put_copy(Table::Records, key, value, Secrecy::UntilCommitted));
    }

    pub(crate) fn delete_record(&mut self, key: &[u8]) {
        self.append(Mutation::Delete { table: Table::Records, key });
        self.remember(Table::Records, key, None, Secrecy::UntilCommitted);
    }

    fn with_encoded(&mut self, record: &impl Serialize, work: impl FnOnce(&mut Self, &[u8])) {
        let mut value = std::mem::take(&mut self.scratch);
        encode_into(record, &mut value);
        work(self, &value);
        if value.capacity() <= SCRATCH_BYTES_MAX {
            value.clear();
            self.scratch = value;
        }
    }

    /// Logs a change that views will not show, to rows that this primary does not read until it is applied.
    pub(crate) fn append(&mut self, mutation: Mutation<'_>) {
        let entry = self.open_entry();
        let batch = entry.batch.get_or_insert_default();
        batch.push(mutation);
        let grown = batch.size_bytes() - entry.bytes;
        entry.bytes += grown;
        self.bytes += grown;
    }

    pub(crate) fn append_record(&mut self, key: &[u8], record: &impl Serialize) {
        self.with_encoded(record, |this, value| this.append(Mutation::Put { table: Table::Records, key, value }));
    }

    /// Logged at the end of the entry that is being filled.
    pub(crate) fn size_changes(&mut self) -> &mut SizeChanges {
        let entry = self.open_entry();
        entry.batch.get_or_insert_default();
        &mut entry.sizes
    }

    /// Shows a row that is in the log already.
    pub(crate) fn replay(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        self.remember(table, key, value.map(RowValue::copy_of), Secrecy::Decided);
    }

    pub(crate) fn count_operation(&mut self) {
        self.open_entry().batch.get_or_insert_default().count_operation();
    }

    /// Says that what is staged so far stands on its own, so that an entry may end here.
    pub(crate) fn mark_boundary(&mut self) {
        if let Some(entry) = self.unapplied.back_mut() {
            entry.closed |= entry.bytes >= ENTRY_BYTES;
        }
    }

    fn open_entry(&mut self) -> &mut Entry {
        if self.unapplied.back().is_none_or(|entry| entry.closed) {
            self.unapplied.push_back(Entry::default());
        }
        self.unapplied.back_mut().expect("just ensured")
    }

    fn remember(&mut self, table: Table, key: &[u8], value: Option<RowValue>, secrecy: Secrecy) {
        self.open_entry();
        let written_in = self.latest();
        self.rows.insert(table, key, Row { value, written_in, secrecy });
    }

    /// The entry that holds the last thing staged.
    pub(crate) fn latest(&self) -> EntryNumber {
        EntryNumber(self.applied.0 + self.unapplied.len() as u64)
    }

    pub(crate) fn applied(&self) -> EntryNumber {
        self.applied
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The oldest entry that has not been handed to the log.
    pub(crate) fn next_to_take(&self) -> Option<EntryNumber> {
        let taken = self.unapplied.partition_point(|entry| entry.batch.is_none());
        (taken < self.unapplied.len()).then_some(EntryNumber(self.applied.0 + 1 + taken as u64))
    }

    pub(crate) fn take_entry(&mut self) -> Option<(EntryNumber, Bytes)> {
        let number = self.next_to_take()?;
        let entry = &mut self.unapplied[(number.0 - self.applied.0 - 1) as usize];
        entry.closed = true;
        let mut batch = entry.batch.take()?;
        std::mem::take(&mut entry.sizes).append_to(&mut batch);
        Some((number, batch.into_entry()))
    }

    pub(crate) fn handle_applied(&mut self, through: EntryNumber) {
        let count = through.0.saturating_sub(self.applied.0) as usize;
        for entry in self.unapplied.drain(..count) {
            assert!(entry.batch.is_none(), "entry {through:?} was applied before it was taken");
            self.bytes -= entry.bytes;
        }
        self.rows.remove_through(through);
        self.applied = self.applied.max(through);
    }

    pub(crate) fn note_seen(&self, entry: EntryNumber) {
        self.seen.set(self.seen.get().max(entry));
    }

    pub(crate) fn seen(&self) -> EntryNumber {
        self.seen.get()
    }

    pub(crate) fn take_seen(&self) -> EntryNumber {
        self.seen.take()
    }

    pub(crate) fn staged(&self) -> &Arc<StagedRows> {
        &self.rows
    }

    pub(crate) fn view<'a>(&'a self, store: &'a dyn Store) -> View<'a> {
        View::new(store, &self.rows, &self.seen)
    }
}

/// The store with the overlay on top.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    store: &'a dyn Store,
    staged: &'a StagedRows,
    seen: &'a Cell<EntryNumber>,
}

impl<'a> View<'a> {
    /// `seen` is raised to the latest entry that a reply would show.
    pub(crate) fn new(store: &'a dyn Store, staged: &'a StagedRows, seen: &'a Cell<EntryNumber>) -> Self {
        Self { store, staged, seen }
    }

    pub(crate) fn record<T: DeserializeOwned>(self, key: &[u8]) -> Result<Option<T>, StoreError> {
        match self.staged.get(Table::Records, key) {
            Some(row) => {
                self.note_seen(row.reveal_after());
                row.value.as_deref().map(decode_row).transpose()
            }
            None => self.store.get(Table::Records, key)?.as_deref().map(decode_row).transpose(),
        }
    }

    /// The caller must `note_seen` the rows that bear on its answer.
    pub(crate) fn scan(self, scan: Scan<'_>) -> ViewRows<'a> {
        self.scan_with(scan, Values::All)
    }

    pub(crate) fn scan_with(self, scan: Scan<'_>, values: Values) -> ViewRows<'a> {
        ViewRows::open(self.store, self.staged, scan, values)
    }

    pub(crate) fn estimate_bytes(self, scan: Scan<'_>) -> Result<u64, StoreError> {
        self.store.estimate_bytes(scan)
    }

    pub(crate) fn stores_at_least(self, scan: Scan<'_>, rows: u32) -> Result<bool, StoreError> {
        self.store.holds_at_least(scan, rows)
    }

    pub(crate) fn staged(self) -> &'a StagedRows {
        self.staged
    }

    pub(crate) fn note_seen(self, entry: EntryNumber) {
        self.seen.set(self.seen.get().max(entry));
    }
}
