//! Putting groups and ranges in key zones, and turning one collection's balancing off.
//!
//! Invariant: once a change has returned, no move that it forbids can end. A change of ranges calls such moves off in its own
//! write to the entry. A change of groups is stored first and then lists the moves, while a move is stored first and then
//! lists the groups, before it sends anything. So one of the two sees the other.
//!
//! Each group keeps a copy of its zones. A catalog that was vouched for takes back those that it forgot, before any range of a zone moves.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::{CollectionEntry, GroupEntry, Move, SystemCollection};
use waybill_document::Code;
use waybill_protocol::{Document, GroupId, KeyZones, VersionGate, Writer, request};

use super::global::Builder;
use super::{Ddl, DdlCommand, unfinished};
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::routing::catalog_update;

const NAME_BYTES_MAX: usize = 128;
/// That one group has ever been in. Every listing of the groups reads them.
const ZONES_MAX: usize = 1000;

impl DdlCommand<'_> {
    pub async fn add_group_to_key_zone(&mut self, group: &str, zone: &str) -> Result<()> {
        let group = group.to_owned();
        self.change(zone, async move |worker, zone| {
            check_name(zone)?;
            worker.reconcile(GroupId::CATALOG).await?;
            let groups = worker.load_groups().await?;
            let GroupEntry { id, key_zones_ever, .. } = named(&groups, &group)?;
            if key_zones_ever.len() >= ZONES_MAX && !key_zones_ever.contains(zone) {
                return Err(Cause::new(Code::BadValue, format!("a group may be put in {ZONES_MAX} zones")));
            }
            let update = async |change| {
                let (filter, change) = (rawdoc! { "_id": i64::from(id.0) }, worker.revising_zones(change).await?);
                worker.replace_in_catalog(SystemCollection::Groups, filter, change).await
            };
            // Its receipts are guarded before it can be given any of the zone's keys, wherever this router dies.
            update(rawdoc! { "$addToSet": { "key_zones_ever": zone } }).await?;
            worker.count_key_zones(named(&worker.load_groups().await?, &group)?).await?;
            worker.exchange_key_zones(*id).await?;
            update(rawdoc! { "$addToSet": { "key_zones": zone } }).await?;
            worker.exchange_key_zones(*id).await.map_err(unfinished)
        })
        .await
    }

    pub async fn remove_group_from_key_zone(&mut self, group: &str, zone: &str) -> Result<()> {
        let group = group.to_owned();
        self.change(zone, async move |worker, zone| {
            check_name(zone)?;
            worker.reconcile(GroupId::CATALOG).await?;
            let id = worker.leave_key_zone(&group, zone).await?;
            worker.call_off_all(&|running| running.recipient == id).await.map_err(unfinished)?;
            worker.exchange_key_zones(id).await.map_err(unfinished)
        })
        .await
    }

    /// `updateZoneKeyRange`. Without a `zone`, it removes the range. With one, it creates a collection that is missing.
    pub async fn set_zone_range(
        &mut self,
        namespace: &str,
        min: Document,
        max: Document,
        zone: Option<&str>,
    ) -> Result<()> {
        let zone = zone.map(str::to_owned);
        self.change(namespace, async move |worker, namespace| {
            let change = |entry: &CollectionEntry| entry.with_zone_range(&min, &max, zone.as_deref());
            // A standby takes no range from a client, but has no reason to refuse one that it has.
            if worker.writer() == Some(Writer::Client)
                && let Some(route) = worker.load_ready(namespace).await?
                && change(route.entry()).is_ok_and(|next| next.zone_ranges == route.entry().zone_ranges)
                && worker.cluster_mode().await?.is_standby()
            {
                return Ok(());
            }
            if let Some(zone) = &zone {
                if !worker.load_groups().await?.iter().any(|group| group.key_zones.contains(zone)) {
                    return Err(no_such_zone(zone));
                }
                worker.create_with(namespace, &|new| change(&new).map(|_| new)).await?;
            } else if worker.load_ready(namespace).await?.is_none() {
                return Ok(());
            }
            loop {
                let route = worker.load_existing(namespace).await?;
                if route.entry().is_restoring() {
                    let message = format!("{namespace} is being restored; change its zones once that has finished");
                    return Err(Cause::new(Code::ConflictingOperationInProgress, message));
                }
                let next = change(route.entry())?;
                let is_stored = match &zone {
                    Some(zone) => {
                        worker.store_in_zone(zone, route.entry(), &next).await?.ok_or_else(|| no_such_zone(zone))?
                    }
                    None => worker.store_without_moves(route.entry(), &next).await?,
                };
                if is_stored {
                    worker.tell_rules(&next).await.map_err(unfinished)?;
                    // Writers post to a global index until it has been removed.
                    return Builder { worker, namespace }.review(&[]).await.map(drop).map_err(unfinished);
                }
            }
        })
        .await
    }

    pub async fn set_collection_balancing(&mut self, namespace: &str, is_on: bool) -> Result<()> {
        perform!(self.operation, async {
            let route = self.worker().load_existing(namespace).await?;
            let unsharded = || Cause::new(Code::NamespaceNotSharded, format!("{namespace} is not sharded"));
            route.shard_key().map(drop).ok_or_else(unsharded)
        })?;
        self.update_collection_balancing(namespace, is_on).await.map(drop)
    }

    /// Whether that changed a sharded collection, which a retryable write does only once. Turning it off returns once none of the
    /// balancer's moves of it can finish.
    pub async fn update_collection_balancing(&mut self, namespace: &str, is_on: bool) -> Result<bool> {
        let filter = rawdoc! {
            "_id": namespace, "stage": "ready", "layout.key": { "$exists": true }, "noBalance": { "$exists": is_on },
        };
        let mut update = rawdoc! { "$inc": { "revision": 1_i64 } };
        update.append(if is_on { cstr!("$unset") } else { cstr!("$set") }, rawdoc! { "noBalance": true });
        let applied = perform!(self.operation, async {
            let worker = self.worker();
            while worker.adopt_unless_reconciled(namespace).await? {}
            worker.load_ready(namespace).await?;
            self.operation
                .write_catalog_once(SystemCollection::Collections, catalog_update(filter, update, false))
                .await
        })?;
        self.change(namespace, async move |worker, namespace| {
            if let Some(route) = worker.load_ready(namespace).await?.filter(|it| it.entry().is_balancing_off) {
                worker.call_off_moves(route.entry(), &|running| !running.by_hand).await?;
            }
            Ok(applied.modified > 0)
        })
        .await
    }
}

