//! Moving claim replicas, so that they stay spread over the groups that the cluster has.
//!
//! Invariant: a recipient is told to open claim replicas only by a router that has stored there every page of their rows after
//! a bookmark, or has read that their move ended. So any number of routers may carry one move, and any of them may die.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::rawdoc;
use futures::future::join_all;
use waybill_catalog::{ClaimPlacement, GroupConditions, GroupEntry, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{ClaimReplica, GroupId, Instant, request};

use super::{Chore, Coordinator};
use crate::error::Cause;
use crate::routing::Bookmark;
use crate::runtime::lock;

/// A claim placement that is not at rest, and has not changed for this long, may have lost its router.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);
/// How long a change of groups waits for one that does not answer, if its claim replicas must move.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const SILENCE_PAUSE: Duration = Duration::from_millis(20);

/// The latest claim placement that this router has read.
#[derive(Default)]
pub(crate) struct KnownClaimPlacement {
    /// With the time at which it first read that revision.
    latest: Mutex<(Arc<ClaimPlacement>, Instant)>,
    has_missed_a_claim_replica: AtomicBool,
}

impl KnownClaimPlacement {
    pub(crate) fn get(&self) -> Arc<ClaimPlacement> {
        lock(&self.latest).0.clone()
    }

    fn learn(&self, claim_placement: ClaimPlacement, now: Instant) -> Arc<ClaimPlacement> {
        let mut latest = lock(&self.latest);
        if claim_placement.revision > latest.0.revision {
            *latest = (Arc::new(claim_placement), now);
        }
        latest.0.clone()
    }
}

impl Coordinator {
    /// Gives a new group its share. Any that a silent group must give up follow once it is back.
    pub(crate) async fn give_claim_replicas_to(&self, group: GroupId) -> Result<(), Cause> {
        self.place_claim_replicas(|claim_placement| claim_placement.with_member(group), ClaimPlacement::is_spread)
            .await?;
        // One that has been formed again is listed with claim replicas that it has never heard of.
        self.restate_claim_replicas(group, &self.process().claim_placement.get()).await
    }

    /// Afterwards it holds no claim replica, and will never be given one.
    pub(crate) async fn take_claim_replicas_from(&self, group: GroupId) -> Result<(), Cause> {
        let is_out = |claim_placement: &ClaimPlacement| !claim_placement.groups().contains(&group);
        if self.place_claim_replicas(|claim_placement| claim_placement.without_member(group), is_out).await? {
            return Ok(());
        }
        let message =
            format!("the seats of group {} must go to a group that does not answer", GroupEntry::name_of(group));
        Err(Cause::new(Code::HostUnreachable, message))
    }

    /// Stores what `review` makes of the conditions that claim replicas are placed by, and moves them to suit. Nobody waits for that.
    pub(crate) fn review_group_conditions(&self, review: impl FnOnce(&GroupConditions) -> GroupConditions) {
        let claim_placement = self.process().claim_placement.get();
        if claim_placement.revision > 0
            && let Some(next) = claim_placement.with_conditions(&review(claim_placement.conditions()))
        {
            self.start_chore(Chore::MoveClaimReplicas, async |worker| {
                worker.store_claim_placement(next).await?;
                worker.place_claim_replicas(|_| None, |_| true).await.map(drop)
            });
        }
    }

    /// For a claim that did not find a claim replica where it was meant to be, or found one where it was not.
    pub(super) fn note_missed_claim_replica(&self) {
        self.process().claim_placement.has_missed_a_claim_replica.store(true, Relaxed);
        self.start_chore(Chore::LoadClaimPlacement, async |worker| worker.load_claim_placement().await.map(drop));
    }

    /// Once a second.
    pub(crate) fn tend_claim_replicas(&self) {
        self.start_chore(Chore::LoadClaimPlacement, async |worker| {
            let (claim_placement, known) = (worker.load_claim_placement().await?, &worker.process().claim_placement);
            if known.has_missed_a_claim_replica.swap(false, Relaxed) {
                for group in claim_placement.groups() {
                    let claim_placement = claim_placement.clone();
                    worker.start_chore(Chore::RestateClaimReplicas(group), async move |it| {
                        it.restate_claim_replicas(group, &claim_placement).await
                    });
                }
            }
            let is_abandoned = worker.now().instant >= lock(&known.latest).1 + ABANDONED_AFTER;
            if is_abandoned
                && (!claim_placement.in_transit().is_empty()
                    || worker.begin_claim_replica_move(&claim_placement).is_some())
            {
                worker.start_chore(Chore::MoveClaimReplicas, async |it| {
                    it.place_claim_replicas(|_| None, |_| true).await.map(drop)
                });
            }
            Ok(())
        });
    }

    /// Makes the change, and then moves claim replicas for as long as any can move. Returns whether that was enough.
    async fn place_claim_replicas(
        &self,
        change: impl Fn(&ClaimPlacement) -> Option<ClaimPlacement>,
        is_enough: impl Fn(&ClaimPlacement) -> bool,
    ) -> Result<bool, Cause> {
        let (mut claim_placement, mut waited) = (self.load_claim_placement().await?, Duration::ZERO);
        loop {
            let next = match change(&claim_placement) {
                Some(changed) => Some(self.begin_claim_replica_move(&changed).unwrap_or(changed)),
                None if claim_placement.in_transit().is_empty() => self.begin_claim_replica_move(&claim_placement),
                None => {
                    if let Err(cause) = self.carry_claim_replicas(&claim_placement).await {
                        // Another router may have ended the move, and its donor may have been removed since.
                        let latest = self.load_claim_placement().await?;
                        claim_placement =
                            Some(latest).filter(|it| it.revision > claim_placement.revision).ok_or(cause)?;
                        continue;
                    }
                    let ended = claim_placement.with_move_ended();
                    Some(self.begin_claim_replica_move(&ended).unwrap_or(ended))
                }
            };
            claim_placement = match next {
                Some(next) => self.store_claim_placement(next).await?,
                None if is_enough(&claim_placement) || waited >= SILENCE_MAX => return Ok(is_enough(&claim_placement)),
                None => {
                    waited += SILENCE_PAUSE;
                    self.sleep(SILENCE_PAUSE).await;
                    self.process().claim_placement.get()
                }
            };
        }
    }

    fn begin_claim_replica_move(&self, claim_placement: &ClaimPlacement) -> Option<ClaimPlacement> {
        self.dial_new_groups();
        claim_placement.with_move_begun(|group| self.serving_term(group).is_some())
    }

    /// Claim replicas that arrive serve at once, even if others are stuck.
    async fn carry_claim_replicas(&self, claim_placement: &ClaimPlacement) -> Result<(), Cause> {
        let version = claim_placement.version;
        let carry = async |((donor, recipient), claim_replicas): ((GroupId, GroupId), Vec<ClaimReplica>)| {
            let task = (version, &claim_replicas, [donor, recipient].map(|group| self.group_incarnations().of(group)));
            // The catalog's group has no entry.
            let (index_shard, name) = match recipient {
                GroupId::CATALOG => (donor, "seats_out".to_owned()),
                _ => (recipient, format!("seats_from_{}", donor.0)),
            };
            let (mut next, mut bookmark) = (None, Bookmark::new(self, index_shard, &name, &task));
            loop {
                let list =
                    request::YieldClaimReplicas { version, claim_replicas: claim_replicas.clone(), resume: next };
                let (rows, resume) = self.transfer(donor, list).await?;
                let open = if resume.is_none() { claim_replicas.clone() } else { Vec::new() };
                self.transfer(recipient, request::TakeClaimReplicas { version, rows, open }).await?;
                let Some(resume) = resume else { return Ok(()) };
                next = Some(bookmark.reach(resume).await);
            }
        };
        join_all(claim_placement.in_transit().into_iter().map(carry)).await.into_iter().collect()
    }

    /// Tells a group which claim replicas it has, and which it has not. That is news only if it has been formed again, or its
    /// operator has vouched for a disk from before a move. It does no harm late, since any later move has a higher version.
    async fn restate_claim_replicas(&self, group: GroupId, claim_placement: &ClaimPlacement) -> Result<(), Cause> {
        let (version, open) = (claim_placement.version, claim_placement.at_rest().remove(&group).unwrap_or_default());
        let claim_replicas = ClaimReplica::all()
            .filter(|&claim_replica| claim_placement.places_of(claim_replica).all(|place| place != group))
            .collect();
        self.transfer(group, request::TakeClaimReplicas { version, rows: Vec::new(), open }).await?;
        self.transfer(group, request::YieldClaimReplicas { version, claim_replicas, resume: None }).await.map(drop)
    }

    pub(in crate::commit) async fn load_claim_placement(&self) -> Result<Arc<ClaimPlacement>, Cause> {
        let known = self.process().claim_placement.get();
        let found = self.read_catalog(SystemCollection::ClaimPlacement, rawdoc! { "_id": ClaimPlacement::ID }).await?;
        let claim_placement =
            found.first().map(|document| ClaimPlacement::from_document(trusted(document))).transpose()?;
        let claim_placement = claim_placement.unwrap_or_default();
        if claim_placement.revision < known.revision {
            // The catalog has gone on from an old disk, but the claim replicas have moved all the same.
            self.replace_claim_placement(claim_placement.revision, &known).await?;
        }
        self.find_groups(&claim_placement.data_groups()).await?;
        Ok(self.process().claim_placement.learn(claim_placement, self.now().instant))
    }

    /// Returns the claim placement that stands, which is another router's if that came first.
    async fn store_claim_placement(&self, mut next: ClaimPlacement) -> Result<Arc<ClaimPlacement>, Cause> {
        next.revision += 1;
        let is_stored = self.replace_claim_placement(next.revision - 1, &next).await?;
        if is_stored {
            Ok(self.process().claim_placement.learn(next, self.now().instant))
        } else {
            self.load_claim_placement().await
        }
    }

    /// False unless the catalog had that revision.
    async fn replace_claim_placement(&self, revision: u64, next: &ClaimPlacement) -> Result<bool, Cause> {
        let (collection, document) = (SystemCollection::ClaimPlacement, next.to_document());
        if revision == 0 {
            return self.insert_in_catalog(collection, document).await;
        }
        self.replace_in_catalog(
            collection,
            rawdoc! { "_id": ClaimPlacement::ID, "revision": revision as i64 },
            document,
        )
        .await
    }
}
