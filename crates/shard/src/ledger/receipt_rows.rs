//! The receipts of a long batch, which are stored in a row for each of its slices.
//!
//! Only the span of each row's statements stays in memory, and a request reads the rows that it names. Whole batches
//! would push each other out of any cache, and then the smallest repeat would have 100,000 receipts read again.

use std::cell::{Cell, Ref, RefCell};

use waybill_protocol::{SessionId, StatementResult};
use waybill_storage::StoreError;

use crate::base::halt::damaged;
use crate::base::keys;
use crate::env::budget::KEYS_PER_ROW;
use crate::ledger::receipts::{ReceiptBytes, Receipts, any_applied, first_from, results};
use crate::log::overlay::View;

#[derive(Default)]
pub(super) struct ReceiptRows {
    /// A batch that is stored once and in order makes one run.
    runs: Vec<Run>,
    bytes: ReceiptBytes,
    any_applied: bool,
    /// Of the reading since `release`, in rows.
    cost: Cell<usize>,
}

/// Rows whose spans rise and do not overlap.
#[derive(Default)]
struct Run {
    spans: Vec<Span>,
    /// The row that was read last, since the next statement is usually in it too.
    open: RefCell<Option<(u32, Receipts)>>,
}

#[derive(Clone, Copy)]
struct Span {
    first: u32,
    last: u32,
    row: u32,
}

impl ReceiptRows {
    /// Adds to `cost` also if it fails, as it does at a row that must come from the disk.
    pub(super) fn load(view: View<'_>, id: SessionId, rows: u32, cost: &mut usize) -> Result<Self, StoreError> {
        let mut loaded = Self::default();
        let read = (0..rows).try_for_each(|row| loaded.read(view, id, row).map(|receipts| loaded.note(row, &receipts)));
        *cost += loaded.release();
        read.map(|()| loaded)
    }

    /// For a row that is stored, or has just been staged. The receipts are in order.
    pub(super) fn note(&mut self, row: u32, receipts: &Receipts) {
        let (Some(&(first, _)), Some(&(last, _))) = (receipts.first(), receipts.last()) else { return };
        self.bytes = self.bytes.and(results(receipts));
        self.any_applied |= any_applied(receipts);
        let span = Span { first, last, row };
        match self.runs.iter_mut().find(|run| run.spans.last().is_some_and(|end| end.last < first)) {
            Some(run) => run.spans.push(span),
            None => self.runs.push(Run { spans: vec![span], ..Run::default() }),
        }
    }

    /// The receipt of the lowest statement that has one, from `first` through `last`. A later row's replaces an earlier's.
    pub(super) fn first_among(
        &self,
        view: View<'_>,
        id: SessionId,
        first: u32,
        mut last: u32,
    ) -> Result<Option<(u32, StatementResult)>, StoreError> {
        self.cost.update(|cost| cost + self.runs.len() / KEYS_PER_ROW);
        let (mut best, mut best_row) = (None, 0);
        for run in &self.runs {
            let span = run.spans.get(run.spans.partition_point(|span| span.last < first));
            let Some(&Span { row, .. }) = span.filter(|span| span.first <= last) else { continue };
            if let Some(receipt) = first_from(&*self.open(view, id, run, row)?, first)
                && (receipt.0 < last || receipt.0 == last && row >= best_row)
            {
                (last, best_row, best) = (receipt.0, row, Some(receipt.clone()));
            }
        }
        Ok(best)
    }

    /// Of the stored receipts.
    pub(super) fn bytes(&self) -> ReceiptBytes {
        self.bytes
    }

    pub(super) fn any_applied(&self) -> bool {
        self.any_applied
    }

    /// Once it has been released.
    pub(super) fn memory_bytes(&self) -> usize {
        self.runs.iter().map(|run| size_of::<Run>() + run.spans.capacity() * size_of::<Span>()).sum()
    }

    /// Lets go of the rows that have been read, and returns what they cost.
    pub(super) fn release(&mut self) -> usize {
        self.runs.iter_mut().for_each(|run| *run.open.get_mut() = None);
        self.take_cost()
    }

    pub(super) fn take_cost(&self) -> usize {
        self.cost.take()
    }

    fn open<'a>(&self, view: View<'_>, id: SessionId, run: &'a Run, row: u32) -> Result<Ref<'a, Receipts>, StoreError> {
        if run.open.borrow().as_ref().is_none_or(|&(open, _)| open != row) {
            run.open.replace(Some((row, self.read(view, id, row)?)));
        }
        Ok(Ref::map(run.open.borrow(), |open| &open.as_ref().expect("it has just been read").1))
    }

    fn read(&self, view: View<'_>, id: SessionId, row: u32) -> Result<Receipts, StoreError> {
        let stored = view.record(&keys::receipts(id, row))?;
        let mut receipts: Receipts = stored.ok_or_else(|| damaged("a session's receipts"))?;
        receipts.sort_by_key(|&(statement, _)| statement);
        self.cost.update(|cost| cost + 1 + ReceiptBytes::cost_of_reading(&receipts));
        Ok(receipts)
    }
}
