//! Giving a catalog that was vouched for the collections whose making it has forgotten.
//!
//! Invariant: no collection gets two entries, and none that was dropped comes back. Both are checked after the entry that is to
//! be replaced has been read, so a rival's adoption is either seen, or has changed that entry.

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Stage, SystemCollection, recovered_name};
use waybill_protocol::{Collection, CollectionId, GroupId, Term};

use super::FENCED_VERSION;
use crate::ddl::Ddl;
use crate::ddl::provisional::IfProvisional;
use crate::error::Cause;

/// What the groups have of a collection.
struct Remains {
    latest: Collection,
    copy: CollectionEntry,
    /// The owners that hold it.
    keepers: Vec<GroupId>,
    has_documents: bool,
}

impl Ddl {
    /// Whether some group had a collection of this name, which is now listed.
    pub(super) async fn adopt_by_name(&self, groups: &[GroupId], namespace: &str) -> Result<bool, Cause> {
        let (mut ids, mut heard) = (Vec::new(), Vec::new());
        for &group in groups {
            if let Some(copy) = self.unless_silent(&[group], self.copy_in(group, namespace, None)).await {
                ids.extend(copy?.filter(CollectionEntry::is_served).map(|copy| copy.id));
                heard.push(group);
            }
        }
        self.adopt_unlisted(&heard, ids).await
    }

    /// For one that a group owns and no entry lists. That group may have been listed again only after the catalog was reconciled.
    pub(crate) async fn adopt_stray(&self, id: CollectionId) -> Result<(), Cause> {
        let groups = self.groups_that_remain().await?;
        // That puts out of reach any collection whose drop a group has forgotten.
        for &group in [GroupId::CATALOG].iter().chain(&groups) {
            self.reconcile(group).await?;
        }
        self.adopt_unlisted(&groups, vec![id]).await.map(drop)
    }

    /// Whether any of them was adopted. Of two that had one name, the later gets it.
    pub(super) async fn adopt_unlisted(&self, groups: &[GroupId], mut ids: Vec<CollectionId>) -> Result<bool, Cause> {
        ids.sort_unstable();
        ids.dedup();
        let (mut found, mut has_adopted) = (Vec::new(), false);
        for id in ids {
            found.extend(self.remains_of(groups, id).await?);
        }
        found.sort_by_key(|it| it.copy.revision);
        for remains in found.iter().rev() {
            has_adopted |= self.adopt_remains(remains).await?;
        }
        Ok(has_adopted)
    }

    /// Nothing unless all its owners are among `groups`, and one of them holds it.
    async fn remains_of(&self, groups: &[GroupId], id: CollectionId) -> Result<Option<Remains>, Cause> {
        let (mut definitions, mut copies, mut keepers, mut has_documents) = (Vec::new(), Vec::new(), Vec::new(), false);
        for &group in groups {
            let Some(held) = self.holding(group, id).await? else { continue };
            let definition = self.definition_in(group, id).await?;
            copies.extend(self.copy_of(group, &definition).await?);
            definitions.push(definition);
            keepers.push(group);
            has_documents |= held.documents > 0;
        }
        let latest = definitions.into_iter().max_by_key(|it| it.version).filter(|it| it.version < FENCED_VERSION);
        let copy = copies.into_iter().max_by_key(|it| (it.version, it.revision));
        Ok(latest.zip(copy).and_then(|(latest, copy)| {
            keepers.retain(|&group| latest.ownership.includes(group));
            let has_asked_all = latest.ownership.starts.iter().all(|(_, owner)| groups.contains(owner));
            (has_asked_all && !keepers.is_empty()).then_some(Remains { latest, copy, keepers, has_documents })
        }))
    }

    async fn adopt_remains(&self, Remains { latest, copy, keepers, has_documents }: &Remains) -> Result<bool, Cause> {
        let name = if latest.is_suspended() { &copy.namespace } else { &latest.namespace };
        loop {
            let mut place = self.load_or_vacancy(name, IfProvisional::Use).await?;
            let is_overtaken = place.entry().revision >= copy.revision;
            // Then it may be the groups that have forgotten a drop.
            if is_overtaken && keepers.iter().all(|&group| self.term(group).was_vouched_since(Term(0))) {
                return Ok(false);
            }
            if is_overtaken || !is_free(place.entry()) {
                if !has_documents {
                    return Ok(false);
                }
                place = self.load_or_vacancy(&recovered_name(name, copy.id), IfProvisional::Use).await?;
            }
            let next = match copy.adopted_over(place.entry(), latest) {
                Ok(next) => next,
                Err(cause) => {
                    tracing::error!(%cause, "a forgotten collection stays out of reach: read it with `waybill given-up --all`");
                    return Ok(false);
                }
            };
            if !is_free(place.entry()) || self.is_accounted_for(&next).await? {
                return Ok(false);
            }
            if self.adopt(place.entry(), &next).await? {
                return Ok(true);
            }
        }
    }

    /// Whether it is listed, dropped or replaced.
    async fn is_accounted_for(&self, entry: &CollectionEntry) -> Result<bool, Cause> {
        let listed = self.read_catalog(SystemCollection::Collections, rawdoc! { "id": i64::from(entry.id.0) }).await?;
        if !listed.is_empty() || self.is_noted_as_replaced(entry.id).await? {
            return Ok(true);
        }
        for group in entry.layout.groups() {
            if self.has_dropped(group, entry).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn is_free(entry: &CollectionEntry) -> bool {
    entry.stage == Stage::Dropped && entry.view().is_none()
}
