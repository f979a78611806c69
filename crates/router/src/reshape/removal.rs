//! Removing a group. `removeShard` only records the wish, and the balancer does the rest.
//!
//! Invariant: a group is listed as removed only when it owns nothing, holds no claim replica, can never vote for a transaction again, and the
//! catalog's group has its ledger. So every transaction's status outlives it. And at every moment some group is active.

use std::time::Duration;

use bson::{RawBson, rawdoc};
use waybill_catalog::{CollectionEntry, GroupEntry, Stage, Standing, SystemCollection, ZoneHeirs};
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, Timestamp, request};

use super::census::Census;
use super::progress::time_to_move;
use super::{Balancer, BalancerCommand};
use crate::ddl::{BalancerSettings, DdlCommand};
use crate::error::{Cause, Result, is_outage};
use crate::routing::Bookmark;

/// For requests that chose the group before it was drained, and for routers to tell it of their open cursors.
const SETTLING_TIME: Duration = Duration::from_millis(1500);
/// How long a cursor that still reads the group can hold up its removal. It can read on until the nodes are stopped.
const READERS_TIME_MAX: Duration = Duration::from_secs(20);
const CLOSE_PAUSE: Duration = Duration::from_millis(100);
const FAILURE_CHARS_MAX: usize = 500;

#[derive(Clone, Debug)]
pub struct Removal {
    pub state: RemovalState,
    pub ranges: usize,
    pub unsharded: usize,
    pub bytes: u64,
    pub time_left: Option<Duration>,
    /// What is holding the removal up, if anything is known to be.
    pub obstacle: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemovalState {
    Started,
    Ongoing,
    Completed,
}

impl BalancerCommand<'_> {
    /// `removeShard`: starts to drain the group, or says how far that has got.
    pub async fn remove_group(&mut self, name: &str) -> Result<Removal> {
        DdlCommand::of(self.operation)
            .change(name, async |worker, name| {
                let group = GroupEntry::id_of(name).map_err(|cause| match name {
                    "catalog" => Cause::new(Code::IllegalOperation, "the catalog's group cannot be removed"),
                    _ => cause,
                })?;
                // It may have been given claim replicas and receipts already, which only an ordinary removal passes on.
                worker.finish_joining(group).await?;
                Balancer::of(worker).removal(group, Balancer::of(worker).begin_draining(group).await?).await
            })
            .await
    }

    /// Ranges that have left come back only as the balancer sees fit.
    pub async fn stop_draining(&mut self, name: &str) -> Result<()> {
        DdlCommand::of(self.operation)
            .change(name, async |worker, name| {
                let group = GroupEntry::id_of(name)?;
                Balancer::of(worker).change_standing(group, Standing::Draining, Standing::Active).await?;
                if Balancer::of(worker).standing(group).await? != Standing::Active {
                    let message = format!("group {name} is empty, and its removal has gone too far to stop");
                    return Err(Cause::new(Code::IllegalOperation, message));
                }
                Balancer::of(worker).forget_renames_in_drain(group).await
            })
            .await
    }
}

impl Census {
    fn obstacle_to_removing(
        &self,
        group: GroupId,
        settings: &BalancerSettings,
        wall: Timestamp,
        failure: Option<String>,
    ) -> Option<String> {
        let mut held = self.entries.iter().filter(|entry| entry.layout.groups().contains(&group)).peekable();
        if held.peek().is_some() && settings.stopped {
            return Some("the balancer is stopped, so nothing will move until balancerStart".into());
        }
        if held.peek().is_some() && !settings.may_begin_moves(wall) {
            return Some("no move will begin until the balancer's activeWindow opens, or is unset".into());
        }
        let mut members = self.groups.iter().filter(|other| !other.joining && other.standing != Standing::Removed);
        if let Some(silent) = members.find(|other| !self.holdings.has_answered(other.id)) {
            return Some(format!("group {} does not answer, and the removal needs it", GroupEntry::name_of(silent.id)));
        }
        if let Some(failure) = failure.filter(|_| held.peek().is_none()) {
            return Some(format!("the group is empty, but the last try to remove it failed: {failure}"));
        }
        if self.groups.iter().any(|other| other.id == group && other.standing == Standing::Closing) {
            let heirs = ZoneHeirs::of(group, &self.groups);
            if !heirs.zones().is_empty() && heirs.in_all(heirs.zones()).is_none() {
                let zones = Vec::from_iter(heirs.zones().iter().cloned()).join(", ");
                return Some(format!(
                    "the group is empty, and no other is in all the zones that it has been in ({zones}). Put one there with \
                     addShardToZone, or it waits until its writes can no longer be retried, and for any holdChanges on them"
                ));
            }
            return Some("the group is empty, and is waiting for its last transactions and cursors to end, or handing over its records".into());
        }
        held.find_map(|entry| {
            let namespace = &entry.namespace;
            let mut parts = entry.zone_parts(&self.groups).into_iter().flatten();
            let stuck = parts.find(|part| part.owners.contains(&group) && part.takers.is_empty());
            if let Some(zone) = stuck.and_then(|part| part.zone) {
                Some(format!(
                    "{namespace} has ranges of zone {zone}, which has no other group: give it one with addShardToZone"
                ))
            } else if entry.is_balancing_off {
                Some(format!("balancing is off for {namespace}: turn it on, or move its ranges yourself"))
            } else if entry.building().is_empty() {
                let failure = entry.moves.failure.as_ref()?;
                Some(format!("the last move of {namespace} failed, and the balancer keeps trying. It was {failure}"))
            } else {
                Some(format!(
                    "an index of {namespace} is being built, and none of it can be handed over until that ends"
                ))
            }
        })
    }
}

