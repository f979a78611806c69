//! Settling a ballot that names a group which has been lost, and its vote with it.
//!
//! Invariant: nobody is told of an abort while any listed group might still hold a prepare. So if all the groups that are
//! left hold one, the transaction may have been acknowledged, and cannot have been called aborted: it commits.
//! One exception is one that the lost group's last `Muster` misses, so that no key which has moved lacks its write.
//! Another is one that `needs_ratifying`, and that none of them has ratified: it has committed nowhere, and aborts. If any has,
//! no group can have refused it, and the rest ratify it before it commits, in case that one is lost next.
//! And if none of them has a write of it, nothing shows what became of it: they abstain, and its outcome is unknown for good.
//!
//! Those groups are told of the loss before its successor is listed. From then on they take no decision but one that is
//! reached here, from votes that no longer change; see `losses` in the shard's crate.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use waybill_catalog::{GroupEntry, Groups};
use waybill_protocol::{Ballot, Bereft, Decision, GroupId, Muster, Reply, Request, Timestamp, Vote};

use super::settle::vote_of;
use crate::Worker;
use crate::error::{Cause, unexpected_reply};

const BALLOTS_IN_FLIGHT_MAX: usize = 32;

impl Worker {
    /// Comes before a successor is listed, which would refuse every transaction that its predecessor had voted for.
    /// It needs every other group, but for those that have been formed again too.
    pub(crate) async fn write_off_votes_of(&self, lost: &GroupEntry) -> Result<(), Cause> {
        let listed = self.load_groups().await?;
        if self.process().foundings.of(lost.id) != Some(lost.founding) {
            return Ok(());
        }
        let is_left = |group: &GroupId| *group != lost.id && !self.0.links.borrow().is_usurped(*group);
        let left: Vec<_> = listed.iter().map(|group| group.id).filter(is_left).collect();
        self.record_old_numbers(&left).await?;
        let muster = self.last_muster_of(lost, &left).await?;
        let write_off = |_| Request::WriteOff { lost: lost.id, founding: lost.founding, muster: muster.clone() };
        let mut calls = self.call_each(&left, write_off);
        let mut ballots = Vec::new();
        while let Some((_, answer)) = calls.next().await {
            let Reply::Ballots(named) = answer.reply()? else { return Err(unexpected_reply()) };
            ballots.extend(named);
        }
        // A group that was sent no statements could otherwise prepare later, and not know of the loss.
        let close = async |ballot: Ballot| {
            let voters: Groups = ballot.groups.iter().copied().filter(|group| left.contains(group)).collect();
            self.call_each(&voters, |_| poll_without(&ballot, &BTreeSet::from([lost.id]))).all().await
        };
        // The ballots may be the successor's, if another router has listed it meanwhile.
        if self.load_groups().await?.iter().any(|it| (it.id, it.founding) == (lost.id, lost.founding)) {
            stream::iter(ballots).map(close).buffer_unordered(BALLOTS_IN_FLIGHT_MAX).try_collect::<()>().await?;
            self.record_numbers_reached(&left).await?;
        }
        Ok(())
    }

    async fn last_muster_of(&self, lost: &GroupEntry, left: &[GroupId]) -> Result<Option<Box<Muster>>, Cause> {
        let mut calls = self.call_each(left, |_| Request::FetchMuster { of: lost.id, founding: lost.founding });
        let mut musters = Vec::new();
        while let Some((_, answer)) = calls.next().await {
            let Reply::Muster(kept) = answer.reply()? else { return Err(unexpected_reply()) };
            musters.extend(kept);
        }
        Ok(musters.into_iter().max_by_key(|muster| muster.moment()))
    }