impl Ddl {
    async fn leave_key_zone(&self, name: &str, zone: &str) -> Result<GroupId, Cause> {
        let (in_zone, leave) = (rawdoc! { "key_zones": zone }, rawdoc! { "$pull": { "key_zones": zone } });
        let leave = self.revising_zones(leave).await?;
        loop {
            let groups = self.load_groups().await?;
            let GroupEntry { id, key_zones, .. } = named(&groups, name)?;
            if !key_zones.contains(zone) {
                return Ok(*id);
            }
            let uses_it = |entry: &CollectionEntry| entry.zone_ranges.iter().any(|range| range.zone == zone);
            if let Some(staying) = groups.iter().find(|other| other.id != *id && other.key_zones.contains(zone)) {
                self.leave_if_other_stays(*id, staying.id, &in_zone, leave.clone()).await?;
            } else {
                let is_unused = async {
                    self.settle_zone_intents(zone).await?;
                    let Some(user) = self.list_entries(None).await?.into_iter().find(uses_it) else { return Ok(true) };
                    let message = format!("{name} is the last group in zone {zone}, which {} uses", user.namespace);
                    Err(Cause::new(Code::ZoneStillInUse, message))
                };
                self.leave_if(*id, &in_zone, leave.clone(), is_unused).await?;
            }
        }
    }

