//! Bringing the catalog and the groups back into agreement, once an operator has vouched for a disk that may be old.
//!
//! Invariant: a router sends a group nothing by a route until that group has been *reconciled* in its present era. Every
//! other rule of routing rests on a group's remembering what it was told, and so holds again from then on.
//!
//! Any router may do it, several at once, and from any point. The catalog notes that it has been done.

mod catalog;
mod creations;
mod group;
mod lost_arrivals;
mod removals;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Counters;
use waybill_catalog::{CollectionEntry, GroupEntry, Route};
use waybill_document::trusted;
use waybill_protocol::{Collection, CollectionId, GroupId, Install, Term, Timestamp, VersionGate};

pub(super) use self::lost_arrivals::unless_range_lost;
use super::{Chore, Ddl, HOLDINGS_PER_PAGE};
use crate::error::Cause;
use crate::runtime::lock;

/// With a group's name, the `_id` of the catalog's note that it has been reconciled.
const NOTE: &str = "reconciled.";
const LOOK_AGAIN: Duration = Duration::from_millis(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Above any that a route can have.
const FENCED_VERSION: u64 = 1 << 40;

/// The latest of each group that this router knows of.
#[derive(Default)]
pub(super) struct Reconciliations(Mutex<BTreeMap<GroupId, Reconciliation>>);

#[derive(Clone, Copy, Default)]
struct Reconciliation {
    term: Term,
    ended_at: Timestamp,
}

impl Ddl {
    /// For a group that has just been heard from. One thread `does_the_work`, and the others wait for it.
    pub(crate) fn reconcile_if_vouched(&self, group: GroupId, does_the_work: bool) {
        if !self.awaits_reconciliation(group) {
            return;
        }
        self.start_chore(Chore::Reconcile(group), async move |worker| {
            if does_the_work && let Err(cause) = worker.reconcile(group).await {
                let group = GroupEntry::name_of(group);
                tracing::warn!(group, %cause, "a group that was vouched for cannot be reconciled yet");
                worker.sleep(RETRY_PAUSE).await;
            }
            while !does_the_work && worker.reconciliation_of(group).is_none() {
                worker.sleep(LOOK_AGAIN).await;
            }
            if let Some(done) = worker.reconciliation_of(group) {
                worker.note_reconciled(group, done.term);
            }
            Ok(())
        });
    }

    /// Gives the time from which the group agrees with the rest of the cluster. That is zero if nobody has vouched for it.
    pub(crate) async fn reconcile(&self, group: GroupId) -> Result<Timestamp, Cause> {
        loop {
            if let Some(done) = self.reconciliation_of(group) {
                return Ok(done.ended_at);
            }
            let worker = Self::of(&self.under(None).with_reserve());
            let done = Box::pin(worker.reconcile_in(group, self.term(group))).await?;
            lock(&self.process().reconciliations.0).insert(group, done);
        }
    }

    /// By name, a term of the last era in which each group was reconciled. Those that have since been removed are here too.
    pub(crate) async fn reconciled_terms(&self) -> Result<BTreeMap<String, Term>, Cause> {
        let range = rawdoc! { "$gt": NOTE, "$lt": format!("{NOTE}\u{10FFFF}") };
        let mut terms = BTreeMap::new();
        for note in self.read_catalog(Counters, rawdoc! { "_id": range }).await? {
            let (id, term) = (trusted(&note).get_str("_id")?, trusted(&note).get_i64("term")?);
            terms.insert(id[NOTE.len()..].to_owned(), Term(term.cast_unsigned()));
        }
        Ok(terms)
    }

    /// Only one of its present era counts.
    fn reconciliation_of(&self, group: GroupId) -> Option<Reconciliation> {
        let latest = lock(&self.process().reconciliations.0).get(&group).copied().unwrap_or_default();
        (!self.term(group).was_vouched_since(latest.term)).then_some(latest)
    }

    /// The first note of an era stands, so that all routers go by one time.
    async fn reconcile_in(&self, group: GroupId, term: Term) -> Result<Reconciliation, Cause> {
        // This router may know of a group that the catalog has forgotten, as the one that left the note did not.
        self.load_groups().await?;
        let id = format!("{NOTE}{}", GroupEntry::name_of(group));
        loop {
            let found = self.read_catalog(Counters, rawdoc! { "_id": id.as_str() }).await?;
            let number = |name| found.first().map_or(Ok(0), |note| trusted(note).get_i64(name)).map(i64::cast_unsigned);
            let noted = Reconciliation { term: Term(number("term")?), ended_at: Timestamp(number("ended_at")?) };
            if !term.was_vouched_since(noted.term) {
                return Ok(noted);
            }
            match group {
                GroupId::CATALOG => self.reconcile_catalog().await?,
                _ => self.reconcile_group(group).await?,
            }
            self.restore_version(group).await?;
            // The catalog may have forgotten a promotion, or a stop, that the groups have carried out.
            if group == GroupId::CATALOG && self.is_open(VersionGate::STANDBYS).await? {
                self.spread_mode().await?;
            }
            let zoned = if group == GroupId::CATALOG { self.groups_that_remain().await? } else { vec![group] };
            for group in zoned {
                self.exchange_key_zones(group).await?;
            }
            self.resume_recording(group).await?;
            let (term, ended_at) = (term.0.cast_signed(), self.tick().0.cast_signed());
            let note = rawdoc! { "_id": id.as_str(), "term": term, "ended_at": ended_at };
            if found.is_empty() {
                self.insert_in_catalog(Counters, note).await?;
            } else {
                let filter = rawdoc! { "_id": id.as_str(), "term": noted.term.0.cast_signed() };
                self.replace_in_catalog(Counters, filter, note).await?;
            }
        }
    }

    /// As `load_same`, but it leaves a sharding unfinished, since that may need a group that is down.
    async fn load_served(&self, listed: &CollectionEntry) -> Result<Option<Arc<Route>>, Cause> {
        let found = self.load_route(&listed.namespace).await?;
        match found.filter(|route| route.entry().id == listed.id && route.entry().is_served()) {
            None => self.load_same(listed).await,
            served => Ok(served),
        }
    }

    /// The version of each user's collection that the group holds.
    async fn versions_in(&self, group: GroupId) -> Result<BTreeMap<CollectionId, u64>, Cause> {
        let (mut versions, mut next) = (BTreeMap::new(), Some(CollectionId(CollectionId::SYSTEM_MAX.0 + 1)));
        while let Some(from) = next {
            let page = self.usage(group, from, HOLDINGS_PER_PAGE).await?;
            versions.extend(page.collections.iter().map(|held| (held.collection.id, held.collection.version)));
            next = page.resume;
        }
        Ok(versions)
    }

    /// Only for a collection that the group is known to hold, so that installing version zero changes nothing.
    async fn definition_in(&self, group: GroupId, id: CollectionId) -> Result<Collection, Cause> {
        Ok(self.call(group, Install::of(Collection::blank(id)), None).await?.collection)
    }
}
