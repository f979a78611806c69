//! Installing a collection's definition.

use std::sync::Arc;

use bytes::Bytes;
use waybill_document::KeyPattern;
use waybill_protocol::{
    AbortReason, Collection, CollectionId, CollectionRef, EntryCopy, Install, NameHash, Occupancy, Placement, Probe,
    Rule, Survivors, Timestamp,
};
use waybill_storage::{Mutation, Store, StoreError, Table};

use crate::data::collections::{Build, CollectionState, IndexState};
use crate::data::documents::DocumentScan;
use crate::data::global::index_shard;
use crate::env::halt::Result;
use crate::log::keys::{self, collection_prefix, index_prefix, prefix_end};
use crate::shard::Shard;
use crate::txn::replaced::admits_more_matches;

/// A collection with more deleted documents than this awaiting removal is not searched further, and counts as in use.
const DELETED_EXAMINED_MAX: usize = 100_000;
/// Bounds one request. Any more wait for the next.
const DROPS_AT_ONCE_MAX: usize = 1000;

impl Shard {
    pub(crate) fn install(&mut self, store: &dyn Store, install: &Install) -> Result<Placement> {
        let placement = self.install_definition(store, install)?;
        let id = install.collection.id;
        if let Some(copy) = install.copy.as_ref().filter(|_| self.collections.live(id).is_some()) {
            let kept = self.overlay.view(store).record::<EntryCopy>(&keys::copy(id))?;
            let rank = |copy: &EntryCopy| (copy.version, copy.revision, copy.restored_batches, copy.known_in);
            if kept.is_none_or(|kept| rank(&kept) < rank(copy)) {
                self.overlay.put_record(keys::copy(id), copy);
            }
        }
        Ok(placement)
    }

    /// A group that has given a collection away may not have heard of its drop, so several can have one name.
    /// So can one that the catalog has forgotten, whose revision may be the highest.
    pub(crate) fn fetch_copy(
        &self,
        store: &dyn Store,
        name: NameHash,
        known: Option<CollectionRef>,
    ) -> Result<Option<EntryCopy>> {
        let mut copies = Vec::<EntryCopy>::new();
        for held in self.collections.all_live().filter(|held| held.name == name) {
            if known.is_some_and(|known| known.id == held.id() && known.version >= held.definition.version) {
                continue;
            }
            copies.extend(self.overlay.view(store).record(&keys::copy(held.id()))?);
        }
        let term = copies.iter().map(|copy| copy.known_in).max().unwrap_or_default();
        Ok(copies.into_iter().filter(|copy| !term.was_vouched_since(copy.known_in)).max_by_key(|copy| copy.revision))
    }

    fn install_definition(&mut self, store: &dyn Store, install: &Install) -> Result<Placement> {
        let id = install.collection.id;
        self.timeline.observe(install.floor);
        if self.collections.known(id).is_none() && !install.collection.dropped {
            // Nor may a successor date the first write beneath a snapshot that found no such collection.
            self.timeline.cover(&mut self.overlay, self.now, install.floor);
        }
        if self.collections.was_dropped(id) {
            return Ok(self.placement(Collection { dropped: true, ..install.collection.clone() }));
        }
        if let Some(held) = self.collections.known(id)
            && held.definition.version >= install.collection.version
            // A donor may be a version ahead of the entry that was dropped.
            && !install.collection.dropped
        {
            return Ok(self.placement(held.definition.clone()));
        }
        let is_renamed = |held: &Arc<CollectionState>| held.definition.namespace != install.collection.namespace;
        if install.collection.dropped || self.collections.known(id).is_some_and(is_renamed) {
            self.await_pins(id)?;
            self.await_leases(id)?;
            self.end_locks_in(id);
        }
        let collection = match &install.unless_empty {
            None => install.collection.clone(),
            Some(fallback) if !self.is_empty(store, id)? => fallback.clone(),
            Some(_) => {
                self.await_pins(id)?;
                Collection { placed_at: self.tick(), ..install.collection.clone() }
            }
        };
        if self.collections.known(id).is_some_and(|held| admits_more_matches(held, &collection)) {
            self.await_leases(id)?;
            self.end_locks_in(id);
        }
        self.redefine(collection.clone())?;
        Ok(self.placement(collection))
    }

    pub(crate) fn probe(&mut self, store: &dyn Store, probe: &Probe) -> Result<Occupancy> {
        let CollectionRef { id, version } = probe.collection;
        self.timeline.read_at(&mut self.overlay, self.now, probe.time);
        if self.collections.live(id).is_some_and(|held| held.definition.is_suspended()) {
            self.await_whole_commits(id, Timestamp::MAX)?;
        }
        let is_redefined = self.collections.live(id).is_some_and(|held| held.definition.version > version);
        if !is_redefined && self.is_written_only_after(id, probe.time) {
            return Ok(Occupancy::UsedLater);
        } else if is_redefined || self.has_been_written(id) {
            return Ok(Occupancy::Used);
        }
        self.await_whole_commits(id, Timestamp::MAX)?;
        if self.collections.was_dropped(id) {
            return Ok(Occupancy::Dropped);
        } else if self.moves.closed {
            return Ok(Occupancy::Closed);
        } else if !probe.evicts {
            return Ok(Occupancy::Unused);
        }
        let collection = Collection { version: version + 1, dropped: true, ..Collection::blank(id) };
        self.install(store, &Install { floor: probe.time, ..Install::of(collection) })?;
        Ok(Occupancy::Dropped)
    }

