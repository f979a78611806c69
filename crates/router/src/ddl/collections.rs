//! Creating and dropping collections, and finishing whatever change is found half done.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bson::{RawDocument, rawdoc};
use waybill_catalog::{CollectionEntry, Modification, Route, Stage, SystemCollection, check_namespace};
use waybill_document::{Code, trusted};
use waybill_protocol::request::WatchName;
use waybill_protocol::{CollectionId, CollectionRef, Document, GroupId, NameHash, Probe, VersionGate};

use super::describe::CollectionInfo;
use super::global::Builder;
use super::provisional::IfProvisional;
use super::{Ddl, DdlCommand, unfinished};
use crate::error::{Cause, Result};
use crate::operation::perform_noted;
use crate::routing::check_not_view;

const WATCH_PATIENCE: Duration = Duration::from_millis(100);

impl DdlCommand<'_> {
    /// Whether it was created, rather than there already.
    pub async fn create_collection(&mut self, namespace: &str) -> Result<bool> {
        self.change(namespace, async |worker, namespace| Ok(worker.create_with(namespace, &Ok).await?.1)).await
    }

    /// As `create_collection`, but one that is there already must have these options.
    pub async fn create_with_options(&mut self, namespace: &str, options: Document) -> Result<()> {
        self.create_by(namespace, options, CollectionEntry::with_options).await
    }

    /// The same, but its validator may be one that only an earlier release could compile.
    pub async fn create_as_it_was(&mut self, namespace: &str, options: Document) -> Result<()> {
        self.create_by(namespace, options, CollectionEntry::with_restored_options).await
    }

    async fn create_by(
        &mut self,
        namespace: &str,
        options: Document,
        define: fn(CollectionEntry, &RawDocument) -> Result<CollectionEntry, Cause>,
    ) -> Result<()> {
        if self.operation.transaction().is_some() {
            return perform_noted!(self.operation, self.create_in_transaction(namespace, &options));
        }
        self.change(namespace, async move |worker, namespace| {
            let options = trusted(&options);
            let prepare = |new| define(new, options);
            match worker.create_with(namespace, &prepare).await {
                Ok((route, _)) if route.entry().has_options(options) => worker.tell_rules(route.entry()).await,
                Err(cause) if cause.code != Code::CommandNotSupportedOnView => Err(cause),
                _ => {
                    Err(Cause::new(Code::NamespaceExists, format!("{namespace} already exists with different options")))
                }
            }
        })
        .await
    }

    /// `collMod`. Gives the specification that the index had before, if one was named.
    pub async fn modify_collection(&mut self, namespace: &str, change: Modification) -> Result<Option<Document>> {
        self.change(namespace, async move |worker, namespace| {
            if change.read_only == Some(true) && !worker.is_open(VersionGate::READ_ONLY_COLLECTIONS).await? {
                return Err(Cause::new(Code::CommandNotSupported, "readOnly needs the upgrade to be finalised"));
            }
            loop {
                let route = match &change.index {
                    Some((choice, _)) => worker.load_to_change_index(namespace, choice).await?,
                    None => worker.load_existing(namespace).await?,
                };
                if let Some((choice, changes)) = &change.index
                    && trusted(changes).get_bool("prepareUnique").is_ok_and(|is_asked| is_asked)
                    && !worker.ready_for_uniqueness(route.entry(), choice).await?
                {
                    continue;
                }
                let (next, index_before) = route.entry().modify(&change)?;
                if index_before.is_some() && worker.strands_shard_key(route.entry(), &next)? {
                    let message = "Can't hide the only compatible index for this collection's shard key";
                    return Err(Cause::new(Code::InvalidOptions, message));
                }
                if let Some((before, (_, changes))) = index_before.as_ref().zip(change.index.as_ref()) {
                    let mut asked = trusted(changes).to_owned();
                    asked.append(bson::cstr!("name"), trusted(before).get_str("name")?);
                    worker.check_lifetimes(&[asked.into_bytes().into()])?;
                }
                let _admitted = worker.admit_growth(route.entry(), &next).await?;
                if worker.store_entry(&next).await? {
                    worker.tell_rules(&next).await.map_err(unfinished)?;
                    Builder { worker, namespace }.make_a_start().await;
                    return Ok(index_before);
                }
            }
        })
        .await
    }

    /// Only if it is what a restore made to close a free name. Another restore may have put a collection there by now.
    pub async fn drop_placeholder(&mut self, namespace: &str) -> Result<()> {
        let is_meant = CollectionEntry::is_restores_placeholder;
        self.change(namespace, async move |worker, namespace| worker.drop_if(namespace, is_meant).await.map(drop)).await
    }

    /// Only if a restore has closed it. An application may have made the name again.
    pub async fn drop_closed(&mut self, namespace: &str) -> Result<()> {
        let is_meant = CollectionEntry::is_restoring;
        self.change(namespace, async move |worker, namespace| worker.drop_if(namespace, is_meant).await.map(drop)).await
    }

    /// It spares a collection of that name.
    pub async fn drop_view(&mut self, namespace: &str) -> Result<()> {
        self.change(namespace, async |worker, namespace| worker.drop_view(namespace).await).await
    }

    /// What was dropped, if anything.
    pub async fn drop_collection(&mut self, namespace: &str) -> Result<Option<CollectionInfo>> {
        self.change(namespace, async |worker, namespace| worker.drop_collection(namespace).await).await
    }
}

