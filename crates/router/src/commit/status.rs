//! The outcome of a transaction that this router did not run.
//!
//! Invariant: a status is "aborted" only when the ID can commit nowhere. So every group must refuse it, including those
//! that do not exist yet: the ID is written to the catalog before the list of groups is read, and a new group is listed
//! before it is given those IDs. Until then it has nothing to vote on, or if it replaces a lost one, routers check for it.
//! Such a *fence* lasts as long as the promise, which is for good. See `fences`.
//!
//! A fence is no proof, since a group that is listed just before it may have committed the ID. `prove_abort` alone decides that
//! none has, after the last listing, and keeps that as a second bit. Only that bit outlasts the loss of a group.

use std::pin::pin;
use std::time::Duration;

use waybill_catalog::GroupEntry;
use waybill_protocol::{Decision, GroupId, GroupIncarnation, Rule, TransactionId, Vote, request};

use super::fences::{Bit, Fences};
use super::token::RecoveryToken;
use super::{Coordinator, lost_outcome};
use crate::error::{Cause, Result, is_outage};

/// Long enough for most elections to end.
const PENDING_AFTER: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Committed,
    Aborted,
    /// A group that is needed for the answer has no primary.
    Pending,
    /// Said only to someone who looks without settling: no commit is known so far.
    Unsettled,
}

/// What counts as a commit of an ID.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sought {
    Transaction,
    TransactionOrWrite,
}

/// What some groups have shown of an ID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shown {
    Nothing,
    /// A retryable write, which was not sought.
    OnlyWrite,
    Commit,
}

impl Coordinator {
    /// Gives up on an inquiry that is waiting for a group without a primary.
    pub(crate) async fn unless_electing<T>(
        &self,
        inquiry: impl Future<Output = Result<T, Cause>>,
    ) -> Result<Option<T>, Cause> {
        let mut inquiry = pin!(inquiry);
        loop {
            match self.until(self.now().instant + PENDING_AFTER, inquiry.as_mut()).await {
                Some(Err(cause)) if is_outage(cause.code) => return Ok(None),
                Some(answer) => return answer.map(Some),
                None if self.any_troubled() => return Ok(None),
                None => {}
            }
        }
    }

    /// A token finds a commit with fewer groups. But it speaks of one attempt, and "aborted" speaks of the ID.
    pub(crate) async fn settle_id(&self, id: TransactionId, token: Option<RecoveryToken>) -> Result<bool, Cause> {
        let inquire = |token| self.inquire(id, token, Sought::TransactionOrWrite);
        Ok(token.is_some() && inquire(token).await? || Box::pin(self.finds_commit(id)).await || inquire(None).await?)
    }

    /// Whether it committed. If not, it never will.
    pub(crate) async fn inquire(
        &self,
        id: TransactionId,
        token: Option<RecoveryToken>,
        sought: Sought,
    ) -> Result<bool, Cause> {
        self.load_key().await?;
        if let Some(token) = token.filter(|token| !token.groups.is_empty() && token.proves(self, id))
            && self.find_voters(&token.groups).await?
        {
            let has_committed = self.inquire_of(id, &token.groups, true, sought).await? == Shown::Commit;
            // A successor refuses whatever its predecessor had voted for, and the token may lack the other voters.
            if has_committed || !token.groups.iter().all(|&group| self.group_incarnations().is_successor(group)) {
                return Ok(has_committed);
            }
        }
        Ok(!self.prove_abort(id, sought).await?)
    }