    /// A group that had given all its ranges away was not told of the drop, and still has the definition.
    pub(crate) fn drop_all_but(&mut self, survivors: &Survivors) -> Result<()> {
        let gone = self.collections.all_live().filter(|held| survivors.rules_out(held.id())).take(DROPS_AT_ONCE_MAX);
        for definition in gone.map(|held| held.definition.clone()).collect::<Vec<_>>() {
            self.redefine(Collection { dropped: true, ..definition })?;
        }
        self.collections.condense_dropped(&mut self.overlay, survivors);
        Ok(())
    }

    pub(crate) fn placement(&self, collection: Collection) -> Placement {
        Placement { collection, sessions_complete_from: self.marks.sessions_complete_from }
    }

    pub(crate) fn redefine(&mut self, mut definition: Collection) -> Result<()> {
        let id = definition.id;
        self.timeline.observe(definition.placed_at);
        if definition.dropped {
            definition.indexes.clear();
            definition.global_indexes.clear();
        }
        let held = self.collections.known(id).cloned();
        let held_index = |index| held.as_ref().and_then(|held| held.index(index));
        let held_global = |generation| held.as_ref().and_then(|held| held.global_index(generation));
        let gains_index = definition.indexes.iter().any(|index| held_index(index.id).is_none())
            || Rule::AbortForNewGeneration.holds()
                && definition.global_indexes.iter().any(|global| held_global(global.generation).is_none());
        let build = match held {
            Some(_) => Build::Running {
                since: self.tick(),
                next: Bytes::copy_from_slice(&collection_prefix(id)),
                takeovers: 0,
            },
            None => Build::Ready(Timestamp::ZERO),
        };
        let unbuilt = IndexState { multikey: false, build };
        let states = definition.indexes.iter().map(|index| held_index(index.id).map_or(&unbuilt, |held| &held.state));
        let states = states.cloned().collect();
        let mut state = CollectionState::new(definition, states, &self.collections.filters)?;
        self.end_moves(&state);
        state.orphan_ranges = self.collections.known(id).map(|held| held.orphan_ranges.clone()).unwrap_or_default();

        let is_altered = held.as_ref().is_some_and(|held| {
            held.definition.namespace != state.definition.namespace
                || held.definition.options != state.definition.options
                || held.required_key().map(KeyPattern::as_document) != state.required_key().map(KeyPattern::as_document)
        });
        if state.definition.dropped || gains_index || is_altered {
            // Their edits were planned against the old name, validator, shard key and indexes.
            for attempt in self.open.writing_to(id) {
                self.abort_open(attempt, AbortReason::CollectionAltered);
            }
        }
        if state.definition.dropped {
            self.index_uses.forget(id);
            let time = self.tick();
            self.timeline.note_write(time);
            self.collections.lingering.insert(&mut self.overlay, id, time);
        }
        for index in held.iter().flat_map(|held| &held.indexes).filter(|index| state.index(index.id).is_none()) {
            let start = index_prefix(id, index.id);
            self.overlay.log(Mutation::DeleteRange { table: Table::Indexes, start: &start, end: &prefix_end(&start) });
        }
        for global in held.iter().flat_map(|held| &held.definition.global_indexes) {
            if state.global_index_stored_as(global.stored_as).is_none() {
                index_shard::remove(&mut self.overlay, id, global.stored_as);
            }
        }
        self.collections.save(&mut self.overlay, state);
        self.overlay.count_operation();
        let builds = self.collections.unbuilt_indexes().filter(|(collection, _)| *collection == id);
        builds.for_each(|build| self.builds.insert(build));
        Ok(())
    }

    fn is_empty(&self, store: &dyn Store, id: CollectionId) -> Result<bool, StoreError> {
        if !self.open.writing_to(id).is_empty() || self.prepared.edits_in(id).next().is_some() {
            return Ok(false);
        }
        let prefix = collection_prefix(id);
        let mut scan =
            DocumentScan::new(self.overlay.view(store), prefix.to_vec(), prefix_end(&prefix), false, Timestamp::MAX);
        for _ in 0..DELETED_EXAMINED_MAX {
            match scan.next()? {
                None => return Ok(true),
                Some((_, version)) if version.body.is_some() => break,
                Some(_) => {}
            }
        }
        Ok(false)
    }
}
