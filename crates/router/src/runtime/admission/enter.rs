//! Waiting at the gate, as a command's task does it.
//!
//! Invariant: a task is in line for exactly as long as it waits here, so one whose client has gone costs the groups nothing.

use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use waybill_catalog::Groups;
use waybill_document::Code;
use waybill_protocol::{GroupId, Instant, Timestamp};

use super::gate::{Hotspot, Way};
use super::line::{Ticket, Waiter};
use super::place::Place;
use crate::error::Cause;
use crate::runtime::{LockWait, Runtime, Tenant, TimeLimit, rarely};

const WAIT_MAX: Duration = Duration::from_secs(10);
/// A refusal would only bring another rerun, so after this long a rerun goes without a place. Drivers go on rerunning for two minutes.
const RERUN_WAIT_MAX: Duration = Duration::from_secs(30);

/// A command that holds nothing yet.
pub(crate) struct Entrant {
    pub(crate) tenant: Tenant,
    /// It is a hash of the tenant, the command's name and its collection, and whether it begins a transaction.
    pub(crate) kind: u64,
    pub(crate) begins_transaction: bool,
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
    spot: (Way, Tenant, Ticket),
    since: Instant,
    is_abandoned: bool,
}

impl Runtime {
    /// `groups` gives those that the command names, and is called only if some lane is full. An error means that nothing has been sent.
    pub(crate) async fn enter_gate(
        &self,
        entrant: Entrant,
        limit: TimeLimit,
        groups: impl FnOnce() -> Groups,
    ) -> Result<Place, Cause> {
        let (gate, now) = (&self.local().gate, self.now().instant);
        let mut named = Groups::new();
        let way = match entrant.rerun {
            Some(_) if self.any_troubled() => Way::Any,
            Some(rerun) => gate.borrow_mut().way_for_rerun(rerun.hotspot, now),
            None if gate.borrow().is_open() => Way::Any,
            None => {
                named = groups();
                self.way_for(&entrant, &named)
            }
        };
        let is_free_to_begin = entrant.begins_transaction && entrant.rerun.is_none() && !gate.borrow().is_limited(way);
        let way =
            is_free_to_begin.then(|| gate.borrow_mut().way_for_new_kind(entrant.kind, now)).flatten().unwrap_or(way);
        if let Some(place) = gate.borrow_mut().try_enter(way, entrant.kind, now) {
            return Ok(place);
        }
        rarely(|| async {
            self.process().gates.held.increment();
            let place = self.stand_in_line(&entrant, way, now, limit.clone()).await?;
            // A group that it may use can have filled while it waited, as happens in a rush.
            let later = self.way_for(&entrant, &named);
            if entrant.rerun.is_some() || gate.borrow().is_limited(way) || !gate.borrow().is_limited(later) {
                return Ok(place);
            }
            drop(place);
            self.stand_in_line(&entrant, later, now, limit).await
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
        let (gate, board) = (&self.local().gate, &self.process().gates);
        let (admit, admitted) = oneshot::channel();
        let waiter = Waiter { tenant: entrant.tenant, kind: entrant.kind, since, admit };
        let ticket = gate.borrow_mut().line.join(way, entrant.rerun.map(|rerun| rerun.age), waiter);
        let mut standing = Standing {
            worker: self,
            spot: (way, entrant.tenant, ticket),
            since: self.now().instant,
            is_abandoned: true,
        };
        let admitted = pin!(async { admitted.await.expect("a waiter is taken out of line only to be admitted") });
        let outcome = limit
            .apply(pin!(async {
                let Some(Rerun { age, .. }) = entrant.rerun else {
                    return Ok(self.until(since + WAIT_MAX, admitted).await);
                };
                board.reruns_held.increment();
                // It waits on account of a busy document, whose holder may need this command's connection.
                let turn = pin!(self.as_lock_wait(LockWait::Transaction { age }, admitted));
                Ok(Some(self.until(since + RERUN_WAIT_MAX, turn).await.flatten().unwrap_or_default()))
            }))
            .await;
        let bottleneck = || gate.borrow().bottleneck(way);
        let place = outcome.map_err(|late| {
            Cause::new(late.code, format!("{} while it waited for {}, which is overloaded", late.message, bottleneck()))
        })?;
        standing.is_abandoned = false;
        place.ok_or_else(|| {
            board.refused.increment();
            Cause::new(Code::IngressRequestRateLimitExceeded, format!("{} is overloaded", bottleneck()))
        })
    }
}

impl Drop for Standing<'_> {
    fn drop(&mut self) {
        let (board, waited) = (&self.worker.process().gates, self.worker.now().instant - self.since);
        let (way, tenant, ticket) = self.spot;
        self.worker.local().gate.borrow_mut().line.leave(way, tenant, ticket);
        board.waited_micros.add(waited.as_micros() as u64);
        board.dropped.add(self.is_abandoned.into());
    }
}
