//! Replacing what a group holds of one collection.

use waybill_protocol::Timestamp;
use waybill_storage::{Mutation, Table};

use crate::base::keys::{self, index_prefix, prefix_end};
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::global::index_shard;
use crate::data::orphan_ranges::{Inbound, OrphanRanges, Sweep};
use crate::data::walk::remove_listing;
use crate::env::Env;
use crate::log::Log;

impl Data {
    /// Removes the entries of the indexes that it no longer has.
    pub(crate) fn replace_collection(&mut self, env: &Env, log: &mut Log, state: CollectionState) {
        let (id, held) = (state.id(), self.collections.known(state.id()).cloned());
        if state.definition.dropped {
            self.index_uses.forget(id);
            let time = log.tick(env);
            log.note_write(time);
            self.collections.lingering.insert(log, id, time);
        }
        for index in held.iter().flat_map(|held| &held.indexes).filter(|index| state.index(index.id).is_none()) {
            let start = index_prefix(id, index.id);
            log.append(Mutation::DeleteRange { table: Table::Indexes, start: &start, end: &prefix_end(&start) });
        }
        for global in held.iter().flat_map(|held| &held.definition.global_indexes) {
            if state.global_index_stored_as(global.stored_as).is_none() {
                index_shard::remove(log, id, global.stored_as);
            }
        }
        if state.has_spanning_index {
            // The fences of a range that has arrived, or of a group that was lost, are not here.
            self.fences.raise_all(log.clock());
        }
        self.collections.save(log, state);
        log.count_operation();
    }

    /// Accounts for the ranges that the collection's next definition says have arrived, or never will.
    pub(crate) fn settle_orphan_ranges(&mut self, env: &Env, log: &mut Log, next: &CollectionState) {
        let (listed_key, next) = (next.listed_key(), &next.definition);
        let has_ended = |id| next.dropped || next.ownership.begun.has_ended(id);
        let moved_at = next.ownership.moved_at();
        if moved_at != Timestamp::ZERO {
            // The donor served reads up to that time.
            log.observe(moved_at);
            log.cover(env, moved_at);
        }
        let Some(held) = self.collections.known(next.id).cloned() else { return };
        if held.listed_key().is_some_and(|key| next.dropped || Some(key) != listed_key) {
            remove_listing(log, next.id);
        }
        if next.dropped {
            self.sizes.forget(log, next.id);
            self.recounts.forget(next.id);
            if held.orphan_ranges != OrphanRanges::default() {
                log.append(Mutation::Delete { table: Table::Records, key: &keys::orphan_ranges(next.id) });
            }
        } else if !held.orphan_ranges.is_tidy() {
            let group = Some(env.group());
            self.change_orphan_ranges(env, log, next.id, |orphan_ranges| {
                for Inbound { keys, .. } in orphan_ranges.inbound.extract_if(.., |inbound| has_ended(inbound.id)) {
                    if next.ownership.owner(&keys.start, Timestamp::MAX) != group {
                        orphan_ranges.sweeps.push(Sweep::new(&held, keys));
                    }
                }
                orphan_ranges.tidy_since = orphan_ranges.tidy_since.max(moved_at);
            });
        }
        if !next.dropped && held.is_refined_by(next) {
            self.change_orphan_ranges(env, log, next.id, |orphan_ranges| orphan_ranges.list_afresh(next.id));
        }
    }
}
