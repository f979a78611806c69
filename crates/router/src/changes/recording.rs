//! Turning recording on, and keeping the history whole as groups join and leave.
//!
//! Invariant: the catalog's group is turned on first, and then the groups are listed; a new group is listed first, and then the
//! catalog's is asked. So one of the two routers turns that group on before it takes a write.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use bson::rawdoc;
use futures::stream::{FuturesUnordered, StreamExt};
use waybill_catalog::{GroupEntry, ZoneHeirs, ZoneMap};
use waybill_document::{Code, is_well_formed, trusted};
use waybill_protocol::{
    ChangeHistory, ChangePage, ChangeRecord, ChangeRetention, ChangesRead, CollectionId, Document, GroupId, Position,
    Recording, Rule, Timestamp, decode, request,
};

use super::{ChangeSettings, Changes};
use crate::error::{Cause, unexpected_reply};
use crate::routing::Bookmark;
use crate::runtime::try_join_all;

const COPIED_PAGE_BYTES: u32 = 1 << 20;
const RESUMING_WAIT: Duration = Duration::from_secs(2);

impl Changes {
    /// Gives the history that all groups have, and the most bytes that any keeps. Afterwards this router's clock is above every
    /// write that had been acknowledged.
    pub(crate) async fn record_everywhere(&self) -> Result<ChangeHistory, Cause> {
        self.record_in_all_but(|_| false).await
    }

    /// It turns on only the catalog's group, from which a successor will take its cue.
    pub(crate) async fn add_consumer_after_loss(&self, consumer: &str) -> Result<(), Cause> {
        let now = self.tick();
        let add = |settings: &mut ChangeSettings| _ = settings.consumers.entry(consumer.to_owned()).or_insert(now);
        self.record_in(GroupId::CATALOG, self.store_change_settings(add).await?.retention()).await.map(drop)
    }

    /// It does without any that has been lost, and has no successor yet. Gives the time from which the others have every change,
    /// unless that takes longer than `wait`. They then begin later.
    pub(crate) async fn record_in_groups_left(&self, wait: Duration) -> Option<Timestamp> {
        let record = async |worker: Self| worker.record_in_all_but(|group| worker.is_usurped(group)).await;
        let history = self.until(self.now().instant + wait, pin!(record(self.clone()))).await.and_then(Result::ok);
        if history.is_none() {
            let worker = self.clone();
            self.spawn(async move { _ = record(worker).await });
        }
        history.map(|it| it.complete_from)
    }

    async fn record_in_all_but(&self, is_excused: impl Fn(GroupId) -> bool) -> Result<ChangeHistory, Cause> {
        let retention = self.load_change_settings().await?.retention();
        let mut all = self.record_in(GroupId::CATALOG, retention).await?;
        let groups = self.load_groups().await?;
        let asked = groups.iter().filter(|group| !is_excused(group.id));
        let mut histories: FuturesUnordered<_> =
            asked.map(async |group| (group.id, self.record_in(group.id, retention).await)).collect();
        while let Some((group, history)) = histories.next().await {
            match history {
                Ok(own) => all = all.and(own),
                Err(_) if self.directory().is_removed(group) || is_excused(group) => {}
                Err(cause) => return Err(cause),
            }
        }
        Ok(all)
    }

    async fn record_in(&self, group: GroupId, retention: ChangeRetention) -> Result<ChangeHistory, Cause> {
        let mut start = None;
        loop {
            match self.call(group, request::RecordChanges { retention, start }, None).await? {
                Recording::Begun(history) => {
                    self.note_era(group);
                    return Ok(history);
                }
                Recording::Unbegun(nonce) => {
                    self.rename_history_if_vouched(group).await?;
                    let is_original = self.load_groups().await?.iter().any(|it| it.id == group && it.losses == 0);
                    start = Some(request::HistoryStart { nonce, floor: self.floor(), is_original });
                }
            }
        }
    }