impl Balancer {
    async fn begin_draining(&self, group: GroupId) -> Result<RemovalState, Cause> {
        loop {
            let groups = self.load_groups().await?;
            match self.standing_among(&groups, group)? {
                Standing::Active => {}
                Standing::Removed => return Ok(RemovalState::Completed),
                Standing::Draining | Standing::Closing => return Ok(RemovalState::Ongoing),
            }
            let Some(staying) = groups.iter().find(|other| other.id != group && other.takes_data()) else {
                let name = GroupEntry::name_of(group);
                let message =
                    format!("cannot remove {name}: it is the last shard, so its data would have nowhere to go");
                return Err(Cause::new(Code::IllegalOperation, message));
            };
            let active = rawdoc! { "standing": Standing::Active.name() };
            let drain = rawdoc! { "$set": { "standing": Standing::Draining.name(), "failure": null } };
            if self.leave_if_other_stays(group, staying.id, &active, drain).await? {
                return Ok(RemovalState::Started);
            }
        }
    }

    /// Or the first rename during the group's next drain would wait as long as the last did during this one.
    async fn forget_renames_in_drain(&self, group: GroupId) -> Result<(), Cause> {
        let filter = rawdoc! { "stage": "ready", "moves.renamedInDrain.of": i64::from(group.0) };
        for listed in self.read_entries(None, filter).await? {
            while let Some(route) = self.load_ready(&listed.namespace).await?
                && route.entry().moves.renames_in_drain.is_some_and(|(met, _)| met == group)
            {
                let mut next = route.entry().revised();
                next.moves.renames_in_drain = None;
                if self.store_entry(&next).await? {
                    break;
                }
            }
        }
        Ok(())
    }

    async fn removal(&self, group: GroupId, state: RemovalState) -> Result<Removal, Cause> {
        let (settings, census) = (self.balancer_settings().await?, self.census().await?);
        let held = || census.entries.iter().filter(|entry| entry.layout.groups().contains(&group));
        let sharded = held().filter(|entry| entry.layout.shard_key.is_some());
        let bytes: u64 = held().map(|entry| census.holdings.bytes(group, entry.id)).sum();
        let mut moves = census.moves();
        moves.retain(|it| it.from == GroupEntry::name_of(group));
        let bytes = bytes.saturating_sub(moves.iter().map(|it| it.bytes_copied).sum());
        Ok(Removal {
            state,
            ranges: sharded.flat_map(|entry| &entry.layout.ranges).filter(|range| range.group == group).count(),
            unsharded: held().filter(|it| it.layout.shard_key.is_none()).count(),
            bytes,
            time_left: time_to_move(bytes, census.holdings.steady_pace(Some(group))),
            obstacle: census.obstacle_to_removing(
                group,
                &settings,
                self.now().wall,
                self.failure_to_remove(group).await?,
            ),
        })
    }

    /// Leaves word for `removeShard`, which any router may be answering, of why a move out of a draining group failed.
    pub(super) async fn record_failure(
        &self,
        moved: &CollectionEntry,
        donor: GroupId,
        recipient: GroupId,
        cause: &Cause,
    ) -> Result<(), Cause> {
        if self.standing(donor).await? != Standing::Draining {
            return Ok(());
        }
        let (from, to) = (GroupEntry::name_of(donor), GroupEntry::name_of(recipient));
        let mut failure = format!("from {from} to {to}: {:.FAILURE_CHARS_MAX$}", cause.message);
        if cause.code == Code::RequestStoppedPrimary {
            failure += ". The balancer rests four times as long after each such failure, from seconds up to a day";
        }
        if let Some(route) = self.load_route(&moved.namespace).await?
            && (route.entry().id, &route.entry().stage) == (moved.id, &Stage::Ready)
            && route.entry().moves.failure.as_ref() != Some(&failure)
        {
            self.store_entry(&route.entry().with_failure(failure)).await?;
        }
        Ok(())
    }

