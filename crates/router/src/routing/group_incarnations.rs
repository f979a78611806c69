//! Telling a group from other nodes that have its name and its addresses.
//!
//! Invariant: a router sends requests only to the incarnation of a group that the catalog lists, and for as long as it runs
//! only to one incarnation of the catalog. A group that has been formed again knows nothing of the old one's ranges, and
//! would answer for them as if they were empty. Once it is listed in the old one's place, it still does not know what
//! that had given away or dropped. So its silence proves nothing of a cached route or view from before then.
//! Nor can it answer for an earlier time. And a change that had stalled may give it a stale definition, so a router uses a
//! route there only if the catalog has confirmed it, or an earlier one, since.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, GroupEntry, Route, Stage, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionId, Document, GroupId, GroupIncarnation, Identity, Timestamp};

use super::routes::replaces;
use super::{Chore, Routing};
use crate::error::Cause;
use crate::runtime::lock;

const SETTLING_PAUSE: Duration = Duration::from_secs(1);

/// Of the catalog, and of the groups that it lists or has removed.
#[derive(Default)]
pub(crate) struct GroupIncarnations {
    listed: Mutex<BTreeMap<GroupId, Listed>>,
    /// A time by which every successor among them had been listed.
    successors_listed_by: AtomicU64,
    /// The most that any listing has counted.
    losses: AtomicU32,
    /// For a collection: what `successors_listed_by` was, and a version that the catalog had not replaced after that.
    confirmed: Mutex<BTreeMap<CollectionId, (u64, u64)>>,
    /// What `successors_listed_by` was when every collection was last confirmed. The one task that is doing so holds it.
    all_confirmed_for: futures::lock::Mutex<u64>,
}

/// How much a router had heard of losses at some moment. The default is from before it had heard of any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LossMark(u64);

impl LossMark {
    pub(crate) fn has_losses(self) -> bool {
        self.0 > 0
    }

    /// Every successor that the router had heard of was listed by this time.
    pub(crate) fn time(self) -> Timestamp {
        Timestamp(self.0)
    }
}

struct Listed {
    group_incarnation: GroupIncarnation,
    forgot_through: CollectionId,
    is_joining: bool,
    /// What `successors_listed_by` rose to when this group's latest successor was heard of.
    succeeded_by: u64,
}

impl GroupIncarnations {
    pub(crate) fn of(&self, group: GroupId) -> Option<GroupIncarnation> {
        lock(&self.listed).get(&group).map(|listed| listed.group_incarnation)
    }

    /// Whether this is news.
    pub(super) fn list(&self, entry: &GroupEntry, now: Timestamp) -> bool {
        let GroupEntry { id, group_incarnation, forgot_through, joining: is_joining, .. } = *entry;
        let mut listed = lock(&self.listed);
        let is_news = listed.get(&id).is_none_or(|was| was.group_incarnation != group_incarnation);
        let mut succeeded_by = listed.get(&id).map_or(0, |was| was.succeeded_by);
        if is_news && entry.is_successor() {
            succeeded_by = now.0.max(self.successors_listed_by.load(SeqCst) + 1);
            self.successors_listed_by.store(succeeded_by, SeqCst);
        }
        listed.insert(id, Listed { group_incarnation, forgot_through, is_joining, succeeded_by });
        is_news
    }

    /// Call it once every one of them has been listed here.
    pub(super) fn count_losses(&self, all: &[GroupEntry]) {
        self.losses.fetch_max(all.iter().map(|entry| entry.losses).sum(), SeqCst);
    }

    /// It rises whenever this router hears of a successor.
    pub(crate) fn mark(&self) -> LossMark {
        LossMark(self.successors_listed_by())
    }

    fn successors_listed_by(&self) -> u64 {
        self.successors_listed_by.load(SeqCst)
    }

    /// Whether this router has heard of a successor to the group since the mark.
    pub(crate) fn has_successor_since(&self, group: GroupId, since: LossMark) -> bool {
        lock(&self.listed).get(&group).is_some_and(|listed| listed.succeeded_by > since.0)
    }

