//! Winning a transaction's ID from every other router, by asking its session's five claim replicas.
//!
//! Invariant: at most one attempt at an ID ever answers a statement, since that takes three grants and a claim replica grants an ID
//! to one attempt only. It is prepared only once three have let it commit, or hold its *anchor*: a group that will vote on it. A claim
//! replica that has met any other attempt grants neither. So once any three have answered a *rival*, and the anchors that they
//! showed have refused the ID, it can commit only if one of them said that it was committing.
//!
//! Three claim results of any kind end the wait. A split between two routers is never waited out: both lose.
//!
//! A retryable write claims its number too, as if it were committing. But it must be served while only its own group
//! is well, so it goes on without three claim results if the claim replicas cannot give them; see `recovery::reports`.

use waybill_catalog::Groups;
use waybill_document::Code;
use waybill_protocol::{
    Attempt, Claim, ClaimReplica, ClaimResult, GroupId, Rule, SessionId, TransactionId, VersionGate, WriteDigest,
    request,
};

use super::Coordinator;
use super::round::ClaimRound;
use crate::commit::abort::{Abort, SPLIT};
use crate::commit::status::{Shown, Sought};
use crate::error::{Cause, number_reused};

impl Coordinator {
    /// For an attempt's first statement. An error promises nothing.
    pub(crate) async fn claim_to_start(&self, claim: Claim, locked: impl Fn() -> Groups) -> Result<ClaimResult, Cause> {
        if !Rule::ClaimToStart.holds() {
            return Ok(ClaimResult::Granted);
        }
        let epoch = self.recovery().epoch();
        let claim_result = self.claim(claim, locked).await?;
        if claim_result == ClaimResult::Refused {
            self.recovery().note_refused(claim.id, epoch);
        }
        Ok(claim_result)
    }

    /// For an attempt that will never run a statement. An error promises nothing.
    pub(crate) async fn claim_as_rival(&self, id: TransactionId, rival: Attempt) -> Result<ClaimResult, Cause> {
        let epoch = self.recovery().epoch();
        let claim_result = self.claim(Claim::to_start(id, rival), Groups::new).await?;
        if claim_result <= ClaimResult::Refused {
            self.recovery().note_refused(id, epoch);
        }
        Ok(claim_result)
    }

    /// The result is never `Anchored`.
    async fn claim(&self, claim: Claim, locked: impl Fn() -> Groups) -> Result<ClaimResult, Cause> {
        let (id, mut round) = (claim.id, ClaimRound::new(self, claim));
        let mut claim_result = round.run(locked).await?;
        let quorum = round.into_quorum();
        let (has_passed, anchors) = (quorum.has_result(ClaimResult::Passed), quorum.anchors());
        if has_passed || !anchors.is_empty() {
            let has_committed = Box::pin(self.poll_anchors(id, anchors, has_passed)).await?;
            if let ClaimResult::Anchored(_) = claim_result {
                claim_result = if has_committed { ClaimResult::Committing } else { ClaimResult::Refused };
            }
        }
        self.recovery().check_claim(id, claim_result).await
    }

    /// Whether the ID has committed in any. A claim replica that has passed the number has forgotten its anchor, which may be any group.
    async fn poll_anchors(&self, id: TransactionId, mut anchors: Groups, has_passed: bool) -> Result<bool, Cause> {
        if has_passed && Rule::PollAllIfPassed.holds() {
            self.load_groups().await?;
            anchors = self.directory().groups().into_iter().collect();
        } else if !self.find_voters(&anchors).await? {
            return Err(Cause::new(Code::ShardNotFound, "a transaction's anchor is a group that the catalog lacks"));
        }
        Ok(Rule::PollAnchors.holds()
            && self.inquire_of(id, &anchors, false, Sought::TransactionOrWrite).await? == Shown::Commit)
    }

    /// Whether three claim replicas now hold the anchor.
    pub(crate) async fn claim_anchor(&self, claim: Claim) -> bool {
        self.claim_briefly(claim).await == (ClaimResult::Granted, true)
    }