    /// For a group that seems to own nothing. It may be repeated, by any router, from any point.
    pub(super) async fn finish_removal(&self, group: GroupId) -> Result<(), Cause> {
        let Err(cause) = self.close_and_remove(group).await else { return Ok(()) };
        // `obstacle_to_removing` sees for itself a group that is silent, and a zone with no heir.
        let is_evident = is_outage(cause.code) || cause.code == Code::ConflictingOperationInProgress;
        let failure = (!is_evident).then(|| format!("{:.FAILURE_CHARS_MAX$}", cause.message));
        if self.failure_to_remove(group).await? != failure {
            let update = rawdoc! { "$set": { "failure": failure.map_or(RawBson::Null, RawBson::String) } };
            self.with_reserve()
                .replace_in_catalog(SystemCollection::Groups, rawdoc! { "_id": i64::from(group.0) }, update)
                .await?;
        }
        Err(cause)
    }

    /// As `finish_removal` left it, on whichever router.
    async fn failure_to_remove(&self, group: GroupId) -> Result<Option<String>, Cause> {
        let found = self.read_catalog(SystemCollection::Groups, rawdoc! { "_id": i64::from(group.0) }).await?;
        Ok(found.first().and_then(|listed| trusted(listed).get_str("failure").ok()).map(str::to_owned))
    }

    async fn close_and_remove(&self, group: GroupId) -> Result<(), Cause> {
        if self.standing(group).await? != Standing::Closing {
            self.sleep(SETTLING_TIME).await;
            self.change_standing(group, Standing::Draining, Standing::Closing).await?;
        }
        let groups = self.load_groups().await?;
        if self.standing_among(&groups, group)? != Standing::Closing {
            return Ok(());
        }
        if self.directory().is_removed(group) {
            return self.adopt_removal(group).await;
        }
        self.take_claim_replicas_from(group).await?;
        self.close(group).await?;
        self.replace_in_entries_from(group, true).await?;
        self.keep_ledger(group).await?;
        let heirs = ZoneHeirs::of(group, &groups);
        self.keep_whole_receipts(group, &heirs).await?;
        self.keep_changes(group, &heirs).await?;
        if !heirs.outline().is_empty() && !heirs.remain_in(&ZoneHeirs::of(group, &self.load_groups().await?)) {
            // The next round begins again.
            return Ok(());
        }
        self.change_standing(group, Standing::Closing, Standing::Removed).await?;
        tracing::info!(group = GroupEntry::name_of(group), "a group has been removed, and its nodes may be stopped");
        self.load_groups().await.map(drop)
    }

    async fn close(&self, group: GroupId) -> Result<(), Cause> {
        let (mut waited, mut bookmark) = (Duration::ZERO, Bookmark::new(self, group, "readers", &()));
        let mut counted_at = self.now().instant;
        while !self.transfer(group, request::Close { await_readers: waited < READERS_TIME_MAX }).await? {
            self.sleep(CLOSE_PAUSE).await;
            let now = self.now().instant;
            waited = bookmark.reach(waited + (now - std::mem::replace(&mut counted_at, now))).await;
        }
        Ok(())
    }

    async fn keep_ledger(&self, closed: GroupId) -> Result<(), Cause> {
        let (mut next, mut bookmark) =
            (None, Bookmark::new(self, closed, "ledger", &self.group_incarnations().of(closed)));
        loop {
            let (rows, resume) = self.transfer(closed, request::ListLedger { resume: next }).await?;
            self.transfer(GroupId::CATALOG, request::KeepLedger { of: closed, rows }).await?;
            let Some(resume) = resume else { return Ok(()) };
            next = Some(bookmark.reach(resume).await);
        }
    }

    async fn standing(&self, group: GroupId) -> Result<Standing, Cause> {
        self.standing_among(&self.load_groups().await?, group)
    }

    fn standing_among(&self, groups: &[GroupEntry], group: GroupId) -> Result<Standing, Cause> {
        match groups.iter().find(|listed| listed.id == group) {
            Some(listed) if !listed.joining => Ok(listed.standing),
            None if self.directory().is_removed(group) => Ok(Standing::Removed),
            _ => {
                Err(Cause::new(Code::ShardNotFound, format!("the cluster has no group {}", GroupEntry::name_of(group))))
            }
        }
    }

    async fn change_standing(&self, group: GroupId, from: Standing, to: Standing) -> Result<(), Cause> {
        let filter = rawdoc! { "_id": i64::from(group.0), "standing": from.name() };
        let update = rawdoc! { "$set": { "standing": to.name() } };
        self.replace_in_catalog(SystemCollection::Groups, filter, update).await.map(drop)
    }
}
