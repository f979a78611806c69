//! The cache of routes. "No such collection" is never taken from it: another router may have just made one.
//!
//! Invariant: every route is from the catalog's latest era. No group could tell that an earlier one has been forgotten.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use bson::{RawDocument, rawdoc};
use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use waybill_catalog::{CollectionEntry, Route, Stage, SystemCollection};
use waybill_document::{Code, FilterCache, trusted};
use waybill_protocol::{CollectionId, EntryCopy, GroupId, Term, Timestamp};

use super::Routing;
use super::upward::Repair;
use crate::error::Cause;
use crate::runtime::Backoff;

/// Routes that have gone unused while this many new ones were cached, or half as many as there are, are let go.
const ARRIVALS_PER_SWEEP: usize = 1024;
/// Of the options and indexes of the routes that have large ones. Beyond it, the oldest of those routes are let go.
const LARGE_BYTES_MAX: usize = 32 << 20;
/// How long a move's own router is given to record a handover. Every router meets it at once, and if all helped, the
/// catalog would be asked for as many writes of the whole entry.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(100);
const HANDOVER_PAUSES: Backoff = Backoff::new(Duration::from_millis(2), HANDOVER_PATIENCE);

pub(crate) const OR_MOVED_TOO_OFTEN: &str = "or has since had more moves than its 1 MiB record of them holds";

pub(crate) struct Routes {
    cache: RwLock<Cache>,
    /// Routes are numbered from 1 as they are cached.
    last_number: AtomicU64,
    /// The groups have been listed since the route with this number was cached.
    listed_after: AtomicU64,
    filters: FilterCache,
    system: [Arc<Route>; SystemCollection::ALL.len()],
}

#[derive(Default)]
struct Cache {
    /// The latest in which the catalog is known to have had a primary.
    term: Term,
    /// It is later than `term` if a group has given a copy from a term that this router has not heard of.
    latest_known_in: Term,
    by_namespace: FxHashMap<String, Cached>,
    arrivals: usize,
    /// The names of the large routes, from the oldest, and their sizes. Some may have been let go already.
    large: VecDeque<(String, usize)>,
}

struct Cached {
    route: Arc<Route>,
    number: u64,
    /// The catalog had stored its entry by then.
    stored_by: Timestamp,
    /// Since the last sweep.
    is_used: AtomicBool,
}

/// For each namespace that this worker is loading, the others that would rather use that load than start their own.
pub(crate) type Loads = FxHashMap<String, Vec<oneshot::Sender<()>>>;

/// Wakes those others when it is dropped, however the load ended.
pub(crate) struct Loading<'a>(&'a Routing, &'a str);

impl Default for Routes {
    fn default() -> Self {
        Self {
            cache: RwLock::default(),
            last_number: AtomicU64::default(),
            listed_after: AtomicU64::default(),
            filters: FilterCache::default(),
            system: SystemCollection::ALL.map(|system| Arc::new(system.route())),
        }
    }
}

impl Routes {
    pub(crate) fn system(&self, collection: SystemCollection) -> Arc<Route> {
        self.system[collection as usize].clone()
    }

    pub(crate) fn count(&self) -> u64 {
        self.cache.read().expect("another thread of this router has panicked").by_namespace.len() as u64
    }

    pub(crate) fn get(&self, namespace: &str) -> Option<Arc<Route>> {
        self.get_if(namespace, is_served).map(|(route, _)| route)
    }

    pub(super) fn get_at_any_stage(&self, namespace: &str) -> Option<Arc<Route>> {
        self.get_if(namespace, |_| true).map(|(route, _)| route)
    }

    /// With a time by which the view had that definition.
    pub(super) fn get_view(&self, namespace: &str) -> Option<(Arc<Route>, Timestamp)> {
        self.get_if(namespace, is_view)
    }

    fn get_if(&self, namespace: &str, is_wanted: impl Fn(&Route) -> bool) -> Option<(Arc<Route>, Timestamp)> {
        let cache = self.cache.read().expect("another thread of this router has panicked");
        let Cached { route, stored_by, is_used, .. } =
            cache.by_namespace.get(namespace).filter(|it| is_wanted(&it.route))?;
        if !is_used.load(Relaxed) {
            is_used.store(true, Relaxed);
        }
        Some((route.clone(), *stored_by))
    }

    pub(crate) fn has(&self, namespace: &str, id: CollectionId) -> bool {
        self.get(namespace).is_some_and(|route| route.entry().id == id)
    }

