//! Expiry's share of the thread. It goes on with no client connected, and clients choose what it costs.
//!
//! Invariant: however many routers and collections there are, each of two *lanes* asks a fifth of the time of the query
//! engine at most, beyond a short burst and one request. Collections that are costly have one, so that the rest do not
//! wait for them.
//!
//! Databases that want more than a lane has get equal parts of about half of it, so one that wants little finds it
//! free.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waybill_protocol::{Change, CollectionId, Expiry, Instant, Request};

use crate::data::collections::Collections;
use crate::env::budget::STEP_WORK_MAX;

/// How long a lane takes to pay for a unit of work, which takes about one.
const NANOSECONDS_PER_WORK: u64 = 5;
/// A lane may be this far in debt, so that a round of ordinary deletes does not rest after each.
const LANE_CREDIT: Duration = Duration::from_millis(50);
/// Less, so that those who wait for a lane look again before the database that has just had it.
const DATABASE_CREDIT: Duration = Duration::from_millis(25);
/// Those that wait look again this far apart, so that a crowd of them is no load either.
const WAKE_SPACING: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct ExpiryShare {
    /// The ordinary one, and the costly one.
    lanes: [Lane; 2],
    /// Their documents have proved costly in this term.
    costly: BTreeSet<CollectionId>,
}

#[derive(Default)]
struct Lane {
    debt: Debt,
    by_database: BTreeMap<String, Debt>,
}

#[derive(Default)]
struct Debt {
    paid_at: Instant,
    last_wake: Instant,
}

impl ExpiryShare {
    /// When the request is to look again, if it must wait.
    pub(crate) fn rest_before(&mut self, request: &Request, held: &Collections, now: Instant) -> Option<Instant> {
        let (collection, lane) = self.lane_of(request)?;
        lane.rest_before(database_of(held, collection), now)
    }

    pub(crate) fn charge(&mut self, request: &Request, held: &Collections, work: usize, now: Instant) {
        let Some((collection, lane)) = self.lane_of(request) else { return };
        lane.charge(database_of(held, collection), work, now);
        if work >= STEP_WORK_MAX {
            self.costly.insert(collection);
        }
    }

    fn lane_of(&mut self, request: &Request) -> Option<(CollectionId, &mut Lane)> {
        let (collection, query) = match request {
            Request::Read(read) => (read.collection.id, &read.query),
            Request::Write(write) => match &write.statements.first()?.change {
                Change::Delete { target, .. } => (write.collection.id, &target.query),
                _ => return None,
            },
            _ => return None,
        };
        let is_costly = Expiry::of(query)?.is_costly || self.costly.contains(&collection);
        Some((collection, &mut self.lanes[usize::from(is_costly)]))
    }
}

impl Lane {
    fn rest_before(&mut self, database: &str, now: Instant) -> Option<Instant> {
        let own = self.by_database.get_mut(database).and_then(|debt| debt.rest(DATABASE_CREDIT, now));
        own.or_else(|| self.debt.rest(LANE_CREDIT, now))
    }

    fn charge(&mut self, database: &str, work: usize, now: Instant) {
        let price = Duration::from_nanos(NANOSECONDS_PER_WORK * work as u64);
        self.debt.add(price, now);
        self.by_database.retain(|_, debt| debt.paid_at > now);
        let rivals = self.by_database.values().filter(|debt| debt.exceeds(DATABASE_CREDIT, now)).count() as u32;
        self.by_database.entry(database.to_owned()).or_default().add(price * (1 + 2 * rivals), now);
    }
}

impl Debt {
    fn add(&mut self, price: Duration, now: Instant) {
        self.paid_at = self.paid_at.max(now) + price;
    }

    fn exceeds(&self, credit: Duration, now: Instant) -> bool {
        self.paid_at > now + credit
    }

    fn rest(&mut self, credit: Duration, now: Instant) -> Option<Instant> {
        self.exceeds(credit, now).then(|| {
            self.last_wake = Instant(self.paid_at.0 - credit).max(self.last_wake + WAKE_SPACING);
            self.last_wake
        })
    }
}

fn database_of(held: &Collections, collection: CollectionId) -> &str {
    let names = held.known(collection).and_then(|state| state.definition.namespace.split_once('.'));
    names.map_or("", |(database, _)| database)
}

#[test]
fn a_database_that_wants_little_of_a_lane_does_not_queue_behind_those_that_want_all() {
    const HEAVY: usize = STEP_WORK_MAX - 1;
    for crowds in [1, 2, 20] {
        // Each request is followed by another at once.
        let crowd = (0..crowds * 64).map(|number| (Instant::default(), format!("db{}", number % crowds), number));
        let mut waiting: BTreeSet<_> = crowd.collect();
        let (mut lane, mut heavy_served, mut light_served) = (Lane::default(), 0, 0);
        waiting.insert((Instant(Duration::from_secs(10)), "light".to_owned(), 0));
        while let Some((now, database, number)) = waiting.pop_first().filter(|it| it.0.0 < Duration::from_secs(20)) {
            let next = lane.rest_before(&database, now).unwrap_or_else(|| {
                let is_light = database == "light";
                lane.charge(&database, if is_light { 1000 } else { HEAVY }, now);
                *(if is_light { &mut light_served } else { &mut heavy_served }) += 1;
                now + Duration::from_millis(10)
            });
            waiting.insert((next, database, number));
        }
        assert!(light_served >= 80, "{light_served} beside {crowds}");
        assert!((80..=201).contains(&heavy_served), "{heavy_served} of {crowds}");
    }
}
