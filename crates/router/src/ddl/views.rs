//! Defining, listing and resolving views. No router caches one, so a change is seen everywhere at once.
//!
//! A snapshot reads the definitions that the catalog had at its own time.

use std::collections::BTreeMap;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Route, Stage, SystemCollection, View, database_of};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, Timestamp};

use super::IfProvisional;
use crate::error::Cause;
use crate::operation::perform;
use crate::{Operation, Result, Worker};

const DEPTH_MAX: usize = 20;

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
                if worker.store_entry(&entry.with_view(&view)).await? {
                    return Ok(());
                }
            }
        })
        .await
    }

    /// Of one database, or of all, by namespace.
    pub async fn list_views(&mut self, database: Option<&str>) -> Result<BTreeMap<String, Option<View>>> {
        perform!(self, async {
            let entries = self.worker.list_views(database).await?;
            Ok(entries.into_iter().map(|entry| (entry.namespace.clone(), entry.view())).collect())
        })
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

    /// The collection beneath any number of views, and the stages that lead from it to `namespace`.
    pub(crate) async fn resolve_view(
        &self,
        namespace: &str,
        at: Option<Timestamp>,
    ) -> Result<(String, Vec<Document>), Cause> {
        let (mut namespace, mut stages) = (namespace.to_owned(), Vec::new());
        for _ in 0..=DEPTH_MAX {
            let view = match at {
                Some(time) => self.view_at(&namespace, time).await?,
                None => self.load_view(&namespace).await?.and_then(|entry| entry.view()),
            };
            let Some(view) = view else { return Ok((namespace, stages)) };
            stages.splice(..0, view.stages);
            namespace = format!("{}.{}", database_of(&namespace), view.source);
        }
        Err(too_deep())
    }

    pub(crate) async fn view_at(&self, namespace: &str, time: Timestamp) -> Result<Option<View>, Cause> {
        let found = self.read_catalog_at(SystemCollection::Collections, rawdoc! { "_id": namespace }, time).await?;
        let entry = found.first().map(|found| CollectionEntry::from_document(trusted(found))).transpose()?;
        Ok(entry.and_then(|entry| entry.view()))
    }

    pub(super) async fn drop_view(&self, namespace: &str) -> Result<(), Cause> {
        while let Some(entry) = self.load_view(namespace).await?
            && !self.store_entry(&entry.without_view(self.tick())).await?
        {}
        Ok(())
    }

    pub(super) async fn list_views(&self, database: Option<&str>) -> Result<Vec<CollectionEntry>, Cause> {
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

fn too_deep() -> Cause {
    Cause::new(Code::ViewDepthLimitExceeded, format!("views may be nested {DEPTH_MAX} deep"))
}
