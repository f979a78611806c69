//! The *bound* on a router's open transactions. Locks thrash when too many are open, and no delay shows that: the more of them are
//! blocked, the idler the groups look. So the bound is always in force, and a transaction counts while it waits for a lock.
//! journal/decisions/bounding-open-transactions.md compares the rules for its size.
//!
//! Invariant: nothing that transactions wait for, but their own work, and no tenant, has all of the places. One that stands still stops counting.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{GroupId, Instant};

use super::bound_line::{BoundLine, Candidate};
use super::gate::Hotspot;
use super::status::LineStatus;
use crate::config::OpenLimit;
use crate::runtime::links::Links;
use crate::runtime::{Tenant, lock};

/// A transaction counts for this long after its last step.
const PATIENCE: Duration = Duration::from_millis(250);
/// A wait for a lock counts for so many times as long as those that have lately got theirs. A longer one is for a holder that has stalled.
const USUAL_WAITS: u32 = 8;
const LOCK_PATIENCE_MAX: Duration = Duration::from_secs(1);
/// The usual wait goes one part in so many of the way to each new one.
const SMOOTHING: u32 = 16;
/// It is for a group that has fallen silent. While one is down it is for every wait, since any may be for a transaction that is stranded.
const OUTAGE_PATIENCE: Duration = Duration::from_millis(50);
/// One document's waiters have at most one part in so many of the places.
const DOCUMENT_PARTS: usize = 8;
/// A tenant has at most so many places for each that is free. One that is alone thus has four fifths.
const HELD_PER_FREE: usize = 4;
/// The round trip and the usual wait are those of about this long.
const MEMORY: Duration = Duration::from_secs(2);
/// One busy item may have this many documents, so waits for no more than that show no thrashing.
const BLOCKED_DOCUMENTS_MIN: usize = 5;
/// Thrashing cuts the bound to no less than this, and it takes about this long to halve or to double.
const CUT_FLOOR: usize = 16;
const CUT_TIME: Duration = Duration::from_millis(500);

/// All of a router's threads share it.
#[derive(Clone)]
pub(in crate::runtime) struct Bound(Arc<Mutex<Places>>);

/// What an open transaction is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Awaited {
    /// A statement or the commit is under way.
    Work,
    Answer(GroupId),
    Client,
    Lock(Hotspot),
    /// A group has no primary.
    Election,
}

/// A transaction's part in the bound, from when it arrives until this is dropped.
pub(super) struct OpenPlace {
    bound: Bound,
    pub(super) number: u64,
    tenant: Tenant,
}

struct Places {
    limit: OpenLimit,
    round_trip: Duration,
    usual_wait: Duration,
    /// The part of the bound that thrashing has left.
    kept: f64,
    reviewed_at: Instant,
    last_number: u64,
    /// Those that count, by their numbers.
    holders: FxHashMap<u64, Holder>,
    by_tenant: Counts<Tenant>,
    by_document: Counts<Hotspot>,
    idle: usize,
    line: BoundLine,
    /// No thread can wake another, so each collects the numbers of its own that have been let in.
    admitted: FxHashMap<u64, Vec<u64>>,
}

struct Holder {
    tenant: Tenant,
    awaited: Awaited,
    since: Instant,
}

/// None is zero.
struct Counts<K>(FxHashMap<K, usize>);

impl Bound {
    pub(in crate::runtime) fn new(limit: OpenLimit) -> Self {
        Self(Arc::new(Mutex::new(Places {
            limit,
            round_trip: Duration::ZERO,
            usual_wait: Duration::ZERO,
            kept: 1.0,
            reviewed_at: Instant::default(),
            last_number: 0,
            holders: FxHashMap::default(),
            by_tenant: Counts(FxHashMap::default()),
            by_document: Counts(FxHashMap::default()),
            idle: 0,
            line: BoundLine::default(),
            admitted: FxHashMap::default(),
        })))
    }

    /// Also says whether the transaction may begin. If not it is in line, until `admit` gives its number to its thread.
    pub(super) fn arrive(&self, candidate: Candidate, now: Instant) -> (OpenPlace, bool) {
        let (mut places, tenant) = (lock(&self.0), candidate.tenant);
        places.last_number += 1;
        let (number, may_begin) = (places.last_number, places.line.is_empty() && places.has_room_for(tenant));
        if may_begin {
            places.count(number, Holder { tenant, awaited: Awaited::Work, since: now });
        } else {
            places.line.join(number, candidate);
        }
        (OpenPlace { bound: self.clone(), number, tenant }, may_begin)
    }

    /// Fills the free places from the line, and gives the numbers of all that have been let in for this `thread`.
    pub(super) fn admit(&self, thread: u64, now: Instant) -> Vec<u64> {
        let places = &mut *lock(&self.0);
        let mut line = std::mem::take(&mut places.line);
        while places.free() > 0
            && let Some((number, candidate)) = line.pop(|tenant| places.has_room_for(tenant))
        {
            places.count(number, Holder { tenant: candidate.tenant, awaited: Awaited::Work, since: now });
            places.admitted.entry(candidate.thread).or_default().push(number);
        }
        places.line = line;
        places.admitted.remove(&thread).unwrap_or_default()
    }

