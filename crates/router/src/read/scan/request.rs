//! Asking for a page: how large it is, whose memory holds it, and whether a secondary reads it.

use waybill_protocol::{BackupRead, Document, GroupId, Page, Query, Read, ReadIndex, ReadTime, Yield};

use super::stranded::Asks;
use super::{Fetched, PAGE_DOCUMENTS, Scan};
use crate::error::{Cause, Fault};
use crate::operation::{Loan, Operation};
use crate::runtime::try_join_all;

/// A page has more documents if they are small.
const PAGE_BYTES_MIN: usize = 256 << 10;
const FILTER_BYTES_PER_DOCUMENT: usize = 64;

impl Scan {
    pub(super) async fn read_each(
        &self,
        operation: &Operation,
        places: &[usize],
        time: ReadTime,
    ) -> Result<Vec<Fetched>, Fault> {
        let asks = Asks::default();
        let read = || try_join_all(places.iter().map(|&place| self.read_on_loan(operation, place, time, &asks)));
        self.outlast_outages(operation, places, time, &asks, read).await
    }

    pub(super) async fn read(&self, operation: &Operation, place: usize, time: ReadTime) -> Result<Fetched, Fault> {
        let asks = Asks::default();
        let read = || self.read_on_loan(operation, place, time, &asks);
        self.outlast_outages(operation, &[place], time, &asks, read).await
    }

    /// Most first pages are small, so none is paid for in advance. One that proves too large for the memory that is free
    /// is dropped, and read again when there is room.
    async fn read_on_loan(
        &self,
        operation: &Operation,
        place: usize,
        time: ReadTime,
        asks: &Asks,
    ) -> Result<Fetched, Fault> {
        // A write keeps its IDs while it waits for locks, so a lock's holder must not come to wait for their memory.
        let borrower = || operation.borrower().filter(|_| !self.plan.yields.is_ids());
        let (mut loan, mut bytes) = (Loan::default(), self.streams[place].page_bytes);
        loop {
            if !loan.covers(bytes)
                && let Some(borrower) = borrower()
            {
                // With a margin, or every page that is a little larger than the last would be read twice.
                Box::pin(borrower.grow(&mut loan, bytes + bytes / 8, &operation.worker)).await;
            }
            asks.begin(place, operation.worker.now().instant);
            let page = self.ask(operation, place, time).await?;
            asks.end(place);
            bytes = page.documents.iter().map(Document::len).sum();
            if loan.covers(bytes) || borrower().is_none_or(|borrower| borrower.grow_now(&mut loan, bytes)) {
                return Ok(Fetched { page, bytes, loan, is_current: false });
            }
        }
    }

    pub(super) async fn ask(&self, operation: &Operation, place: usize, time: ReadTime) -> Result<Page, Fault> {
        let stream = &self.streams[place];
        let page_documents_max = match (&self.plan.yields, &stream.resume) {
            (Yield::Total, _) if self.plan.first_page < u32::MAX => {
                self.plan.first_page.saturating_sub(stream.matched as u32)
            }
            (Yield::Count | Yield::Total | Yield::Partial(_) | Yield::Distinct { .. }, _) => u32::MAX,
            (_, None) => self.plan.first_page.max(1),
            // Each page sends, parses and plans the filter again, which must not outweigh its documents.
            (_, Some(_)) => {
                let to_outweigh = (self.plan.query.filter.len() / FILTER_BYTES_PER_DOCUMENT) as u32;
                let to_fill = PAGE_BYTES_MIN.checked_div(stream.document_bytes).unwrap_or(0) as u32;
                self.plan.first_page.max(PAGE_DOCUMENTS).max(to_outweigh).max(to_fill)
            }
        };
        let read = Read {
            collection: self.route.reference(stream.group),
            query: Query {
                filter: stream.filter.as_ref().unwrap_or(&self.plan.query.filter).clone(),
                ..self.plan.query.clone()
            },
            time,
            transaction: operation.transaction().and_then(|transaction| transaction.writes_at(stream.group)),
            yields: self.plan.yields.clone(),
            limit: stream.limit,
            trimmed_limit: stream.trimmed_limit,
            page_documents_max,
            may_split: true,
            may_use_backups: self.may_use_backups,
            reader_confirms: false,
            resume: stream.resume.clone(),
        };
        if let Some(read_index) = &stream.read_index
            && let Some(page) = Box::pin(self.ask_secondary(operation, stream.group, &read, **read_index)).await?
        {
            return Ok(page);
        }
        operation.ask_read(&self.route, stream.group, read).await
    }

    async fn ask_secondary(
        &self,
        operation: &Operation,
        group: GroupId,
        read: &Read,
        read_index: ReadIndex,
    ) -> Result<Option<Page>, Cause> {
        let page =
            operation.ask_secondary_to_read(&self.route, group, BackupRead { read: read.clone(), read_index }).await?;
        let counters = operation.worker.process();
        if page.is_some() { &counters.backup_pages } else { &counters.backup_fallbacks }.increment();
        Ok(page.map(|page| Page { read_index: Some(read_index.into()), ..page }))
    }
}
