//! Resolving views: from the catalog or, while that is silent, on a view holder's word. `ddl::views` has the invariant.

use std::sync::Arc;

use bson::rawdoc;
use futures::stream::{FuturesUnordered, StreamExt};
use waybill_catalog::{CollectionEntry, Route, SystemCollection, View, ViewHolders, database_of};
use waybill_document::{Code, Collation, trusted};
use waybill_protocol::{CollectionId, Document, GroupId, Occupancy, Probe, Term, Timestamp};

use super::Routing;
use crate::error::{Cause, Result};
use crate::runtime::try_join_all;

pub(crate) const DEPTH_MAX: usize = 20;

/// What a name stands for, through any number of views.
#[derive(PartialEq)]
pub(crate) struct Resolved {
    /// The collection beneath them.
    pub(crate) source: String,
    pub(crate) stages: Vec<Document>,
    views: Vec<(String, Edition)>,
    /// That of every one of them. Absent if the name is no view's after all.
    collation: Option<Collation>,
}

impl Resolved {
    /// For a query that asks for this one, or for none.
    pub(crate) fn collation_for(&self, asked: Option<Collation>) -> Result<Option<Collation>, Cause> {
        if asked.zip(self.collation).is_some_and(|(asked, own)| asked != own) {
            return Err(Cause::new(Code::OptionNotSupportedOnView, "Cannot override a view's default collation"));
        }
        Ok(asked.or(self.collation))
    }
}

pub(crate) fn conflicting_collations(namespace: &str) -> Cause {
    let message =
        format!("the view {namespace} must have the same collation as the views that it is built on or under");
    Cause::new(Code::OptionNotSupportedOnView, message)
}

/// Tells one definition of a view from any other, even one that reads the same. It lasts while the view gains view holders.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Edition {
    Token(CollectionId),
    /// Of the entry, if there are no view holders.
    Revision(u64),
}

impl Routing {
    /// `met` is an entry that has been current since the read began, and so need not be asked for again.
    pub(crate) async fn resolve_view(
        &self,
        namespace: &str,
        at: Option<Timestamp>,
        met: Option<&CollectionEntry>,
    ) -> Result<Resolved, Cause> {
        let (mut source, mut stages, mut views) = (namespace.to_owned(), Vec::new(), Vec::new());
        let mut collation = None;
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
            let Some((view, edition)) = found else { return Ok(Resolved { source, stages, views, collation }) };
            if *collation.get_or_insert(view.collation) != view.collation {
                return Err(conflicting_collations(namespace));
            }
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
    pub(super) async fn confirmed_view(&self, namespace: &str, at: Option<Timestamp>) -> Option<Arc<Route>> {
        let (route, held_at) = self.process().routes.get_view(namespace)?;
        let view_holders = route.entry().view_holders.as_ref().filter(|_| at.is_none_or(|time| held_at <= time))?;
        let time = self.floor().max(at.unwrap_or(Timestamp::ZERO));
        let ask = async |&group| (group, self.ask_view_holder(view_holders, group, false, time).await);
        // If none is left, the caller can look for a later copy, which may name more.
        let well = view_holders.groups.iter().filter(|&&group| !self.is_troubled(group));
        let mut answers: FuturesUnordered<_> = well.map(ask).collect();
        loop {
            match answers.next().await? {
                (group, Ok((Occupancy::Unused, term))) if !view_holders.may_have_forgotten(group, term) => {
                    return Some(route.clone());
                }
                // The others may be silent, and there may be a later copy to look for.
                (_, Ok((Occupancy::Dropped, _))) => return None,
                _ => {}
            }
        }
    }

    pub(crate) async fn ask_view_holder(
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

    pub(crate) async fn load_view(&self, namespace: &str) -> Result<Option<CollectionEntry>, Cause> {
        let route = self.load_route(namespace).await?;
        Ok(route.as_deref().map(Route::entry).filter(|entry| entry.view().is_some()).cloned())
    }

    pub(crate) async fn probe_with_term(&self, group: GroupId, probe: Probe) -> Result<(Occupancy, Term), Cause> {
        self.find_groups(&[group]).await?;
        self.call(group, probe, None).await
    }
}

fn view_of(entry: &CollectionEntry) -> Option<(View, Edition)> {
    let edition = entry.view_holders.as_ref().map_or(Edition::Revision(entry.revision), |it| Edition::Token(it.token));
    Some((entry.view()?, edition))
}

pub(crate) fn too_deep() -> Cause {
    Cause::new(Code::ViewDepthLimitExceeded, format!("views may be nested {DEPTH_MAX} deep"))
}
