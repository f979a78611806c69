//! The outcome of a transaction that this router did not run.
//!
//! Invariant: a status is "aborted" only when the ID can commit nowhere. So every group must refuse it, including those
//! that do not exist yet: the ID is written to the catalog before the list of groups is read, and a new group is listed
//! before it is given those IDs. Until then it has nothing to vote on, or if it replaces a lost one, routers check for it.
//! Such a *fence* lasts as long as the promise, which is for good. So it is one bit, as in the groups' own ledgers.
//!
//! A fence is no proof, since a group that is listed just before it may have committed the ID. `prove_abort` alone decides that
//! none has, after the last listing, and keeps that as a second bit. Only that bit outlasts the loss of a group.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::time::Duration;

use bson::raw::CString;
use bson::spec::BinarySubtype;
use bson::{Binary, RawBsonRef, RawDocumentBuf, rawdoc};
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{
    Decision, Document, GroupId, GroupIncarnation, Rule, SessionId, TransactionId, Vote, decode, encode, request,
};

use super::Coordinator;
use super::token::RecoveryToken;
use crate::error::{Cause, Result, is_outage, unexpected_reply};

/// Long enough for most elections to end.
const PENDING_AFTER: Duration = Duration::from_millis(1500);
pub(super) const FENCED: &str = "the status of its number has been asked for";
/// Fields of a document of fences, each with a bit for each number.
const PROVEN: &str = "aborted";
const UNKNOWN: &str = "unknown";
const FENCES_PER_DOCUMENT: u64 = i64::BITS as u64;
const FENCES_IN_FLIGHT_MAX: usize = 1000;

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

/// Why the outcome of an ID is unknown.
enum Doubt {
    /// Its number is old, or it has been called unknown.
    Recorded,
    /// Its claim replicas have been lost.
    Blind,
    /// A router that may have let it write without a claim has not been heard from.
    Unwitnessed,
    /// A group that the catalog has forgotten cannot be asked.
    Unlisted(Cause),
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
            && self.find_groups(&token.groups).await?
        {
            let has_committed = self.canvass(id, &token.groups, true, sought).await? == Shown::Commit;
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
        let mut shown = self.canvass_unasked(id, &mut asked, sought).await?;
        if shown != Shown::Commit && Rule::JudgeAfterListing.holds() {
            listed = self.load_groups().await?;
            shown = shown.max(self.canvass_unasked(id, &mut asked, sought).await?);
        }
        if shown != Shown::Commit {
            // It alone has the writes to `config`.
            shown = shown.max(self.canvass(id, &[GroupId::CATALOG], false, sought).await?);
        }
        if shown == Shown::Commit {
            return Ok(false);
        }
        self.check_outcome_known(id).await?;
        self.add_fence(id, shown).await?;
        let (judged, relisted) = (asked.len(), self.load_groups().await?);
        shown = shown.max(self.canvass_unasked(id, &mut asked, sought).await?);
        // A loss since then hides nothing, if the group that was lost had refused the ID.
        let losses = |all: &[GroupEntry], group| all.iter().find(|it| it.id == group).map(|it| it.losses);
        let hides_nothing =
            |&(group, _): &_| losses(&relisted, group) == Some(losses(&listed, group).map_or(0, |it| it + 1));
        if shown != Shown::Commit && !asked[judged..].iter().all(hides_nothing) && Rule::JudgeAfterListing.holds() {
            self.check_outcome_known(id).await?;
        }
        if shown == Shown::Nothing {
            Self::of(&self.with_reserve()).set_fence_bit(id, PROVEN).await?;
        }
        Ok(shown != Shown::Commit)
    }

    async fn canvass_unasked(
        &self,
        id: TransactionId,
        asked: &mut Vec<(GroupId, Option<GroupIncarnation>)>,
        sought: Sought,
    ) -> Result<Shown, Cause> {
        let known = self.directory().groups().into_iter().map(|group| (group, self.group_incarnations().of(group)));
        let unasked: Vec<_> = known.filter(|it| !asked.contains(it)).collect();
        let groups: Vec<_> = unasked.iter().map(|&(group, _)| group).collect();
        asked.extend(unasked);
        self.canvass(id, &groups, false, sought).await
    }

