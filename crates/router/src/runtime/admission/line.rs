//! The order in which waiting commands are admitted: reruns first, and then tenants in turn, each in its order of arrival.
//!
//! Invariant: a command is passed over only while its own lane has no room, or for a tenant that was served less recently than its own,
//! or for one of a rare kind, which takes no place of its lane's.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use hashlink::LinkedHashMap;
use rustc_hash::FxHashMap;
use waybill_protocol::{Instant, Timestamp};

use super::gate::Way;
use super::place::Place;
use crate::runtime::Tenant;

/// A queue's wait is judged by so many of its tenants.
const TENANTS_LOOKED_AT: usize = 8;
/// A kind is rare while the line is at least this many times as long as its part of it.
const RARE: usize = 16;

#[derive(Default)]
pub(super) struct Line {
    /// None of these is empty.
    queues: BTreeMap<Way, Queue>,
    /// Only tenants with someone waiting are here.
    tenants: FxHashMap<Tenant, Share>,
    /// Only kinds with someone waiting are here. The one that has gone longest without `pop_rare` comes first.
    kinds: LinkedHashMap<u64, Kind>,
    len: usize,
    /// It counts arrivals and admissions.
    clock: u64,
}

/// Those that need one lane.
#[derive(Default)]
struct Queue {
    /// The tenant whose turn is next comes first. None has an empty map.
    tenants: LinkedHashMap<Tenant, BTreeMap<Ticket, Waiter>>,
    len: usize,
}

/// One kind's waiters, with the reruns last.
type Kind = BTreeMap<Ticket, (Way, Tenant)>;

struct Share {
    waiting: usize,
    /// When it last had a command admitted, or began to wait.
    served_at: u64,
}

/// A rerun's age, if it is one, and when it arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(Option<Timestamp>, u64);

pub(super) struct Waiter {
    pub(super) tenant: Tenant,
    pub(super) kind: u64,
    pub(super) since: Instant,
    pub(super) admit: oneshot::Sender<Place>,
}

impl Line {
    pub(super) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(super) fn has_waiter_for(&self, way: Way) -> bool {
        self.queues.contains_key(&way)
    }

    pub(super) fn has_waiter_of(&self, kind: u64) -> bool {
        self.kinds.contains_key(&kind)
    }

    /// Gives each way that is waited for, and by how many.
    pub(super) fn ways(&self) -> impl Iterator<Item = (Way, usize)> {
        self.queues.iter().map(|(&way, queue)| (way, queue.len))
    }

    /// Gives when the oldest of the next few to be admitted arrived.
    pub(super) fn waited_for_since(&self, way: Way) -> Option<Instant> {
        let next = self.queues.get(&way)?.tenants.values().take(TENANTS_LOOKED_AT);
        next.filter_map(|waiters| Some(waiters.values().next()?.since)).min()
    }

    /// A rerun gives its transaction's `age`.
    pub(super) fn join(&mut self, way: Way, age: Option<Timestamp>, waiter: Waiter) -> Ticket {
        self.clock += 1;
        self.tenants.entry(waiter.tenant).or_insert(Share { waiting: 0, served_at: self.clock }).waiting += 1;
        let (queue, ticket) = (self.queues.entry(way).or_default(), Ticket(age, self.clock));
        (queue.len, self.len) = (queue.len + 1, self.len + 1);
        // `entry` would send the kind or the tenant to the back.
        match self.kinds.get_mut(&waiter.kind) {
            Some(kind) => _ = kind.insert(ticket, (way, waiter.tenant)),
            None => _ = self.kinds.insert(waiter.kind, Kind::from([(ticket, (way, waiter.tenant))])),
        }
        match queue.tenants.get_mut(&waiter.tenant) {
            Some(waiters) => _ = waiters.insert(ticket, waiter),
            None => _ = queue.tenants.insert(waiter.tenant, BTreeMap::from([(ticket, waiter)])),
        }
        ticket
    }

    /// Takes out the first whose way `has_room`.
    pub(super) fn pop(&mut self, has_room: impl Fn(Way) -> bool) -> Option<(Way, Waiter)> {
        let heads = self.queues.iter().filter(|(way, _)| has_room(**way)).filter_map(|(&way, queue)| {
            let (&tenant, waiters) = queue.tenants.front()?;
            Some((way, tenant, *waiters.keys().next()?))
        });
        let (way, tenant, ticket) =
            heads.min_by_key(|(_, tenant, ticket)| (ticket.0.is_none(), self.tenants[tenant].served_at, *ticket))?;
        self.clock += 1;
        self.tenants.get_mut(&tenant)?.served_at = self.clock;
        self.queues.get_mut(&way)?.tenants.to_back(&tenant);
        Some((way, self.leave(way, tenant, ticket)?))
    }

