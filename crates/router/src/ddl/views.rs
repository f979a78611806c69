//! Defining, listing and resolving views. A snapshot reads the definitions that the catalog had at its own time.
//!
//! Invariant: a view is changed or dropped only after all its view holders have dropped its token, and at a later time than any at
//! which one of them has said that it had not. A router asks the catalog for every read of a view. While that is silent or
//! slow it uses its own copy or a view holder's, but only on some view holder's word, so a change is still seen everywhere at once.
//!
//! The view holders are the groups that own the collection beneath the view. So a read needs no group but those that it reads in,
//! and a change needs those that a change to that collection would. No group stops sponsoring a token unless it has closed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::rawdoc;
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use waybill_catalog::{CollectionEntry, Route, Stage, SystemCollection, View, ViewHolders, database_of};
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionId, Document, GroupId, Instant, Occupancy, Probe, Term, Timestamp};

use super::IfProvisional;
use crate::error::Cause;
use crate::operation::perform;
use crate::runtime::lock;
use crate::worker::Chore;
use crate::{Operation, Result, Worker};

const DEPTH_MAX: usize = 20;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Renewals {
    due: Mutex<Instant>,
    /// The tokens whose view holders have all acknowledged a copy from this router, each with that copy's revision.
    told: Mutex<BTreeMap<CollectionId, u64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewChange {
    /// The view must not exist, unless it is the same.
    Create,
    /// As `Create`, even if it makes a cycle or too long a chain, as views that are defined at the same moment can,
    /// or if its stages no longer parse. Reading such a view fails.
    Restore,
    /// The view must exist.
    Replace,
}

/// What a name stands for, through any number of views.
#[derive(PartialEq)]
pub(crate) struct Resolved {
    /// The collection beneath them.
    pub(crate) source: String,
    pub(crate) stages: Vec<Document>,
    views: Vec<(String, Edition)>,
}

/// Tells one definition of a view from any other, even one that reads the same. It lasts while the view gains view holders.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Edition {
    Token(CollectionId),
    /// Of the entry, if there are no view holders.
    Revision(u64),
}

impl Operation {
    pub async fn define_view(&mut self, namespace: &str, view: View, change: ViewChange) -> Result<()> {
        perform!(self, async {
            if change == ViewChange::Restore {
                return view.check_restored(namespace, self.resources());
            }
            view.check(namespace, self.time(), self.resources())?;
            self.worker.check_nesting(namespace, &view).await
        })?;
        let replace = change == ViewChange::Replace;
        self.change(namespace, async move |worker, namespace| {
            worker.finish_drops_of(database_of(namespace)).await?;
            loop {
                let route = worker.load_or_vacancy(namespace, IfProvisional::Evict).await?;
                let entry = route.entry();
                let is_taken = entry.stage != Stage::Dropped || !replace && entry.view().is_some_and(|it| it != view);
                if is_taken {
                    return Err(Cause::new(Code::NamespaceExists, format!("{namespace} already exists")));
                }
                if replace && entry.view().is_none() {
                    return Err(Cause::new(Code::NamespaceNotFound, format!("ns not found: {namespace}")));
                }
                if entry.view().is_none() {
                    worker.admit_new_name(namespace).await?;
                }
                if entry.view().as_ref() == Some(&view) || worker.store_view(entry, Some(&view)).await? {
                    return Ok(());
                }
            }
        })
        .await
    }

    /// For one that is too large to have its definition in a list.
    pub async fn describe_view(&mut self, namespace: &str) -> Result<Option<View>> {
        perform!(self, async { Ok(self.worker.load_view(namespace).await?.and_then(|entry| entry.view())) })
    }
}

impl Worker {
    /// Fails if, with this definition, the view or any that is built on it could not be read.
    async fn check_nesting(&self, namespace: &str, view: &View) -> Result<(), Cause> {
        let database = database_of(namespace);
        let views = self.list_views(Some(database)).await?;
        let mut sources: BTreeMap<&str, &str> =
            views.iter().filter_map(|it| Some((&it.namespace[database.len() + 1..], it.view_source()?))).collect();
        let name = &namespace[database.len() + 1..];
        sources.insert(name, &view.source);
        let chain = |top| std::iter::successors(Some(top), |view| sources.get(view).copied()).take(DEPTH_MAX + 2);
        if chain(name).skip(1).any(|beneath| beneath == name) {
            return Err(Cause::new(Code::GraphContainsCycle, format!("the view {namespace} would depend on itself")));
        }
        let is_too_deep = |top| chain(top).any(|view| view == name) && chain(top).count() > DEPTH_MAX + 1;
        if sources.keys().copied().any(is_too_deep) { Err(too_deep()) } else { Ok(()) }
    }

