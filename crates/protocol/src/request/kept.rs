//! Ranges that a donor keeps while a member of their recipient lacks them, in case an operator vouches for that member's disk.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{HandOver, pairs};
use crate::{
    Arrival, Document, KeptRange, KeySpan, MigrationAttempt, Placement, Reply, Request, Timestamp, Transfer,
    Transferred,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Keeping {
    NoteCopied(NoteCopied),
    HandOverAndKeep(HandOverAndKeep),
    ListKept(ListKept),
    CheckArrival(CheckArrival),
    ReleaseKept(ReleaseKept),
    ReadKept(ReadKept),
    Refill(Refill),
    EndRefills(EndRefills),
    ClearForRefill(ClearForRefill),
}

pairs! {
    Keeping in boxed;
    NoteCopied -> Arrival { Reply::Transferred(Transferred::Arrival(it)) => it }
    HandOverAndKeep -> Option<Placement> {
        Reply::Placement(it) => Some(*it),
        Reply::Transferred(Transferred::Ready(false)) => None,
    }
    ListKept -> Vec<KeptRange> { Reply::Transferred(Transferred::Kept(it)) => it }
    CheckArrival -> Arrival { Reply::Transferred(Transferred::Arrival(it)) => it }
    ReleaseKept -> () { Reply::Done => () }
    ReadKept -> (KeySpan, Vec<Document>, Option<Bytes>) {
        Reply::Transferred(Transferred::KeptPage { keys, documents, resume }) => (keys, documents, resume),
    }
    Refill -> () { Reply::Done => () }
    EndRefills -> () { Reply::Done => () }
    ClearForRefill -> Option<Bytes> { Reply::Transferred(Transferred::Cleared { resume }) => resume }
}

/// Tells the recipient that it has the first pass. Unless all its members do, it logs that, and the donor is to keep the range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteCopied(pub MigrationAttempt);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOverAndKeep(pub HandOver);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListKept;

/// For the recipient.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckArrival(pub KeptRange);

/// The donor may delete it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseKept(pub KeptRange);

/// One page of its documents, as they were handed over. It fails once the range has been released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadKept {
    pub range: KeptRange,
    pub resume: Option<Bytes>,
}

/// If the recipient has forgotten the range, it deletes some of what its old disk has there. This must reach the end before any `Refill`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClearForRefill {
    pub range: KeptRange,
    pub keys: KeySpan,
    pub resume: Option<Bytes>,
}

/// If the recipient has forgotten the range, it stores those of the documents that have not moved again since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refill {
    pub range: KeptRange,
    #[serde(deserialize_with = "crate::well_formed")]
    pub documents: Vec<Document>,
}

/// No range that was handed over by this time counts as forgotten any more, so a late `Refill` undoes no client's write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndRefills(pub Timestamp);

fn boxed(request: Keeping) -> Request {
    Request::Transfer(Box::new(Transfer::Keeping(request)))
}