impl Ddl {
    /// The route of the collection that a write is to go to, fresh from the catalog. A new one starts at `stage`.
    pub(crate) async fn create_for_write(&self, namespace: &str, stage: &Stage) -> Result<Arc<Route>, Cause> {
        let prepare = |new| Ok(CollectionEntry { stage: stage.clone(), ..new });
        Ok(self.find_or_create(namespace, IfProvisional::Use, &prepare).await?.0)
    }

    /// The collection's route, fresh from the catalog, and whether this call created it. If there is no such collection,
    /// `prepare` may change its first entry, or refuse it.
    pub(super) async fn create_with(
        &self,
        namespace: &str,
        prepare: &dyn Fn(CollectionEntry) -> Result<CollectionEntry, Cause>,
    ) -> Result<(Arc<Route>, bool), Cause> {
        let (route, is_new) = self.find_or_create(namespace, IfProvisional::Evict, prepare).await?;
        if is_new {
            // So that its first use needs no catalog.
            self.call_each(route.groups(), |_| route.entry().install()).detach();
        }
        Ok((route, is_new))
    }

    async fn find_or_create(
        &self,
        namespace: &str,
        if_provisional: IfProvisional,
        prepare: &dyn Fn(CollectionEntry) -> Result<CollectionEntry, Cause>,
    ) -> Result<(Arc<Route>, bool), Cause> {
        check_namespace(namespace)?;
        loop {
            let found = self.load_or_vacancy(namespace, if_provisional).await?;
            if found.entry().stage != Stage::Dropped {
                return Ok((found, false));
            }
            check_not_view(found.entry())?;
            if let Some(entry) = self.create_over(found.entry(), prepare).await? {
                return Ok((Arc::new(Route::new(entry)?), true));
            }
        }
    }

    /// The new collection's entry, unless the name's has changed since it was `dropped`, or its group has begun to leave.
    pub(super) async fn create_over(
        &self,
        dropped: &CollectionEntry,
        prepare: &dyn Fn(CollectionEntry) -> Result<CollectionEntry, Cause>,
    ) -> Result<Option<CollectionEntry>, Cause> {
        let namespace = &dropped.namespace;
        if self.adopt_unless_reconciled(namespace).await? || !self.want_vacancy(dropped).await? {
            return Ok(None);
        }
        self.admit_new_name(namespace).await?;
        let groups = self.active_groups().await?;
        let id = self.new_collection_id().await?;
        // A late copy of a write to the dropped collection would come to this one.
        let holders = dropped.layout.receipt_holders();
        let group = match holders[..] {
            [holder] if groups.contains(&holder) => holder,
            _ => self.choose_group(groups, id).await,
        };
        let mut entry = prepare(CollectionEntry::new(namespace, id, group, Some(dropped)))?;
        entry.is_announced = entry.stage == Stage::Provisional;
        self.admit_import(&entry).await?;
        if dropped.was_view() {
            entry.placed_at = entry.placed_at.max(self.tick());
        }
        entry.retries_after =
            entry.retries_after.max(self.pass_on_receipts(Some(namespace), &holders, &[group]).await?);
        // A group that closes gives its heir only the receipts that it has by then.
        let has_passed_on = holders.iter().any(|&holder| holder != group && holder != GroupId::CATALOG);
        if has_passed_on && !self.active_groups().await?.contains(&group) {
            return Ok(None);
        }
        if holders == [GroupId::CATALOG] && entry.stage == Stage::Ready {
            self.watch_name(&entry, group).await?;
        }
        let entry = self.with_losses(entry);
        let _admitted = self.admit_growth(dropped, &entry).await?;
        // Whichever command asks, a collection is the source's to make.
        Ok(Self::of(&self.writing_for_someone()).store_entry(&entry).await?.then_some(entry))
    }