    /// Takes out the oldest of a rare kind, whatever its way, unless that is a rerun. Such kinds take turns.
    pub(super) fn pop_rare(&mut self) -> Option<Waiter> {
        let rare = self.kinds.iter().filter(|(_, waiters)| RARE * waiters.len() <= self.len);
        let (kind, (&ticket, &(way, tenant))) = rare
            .filter_map(|(&kind, waiters)| Some((kind, waiters.first_key_value()?)))
            .find(|(_, (Ticket(age, _), _))| age.is_none())?;
        self.kinds.to_back(&kind);
        self.leave(way, tenant, ticket)
    }

    /// Does nothing if it has been taken out already.
    pub(super) fn leave(&mut self, way: Way, tenant: Tenant, ticket: Ticket) -> Option<Waiter> {
        const COUNTED: &str = "each waiter is counted";
        let queue = self.queues.get_mut(&way)?;
        let waiters = queue.tenants.get_mut(&tenant)?;
        let waiter = waiters.remove(&ticket)?;
        if waiters.is_empty() {
            queue.tenants.remove(&tenant);
        }
        if is_last(&mut queue.len) {
            self.queues.remove(&way);
        }
        let kind = self.kinds.get_mut(&waiter.kind).expect(COUNTED);
        kind.remove(&ticket).expect(COUNTED);
        if kind.is_empty() {
            self.kinds.remove(&waiter.kind);
        }
        self.len -= 1;
        if is_last(&mut self.tenants.get_mut(&tenant).expect(COUNTED).waiting) {
            self.tenants.remove(&tenant);
        }
        Some(waiter)
    }
}

/// Takes one off the count, and says whether none is left.
fn is_last(count: &mut usize) -> bool {
    *count -= 1;
    *count == 0
}

#[cfg(test)]
mod tests {
    use waybill_protocol::GroupId;

    use super::*;

    /// A waiter is known by its kind.
    fn join(line: &mut Line, way: Way, tenant: u64, age: Option<u32>, kind: u64) -> Ticket {
        let waiter =
            Waiter { tenant: Tenant::user(tenant), kind, since: Instant::default(), admit: oneshot::channel().0 };
        line.join(way, age.map(|age| Timestamp::new(age, 0)), waiter)
    }

    fn drain(line: &mut Line, has_room: impl Fn(Way) -> bool) -> Vec<u64> {
        std::iter::from_fn(|| line.pop(&has_room)).map(|(_, waiter)| waiter.kind).collect()
    }

    #[test]
    fn tenants_take_turns_however_long_one_has_been_waiting() {
        let mut line = Line::default();
        (0..6).for_each(|kind| _ = join(&mut line, Way::Any, 1, None, kind));
        (0..2).for_each(|_| _ = line.pop(|_| true));
        (10..13).for_each(|kind| _ = join(&mut line, Way::Any, 2, None, kind));
        assert_eq!(drain(&mut line, |_| true), [2, 10, 3, 11, 4, 12, 5]);
        assert!(line.is_empty() && line.tenants.is_empty() && line.kinds.is_empty());
    }

    #[test]
    fn tenants_with_one_command_at_a_time_do_not_starve_one_with_many_however_those_are_spread() {
        let mut line = Line::default();
        (0..100).for_each(|kind| _ = join(&mut line, Way::Group(GroupId(kind as u32 % 5)), 0, None, kind));
        (1..=3).for_each(|tenant| _ = join(&mut line, Way::Any, tenant, None, 1000 + tenant));
        let mut of_the_busy = Vec::new();
        for _ in 0..40 {
            match line.pop(|_| true).unwrap().1.kind {
                kind @ 1000.. => _ = join(&mut line, Way::Any, kind - 1000, None, kind),
                kind => of_the_busy.push(kind),
            }
        }
        assert_eq!(of_the_busy, Vec::from_iter(0..10));
    }

    #[test]
    fn rare_kinds_take_turns_at_the_reserve_and_reruns_get_none_of_it() {
        let mut line = Line::default();
        (0..100).for_each(|_| _ = join(&mut line, Way::Any, 1, None, 0));
        [1, 1, 1, 2, 2].into_iter().for_each(|kind| _ = join(&mut line, Way::Any, 1, None, kind));
        join(&mut line, Way::Any, 1, Some(9), 3);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| line.pop_rare()).map(|it| it.kind)), [1, 2, 1, 2, 1]);
        assert_eq!((drain(&mut line, |_| true).len(), line.len), (101, 0));
    }

    #[test]
    fn reruns_go_first_and_a_full_lane_holds_up_no_other() {
        let (mut line, full) = (Line::default(), Way::Group(GroupId(0)));
        let rerun = Way::Hotspot(super::super::Hotspot { group: GroupId(1), document: 7 });
        join(&mut line, full, 1, None, 0);
        join(&mut line, Way::Any, 1, None, 1);
        let cancelled = join(&mut line, Way::Any, 1, None, 2);
        join(&mut line, Way::Group(GroupId(1)), 1, None, 3);
        join(&mut line, rerun, 1, Some(9), 4);
        join(&mut line, rerun, 1, Some(8), 5);
        line.leave(Way::Any, Tenant::user(1), cancelled);
        assert_eq!(drain(&mut line, |way| way != full), [5, 4, 1, 3]);
        assert_eq!(drain(&mut line, |_| true), [0]);
    }
}
