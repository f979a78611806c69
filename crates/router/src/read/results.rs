//! What a cursor hands out, one batch at a time: a scan's documents, a pipeline's, or a list.

use std::pin::pin;

use bson::RawDocumentBuf;
use waybill_catalog::Buckets;
use waybill_document::{DOCUMENT_BYTES_MAX, Filter, Projection, Reservation, Resources, trusted};
use waybill_protocol::Document;

use super::aggregate::Aggregation;
use super::buffer::Buffer;
use super::scan::{Next, Scan};
use super::tail::Tail;
use super::watch::ChangeStream;
use crate::error::{Cause, is_transient};
use crate::operation::Operation;
use crate::runtime::{Pacer, TimeLimit};

/// A document's type and index in the reply's array.
const ELEMENT_BYTES: usize = 10;
/// A batch borrows in steps of this, and is not cut short before it has filled one.
const LOAN_STEP_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Results {
    ready: Buffer,
    found: Found,
    /// Absent once it has finished.
    aggregation: Option<Box<Aggregation>>,
    pub(super) changes: Option<Box<ChangeStream>>,
    /// It sifts `found`, and renews it.
    pub(super) tail: Option<Box<Tail>>,
    /// It packs each of `found`.
    pub(super) buckets: Option<Box<Buckets>>,
    /// From when it is put aside until its next batch is done, since that may wait for memory with all that it holds.
    kept: Option<Reservation>,
    /// What reading ahead has met. It comes after all that was read before it.
    failure: Option<Cause>,
}

/// A scan's documents, skipped, limited and projected.
#[derive(Default)]
pub(super) struct Found {
    /// Absent once nothing more is wanted from the groups.
    pub(super) scan: Option<Scan>,
    pub(super) skip: u64,
    pub(super) limit: Option<u64>,
    /// Here rather than in the groups if it cannot run before the sort. With the bytes that the two take.
    pub(super) projection: Option<Box<(Projection, Filter, usize)>>,
    /// For a pipeline's scan, of which one command may have many.
    pub(super) pages: Option<Reservation>,
}

impl Results {
    pub(super) fn of_list(documents: impl Into<Buffer>) -> Self {
        Self { ready: documents.into(), ..Self::default() }
    }

    pub(super) fn of_scan(found: Found) -> Self {
        Self { found, ..Self::default() }
    }

    pub(super) fn of_tail(tail: Tail, found: Found) -> Self {
        Self { tail: Some(Box::new(tail)), ..Self::of_scan(found) }
    }

    pub(super) fn of_pipeline(aggregation: Aggregation) -> Self {
        Self { aggregation: Some(Box::new(aggregation)), ..Self::default() }
    }

    pub(super) fn of_changes(stream: ChangeStream) -> Self {
        Self { changes: Some(Box::new(stream)), ..Self::default() }
    }

    /// Whether a `getMore` waits for documents that have yet to be written.
    pub(super) fn awaits(&self) -> bool {
        self.changes.is_some() || self.tail.as_ref().is_some_and(|tail| tail.deadline.is_some())
    }

    /// For a change stream, whose latest batch is this.
    pub(super) fn resume_token(&self, batch: &[Document]) -> Option<Document> {
        let stream = self.changes.as_ref()?;
        if self.ready.is_empty() {
            return Some(shared(stream.resume_token().to_document()));
        }
        // The stream is past an event that did not fit.
        Some(shared(trusted(batch.last()?).get_document("_id").ok()?.to_owned()))
    }

