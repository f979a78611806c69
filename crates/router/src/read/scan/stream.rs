//! What a scan holds of one group's answer, and where its next page begins.

use bytes::Bytes;
use waybill_protocol::{Document, GroupId, Page, ReadIndex};

use super::Fetched;
use crate::error::Cause;
use crate::operation::Loan;
use crate::read::buffer::Buffer;

/// A part that is waiting for its turn asks for no more pages once it holds this much.
const GATHERED_BYTES_MAX: usize = 512 << 10;

/// One group's part, or a part of that.
pub(in crate::read) struct Stream {
    pub(in crate::read) group: GroupId,
    pub(super) documents: Buffer,
    pub(super) loan: Loan,
    /// The size of its latest page, which is the best guess at the next.
    pub(super) page_bytes: usize,
    /// The mean in that page, or zero.
    pub(super) document_bytes: usize,
    /// The sort key of the first of them, once it has been needed.
    pub(super) head: Option<Vec<u8>>,
    pub(super) resume: Option<Bytes>,
    /// While it has one, its pages come from a secondary.
    pub(super) read_index: Option<Box<ReadIndex>>,
    pub(super) limit: Option<u64>,
    /// As in `Read`, for the first page.
    pub(super) trimmed_limit: Option<u32>,
    /// In place of the query's: one that matches the same documents in this group.
    pub(super) filter: Option<Document>,
    pub(super) ordered: bool,
    /// It is a later part of a split scan, and the one before it has not ended. Until then it only gathers pages.
    pub(super) is_waiting: bool,
    pub(super) may_have_twins: bool,
    pub(in crate::read) matched: u64,
}

impl Stream {
    pub(super) fn new(group: GroupId, limit: Option<u64>) -> Self {
        let (documents, loan, page_bytes) = Default::default();
        Self {
            group,
            documents,
            loan,
            page_bytes,
            document_bytes: 0,
            head: None,
            resume: None,
            read_index: None,
            limit,
            trimmed_limit: None,
            filter: None,
            ordered: true,
            is_waiting: false,
            may_have_twins: false,
            matched: 0,
        }
    }

    pub(super) fn needs_page(&self) -> bool {
        (self.documents.is_empty()
            || self.is_waiting && self.documents.memory_bytes() < GATHERED_BYTES_MAX && !self.documents.is_spilled())
            && self.resume.is_some()
    }

    pub(super) fn has_ended(&self) -> bool {
        !self.is_waiting && self.documents.is_empty() && self.resume.is_none()
    }

    pub(super) fn later_part(&self, resume: Bytes) -> Self {
        let (filter, ordered, read_index) = (self.filter.clone(), self.ordered, self.read_index.clone());
        Self {
            resume: Some(resume),
            read_index,
            filter,
            ordered,
            is_waiting: true,
            document_bytes: self.document_bytes,
            ..Self::new(self.group, self.limit)
        }
    }

    pub(super) fn was_trimmed(&self, page: &Page) -> bool {
        page.ordered && self.trimmed_limit.is_some_and(|rows| page.matched >= rows.into())
    }

    /// Only when the last page has been used up, or while it is waiting.
    pub(super) fn take(&mut self, Fetched { page, bytes, loan, .. }: Fetched) -> Result<(), Cause> {
        (self.loan, self.page_bytes, self.trimmed_limit) = (loan, bytes, None);
        self.document_bytes = bytes / page.documents.len().max(1);
        if page.ordered {
            self.limit = self.limit.map(|limit| limit.saturating_sub(page.matched));
        }
        self.resume = page.resume.filter(|_| self.limit != Some(0));
        self.read_index = page.read_index;
        if self.documents.is_empty() {
            self.documents = page.documents.into();
        } else {
            page.documents.into_iter().try_for_each(|document| self.documents.push(document))?;
        }
        (self.ordered, self.may_have_twins) = (page.ordered, page.may_have_twins);
        self.matched = self.matched.saturating_add(page.matched);
        Ok(())
    }
}
