//! Winning a transaction's ID from every other router, by asking its session's five claim replicas.
//!
//! Invariant: at most one attempt at an ID ever runs a statement, since that takes three grants and a claim replica grants an ID
//! to one attempt only. It is prepared only after three more, and a claim replica that has met any other attempt gives none. So
//! once any three claim replicas have answered a *rival*, the ID can commit only if one of them said that it was committing.
//!
//! Three claim results of any kind end the wait. A split between two routers is never waited out: both lose.
//!
//! A retryable write claims its number too, once, as if it were committing. But it must be served while only its own group
//! is well, so it goes on without three claim results if the claim replicas cannot give them; see `reports`.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use waybill_catalog::{ClaimPlacement, Groups};
use waybill_document::Code;
use waybill_protocol::{
    Attempt, Bucket, CLAIM_REPLICAS_PER_BUCKET, Claim, ClaimReplica, ClaimResult, GroupId, RouterMessage, Rule, Stall,
    TransactionId,
};

use super::Coordinator;
use super::abort::{Abort, SPLIT};
use crate::error::Cause;
use crate::runtime::{Calls, cut_off};

pub(super) const MAJORITY: usize = CLAIM_REPLICAS_PER_BUCKET / 2 + 1;
/// Before groups that have answered without a claim replica's claim result are asked again.
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_millis(100);
/// A claim replica that has been missing for this long is sought in every group, whatever the catalog says.
const SEARCH_AFTER: Duration = Duration::from_secs(1);
/// How long a retryable write waits for its claim replicas. It does not wait for a group that has had no primary for as long, but a
/// shorter lack says little: every link begins that way.
const WRITE_PATIENCE: Duration = Duration::from_millis(500);

/// One claim on its way round the claim replicas. Dropping it drops its requests, so a silent group builds up no backlog.
struct Canvass<'w> {
    worker: &'w Coordinator,
    claim: Claim,
    bucket: Bucket,
    claim_results: [Option<ClaimResult>; CLAIM_REPLICAS_PER_BUCKET],
    calls: Calls<'w, Claim>,
    awaited: Groups,
    /// They are short of disk or memory.
    declined: Groups,
}

impl Coordinator {
    /// For an attempt's first statement. An error promises nothing.
    pub(crate) async fn claim_to_start(&self, id: TransactionId, attempt: Attempt) -> Result<ClaimResult, Cause> {
        let epoch = self.epochs().current();
        let claim_result = self.claim(id, attempt).await?;
        if claim_result == ClaimResult::Refused {
            self.note_refused(id, epoch);
        }
        Ok(claim_result)
    }

    /// For an attempt that will never run a statement. An error promises nothing.
    pub(crate) async fn claim_as_rival(&self, id: TransactionId, rival: Attempt) -> Result<ClaimResult, Cause> {
        let epoch = self.epochs().current();
        let claim_result = self.claim(id, rival).await?;
        if claim_result <= ClaimResult::Refused {
            self.note_refused(id, epoch);
        }
        Ok(claim_result)
    }

    async fn claim(&self, id: TransactionId, attempt: Attempt) -> Result<ClaimResult, Cause> {
        let claim = Claim { id, attempt, is_committing: false, is_contended: false, insists: false };
        let claim_result = Canvass::new(self, claim).run(&[]).await?;
        // A successor's claim replicas are empty, though their predecessors may have let another attempt commit.
        let is_old =
            claim_result < ClaimResult::Passed && Rule::RefuseOldClaims.holds() && self.may_precede_loss(id).await?;
        Ok(match claim_result {
            _ if is_old => ClaimResult::Committing,
            ClaimResult::Granted => self.claim_result_before_loss(id).await?,
            claim_result => claim_result,
        })
    }

    pub(crate) async fn claim_for_write(&self, id: TransactionId) -> Result<(), Cause> {
        let claim = Claim { id, attempt: Attempt::ANY_WRITE, is_committing: true, is_contended: false, insists: false };
        let mut canvass = Canvass::new(self, claim);
        let reason = match canvass.run_briefly().await {
            None | Some(ClaimResult::Granted) => {
                if !canvass.has_majority() {
                    self.note_unclaimed(id);
                }
                return Ok(());
            }
            Some(ClaimResult::Passed) => "this session has started a later one",
            Some(ClaimResult::Refused | ClaimResult::Committing) => "a transaction has used it",
        };
        Err(Cause::new(
            Code::TransactionTooOld,
            format!("number {} cannot name a retryable write: {reason}", id.number),
        ))
    }

