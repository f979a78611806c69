//! The requests in flight, indexed so that a node's message costs no more than the requests that it is about.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use waybill_protocol::{Attempt, GroupId, Request, RequestId, RouterMessage, Term};

use super::flight::Flight;

const FIRST: RequestId = RequestId(0);
const LAST: RequestId = RequestId(u64::MAX);
/// A group's list is not worth tidying while it is this short.
const UNTIDY_IDS: usize = 32;

#[derive(Default)]
pub(super) struct Flights {
    /// Boxed, or the table would stay megabytes wide after a backlog, and each request would land on cold memory.
    by_id: FxHashMap<RequestId, Box<Flight>>,
    /// Each list also has requests that have since ended or gone elsewhere, until those outnumber all that are in flight.
    by_group: FxHashMap<GroupId, Vec<RequestId>>,
    reads: usize,
    /// Those of transactions that hold locks elsewhere.
    writes: BTreeSet<(Attempt, RequestId)>,
    /// With the term whose primary said that the request was stopping it.
    suspects: BTreeMap<(GroupId, RequestId), Term>,
    acquitted: BTreeSet<RequestId>,
}

impl Flights {
    pub(super) fn insert(&mut self, id: RequestId, flight: Box<Flight>) {
        let listed = self.by_group.entry(flight.group).or_default();
        if listed.len() >= 2 * self.by_id.len() + UNTIDY_IDS {
            listed.retain(|id| self.by_id.contains_key(id));
        }
        listed.push(id);
        self.reads += usize::from(flight.is_read());
        self.writes.extend(flight.writer().map(|attempt| (attempt, id)));
        let earlier = self.by_id.insert(id, flight);
        assert!(earlier.is_none(), "two requests have the number {id}");
    }

    pub(super) fn remove(&mut self, id: RequestId) -> Option<Box<Flight>> {
        let flight = self.by_id.remove(&id)?;
        self.reads -= usize::from(flight.is_read());
        self.suspects.remove(&(flight.group, id));
        self.acquitted.remove(&id);
        if let Some(attempt) = flight.writer() {
            self.writes.remove(&(attempt, id));
        }
        Some(flight)
    }

    /// The only way to change a flight's group or its request.
    pub(super) fn readdress(&mut self, id: RequestId, group: GroupId, request: Request) {
        if let Some(mut flight) = self.remove(id) {
            (flight.group, flight.message) = (group, RouterMessage::Request { id, request });
            self.insert(id, flight);
        }
    }

    pub(super) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(super) fn are_all_reads(&self) -> bool {
        self.reads == self.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub(super) fn get(&self, id: RequestId) -> Option<&Flight> {
        self.by_id.get(&id).map(Box::as_ref)
    }

    pub(super) fn get_mut(&mut self, id: RequestId) -> Option<&mut Flight> {
        self.by_id.get_mut(&id).map(Box::as_mut)
    }

    /// For the sweep, and not for anything that a message sets off.
    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (&RequestId, &mut Box<Flight>)> {
        self.by_id.iter_mut()
    }

    /// In the order in which they were first sent.
    pub(super) fn unanswered_by(&self, group: GroupId) -> Vec<RequestId> {
        let is_awaited = |id: &RequestId| self.get(*id).is_some_and(|it| it.group == group && it.is_unanswered());
        let mut ids = Vec::from_iter(self.by_group.get(&group).into_iter().flatten().copied().filter(is_awaited));
        // One that was readdressed was listed late.
        ids.sort();
        ids.dedup();
        ids
    }

    pub(super) fn first_write_of(&self, attempt: Attempt) -> Option<RequestId> {
        self.writes.range((attempt, FIRST)..=(attempt, LAST)).next().map(|&(_, id)| id)
    }

    /// A group can name only a request that was sent to it.
    pub(super) fn suspect(&mut self, group: GroupId, id: RequestId, term: Term) {
        if self.get(id).is_some_and(|flight| flight.group == group) {
            self.suspects.entry((group, id)).or_insert(term);
        }
    }

    pub(super) fn acquit(&mut self, group: GroupId, id: RequestId, term: Term) {
        if self.suspects.get(&(group, id)) == Some(&term) {
            self.suspects.remove(&(group, id));
            self.acquitted.insert(id);
        }
    }

    pub(super) fn was_acquitted(&self, id: RequestId) -> bool {
        self.acquitted.contains(&id)
    }

    pub(super) fn suspected_before(&self, group: GroupId, term: Term) -> Vec<RequestId> {
        let suspects = self.suspects.range((group, FIRST)..=(group, LAST));
        suspects.filter(|&(_, &then)| then < term).map(|(&(_, id), _)| id).collect()
    }
}
