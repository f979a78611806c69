//! Taking one claim to its session's claim replicas, wherever they are, until three have ruled.
//!
//! All five are asked, so that the number is known to have been used while any of them is left.

use std::pin::pin;
use std::time::Duration;

use waybill_catalog::{ClaimPlacement, Groups};
use waybill_document::Code;
use waybill_protocol::{
    Bucket, CLAIM_REPLICAS_PER_BUCKET, Claim, ClaimReplica, ClaimResult, GroupId, RouterMessage, Stall,
};

use super::Coordinator;
use crate::error::Cause;
use crate::runtime::{Backoff, Calls, cut_off};

pub(in crate::commit) const MAJORITY: usize = CLAIM_REPLICAS_PER_BUCKET / 2 + 1;
/// Before groups that have answered without a claim replica's claim result are asked again.
const PAUSES: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(100));
/// A claim replica that has been missing for this long is sought in every group, whatever the catalog says.
const SEARCH_AFTER: Duration = Duration::from_secs(1);
/// How long a retryable write waits for its claim replicas. It does not wait for a group that has had no primary for as long, but a
/// shorter lack says little: every link begins that way.
const WRITE_PATIENCE: Duration = Duration::from_millis(500);

/// One claim on its way round the claim replicas. Dropping it drops its requests, so a silent group builds up no backlog.
pub(in crate::commit) struct Canvass<'w> {
    worker: &'w Coordinator,
    claim: Claim,
    bucket: Bucket,
    claim_results: [Option<ClaimResult>; CLAIM_REPLICAS_PER_BUCKET],
    calls: Calls<'w, Claim>,
    awaited: Groups,
    /// They are short of disk or memory.
    declined: Groups,
}

impl<'w> Canvass<'w> {
    pub(in crate::commit) fn new(worker: &'w Coordinator, claim: Claim) -> Self {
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
    pub(in crate::commit) async fn run(&mut self, locked: impl Fn() -> Groups) -> Result<ClaimResult, Cause> {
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
                assert!(self.has_majority(), "{attempt:?} would go on with only {:?}", self.claim_results);
                was_stranded.then(|| report(Stall::Running));
                return Ok(claim_result);
            }
            if self.claim.insists && self.awaited.is_empty() {
                worker.sleep(backoff.pause()).await;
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
            self.claim.insists = true;
            backoff.double();
        }
    }

    /// Returns the gravest claim result, once a majority has ruled or it seems that none will. It never insists.
    pub(in crate::commit) async fn run_briefly(&mut self) -> Option<ClaimResult> {
        let (worker, mut backoff) = (self.worker, PAUSES);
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
            match worker.until(now + backoff.pause(), pin!(self.listen(&claim_placement))).await {
                Some(Some(claim_result)) => return Some(claim_result),
                Some(None) => worker.sleep(backoff.pause()).await,
                None => {}
            }
            backoff.double();
        }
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
            self.unruled().flat_map(|claim_replica| claim_placement.places_of(claim_replica)).collect();
        let is_missing = self.claim.insists && groups.iter().any(|group| !self.awaited.contains(group));
        if is_missing && (is_overdue || worker.is_silent(GroupId::CATALOG)) {
            groups.extend(worker.directory().groups().into_iter().chain([GroupId::CATALOG]));
        }
        groups.into_iter().for_each(|group| self.ask_group(group));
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

    /// Those that the claim replicas have shown. Any request that is outstanding is dropped.
    pub(in crate::commit) fn into_anchors(self) -> Groups {
        let mut anchors = Groups::new();
        for claim_result in self.claim_results {
            match claim_result {
                Some(ClaimResult::Anchored(anchor)) if !anchors.contains(&anchor) => anchors.push(anchor),
                _ => {}
            }
        }
        anchors
    }

    pub(in crate::commit) fn has_result(&self, claim_result: ClaimResult) -> bool {
        self.claim_results.contains(&Some(claim_result))
    }

    pub(in crate::commit) fn has_majority(&self) -> bool {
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
