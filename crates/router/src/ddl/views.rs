//! Defining and listing views. A snapshot reads the definitions that the catalog had at its own time.
//!
//! Invariant: a view is changed or dropped only after all its view holders have dropped its token, and at a later time than any at
//! which one of them has said that it had not. A router asks the catalog for every read of a view. While that is silent or
//! slow it uses its own copy or a view holder's, but only on some view holder's word, so a change is still seen everywhere at once.
//!
//! The view holders are the groups that own the collection beneath the view. So a read needs no group but those that it reads in,
//! and a change needs those that a change to that collection would. No group stops sponsoring a token unless it has closed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Route, Stage, View, ViewHolders, database_of};
use waybill_document::Code;
use waybill_protocol::{CollectionId, GroupId, Instant, Occupancy, Term};

use super::provisional::IfProvisional;
use super::{Chore, Ddl, DdlCommand};
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::routing::{DEPTH_MAX, conflicting_collations, too_deep};
use crate::runtime::{lock, try_join_all};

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
    /// As `Restore`, but it takes the place of any view of that name.
    RestoreOver,
    /// The view must exist.
    Replace,
}

impl DdlCommand<'_> {
    pub async fn define_view(&mut self, namespace: &str, mut view: View, change: ViewChange) -> Result<()> {
        perform!(self.operation, async {
            if matches!(change, ViewChange::Restore | ViewChange::RestoreOver) {
                return view.check_restored(namespace, self.operation.resources());
            }
            view.check(namespace, self.operation.time(), self.operation.resources())?;
            self.worker().check_nesting(namespace, &mut view, change).await
        })?;
        let replace = change == ViewChange::Replace;
        let may_displace = replace || change == ViewChange::RestoreOver;
        self.change(namespace, async move |worker, namespace| {
            worker.finish_drops_of(database_of(namespace)).await?;
            loop {
                let route = worker.load_or_vacancy(namespace, IfProvisional::Evict).await?;
                let entry = route.entry();
                let is_taken =
                    entry.stage != Stage::Dropped || !may_displace && entry.view().is_some_and(|it| it != view);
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
        perform!(self.operation, async {
            Ok(self.operation.worker.load_view(namespace).await?.and_then(|entry| entry.view()))
        })
    }
}

impl Ddl {
    /// Fails if, with this definition, the view or any that is built on it could not be read. A replacement is
    /// given the collation that the view has.
    async fn check_nesting(&self, namespace: &str, view: &mut View, change: ViewChange) -> Result<(), Cause> {
        let database = database_of(namespace);
        let views = self.list_views(Some(database)).await?;
        if let Some(old) = views.iter().find(|it| change == ViewChange::Replace && it.namespace == namespace) {
            view.collation = old.collation()?;
        }
        let mut sources: BTreeMap<&str, &str> =
            views.iter().filter_map(|it| Some((&it.namespace[database.len() + 1..], it.view_source()?))).collect();
        let name = &namespace[database.len() + 1..];
        sources.insert(name, &view.source);
        let chain = |top| std::iter::successors(Some(top), |view| sources.get(view).copied()).take(DEPTH_MAX + 2);
        if chain(name).skip(1).any(|beneath| beneath == name) {
            return Err(Cause::new(Code::GraphContainsCycle, format!("the view {namespace} would depend on itself")));
        }
        let is_next =
            |it: &&CollectionEntry| it.view_source() == Some(name) || it.namespace[database.len() + 1..] == view.source;
        if views.iter().filter(is_next).any(|it| it.collation() != Ok(view.collation)) {
            return Err(conflicting_collations(namespace));
        }
        let is_too_deep = |top| chain(top).any(|view| view == name) && chain(top).count() > DEPTH_MAX + 1;
        if sources.keys().copied().any(is_too_deep) { Err(too_deep()) } else { Ok(()) }
    }

    /// Whether `view` has replaced what the entry had, if anything. Every change to a view is made here.
    pub(super) async fn store_view(&self, entry: &CollectionEntry, view: Option<&View>) -> Result<bool, Cause> {
        if view.is_some() && entry.view().is_none() && !self.want_vacancy(entry).await? {
            return Ok(false);
        }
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
        let is_troubled = |&group: &GroupId| self.is_troubled(group);
        for listed in views {
            let Some(source) = listed.view_source() else { continue };
            let holding = match &listed.view_holders {
                Some(it) if it.groups.iter().any(is_troubled) => continue,
                Some(it) if self.has_lapsed_holder(it) => None,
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
                Some(it) => {
                    let mut eras = self.eras_of(&(&owners - &it.groups));
                    eras.extend(&it.eras);
                    Some(ViewHolders { groups: &it.groups | &owners, token: it.token, eras })
                }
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
    pub(super) async fn store_and_tell_view_holders(&self, next: &CollectionEntry) -> Result<bool, Cause> {
        let is_stored = self.store_entry(next).await?;
        if let Some(view_holders) = next.view_holders.as_ref().filter(|_| is_stored) {
            let install = next.install_token(view_holders);
            view_holders.groups.iter().for_each(|&group| self.call(group, install.clone(), None).detach());
        }
        Ok(is_stored)
    }

    pub(super) async fn tell_view_holders(&self, entry: &CollectionEntry) -> Result<(), Cause> {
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
        Ok(Some(ViewHolders { eras: self.eras_of(&groups), groups, token }))
    }

    /// For groups that are not yet listed as a token's view holders, and so cannot have dropped it.
    fn eras_of(&self, groups: &BTreeSet<GroupId>) -> BTreeMap<GroupId, Term> {
        let terms = groups.iter().map(|&group| (group, self.term(group)));
        terms.filter(|(_, term)| term.was_vouched_since(Term(0))).collect()
    }

    /// Whether a new token would let one of them speak for the view again.
    fn has_lapsed_holder(&self, view_holders: &ViewHolders) -> bool {
        self.eras_of(&view_holders.groups).into_iter().any(|(group, term)| view_holders.may_have_forgotten(group, term))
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

    pub(super) async fn drop_view(&self, namespace: &str) -> Result<(), Cause> {
        while let Some(entry) = self.load_view(namespace).await? {
            self.leave_remnant(namespace).await?;
            if self.store_view(&entry, None).await? {
                break;
            }
        }
        Ok(())
    }

    async fn list_views(&self, database: Option<&str>) -> Result<Vec<CollectionEntry>, Cause> {
        self.read_entries(database, rawdoc! { "stage": "dropped", "options.viewOn": { "$exists": true } }).await
    }
}
