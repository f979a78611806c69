//! The deletions that the groups have on record, for the restore of a lost group.
//!
//! A change stream would refuse to begin before the loss. This reads each group from as early as that group can, in no common order,
//! and says how much is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use bytes::Bytes;
use waybill_document::trusted;
use waybill_protocol::{
    ChangeKind, ChangeRecord, ChangesRead, CollectionId, Document, GroupId, Position, Timestamp, decode, encode,
    request,
};

use super::AdminCommand;
use super::outcomes::Place;
use crate::ddl::Ddl;
use crate::error::{Cause, Result, unexpected_reply};
use crate::operation::perform;

/// For the pages of all groups together.
const ROUND_BYTES: usize = 8 << 20;
/// A group shows nothing beyond a transaction that is still prepared.
const UNDECIDED_PAUSE: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct DeletionsPage {
    /// Each has its `collection`'s id, its `documentKey`, its `time`, and whether it was `inTransaction`.
    pub deletions: Vec<RawDocumentBuf>,
    pub resume: Bytes,
    /// Every write that had been acknowledged is earlier.
    pub asked_at: Timestamp,
    /// Every group has been read up to here.
    pub read_until: Timestamp,
    /// Some group has passed over a stretch that ends here, though it had not been lost then.
    pub missing_until: Timestamp,
}

impl AdminCommand<'_> {
    pub async fn list_deletions(&mut self, after: Timestamp, resume: Option<Bytes>) -> Result<DeletionsPage> {
        perform!(self.operation, async {
            let (worker, asked_at) = (&self.operation.worker, self.latest_time().await?);
            let earlier: BTreeMap<GroupId, Position> =
                resume.map(|bytes| decode(&bytes)).transpose().map_err(|_| Place::refusal())?.unwrap_or_default();
            let groups = Vec::from_iter(worker.load_groups().await?.iter().map(|it| it.id).chain([GroupId::CATALOG]));
            let kept = Ddl::of(worker).deletions_kept_from().await?;
            let formed_by = BTreeMap::from_iter(kept.into_iter().map(|((group, _), time)| (group, time)));
            let mut calls = worker.call_each(&groups, |group| request::ReadChanges {
                from: earlier.get(&group).cloned().unwrap_or(Position::end_of(after)),
                through: asked_at,
                scopes: BTreeSet::from([String::new()]),
                bytes_max: (ROUND_BYTES / groups.len()) as u32,
            });
            let (mut deletions, mut places, mut missing_until) = (Vec::new(), BTreeMap::new(), Timestamp::ZERO);
            let mut pacer = worker.pacer();
            while let Some((group, read)) = calls.next().await {
                let next = match read? {
                    ChangesRead::Page(page) => {
                        for (position, row) in &page.rows {
                            pacer.pause_if_due().await;
                            deletions.extend(describe_deletion(position, row)?);
                        }
                        page.next
                    }
                    ChangesRead::Gone(time) => {
                        let next = time.map_or(Position::end_of(asked_at), Position::start_of);
                        if formed_by.get(&group) < Some(&next.time) {
                            missing_until = missing_until.max(next.time);
                        }
                        next
                    }
                };
                places.insert(group, next);
            }
            let read_until = places.values().map(|place| place.time).min().unwrap_or(asked_at);
            Ok(DeletionsPage { deletions, resume: encode(&places).into(), asked_at, read_until, missing_until })
        })
    }

    /// All that are on record from this time to the present: each collection, and a document with the `_id`.
    pub async fn deleted_since(&mut self, after: Timestamp) -> Result<Vec<(CollectionId, Document)>> {
        let (mut deleted, mut resume, mut goal, mut reached) = (Vec::new(), None, None, None);
        loop {
            let page = self.list_deletions(after, resume).await?;
            for deletion in &page.deletions {
                let described = "`describe_deletion` gives both fields";
                let collection = CollectionId(deletion.get_i64("collection").expect(described) as u32);
                deleted.push((
                    collection,
                    Document::copy_from_slice(deletion.get_document("documentKey").expect(described).as_bytes()),
                ));
            }
            if page.read_until > *goal.get_or_insert(page.asked_at) {
                return Ok(deleted);
            } else if reached.replace(page.read_until) == Some(page.read_until) {
                self.worker().sleep(UNDECIDED_PAUSE).await;
            }
            resume = Some(page.resume);
        }
    }
}

fn describe_deletion(position: &Position, row: &[u8]) -> Result<Option<RawDocumentBuf>, Cause> {
    let change: ChangeRecord = decode(row).map_err(|_| unexpected_reply())?;
    Ok((change.kind == ChangeKind::Delete).then(|| {
        rawdoc! {
            "collection": i64::from(change.collection.0),
            "documentKey": trusted(change.document_key).to_owned(),
            "time": bson::Timestamp { time: position.time.seconds(), increment: position.time.increment() },
            "inTransaction": position.is_of_transaction(),
        }
    }))
}
