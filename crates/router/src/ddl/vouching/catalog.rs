//! Giving a catalog that was vouched for the changes that it has forgotten, and that groups have carried out.
//!
//! Invariant: until all have been adopted, no entry changes before its own groups have been asked. Otherwise one version
//! could come to mean two definitions, and no group could tell.

use std::collections::{BTreeMap, BTreeSet};

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Route, Stage};
use waybill_document::trusted;
use waybill_protocol::{Collection, CollectionId, CollectionRef, GroupId, NameHash, Occupancy, request};

use crate::ddl::Ddl;
use crate::error::Cause;

impl Ddl {
    pub(super) async fn reconcile_catalog(&self) -> Result<(), Cause> {
        let mut versions = BTreeMap::new();
        for group in self.groups_that_remain().await? {
            versions.insert(group, self.versions_in(group).await?);
        }
        let (groups, mut outcome) = (Vec::from_iter(versions.keys().copied()), Ok(()));
        let mut unlisted = BTreeSet::from_iter(versions.values().flat_map(BTreeMap::keys).copied());
        for listed in self.read_entries_at(None, rawdoc! { "stage": { "$nin": ["dropping", "dropped"] } }).await? {
            unlisted.remove(&listed.id);
            let may_be_behind = versions.iter().any(|(group, held)| match held.get(&listed.id) {
                Some(&version) => version > listed.version,
                None => self.would_know_of_drop(*group, &listed),
            });
            if may_be_behind {
                outcome = outcome.and(self.catch_up(&listed, &groups).await);
            }
        }
        outcome.and(self.adopt_unlisted(&groups, Vec::from_iter(unlisted)).await.map(drop))?;
        self.adopt_removals().await
    }

    /// The catalog may have forgotten a removal that this router knows of. Such a group had given everything away.
    pub(super) async fn groups_that_remain(&self) -> Result<Vec<GroupId>, Cause> {
        let listed = self.load_groups().await?;
        Ok(listed.iter().map(|group| group.id).filter(|&group| !self.directory().is_removed(group)).collect())
    }

    async fn catch_up(&self, listed: &CollectionEntry, groups: &[GroupId]) -> Result<(), Cause> {
        loop {
            match self.load_served(listed).await? {
                Some(route) if self.adopt_from(groups, route.entry()).await? => {}
                _ => return Ok(()),
            }
        }
    }

    /// Whether `next` must not be stored, since the entry that it follows was behind its groups.
    pub(in crate::ddl) async fn follows_forgotten(&self, next: &CollectionEntry) -> Result<bool, Cause> {
        Ok(next.stage != Stage::Dropping && self.adopt_unless_reconciled(&next.namespace).await?)
    }

    /// Whether the entry has changed.
    pub(in crate::ddl) async fn adopt_unless_reconciled(&self, namespace: &str) -> Result<bool, Cause> {
        Ok(self.reconciliation_of(GroupId::CATALOG).is_none() && Box::pin(self.adopt_forgotten(namespace)).await?)
    }

    /// Whether the entry has changed. It does without any group that is down and has no part in the collection.
    pub(in crate::ddl) async fn adopt_forgotten(&self, namespace: &str) -> Result<bool, Cause> {
        let (route, mut groups) = (self.load_route(namespace).await?, self.groups_that_remain().await?);
        let entry = route.as_deref().map(Route::entry).filter(|entry| entry.stage != Stage::Dropped);
        let is_needed = |group| entry.is_some_and(|entry| entry.involves(group)) && !self.is_usurped(group);
        groups.retain(|&group| !self.is_troubled(group) || is_needed(group));
        match entry {
            Some(entry) => Ok(entry.is_served() && self.adopt_from(&groups, entry).await?),
            None => self.adopt_by_name(&groups, namespace).await,
        }
    }

    /// The group's copy of this collection's entry, even if it holds another of the same name.
    pub(super) async fn copy_of(&self, group: GroupId, held: &Collection) -> Result<Option<CollectionEntry>, Cause> {
        let copy = match self.copy_in(group, &held.namespace, None).await? {
            Some(other) if other.id != held.id => {
                self.copy_in(group, &held.namespace, Some(other.id_in_groups())).await?
            }
            copy => copy,
        };
        Ok(copy.filter(|copy| copy.id == held.id && copy.is_served()))
    }

    /// The latest entry of that name which the group has been given, `except` for one collection's.
    pub(super) async fn copy_in(
        &self,
        group: GroupId,
        namespace: &str,
        except: Option<CollectionId>,
    ) -> Result<Option<CollectionEntry>, Cause> {
        let known = except.map(|id| CollectionRef { id, version: u64::MAX });
        let copy = self.call(group, request::FetchCopy { name: NameHash::of(namespace), known }, None).await?;
        copy.map(|copy| CollectionEntry::from_document(trusted(&copy.entry))).transpose()
    }

    async fn adopt_from(&self, groups: &[GroupId], entry: &CollectionEntry) -> Result<bool, Cause> {
        let (mut later, mut copies) = (Vec::new(), Vec::new());
        for &group in groups {
            match self.holding(group, entry.id).await? {
                Some(held) if held.collection.version > entry.version => {
                    let definition = self.definition_in(group, entry.id).await?;
                    copies.extend(self.copy_of(group, &definition).await?);
                    later.push(definition);
                }
                None if self.has_dropped(group, entry).await? => {
                    return self.adopt(entry, &entry.found_dropped()).await.map(|_| true);
                }
                _ => {}
            }
        }
        let latest = later.iter().max_by_key(|definition| definition.version);
        let Some(latest) = latest.filter(|latest| !entry.has_or_intends(latest.version)) else { return Ok(false) };
        // The groups may merely have been told of a change that came after the entry was read.
        if self.load_route(&entry.namespace).await?.is_some_and(|now| now.entry().revision == entry.revision) {
            self.adopt(entry, &entry.caught_up_with(latest, &copies)?).await?;
        }
        Ok(true)
    }

    pub(super) async fn has_dropped(&self, group: GroupId, entry: &CollectionEntry) -> Result<bool, Cause> {
        let first = CollectionRef { id: entry.id, version: 1 };
        Ok(entry.stage != Stage::Provisional
            && self.would_know_of_drop(group, entry)
            && self.probe(group, first, false, self.floor()).await? == Occupancy::Dropped)
    }

    /// A removed owner may have given its part to any group.
    fn would_know_of_drop(&self, group: GroupId, entry: &CollectionEntry) -> bool {
        entry.layout.groups().into_iter().any(|owner| owner == group || self.directory().is_removed(owner))
    }

    /// False if `entry` has changed.
    pub(super) async fn adopt(&self, entry: &CollectionEntry, next: &CollectionEntry) -> Result<bool, Cause> {
        let is_stored = self.replace_entry(entry.revision, next).await?;
        if is_stored {
            tracing::warn!(
                namespace = next.namespace,
                "the catalog had forgotten a change, and has taken it from the groups"
            );
            self.call_each(&next.holders(), |_| next.install()).detach();
            self.resume_index_builds(next);
        }
        Ok(is_stored)
    }
}
