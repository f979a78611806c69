//! Closing a group, and copying its records of sessions a page at a time: for a removal, a loss, a backup or a move of
//! claims.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::pairs;
use crate::{
    ClaimReplica, ClaimRows, CollectionId, Document, GroupId, Outcomes, PackedOutcomes, Reply, Request, SessionId,
    TransactionId,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecordsRequest {
    Close(Close),
    ListLedger(ListLedger),
    KeepLedger(KeepLedger),
    ListOutcomes(ListOutcomes),
    YieldClaimReplicas(YieldClaimReplicas),
    TakeClaimReplicas(TakeClaimReplicas),
    ListClaims(ListClaims),
    ListHighest(ListHighest),
    FollowOutcomes(FollowOutcomes),
    ListPacks(ListPacks),
}

pairs! {
    RecordsRequest in Request::Records;
    Close -> bool { Reply::Records(Records::Closed(it)) => it }
    ListLedger -> (Vec<(Bytes, Bytes)>, Option<Bytes>) {
        Reply::Records(Records::Ledger { rows, resume }) => (rows, resume),
    }
    KeepLedger -> () { Reply::Records(Records::Stored) => () }
    ListOutcomes -> (Vec<Outcomes>, Option<Bytes>) {
        Reply::Records(Records::Outcomes { blocks, resume }) => (blocks, resume),
    }
    YieldClaimReplicas -> (ClaimRows, Option<(ClaimReplica, SessionId)>) {
        Reply::Records(Records::Claims { rows, resume }) => (rows, resume),
    }
    TakeClaimReplicas -> () { Reply::Records(Records::Stored) => () }
    ListClaims -> (ClaimRows, Option<(ClaimReplica, SessionId)>) {
        Reply::Records(Records::Claims { rows, resume }) => (rows, resume),
    }
    ListHighest -> (Vec<(SessionId, u64)>, Option<Bytes>) {
        Reply::Records(Records::Highest { numbers, resume }) => (numbers, resume),
    }
    FollowOutcomes -> Option<Box<OutcomeChanges>> { Reply::Records(Records::OutcomeChanges(it)) => it }
    ListPacks -> (Vec<PackedOutcomes>, LedgerPlace) { Reply::Records(Records::Packs(it)) => *it }
}

/// A group that owns nothing stops taking data and casting votes, for good. The answer is true once nobody needs its
/// outcomes or, with `await_readers`, its old versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Close {
    pub await_readers: bool,
}

/// One page of a closed group's record of transactions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLedger {
    pub resume: Option<Bytes>,
}

/// Has the catalog's group keep that record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepLedger {
    pub of: GroupId,
    pub rows: Vec<(Bytes, Bytes)>,
}

/// One page of what has committed in any group, for a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOutcomes {
    pub with_prepared: bool,
    pub resume: Option<Bytes>,
}

/// Closes these claim replicas for the move with this version, and gives one page of their rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct YieldClaimReplicas {
    pub version: u64,
    pub claim_replicas: Vec<ClaimReplica>,
    pub resume: Option<(ClaimReplica, SessionId)>,
}

/// Stores such a page, and then opens the claim replicas that have no more to come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeClaimReplicas {
    pub version: u64,
    pub rows: ClaimRows,
    pub open: Vec<ClaimReplica>,
}

/// One page of the rows of every claim replica that has ever been here. Answered by a primary that has made sure of its
/// lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListClaims {
    pub resume: Option<(ClaimReplica, SessionId)>,
}

/// One page of the highest number that each session has reached in this group. Answered as surely as `ListClaims`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHighest {
    pub resume: Option<Bytes>,
}

/// One page of the group's outcome log, from the row `since`. With none, it gives only the row to go on from. There is no
/// answer if the log does not reach back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowOutcomes {
    pub since: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutcomeChanges {
    /// All that are prepared now. Any of them that commits is in the log from `next` on.
    pub prepared: Vec<TransactionId>,
    /// As they are now.
    pub packs: Vec<PackedOutcomes>,
    pub documents: Vec<ChangedDocument>,
    /// The log has been kept without a break since this row.
    pub began: u64,
    pub next: u64,
    pub has_more: bool,
}

/// One page of the group's ledger, and the place before which it has given all. That is after `from`, and no later than `until`
/// or the start of the next part. Answered as surely as `ListClaims`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPacks {
    pub from: LedgerPlace,
    pub until: LedgerPlace,
    /// It may leave out the packs that have not been written since the outcome log was about to get this row.
    pub since: u64,
}

/// A place in the listing of any group's ledger. Later places are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerPlace {
    pub part: LedgerPart,
    pub session: SessionId,
    /// Of a pack. It is zero among the sessions' own rows.
    pub index: u64,
}

/// In the order in which a fate may move through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LedgerPart {
    LiveSessions,
    IdleSessions,
    LooseBlocks,
    Packs,
    End,
}

impl LedgerPlace {
    pub const END: Self = LedgerPart::End.start();

    /// Where that part has what it knows of this pack's numbers.
    pub fn of(part: LedgerPart, session: SessionId, index: u64) -> Self {
        Self { part, session, index: if part < LedgerPart::LooseBlocks { 0 } else { index } }
    }
}

impl LedgerPart {
    pub const fn start(self) -> LedgerPlace {
        LedgerPlace { part: self, session: SessionId([0; 16]), index: 0 }
    }

    /// The start of the next.
    pub fn end(self) -> LedgerPlace {
        [Self::IdleSessions, Self::LooseBlocks, Self::Packs, Self::End, Self::End][self as usize].start()
    }
}

/// One of the catalog's documents that speak of outcomes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangedDocument {
    pub collection: CollectionId,
    /// `{_id}`.
    #[serde(deserialize_with = "crate::well_formed")]
    pub id: Document,
}

/// The reply to a `RecordsRequest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Records {
    /// If false, ask again later.
    Closed(bool),
    Stored,
    Ledger {
        rows: Vec<(Bytes, Bytes)>,
        resume: Option<Bytes>,
    },
    Outcomes {
        blocks: Vec<Outcomes>,
        resume: Option<Bytes>,
    },
    Claims {
        rows: ClaimRows,
        resume: Option<(ClaimReplica, SessionId)>,
    },
    Highest {
        numbers: Vec<(SessionId, u64)>,
        resume: Option<Bytes>,
    },
    OutcomeChanges(Option<Box<OutcomeChanges>>),
    Packs(Box<(Vec<PackedOutcomes>, LedgerPlace)>),
}
