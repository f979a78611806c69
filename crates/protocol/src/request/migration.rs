//! The steps of moving a range, and of choosing one. The protocol is described in `transfer`.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Keeping, pairs};
use crate::{
    Backlog, Collection, CollectionId, CollectionRef, KeySpan, KeyZones, MigrationAttempt, MigrationBatch, Placement,
    Recipient, Reply, Request, RouterId, Sample, Step, Tally, Term, Timestamp, Transferred, Usage,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Transfer {
    Offer(Offer),
    Receive(Receive),
    CheckIndexes(CheckIndexes),
    Export(Export),
    Import(Import),
    Pause(Pause),
    Prolong(Prolong),
    HandOver(HandOver),
    Survey(Survey),
    ListByKey(ListByKey),
    ListUsage(ListUsage),
    Keeping(Keeping),
    FindLostRanges(FindLostRanges),
    AcceptLostRanges(AcceptLostRanges),
    CopyKeyZones(CopyKeyZones),
    SampleRequests(SampleRequests),
}

pairs! {
    Transfer in boxed;
    Offer -> Term { Reply::Transferred(Transferred::Offered(it)) => it }
    Receive -> Option<Tally> { Reply::Transferred(Transferred::Receiving(it)) => it }
    CheckIndexes -> bool { Reply::Transferred(Transferred::Ready(it)) => it }
    Export -> (MigrationBatch, Backlog, Option<Duration>) {
        Reply::Transferred(Transferred::MigrationBatch { migration_batch, left, rest }) => (migration_batch, left, rest),
    }
    Import -> (Option<Duration>, Tally) { Reply::Transferred(Transferred::Imported { rest, size }) => (rest, size) }
    Pause -> bool { Reply::Transferred(Transferred::Ready(it)) => it }
    Prolong -> bool { Reply::Transferred(Transferred::Ready(it)) => it }
    HandOver -> Option<Placement> {
        Reply::Placement(it) => Some(*it),
        Reply::Transferred(Transferred::Ready(false)) => None,
    }
    Survey -> (Vec<Sample>, u64, bool, Option<Bytes>) {
        Reply::Transferred(Transferred::Samples { samples, bytes, busy, resume }) => (samples, bytes, busy, resume),
    }
    ListByKey -> (bool, Option<Bytes>) { Reply::Transferred(Transferred::Listed { busy, resume }) => (busy, resume) }
    ListUsage -> Usage { Reply::Transferred(Transferred::Usage(it)) => it }
    FindLostRanges -> Vec<KeySpan> { Reply::Transferred(Transferred::Lost(it)) => it }
    AcceptLostRanges -> () { Reply::Done => () }
    CopyKeyZones -> KeyZones { Reply::Transferred(Transferred::KeyZones(it)) => it }
    SampleRequests -> (Vec<Sample>, u64) {
        Reply::Transferred(Transferred::Samples { samples, bytes: requests, .. }) => (samples, requests),
    }
}

/// The group keeps this copy unless it has a later one, and answers with whichever it keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyKeyZones(pub KeyZones);

/// Asks a vouched group which of its keys in this definition came by a move that is later than its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLostRanges(pub Box<Collection>);

/// The group does without whatever it lacks of the ranges that had moved by this time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptLostRanges {
    pub collection: CollectionId,
    pub through: Timestamp,
}

/// The donor starts to note changes to these keys, or goes back to the last batch that it knows was stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub migration_attempt: MigrationAttempt,
    pub keys: KeySpan,
    pub mover: RouterId,
    pub recipient: Recipient,
}

/// The recipient gets ready to hold these keys unseen, and shuts out earlier migration attempts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receive {
    pub migration_attempt: MigrationAttempt,
    pub keys: KeySpan,
}

/// Whether the recipient has built all the collection's indexes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckIndexes {
    pub migration_attempt: MigrationAttempt,
}

/// The next batch. A `gentle` one is for a recipient that has live traffic. Steps may be larger where everything
/// is slow, so this and `ListByKey` say how long the last one took.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub step: Step,
    /// The last batch, which had no sessions, is still being stored. Those before it have been.
    pub is_ahead: bool,
    pub gentle: bool,
    pub last_took: Duration,
}

/// Batches are applied once each, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    pub migration_attempt: MigrationAttempt,
    pub sequence: u64,
    pub migration_batch: MigrationBatch,
}

/// Holds the collection's new writes back for at most `lease`, and waits for transactions to let go of the keys. With
/// `evict`, open ones that linger are aborted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pause {
    pub step: Step,
    pub lease: Duration,
    pub evict: bool,
}

/// Holds them back for `lease` from now, and waits for nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prolong {
    pub step: Step,
    pub lease: Duration,
}

/// Installs `next` and gives its last move a time above `floor`, provided that every change is in the batches before
/// this step. Otherwise it is answered with `None`. `size` is that of the recipient's copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOver {
    pub step: Step,
    pub next: Box<Collection>,
    pub floor: Timestamp,
    pub size: Tally,
}

/// One page of a sample of the documents that have these keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub collection: CollectionId,
    pub keys: KeySpan,
    pub bytes_per_sample: u64,
    pub resume: Option<Bytes>,
}

/// Starts to sample the shard keys that the collection's requests name. The answer is what has been gathered since it was
/// last asked, each sample of weight one, and how many requests were looked at. Behind `VersionGate::JUMBO_KEYS`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampleRequests(pub CollectionId);

/// Checks one page of documents against the collection's coming shard key, and lists them by it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListByKey {
    pub collection: CollectionRef,
    pub last_took: Duration,
    pub resume: Option<Bytes>,
}

/// What the group holds of at most `limit` collections, from that one on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUsage {
    pub from: CollectionId,
    pub limit: u16,
}

fn boxed(transfer: Transfer) -> Request {
    Request::Transfer(Box::new(transfer))
}
