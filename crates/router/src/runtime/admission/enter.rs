//! Waiting at the gate, as a command's task does it.
//!
//! Invariant: a task is in line for exactly as long as it waits here, so one whose client has gone costs the groups nothing.

use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use waybill_catalog::Groups;
use waybill_document::Code;
use waybill_protocol::{GroupId, Instant, Timestamp};

use super::bound::Awaited;
use super::bound_line::Candidate;
use super::gate::{Hotspot, Way};
use super::line::{Ticket, Waiter};
use super::place::Place;
use super::status::Bottleneck;
use crate::error::Cause;
use crate::runtime::{LockWait, Runtime, Tenant, TimeLimit, rarely};

const WAIT_MAX: Duration = Duration::from_secs(10);
/// A refusal would only bring another rerun, so after this long a rerun goes without a place. Drivers go on rerunning for two minutes.
const RERUN_WAIT_MAX: Duration = Duration::from_secs(30);

/// A command that holds nothing yet.
#[derive(Clone, Copy)]
pub(crate) struct Entrant {
    pub(crate) tenant: Tenant,
    /// It is a hash of the tenant, the command's name and its collection, and whether it begins a transaction.
    pub(crate) kind: u64,
    pub(crate) begins_transaction: bool,
    /// That of a transaction whose last attempt was aborted, for whatever reason.
    pub(crate) age: Option<Timestamp>,
    pub(crate) rerun: Option<Rerun>,
}

/// A transaction whose last attempt lost to other work.
#[derive(Clone, Copy)]
pub(crate) struct Rerun {
    pub(crate) age: Timestamp,
    pub(crate) hotspot: Hotspot,
}

/// Dropping it leaves the line.
struct Standing<'a> {
    worker: &'a Runtime,
    spot: Spot,
    since: Instant,
    is_abandoned: bool,
}

#[derive(Clone, Copy)]
enum Spot {
    Lane(Way, Tenant, Ticket),
    Bound(u64),
}

impl Runtime {
    /// `groups` gives those that the command names, and is called only if some lane is full. An error means that nothing has been sent.
    pub(crate) async fn enter_gate(
        &self,
        entrant: Entrant,
        limit: TimeLimit,
        groups: impl FnOnce() -> Groups,
    ) -> Result<Place, Cause> {
        let since = self.now().instant;
        let (mut place, way) = self.pass_lanes(&entrant, &limit, groups).await?;
        if !entrant.begins_transaction {
            return Ok(place);
        }
        let (Entrant { tenant, kind, age, .. }, gate) = (entrant, &self.local().gate);
        let full_group = if let Bottleneck::Group(group) = gate.borrow().bottleneck(way) { Some(group) } else { None };
        let candidate = Candidate { tenant, flow: (kind, full_group), age, thread: gate.borrow().thread, since };
        let (open, may_begin) = self.process().bound.arrive(candidate, self.now().instant);
        if !may_begin {
            // Reads and plain writes must not wait for the bound. It stands in for the lanes from here on.
            place.stand_aside();
            self.process().gates.held.add((self.now().instant == since).into());
            rarely(|| self.await_bound(&entrant, open.number, since, limit)).await?;
            open.leave_line();
            open.note(Awaited::Work, self.now().instant);
        }
        place.open = Some(open);
        Ok(place)
    }

    async fn pass_lanes(
        &self,
        entrant: &Entrant,
        limit: &TimeLimit,
        groups: impl FnOnce() -> Groups,
    ) -> Result<(Place, Way), Cause> {
        let (gate, now) = (&self.local().gate, self.now().instant);
        let mut named = Groups::new();
        let way = match entrant.rerun {
            Some(_) if self.any_troubled() => Way::Any,
            Some(rerun) => gate.borrow_mut().way_for_rerun(rerun.hotspot, now),
            None if gate.borrow().is_open() => Way::Any,
            None => {
                named = groups();
                self.way_for(entrant, &named)
            }
        };
        let is_free_to_begin = entrant.begins_transaction && entrant.rerun.is_none() && !gate.borrow().is_limited(way);
        let way =
            is_free_to_begin.then(|| gate.borrow_mut().way_for_new_kind(entrant.kind, now)).flatten().unwrap_or(way);
        if let Some(place) = gate.borrow_mut().try_enter(way, entrant.kind, now) {
            return Ok((place, way));
        }
        rarely(|| async {
            self.process().gates.held.increment();
            let place = self.stand_in_line(entrant, way, now, limit.clone()).await?;
            // A group that it may use can have filled while it waited, as happens in a rush.
            let later = self.way_for(entrant, &named);
            if entrant.rerun.is_some() || gate.borrow().is_limited(way) || !gate.borrow().is_limited(later) {
                return Ok((place, way));
            }
            drop(place);
            Ok((self.stand_in_line(entrant, later, now, limit.clone()).await?, later))
        })
        .await
    }

