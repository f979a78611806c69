//! Moving a range from one group to another, and taking a group out of the cluster. A router carries everything.
//!
//! Invariant: the donor decides a move, once. Whether it hands the range over or the move is called off, it installs
//! the collection's next version, and so a collection's version names at most one move.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Collection, CollectionId, CollectionRef, Document, GroupId, KeySpan, LiveSession, RouterId, SessionId, Term,
    Timestamp,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Transfer {
    /// The donor starts to note changes to these keys, in memory. Answered with `Offered`.
    Offer { collection: CollectionRef, keys: KeySpan, mover: RouterId, recipient: GroupId },
    /// The recipient gets ready to hold these keys unseen. Answered with `Ready`.
    Receive { collection: CollectionRef, keys: KeySpan },
    /// Answered with `Parcel`. A `gentle` one is small, for a recipient that has live traffic. Steps may be larger where
    /// everything is slow, so this and `Survey` say how long the last one took.
    Export { step: Step, gentle: bool, last_took: Duration },
    /// Parcels are applied once each, in order. Answered with `Imported`.
    Import { collection: CollectionRef, sequence: u64, parcel: Parcel },
    /// Holds the collection's new writes back for at most `lease`, and waits for transactions to let go of the keys.
    /// With `evict`, open ones that linger are aborted. Answered with `Ready`.
    Pause { step: Step, lease: Duration, evict: bool },
    /// Installs `next` and gives its last move a time above `floor`, provided that every change is in the parcels
    /// before this step. Answered with `Reply::Placement`, or else with `Ready(false)`.
    HandOver { step: Step, next: Box<Collection>, floor: Timestamp },
    /// One page of a sample of the group's documents, by `key`. Answered with `Samples`.
    Survey {
        collection: CollectionId,
        #[serde(deserialize_with = "crate::well_formed")]
        key: Document,
        bytes_per_sample: u64,
        last_took: Duration,
        resume: Option<Bytes>,
    },
    /// Answered with `Usage`.
    Usage,
    /// A group that owns nothing stops taking data and casting votes, for good. Answered with `Ready`, which is true
    /// once nobody needs its outcomes or, with `await_readers`, its old versions.
    Close { await_readers: bool },
    /// One page of a closed group's record of transactions. Answered with `Ledger`.
    ListLedger { resume: Option<Bytes> },
    /// Has the catalog's group keep that record. Answered with `Ready`.
    KeepLedger { of: GroupId, rows: Vec<(Bytes, Bytes)> },
}

/// A point in one primary's export. Its successor has not seen the changes, and refuses to go on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    pub collection: CollectionRef,
    pub term: Term,
    /// How many parcels the recipient has stored.
    #[serde(deserialize_with = "crate::countable")]
    pub sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Transferred {
    Offered(Term),
    /// If false, ask again later.
    Ready(bool),
    /// `busy` says that the group has live traffic.
    Parcel {
        parcel: Parcel,
        left: Backlog,
        busy: bool,
    },
    Imported {
        busy: bool,
    },
    Samples {
        samples: Vec<Sample>,
        busy: bool,
        resume: Option<Bytes>,
    },
    Usage(Usage),
    Ledger {
        rows: Vec<(Bytes, Bytes)>,
        resume: Option<Bytes>,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Parcel {
    /// Each replaces any earlier copy with its `_id` and shard key.
    #[serde(deserialize_with = "crate::well_formed")]
    pub documents: Vec<Document>,
    /// Those that are no longer in the range: the groups' name for each `_id`, and the encoded shard key that it had.
    pub departed: Vec<(Bytes, Bytes)>,
    pub sessions: Vec<LiveSession>,
}

/// What the donor had still to send, when it made a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Backlog {
    FirstPass,
    /// This many documents and sessions, which have changed since they were sent.
    Changes(usize),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// A document's shard key, as a range's bound would give it.
    #[serde(deserialize_with = "crate::well_formed")]
    pub bound: Document,
    /// How much data it stands for.
    #[serde(deserialize_with = "crate::checked::amount")]
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The least of the routers that this primary hears from. The catalog's choice runs the balancer.
    pub first_router: Option<RouterId>,
    pub collections: Vec<Holding>,
}

/// What a group has of one collection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub collection: CollectionRef,
    /// Of latest versions, hidden ones included. An election can put the count out by a little.
    #[serde(deserialize_with = "crate::checked::amount")]
    pub bytes: u64,
    #[serde(deserialize_with = "crate::checked::amount")]
    pub documents: u64,
    pub owns_keys: bool,
    pub receiving: bool,
    /// It is deleting documents that it does not own.
    pub sweeping: bool,
    pub sending: Option<Sending>,
}

/// How far a donor has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sending {
    pub left: Backlog,
    /// The first pass looks at all of `Holding::bytes`.
    #[serde(deserialize_with = "crate::checked::amount")]
    pub bytes_examined: u64,
    #[serde(deserialize_with = "crate::checked::amount")]
    pub bytes_sent: u64,
    pub elapsed: Duration,
}

impl crate::Documents for (Bytes, Option<Document>) {
    fn are_well_formed(&self) -> bool {
        self.1.are_well_formed()
    }
}

impl SessionId {
    /// The name under which the catalog's group keeps what a removed group knew of this session.
    pub fn kept_for(self, group: GroupId) -> Self {
        const SCRAMBLE: u128 = 0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835;
        Self((u128::from_be_bytes(self.0) ^ SCRAMBLE.wrapping_mul(u128::from(group.0) + 1)).to_be_bytes())
    }
}