    pub(crate) async fn claim_to_commit(
        &self,
        id: TransactionId,
        attempt: Attempt,
        is_contended: bool,
        locked: &[GroupId],
    ) -> Result<(), Abort> {
        let claim = Claim { id, attempt, is_committing: true, is_contended, insists: false };
        match Canvass::new(self, claim).run(locked).await {
            Ok(ClaimResult::Granted) => Ok(()),
            Ok(ClaimResult::Passed) => Err(Abort::Superseded),
            Ok(ClaimResult::Refused | ClaimResult::Committing) => Err(Abort::Split),
            Err(cause) => Err(cause.into()),
        }
    }
}

/// What a rival may tell its client. Only `NoSuchTransaction` says that the ID will never commit.
pub(crate) fn defeat(id: TransactionId, claim_result: ClaimResult, reason: Option<&str>) -> Cause {
    match claim_result {
        ClaimResult::Granted | ClaimResult::Refused => aborted(id, reason.unwrap_or(SPLIT)),
        ClaimResult::Passed => {
            let message = format!("transaction {} is too old: this session has started a later one", id.number);
            Cause::new(Code::TransactionTooOld, message)
        }
        ClaimResult::Committing => {
            let message = format!("transaction {} has been run before, and told to commit", id.number);
            Cause::new(Code::ConflictingOperationInProgress, message)
        }
    }
}

impl<'w> Canvass<'w> {
    fn new(worker: &'w Coordinator, claim: Claim) -> Self {
        let (bucket, claim_results) = (ClaimReplica::bucket_of(claim.id.session), [None; CLAIM_REPLICAS_PER_BUCKET]);
        Self {
            worker,
            claim,
            bucket,
            claim_results,
            calls: Calls::default(),
            awaited: Groups::new(),
            declined: Groups::new(),
        }
    }

    /// Returns the gravest claim result, once a majority has ruled. While it waits for an election, the attempt's locks
    /// in `locked` go to whoever wants them.
    async fn run(mut self, locked: &[GroupId]) -> Result<ClaimResult, Cause> {
        let (worker, began, attempt) = (self.worker, self.worker.now().instant, self.claim.attempt);
        let report = |stall| {
            for &group in locked.iter().filter(|&&group| !worker.is_silent(group)) {
                worker.tell(group, RouterMessage::Stalled { attempt, stall });
            }
        };
        let (mut pause, mut was_stranded) = (*PAUSES.start(), false);
        loop {
            let (claim_placement, now) = (worker.process().claim_placement.get(), worker.now().instant);
            if pause == *PAUSES.end() || !self.expects_majority(&claim_placement) {
                self.ask(&claim_placement, now - began >= SEARCH_AFTER);
            }
            let ruled = worker.until(now + pause, pin!(self.listen(&claim_placement))).await.flatten();
            if let Some(claim_result) = ruled {
                assert!(self.has_majority(), "{attempt:?} would go on with only {:?}", self.claim_results);
                was_stranded.then(|| report(Stall::Running));
                return Ok(claim_result);
            }
            if self.claim.insists && self.awaited.is_empty() {
                worker.sleep(pause).await;
            }
            let patience = worker.config().election_wait;
            if worker.is_cut_off() {
                return Err(cut_off());
            } else if worker.now().instant - began >= patience {
                let message = format!("too few of the groups that rule on its ID have answered in {patience:?}");
                return Err(Cause::new(Code::HostUnreachable, message));
            }
            if self.is_stranded(&claim_placement) {
                was_stranded = true;
                report(Stall::Stranded);
            }
            (self.claim.insists, pause) = (true, (pause * 2).min(*PAUSES.end()));
        }
    }

