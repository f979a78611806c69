//! Two-phase commit, with two rounds before the reply: the votes, and their *pre-commit*.
//!
//! Invariant: an attempt is committed exactly when every group on its list has a majority-committed prepare record,
//! and its time is then the highest of theirs. Each group votes once, by a prepare or a refusal, whichever its log
//! has first. So anyone who collects the votes reaches the same decision, and no coordinator keeps a record.
//!
//! A vote can be lost with its group. So nothing is applied or reported until every group has also logged that all had
//! prepared, and the time. That second round changes an outcome only if a group is lost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    AbortReason, Attempt, CollectionId, CollectionRef, DeferredWrite, GroupId, KeySpan, NameHash, Participation, Pin,
    StatementResult, Timestamp, TransactionId,
};

/// Ends a transaction's statements and asks for a vote. Only the router that ran them sends this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    /// `sequence` is 0 for a group that only holds the receipt, or pins.
    pub participation: Participation,
    /// Every group that votes. If that is this one alone, and no document is shared, it commits at once; otherwise it
    /// prepares.
    pub groups: Vec<GroupId>,
    /// The commit is later than this.
    pub snapshot: Timestamp,
    /// And later than this, by when the index shards of global indexes had stored its entries.
    pub posted_at: Timestamp,
    /// Beside `receipt_elsewhere` it is only a copy, with the values that may not leave this group's key zone.
    pub receipt: Option<Receipt>,
    /// The write whose receipt another group keeps, and its collection. This one records that the session has reached
    /// that number, in case the other is lost.
    pub receipt_elsewhere: Option<(TransactionId, CollectionId)>,
    /// If the transaction shared a document: its reads in this group. The group refuses unless those documents are as
    /// they were at `snapshot`, and keeps them so until the decision. Each comes with the name that it was read under.
    pub pins: Vec<(NameHash, Pin)>,
    /// For each of those reads, shard keys that include all that could match. No range with any of them moves meanwhile.
    pub pinned_keys: Vec<(CollectionId, KeySpan)>,
    /// It holds a busy document in some group, so others are probably waiting for every one of its votes.
    pub contended: bool,
    /// These take effect first.
    pub deferred: Vec<DeferredWrite>,
}

/// A retryable statement that a router ran as a transaction of its own, because it spans groups.
///
/// The group that is sent this refuses the transaction if it has that statement's receipt already, or has fenced it,
/// or has prepared another transaction for it. So only one such transaction commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub id: TransactionId,
    pub statement: u32,
    pub result: StatementResult,
    /// The group also refuses if it holds a later version, since it may have passed its receipts on without this one.
    pub collection: CollectionRef,
}

/// A group's word on a transaction, sent only once the records behind it are majority-committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    Prepared {
        participant_list: ParticipantList,
        time: Timestamp,
    },
    /// `time` is the exact commit time. It is absent once every participant has finished.
    /// The clock on the reply is at or above the commit time in any case.
    Committed {
        time: Option<Timestamp>,
    },
    /// It has not committed here and never will.
    Refused {
        reason: AbortReason,
    },
    /// It is prepared, and some group on its participant list has been lost.
    InDoubtAfterLoss(Box<InDoubtAfterLoss>),
    /// It was in doubt after a loss, and was let go because no group that was left had a write of it. The lost ones may have committed it.
    Abstained,
    /// A retryable write has committed under the number. To a transaction this is a refusal: none has committed under it
    /// here, and none will.
    Written,
}

/// Only `DecideWithout` these groups can end the attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InDoubtAfterLoss {
    pub participant_list: ParticipantList,
    pub lost: BTreeSet<GroupId>,
    /// The earliest at which it can commit here, if its true time is not known.
    pub time: Timestamp,
    /// It has more than pins and a receipt here.
    pub has_writes: bool,
    pub precommit_record: PrecommitRecord,
}

/// What a group has logged of the other groups' votes, from least to most. Format 29's rows decode as `Untimed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PrecommitRecord {
    /// The attempt has committed nowhere.
    #[default]
    Absent,
    /// It may have been acknowledged under format 29, which stored no time.
    Untimed,
    /// Every group had prepared it, and this is the highest of their times.
    At(Timestamp),
}

/// All that is needed to collect an attempt's votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParticipantList {
    pub id: TransactionId,
    pub attempt: Attempt,
    pub groups: Vec<GroupId>,
    /// It was prepared under format 29, which acknowledged a commit without pre-committing it.
    pub is_one_round: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Commit(Timestamp),
    /// A listed group has refused.
    Abort,
    /// A listed group says that the ID committed, but no longer knows when, and none refused. Either this attempt has
    /// finished everywhere, or a different one committed. A participant that still has it prepared aborts it, but
    /// only after confirming that it leads: a deposed primary may simply have missed the commit.
    Superseded,
}

/// Participant lists that a primary wants settled: their router is silent, they were inherited, or they are overdue.
///
/// Any router will do. It polls the listed groups, sends each the decision, and when all have acknowledged that,
/// tells them to forget the outcome. The primary asks again, and asks other routers, until that has happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InDoubt {
    pub participant_lists: Vec<ParticipantList>,
}

/// Why an open transaction is making no progress, as told to the groups where it holds locks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stall {
    #[default]
    Running,
    /// A statement is queued for a lock, or very slow. It may be in a deadlock, so an older waiter may abort it.
    Waiting,
    /// It needs a group that is not answering, or a lock that an overdue prepare holds. Any waiter may abort it, so
    /// that the outage does not spread.
    Stranded,
}
