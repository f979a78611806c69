//! A scan's documents, skipped, limited, projected and put through a pipeline, one batch at a time.

use std::collections::VecDeque;

use bson::RawDocumentBuf;
use waybill_document::{DOCUMENT_BYTES_MAX, Filter, Pipeline, Projection, trusted};
use waybill_protocol::Document;

use super::scan::{Next, Scan};
use crate::Operation;
use crate::error::Cause;

/// A document's type and index in the reply's array.
const ELEMENT_BYTES: usize = 10;

#[derive(Default)]
pub(super) struct Results {
    /// Absent once nothing more is wanted from the groups.
    pub(super) scan: Option<Scan>,
    pub(super) skip: u64,
    pub(super) limit: Option<u64>,
    /// Here rather than in the groups when there is a sort, which may need the fields that it removes.
    pub(super) projection: Option<Box<(Projection, Filter)>>,
    /// Absent once it has finished.
    pub(super) pipeline: Option<Box<Pipeline>>,
    pub(super) ready: VecDeque<Document>,
}

impl Results {
    pub(super) async fn batch(&mut self, operation: &Operation, size: usize) -> Result<Vec<Document>, Cause> {
        let (mut documents, mut bytes) = (Vec::new(), 0);
        while documents.len() < size {
            let Some(document) = self.next(operation).await? else { break };
            bytes += document.len() + ELEMENT_BYTES;
            if bytes > DOCUMENT_BYTES_MAX && !documents.is_empty() {
                self.ready.push_front(document);
                break;
            }
            documents.push(document);
        }
        if size > 0 && self.scan.as_ref().is_none_or(Scan::is_exhausted) {
            self.finish()?;
        }
        Ok(documents)
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.ready.is_empty() && self.pipeline.is_none() && self.scan.as_ref().is_none_or(Scan::is_exhausted)
    }

    async fn next(&mut self, operation: &Operation) -> Result<Option<Document>, Cause> {
        while self.ready.is_empty() {
            let Some(scan) = &mut self.scan else {
                self.finish()?;
                break;
            };
            match scan.pop()? {
                Next::Document(..) if self.skip > 0 => self.skip -= 1,
                Next::Document(_, document) => {
                    if let Some(document) = self.process(document)? {
                        return Ok(Some(document));
                    }
                }
                Next::NeedsPages => Box::pin(scan.fetch(operation)).await?,
                Next::End => self.scan = None,
            }
        }
        Ok(self.ready.pop_front())
    }

    /// Gives the document back, unless it went into the pipeline.
    fn process(&mut self, document: Document) -> Result<Option<Document>, Cause> {
        self.limit = self.limit.map(|limit| limit.saturating_sub(1));
        if self.limit == Some(0) {
            self.scan = None;
        }
        let document = match self.projection.as_deref() {
            Some((projection, filter)) => shared(projection.apply(trusted(&document), filter)?),
            None => document,
        };
        let Some(pipeline) = &mut self.pipeline else { return Ok(Some(document)) };
        let mut output = Vec::new();
        if pipeline.push(trusted(&document), &mut output)?.is_break() {
            self.scan = None;
        }
        self.ready.extend(output.into_iter().map(shared));
        Ok(None)
    }

    fn finish(&mut self) -> Result<(), Cause> {
        self.scan = None;
        if let Some(mut pipeline) = self.pipeline.take() {
            let mut output = Vec::new();
            pipeline.finish(&mut output)?;
            self.ready.extend(output.into_iter().map(shared));
        }
        Ok(())
    }
}

pub(super) fn shared(document: RawDocumentBuf) -> Document {
    document.into_bytes().into()
}