    pub(crate) fn catalog_term(&self) -> Term {
        self.cache.read().expect("another thread of this router has panicked").term
    }

    /// Whether the catalog has ever been vouched for, as far as it or any of these routes has shown.
    pub(crate) fn knows_of_vouching(&self) -> bool {
        let cache = self.cache.read().expect("another thread of this router has panicked");
        cache.term.max(cache.latest_known_in).was_vouched_since(Term(0))
    }

    pub(crate) fn note_catalog_term(&self, term: Term) {
        if term > self.catalog_term() {
            let mut cache = self.cache.write().expect("another thread has panicked");
            if term.was_vouched_since(cache.term) {
                *cache = Cache::default();
            }
            cache.term = cache.term.max(term);
        }
    }

    /// For `EntryCopy::known_in`.
    pub(super) fn known_in(&self, namespace: &str, id: CollectionId) -> Term {
        let cache = self.cache.read().expect("another thread of this router has panicked");
        let entry = cache.by_namespace.get(namespace).map(|cached| cached.route.entry());
        let is_known = entry.is_some_and(|entry| entry.id_in_groups() == id);
        if is_known { cache.term } else { Term::default() }
    }

    pub(super) fn last_number(&self) -> u64 {
        self.last_number.load(SeqCst)
    }

    /// A listing of the groups has ended, which began when `last_number` was this.
    pub(super) fn note_listing(&self, number: u64) {
        self.listed_after.fetch_max(number, SeqCst);
    }

    /// Whether a whole listing of the groups has followed this very route's arrival.
    pub(super) fn is_older_than_listing(&self, route: &Arc<Route>) -> bool {
        let cache = self.cache.read().expect("another thread of this router has panicked");
        let cached = cache.by_namespace.get(&route.entry().namespace);
        cached.is_some_and(|it| Arc::ptr_eq(&it.route, route) && it.number <= self.listed_after.load(SeqCst))
    }

    /// Whether this router has since learnt that some range has moved.
    pub(crate) fn has_replaced(&self, route: &Route) -> bool {
        let is_later = |cached: &Route| cached.entry().is_after(route.entry()) && !cached.places_like(route);
        self.get(&route.entry().namespace).is_some_and(|cached| is_later(&cached))
    }

    fn remove(&self, stale: &CollectionEntry) {
        let by_namespace = &mut self.cache.write().expect("another thread has panicked").by_namespace;
        if by_namespace.get(&stale.namespace).is_some_and(|cached| cached.route.entry().id == stale.id) {
            by_namespace.remove(&stale.namespace);
        }
    }

    fn put(&self, route: Arc<Route>, stored_by: Timestamp, known_in: Term) {
        let Cache { term, latest_known_in, by_namespace, arrivals, large } =
            &mut *self.cache.write().expect("another thread has panicked");
        if term.was_vouched_since(known_in) {
            return;
        }
        *latest_known_in = known_in.max(*latest_known_in);
        let entry = route.entry();
        match by_namespace.get(&entry.namespace) {
            Some(cached) if !entry.is_after(cached.route.entry()) => return cached.is_used.store(true, Relaxed),
            Some(_) => {}
            None => *arrivals += 1,
        }
        if *arrivals > ARRIVALS_PER_SWEEP.max(by_namespace.len() / 2) {
            *arrivals = 0;
            by_namespace
                .retain(|_, it| std::mem::take(it.is_used.get_mut()) && (is_served(&it.route) || is_view(&it.route)));
        }
        large.retain(|(namespace, _)| *namespace != entry.namespace);
        if let Some(bytes) = entry.large_bytes() {
            let mut total = bytes + large.iter().map(|(_, bytes)| bytes).sum::<usize>();
            while total > LARGE_BYTES_MAX
                && let Some((oldest, bytes)) = large.pop_front()
            {
                by_namespace.remove(&oldest);
                total -= bytes;
            }
            large.push_back((entry.namespace.clone(), bytes));
        }
        let number = self.last_number.fetch_add(1, SeqCst) + 1;
        by_namespace.insert(entry.namespace.clone(), Cached { route, number, stored_by, is_used: true.into() });
    }
}