    /// `met` is an entry that has been current since the read began, and so need not be asked for again.
    pub(crate) async fn resolve_view(
        &self,
        namespace: &str,
        at: Option<Timestamp>,
        met: Option<&CollectionEntry>,
    ) -> Result<Resolved, Cause> {
        let (mut source, mut stages, mut views) = (namespace.to_owned(), Vec::new(), Vec::new());
        for _ in 0..=DEPTH_MAX {
            // If a collection's route is stale, the read that follows finds that out.
            let without_catalog = async || {
                let route = self.route_from_groups(&source, None, at).await?;
                let view = view_of(route.entry());
                (view.is_some() || at.is_none_or(|time| route.entry().placed_at <= time)).then_some(view)
            };
            let found = match (at, met.filter(|met| met.namespace == source)) {
                (None, Some(met)) => view_of(met),
                (None, None) if self.process().routes.get(&source).is_some() => None,
                _ => self.with_stand_in(self.view_in_catalog(&source, at), without_catalog).await?,
            };
            let Some((view, edition)) = found else { return Ok(Resolved { source, stages, views }) };
            stages.splice(..0, view.stages);
            let beneath = format!("{}.{}", database_of(&source), view.source);
            views.push((std::mem::replace(&mut source, beneath), edition));
        }
        Err(too_deep())
    }

    /// Whether none of the views has changed between its being resolved and `time`, even to change back.
    pub(crate) async fn has_held_until(&self, resolved: &Resolved, time: Timestamp) -> Result<bool, Cause> {
        let then = try_join_all(resolved.views.iter().map(|(namespace, _)| self.view_at(namespace, time))).await?;
        Ok(then
            .iter()
            .zip(&resolved.views)
            .all(|(then, (_, edition))| then.as_ref().is_some_and(|it| it.1 == *edition)))
    }

    pub(crate) async fn view_at(&self, namespace: &str, time: Timestamp) -> Result<Option<(View, Edition)>, Cause> {
        let confirmed = async || Some(view_of(self.confirmed_view(namespace, Some(time)).await?.entry()));
        self.with_stand_in(self.view_in_catalog(namespace, Some(time)), confirmed).await
    }

    /// The cached entry of a view, if it holds now, and held `at` that time.
    pub(crate) async fn confirmed_view(&self, namespace: &str, at: Option<Timestamp>) -> Option<Arc<Route>> {
        let (route, held_at) = self.process().routes.get_view(namespace)?;
        let view_holders = route.entry().view_holders.as_ref().filter(|_| at.is_none_or(|time| held_at <= time))?;
        let time = self.floor().max(at.unwrap_or(Timestamp::ZERO));
        let ask = |&group| self.ask_view_holder(view_holders, group, false, time);
        // If none is left, the caller can look for a later copy, which may name more.
        let well = view_holders.groups.iter().filter(|&&group| !self.0.links.borrow().is_troubled(group));
        let mut answers: FuturesUnordered<_> = well.map(ask).collect();
        loop {
            match answers.next().await? {
                // One that has been vouched for may have forgotten that it dropped the token.
                Ok((Occupancy::Unused, term)) if !term.was_vouched_since(Term(0)) => return Some(route.clone()),
                // The others may be silent, and there may be a later copy to look for.
                Ok((Occupancy::Dropped, _)) => return None,
                _ => {}
            }
        }
    }

