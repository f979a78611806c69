//! Ranges that a group gave away, and has forgotten giving away since an operator vouched for an old disk.
//!
//! Invariant: whichever way a definition takes keys from a group, their documents are hidden and swept from then on.
//! They may be the last copies, so the store is set aside first.
//!
//! A group that has forgotten the shard key has no listing by it either. So its sweep goes through every document, and lists them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::{Collection, CollectionId, KeySpan, Term, Timestamp};

use crate::base::wait::Wait;
use crate::data::Data;
use crate::data::orphan_ranges::Sweep;
use crate::data::walk::Walk;
use crate::env::Env;
use crate::log::Log;

const SWEEP_PAUSE: Duration = Duration::from_millis(5);

impl Data {
    /// For the keys that the group has, and that `next` gives to others without its having handed them over.
    pub(crate) fn forgotten_departures(&self, env: &Env, next: &Collection) -> Vec<Sweep> {
        let may_have_forgotten =
            env.term().was_vouched_since(Term(0)) && !next.dropped && self.has_been_written(next.id);
        let Some(held) = self.collections.live(next.id).filter(|_| may_have_forgotten) else { return Vec::new() };
        let owns = |by: &Collection, key: &Bytes| by.ownership.owner(key, Timestamp::MAX) == Some(env.group());
        // Those that `settle_orphan_ranges` takes to have arrived, by their first key.
        let inbound = held.orphan_ranges.inbound.iter();
        let arrived = inbound.filter(|it| next.ownership.begun.has_ended(it.id) && owns(next, &it.keys.start));
        let starts = [&held.definition, next].into_iter().flat_map(|it| &it.ownership.starts).map(|(start, _)| start);
        let edges = arrived.clone().flat_map(|it| it.keys.end.iter().chain([&it.keys.start]));
        let has_left = |key: &&Bytes| {
            !owns(next, key) && (owns(&held.definition, key) || arrived.clone().any(|it| it.keys.contains(key)))
        };
        let (mut bounds, mut sweeps) = (BTreeSet::from_iter(starts.chain(edges)).into_iter(), Vec::new());
        let is_listed = held.definition.shard_key == next.shard_key;
        while let Some(start) = bounds.find(has_left) {
            let keys = KeySpan { start: start.clone(), end: bounds.find(|key| !has_left(key)).cloned() };
            sweeps.push(if is_listed { Sweep::new(held, keys) } else { Sweep { keys, rest: Walk::over_all(next.id) } });
        }
        if !is_listed && sweeps.is_empty() {
            sweeps.push(Sweep::only_listing(next.id));
        }
        sweeps
    }

    /// The group may also have forgotten that keys came back, and still have its orphans from before. Those must be gone before
    /// `next` would show them, as they are before any move brings keys back.
    pub(crate) fn await_forgotten_returns(&self, env: &Env, next: &Collection) -> Result<(), Wait> {
        let held = self.collections.live(next.id).filter(|_| env.term().was_vouched_since(Term(0)) && !next.dropped);
        let mut sweeps = held.iter().flat_map(|held| &held.orphan_ranges.sweeps);
        // A sweep that has stopped must not keep the whole group from serving.
        if self.sweeps.contains(next.id) && sweeps.any(|it| next.ownership.includes_among(env.group(), &it.keys)) {
            return Err(Wait::Until(env.now().instant + SWEEP_PAUSE));
        }
        Ok(())
    }

    pub(crate) fn sweep_departures(&mut self, env: &Env, log: &mut Log, id: CollectionId, sweeps: Vec<Sweep>) {
        if !sweeps.is_empty() {
            self.change_orphan_ranges(env, log, id, |orphan_ranges| orphan_ranges.sweeps.extend(sweeps));
        }
    }
}
