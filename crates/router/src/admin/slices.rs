//! A backup's slices, which secondaries read.
//!
//! Invariant: every page comes from the group's primary, or from a secondary under a read index that the primary gave during the
//! same command. So its reader carries only a key from one command to the next, and the primary's checks are never stale.

use bson::spec::BinarySubtype;
use bson::{Binary, rawdoc};
use bytes::Bytes;
use waybill_document::{Code, Digest, trusted};
use waybill_protocol::{
    BackupRead, Document, OwnedKeys, Page, Read, ReadIndex, ReadTime, Slice, SliceRead, SliceTask, Stamp, Timestamp,
    VersionGate, Yield, encode,
};

use super::AdminCommand;
use super::snapshot::GroupPart;
use crate::error::{Cause, Result, unexpected_reply};
use crate::operation::perform;
use crate::read::whole;

const REPLY_BYTES: usize = 4 << 20;
/// A primary's pages are small beside live traffic, so one reply gathers many.
const REPLY_PAGES_MAX: usize = 64;
const DIGESTED_PAGES_MAX: usize = 16;
/// A page of a very large document waits for a reply of its own.
const SHARED_PAGE_BYTES_MAX: usize = 8 << 20;

/// How a slice of one group's part can be divided.
#[derive(Debug)]
pub struct SliceCuts {
    pub cuts: Vec<Bytes>,
    /// It is the same at two times only if the group owned the same documents of the collection at both.
    pub ownership: String,
}

/// Some of a slice, in the order of its keys.
#[derive(Debug, Default)]
pub struct SlicePage {
    /// A stamp without a body may be an orphan's, since only a body shows whose a document is.
    pub stamps: Vec<u8>,
    pub bodies: Vec<Document>,
    /// The `from` of the rest, if there is any.
    pub resume: Option<Bytes>,
}

impl AdminCommand<'_> {
    /// No slice is much smaller than `bytes_min`.
    pub async fn cut_slice(&mut self, namespace: &str, group: &str, slice: Slice, bytes_min: u64) -> Result<SliceCuts> {
        perform!(self.operation, async {
            let part = self.sliced_part(namespace, group).await?;
            let page = self.slice_page(&part, slice, SliceTask::Cut { bytes_min }, &mut None).await?;
            Ok(SliceCuts { cuts: page.later_parts, ownership: part.ownership() })
        })
    }

    /// As `read_snapshot`. It may leave out the bodies of the documents that have not changed after `since`.
    pub async fn read_slice(
        &mut self,
        namespace: &str,
        group: &str,
        slice: Slice,
        since: Option<Timestamp>,
    ) -> Result<SlicePage> {
        perform!(self.operation, async {
            let (part, is_first) = (self.sliced_part(namespace, group).await?, slice.from.is_empty());
            let mut gathered = SlicePage { resume: Some(slice.from), ..SlicePage::default() };
            let (mut pages, mut bytes, mut read_index, mut pacer) = (0, 0, None, self.operation.worker.pacer());
            while let Some(from) = gathered.resume.clone().filter(|_| pages < REPLY_PAGES_MAX && bytes < REPLY_BYTES) {
                let rest = Slice { from, until: slice.until.clone() };
                let page = self.slice_page(&part, rest, SliceTask::Copy { since }, &mut read_index).await?;
                let size: usize = page.documents.iter().map(Bytes::len).sum();
                if bytes > 0 && size > SHARED_PAGE_BYTES_MAX {
                    break;
                }
                (pages, bytes, gathered.resume) = (pages + 1, bytes + size, page.resume);
                let mut bodies = page.documents.into_iter();
                let first = bodies.next().ok_or_else(unexpected_reply)?;
                let mut stamps = trusted(&first).get_binary("stamps").map_err(|_| unexpected_reply())?.bytes;
                while let Some(stamp) = Stamp::take(&mut stamps) {
                    pacer.pause_if_due().await;
                    let body = stamp.has_body.then(|| bodies.next().ok_or_else(unexpected_reply)).transpose()?;
                    if body.as_ref().is_none_or(|body| part.owns(body)) {
                        stamp.append_to(&mut gathered.stamps);
                        gathered.bodies.extend(body);
                    }
                }
                if !stamps.is_empty() || bodies.next().is_some() {
                    return Err(unexpected_reply());
                }
            }
            self.check_part_was_whole(&part, is_first).await?;
            Ok(gathered)
        })
    }

    /// Of some of the slice's documents, with the `from` of the rest. They never leave their group.
    pub async fn digest_slice(
        &mut self,
        namespace: &str,
        group: &str,
        slice: Slice,
    ) -> Result<(Digest, Option<Bytes>)> {
        perform!(self.operation, async {
            let (part, is_first) = (self.sliced_part(namespace, group).await?, slice.from.is_empty());
            let (task, mut read_index) = (SliceTask::Digest(part.owned_keys()), None);
            let (mut digest, mut resume) = (Digest::default(), Some(slice.from));
            for _ in 0..DIGESTED_PAGES_MAX {
                let Some(from) = resume else { break };
                let rest = Slice { from, until: slice.until.clone() };
                let page = self.slice_page(&part, rest, task.clone(), &mut read_index).await?;
                let sum = page.documents.first().and_then(|first| trusted(first).get_str("digest").ok());
                digest.merge(sum.and_then(|sum| Digest::parse(page.matched, sum)).ok_or_else(unexpected_reply)?);
                resume = page.resume;
            }
            self.check_part_was_whole(&part, is_first).await?;
            Ok((digest, resume))
        })
    }

    async fn sliced_part(&self, namespace: &str, group: &str) -> Result<GroupPart, Cause> {
        if !VersionGate::SLICES.is_open_at(self.operation.worker.cluster_version().await?) {
            return Err(Cause::new(Code::CommandNotSupported, "slices can be read once the upgrade is finalised"));
        }
        self.group_part(namespace, group).await
    }

    /// `read_index` is kept from one page to the next, for as long as a secondary honours it.
    async fn slice_page(
        &self,
        part: &GroupPart,
        slice: Slice,
        task: SliceTask,
        read_index: &mut Option<ReadIndex>,
    ) -> Result<Page, Cause> {
        let yields = Yield::Slice(SliceRead { slice, task }.into());
        let read = Read { yields, ..whole(part.route.reference(part.group), ReadTime::At(part.time)) };
        let admitted = match read_index.take() {
            Some(earlier) => earlier,
            None => {
                let page = self
                    .operation
                    .worker
                    .read_by_id(part.group, Read { may_use_backups: true, ..read.clone() })
                    .await?;
                let Some(given) = &page.read_index else { return Ok(page) };
                **given
            }
        };
        let request = BackupRead { read: read.clone(), read_index: admitted };
        match self.operation.worker.read_on_secondary(part.group, request).await? {
            Some(page) => {
                *read_index = Some(admitted);
                Ok(page)
            }
            None => self.operation.worker.read_by_id(part.group, read).await,
        }
    }
}

impl GroupPart {
    fn owned_keys(&self) -> OwnedKeys {
        let (layout, mut bounds) = (&self.route.entry().layout, Vec::new());
        for (start, owner) in layout.owners() {
            if (owner == self.group) != (bounds.len() % 2 == 1) {
                bounds.push(start);
            }
        }
        OwnedKeys { shard_key: layout.shard_key.clone(), bounds }
    }

    /// Splitting a range does not change it.
    fn ownership(&self) -> String {
        let mut digest = Digest::default();
        digest.add(&rawdoc! { "keys": Binary { subtype: BinarySubtype::Generic, bytes: encode(&self.owned_keys()) } });
        digest.to_string()
    }
}
