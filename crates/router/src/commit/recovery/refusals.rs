//! When one group's refusal shows that an attempt has aborted. A router that has prepared it, and one that settles it, both ask here.
//!
//! A group that has refused will never prepare, so nobody can pre-commit the attempt, and one refusal is usually enough. But a
//! successor refuses whatever its predecessor had voted for. And a participant list of one round would commit if the refusal were lost.
//!
//! Invariant: no group is told to abort before `overrule_successors`, and no client before `confirm_refusal`.
//! Both take `prepared_at`, the mark from before the first prepare, which only the router that sent it knows.

use std::collections::BTreeSet;

use waybill_catalog::Groups;
use waybill_protocol::{Decision, GroupId, ParticipantList, Rule, TransactionId, Vote, request};

use super::{Recovery, lost_outcome};
use crate::commit::{Abort, Tally};
use crate::error::Cause;
use crate::routing::LossMark;

impl Recovery {
    /// Comes before anyone is told to abort. A group that had been formed again too is not told of a loss, and may come back on
    /// its own disks with a commit that it has pre-committed. It would take a successor's refusal for the lost vote.
    pub(crate) async fn overrule_successors(
        &self,
        participant_list: &ParticipantList,
        tally: Tally,
        prepared_at: Option<LossMark>,
    ) -> Result<Tally, Cause> {
        let ParticipantList { id, attempt, ref groups, is_one_round } = *participant_list;
        let is_new =
            |group: &GroupId| self.group_incarnations().has_successor_since(*group, prepared_at.unwrap_or_default());
        let is_doubted = matches!(&tally.refusal, Some(Abort::Refused { by, .. }) if is_new(by));
        if groups.len() == 1 || !is_doubted || !Rule::DoubtSuccessor.holds() {
            return Ok(tally);
        }
        // One that really was asked, and refused, may count as lost too, since then nobody has pre-committed it.
        let (successors, mut lost): (Groups, _) = (groups.iter().copied().filter(is_new).collect(), BTreeSet::new());
        let mut polls = self.call_each(&successors, |_| request::Poll { id, attempt: Some(attempt) });
        while let Some((group, answer)) = polls.next().await {
            lost.extend(matches!(answer?, Vote::Refused { .. } | Vote::Written).then_some(group));
        }
        if is_one_round {
            let listed = self.load_groups().await?;
            let left: Groups = listed.iter().map(|it| it.id).filter(|&group| !self.is_usurped(group)).collect();
            for &group in &lost {
                // One from before the upgrade really was asked, and to count it as lost would commit what it refused.
                let Some(voter) = self.lost_since_upgrade(group).await? else { return Ok(tally) };
                self.abort_dropped_by((group, voter), &left).await?;
            }
        }
        Ok(match self.settle_without(participant_list, lost).await? {
            decision @ Decision::Commit(_) => Tally { decision, refusal: None, is_prepared: true },
            Decision::Abort | Decision::Superseded => tally,
        })
    }

    /// `None` if the refusal stands by itself, and the groups have still to be told. Otherwise they have stored this decision,
    /// which may be a commit. It fails if the outcome is unknown.
    pub(crate) async fn confirm_refusal(
        &self,
        participant_list: &ParticipantList,
        refusal: &Abort,
        prepared_at: Option<LossMark>,
    ) -> Result<Option<Decision>, Cause> {
        let ParticipantList { id, ref groups, is_one_round, .. } = *participant_list;
        if self.may_have_committed_in_predecessors(id, groups, prepared_at).await? {
            return Err(lost_outcome());
        }
        let since = prepared_at.unwrap_or_default();
        let is_new = |&group: &GroupId| self.group_incarnations().has_successor_since(group, since);
        let has_successor = groups.iter().any(is_new) && Rule::DoubtSuccessor.holds();
        // The abort may be an abstention, though no successor has been listed yet.
        let is_for_loss = matches!(refusal, Abort::GroupLost);
        match is_for_loss || groups.len() > 1 && (is_one_round || has_successor) {
            true => self.confirm_abort(participant_list, since).await.map(Some),
            false => Ok(None),
        }
    }

    /// Successors alone cannot say that their predecessors had not committed it.
    async fn may_have_committed_in_predecessors(
        &self,
        id: TransactionId,
        groups: &[GroupId],
        prepared_at: Option<LossMark>,
    ) -> Result<bool, Cause> {
        let known = self.group_incarnations();
        // A router's own transaction has no claim replicas, and its number does not follow a document that changes its shard key.
        if prepared_at.is_some_and(|since| groups.iter().all(|&group| known.has_successor_since(group, since))) {
            return Ok(true);
        }
        if !groups.iter().all(|&group| known.is_successor(group)) {
            return Ok(false);
        }
        // If no predecessor was sent a prepare, this spares a router's own transactions, of which no claim replica has heard.
        let may_have_reached_predecessor = prepared_at != Some(known.mark());
        Ok(self.may_be_transaction_before_loss(id).await?
            || may_have_reached_predecessor && Box::pin(self.may_precede_loss_of_claim_replicas(id)).await?)
    }

    /// Returns once every group has refused too, or one shows that it has committed after all. It fails if one has abstained.
    async fn confirm_abort(&self, participant_list: &ParticipantList, since: LossMark) -> Result<Decision, Cause> {
        let (id, attempt, groups) = (participant_list.id, participant_list.attempt, &participant_list.groups);
        'again: loop {
            let aborts = self.call_each(groups, |_| request::Decide { attempt, decision: Decision::Abort });
            let mut polls = self.call_each(groups, |_| request::Poll { id, attempt: Some(attempt) });
            let (mut is_prepared, mut has_committed) = (false, false);
            while let Some((_, answer)) = polls.next().await {
                match answer? {
                    Vote::Refused { .. } | Vote::Written => {}
                    Vote::Abstained => return Err(lost_outcome()),
                    Vote::Prepared { .. } => is_prepared = true,
                    Vote::Committed { time: None } => has_committed = true,
                    Vote::Committed { time: Some(time) } => return Ok(Decision::Commit(time)),
                    Vote::InDoubtAfterLoss(in_doubt_after_loss) => {
                        match self.settle_in_doubt_after_loss(*in_doubt_after_loss).await? {
                            Decision::Abort => continue 'again,
                            decision => return Ok(decision),
                        }
                    }
                }
            }
            if !is_prepared {
                // Unless a group has been lost since, what committed was another use of the number.
                let is_this_attempt = has_committed && self.has_successor(groups, since).await?;
                return Ok(if is_this_attempt { Decision::Superseded } else { Decision::Abort });
            }
            aborts.all().await?;
        }
    }

    /// Whether any of the groups may have taken the place of a lost one, since the mark.
    async fn has_successor(&self, groups: &[GroupId], since: LossMark) -> Result<bool, Cause> {
        let is_new = |group: GroupId| self.group_incarnations().has_successor_since(group, since);
        Ok(self.load_groups().await?.iter().any(|it| groups.contains(&it.id) && is_new(it.id))
            || groups.iter().any(|&group| self.is_usurped(group)))
    }
}