    pub(crate) async fn is_recording(&self) -> Result<bool, Cause> {
        Ok(self.call(GroupId::CATALOG, request::DescribeChanges, None).await?.is_some())
    }

    /// As `record_everywhere` gives it, if every group is recording. It does not keep them so.
    pub(crate) async fn change_history(&self) -> Result<Option<ChangeHistory>, Cause> {
        let groups = self.load_groups().await?.into_iter().map(|group| group.id).chain([GroupId::CATALOG]);
        let histories = try_join_all(groups.map(|group| self.call(group, request::DescribeChanges, None))).await?;
        Ok(histories.into_iter().reduce(|all, own| Some(all?.and(own?))).flatten())
    }

    /// For a group that is listed as joining. Gives the time from which it has every change, if the cluster is recording.
    pub(crate) async fn pass_on_recording(&self, group: GroupId) -> Result<Option<Timestamp>, Cause> {
        if !self.is_recording().await? {
            return Ok(None);
        }
        let retention = self.load_change_settings().await?.retention();
        Ok(Some(self.record_in(group, retention).await?.complete_from))
    }

    /// For a group that was vouched for, whose history has ended. The catalog's may have, too. A new one begins only once the
    /// group's transactions in doubt are settled, which may need a group that is down, so that is not awaited for long.
    pub(crate) async fn resume_recording(&self, group: GroupId) -> Result<(), Cause> {
        let settings = match group {
            // The groups may have a later revision, which it has forgotten.
            GroupId::CATALOG => self.store_change_settings(|_| ()).await?,
            _ => self.load_change_settings().await?,
        };
        if !self.should_record(&settings).await? {
            return Ok(());
        }
        let worker = self.clone();
        let mut record = Box::pin(async move {
            match group {
                GroupId::CATALOG => worker.record_everywhere().await.map(drop),
                _ => worker.record_in(group, settings.retention()).await.map(drop),
            }
        });
        self.until(self.now().instant + RESUMING_WAIT, record.as_mut()).await.unwrap_or_else(|| {
            self.spawn(async move { _ = record.await });
            Ok(())
        })
    }

    pub(super) async fn should_record(&self, settings: &ChangeSettings) -> Result<bool, Cause> {
        Ok(settings.is_always_on || !settings.consumers.is_empty() || self.is_recording().await?)
    }

    /// Copies a closed group's changes to the catalog's group, which is never removed, or to a group of their key zone. If that has
    /// no other, they are left behind, and the history then begins after the last of them.
    pub(crate) async fn keep_changes(&self, closed: GroupId, heirs: &ZoneHeirs) -> Result<(), Cause> {
        if !self.is_recording().await? || !Rule::KeepChanges.holds() {
            return Ok(());
        }
        // Its closing has told this router its clock.
        let (through, scopes) = (self.floor(), BTreeSet::from([String::new()]));
        let task = (self.group_incarnations().of(closed), heirs.outline());
        let mut bookmark = Bookmark::new(self, closed, "changes", &task);
        let mut from = Position::default();
        let maps = if heirs.zones().is_empty() { BTreeMap::new() } else { self.zone_maps(heirs).await? };
        while from.time <= through {
            let read = request::ReadChanges {
                from: from.clone(),
                through,
                scopes: scopes.clone(),
                bytes_max: COPIED_PAGE_BYTES,
            };
            let (ChangePage { rows, next }, mut complete_from) = self.read_past_gaps(closed, read).await?;
            let mut shares = BTreeMap::<_, Vec<_>>::new();
            for (position, row) in rows {
                shares.entry(heir_of(&row, heirs, &maps)?).or_default().push((position, row));
            }
            if let Some((last, _)) = shares.remove(&None).and_then(|mut rows| rows.pop()) {
                if self.load_change_settings().await?.retention().held_from.is_some_and(|held| held <= last.time) {
                    let message = "a consumer still holds changes that may not leave their zone";
                    return Err(Cause::new(Code::ConflictingOperationInProgress, message));
                }
                complete_from = Position::end_of(last.time).time;
            }
            shares.entry(Some(GroupId::CATALOG)).or_default();
            for (heir, rows) in shares.into_iter().filter_map(|(heir, rows)| Some((heir?, rows))) {
                let adopted = self.call(heir, request::AdoptChanges { rows, complete_from }, None).await;
                adopted.map_err(|cause| if cause.code == Code::OutOfDiskSpace { no_room_in(heir) } else { cause })?;
            }
            from = bookmark.reach(next).await;
        }
        Ok(())
    }