    /// If it `may_end_early`, a large batch does so when memory is short.
    pub(super) async fn batch(
        &mut self,
        operation: &mut Operation,
        size: usize,
        may_end_early: bool,
    ) -> Result<Vec<Document>, Cause> {
        let (mut documents, mut bytes, mut pacer) = (Vec::new(), 0, operation.worker.pacer());
        while documents.len() < size {
            let next = match (self.ready.pop()?, &mut self.aggregation) {
                (Some(ready), _) => Some(ready),
                (None, Some(aggregation)) => Box::pin(aggregation.next(operation, &mut pacer)).await?,
                (None, None) if let Some(tail) = &mut self.tail => {
                    Box::pin(tail.next(&mut self.found, operation, &mut pacer, documents.is_empty())).await?
                }
                (None, None) => match &mut self.changes {
                    Some(stream) => Box::pin(stream.next(operation, &mut pacer, bytes)).await?,
                    None => self.found.next(operation, &mut pacer).await?.map(|found| match &mut self.buckets {
                        Some(buckets) => shared(buckets.pack(trusted(&found))),
                        None => found,
                    }),
                },
            };
            let Some(document) = next else {
                self.aggregation = None;
                self.failure.take_if(|_| documents.is_empty()).map_or(Ok(()), Err)?;
                break;
            };
            let with_it = bytes + document.len() + ELEMENT_BYTES;
            let is_full = with_it > DOCUMENT_BYTES_MAX && !documents.is_empty();
            if !is_full && (operation.batch_loan.covers(with_it) || operation.tenant.is_none()) {
                documents.push(document);
                bytes = with_it;
                continue;
            }
            self.ready.put_back(document);
            let may_stop = may_end_early && bytes >= LOAN_STEP_BYTES / 2;
            if is_full || !Box::pin(self.borrow(operation, with_it, may_stop)).await? {
                break;
            }
        }
        self.kept = None;
        Ok(documents)
    }

    /// Whether it may yet read `collection`. Its cursor is named for `own`.
    pub(super) fn has_more_to_read(&self, own: &str, collection: &str) -> bool {
        matches!(self.aggregation.as_deref(), Some(Aggregation::Running { reads, .. }) if reads.iter().any(|it| it == collection))
            || own == collection && self.found.scan.as_ref().is_some_and(|scan| !scan.is_exhausted())
    }

    /// Reads all the rest of a scan or a pipeline now. What memory cannot hold goes to the disk.
    pub(super) async fn read_to_end(&mut self, operation: &mut Operation, limit: &TimeLimit) -> Result<(), Cause> {
        let (share, mut pacer) = (operation.share(), operation.worker.pacer());
        let (mut rest, mut held, mut spill_at) = (Buffer::default(), share.reserve(), LOAN_STEP_BYTES);
        loop {
            let next = async {
                match (self.ready.pop()?, &mut self.aggregation) {
                    (Some(ready), _) => Ok(Some(ready)),
                    (None, Some(aggregation)) => aggregation.next(operation, &mut pacer).await,
                    (None, None) => self.found.next(operation, &mut pacer).await,
                }
            };
            let next = limit.clone().apply(pin!(next)).await;
            if next.as_ref().is_err_and(|cause| !is_transient(cause.code)) {
                self.failure = next.err();
                break;
            }
            let Some(document) = next? else { break };
            if !rest.is_spilled() {
                held.resize(held.bytes() + document.len() + size_of::<Document>())?;
            }
            // A slice would keep its whole page.
            rest.push(Document::copy_from_slice(&document))?;
            if held.bytes() > spill_at {
                rest.spill(&share);
                held.resize(rest.memory_bytes())?;
                spill_at = spill_at.saturating_mul(2);
            }
        }
        (self.ready, self.aggregation, self.found, self.kept) = (rest, None, Found::default(), None);
        Ok(())
    }

    /// Makes room for a batch of `bytes`, unless memory is short and the batch `may_stop`.
    async fn borrow(&mut self, operation: &mut Operation, bytes: usize, may_stop: bool) -> Result<bool, Cause> {
        let borrower = operation.borrower().expect("only a tenant's batch borrows").clone();
        let bytes = loan_for(bytes);
        if may_stop {
            return Ok(borrower.try_grow(&mut operation.batch_loan, bytes));
        }
        if !borrower.grow_now(&mut operation.batch_loan, bytes) {
            // The next document may be large, and may have been made here or read from the disk, so no page counts it.
            let share = operation.share();
            if share.is_tight(self.ready.memory_bytes()) {
                self.ready.spill(&share);
            }
            let mut waiting = share.reserve();
            waiting.resize(self.ready.memory_bytes())?;
            // The commands ahead may need the memory that its pages took while there was plenty.
            let (loan, worker) = (&mut operation.batch_loan, &operation.worker);
            if !borrower.grow_unless(loan, bytes, worker, || share.is_tight(0)).await {
                self.spill(&share)?;
                waiting.resize(self.ready.memory_bytes())?;
                borrower.grow(loan, bytes, worker).await;
            }
        }
        Ok(true)
    }

