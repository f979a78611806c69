//! What a cursor hands out, one batch at a time: a scan's documents, a pipeline's, or a list.

use std::collections::VecDeque;

use bson::RawDocumentBuf;
use waybill_document::{DOCUMENT_BYTES_MAX, Filter, Projection, Reservation, Resources, trusted};
use waybill_protocol::Document;

use super::aggregate::Aggregation;
use super::scan::{Next, Scan};
use crate::Operation;
use crate::error::Cause;
use crate::runtime::Pacer;

/// A document's type and index in the reply's array.
const ELEMENT_BYTES: usize = 10;

#[derive(Default)]
pub(super) struct Results {
    ready: VecDeque<Document>,
    found: Found,
    /// Absent once it has finished.
    aggregation: Option<Box<Aggregation>>,
}

/// A scan's documents, skipped, limited and projected.
#[derive(Default)]
pub(super) struct Found {
    /// Absent once nothing more is wanted from the groups.
    pub(super) scan: Option<Scan>,
    pub(super) skip: u64,
    pub(super) limit: Option<u64>,
    /// Here rather than in the groups when there is a sort, which may need the fields that it removes.
    pub(super) projection: Option<Box<(Projection, Filter)>>,
    /// For a pipeline's scan, of which one command may have many.
    pub(super) pages: Option<Reservation>,
}

impl Results {
    pub(super) fn of_list(documents: Vec<Document>) -> Self {
        Self { ready: documents.into(), ..Self::default() }
    }

    pub(super) fn of_scan(found: Found) -> Self {
        Self { found, ..Self::default() }
    }

    pub(super) fn of_pipeline(aggregation: Aggregation) -> Self {
        Self { aggregation: Some(Box::new(aggregation)), ..Self::default() }
    }

    pub(super) async fn batch(&mut self, operation: &mut Operation, size: usize) -> Result<Vec<Document>, Cause> {
        let (mut documents, mut bytes, mut pacer) = (Vec::new(), 0, operation.worker.pacer());
        while documents.len() < size {
            let next = match (self.ready.pop_front(), &mut self.aggregation) {
                (Some(ready), _) => Some(ready),
                (None, Some(aggregation)) => Box::pin(aggregation.next(operation, &mut pacer)).await?,
                (None, None) => self.found.next(operation, &mut pacer).await?,
            };
            let Some(document) = next else {
                self.aggregation = None;
                break;
            };
            bytes += document.len() + ELEMENT_BYTES;
            if bytes > DOCUMENT_BYTES_MAX && !documents.is_empty() {
                self.ready.push_front(document);
                break;
            }
            documents.push(document);
        }
        Ok(documents)
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.ready.is_empty() && self.aggregation.is_none() && self.found.scan.as_ref().is_none_or(Scan::is_exhausted)
    }

    /// All that it holds which is not counted already, as a pipeline's and a sort's memory are.
    pub(super) fn bytes(&self) -> usize {
        let ready: usize = self.ready.iter().map(|document| document.len() + size_of::<Document>()).sum();
        size_of::<Self>() + ready + self.found.scan.as_ref().map_or(0, Scan::bytes)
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
                    Box::pin(scan.fetch(operation)).await?;
                    self.pages.as_mut().map(|pages| pages.resize(scan.bytes())).transpose()?;
                }
                Next::End => (self.scan, self.pages) = (None, None),
            }
        }
        Ok(None)
    }

    pub(super) fn count_pages(&mut self, resources: &Resources) -> Result<(), Cause> {
        self.pages.insert(resources.reserve()).resize(self.scan.as_ref().map_or(0, Scan::bytes))
    }

    fn shape(&mut self, document: Document) -> Result<Document, Cause> {
        self.limit = self.limit.map(|limit| limit.saturating_sub(1));
        if self.limit == Some(0) {
            (self.scan, self.pages) = (None, None);
        }
        match self.projection.as_deref() {
            Some((projection, filter)) => projection.apply(trusted(&document), filter).map(shared),
            None => Ok(document),
        }
    }
}

pub(crate) fn shared(document: RawDocumentBuf) -> Document {
    document.into_bytes().into()
}
