//! The order in which transactions get places under the bound. Tenants take turns. A tenant's reruns go first, oldest first, and then
//! its *flows* take turns, so that a crowd of one kind, or for one full group, does not hold up the others.
//!
//! Invariant: a tenant is passed over only while it has no room.

use std::collections::{BTreeMap, BTreeSet};

use hashlink::LinkedHashMap;
use waybill_protocol::{GroupId, Instant, Timestamp};

use crate::runtime::Tenant;

#[derive(Default)]
pub(super) struct BoundLine {
    /// By their numbers, which rise as they arrive.
    candidates: BTreeMap<u64, Candidate>,
    /// The tenant whose turn is next comes first. None has an empty queue.
    tenants: LinkedHashMap<Tenant, Queue>,
}

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub(super) tenant: Tenant,
    pub(super) flow: Flow,
    /// Only a rerun has one.
    pub(super) age: Option<Timestamp>,
    pub(super) thread: u64,
    pub(super) since: Instant,
}

/// A kind of command, and the full group that it is expected to use.
pub(super) type Flow = (u64, Option<GroupId>);

#[derive(Default)]
struct Queue {
    reruns: BTreeSet<(Timestamp, u64)>,
    /// The flow whose turn is next comes first. None is empty.
    flows: LinkedHashMap<Flow, BTreeSet<u64>>,
}

impl BoundLine {
    pub(super) fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.candidates.len()
    }

    pub(super) fn waited_for_since(&self) -> Option<Instant> {
        self.candidates.values().next().map(|candidate| candidate.since)
    }

    pub(super) fn join(&mut self, number: u64, candidate: Candidate) {
        let queue = keeping_its_turn(&mut self.tenants, candidate.tenant);
        match candidate.age {
            Some(age) => queue.reruns.insert((age, number)),
            None => keeping_its_turn(&mut queue.flows, candidate.flow).insert(number),
        };
        self.candidates.insert(number, candidate);
    }

    pub(super) fn pop(&mut self, has_room: impl Fn(Tenant) -> bool) -> Option<(u64, Candidate)> {
        let tenant = *self.tenants.keys().find(|&&tenant| has_room(tenant))?;
        let queue = self.tenants.to_back(&tenant)?;
        let number = match queue.reruns.first() {
            Some(&(_, number)) => number,
            None => {
                let flow = *queue.flows.front()?.0;
                *queue.flows.to_back(&flow)?.first()?
            }
        };
        Some((number, self.leave(number)?))
    }

    /// Does nothing if it has been taken out already.
    pub(super) fn leave(&mut self, number: u64) -> Option<Candidate> {
        const QUEUED: &str = "each candidate is in its tenant's queue";
        let candidate = self.candidates.remove(&number)?;
        let queue = self.tenants.get_mut(&candidate.tenant).expect(QUEUED);
        if let Some(age) = candidate.age {
            queue.reruns.remove(&(age, number));
        } else {
            let flow = queue.flows.get_mut(&candidate.flow).expect(QUEUED);
            flow.remove(&number);
            if flow.is_empty() {
                queue.flows.remove(&candidate.flow);
            }
        }
        if queue.reruns.is_empty() && queue.flows.is_empty() {
            self.tenants.remove(&candidate.tenant);
        }
        Some(candidate)
    }
}

/// `entry` would send the key to the back.
fn keeping_its_turn<K: Copy + Eq + std::hash::Hash, V: Default>(map: &mut LinkedHashMap<K, V>, key: K) -> &mut V {
    if !map.contains_key(&key) {
        map.insert(key, V::default());
    }
    map.get_mut(&key).expect("it has just been inserted")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_take_turns_and_each_sends_its_oldest_reruns_and_then_each_flow_in_turn() {
        let mut line = BoundLine::default();
        let arrivals = [(1, 0, None), (1, 0, None), (1, 7, None), (1, 0, Some(9)), (1, 0, Some(5)), (2, 0, None)];
        for (number, (tenant, kind, age)) in (0..).zip(arrivals) {
            let (tenant, age) = (Tenant::user(tenant), age.map(|age| Timestamp::new(age, 0)));
            line.join(number, Candidate { tenant, flow: (kind, None), age, thread: 0, since: Instant::default() });
        }
        assert!(line.pop(|_| false).is_none());
        let order = Vec::from_iter(std::iter::from_fn(|| line.pop(|_| true)).map(|(number, _)| number));
        assert_eq!(order, [4, 5, 3, 0, 2, 1]);
        assert!(line.is_empty() && line.tenants.is_empty());
    }
}