    fn way_for(&self, entrant: &Entrant, named: &[GroupId]) -> Way {
        self.local().gate.borrow().way_to(named, entrant.begins_transaction.then_some(entrant.kind))
    }

    /// Teaches the gate where transactions go that begin as this place's did.
    /// Each shows its own first group at the gate. If that counted, a full group would hold up those that never leave another.
    pub(crate) fn note_itinerary(&self, place: &Place, mut groups: Groups) {
        groups.retain(|group| place.first_group.get() != Some(&*group));
        self.local().gate.borrow_mut().itineraries.note(place.kind, groups);
    }

    async fn stand_in_line(
        &self,
        entrant: &Entrant,
        way: Way,
        since: Instant,
        limit: TimeLimit,
    ) -> Result<Place, Cause> {
        let (admit, admitted) = oneshot::channel();
        let waiter = Waiter { tenant: entrant.tenant, kind: entrant.kind, since, admit };
        let age = entrant.rerun.map(|rerun| rerun.age);
        let ticket = self.local().gate.borrow_mut().line.join(way, age, waiter);
        self.process().gates.reruns_held.add(age.is_some().into());
        self.await_turn(entrant, Spot::Lane(way, entrant.tenant, ticket), age, admitted, since, limit).await
    }

    async fn await_bound(&self, entrant: &Entrant, number: u64, since: Instant, limit: TimeLimit) -> Result<(), Cause> {
        let (admit, admitted) = oneshot::channel();
        self.local().gate.borrow_mut().candidates.insert(number, admit);
        let age = entrant.age.unwrap_or(Timestamp::MAX);
        self.await_turn(entrant, Spot::Bound(number), Some(age), admitted, since, limit).await
    }

    /// One that waits for other transactions gives an `age`. Those may need its connection, and it then begins out of turn.
    async fn await_turn<T: Default>(
        &self,
        entrant: &Entrant,
        spot: Spot,
        age: Option<Timestamp>,
        admitted: oneshot::Receiver<T>,
        since: Instant,
        limit: TimeLimit,
    ) -> Result<T, Cause> {
        let mut standing = Standing { worker: self, spot, since: self.now().instant, is_abandoned: true };
        let admitted = pin!(async { admitted.await.expect("a waiter is taken out of line only to be admitted") });
        let turn = pin!(async {
            match age {
                Some(age) => self.as_lock_wait(LockWait::Transaction { age }, admitted).await.unwrap_or_default(),
                None => admitted.await,
            }
        });
        let outcome = limit
            .apply(pin!(async {
                Ok(match entrant.rerun {
                    Some(_) => Some(self.until(since + RERUN_WAIT_MAX, turn).await.unwrap_or_default()),
                    None => self.until(since + WAIT_MAX, turn).await,
                })
            }))
            .await;
        let bottleneck = || match spot {
            Spot::Lane(way, ..) => self.local().gate.borrow().bottleneck(way),
            Spot::Bound(_) => Bottleneck::Transactions,
        };
        let turn = outcome.map_err(|late| {
            Cause::new(late.code, format!("{} while it waited for {}, which is overloaded", late.message, bottleneck()))
        })?;
        standing.is_abandoned = false;
        turn.ok_or_else(|| {
            self.process().gates.refused.increment();
            Cause::new(Code::IngressRequestRateLimitExceeded, format!("{} is overloaded", bottleneck()))
        })
    }
}

impl Drop for Standing<'_> {
    fn drop(&mut self) {
        let (board, waited) = (&self.worker.process().gates, self.worker.now().instant - self.since);
        let mut gate = self.worker.local().gate.borrow_mut();
        match self.spot {
            Spot::Lane(way, tenant, ticket) => _ = gate.line.leave(way, tenant, ticket),
            Spot::Bound(number) => _ = gate.candidates.remove(&number),
        }
        board.waited_micros.add(waited.as_micros() as u64);
        board.dropped.add(self.is_abandoned.into());
    }
}