    /// Comes before a retryable write is sent. It fails if the number is spent.
    pub(crate) async fn claim_for_write(&self, id: TransactionId, digest: WriteDigest) -> Result<(), Cause> {
        let (claim_result, has_majority) = self.claim_briefly(Claim::for_write(id, digest)).await;
        check_write_claim(id, claim_result)?;
        self.recovery().witness_write(id, has_majority).await
    }

    /// After `claim_for_write`, for a write that may not go on without three grants.
    pub(crate) async fn insist_on_write_claim(&self, id: TransactionId, digest: WriteDigest) -> Result<(), Cause> {
        check_write_claim(id, ClaimRound::new(self, Claim::for_write(id, digest)).run(Groups::new).await?)
    }

    /// The group that has all of the session's claim replicas, if one has and is answering. A write to it may carry its own claim.
    pub(crate) fn sole_claim_home(&self, session: SessionId) -> Option<GroupId> {
        let [home, others @ ..] = self.process().claim_placement.get().homes_of(ClaimReplica::bucket_of(session))?;
        let is_sole = home != GroupId::CATALOG && others.iter().all(|&other| other == home);
        (is_sole && self.has_found_open(VersionGate::CLAIMING_WRITES) && self.serving_term(home).is_some())
            .then_some(home)
    }

    /// In place of `claim_for_write`. Such a write runs only if its claim is granted, so it is witnessed as one whose claim has been.
    pub(crate) async fn before_claiming_write(&self, id: TransactionId) -> Result<(), Cause> {
        self.recovery().witness_write(id, true).await
    }

    /// Gives the gravest result that comes soon, and whether a majority has ruled.
    async fn claim_briefly(&self, claim: Claim) -> (ClaimResult, bool) {
        let mut round = ClaimRound::new(self, claim);
        round.run_briefly().await;
        let quorum = round.into_quorum();
        self.call_each(&quorum.anchors(), |_| request::Poll { id: claim.id, attempt: None }).detach();
        (quorum.verdict().or(quorum.gravest()).unwrap_or(ClaimResult::Granted), quorum.verdict().is_some())
    }

    pub(crate) async fn claim_to_commit(
        &self,
        id: TransactionId,
        attempt: Attempt,
        is_contended: bool,
        locked: &[GroupId],
    ) -> Result<(), Abort> {
        let claim = Claim { is_committing: true, is_contended, ..Claim::to_start(id, attempt) };
        match ClaimRound::new(self, claim).run(|| locked.into()).await {
            Ok(ClaimResult::Granted) => Ok(()),
            Ok(ClaimResult::Passed) => Err(Abort::Superseded),
            Ok(ClaimResult::Refused | ClaimResult::Anchored(_) | ClaimResult::Committing | ClaimResult::OtherWrite) => {
                Err(Abort::Split)
            }
            Err(cause) => Err(cause.into()),
        }
    }
}

fn check_write_claim(id: TransactionId, claim_result: ClaimResult) -> Result<(), Cause> {
    let reason = match claim_result {
        ClaimResult::Granted => return Ok(()),
        ClaimResult::OtherWrite => return Err(number_reused()),
        ClaimResult::Passed => "this session has started a later one",
        ClaimResult::Refused | ClaimResult::Anchored(_) | ClaimResult::Committing => "a transaction has used it",
    };
    Err(Cause::new(Code::TransactionTooOld, format!("number {} cannot name a retryable write: {reason}", id.number)))
}

/// What a rival may tell its client. Only `NoSuchTransaction` says that the ID will never commit.
pub(crate) fn defeat(id: TransactionId, claim_result: ClaimResult, reason: Option<&str>) -> Cause {
    match claim_result {
        ClaimResult::Granted | ClaimResult::Refused => aborted(id, reason.unwrap_or(SPLIT)),
        ClaimResult::Passed => {
            let message = format!("transaction {} is too old: this session has started a later one", id.number);
            Cause::new(Code::TransactionTooOld, message)
        }
        ClaimResult::Anchored(_) | ClaimResult::Committing | ClaimResult::OtherWrite => {
            let message = format!("transaction {} has been run before, and told to commit", id.number);
            Cause::new(Code::ConflictingOperationInProgress, message)
        }
    }
}

pub(crate) fn aborted(id: TransactionId, reason: &str) -> Cause {
    Cause::new(Code::NoSuchTransaction, format!("transaction {} has been aborted: {reason}", id.number))
}
