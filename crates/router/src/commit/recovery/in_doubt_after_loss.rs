//! Settling a participant list that names a group which has been lost, and its vote with it.
//!
//! Invariant: a transaction commits nowhere until every group has pre-committed it. So if none of those that are left has, it
//! aborts. If any has, no group can have refused it, and it commits at the time that was pre-committed. The rest pre-commit it first, in
//! case that one is lost next. But if none of them has a write of it they abstain, and its outcome is unknown for good.
//!
//! Format 29 acknowledged most commits after one round. Its prepares count as pre-committed, but their time must be guessed.
//! Those that the lost group is known to have dropped are aborted first; see `one_round`.
//!
//! Those groups are told of the loss before its successor is listed. From then on they take no decision but one that is
//! reached here, from votes that no longer change; see `losses` in the shard's crate.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use waybill_catalog::{GroupEntry, Groups};
use waybill_protocol::{
    Ask, Decision, GroupId, InDoubtAfterLoss, ParticipantList, PrecommitRecord, Rule, Timestamp, Vote, request,
};

use super::Recovery;
use crate::error::{Cause, unexpected_reply};
use crate::runtime::Calls;

const PARTICIPANT_LISTS_IN_FLIGHT_MAX: usize = 32;

impl Recovery {
    /// Comes before a successor is listed, which would refuse every transaction that its predecessor had voted for.
    /// It needs every other group, but for those that have been formed again too.
    pub(crate) async fn write_off_votes_of(&self, lost: &GroupEntry) -> Result<(), Cause> {
        let listed = self.load_groups().await?;
        if self.group_incarnations().of(lost.id) != Some(lost.group_incarnation) {
            return Ok(());
        }
        let is_left = |group: &GroupId| *group != lost.id && !self.is_usurped(*group);
        let left: Vec<_> = listed.iter().map(|group| group.id).filter(is_left).collect();
        let ending = self.epoch();
        // A claim that the old numbers miss is answered in the new epoch, and so is not acted on.
        self.begin_epoch(&listed, &left).await?;
        let anchored = self.record_loss_watermarks(&left).await?;
        let voter = self.lost_since_upgrade(lost.id).await?.unwrap_or(lost.group_incarnation);
        self.abort_dropped_by((lost.id, voter), &left).await?;
        // A standby's catalog votes on every batch, and may be the only group left that holds one.
        let is_standby = !self.cluster_mode().await?.is_writable();
        let all_voters = Vec::from_iter(left.iter().copied().chain(is_standby.then_some(GroupId::CATALOG)));
        let write_off = |_| request::WriteOff { lost: lost.id, group_incarnation: lost.group_incarnation };
        let mut calls = self.call_each(&all_voters, write_off);
        let mut participant_lists = Vec::new();
        while let Some((_, answer)) = calls.next().await {
            participant_lists.extend(answer?);
        }
        // A group that was sent no statements could otherwise prepare later, and not know of the loss.
        let close = async |participant_list: ParticipantList| {
            let voters: Groups =
                participant_list.groups.iter().copied().filter(|group| all_voters.contains(group)).collect();
            self.call_each(&voters, |_| poll_without(&participant_list, &BTreeSet::from([lost.id]))).all().await
        };
        // The participant lists may be the successor's, if another router has listed it meanwhile.
        if self.load_groups().await?.iter().any(|it| (it.id, it.group_incarnation) == (lost.id, lost.group_incarnation))
        {
            stream::iter(participant_lists)
                .map(close)
                .buffer_unordered(PARTICIPANT_LISTS_IN_FLIGHT_MAX)
                .try_collect::<()>()
                .await?;
            self.record_anchors_votes(anchored).await?;
            self.record_numbers_reached(&left, ending).await?;
        }
        Ok(())
    }

    /// Returns once the groups that are left have stored the decision. They forget it in the usual way.
    /// An abort may be an abstention, which `confirm_abort` finds out.
    pub(in crate::commit) async fn settle_in_doubt_after_loss(
        &self,
        InDoubtAfterLoss { participant_list, lost, .. }: InDoubtAfterLoss,
    ) -> Result<Decision, Cause> {
        self.settle_without(&participant_list, lost).await
    }