    /// Whether `view` has replaced what the entry had, if anything. Every change to a view is made here.
    pub(super) async fn store_view(&self, entry: &CollectionEntry, view: Option<&View>) -> Result<bool, Cause> {
        let _admitted = match view {
            Some(view) => Some(self.admit_growth(entry, &entry.with_view(view)).await?),
            None => None,
        };
        let view_holders = match view {
            Some(view) => self.appoint_view_holders(&entry.namespace, &view.source).await?,
            None => None,
        };
        if let Some(old) = &entry.view_holders {
            // While it waits for one of them, the others can still speak for the view.
            self.ask_view_holders(old, false).await?;
            self.ask_view_holders(old, true).await?;
        }
        let next = view.map_or_else(|| entry.without_view(self.tick()), |view| entry.with_view(view));
        self.store_and_tell_view_holders(&CollectionEntry { view_holders, ..next }).await
    }

    pub(crate) fn renew_view_holders_if_due(&self) {
        let (mut due, now) = (lock(&self.process().renewals.due), self.now().instant);
        if now >= *due {
            *due = now + RENEWAL_INTERVAL;
            self.start_chore(Chore::RenewViewHolders, async |worker| worker.renew_view_holders().await);
        }
    }

    /// A change that was cut short leaves its view with no token, or its view holders with no copy. A cluster with no groups had
    /// no view holder to give. And the collection beneath a view may have reached more groups.
    async fn renew_view_holders(&self) -> Result<(), Cause> {
        if !self.is_first_router().await? {
            return Ok(());
        }
        let views = self.list_views(None).await?;
        let told = &self.process().renewals.told;
        let tokens: BTreeSet<_> = views.iter().map(CollectionEntry::id_in_groups).collect();
        lock(told).retain(|token, _| tokens.contains(token));
        let is_troubled = |&group: &GroupId| self.0.links.borrow().is_troubled(group);
        for listed in views {
            let Some(source) = listed.view_source() else { continue };
            let holding = match &listed.view_holders {
                Some(it) if it.groups.iter().any(is_troubled) => continue,
                Some(it) if self.ask_view_holders(it, false).await? => Some(it),
                _ => None,
            };
            let owners = self.owners_beneath(&listed.namespace, source).await?;
            if holding
                .is_some_and(|it| it.groups.is_superset(&owners) && lock(told).get(&it.token) == Some(&listed.revision))
            {
                continue;
            }
            let route = self.load_route(&listed.namespace).await?;
            let Some(entry) = route.as_deref().map(Route::entry).filter(|it| it.revision == listed.revision) else {
                continue;
            };
            let view_holders = match holding {
                Some(it) if it.groups.is_superset(&owners) => {
                    self.tell_view_holders(entry).await?;
                    lock(told).insert(it.token, entry.revision);
                    continue;
                }
                // A change that has read the shorter list cannot be stored after this.
                Some(it) => Some(ViewHolders { groups: &it.groups | &owners, token: it.token }),
                None => {
                    // Some may still hold the old token, and no later change would know of them.
                    if let Some(old) = &entry.view_holders {
                        self.ask_view_holders(old, true).await?;
                    }
                    self.appoint_view_holders(&entry.namespace, source).await?
                }
            };
            self.store_and_tell_view_holders(&CollectionEntry { view_holders, ..entry.revised() }).await?;
        }
        Ok(())
    }

    /// It does not wait for them.
    pub(crate) async fn store_and_tell_view_holders(&self, next: &CollectionEntry) -> Result<bool, Cause> {
        let is_stored = self.store_entry(next).await?;
        if let Some(view_holders) = next.view_holders.as_ref().filter(|_| is_stored) {
            let install = next.install_token(view_holders);
            view_holders.groups.iter().for_each(|&group| self.call(group, install.clone(), None).detach());
        }
        Ok(is_stored)
    }

    pub(crate) async fn tell_view_holders(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        let Some(view_holders) = &entry.view_holders else { return Ok(()) };
        let (groups, install) =
            (Vec::from_iter(view_holders.groups.iter().copied()), entry.install_token(view_holders));
        self.find_groups(&groups).await?;
        self.call_each(&groups, |_| install.clone()).all().await.map(drop)
    }

    /// If there is no collection beneath the view yet, any one group will do.
    async fn appoint_view_holders(&self, namespace: &str, source: &str) -> Result<Option<ViewHolders>, Cause> {
        let active = match self.active_groups().await {
            Err(cause) if cause.code == Code::ShardNotFound => return Ok(None),
            active => active?,
        };
        let (mut groups, token) = (self.owners_beneath(namespace, source).await?, self.new_collection_id().await?);
        if groups.is_empty() {
            groups.insert(self.choose_group(active, token).await);
        }
        Ok(Some(ViewHolders { groups, token }))
    }