    /// Returns once the groups that are left have stored the decision. They forget it in the usual way.
    /// An abort may be an abstention, which `spread_refusal` finds out.
    pub(super) async fn settle_bereft(&self, Bereft { ballot, mut lost, .. }: Bereft) -> Result<Decision, Cause> {
        loop {
            let left: Groups = ballot.groups.iter().copied().filter(|group| !lost.contains(group)).collect();
            let (mut polls, mut votes) = (self.call_each(&left, |_| poll_without(&ballot, &lost)), Vec::new());
            while let Some((_, answer)) = polls.next().await {
                votes.push(vote_of(answer)?);
            }
            if note_further_losses(&mut lost, &votes) {
                continue;
            }
            if is_partly_ratified(&votes) {
                let ratify = |_| Request::Ratify { id: ballot.id, attempt: ballot.attempt, lost: lost.clone() };
                self.call_each(&left, ratify).all().await?;
                continue;
            }
            let decision = decision_of(&votes)?;
            if let Some(Decision::Commit(time)) = decision {
                self.call_each(&left, |_| Request::Foretell(time)).all().await?;
            }
            let decide = |_| Request::DecideWithout { attempt: ballot.attempt, decision, lost: lost.clone() };
            let (mut calls, mut objections) = (self.call_each(&left, decide), Vec::new());
            while let Some((_, answer)) = calls.next().await {
                if let Reply::Vote(vote) = answer.reply()? {
                    objections.push(vote);
                }
            }
            if !note_further_losses(&mut lost, &objections) {
                return Ok(decision.unwrap_or(Decision::Abort));
            }
        }
    }

    /// Whether any of the groups may have taken the place of a lost one, since `successors_listed_by` was this.
    pub(super) async fn has_successor(&self, groups: &[GroupId], since: u64) -> Result<bool, Cause> {
        let is_new = |group: GroupId| self.process().foundings.has_successor_since(group, since);
        Ok(self.load_groups().await?.iter().any(|it| groups.contains(&it.id) && is_new(it.id))
            || groups.iter().any(|&group| self.0.links.borrow().is_usurped(group)))
    }
}

fn poll_without(ballot: &Ballot, lost: &BTreeSet<GroupId>) -> Request {
    Request::PollWithout { id: ballot.id, attempt: ballot.attempt, lost: lost.clone() }
}

/// Whether there were any.
fn note_further_losses(lost: &mut BTreeSet<GroupId>, votes: &[Vote]) -> bool {
    let before = lost.len();
    for vote in votes {
        if let Vote::Bereft(bereft) = vote {
            lost.extend(&bereft.lost);
        }
    }
    lost.len() > before
}

fn is_partly_ratified(votes: &[Vote]) -> bool {
    let any =
        |is_unratified| votes.iter().any(|it| matches!(it, Vote::Bereft(it) if it.is_unratified == is_unratified));
    any(true) && any(false)
}

/// `None` if they must abstain.
fn decision_of(votes: &[Vote]) -> Result<Option<Decision>, Cause> {
    let (mut latest, mut has_writes, mut is_refused, mut is_superseded) = (Timestamp::ZERO, false, false, false);
    let mut is_unratified = false;
    for vote in votes {
        match vote {
            Vote::Committed { time: Some(time) } => return Ok(Some(Decision::Commit(*time))),
            Vote::Committed { time: None } => is_superseded = true,
            Vote::Refused { .. } | Vote::Written => is_refused = true,
            Vote::Bereft(bereft) => {
                (latest, has_writes) = (latest.max(bereft.time), has_writes || bereft.has_writes);
                is_unratified |= bereft.is_unratified;
            }
            // Then none of the others has a write either.
            Vote::Abstained => {}
            Vote::Prepared { .. } => return Err(unexpected_reply()),
        }
    }
    Ok(match (is_refused, is_superseded, has_writes) {
        (true, ..) => Some(Decision::Abort),
        (false, true, _) => Some(Decision::Superseded),
        (false, false, _) if is_unratified => Some(Decision::Abort),
        (false, false, true) => Some(Decision::Commit(latest)),
        // A recovery token names only the groups that were written to, so their refusals may have been reported.
        (false, false, false) => None,
    })
}
