//! Giving a catalog that was vouched for the changes that it has forgotten, and that groups have carried out.
//!
//! Invariant: until all have been adopted, no entry changes before its own groups have been asked. Otherwise one version
//! could come to mean two definitions, and no group could tell.

use std::collections::BTreeMap;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Stage};
use waybill_document::trusted;
use waybill_protocol::{CollectionRef, GroupId, NameHash, Occupancy, request};

use crate::ddl::Ddl;
use crate::error::Cause;

impl Ddl {
    pub(super) async fn reconcile_catalog(&self) -> Result<(), Cause> {
        let mut versions = BTreeMap::new();
        for group in self.groups_that_remain().await? {
            versions.insert(group, self.versions_in(group).await?);
        }
        let (groups, mut outcome) = (Vec::from_iter(versions.keys().copied()), Ok(()));
        for listed in self.read_entries_at(None, rawdoc! { "stage": { "$nin": ["dropping", "dropped"] } }).await? {
            let may_be_behind = versions.iter().any(|(group, held)| match held.get(&listed.id) {
                Some(&version) => version > listed.version,
                None => listed.layout.groups().contains(group),
            });
            if may_be_behind {
                outcome = outcome.and(self.catch_up(&listed, &groups).await);
            }
        }
        outcome
    }

    /// The catalog may have forgotten a removal that this router knows of. Such a group had given everything away.
    async fn groups_that_remain(&self) -> Result<Vec<GroupId>, Cause> {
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
        let may_be_behind = self.reconciliation_of(GroupId::CATALOG).is_none() && next.stage != Stage::Dropping;
        Ok(may_be_behind && Box::pin(self.adopt_forgotten(&next.namespace)).await?)
    }

    /// Whether the entry has changed. It does without any group that is down and has no part in the collection.
    pub(in crate::ddl) async fn adopt_forgotten(&self, namespace: &str) -> Result<bool, Cause> {
        let Some(route) = self.load_route(namespace).await?.filter(|route| route.entry().is_served()) else {
            return Ok(false);
        };
        let mut groups = self.groups_that_remain().await?;
        groups.retain(|&group| !self.is_troubled(group) || route.entry().involves(group) && !self.is_usurped(group));
        self.adopt_from(&groups, route.entry()).await
    }

    async fn adopt_from(&self, groups: &[GroupId], entry: &CollectionEntry) -> Result<bool, Cause> {
        let (mut later, mut copies) = (Vec::new(), Vec::new());
        for &group in groups {
            match self.holding(group, entry.id).await? {
                Some(held) if held.collection.version > entry.version => {
                    let definition = self.definition_in(group, entry.id).await?;
                    let fetch = request::FetchCopy { name: NameHash::of(&definition.namespace), known: None };
                    if let Some(copy) = self.call(group, fetch, None).await? {
                        copies.push(CollectionEntry::from_document(trusted(&copy.entry))?);
                    }
                    later.push(definition);
                }
                None if self.has_dropped(group, entry).await? => {
                    return self.adopt(entry, &entry.found_dropped()).await.map(|()| true);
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

    async fn has_dropped(&self, group: GroupId, entry: &CollectionEntry) -> Result<bool, Cause> {
        let first = CollectionRef { id: entry.id, version: 1 };
        Ok(entry.stage != Stage::Provisional
            && entry.layout.groups().contains(&group)
            && self.probe(group, first, false, self.floor()).await? == Occupancy::Dropped)
    }

    async fn adopt(&self, entry: &CollectionEntry, next: &CollectionEntry) -> Result<(), Cause> {
        if self.replace_entry(entry.revision, next).await? {
            tracing::warn!(
                namespace = next.namespace,
                "the catalog had forgotten a change, and has taken it from the groups"
            );
            self.call_each(&next.holders(), |_| next.install()).detach();
            self.resume_index_builds(next);
        }
        Ok(())
    }
}
