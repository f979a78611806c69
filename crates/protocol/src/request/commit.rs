//! Requests that decide a transaction. The protocol is described in `commit`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::pairs;
use crate::{
    Attempt, CLAIM_REPLICAS_PER_BUCKET, Claim, ClaimResult, Decision, GroupId, Participation, PrecommitRecord, Prepare,
    Reply, Request, SessionId, Timestamp, TransactionId, Vote,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommitRequest {
    Refresh(Refresh),
    /// Answered once the results are majority-committed. Unless it insists, it may be declined, with `None`.
    Claim(Claim),
    Prepare(Prepare),
    Poll(Poll),
    PollWithout(PollWithout),
    Precommit(Precommit),
    Decide(Decide),
    DecideWithout(DecideWithout),
    Release(Release),
    PrepareAs(PrepareAs),
}

pairs! {
    CommitRequest in Request::Commit;
    Refresh -> () { Reply::Done => () }
    Claim -> Option<[Option<ClaimResult>; CLAIM_REPLICAS_PER_BUCKET]> {
        Reply::ClaimResults(it) => Some(it),
        Reply::Done => None,
    }
    Prepare -> Vote { Reply::Vote(it) => it }
    PrepareAs -> Vote { Reply::Vote(it) => it }
    Poll -> Vote { Reply::Vote(it) => it }
    PollWithout -> Vote { Reply::Vote(it) => it }
    Precommit -> Vote { Reply::Vote(it) => it }
    Decide -> Option<Vote> { Reply::Done => None, Reply::Vote(it) => Some(it) }
    DecideWithout -> Option<Vote> { Reply::Done => None, Reply::Vote(it) => Some(it) }
    Release -> () { Reply::Done => () }
}

/// Checks that a transaction still has its locks here, and so that what it wrote on is unchanged up to `snapshot`,
/// which counts as read at; and that the guards of its shared increments hold then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refresh {
    pub participation: Participation,
    pub snapshot: Timestamp,
}

/// With logins: a `Prepare`, and the session's ID as its client gave it, which change streams show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareAs(pub Prepare, pub SessionId);

/// Asks for the group's vote, and logs a refusal if it has none. With an attempt, a vote for any other attempt is
/// reported as a refusal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub id: TransactionId,
    pub attempt: Option<Attempt>,
}

/// As `Poll`, but a prepared attempt is first made `InDoubtAfterLoss` of these groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollWithout {
    pub id: TransactionId,
    pub attempt: Attempt,
    pub lost: BTreeSet<GroupId>,
}

/// As `Poll`, but the group first logs the pre-commit, if the attempt is `InDoubtAfterLoss` of exactly these groups. It
/// is about to be acknowledged with this commit time, which any later primary's answer to a `FreshnessProbe` will
/// cover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Precommit {
    pub id: TransactionId,
    pub attempt: Attempt,
    pub lost: BTreeSet<GroupId>,
    pub precommit_record: PrecommitRecord,
    pub time: Timestamp,
}

/// Answered with `None`, once the outcome is majority-committed. Locks are released at once. If the attempt is
/// `InDoubtAfterLoss`, that `Vote` is the answer, and nothing is done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decide {
    pub attempt: Attempt,
    pub decision: Decision,
}

/// As `Decide`, for an attempt that is `InDoubtAfterLoss` of exactly these groups. With no decision it is let go, and
/// the group has `Abstained`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecideWithout {
    pub attempt: Attempt,
    pub decision: Option<Decision>,
    pub lost: BTreeSet<GroupId>,
}

/// Drops an attempt that was never prepared, and its locks. Its snapshot will never pass `floor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub attempt: Attempt,
    pub floor: Timestamp,
}
