//! The groups that the cluster has. Entries are only ever added, so what is cached is never wrong, only behind.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use bson::rawdoc;
use waybill_catalog::{GroupEntry, Standing, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, Membership};

use super::{LossRecords, Routing};
use crate::error::{Cause, Result};
use crate::runtime::lock;

#[derive(Default)]
pub(crate) struct Directory {
    /// As they were last listed.
    entries: Mutex<BTreeMap<GroupId, GroupEntry>>,
    removed: Mutex<BTreeSet<GroupId>>,
    has_had_key_zones: AtomicBool,
}

impl Directory {
    pub(crate) fn is_removed(&self, group: GroupId) -> bool {
        lock(&self.removed).contains(&group)
    }

    /// Removed ones too, since they still vote.
    pub(crate) fn groups(&self) -> Vec<GroupId> {
        lock(&self.entries).keys().copied().collect()
    }

    /// How many each has had, if any. Removed groups' count too.
    pub(crate) fn losses(&self) -> Vec<(GroupId, u32)> {
        lock(&self.entries).values().filter(|it| it.losses > 0).map(|it| (it.id, it.losses)).collect()
    }

    pub(super) fn correct(&self, group: GroupId, membership: &Membership) {
        lock(&self.entries).entry(group).and_modify(|it| it.addresses = membership.correct(&it.addresses));
    }

    pub(super) fn note_key_zones(&self, has_any: bool) {
        self.has_had_key_zones.fetch_or(has_any, Ordering::Relaxed);
    }

    /// One that this router has seen removed, and that was not when it was last listed.
    pub(crate) fn forgotten_removal(&self) -> Option<GroupId> {
        let removed = lock(&self.removed).clone();
        let entries = lock(&self.entries);
        removed.into_iter().find(|group| entries.get(group).is_some_and(|it| it.standing != Standing::Removed))
    }

    /// A removed one is given as closing, since the catalog has forgotten its ledger too.
    fn first_not_among(&self, listed: &[GroupEntry]) -> Option<GroupEntry> {
        let known = lock(&self.entries).values().find(|known| listed.iter().all(|it| it.id != known.id)).cloned()?;
        let standing = if self.is_removed(known.id) { Standing::Closing } else { known.standing };
        Some(GroupEntry { standing, ..known })
    }

    fn has_all(&self, groups: &[GroupId]) -> bool {
        let known = lock(&self.entries);
        groups.iter().all(|group| known.contains_key(group))
    }
}

impl Routing {
    /// By what is cached. A name that has no route may be a view's, or stand for a command on several collections.
    pub fn may_be_zoned(&self, namespace: &str) -> bool {
        let route = self.process().routes.get(namespace);
        route.map_or(self.process().directory.has_had_key_zones.load(Ordering::Relaxed), |route| {
            route.entry().is_zoned()
        })
    }

    /// Fresh from the catalog, in order, without those that have been removed.
    pub(crate) async fn load_groups(&self) -> Result<Vec<GroupEntry>, Cause> {
        self.load_key().await?;
        let last_route = self.process().routes.last_number();
        let mut entries = self.read_groups().await?;
        self.note_groups(&mut entries, last_route);
        entries.retain(|entry| entry.standing != Standing::Removed);
        Ok(entries)
    }

    /// `last_route` is from before they were read.
    pub(super) fn note_groups(&self, entries: &mut [GroupEntry], last_route: u64) {
        for entry in entries.iter_mut() {
            self.compare_vintages(entry);
            if self.process().group_incarnations.list(entry, self.floor()) {
                self.forget_membership(entry.id);
            }
            self.correct_addresses(entry);
        }
        self.process().group_incarnations.count_losses(entries);
        self.process().routes.note_listing(last_route);
        assert!(self.key().is_some(), "{} groups would be known before the cluster's key", entries.len());
        let removed = entries.iter().filter(|entry| entry.standing == Standing::Removed);
        lock(&self.process().directory.removed).extend(removed.map(|entry| entry.id));
        lock(&self.process().directory.entries).extend(entries.iter().map(|entry| (entry.id, entry.clone())));
        self.process().directory.note_key_zones(entries.iter().any(|entry| !entry.key_zones_ever.is_empty()));
        self.dial_new_groups();
    }

    /// News of a loss is given only once its records are here too. If the catalog falls silent first, this router goes on serving the
    /// other groups, as any does that has not heard.
    async fn read_groups(&self) -> Result<Vec<GroupEntry>, Cause> {
        loop {
            let mut entries = self.read_all_groups().await?;
            entries.sort_by_key(|entry| entry.id);
            let successors = entries.iter().filter(|it| it.is_successor()).map(|it| (it.id, it.group_incarnation));
            let is_news = |(id, listed)| self.group_incarnations().of(id).is_some_and(|known| known != listed);
            if !successors.clone().any(is_news) || Box::pin(self.are_ready_for(successors.collect())).await? {
                return Ok(entries);
            }
        }
    }

    /// Any that a vouched catalog has forgotten is first listed again, since statuses and streams ask only those that are.
    async fn read_all_groups(&self) -> Result<Vec<GroupEntry>, Cause> {
        let directory = &self.process().directory;
        loop {
            let documents = self.read_catalog(SystemCollection::Groups, rawdoc! {}).await?;
            let entries = documents.iter().map(|document| GroupEntry::from_document(trusted(document)));
            let entries = entries.collect::<Result<Vec<_>, _>>()?;
            let Some(forgotten) =
                self.may_catalog_have_forgotten().then(|| directory.first_not_among(&entries)).flatten()
            else {
                return Ok(entries);
            };
            self.under(None)
                .with_reserve()
                .insert_in_catalog(SystemCollection::Groups, forgotten.to_document())
                .await?;
        }
    }

    /// Whether all these groups exist. Afterwards, those that do can be called.
    pub(crate) async fn find_groups(&self, groups: &[GroupId]) -> Result<bool, Cause> {
        let directory = &self.process().directory;
        if !directory.has_all(groups) {
            self.load_groups().await?;
        }
        Ok(directory.has_all(groups))
    }

    /// The same for a transaction's groups. A standby's batch has the catalog among them, which is not listed.
    pub(crate) async fn find_voters(&self, groups: &[GroupId]) -> Result<bool, Cause> {
        self.find_groups(&Vec::from_iter(groups.iter().copied().filter(|&it| it != GroupId::CATALOG))).await
    }

    pub(crate) fn dial_new_groups(&self) {
        for (&group, GroupEntry { addresses, .. }) in lock(&self.process().directory.entries).iter() {
            if self.process().directory.is_removed(group) {
                self.hang_up(group);
            } else {
                self.dial(group, addresses);
                self.require_vintage(group, self.vintage_of(group));
            }
        }
        self.dial(GroupId::CATALOG, &self.catalog_addresses());
        self.require_vintage(GroupId::CATALOG, self.vintage_of(GroupId::CATALOG));
    }

    /// Those that may be given data; at least one.
    pub(crate) async fn active_groups(&self) -> Result<Vec<GroupId>, Cause> {
        let active = self.load_groups().await?.into_iter().filter(GroupEntry::takes_data);
        Some(active.map(|group| group.id).collect::<Vec<_>>())
            .filter(|groups| !groups.is_empty())
            .ok_or_else(|| Cause::new(Code::ShardNotFound, "the cluster has no groups yet: add one with addShard"))
    }
}
