//! Turns at reading the groups, for streams that are behind the tail. So a primary's work follows routers, however many streams lag.
//!
//! Tenants take turns, and so do each one's streams: this is start-time fair queueing.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::Instant;

use super::Changes;
use crate::runtime::{Tenant, lock};

const AT_ONCE: usize = 8;
/// No thread can wake another's tasks, so a waiter looks again after this long for each `AT_ONCE` that are ahead of it.
const LOOK_PERIOD: Duration = Duration::from_millis(1);
const COUNTED_AHEAD_MAX: usize = 50 * AT_ONCE;

#[derive(Default)]
pub(super) struct FairQueue {
    taken: usize,
    waiting: BTreeSet<Ticket>,
    /// The highest that has had its turn.
    rank_served: u64,
    /// Each tenant's latest, if that is higher.
    ranks_given: FxHashMap<Option<Tenant>, u64>,
    last_serial: u64,
}

/// A place in the queue. A stream keeps it while its client is away, or one with a short wait would never reach the front.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    rank: u64,
    serial: u64,
}

/// Ends when it is dropped.
pub(crate) struct Turn(Arc<Mutex<FairQueue>>);

struct Waiting<'a>(&'a Mutex<FairQueue>, Ticket);

impl Ticket {
    pub(crate) fn at_front(self) -> Self {
        Self { rank: 0, ..self }
    }
}

impl FairQueue {
    /// Or else how many are ahead.
    fn take(&mut self, ticket: Ticket) -> Result<(), usize> {
        let ahead = self.taken + self.waiting.range(..ticket).take(COUNTED_AHEAD_MAX).count();
        if ahead >= AT_ONCE {
            self.waiting.insert(ticket);
            return Err(ahead);
        }
        self.taken += 1;
        if ticket.rank > self.rank_served {
            self.rank_served = ticket.rank;
            self.ranks_given.retain(|_, given| *given > ticket.rank);
        }
        Ok(())
    }
}

impl Changes {
    pub(crate) fn queue_for_turn(&self, tenant: Option<Tenant>) -> Ticket {
        let fair_queue = &mut *lock(&self.process().fair_queue);
        let rank = fair_queue.ranks_given.entry(tenant).or_insert(fair_queue.rank_served);
        (*rank, fair_queue.last_serial) = (*rank + 1, fair_queue.last_serial + 1);
        Ticket { rank: *rank, serial: fair_queue.last_serial }
    }

    pub(crate) async fn await_turn_to_read(&self, ticket: Ticket, until: Instant) -> Option<Turn> {
        let fair_queue = &self.process().fair_queue;
        let _waiting = Waiting(fair_queue, ticket);
        loop {
            let Err(ahead) = lock(fair_queue).take(ticket) else { return Some(Turn(fair_queue.clone())) };
            let left = until - self.now().instant;
            if left.is_zero() {
                return None;
            }
            self.sleep(left.min(LOOK_PERIOD * (ahead / AT_ONCE) as u32)).await;
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        lock(&self.0).taken -= 1;
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(self.0).waiting.remove(&self.1);
    }
}