    /// Each thread calls it every few milliseconds, with the `round_trip` that it has lately seen.
    pub(super) fn review(&self, limit: OpenLimit, round_trip: Option<Duration>, links: &Links, now: Instant) {
        let mut places = lock(&self.0);
        let (now, earlier) = (now.max(places.reviewed_at), places.reviewed_at);
        (places.limit, places.reviewed_at) = (limit, now);
        let weight = (now - earlier).div_duration_f64(MEMORY).min(1.0);
        places.usual_wait = places.usual_wait.mul_f64(1.0 - weight);
        if let Some(round_trip) = round_trip {
            places.round_trip = places.round_trip.mul_f64(1.0 - weight) + round_trip.mul_f64(weight);
        }
        places.follow_blocking(now - earlier);
        let is_outage = links.any_troubled();
        let patience = |awaited| match awaited {
            _ if is_outage => OUTAGE_PATIENCE,
            Awaited::Answer(group) if links.is_silent(now, group) => OUTAGE_PATIENCE,
            Awaited::Lock(_) => (USUAL_WAITS * places.usual_wait).clamp(OUTAGE_PATIENCE, LOCK_PATIENCE_MAX),
            _ => PATIENCE,
        };
        let lapsed = places.holders.iter().filter(|(_, holder)| holder.since + patience(holder.awaited) <= now);
        Vec::from_iter(lapsed.map(|(&number, _)| number)).into_iter().for_each(|number| places.uncount(number));
    }

    /// It is absent while nobody waits.
    pub(in crate::runtime) fn line_status(&self) -> Option<LineStatus> {
        let places = lock(&self.0);
        let since = places.line.waited_for_since()?;
        let wait = places.reviewed_at.max(since) - since;
        Some(LineStatus { waiting: places.line.len() as u64, wait, places: places.size().unwrap_or(0) as u64 })
    }
}

impl OpenPlace {
    /// A transaction that has begun never waits here again, so it may come to count although no place is free.
    pub(super) fn note(&self, awaited: Awaited, now: Instant) {
        let mut places = lock(&self.bound.0);
        places.uncount(self.number);
        places.count(self.number, Holder { tenant: self.tenant, awaited, since: now });
    }

    pub(super) fn note_lock_granted(&self, waited: Duration) {
        let usual = &mut lock(&self.bound.0).usual_wait;
        *usual = *usual - *usual / SMOOTHING + waited.min(LOCK_PATIENCE_MAX) / SMOOTHING;
    }

    /// For one that begins before its turn.
    pub(super) fn leave_line(&self) {
        lock(&self.bound.0).line.leave(self.number);
    }
}

impl Drop for OpenPlace {
    fn drop(&mut self) {
        let mut places = lock(&self.bound.0);
        places.line.leave(self.number);
        places.uncount(self.number);
    }
}

impl Places {
    /// It is absent while the bound is off.
    fn size(&self) -> Option<usize> {
        let for_path = self.round_trip.as_secs_f64() * 1e3 * self.limit.places_per_ms as f64;
        let whole = self.limit.places.max(for_path as usize);
        (self.limit.places > 0).then(|| ((whole as f64 * self.kept) as usize).max(CUT_FLOOR.min(whole)))
    }

    fn free(&self) -> usize {
        self.size().map_or(usize::MAX, |size| size.saturating_sub(self.holders.len()))
    }

    /// See `OpenLimit::blocked_percent`.
    fn follow_blocking(&mut self, elapsed: Duration) {
        let (documents, percent) = (self.by_document.0.len(), self.limit.blocked_percent);
        let step = 1.0 + elapsed.div_duration_f64(CUT_TIME).min(1.0);
        if percent == 0 || documents <= BLOCKED_DOCUMENTS_MIN || 100 * documents <= percent * self.holders.len() {
            self.kept = (self.kept * step).min(1.0);
        } else if self.size() > Some(CUT_FLOOR) {
            self.kept /= step;
        }
    }

    fn has_room_for(&self, tenant: Tenant) -> bool {
        self.by_tenant.of(&tenant) < self.free().saturating_mul(HELD_PER_FREE)
    }

    /// Does nothing if those that wait for the same thing have their share already.
    fn count(&mut self, number: u64, holder: Holder) {
        let Some(size) = self.size() else { return };
        match holder.awaited {
            Awaited::Work | Awaited::Answer(_) => {}
            Awaited::Client if self.idle < size / 2 => self.idle += 1,
            Awaited::Lock(document) if self.by_document.of(&document) < size / DOCUMENT_PARTS => {
                self.by_document.add(document)
            }
            Awaited::Client | Awaited::Lock(_) | Awaited::Election => return,
        }
        self.by_tenant.add(holder.tenant);
        let twin = self.holders.insert(number, holder);
        assert!(twin.is_none(), "a transaction counts twice against the bound");
    }

    fn uncount(&mut self, number: u64) {
        let Some(Holder { tenant, awaited, .. }) = self.holders.remove(&number) else { return };
        self.by_tenant.subtract(tenant);
        match awaited {
            Awaited::Client => self.idle -= 1,
            Awaited::Lock(document) => self.by_document.subtract(document),
            Awaited::Work | Awaited::Answer(_) | Awaited::Election => {}
        }
    }
}

impl<K: Hash + Eq> Counts<K> {
    fn of(&self, key: &K) -> usize {
        self.0.get(key).copied().unwrap_or(0)
    }

    fn add(&mut self, key: K) {
        *self.0.entry(key).or_default() += 1;
    }

    fn subtract(&mut self, key: K) {
        let Entry::Occupied(mut count) = self.0.entry(key) else { unreachable!("each holder is counted") };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
}