impl Routing {
    /// A route that is later than one which a group has called stale, unless the collection is gone.
    pub(crate) async fn route_after(&self, stale: &Route) -> Result<Option<Arc<Route>>, Cause> {
        let stale = stale.entry();
        let is_later = |route: &Route| replaces(route, Some(stale));
        let mut route = match self.process().routes.get(&stale.namespace).filter(|route| is_later(route)) {
            Some(route) => Some(route),
            None => self.fetch_route(&stale.namespace, None, Some(stale)).await?,
        };
        if route.as_deref().is_some_and(|route| !is_later(route)) && self.may_catalog_have_forgotten() {
            Box::pin(self.adopt_forgotten(&stale.namespace)).await?;
            route = Box::pin(self.fetch_route(&stale.namespace, None, Some(stale))).await?;
        }
        match route {
            Some(route) if is_later(&route) => Ok(is_served(&route).then_some(route)),
            // It was dropped so long ago that the catalog has let its entry go.
            None => {
                self.process().routes.remove(stale);
                Ok(None)
            }
            Some(_) => {
                let message = format!("a group holds a later definition of {} than the catalog", stale.namespace);
                Err(Cause::new(Code::InternalError, message))
            }
        }
    }

    /// Brings the cache up to date, for a route that no group has called stale.
    pub(crate) async fn refresh_route(&self, route: &Route) -> Result<(), Cause> {
        if self.load_route(&route.entry().namespace).await?.is_none() {
            self.process().routes.remove(route.entry());
        }
        Ok(())
    }

    /// Gives a dropped collection's last entry too.
    pub(crate) async fn fetch_route(
        &self,
        namespace: &str,
        create_at: Option<Stage>,
        stale: Option<&CollectionEntry>,
    ) -> Result<Option<Arc<Route>>, Cause> {
        let _loading = self.await_other_load(namespace).await;
        if let Some(route) = self.process().routes.get(namespace).filter(|route| replaces(route, stale)) {
            return Ok(Some(route));
        }
        let from_groups = async || self.route_from_groups(namespace, stale, None).await.map(Some);
        match self.with_stand_in(self.route_from_catalog(namespace, create_at.clone(), stale), from_groups).await {
            Err(cause) if cause.code == Code::OutOfDiskSpace => {
                Box::pin(self.unrecorded_route(namespace, create_at.is_none(), stale)).await?.ok_or(cause).map(Some)
            }
            route => route,
        }
    }

    /// For a catalog that has no room to record what groups have already done. Their word is final.
    async fn unrecorded_route(
        &self,
        namespace: &str,
        may_be_missing: bool,
        stale: Option<&CollectionEntry>,
    ) -> Result<Option<Arc<Route>>, Cause> {
        let Some(route) = self.load_route(namespace).await? else { return Ok(None) };
        let entry = route.entry();
        match entry.stage {
            Stage::Dropping if may_be_missing => {
                self.tell_of_drop(entry).await?;
                // It is not cached, since the catalog may give its revision to another.
                Ok(Some(Arc::new(Route::new(entry.finish_drop(self.tick()))?)))
            }
            _ if is_served(&route) && replaces(&route, stale) => Ok(Some(route)),
            Stage::Ready => match self.foresee_turn(entry).await? {
                Some(choice) => self.cache_entry(choice).await.map(Some),
                None => Ok(None),
            },
            _ => Ok(None),
        }
    }

    /// A relocation is finished only if the entry is not good enough as it stands, so that its donor's outage does not
    /// stop the other groups' requests.
    async fn route_from_catalog(
        &self,
        namespace: &str,
        create_at: Option<Stage>,
        stale: Option<&CollectionEntry>,
    ) -> Result<Option<Arc<Route>>, Cause> {
        let good_enough = |route: &Route| replaces(route, stale);
        let (mut loaded, deadline) = (self.load_route(namespace).await?, self.now().instant + HANDOVER_PATIENCE);
        let is_behind_donor = |route: &Route| route.entry().moves.turn.is_some() && !good_enough(route);
        let mut backoff = HANDOVER_PAUSES;
        while loaded.as_deref().is_some_and(is_behind_donor) && self.now().instant < deadline {
            self.sleep(backoff.pause()).await;
            backoff.double();
            loaded = match self.process().routes.get(namespace).filter(|route| good_enough(route)) {
                None => self.load_route(namespace).await?,
                cached => cached,
            };
        }
        let route = match loaded {
            Some(route) if is_served(&route) && good_enough(&route) => Some(route),
            // Some group is ahead of the entry, so the donor has made its choice.
            Some(route) if route.entry().moves.turn.is_some() => {
                let settled = async {
                    self.record_handover(route.entry()).await?;
                    self.finish_change(namespace).await
                };
                // That group has a copy of it, which will do while the donor is silent.
                let donor = route.entry().moves.handing_over().map_or(GroupId::CATALOG, |moving| moving.donor);
                let from_groups = async || self.route_from_groups(namespace, stale, None).await.map(Some);
                Box::pin(self.with_stand_in_for(donor, settled, from_groups)).await?
            }
            _ if let Some(stage) = &create_at => Some(self.create_for_write(namespace, stage).await?),
            Some(route) if route.entry().stage != Stage::Dropped => self.finish_change(namespace).await?,
            absent => absent,
        };
        if let Some(route) = &route {
            self.resume_index_builds(route.entry());
        }
        Ok(route)
    }

