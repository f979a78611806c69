//! Choosing the route that a command plans by, which must reach back to its snapshot.

use std::sync::Arc;

use waybill_catalog::{CollectionEntry, Route, Stage, natural_direction};
use waybill_document::{Code, IndexSpec, trusted};
use waybill_protocol::{Query, Timestamp};

use super::{Operation, Scope};
use crate::error::Cause;
use crate::routing::{Repair, check_not_view, is_served, is_view, replaced};
use crate::runtime::rarely;

impl Operation {
    /// The route to plan by, if the collection exists; with `create`, it always does.
    pub(crate) async fn route(&mut self, namespace: &str, create: bool) -> Result<Option<Arc<Route>>, Cause> {
        let route = self.route_to_write(namespace, create).await?;
        if let Some(route) = route.as_ref().filter(|route| !create && route.entry().stage == Stage::Provisional)
            && rarely(|| self.is_unmade(route)).await?
        {
            self.note_absence();
            return Ok(None);
        }
        Ok(route)
    }

    /// Whether a provisional collection does not exist, as this command sees it.
    pub(crate) async fn is_unmade(&self, route: &Route) -> Result<bool, Cause> {
        let is_own = self.transaction().is_some_and(|it| it.new_collections.contains(&route.entry().id));
        if is_own || !self.worker.is_unused(route.entry()).await? {
            return Ok(false);
        }
        // A successor cannot say whether its predecessor had used it.
        let group = route.entry().layout.ranges[0].group;
        if let Some(time) = self.snapshot()
            && self.worker.may_be_successor_since(group, route.entry().id, time)
        {
            self.worker.check_listed_at(group, time).await?;
        }
        Ok(true)
    }

    /// As `route`, but it gives that of a provisional collection which does not exist yet.
    pub(crate) async fn route_to_write(&mut self, namespace: &str, create: bool) -> Result<Option<Arc<Route>>, Cause> {
        let route = match self.worker.routes().get(namespace) {
            Some(route) => Some(route),
            None => {
                let stage = if self.transaction().is_some() { Stage::Provisional } else { Stage::Ready };
                rarely(|| self.worker.fetch_route(namespace, create.then_some(stage), None)).await?
            }
        };
        if self
            .transaction()
            .is_some_and(|it| it.relied_on.iter().any(|seen| has_lost_indexes(seen, namespace, route.as_deref())))
        {
            return Err(replaced(namespace));
        }
        if let Some(route) = &route {
            self.check_history(namespace, route.entry().placed_at)?;
            if !is_served(route) {
                self.met_view = is_view(route).then(|| route.clone());
                rarely(|| self.check_view(route.entry())).await?;
            }
            if let Scope::Transaction(transaction) = &mut self.scope {
                // It could read from before a move, but not write.
                transaction.start_no_earlier_than(self.worker.recovery().epoch(), route.entry().moved_at());
            }
        } else if matches!(self.scope, Scope::Snapshot(Some(_)) | Scope::Transaction(_)) {
            let forgotten = rarely(|| self.worker.forgotten()).await?;
            self.check_history(namespace, forgotten.placed_at)?;
        }
        let route = route.filter(|route| is_served(route));
        if route.is_none() {
            self.note_absence();
        }
        Ok(route)
    }

    /// Comes before any refusal that rests on a route alone. No group has been asked, so none has had the chance to call it stale.
    /// If it is, the caller must plan again.
    pub(crate) async fn is_stale(&self, route: &Route) -> Result<bool, Cause> {
        let definition = |route: &Route| (route.entry().id, route.entry().version);
        let namespace = &route.entry().namespace;
        let current = match self.part().current_route(namespace).await {
            Err(cause) if cause.code == Code::CommandNotSupportedOnView => None,
            // A provisional collection has a route before it exists.
            current => current?.or_else(|| self.worker.routes().get(namespace)),
        };
        Ok(current.is_none_or(|current| definition(&current) != definition(route)))
    }

    /// As `Binding::bind`. `None` if the route proves stale, and the query has an order that only another collection could give.
    pub(crate) async fn bind(&self, route: &Route, query: Query, is_joined: bool) -> Result<Option<Query>, Cause> {
        let bound = if is_joined { route.binding().bind_joined(&query) } else { route.binding().bind(&query) };
        let query = bound.unwrap_or(query);
        let is_refused = query.sort.as_ref().is_some_and(|sort| natural_direction(trusted(sort)).is_some());
        Ok((!is_refused || !rarely(|| self.is_stale(route)).await?).then_some(query))
    }

    /// The collection may exist by a later snapshot, and no group could be asked whether it does.
    fn note_absence(&mut self) {
        self.fix_snapshot();
        self.note_snapshot_used();
    }

    fn check_history(&mut self, namespace: &str, placed_at: Timestamp) -> Result<(), Cause> {
        let reachable = match &mut self.scope {
            Scope::Snapshot(Some(at)) => *at >= placed_at,
            Scope::Transaction(transaction) => {
                transaction.start_no_earlier_than(self.worker.recovery().epoch(), placed_at)
            }
            _ => true,
        };
        if reachable { Ok(()) } else { Err(replaced(namespace)) }
    }

    /// For a name that no collection has. It fails for a view, and for a name that was otherwise at the snapshot.
    async fn check_view(&mut self, entry: &CollectionEntry) -> Result<(), Cause> {
        // No group could be asked whether a view is the same at a later snapshot.
        self.fix_snapshot();
        self.note_snapshot_used();
        if let Some(time) = self.snapshot().filter(|_| entry.view().is_some() || entry.was_view())
            && self.worker.view_at(&entry.namespace, time).await?.is_some() != entry.view().is_some()
        {
            return Err(replaced(&entry.namespace));
        }
        check_not_view(entry)
    }
}

/// Whether the name lacks an index that its transaction was told that it had.
fn has_lost_indexes((seen, specs): &(Arc<Route>, Vec<IndexSpec>), namespace: &str, now: Option<&Route>) -> bool {
    let (seen, now) = (seen.entry(), now.map(Route::entry));
    let has_them = |now: &CollectionEntry| {
        now.id == seen.id && (now.revision == seen.revision || matches!(now.with_empty_indexes(specs), Ok(None)))
    };
    seen.namespace == namespace && !now.is_some_and(has_them)
}