    pub(crate) fn has_successors(&self) -> bool {
        self.successors_listed_by() > 0
    }

    /// In order.
    pub(crate) fn successors(&self) -> Vec<(GroupId, GroupIncarnation)> {
        let listed = lock(&self.listed);
        listed.iter().filter(|(_, it)| it.succeeded_by > 0).map(|(&id, it)| (id, it.group_incarnation)).collect()
    }

    pub(super) fn is_joining(&self, group: GroupId) -> bool {
        lock(&self.listed).get(&group).is_some_and(|listed| listed.is_joining)
    }

    pub(crate) fn is_successor(&self, group: GroupId) -> bool {
        lock(&self.listed).get(&group).is_some_and(|listed| listed.forgot_through != CollectionId::default())
    }

    /// Whether the group has replaced one that may have known more of this collection, or this view's token.
    pub(super) fn may_have_forgotten(&self, group: GroupId, id: CollectionId) -> bool {
        id.0 > SystemCollection::ID_MAX
            && lock(&self.listed).get(&group).is_some_and(|listed| id <= listed.forgot_through)
    }

    /// Whether the group may serve its predecessor's ranges, though it has not been told yet which IDs were reported aborted,
    /// nor which global indexes have lost their entries.
    pub(crate) fn is_joining_successor(&self, group: GroupId) -> bool {
        self.has_successors()
            && lock(&self.listed)
                .get(&group)
                .is_some_and(|it| it.is_joining && it.forgot_through != CollectionId::default())
    }

    /// Whether the route may be stale although the group takes it.
    pub(crate) fn is_unconfirmed(&self, group: GroupId, entry: &CollectionEntry) -> bool {
        let listed_by = self.successors_listed_by.load(SeqCst);
        let is_too_early = |&(since, version): &(u64, u64)| since != listed_by || entry.version < version;
        listed_by > 0
            && self.may_have_forgotten(group, entry.id)
            && lock(&self.confirmed).get(&entry.id).is_none_or(is_too_early)
    }

    /// The catalog had not replaced the entry at some time after `successors_listed_by` gave this.
    fn note_confirmed(&self, entry: &CollectionEntry, listed_by: u64) {
        let mut confirmed = lock(&self.confirmed);
        let known = confirmed.entry(entry.id).or_insert((listed_by, entry.version));
        if known.0 < listed_by || known.0 == listed_by && entry.version < known.1 {
            *known = (listed_by, entry.version);
        }
    }

    /// Whether a node that says this of itself is a stranger. The catalog is the first whose primary is heard from.
    pub(crate) fn is_foreign(&self, group: GroupId, identity: Identity) -> bool {
        let mut known = lock(&self.listed);
        if let Some(group_incarnation) =
            identity.group_incarnation.filter(|_| identity.is_primary && group == GroupId::CATALOG)
        {
            known.entry(group).or_insert(Listed {
                group_incarnation,
                forgot_through: CollectionId::default(),
                is_joining: false,
                succeeded_by: 0,
            });
        }
        let differs = |group, said: Option<GroupIncarnation>| {
            known.get(&group).zip(said).is_some_and(|(own, said)| own.group_incarnation != said)
        };
        differs(group, identity.group_incarnation) || differs(GroupId::CATALOG, identity.cluster)
    }
}

impl Routing {
    /// For an entry whose receipts are being passed on. Only a router that has heard of a successor can take them from it.
    pub(crate) fn with_losses(&self, entry: CollectionEntry) -> CollectionEntry {
        CollectionEntry { losses: entry.losses.max(self.process().group_incarnations.losses.load(SeqCst)), ..entry }
    }