    /// False if it has committed. It fails if a lost or forgotten group may have committed it.
    async fn prove_abort(&self, id: TransactionId, sought: Sought) -> Result<bool, Cause> {
        // The groups known already come first, so that a commit is found even while the catalog elects.
        let (mut asked, mut listed) = (Vec::new(), Vec::new());
        let mut shown = self.inquire_of_unasked(id, &mut asked, sought).await?;
        if shown != Shown::Commit && Rule::JudgeAfterListing.holds() {
            listed = self.load_groups().await?;
            shown = shown.max(self.inquire_of_unasked(id, &mut asked, sought).await?);
        }
        if shown != Shown::Commit {
            // It alone has the writes to `config`.
            shown = shown.max(self.inquire_of(id, &[GroupId::CATALOG], false, sought).await?);
        }
        if shown == Shown::Commit {
            return Ok(false);
        }
        self.recovery().check_outcome_known(id).await?;
        Fences(&self.with_reserve()).add(id, shown == Shown::OnlyWrite).await?;
        let (judged, relisted) = (asked.len(), self.load_groups().await?);
        shown = shown.max(self.inquire_of_unasked(id, &mut asked, sought).await?);
        // A loss since then hides nothing, if the group that was lost had refused the ID.
        let losses = |all: &[GroupEntry], group| all.iter().find(|it| it.id == group).map(|it| it.losses);
        let hides_nothing =
            |&(group, _): &_| losses(&relisted, group) == Some(losses(&listed, group).map_or(0, |it| it + 1));
        if shown != Shown::Commit && !asked[judged..].iter().all(hides_nothing) && Rule::JudgeAfterListing.holds() {
            self.recovery().check_outcome_known(id).await?;
        }
        if shown == Shown::Nothing {
            Fences(&self.with_reserve()).check_travels(id).await?;
            Fences(&self.with_reserve()).set(id, Bit::Proven).await?;
        }
        Ok(shown != Shown::Commit)
    }

    async fn inquire_of_unasked(
        &self,
        id: TransactionId,
        asked: &mut Vec<(GroupId, Option<GroupIncarnation>)>,
        sought: Sought,
    ) -> Result<Shown, Cause> {
        let known = self.directory().groups().into_iter().map(|group| (group, self.group_incarnations().of(group)));
        let unasked: Vec<_> = known.filter(|it| !asked.contains(it)).collect();
        let groups: Vec<_> = unasked.iter().map(|&(group, _)| group).collect();
        asked.extend(unasked);
        self.inquire_of(id, &groups, false, sought).await
    }

    /// Whether any of the groups has committed the ID, or has prepared an attempt that commits. Those that have not
    /// voted refuse it from now on. If they are `all_voters`, an aborted participant list speaks for all. One refusal does not: its
    /// group may have replaced one that had voted otherwise.
    pub(super) async fn inquire_of(
        &self,
        id: TransactionId,
        groups: &[GroupId],
        all_voters: bool,
        sought: Sought,
    ) -> Result<Shown, Cause> {
        let mut polls = self.call_each(groups, |_| request::Poll { id, attempt: None });
        let (mut shown, mut missing) = (Shown::Nothing, None);
        while let Some((_, answer)) = polls.next().await {
            let participant_list = match answer {
                Ok(Vote::Committed { .. }) => return Ok(Shown::Commit),
                Ok(Vote::Written) if sought == Sought::TransactionOrWrite => return Ok(Shown::Commit),
                Ok(Vote::Written) => {
                    shown = Shown::OnlyWrite;
                    continue;
                }
                Ok(Vote::Prepared { participant_list, .. }) => participant_list,
                Ok(Vote::InDoubtAfterLoss(in_doubt_after_loss)) => in_doubt_after_loss.participant_list,
                Ok(Vote::Refused { .. }) => continue,
                Ok(Vote::Abstained) => {
                    missing = missing.or_else(|| Some(lost_outcome()));
                    continue;
                }
                Err(cause) => {
                    missing = Some(cause);
                    continue;
                }
            };
            if self.settle(participant_list).await? != Decision::Abort {
                return Ok(Shown::Commit);
            } else if all_voters {
                // The others' refusals still matter, in that they free its locks.
                polls.detach();
                return Ok(shown);
            }
        }
        missing.map_or(Ok(shown), Err)
    }
}