    /// Counts what it holds while its client is away.
    pub(super) fn put_aside(&mut self, share: &Resources) -> Result<(), Cause> {
        self.changes.iter_mut().for_each(|stream| stream.put_aside());
        if share.is_tight(self.bytes()) {
            self.spill(share)?;
        }
        self.kept = Some(share.reserve_idle(self.bytes())?);
        Ok(())
    }

    fn spill(&mut self, resources: &Resources) -> Result<(), Cause> {
        if let Some(later) = self.changes.as_mut().map(|stream| stream.shed()).filter(|later| !later.is_empty()) {
            let earlier: Vec<_> = std::iter::from_fn(|| self.ready.pop().transpose()).collect::<Result<_, _>>()?;
            self.ready = [earlier, later].concat().into();
        }
        self.ready.spill(resources);
        let found = self.aggregation.as_deref_mut().and_then(Aggregation::found).unwrap_or(&mut self.found);
        found.scan.iter_mut().for_each(|scan| scan.spill(resources));
        shrink(&mut found.pages, found.scan.as_ref().map_or(0, Scan::bytes))?;
        let bytes = self.bytes();
        shrink(&mut self.kept, bytes)
    }

    pub(super) fn is_exhausted(&self) -> bool {
        if let Some(tail) = &self.tail {
            return self.ready.is_empty() && tail.has_ended();
        }
        self.ready.is_empty()
            && self.aggregation.is_none()
            && self.failure.is_none()
            && self.changes.as_ref().is_none_or(|stream| stream.has_ended())
            && self.found.scan.as_ref().is_none_or(Scan::is_exhausted)
    }

    /// All that it holds which is not counted already, as a pipeline's and a sort's memory are.
    fn bytes(&self) -> usize {
        let parsed = self.found.projection.as_deref().map_or(0, |(.., bytes)| *bytes);
        let changes = self.changes.as_ref().map_or(0, |stream| stream.bytes());
        size_of::<Self>()
            + parsed
            + changes
            + self.tail.as_ref().map_or(0, |tail| tail.bytes())
            + self.ready.memory_bytes()
            + self.found.scan.as_ref().map_or(0, Scan::bytes)
    }
}

impl Found {
    pub(super) async fn next(&mut self, operation: &Operation, pacer: &mut Pacer) -> Result<Option<Document>, Cause> {
        while let Some(scan) = &mut self.scan {
            if pacer.is_due() {
                pacer.pause().await;
            }
            match scan.pop()? {
                Next::Document(..) if self.skip > 0 => self.skip -= 1,
                Next::Document(_, document) => return self.shape(document).map(Some),
                Next::NeedsPages => {
                    // The fetch may wait long, and the pages before it have been used up.
                    shrink(&mut self.pages, scan.bytes())?;
                    Box::pin(scan.fetch(operation)).await?;
                    if self.pages.take().is_some() {
                        self.count_pages(&operation.resources())?;
                    }
                }
                Next::End => (self.scan, self.pages) = (None, None),
            }
        }
        Ok(None)
    }

    /// A join's or a union's pages cannot be reached later, so if memory is tight they go to the disk now.
    pub(super) fn count_pages(&mut self, resources: &Resources) -> Result<(), Cause> {
        if let Some(scan) = self.scan.as_mut().filter(|scan| resources.is_tight(scan.bytes())) {
            scan.spill(resources);
        }
        self.pages.insert(resources.reserve()).resize(self.scan.as_ref().map_or(0, Scan::bytes))
    }

    fn shape(&mut self, document: Document) -> Result<Document, Cause> {
        self.limit = self.limit.map(|limit| limit.saturating_sub(1));
        if self.limit == Some(0) {
            (self.scan, self.pages) = (None, None);
        }
        match self.projection.as_deref() {
            Some((projection, filter, _)) => projection.apply(trusted(&document), filter).map(shared),
            None => Ok(document),
        }
    }
}

pub(super) fn loan_for(batch_bytes: usize) -> usize {
    batch_bytes.next_power_of_two().min(batch_bytes.next_multiple_of(LOAN_STEP_BYTES))
}

fn shrink(memory: &mut Option<Reservation>, bytes: usize) -> Result<(), Cause> {
    memory.as_mut().filter(|memory| bytes < memory.bytes()).map_or(Ok(()), |memory| memory.resize(bytes))
}

pub(crate) fn shared(document: RawDocumentBuf) -> Document {
    document.into_bytes().into()
}