    /// Whether any of the groups has committed the ID, or has prepared an attempt that commits. Those that have not
    /// voted refuse it from now on. If they are `all_voters`, an aborted participant list speaks for all. One refusal does not: its
    /// group may have replaced one that had voted otherwise.
    pub(super) async fn canvass(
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

    /// For a participant list that has been refused. Successors alone cannot say that their predecessors had not committed it.
    /// `prepared_after` is as in `confirm_abort`.
    pub(crate) async fn check_refusal(
        &self,
        id: TransactionId,
        groups: &[GroupId],
        prepared_after: u64,
    ) -> Result<(), Cause> {
        let group_incarnations = self.group_incarnations();
        let is_unknown = match groups.iter().all(|&group| group_incarnations.is_successor(group)) {
            false => false,
            // No predecessor was sent a prepare. This spares a router's own transactions, of which no claim replica has heard.
            true if group_incarnations.successors_listed_by() == prepared_after => {
                self.may_be_transaction_before_loss(id).await?
            }
            true => self.may_have_committed_before_loss(id).await?,
        };
        if is_unknown { Err(lost_outcome()) } else { Ok(()) }
    }

    async fn may_have_committed_before_loss(&self, id: TransactionId) -> Result<bool, Cause> {
        Ok(self.may_be_transaction_before_loss(id).await?
            || Box::pin(self.may_precede_loss_of_claim_replicas(id)).await?)
    }

    /// For an ID that no group has committed. A claim replica that has lost its rows takes any later claim for the ID's first use, so an
    /// outcome that is unknown for want of claim replicas is marked, and stays so.
    async fn check_outcome_known(&self, id: TransactionId) -> Result<(), Cause> {
        match self.doubt_about(id).await? {
            None => return Ok(()),
            Some(Doubt::Unlisted(cause)) => return Err(cause),
            Some(Doubt::Blind) => Self::of(&self.with_reserve()).set_fence_bit(id, UNKNOWN).await?,
            Some(Doubt::Recorded | Doubt::Unwitnessed) => {}
        }
        let unknown = lost_outcome();
        if !self.may_be_blind(id.session) || !self.may_lack_witness() {
            return Err(unknown);
        }
        let remedy = "New transactions settle again after forgetUnknownOutcomes: run it once no client uses an ID from before the loss";
        Err(Cause::new(unknown.code, format!("{}. {remedy}", unknown.message)))
    }

    /// Why a lost or forgotten group may have committed an ID that no other has, by the losses that this router knows of. It stores nothing.
    async fn doubt_about(&self, id: TransactionId) -> Result<Option<Doubt>, Cause> {
        let doubt = if Box::pin(self.may_have_run_before_loss(id)).await?
            || self.is_blind(id.session).await? && self.has_fence_bit(id, UNKNOWN).await?
        {
            Doubt::Recorded
        } else if Box::pin(self.may_precede_loss_of_claim_replicas(id)).await? {
            Doubt::Blind
        } else if Box::pin(self.may_be_unreported_write(id)).await? {
            Doubt::Unwitnessed
        // Last, since a router reports before it says that it has no more to report.
        } else if Box::pin(self.was_reported_late(id)).await? {
            Doubt::Recorded
        } else if let Some(cause) = Box::pin(self.find_forgotten_group()).await? {
            Doubt::Unlisted(cause)
        } else {
            return Ok(None);
        };
        Ok((!self.is_known_aborted(id).await?).then_some(doubt))
    }

    /// Whether that has been proven before, or one of the groups that its commit needed has refused it.
    async fn is_known_aborted(&self, id: TransactionId) -> Result<bool, Cause> {
        let mut calls = self.call_each(&self.directory().groups(), |_| request::HasVetoed(id));
        while let Some((group, answer)) = calls.next().await {
            if answer? && !self.group_incarnations().is_successor(group) {
                return Ok(true);
            }
        }
        self.has_own_fence_bit(id, if Rule::FenceIsNoProof.holds() { PROVEN } else { "numbers" }).await
    }

    /// For a fenced ID that every group has refused: whether settling it would say "aborted".
    pub(crate) async fn is_beyond_doubt(&self, id: TransactionId) -> Result<bool, Cause> {
        Ok(self.doubt_about(id).await?.is_none())
    }

    /// One beside a write only stops transactions.
    async fn add_fence(&self, id: TransactionId, shown: Shown) -> Result<(), Cause> {
        let (filter, bit) = fence_of(id);
        let change = match shown {
            Shown::OnlyWrite => rawdoc! { "$bit": { "numbers": { "or": bit }, "written": { "or": bit } } },
            _ => rawdoc! { "$bit": { "numbers": { "or": bit } } },
        };
        self.with_reserve().upsert_in_catalog(SystemCollection::Fences, filter, change).await
    }

    /// It fences nothing.
    pub(super) async fn set_fence_bit(&self, id: TransactionId, field: &str) -> Result<(), Cause> {
        let (filter, bit) = fence_of(id);
        let field = CString::try_from(field)?;
        let mark = rawdoc! { "$bit": { "numbers": { "or": 0_i64 }, (field): { "or": bit } } };
        self.upsert_in_catalog(SystemCollection::Fences, filter, mark).await
    }

    /// Only a session's highest matters, so that is kept beside its first fences; see `loss_watermarks`.
    pub(super) async fn raise_refused_number(&self, id: TransactionId) -> Result<(), Cause> {
        let (filter, number) =
            (fence_of(TransactionId { number: 0, ..id }).0, id.number.try_into().unwrap_or(i64::MAX));
        let change = rawdoc! { "$bit": { "numbers": { "or": 0_i64 } }, "$max": { "refused": number } };
        self.upsert_in_catalog(SystemCollection::Fences, filter, change).await
    }

    pub(super) async fn read_refused_numbers(&self) -> Result<BTreeMap<SessionId, u64>, Cause> {
        let mut refused = BTreeMap::new();
        let note = async |fences: Document| {
            refused.insert(first_id_in(&fences)?.session, trusted(&fences).get_i64("refused")?.cast_unsigned());
            Ok(())
        };
        self.walk_catalog(SystemCollection::Fences, rawdoc! { "refused": { "$exists": true } }, note).await?;
        Ok(refused)
    }

    /// On behalf of a group that may not have the fences yet.
    pub(crate) async fn check_fence(&self, id: TransactionId) -> Result<(), Cause> {
        if self.is_fenced(id).await? { Err(Cause::new(Code::TransactionTooOld, FENCED)) } else { Ok(()) }
    }

    /// As `check_fence`, but for a write, which may have been applied in part before a transaction's commit fenced its number.
    pub(crate) async fn check_not_called_aborted(&self, id: TransactionId) -> Result<(), Cause> {
        match self.check_fence(id).await {
            Err(cause) if cause.code == Code::TransactionTooOld && self.has_fence_bit(id, "written").await? => Ok(()),
            checked => checked,
        }
    }

    pub(crate) async fn is_fenced(&self, id: TransactionId) -> Result<bool, Cause> {
        self.has_fence_bit(id, "numbers").await
    }

    async fn has_fence_bit(&self, id: TransactionId, field: &str) -> Result<bool, Cause> {
        Ok(self.has_own_fence_bit(id, field).await?
            || self.has_own_fence_bit(TransactionId { session: id.session.anyones(), ..id }, field).await?)
    }

    pub(super) async fn has_own_fence_bit(&self, id: TransactionId, field: &str) -> Result<bool, Cause> {
        Ok(self.read_beside_fence(id, field).await?.is_some_and(|bits| bits & fence_of(id).1 != 0))
    }

    pub(super) async fn read_beside_fence(&self, id: TransactionId, field: &str) -> Result<Option<i64>, Cause> {
        let found = Box::pin(self.read_catalog(SystemCollection::Fences, fence_of(id).0)).await?;
        let Some(fences) = found.first() else { return Ok(None) };
        Ok(trusted(fences).get(field)?.and_then(RawBsonRef::as_i64))
    }

    /// Makes a new group refuse every ID that was reported aborted before it was listed.
    pub(crate) async fn pass_on_fences(&self, group: GroupId) -> Result<(), Cause> {
        let mut polls = VecDeque::new();
        let pass_on = async |fences: Document| {
            let (first, numbers) = (first_id_in(&fences)?, trusted(&fences).get_i64("numbers")?);
            for place in (0..FENCES_PER_DOCUMENT).filter(|place| numbers >> place & 1 == 1) {
                let id = TransactionId { number: first.number | place, ..first };
                polls.push_back(self.call(group, request::Poll { id, attempt: None }, None));
            }
            while polls.len() > FENCES_IN_FLIGHT_MAX
                && let Some(oldest) = polls.pop_front()
            {
                oldest.await?;
            }
            Ok(())
        };
        self.walk_catalog(SystemCollection::Fences, rawdoc! {}, pass_on).await?;
        for poll in polls {
            poll.await?;
        }
        Ok(())
    }
}

pub(crate) fn lost_outcome() -> Cause {
    let message = "the transaction's outcome is unknown: it may have committed in a group that has been lost";
    Cause::new(Code::OutcomeUnknown, message)
}

fn first_id_in(fences: &Document) -> Result<TransactionId, Cause> {
    decode(trusted(fences).get_binary("_id")?.bytes).map_err(|_| unexpected_reply())
}

/// The filter that finds its document, and its bit there.
pub(super) fn fence_of(id: TransactionId) -> (RawDocumentBuf, i64) {
    let place = id.number % FENCES_PER_DOCUMENT;
    let first = TransactionId { number: id.number - place, ..id };
    (rawdoc! { "_id": Binary { subtype: BinarySubtype::Generic, bytes: encode(&first) } }, 1 << place)
}
