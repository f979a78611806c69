//! Which of a recipient's members have a range. Only `NoteCopied` is a step of a move. The rest concern the ranges that donors
//! of format 31 keep for a member that lacks them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{HandOver, pairs};
use crate::{
    Arrival, Document, KeptRange, KeySpan, MigrationAttempt, Reply, Request, Timestamp, Transfer, Transferred,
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
    ListKept -> Vec<KeptRange> { Reply::Transferred(Transferred::Kept(it)) => it }
    CheckArrival -> Arrival { Reply::Transferred(Transferred::Arrival(it)) => it }
    ReleaseKept -> () { Reply::Done => () }
    EndRefills -> () { Reply::Done => () }
}

/// Tells the recipient that it has the first pass. It logs that, and says which of its members have the row.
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
