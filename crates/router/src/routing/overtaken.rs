//! Requests that a stale route has sent to a group which has no primary, and so cannot say that the route is stale.
//!
//! Invariant: a write is told so in the group's place only if the group has since handed a range over. The group then holds
//! a later version for good, so no copy of the write can still run there, and its next primary would give the same answer.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Route, Stage, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{Ask, Failure, GlobalRequest, GroupId, Request, Write, WriteScope};

use super::{Chore, Routing};
use crate::error::Cause;
use crate::runtime::{Answer, Backoff, Call};

const PAUSES: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_secs(1));
/// However many requests wait, a worker asks about one collection no more often than this.
const REFRESH_GAP: Duration = Duration::from_millis(500);

/// How a request can stop waiting, once its route is known to be stale.
#[derive(Clone, Copy)]
pub(crate) enum WayOut {
    /// It changes nothing, so it may be planned again whatever the group holds.
    Read,
    /// Outside a transaction; or a question about its receipt, which has gone with the range.
    Write,
    /// For a transaction's write, which the group may have run before the handover, and for its freshness probe.
    Abort,
    None,
}

impl WayOut {
    pub(crate) fn of(request: &Request) -> Self {
        match request {
            Request::Read(_) | Request::Global(GlobalRequest::CheckKeys(_)) => Self::Read,
            Request::Write(Write {
                scope: WriteScope::Alone { .. } | WriteScope::Claiming { .. } | WriteScope::Cleared { .. },
                ..
            }) => Self::Write,
            Request::Write(_) => Self::Abort,
            _ => Self::None,
        }
    }

    /// What to answer for `group`, if anything, to a request that was planned by `route`.
    fn failure(self, group: GroupId, route: &Route, later: &Route) -> Option<Failure> {
        let (was, now) = (route.entry(), later.entry());
        let has_handed_over =
            now.id == was.id && now.moves.past.iter().any(|moved| moved.from == group && moved.time > was.moved_at());
        let is_gone = now.id != was.id || now.stage == Stage::Dropped;
        match self {
            Self::Read if has_handed_over || is_gone => Some(Failure::StaleRouting),
            Self::Write if has_handed_over => Some(Failure::StaleRouting),
            Self::Abort if has_handed_over || is_gone => {
                let message = "Write conflict: a stale route led this transaction to a group that has no primary";
                Some(Cause::new(Code::WriteConflict, message).into())
            }
            _ => None,
        }
    }
}

impl Routing {
    /// For a call to `group` that is made only because `route` leads there.
    pub(crate) async fn await_unless_overtaken<Q: Ask>(
        &self,
        mut call: Call<'_, Q>,
        route: &Arc<Route>,
        group: GroupId,
        way_out: WayOut,
    ) -> Answer<Q::Reply> {
        match call.unless_outage().await {
            Some(answer) => answer,
            None => Box::pin(self.await_in_outage(call, route, group, way_out)).await,
        }
    }

    async fn await_in_outage<Q: Ask>(
        &self,
        mut call: Call<'_, Q>,
        route: &Arc<Route>,
        group: GroupId,
        way_out: WayOut,
    ) -> Answer<Q::Reply> {
        let (mut backoff, stale) = (PAUSES, route.entry());
        while group != GroupId::CATALOG && self.is_troubled(group) {
            let cached = self.process().routes.get_at_any_stage(&stale.namespace);
            let later = cached.as_deref().filter(|it| it.entry().is_after(stale));
            if let Some(failure) = later.and_then(|later| way_out.failure(group, route, later)) {
                call.fail(failure);
                break;
            }
            let known = cached.unwrap_or_else(|| route.clone());
            self.start_chore(Chore::RefreshRoute(stale.id), async move |worker| {
                let refreshed = worker.look_for_later_route(known.entry(), group).await;
                worker.sleep(REFRESH_GAP).await;
                refreshed
            });
            if let Some(answer) = self.until(self.now().instant + backoff.pause(), pin!(call.answer())).await {
                return answer;
            }
            backoff.double();
        }
        call.answer().await
    }

    /// Caches it, if there is one. The entry may be large, so it is read only if it has changed.
    async fn look_for_later_route(&self, known: &CollectionEntry, silent: GroupId) -> Result<(), Cause> {
        let from_groups = async || self.route_from_groups(&known.namespace, Some(known), None).await.map(drop);
        let from_catalog = async {
            let filter = rawdoc! { "_id": known.namespace.as_str(), "revision": { "$gt": known.revision as i64 } };
            let found = self.read_catalog(SystemCollection::Collections, filter).await?;
            match found.first().map(|found| CollectionEntry::from_document(trusted(found))).transpose()? {
                Some(entry) if !entry.is_claim() => self.cache_entry(entry).await.map(drop),
                _ => Ok(()),
            }
        };
        self.with_stand_in(from_catalog, from_groups).await?;
        // If the move's router died, only the recipient may know of the handover.
        if known.moves.handing_over().is_some_and(|moving| moving.donor == silent) {
            self.until(self.now().instant + REFRESH_GAP, pin!(from_groups())).await;
        }
        Ok(())
    }
}