    pub(crate) async fn await_other_load<'a>(&'a self, namespace: &'a str) -> Option<Loading<'a>> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut loads = self.local().loads.borrow_mut();
            let Some(waiters) = loads.get_mut(namespace) else {
                loads.insert(namespace.to_owned(), Vec::new());
                return Some(Loading(self, namespace));
            };
            waiters.push(sender);
        }
        receiver.await.ok();
        None
    }

    /// The entry as the catalog has it now, at whatever stage.
    pub(crate) async fn load_route(&self, namespace: &str) -> Result<Option<Arc<Route>>, Cause> {
        let found = self.read_catalog(SystemCollection::Collections, rawdoc! { "_id": namespace }).await?;
        let cached = self.process().routes.get(namespace);
        if let Some((cached, _)) = cached.zip(found.first()).filter(|(route, found)| is_from(route, trusted(found))) {
            return Ok(Some(cached));
        }
        match found.first().map(|document| CollectionEntry::from_document(trusted(document))).transpose()? {
            Some(entry) if !entry.is_claim() => self.cache_entry(entry).await.map(Some),
            _ => Ok(None),
        }
    }

    pub(crate) async fn cache_entry(&self, entry: CollectionEntry) -> Result<Arc<Route>, Cause> {
        self.process().directory.note_key_zones(entry.is_zoned());
        self.cache_copy(entry, None).await
    }

    pub(super) async fn cache_copy(
        &self,
        entry: CollectionEntry,
        copy: Option<&EntryCopy>,
    ) -> Result<Arc<Route>, Cause> {
        let known_in = copy.map_or_else(|| self.process().routes.catalog_term(), |copy| copy.known_in);
        let route = Arc::new(Route::sharing(entry, self.process().routes.filters.clone())?);
        // The entry of a name that has had no collection lists the catalog's group, which is in no directory.
        let mut groups = route.entry().layout.receipt_holders();
        groups.retain(|&group| group != GroupId::CATALOG);
        self.find_groups(&groups).await?;
        if let Some(count) = copy.and_then(|copy| copy.restored_batches) {
            self.note_restored_batches(count);
        } else if is_served(&route) && !self.process().routes.has(&route.entry().namespace, route.entry().id) {
            self.learn_of_restores().await?;
        }
        self.process().routes.put(route.clone(), copy.map_or_else(|| self.floor(), |copy| copy.sent_at), known_in);
        Ok(route)
    }
}

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        self.0.local().loads.borrow_mut().remove(self.1);
    }
}

pub(crate) fn replaced(namespace: &str) -> Cause {
    let message = format!(
        "{namespace} was dropped, renamed, sharded or redefined after this snapshot was taken, {OR_MOVED_TOO_OFTEN}"
    );
    Cause::new(Code::SnapshotUnavailable, message)
}

/// Whether parsing this entry would only give the same route again.
fn is_from(route: &Route, document: &RawDocument) -> bool {
    let entry = route.entry();
    let numbers = [("id", entry.id.0.into()), ("revision", entry.revision), ("version", entry.version)];
    numbers.into_iter().all(|(name, number)| document.get_i64(name).is_ok_and(|stored| stored as u64 == number))
}

pub(crate) fn is_served(route: &Route) -> bool {
    route.entry().is_served()
}

pub(crate) fn is_view(route: &Route) -> bool {
    route.entry().view_source().is_some()
}

/// Whether groups can tell the route from `stale`, and it is the later.
pub(super) fn replaces(route: &Route, stale: Option<&CollectionEntry>) -> bool {
    let entry = route.entry();
    stale.is_none_or(|stale| entry.is_after(stale) && (entry.id != stale.id || entry.version > stale.version))
}

/// Fails for a view's entry.
pub(crate) fn check_not_view(entry: &CollectionEntry) -> Result<(), Cause> {
    if entry.view().is_none() {
        return Ok(());
    }
    let message = format!("Namespace {} is a view, not a collection: it can only be queried", entry.namespace);
    Err(Cause::new(Code::CommandNotSupportedOnView, message))
}