    async fn revising_zones(&self, mut change: RawDocumentBuf) -> Result<RawDocumentBuf, Cause> {
        if self.is_open(VersionGate::KEY_ZONE_COPIES).await? {
            change.append(cstr!("$inc"), rawdoc! { "key_zones_revision": 1_i64 });
        }
        Ok(change)
    }

    /// Leaves the group and its entry both with the later of their two copies.
    pub(super) async fn exchange_key_zones(&self, group: GroupId) -> Result<(), Cause> {
        if !VersionGate::KEY_ZONE_COPIES.is_open_at(self.cluster_version().await?) {
            return Ok(());
        }
        let id = i64::from(group.0);
        while let Some(listed) = self.load_groups().await?.into_iter().find(|it| it.id == group) {
            let GroupEntry { key_zones: present, key_zones_ever: ever, key_zones_revision: revision, .. } = listed;
            let is_uncounted = revision == 0 && !ever.is_empty();
            let kept = self.transfer(group, request::CopyKeyZones(KeyZones { revision, present, ever })).await?;
            if kept.revision > revision {
                let names = |zones: &BTreeSet<String>| RawArrayBuf::from_iter(zones.iter().map(String::as_str));
                let later = i64::from(kept.revision);
                let earlier = rawdoc! { "_id": id, "key_zones_revision": { "$not": { "$gte": later } } };
                let fields = rawdoc! {
                    "key_zones": names(&kept.present), "key_zones_ever": names(&kept.ever), "key_zones_revision": later,
                };
                if self.replace_in_catalog(SystemCollection::Groups, earlier, rawdoc! { "$set": fields }).await? {
                    let group = GroupEntry::name_of(group);
                    tracing::warn!(
                        group,
                        "the catalog had forgotten a change of key zones, and has taken it from the group"
                    );
                    self.load_groups().await?;
                }
            } else if is_uncounted {
                // It was given these zones before the upgrade was finalised.
                let first = self.revising_zones(RawDocumentBuf::new()).await?;
                self.replace_in_catalog(SystemCollection::Groups, rawdoc! { "_id": id }, first).await?;
                continue;
            }
            break;
        }
        Ok(())
    }

    pub(super) async fn count_key_zones(&self, group: &GroupEntry) -> Result<(), Cause> {
        match group.key_zones_ever.len() {
            0 => Ok(()),
            count => self.call(group.id, request::CountKeyZones(count as u32), None).await,
        }
    }

    /// As `call_off_moves`, for every collection.
    pub(super) async fn call_off_all(&self, is_chosen: &dyn Fn(&Move) -> bool) -> Result<(), Cause> {
        for listed in self.list_entries(None).await?.iter().filter(|it| it.moves.running.iter().any(is_chosen)) {
            if let Some(entry) = self.whole_or_later(listed).await? {
                self.call_off_moves(&entry, is_chosen).await?;
            }
        }
        Ok(())
    }
}

fn named<'a>(groups: &'a [GroupEntry], name: &str) -> Result<&'a GroupEntry, Cause> {
    let id = GroupEntry::id_of(name)?;
    let missing = || Cause::new(Code::ShardNotFound, format!("the cluster has no group {name}"));
    groups.iter().find(|group| group.id == id).ok_or_else(missing)
}

fn no_such_zone(zone: &str) -> Cause {
    Cause::new(Code::ZoneNotFound, format!("zone {zone} does not exist: give it a group with addShardToZone"))
}

fn check_name(zone: &str) -> Result<(), Cause> {
    if !(1..=NAME_BYTES_MAX).contains(&zone.len()) {
        return Err(Cause::new(Code::BadValue, format!("a zone's name must have from 1 to {NAME_BYTES_MAX} bytes")));
    }
    Ok(())
}
