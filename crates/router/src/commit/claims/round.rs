//! Taking one claim to its session's claim replicas, wherever they are, until three have ruled.
//!
//! All five are asked, or told by a rider, so that the number is known to have been used while any of them is left.

use std::pin::pin;
use std::time::Duration;

use waybill_catalog::{ClaimPlacement, Groups};
use waybill_document::Code;
use waybill_protocol::{Claim, ClaimResult, GroupId, RouterMessage, Stall};

use super::Coordinator;
use super::quorum::{ClaimQuorum, ClaimResults};
use super::shortlist::Shortlist;
use crate::error::Cause;
use crate::runtime::{Backoff, Calls, cut_off};

/// Before groups that have answered without a claim replica's claim result are asked again.
const PAUSES: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(100));
/// A claim replica that has been missing for this long is sought in every group, whatever the catalog says.
const SEARCH_AFTER: Duration = Duration::from_secs(1);
/// How long a retryable write waits for its claim replicas. It does not wait for a group that has had no primary for as long, but a
/// shorter lack says little: every link begins that way.
const WRITE_PATIENCE: Duration = Duration::from_millis(500);

/// One claim on its way round the claim replicas. Dropping it drops its requests, so a silent group builds up no backlog.
pub(super) struct ClaimRound<'w> {
    worker: &'w Coordinator,
    claim: Claim,
    quorum: ClaimQuorum,
    calls: Calls<'w, Claim>,
    awaited: Groups,
    /// They are short of disk or memory.
    declined: Groups,
}

impl<'w> ClaimRound<'w> {
    pub(super) fn new(worker: &'w Coordinator, claim: Claim) -> Self {
        let (calls, awaited, declined) = Default::default();
        Self { worker, claim, quorum: ClaimQuorum::new(claim.id.session), calls, awaited, declined }
    }

    /// Returns the gravest claim result, once a majority has ruled. While it waits for an election, the attempt's locks
    /// in `locked` go to whoever wants them.
    pub(super) async fn run(&mut self, locked: impl Fn() -> Groups) -> Result<ClaimResult, Cause> {
        let (worker, began, attempt) = (self.worker, self.worker.now().instant, self.claim.attempt);
        let report = |stall| {
            for &group in locked().iter().filter(|&&group| !worker.is_silent(group)) {
                worker.tell(group, RouterMessage::Stalled { attempt, stall });
            }
        };
        self.ask(&worker.process().claim_placement.get(), false);
        let (mut backoff, mut was_stranded) = (PAUSES, false);
        loop {
            let (claim_placement, now) = (worker.process().claim_placement.get(), worker.now().instant);
            if backoff.is_longest() || !self.expects_majority(&claim_placement) {
                self.ask(&claim_placement, now - began >= SEARCH_AFTER);
            }
            let ruled = worker.until(now + backoff.pause(), pin!(self.listen(&claim_placement))).await.flatten();
            if let Some(claim_result) = ruled {
                was_stranded.then(|| report(Stall::Running));
                return Ok(claim_result);
            }
            if self.claim.insists && self.awaited.is_empty() {
                worker.sleep(backoff.pause()).await;
            }
            let patience = worker.config().election_wait;
            if worker.is_giving_up() {
                return Err(cut_off());
            } else if worker.now().instant - began >= patience {
                let message = format!("too few of the groups that rule on its ID have answered in {patience:?}");
                return Err(Cause::new(Code::HostUnreachable, message));
            }
            if self.is_stranded(&claim_placement) {
                was_stranded = true;
                report(Stall::Stranded);
            }
            self.claim.insists = true;
            backoff.double();
        }
    }

    /// Returns once a majority has ruled, or it seems that none will. It never insists.
    pub(super) async fn run_briefly(&mut self) {
        if self.claim.is_for_write() && self.try_shortlist().await {
            return;
        }
        let (worker, mut backoff) = (self.worker, PAUSES);
        let mut patience = WRITE_PATIENCE;
        loop {
            let (claim_placement, now) = (worker.process().claim_placement.get(), worker.now().instant);
            let is_down = |group| worker.troubled_for(group) >= WRITE_PATIENCE;
            let may_rule = |group| !self.declined.contains(&group) && !is_down(group);
            if patience.is_zero()
                || !self
                    .quorum
                    .could_decide_without(|claim_replica| !claim_placement.places_of(claim_replica).any(may_rule))
            {
                return;
            }
            self.ask(&claim_placement, false);
            match worker.until(now + patience.min(backoff.pause()), pin!(self.listen(&claim_placement))).await {
                Some(Some(_)) => return,
                Some(None) => worker.sleep(backoff.pause()).await,
                None => {}
            }
            // If that took longer, this router was itself held up, and its requests may only just have left.
            patience = patience.saturating_sub((worker.now().instant - now).min(2 * backoff.pause()));
            backoff.double();
        }
    }