    /// For a name that has no receipts to pass on. If the group misses this, sharding the collection merely takes longer.
    async fn watch_name(&self, entry: &CollectionEntry, group: GroupId) -> Result<(), Cause> {
        if self.is_open(VersionGate::NEW_NAMES).await? {
            let watch = WatchName { name: NameHash::of(&entry.namespace), collection: entry.id };
            self.until(self.now().instant + WATCH_PATIENCE, pin!(self.call(group, watch, None))).await;
        }
        Ok(())
    }

    /// Groups take turns, by the id, but one that is electing is passed over.
    pub(super) async fn choose_group(&self, mut groups: Vec<GroupId>, id: CollectionId) -> GroupId {
        let turn = id.0 as usize % groups.len();
        groups.rotate_left(turn);
        self.first_to_answer(&groups).await
    }

    pub(super) async fn drop_collection(&self, namespace: &str) -> Result<Option<CollectionInfo>, Cause> {
        self.adopt_unless_reconciled(namespace).await?;
        match self.drop_if(namespace, |_| true).await? {
            Some(dropped) => CollectionInfo::of(dropped.entry()).map(Some),
            None => self.drop_view(namespace).await.map(|()| None),
        }
    }

    /// Gives the last route of what it dropped.
    pub(super) async fn drop_if(
        &self,
        namespace: &str,
        is_meant: impl Fn(&CollectionEntry) -> bool,
    ) -> Result<Option<Arc<Route>>, Cause> {
        while let Some(route) = self.load_ready(namespace).await?.filter(|route| is_meant(route.entry())) {
            let dropping = route.entry().begin_drop();
            self.leave_remnant(namespace).await?;
            if self.store_entry(&dropping).await? {
                self.continue_change(&dropping).await.map_err(unfinished)?;
                return Ok(Some(route));
            }
        }
        Ok(None)
    }

    /// The collection's route, fresh from the catalog, if it exists.
    pub(crate) async fn load_ready(&self, namespace: &str) -> Result<Option<Arc<Route>>, Cause> {
        Ok(self.load_settled(namespace, IfProvisional::Ask).await?.filter(|route| route.entry().stage == Stage::Ready))
    }

    /// As `load_ready`, for this very collection, by whatever name it has now.
    pub(super) async fn load_same(&self, known: &CollectionEntry) -> Result<Option<Arc<Route>>, Cause> {
        let mut namespace = known.namespace.clone();
        loop {
            let route = self.load_settled(&namespace, IfProvisional::Ask).await?;
            match route.filter(|route| route.entry().id == known.id) {
                Some(route) if route.entry().stage == Stage::Ready => return Ok(Some(route)),
                Some(_) => return Ok(None),
                None => {}
            }
            let filter = rawdoc! { "id": i64::from(known.id.0), "stage": { "$ne": "dropped" } };
            match self.read_catalog(SystemCollection::Collections, filter).await?.first() {
                Some(entry) => namespace = CollectionEntry::from_document(trusted(entry))?.namespace,
                None => return Ok(None),
            }
        }
    }

    pub(super) async fn load_existing(&self, namespace: &str) -> Result<Arc<Route>, Cause> {
        let route = self.load_settled(namespace, IfProvisional::Ask).await?;
        route.as_deref().map(Route::entry).map_or(Ok(()), check_not_view)?;
        let route = route.filter(|route| route.entry().stage == Stage::Ready);
        route.ok_or_else(|| Cause::new(Code::NamespaceNotFound, format!("ns not found: {namespace}")))
    }

