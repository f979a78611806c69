//! The record of committed changes that each group keeps, and that change streams merge.
//!
//! Invariant: every change has a `Position` that no other in the cluster has, and positions sort in commit order. So the
//! merge is the same on every router, whichever group a row is read from.

use std::time::Duration;

use bson::{RawDocumentBuf, cstr};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{field, trusted};

use crate::{Attempt, CollectionId, Document, GroupId, Term, Timestamp, TransactionId};

/// The collection option that has whole documents recorded on both sides of a change.
pub const IMAGES_OPTION: &str = "changeStreamPreAndPostImages";

/// A change's place in commit order, or a point between two changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub time: Timestamp,
    /// Orders the changes of one time. Empty before the first. No change's is the start of another's.
    pub order: Bytes,
}

impl Position {
    /// Transactions of one time go by attempt, as their shared increments do. Within one, deletions come first: a change
    /// of shard key deletes in one group what it inserts in another.
    pub fn of_change(
        time: Timestamp,
        attempt: Option<Attempt>,
        deletes: bool,
        document: &[u8],
        group: GroupId,
    ) -> Self {
        let mut order = Vec::with_capacity(22 + document.len());
        order.push(1 + u8::from(attempt.is_some()));
        if let Some(Attempt { router, serial }) = attempt {
            order.extend([router.0, serial].map(u64::to_be_bytes).as_flattened());
        }
        order.push(u8::from(!deletes));
        order.extend(document);
        order.extend(group.0.to_be_bytes());
        Self { time, order: order.into() }
    }

    pub fn start_of(time: Timestamp) -> Self {
        Self { time, order: Bytes::new() }
    }

    pub fn end_of(time: Timestamp) -> Self {
        Self::start_of(Timestamp(time.0.saturating_add(1)))
    }

    /// The group in which the change at this position committed.
    pub fn group(&self) -> Option<GroupId> {
        Some(GroupId(u32::from_be_bytes(*self.order.last_chunk()?)))
    }

    pub fn is_of_transaction(&self) -> bool {
        self.order.first() == Some(&2)
    }

    /// Between this change and the next.
    pub fn just_after(&self) -> Self {
        Self { time: self.time, order: [&self.order[..], &[0xFF]].concat().into() }
    }
}

/// What a transaction, or a write outside one, did to one document in all. In its row it is followed by the `SessionId` of its
/// transaction's `PrepareAs`, if any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeRecord<'a> {
    /// First, so that a group can filter by it without decoding the rest.
    pub namespace: &'a str,
    pub collection: CollectionId,
    pub date: Timestamp,
    /// Or the write's own ID: see `Position::is_of_transaction`.
    pub transaction: Option<TransactionId>,
    pub kind: ChangeKind,
    /// The fields of the shard key, and `_id`.
    #[serde(with = "serde_bytes")]
    pub document_key: &'a [u8],
    /// For an update, MongoDB's `updateDescription`. Applied to the document before, it gives the exact bytes after.
    #[serde(borrow, with = "serde_bytes")]
    pub description: Option<&'a [u8]>,
    /// Only with `IMAGES_OPTION`.
    #[serde(borrow, with = "serde_bytes")]
    pub before: Option<&'a [u8]>,
    /// For an update, only with `IMAGES_OPTION`.
    #[serde(borrow, with = "serde_bytes")]
    pub after: Option<&'a [u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    Insert,
    Update,
    Replace,
    Delete,
}

/// What every group keeps. The catalog has the original.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRetention {
    /// A group keeps the highest that it has been sent.
    pub revision: u64,
    pub age_max: Duration,
    /// For each group. It overrides both `age_max` and `held_from`.
    pub bytes_max: u64,
    /// Otherwise a group stops recording once nobody has read or held its changes for `age_max`.
    pub is_always_on: bool,
    /// The earliest time that a named consumer still needs.
    pub held_from: Option<Timestamp>,
}

/// All of a group's changes that were asked for, from some position up to `next`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePage {
    /// Encoded `ChangeRecord`s, in order.
    pub rows: Vec<(Position, Document)>,
    pub next: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangesRead {
    Page(ChangePage),
    /// The group does not have them all. If it is recording, it has all from this time.
    Gone(Option<Timestamp>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Recording {
    Begun(ChangeHistory),
    /// The group has yet to be told where its history starts.
    Unbegun(HistoryNonce),
}

/// A primary's term, and a tick of its clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryNonce(pub Term, pub Timestamp);

/// How much a recording group has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChangeHistory {
    pub complete_from: Timestamp,
    pub bytes: u64,
}

impl ChangeHistory {
    /// What both groups have, and the larger one's size.
    pub fn and(self, other: Self) -> Self {
        Self { complete_from: self.complete_from.max(other.complete_from), bytes: self.bytes.max(other.bytes) }
    }
}

/// What names a document in its changes.
/// A field that the document lacks is null, as in its shard key. Left out, the key would match the document's twins too.
pub fn document_key(shard_key: Option<&[u8]>, document: &[u8]) -> RawDocumentBuf {
    let mut key = RawDocumentBuf::new();
    let paths = shard_key.into_iter().flat_map(|pattern| trusted(pattern).iter().flatten().map(|(path, _)| path));
    let lacks_id = shard_key.is_none_or(|pattern| field(trusted(pattern), "_id").is_none());
    for path in paths.chain(lacks_id.then_some(cstr!("_id"))) {
        let whole = bson::RawBsonRef::Document(trusted(document));
        let value = path.as_str().split('.').try_fold(whole, |value, name| field(value.as_document()?, name));
        key.append(path, value.unwrap_or(bson::RawBsonRef::Null));
    }
    key
}
