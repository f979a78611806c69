//! How much work is done before the thread is given back.
//!
//! A node has one thread, and its secondaries elect another primary if that stays busy for a second. So work is counted,
//! in rows or what takes about as long. A request gets a *time slice* of `rows_per_turn` rows. After half a slice's
//! worth in all, further reads and writes join a backlog until the node has seen to its sockets and its log.

use waybill_document::WorkMeter;
use waybill_protocol::CollectionId;

use crate::admission::{Background, StoreLag};
use crate::base::halt::Result;
use crate::env::Env;

pub(crate) const ROWS_PER_STATEMENT: usize = 8;
/// Listing this many of a document's index keys, or passing this many dead entries, takes about as long as examining a
/// row.
pub(crate) const KEYS_PER_ROW: usize = 16;
/// What one step of a migration, or of a new primary's start, may ask of the query engine before it gives way.
pub(crate) const STEP_WORK_MAX: usize = 20_000_000;
/// Of a transaction's size, as it is prepared.
pub(crate) const TRANSACTION_BYTES_PER_ROW: usize = 1 << 10;
/// As they are released.
pub(crate) const LOCKS_PER_ROW: usize = 4;
/// About a tenth of a second. After it, even work that others are waiting for gives way.
const SLICES_WITHOUT_BREAK_MAX: usize = 16;
pub(crate) const BYTES_PER_ROW: usize = 8 << 10;

/// What a large document costs beyond a small one.
pub(crate) fn rows_in(bytes: usize) -> usize {
    bytes / BYTES_PER_ROW
}

impl Env {
    pub(crate) fn has_used_slice(&self, spent_before: usize) -> bool {
        self.spent - spent_before >= self.admission.slices().rows(self.now.instant) as usize
    }

    /// Runs `work`, and sees that all it asks of the query engine is charged, even if it fails.
    pub(crate) fn metered<T>(&mut self, work: impl FnOnce(&mut Self, &WorkMeter) -> T) -> T {
        let (meter, spent_before) = (WorkMeter::start(), self.spent);
        let outcome = work(self, &meter);
        assert!(
            self.spent >= spent_before,
            "the count of work fell from {spent_before} to {} with no break",
            self.spent
        );
        self.charge_at_least(spent_before, rows_in(meter.read()));
        outcome
    }

    pub(crate) fn break_is_due(&self) -> bool {
        self.spent > self.config.rows_per_turn as usize / 2
    }

    pub(crate) fn break_is_overdue(&self) -> bool {
        !self.fits_between_breaks(self.spent)
    }

    pub(crate) fn fits_between_breaks(&self, rows: usize) -> bool {
        rows <= SLICES_WITHOUT_BREAK_MAX * self.config.rows_per_turn as usize
    }

    pub(crate) fn charge(&mut self, rows: usize) {
        self.spent += rows;
    }

    /// Sees that what has been done since `spent_before` counts for this much at least.
    pub(crate) fn charge_at_least(&mut self, spent_before: usize, rows: usize) {
        self.spent = self.spent.max(spent_before + rows);
    }

    /// The node has seen to its sockets and its log.
    pub(crate) fn note_break(&mut self) {
        (self.spent, self.spent_earlier) = (0, 0);
    }

    pub(crate) fn note_end_of_turn(&mut self) {
        self.spent_earlier = self.spent;
    }

    /// Whether what has arrived in this turn has by itself made a break overdue.
    pub(crate) fn turn_is_full(&self) -> bool {
        !self.fits_between_breaks(self.spent - self.spent_earlier)
    }

    /// How many rows a slice that starts now may examine.
    pub(crate) fn slice_rows(&self) -> u32 {
        self.admission.slices().rows(self.now.instant)
    }

    pub(crate) fn first_page_rows(&self) -> u32 {
        self.admission.slices().first_page_rows(self.now.instant)
    }

    /// For a request that needed only one slice.
    pub(crate) fn note_live(&mut self) {
        self.admission.slices_mut().note_live(self.now.instant);
    }

    /// How many of those there have been since it was last asked.
    pub(crate) fn take_live_requests(&mut self) -> u32 {
        self.admission.slices_mut().take_live_requests()
    }

    /// For a slice that left work undone.
    pub(crate) fn note_long(&mut self, rows: usize) {
        self.admission.slices_mut().note_long(self.now.instant, rows);
    }

    /// Asked before each slice, of work that has examined `rows_so_far`.
    pub(crate) fn check_rested(&self, rows_so_far: usize) -> Result<()> {
        self.admission.slices().check_rested(self.now.instant, rows_so_far)
    }

    /// If it does, the caller takes one step.
    pub(crate) fn admits_step(&mut self, work: Background, lag: StoreLag) -> bool {
        !self.disk_full && self.admission.admits_step(work, lag, self.now.instant)
    }

    /// For one slice of a write outside a transaction.
    pub(crate) fn note_logged(&mut self, collection: CollectionId, bytes: usize) {
        self.admission.note_logged(collection, bytes, self.now.instant);
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.admission.slices().rows(self.now.instant) < self.config.rows_per_turn
    }
}