    /// Returns the gravest claim result, once a majority has ruled or it seems that none will. It never insists.
    async fn run_briefly(&mut self) -> Option<ClaimResult> {
        let (worker, mut pause) = (self.worker, *PAUSES.start());
        let give_up_at = worker.now().instant + WRITE_PATIENCE;
        loop {
            let (claim_placement, now) = (worker.process().claim_placement.get(), worker.now().instant);
            let is_down = |group| worker.troubled_for(group) >= WRITE_PATIENCE;
            let may_rule = |group| !self.declined.contains(&group) && !is_down(group);
            if now >= give_up_at
                || !self.is_majority_without(|claim_replica| !claim_placement.places_of(claim_replica).any(may_rule))
            {
                return self.claim_results.into_iter().flatten().max();
            }
            self.ask(&claim_placement, false);
            match worker.until(now + pause, pin!(self.listen(&claim_placement))).await {
                Some(Some(claim_result)) => return Some(claim_result),
                Some(None) => worker.sleep(pause).await,
                None => {}
            }
            pause = (pause * 2).min(*PAUSES.end());
        }
    }

    /// Whichever groups may hold a claim replica that has not ruled, and have no request outstanding.
    fn ask(&mut self, claim_placement: &ClaimPlacement, is_overdue: bool) {
        let worker = self.worker;
        let mut groups: Groups =
            self.unruled().flat_map(|claim_replica| claim_placement.places_of(claim_replica)).collect();
        let is_missing = self.claim.insists && groups.iter().any(|group| !self.awaited.contains(group));
        if is_missing && (is_overdue || worker.is_silent(GroupId::CATALOG)) {
            groups.extend(worker.directory().groups().into_iter().chain([GroupId::CATALOG]));
        }
        for group in groups {
            if !self.awaited.contains(&group) {
                self.awaited.push(group);
                self.calls.push(group, worker.call(group, self.claim, None));
            }
        }
    }

    /// `None` if every group has answered, and that is not enough.
    async fn listen(&mut self, claim_placement: &ClaimPlacement) -> Option<ClaimResult> {
        while !self.has_majority() {
            let (group, answer) = self.calls.next().await?;
            self.awaited.retain(|awaited| *awaited != group);
            if matches!(answer, Ok(None)) && !self.declined.contains(&group) {
                self.declined.push(group);
            }
            let Ok(Some(claim_results)) = answer else { continue };
            for ((claim_replica, known), claim_result) in
                self.bucket.into_iter().zip(&mut self.claim_results).zip(claim_results)
            {
                *known = known.or(claim_result);
                let is_misplaced = match claim_result {
                    None => claim_placement.places_of(claim_replica).eq([group]),
                    Some(_) => claim_placement.places_of(claim_replica).all(|place| place != group),
                };
                if is_misplaced {
                    self.worker.note_missed_claim_replica();
                }
            }
        }
        self.claim_results.iter().flatten().copied().max()
    }

    fn has_majority(&self) -> bool {
        self.claim_results.iter().flatten().count() >= MAJORITY
    }

    fn expects_majority(&self, claim_placement: &ClaimPlacement) -> bool {
        let will_answer = |group| self.awaited.contains(&group) && !self.worker.is_silent(group);
        self.is_majority_without(|claim_replica| !claim_placement.places_of(claim_replica).any(will_answer))
    }

    fn is_stranded(&self, claim_placement: &ClaimPlacement) -> bool {
        !self.is_majority_without(|claim_replica| {
            claim_placement.places_of(claim_replica).any(|group| self.worker.is_silent(group))
        })
    }

    fn is_majority_without(&self, is_lacking: impl Fn(ClaimReplica) -> bool) -> bool {
        CLAIM_REPLICAS_PER_BUCKET - self.unruled().filter(|&claim_replica| is_lacking(claim_replica)).count()
            >= MAJORITY
    }

    fn unruled(&self) -> impl Iterator<Item = ClaimReplica> {
        self.bucket
            .into_iter()
            .zip(self.claim_results)
            .filter_map(|(claim_replica, claim_result)| claim_result.is_none().then_some(claim_replica))
    }
}

pub(crate) fn aborted(id: TransactionId, reason: &str) -> Cause {
    Cause::new(Code::NoSuchTransaction, format!("transaction {} has been aborted: {reason}", id.number))
}