    /// Its groups may lack a receipt that was lost, though none of them is a successor. To have counted as many losses proves
    /// nothing: a catalog that was vouched for may have forgotten those, and counted others.
    pub(crate) async fn hear_of_losses(&self, route: &Arc<Route>) -> Result<(), Cause> {
        if route.entry().losses > 0 && !self.process().routes.is_older_than_listing(route) {
            Box::pin(self.load_groups()).await?;
        }
        Ok(())
    }

    /// False if the catalog has a later one.
    pub(crate) async fn confirm_route(&self, entry: &CollectionEntry) -> Result<bool, Cause> {
        let group_incarnations = &self.process().group_incarnations;
        let listed_by = group_incarnations.successors_listed_by.load(SeqCst);
        let in_catalog =
            async { Ok(self.load_route(&entry.namespace).await?.is_some_and(|now| !replaces(&now, Some(entry)))) };
        // Groups can show that it is stale, but not that it is current.
        let in_groups = async || self.route_from_groups(&entry.namespace, Some(entry), None).await.map(|_| false);
        let is_current = Box::pin(self.with_stand_in(in_catalog, in_groups)).await?;
        if is_current {
            group_incarnations.note_confirmed(entry, listed_by);
        }
        Ok(is_current)
    }

    /// Once after each loss that this router hears of, since it may first use a collection while the catalog is silent.
    pub(crate) fn confirm_routes_ahead(&self) {
        if self.group_incarnations().has_successors() {
            self.start_chore(Chore::ConfirmRoutes, async |worker| worker.confirm_all_routes().await);
        }
    }

    async fn confirm_all_routes(&self) -> Result<(), Cause> {
        let known = self.group_incarnations();
        let listed_by = known.successors_listed_by();
        let Some(mut done_for) = known.all_confirmed_for.try_lock().filter(|it| **it != listed_by) else {
            return Ok(());
        };
        if known.successors().into_iter().any(|(group, _)| known.is_joining_successor(group)) {
            return Ok(());
        }
        let newest = lock(&known.listed).values().map(|it| it.forgot_through).max().unwrap_or_default();
        let mut ids = rawdoc! { "$lte": i64::from(newest.0) };
        while known.successors_listed_by() == listed_by {
            let mut unsettled = Vec::new();
            let confirm = async |document: Document| {
                let entry = CollectionEntry::from_document(trusted(&document))?;
                match entry.stage == Stage::Ready && entry.moves.turn.is_none() {
                    true => known.note_confirmed(&entry, listed_by),
                    false => unsettled.push(i64::from(entry.id.0)),
                }
                Ok(())
            };
            let older = rawdoc! { "id": ids, "stage": { "$ne": "dropped" } };
            self.walk_catalog(SystemCollection::Collections, older, confirm).await?;
            if unsettled.is_empty() {
                *done_for = listed_by;
                break;
            }
            ids = rawdoc! { "$in": bson::RawArrayBuf::from_iter(unsettled) };
            self.sleep(SETTLING_PAUSE).await;
        }
        Ok(())
    }

    /// Whether the group that has just answered for this time may have replaced another since.
    pub(crate) fn may_be_successor_since(&self, group: GroupId, id: CollectionId, time: Timestamp) -> bool {
        let group_incarnations = &self.process().group_incarnations;
        time.0 < group_incarnations.successors_listed_by.load(SeqCst)
            && group_incarnations.may_have_forgotten(group, id)
    }

    pub(crate) async fn check_listed_at(&self, group: GroupId, time: Timestamp) -> Result<(), Cause> {
        let then = self.read_catalog_at(SystemCollection::Groups, rawdoc! { "_id": i64::from(group.0) }, time).await?;
        let then = then.first().map(|entry| GroupEntry::from_document(trusted(entry))).transpose()?;
        if then.is_some_and(|entry| Some(entry.group_incarnation) != self.process().group_incarnations.of(group)) {
            let name = GroupEntry::name_of(group);
            let message = format!("group {name} has been lost and formed again since this snapshot was taken");
            return Err(Cause::new(Code::SnapshotUnavailable, message));
        }
        Ok(())
    }
}