    /// Of the collection that a view with this source reads. No answer rests on these being the right ones.
    async fn owners_beneath(&self, namespace: &str, source: &str) -> Result<BTreeSet<GroupId>, Cause> {
        let mut beneath = format!("{}.{source}", database_of(namespace));
        for _ in 0..DEPTH_MAX {
            let Some(route) = self.load_route(&beneath).await? else { break };
            match route.entry().view_source() {
                Some(source) => beneath = format!("{}.{source}", database_of(namespace)),
                None if route.entry().stage == Stage::Dropped => break,
                None => return Ok(route.groups().iter().copied().collect()),
            }
        }
        Ok(BTreeSet::new())
    }

    /// Whether they all still hold the token.
    async fn ask_view_holders(&self, view_holders: &ViewHolders, drops: bool) -> Result<bool, Cause> {
        let ask = |&group| self.ask_view_holder(view_holders, group, drops, self.floor());
        Ok(try_join_all(view_holders.groups.iter().map(ask)).await?.iter().all(|(said, _)| *said == Occupancy::Unused))
    }

    async fn ask_view_holder(
        &self,
        view_holders: &ViewHolders,
        group: GroupId,
        drops: bool,
        time: Timestamp,
    ) -> Result<(Occupancy, Term), Cause> {
        let probe = Probe { collection: view_holders.reference(), evicts: drops, time };
        let (said, term) = self.probe_with_term(group, probe).await?;
        // Its predecessor may have dropped the token, so it can no more speak for the view than one that has closed.
        let is_unsure = self.process().group_incarnations.may_have_forgotten(group, view_holders.token);
        Ok((if is_unsure { Occupancy::Closed } else { said }, term))
    }

    async fn view_in_catalog(&self, namespace: &str, at: Option<Timestamp>) -> Result<Option<(View, Edition)>, Cause> {
        let Some(time) = at else { return Ok(self.load_view(namespace).await?.as_ref().and_then(view_of)) };
        let found = self.read_catalog_at(SystemCollection::Collections, rawdoc! { "_id": namespace }, time).await?;
        let entry = found.first().map(|found| CollectionEntry::from_document(trusted(found))).transpose()?;
        let view = entry.as_ref().and_then(view_of);
        if let Some(entry) = entry.filter(|_| view.is_some()) {
            self.cache_entry(entry).await?;
        }
        Ok(view)
    }

    pub(super) async fn drop_view(&self, namespace: &str) -> Result<(), Cause> {
        while let Some(entry) = self.load_view(namespace).await?
            && !self.store_view(&entry, None).await?
        {}
        Ok(())
    }

    async fn list_views(&self, database: Option<&str>) -> Result<Vec<CollectionEntry>, Cause> {
        self.read_entries(database, rawdoc! { "stage": "dropped", "options.viewOn": { "$exists": true } }).await
    }

    async fn load_view(&self, namespace: &str) -> Result<Option<CollectionEntry>, Cause> {
        let route = self.load_route(namespace).await?;
        Ok(route.as_deref().map(Route::entry).filter(|entry| entry.view().is_some()).cloned())
    }
}

/// Fails for a view's entry.
pub(crate) fn check_not_view(entry: &CollectionEntry) -> Result<(), Cause> {
    if entry.view().is_none() {
        return Ok(());
    }
    let message =
        format!("Namespace {} is a view, not a collection: it can only be queried, and not by a join", entry.namespace);
    Err(Cause::new(Code::CommandNotSupportedOnView, message))
}

fn view_of(entry: &CollectionEntry) -> Option<(View, Edition)> {
    let edition = entry.view_holders.as_ref().map_or(Edition::Revision(entry.revision), |it| Edition::Token(it.token));
    Some((entry.view()?, edition))
}

fn too_deep() -> Cause {
    Cause::new(Code::ViewDepthLimitExceeded, format!("views may be nested {DEPTH_MAX} deep"))
}
