//! The outcomes that no other listing has: a cluster's fences, for its backups and its standby, and a standby's journals, for its backup.

use bson::{RawArrayBuf, RawBinaryRef, cstr, rawdoc};
use bytes::Bytes;
use waybill_catalog::SystemCollection::{Fences, Settings};
use waybill_document::{Code, field, trusted};
use waybill_protocol::request::ChangedDocument;
use waybill_protocol::{CollectionId, Document, VersionGate};

use super::{Admin, AdminCommand, SnapshotPage};
use crate::commit::fenced_in;
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::replays::{binary, block_to_document, session_prefix};

const FENCES_PER_PAGE: usize = 500;

impl AdminCommand<'_> {
    /// As restored outcomes. From when this first succeeds, `follow_outcomes` gives every one that changes.
    pub async fn list_fences(&mut self, after: Option<Bytes>) -> Result<SnapshotPage> {
        perform!(self.operation, async {
            let worker = &self.operation.worker;
            if !worker.is_open(VersionGate::LOGGED_FENCES).await? {
                return Err(Cause::new(Code::CommandNotSupported, "listing fences needs the upgrade to be finalised"));
            }
            let filter = after.map_or(rawdoc! {}, |id| rawdoc! { "_id": { "$gt": binary(&id) } });
            let page = worker.read_catalog_page(Fences, filter, FENCES_PER_PAGE as u64).await?;
            let last = page.last().map(|last| trusted(last).get_binary("_id")).transpose()?;
            let resume = last.map(|RawBinaryRef { bytes, .. }| Bytes::copy_from_slice(bytes));
            Ok(SnapshotPage { documents: describe_fences(&page)?, resume })
        })
    }

    /// The follower's records of outcomes that it had yet to merge at the snapshot. Each may take megabytes, so a page has one.
    pub async fn list_journals(&mut self, after: Option<Bytes>) -> Result<SnapshotPage> {
        perform!(self.operation, async {
            let after = String::from_utf8_lossy(after.as_deref().unwrap_or(b"standby.of.")).into_owned();
            let filter = rawdoc! { "_id": { "$gt": after, "$regex": r"^standby\.of\.[^.]+\.journal\." } };
            let time = self.snapshot_time()?;
            let documents = self.operation.worker.read_catalog_page_at(Some(time), Settings, filter, 1).await?;
            let last = documents.last().map(|last| trusted(last).get_str("_id")).transpose()?;
            Ok(SnapshotPage { resume: last.map(|id| Bytes::copy_from_slice(id.as_bytes())), documents })
        })
    }
}

impl Admin {
    /// Those that an outcome log names, as they are now.
    pub(super) async fn describe_changed_fences(&self, changed: &[ChangedDocument]) -> Result<Vec<Document>, Cause> {
        let fences = changed.iter().filter(|it| it.collection == CollectionId::FENCES);
        let (ids, mut described) = (Vec::from_iter(fences.filter_map(|it| field(trusted(&it.id), "_id"))), Vec::new());
        for some in ids.chunks(FENCES_PER_PAGE) {
            let filter = rawdoc! { "_id": { "$in": RawArrayBuf::from_iter(some.iter().copied()) } };
            described.extend(describe_fences(&self.read_catalog(Fences, filter).await?)?);
        }
        Ok(described)
    }
}

/// A document of fences only gains bits, and keeps its `_id` here, so that a later listing of it replaces an earlier.
fn describe_fences(stored: &[Document]) -> Result<Vec<Document>, Cause> {
    let mut described = Vec::new();
    for fences in stored {
        let block = fenced_in(fences)?;
        if block.highest().is_some() {
            let id = format!("{}.{:x}-{:x}-f", session_prefix(block.session), block.session.tag(), block.first);
            let mut document = rawdoc! { "_id": id, "certain": false, "fenced": true };
            document.append(cstr!("blocks"), RawArrayBuf::from_iter([block_to_document(&block)]));
            described.push(document.into_bytes().into());
        }
    }
    Ok(described)
}