    /// Whether a majority has ruled in the time that it usually takes. Only then are riders sent, so no group gets the claim twice.
    async fn try_shortlist(&mut self) -> bool {
        let (worker, claim_placement) = (self.worker, self.worker.process().claim_placement.get());
        // A rider that is overtaken leaves a gap in its row's run of numbers, by which a blind bucket's new IDs are known.
        if worker.recovery().may_be_blind(self.claim.id.session) {
            return false;
        }
        let Some(Shortlist { asked, riding, patience }) =
            Shortlist::new(worker, &claim_placement, self.quorum.bucket())
        else {
            return false;
        };
        asked.into_iter().for_each(|group| self.ask_group(group));
        let verdict =
            worker.until(worker.now().instant + patience, pin!(self.listen(&claim_placement))).await.flatten();
        if verdict.is_some() {
            riding.into_iter().for_each(|group| worker.tell_of_claim(group, self.claim.id));
        }
        verdict.is_some()
    }

    fn ask_group(&mut self, group: GroupId) {
        if !self.awaited.contains(&group) {
            self.awaited.push(group);
            self.calls.push(group, self.worker.call(group, self.claim, None));
        }
    }

    /// Whichever groups may hold a claim replica that has not ruled, and have no request outstanding.
    fn ask(&mut self, claim_placement: &ClaimPlacement, is_overdue: bool) {
        let worker = self.worker;
        let mut groups: Groups =
            self.quorum.unruled().flat_map(|claim_replica| claim_placement.places_of(claim_replica)).collect();
        let is_missing = self.claim.insists && groups.iter().any(|group| !self.awaited.contains(group));
        if is_missing && (is_overdue || worker.is_silent(GroupId::CATALOG)) {
            groups.extend(worker.directory().groups().into_iter().chain([GroupId::CATALOG]));
        }
        groups.into_iter().for_each(|group| self.ask_group(group));
    }

    /// `None` if every group has answered, and that is not enough.
    async fn listen(&mut self, claim_placement: &ClaimPlacement) -> Option<ClaimResult> {
        while self.quorum.verdict().is_none() {
            let (group, answer) = self.calls.next().await?;
            self.awaited.retain(|awaited| *awaited != group);
            if matches!(answer, Ok(None)) && !self.declined.contains(&group) {
                self.declined.push(group);
            }
            if let Ok(Some(claim_results)) = answer {
                self.quorum.record(claim_results);
                self.check_places(claim_placement, group, claim_results);
            }
        }
        self.quorum.verdict()
    }

    /// Notices a group that lacks a claim replica which it should hold, or holds one that it should not.
    fn check_places(&self, claim_placement: &ClaimPlacement, group: GroupId, claim_results: ClaimResults) {
        let is_misplaced = |(claim_replica, claim_result)| match claim_result {
            None => claim_placement.places_of(claim_replica).eq([group]),
            Some(_) => claim_placement.places_of(claim_replica).all(|place| place != group),
        };
        if self.quorum.bucket().into_iter().zip(claim_results).any(is_misplaced) {
            self.worker.note_missed_claim_replica();
        }
    }

    /// Any request that is outstanding is dropped.
    pub(super) fn into_quorum(self) -> ClaimQuorum {
        self.quorum
    }

    fn expects_majority(&self, claim_placement: &ClaimPlacement) -> bool {
        let will_answer = |group| self.awaited.contains(&group) && !self.worker.is_silent(group);
        self.quorum.could_decide_without(|claim_replica| !claim_placement.places_of(claim_replica).any(will_answer))
    }

    fn is_stranded(&self, claim_placement: &ClaimPlacement) -> bool {
        !self.quorum.could_decide_without(|claim_replica| {
            claim_placement.places_of(claim_replica).any(|group| self.worker.is_silent(group))
        })
    }
}