    pub(super) async fn settle_without(
        &self,
        participant_list: &ParticipantList,
        mut lost: BTreeSet<GroupId>,
    ) -> Result<Decision, Cause> {
        loop {
            let left: Groups = participant_list.groups.iter().copied().filter(|group| !lost.contains(group)).collect();
            let votes = votes_in(self.call_each(&left, |_| poll_without(participant_list, &lost))).await?;
            if note_further_losses(&mut lost, &votes) {
                continue;
            }
            let (id, attempt, precommit_record) =
                (participant_list.id, participant_list.attempt, precommit_record_among(&votes));
            let mut decision = decision_of(&votes, precommit_record)?;
            if let Some(Decision::Commit(time)) = decision {
                let precommit = |_| request::Precommit { id, attempt, lost: lost.clone(), precommit_record, time };
                let votes = votes_in(self.call_each(&left, precommit)).await?;
                if note_further_losses(&mut lost, &votes) {
                    continue;
                }
                // The only group that had pre-committed it may have been lost since, and the rest have aborted it already.
                decision = decision_of(&votes, precommit_record)?;
            }
            let decide = |_| request::DecideWithout { attempt, decision, lost: lost.clone() };
            let objections = votes_in(self.call_each(&left, decide)).await?;
            if !note_further_losses(&mut lost, &objections) {
                return Ok(decision.unwrap_or(Decision::Abort));
            }
        }
    }
}

fn poll_without(participant_list: &ParticipantList, lost: &BTreeSet<GroupId>) -> request::PollWithout {
    request::PollWithout { id: participant_list.id, attempt: participant_list.attempt, lost: lost.clone() }
}

/// Whether there were any.
fn note_further_losses(lost: &mut BTreeSet<GroupId>, votes: &[Vote]) -> bool {
    let before = lost.len();
    for vote in votes {
        if let Vote::InDoubtAfterLoss(in_doubt_after_loss) = vote {
            lost.extend(&in_doubt_after_loss.lost);
        }
    }
    lost.len() > before
}

async fn votes_in(mut calls: Calls<'_, impl Ask<Reply: Into<Option<Vote>>>>) -> Result<Vec<Vote>, Cause> {
    let mut votes = Vec::new();
    while let Some((_, answer)) = calls.next().await {
        votes.extend(answer?.into());
    }
    Ok(votes)
}

/// The most that any of the groups has logged.
fn precommit_record_among(votes: &[Vote]) -> PrecommitRecord {
    let logged = votes.iter().filter_map(|vote| match vote {
        Vote::InDoubtAfterLoss(in_doubt_after_loss) => Some(in_doubt_after_loss.precommit_record),
        _ => None,
    });
    match logged.max().unwrap_or_default() {
        PrecommitRecord::Absent if !Rule::AbortNotPrecommitted.holds() => PrecommitRecord::Untimed,
        PrecommitRecord::At(_) if !Rule::KeepPrecommittedTime.holds() => PrecommitRecord::Untimed,
        most => most,
    }
}

/// `None` if they must abstain.
fn decision_of(votes: &[Vote], precommit_record: PrecommitRecord) -> Result<Option<Decision>, Cause> {
    let (mut latest, mut has_writes, mut is_refused, mut is_superseded) = (Timestamp::ZERO, false, false, false);
    let mut has_abstained = false;
    for vote in votes {
        match vote {
            Vote::Committed { time: Some(time) } => return Ok(Some(Decision::Commit(*time))),
            Vote::Committed { time: None } => is_superseded = true,
            Vote::Refused { .. } | Vote::Written => is_refused = true,
            Vote::InDoubtAfterLoss(in_doubt_after_loss) => {
                (latest, has_writes) =
                    (latest.max(in_doubt_after_loss.time), has_writes || in_doubt_after_loss.has_writes);
            }
            // Then none of the others has a write either.
            Vote::Abstained => has_abstained = true,
            Vote::Prepared { .. } => return Err(unexpected_reply()),
        }
    }
    Ok(match precommit_record {
        _ if is_refused => Some(Decision::Abort),
        _ if is_superseded => Some(Decision::Superseded),
        PrecommitRecord::Absent if !has_abstained => Some(Decision::Abort),
        PrecommitRecord::At(time) if has_writes => Some(Decision::Commit(time)),
        PrecommitRecord::Untimed if has_writes => Some(Decision::Commit(latest)),
        _ => None,
    })
}