    /// The namespace's entry once it is ready or dropped.
    pub(crate) async fn load_finished(&self, namespace: &str) -> Result<Option<Arc<Route>>, Cause> {
        self.load_settled(namespace, IfProvisional::Evict).await
    }

    /// The namespace's entry once it is ready, dropped, or provisional and left so.
    pub(super) async fn load_settled(
        &self,
        namespace: &str,
        if_provisional: IfProvisional,
    ) -> Result<Option<Arc<Route>>, Cause> {
        while let Some(route) = self.load_route(namespace).await? {
            let is_settled = match (&route.entry().stage, if_provisional) {
                (Stage::Ready | Stage::Dropped, _) | (Stage::Provisional, IfProvisional::Use) => true,
                (Stage::Provisional, IfProvisional::Ask) => !self.settle_provisional(route.entry(), false).await?,
                _ => self.continue_change(route.entry()).await.map(|()| false)?,
            };
            if is_settled {
                return Ok(Some(route));
            }
        }
        Ok(None)
    }

    /// Takes the change that the entry shows at least one step further, unless someone else has. For a drop or an
    /// arrival that is the last step.
    pub(super) async fn continue_change(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        Self::of(&self.with_reserve()).take_next_step(entry).await
    }

    async fn take_next_step(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        let next = match &entry.stage {
            Stage::Ready | Stage::Dropped => return Ok(()),
            Stage::Provisional => return self.settle_provisional(entry, true).await.map(drop),
            Stage::Leaving(departure) => return self.continue_departure(entry, departure).await,
            Stage::Yielding { to } => return self.continue_yielding(entry, to).await,
            Stage::Arriving(arrival) => return self.finish_arrival(entry, arrival).await,
            Stage::Dropping => {
                self.tell_of_drop(entry).await?;
                entry.finish_drop(self.tick())
            }
            Stage::Relocating(relocation) => {
                let chosen = self.call(relocation.donor, entry.offer(relocation), None).await?;
                let mut next = entry.finish_relocation(relocation, &chosen.collection);
                let holders = next.layout.receipt_holders();
                let passed = self.pass_on_receipts(Some(&entry.namespace), &[relocation.donor], &holders).await?;
                next.retries_after = next.retries_after.max(passed);
                self.with_losses(next)
            }
        };
        self.store_and_share(&next).await
    }

    /// For a collection that these groups have dropped or suspended. A transaction that was prepared there may still commit, and
    /// its write goes with the collection. So nobody may see it go until that is decided, which a probe waits for.
    pub(super) async fn await_last_writers(&self, groups: &[GroupId], id: CollectionId) -> Result<(), Cause> {
        let probe = Probe { collection: CollectionRef { id, version: 1 }, evicts: false, time: self.floor() };
        self.call_each(groups, |_| probe).all().await
    }

    pub(crate) async fn tell_of_drop(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        self.call_each(&entry.holders(), |_| entry.install()).all().await?;
        self.await_last_writers(&entry.layout.groups(), entry.id).await
    }

    /// For the last step of a change, whose groups have no copy of the entry yet.
    pub(super) async fn store_and_share(&self, next: &CollectionEntry) -> Result<(), Cause> {
        if self.store_entry(next).await? && next.is_served() {
            self.share(next);
        }
        Ok(())
    }

    /// Routers go by the groups' copies while the catalog elects.
    pub(super) fn share(&self, entry: &CollectionEntry) {
        self.call_each(&entry.layout.groups(), |_| entry.install()).detach();
    }

    /// Comes before a client is shown the entry's options or indexes, or is told anything that rests on them.
    pub(crate) async fn tell_rules(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        if entry.is_untold
            && let Some(entry) = self.whole_or_later(entry).await?
        {
            self.install_everywhere(&entry).await?;
            if entry.stage == Stage::Ready {
                // If this is not stored, the groups are merely told again.
                self.store_entry(&entry.told()).await.ok();
            }
        }
        Ok(())
    }

    pub(super) async fn install_everywhere(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        self.call_each(&entry.layout.groups(), |_| entry.install()).all().await
    }
}
