//! Routes from the groups, for while the catalog is silent or slow.
//!
//! Invariant: a group's copy of an entry is one that any router might have cached. So it may be stale, and is checked as
//! a cached route is: by the groups that it leads to. It never stands in for the catalog in a change to the catalog.
//!
//! No group can tell that a catalog which was vouched for has forgotten a collection or a view. So a copy is taken only
//! if it is from the catalog's latest era, and after a vouching the groups are given new ones of all that it still has.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use waybill_catalog::{CollectionEntry, Route};
use waybill_document::trusted;
use waybill_protocol::{CollectionRef, GroupId, NameHash, Term, Timestamp, request};

use super::Routing;
use super::routes::replaces;
use super::upward::Repair;
use crate::error::Cause;

const CATALOG_PATIENCE: Duration = Duration::from_millis(50);
/// A primary that is slow is never silent for long, and it leads for seconds before it hands over.
const SLOW: Duration = Duration::from_millis(150);
/// A silent group must not keep the others from being asked again.
const TRY_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

impl Routing {
    /// Awaits `usual`, which needs the catalog. While that is silent or slow, `instead` is tried too, until it gives an answer.
    pub(crate) async fn with_stand_in<T>(
        &self,
        usual: impl Future<Output = Result<T, Cause>>,
        instead: impl AsyncFn() -> Option<T>,
    ) -> Result<T, Cause> {
        self.with_stand_in_for(GroupId::CATALOG, usual, instead).await
    }

    pub(super) async fn with_stand_in_for<T>(
        &self,
        needed: GroupId,
        usual: impl Future<Output = Result<T, Cause>>,
        instead: impl AsyncFn() -> Option<T>,
    ) -> Result<T, Cause> {
        let (mut usual, is_down) = (pin!(usual), self.serving_term(needed).is_none());
        let mut pause = if is_down { Duration::ZERO } else { CATALOG_PATIENCE };
        let slow_from = self.now().instant + SLOW;
        loop {
            if let Some(result) = self.until(self.now().instant + pause, usual.as_mut()).await {
                return result;
            }
            pause = CATALOG_PATIENCE;
            if self.is_silent(needed) || self.now().instant >= slow_from {
                let mut answer = Box::pin(instead());
                match select(usual.as_mut(), pin!(self.until(self.now().instant + TRY_MAX, answer.as_mut()))).await {
                    Either::Left((result, _)) => return result,
                    Either::Right((Some(Some(answer)), _)) => return Ok(answer),
                    Either::Right(_) => pause = RETRY_PAUSE,
                }
            }
        }
    }

    /// Whether it has ever been vouched for.
    pub(crate) fn may_catalog_have_forgotten(&self) -> bool {
        self.term(GroupId::CATALOG).was_vouched_since(Term(0))
    }

    /// A route that is cached, or that some group has kept. It is later than `stale`. A view's has been confirmed, `at` that time too.
    pub(crate) async fn route_from_groups(
        &self,
        namespace: &str,
        stale: Option<&CollectionEntry>,
        at: Option<Timestamp>,
    ) -> Option<Arc<Route>> {
        let cached = async || {
            let route = match self.process().routes.get(namespace) {
                None => self.confirmed_view(namespace, at).await,
                served => served,
            };
            route.filter(|route| replaces(route, stale))
        };
        if let Some(route) = cached().await {
            return Some(route);
        }
        let known = stale.map(|stale| CollectionRef { id: stale.id, version: stale.version });
        let request = request::FetchCopy { name: NameHash::of(namespace), known };
        let mut calls = self.call_each(&self.process().directory.groups(), |_| request.clone());
        while let Some((group, answer)) = calls.next().await {
            if let Ok(Some(copy)) = answer
                && let Ok(entry) = CollectionEntry::from_document(trusted(&copy.entry))
                // A copy keeps its old name until a rename has ended.
                && entry.namespace == namespace
                && !self.process().routes.catalog_term().was_vouched_since(copy.known_in)
                && let Ok(copied) = self.cache_copy(entry, Some(&copy)).await
            {
                // The group is ahead of its own copy if it has handed a range over, and the move's router has died.
                let is_outrun = known == Some(CollectionRef { id: copied.entry().id, version: copied.entry().version })
                    && copied.entry().moves.handing_over().is_some_and(|moving| moving.donor == group);
                if is_outrun
                    && cached().await.is_none()
                    && let Ok(Some(choice)) = self.foresee_turn(copied.entry()).await
                {
                    self.cache_copy(choice, Some(&copy)).await.ok();
                }
                if let Some(route) = cached().await {
                    return Some(route);
                }
            }
        }
        None
    }
}