    async fn zone_maps(&self, heirs: &ZoneHeirs) -> Result<BTreeMap<CollectionId, ZoneMap>, Cause> {
        let entries = self.read_entries_at(None, rawdoc! { "stage": { "$ne": "dropped" } }).await?;
        // A group that is in all the zones may take any dropped collection's changes.
        let mut maps =
            if heirs.in_all(heirs.zones()).is_some() { BTreeMap::new() } else { self.past_zone_maps().await? };
        for entry in &entries {
            maps.insert(entry.id, ZoneMap::of(entry)?);
        }
        Ok(maps)
    }

    /// Of the collections whose drops are in the catalog's history.
    async fn past_zone_maps(&self) -> Result<BTreeMap<CollectionId, ZoneMap>, Cause> {
        let (through, mut from, mut maps) = (self.tick(), Position::default(), BTreeMap::new());
        while from.time <= through {
            let read = request::ReadChanges { from, through, scopes: BTreeSet::new(), bytes_max: COPIED_PAGE_BYTES };
            let (page, _) = self.read_past_gaps(GroupId::CATALOG, read).await?;
            for (_, row) in &page.rows {
                let change: ChangeRecord = decode(row).map_err(|_| unexpected_reply())?;
                if change.before.is_some_and(is_well_formed) {
                    maps.extend(ZoneMap::ended_by(&change)?);
                }
            }
            from = page.next;
        }
        Ok(maps)
    }

    /// Where the changes have gone, it gives an empty page, and the time at which they go on.
    async fn read_past_gaps(
        &self,
        group: GroupId,
        read: request::ReadChanges,
    ) -> Result<(ChangePage, Timestamp), Cause> {
        let (from, through) = (read.from.clone(), read.through);
        let (page, complete_from) = match self.call(group, read, None).await? {
            ChangesRead::Page(page) => (page, Timestamp::ZERO),
            ChangesRead::Gone(time) => {
                let next = time.map_or(Position::end_of(through), Position::start_of);
                (ChangePage { rows: Vec::new(), next: next.clone() }, next.time)
            }
        };
        if page.next <= from { Err(unexpected_reply()) } else { Ok((page, complete_from)) }
    }
}

fn no_room_in(heir: GroupId) -> Cause {
    let message = format!(
        "group {} has too little room for the history of changes, which needs 256 MiB of disk beyond disk_reserve_mib",
        GroupEntry::name_of(heir)
    );
    Cause::new(Code::OutOfDiskSpace, message)
}

fn heir_of(
    row: &Document,
    heirs: &ZoneHeirs,
    maps: &BTreeMap<CollectionId, ZoneMap>,
) -> Result<Option<GroupId>, Cause> {
    if heirs.zones().is_empty() || !Rule::WithholdChanges.holds() {
        return Ok(Some(GroupId::CATALOG));
    }
    let change: ChangeRecord = decode(row).map_err(|_| unexpected_reply())?;
    if change.collection.is_system() {
        return Ok(Some(GroupId::CATALOG));
    }
    // A collection that format 30 dropped may have had any zone.
    let Some(map) = maps.get(&change.collection) else { return Ok(heirs.in_all(heirs.zones())) };
    let mut zones = map.zones_of(trusted(change.document_key));
    zones.retain(|zone| heirs.zones().contains(*zone));
    Ok(if zones.is_empty() { Some(GroupId::CATALOG) } else { heirs.in_all(zones) })
}
