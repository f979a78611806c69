//! The collections that this group holds, and how far each of their indexes is built.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{
    Candidate, Cap, Code, Contents, Error, FilterCache, IndexKeys, IndexSpec, KeyPattern, Validator, WorkMeter, field,
    trusted,
};
use waybill_protocol::{
    Collection, CollectionId, CollectionRef, Failure, GlobalIndex, GroupId, IndexId, NameFilter, NameHash,
    READ_ONLY_OPTION, RESTORING_OPTION, SessionId, Survivors, Timestamp,
};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::{Result, damaged, decode_row, fail};
use crate::base::keys;
use crate::data::dropped::Dropped;
use crate::data::lingering::Lingering;
use crate::data::orphan_ranges::OrphanRanges;
use crate::env::activity::Named;
use crate::env::budget::STEP_WORK_MAX;
use crate::log::Log;
use crate::log::overlay::EntryNumber;

/// For one slice of reading definitions: a thousand or two ordinary ones.
const SLICE_BYTES: usize = 256 << 10;

pub(crate) type CollectionsById = BTreeMap<CollectionId, Arc<CollectionState>>;

pub(crate) struct Collections {
    group: GroupId,
    /// Shared, so that a request can hold one while it changes the rest of the shard.
    by_id: Arc<CollectionsById>,
    dropped: Dropped,
    pub(crate) filters: FilterCache,
    pub(crate) lingering: Lingering,
}

#[derive(Clone)]
pub(crate) struct CollectionState {
    pub(crate) definition: Collection,
    pub(crate) name: NameHash,
    pub(crate) shard_key: Option<Arc<KeyPattern>>,
    coming_shard_key: Option<Arc<KeyPattern>>,
    pub(crate) indexes: Vec<Index>,
    pub(crate) has_spanning_index: bool,
    pub(crate) orphan_ranges: OrphanRanges,
    pub(crate) cap: Option<Cap>,
    is_restoring: bool,
    is_read_only: bool,
    validator: Option<Arc<Validator>>,
    /// The entry with the latest change that a plan or an answer could rest on. Whoever is routed here waits for it.
    pub(crate) written_in: EntryNumber,
    /// Rises with any change that a search could notice, and so not with each step of a migration.
    pub(crate) revision: u64,
}

#[derive(Clone)]
pub(crate) struct Index {
    pub(crate) id: IndexId,
    pub(crate) spec: Arc<IndexSpec>,
    pub(crate) spans_groups: bool,
    pub(crate) state: IndexState,
    /// As in `Candidate`.
    pub(crate) contents: Option<Arc<Contents>>,
    /// `collMod` may have made it unique, so a snapshot from before this may have duplicates. It is not stored.
    pub(crate) unique_since: Timestamp,
    /// When a definition last did what `CollectionState::promotes` says.
    pub(crate) promoted_at: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IndexState {
    /// Some document has had an array on an indexed path, which loosens the bounds that a plan may use.
    pub(crate) multikey: bool,
    pub(crate) build: Build,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Build {
    /// Writes have kept the index since `since`; documents from the key `next` on may predate that.
    Running {
        since: Timestamp,
        next: Bytes,
        /// How many new primaries have started on the step from `next`, and not been heard to finish it.
        takeovers: u8,
    },
    /// It serves reads at this time or later. Versions replaced before then have no entries.
    Ready(Timestamp),
    Failed(Error),
}

impl Build {
    pub(crate) fn from_start(collection: CollectionId, since: Timestamp) -> Self {
        Self::Running { since, next: Bytes::copy_from_slice(&keys::collection_prefix(collection)), takeovers: 0 }
    }
}

impl Index {
    pub(crate) fn candidate(&self) -> Candidate<'_> {
        Candidate { spec: &self.spec, multikey: self.state.multikey, contents: self.contents.as_deref() }
    }

    /// Whether plans already reckon with such keys.
    pub(crate) fn allows_for(&self, keys: &IndexKeys) -> bool {
        (self.state.multikey || !keys.multikey)
            && self.contents.as_ref().is_none_or(|known| keys.contents.as_ref().is_some_and(|new| known.includes(new)))
    }

    pub(crate) fn is_ready_at(&self, time: Timestamp) -> bool {
        self.ready_as_of(time).is_some()
    }
}

impl CollectionState {
    pub(crate) fn new(definition: Collection, states: Vec<IndexState>, filters: &FilterCache) -> Result<Self, Error> {
        let parse = |key: &Option<Bytes>| key.as_ref().map(|key| KeyPattern::parse(trusted(key))).transpose();
        let (shard_key, coming_shard_key) = (parse(&definition.shard_key)?, parse(&definition.coming_shard_key)?);
        let index = |(index, state): (&waybill_protocol::Index, IndexState)| {
            let spec = Arc::new(IndexSpec::stored(&index.spec, filters)?);
            Ok(Index {
                id: index.id,
                spans_groups: shard_key.as_ref().is_some_and(|key| spec.spans_groups(key)),
                spec,
                state,
                contents: None,
                unique_since: Timestamp::MAX,
                promoted_at: Timestamp::ZERO,
            })
        };
        let indexes: Vec<_> = definition.indexes.iter().zip(states).map(index).collect::<Result<_, Error>>()?;
        let validator = Validator::stored(&definition.options, filters)?.map(Arc::new);
        Ok(Self {
            cap: Cap::of_options(trusted(&definition.options))?,
            is_restoring: field(trusted(&definition.options), RESTORING_OPTION).is_some(),
            is_read_only: field(trusted(&definition.options), READ_ONLY_OPTION.as_str()).is_some(),
            name: NameHash::of(&definition.namespace),
            definition,
            shard_key: shard_key.map(Arc::new),
            coming_shard_key: coming_shard_key.map(Arc::new),
            has_spanning_index: indexes.iter().any(|index| index.spans_groups),
            indexes,
            validator,
            orphan_ranges: OrphanRanges::default(),
            written_in: EntryNumber::NONE,
            revision: 0,
        })
    }

    /// From the row of its definition, and the others that belong to that.
    pub(crate) fn load(store: &dyn Store, row: &[u8], filters: &FilterCache) -> Result<Self, StoreError> {
        let definition: Collection = decode_row(row)?;
        let state_of = |index: &waybill_protocol::Index| {
            let row = store.get(Table::Records, &keys::index_state(definition.id, index.id))?;
            decode_row(&row.ok_or_else(|| damaged(format_args!("the state of index {:?}", index.id)))?)
        };
        let states = definition.indexes.iter().map(state_of).collect::<Result<_, _>>()?;
        let mut state = Self::new(definition, states, filters).map_err(damaged)?;
        for index in &mut state.indexes {
            let row = store.get(Table::Records, &keys::index_contents(state.definition.id, index.id))?;
            index.contents = row.as_deref().map(decode_row).transpose()?.map(Arc::new);
            if index.may_be_promoted()
                && let Some(row) = store.get(Table::Records, &keys::index_promotion(state.definition.id, index.id))?
            {
                index.promoted_at = decode_row(&row)?;
            }
        }
        if let Some(orphan_ranges) = store.get(Table::Records, &keys::orphan_ranges(state.id()))? {
            state.orphan_ranges = decode_row(&orphan_ranges)?;
        }
        Ok(state)
    }

    pub(crate) fn is_restoring(&self) -> bool {
        self.is_restoring
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    pub(crate) fn id(&self) -> CollectionId {
        self.definition.id
    }

    /// The shard key that a document must have a valid value for, in order to be written.
    pub(crate) fn required_key(&self) -> Option<&KeyPattern> {
        self.coming_shard_key.as_deref().or(self.shard_key.as_deref())
    }

    /// The key that its listing is by. A refinement changes that only as it takes effect.
    pub(crate) fn listed_key(&self) -> Option<&KeyPattern> {
        self.shard_key.as_deref().or(self.coming_shard_key.as_deref())
    }

    pub(crate) fn index(&self, id: IndexId) -> Option<&Index> {
        self.indexes.iter().find(|index| index.id == id)
    }

    pub(crate) fn global_index(&self, generation: IndexId) -> Option<&GlobalIndex> {
        self.definition.global_indexes.iter().find(|global| global.generation == generation)
    }

    pub(crate) fn global_index_stored_as(&self, id: IndexId) -> Option<&GlobalIndex> {
        self.definition.global_indexes.iter().find(|global| global.stored_as == id)
    }

    pub(crate) fn validator_for(&self, is_bypassed: bool) -> Option<&Validator> {
        self.validator.as_deref().filter(|validator| validator.binds(is_bypassed))
    }

    pub(crate) fn validator(&self) -> Option<&Arc<Validator>> {
        self.validator.as_ref()
    }

    /// Compiles the partial indexes' filters, and the validator if it is wanted. Each may take a whole budget, so this
    /// gives up once `meter` shows a step's work. The caller must then give way, and ask again.
    pub(crate) fn compile(&self, with_validator: bool, meter: &WorkMeter) -> bool {
        let validator = self.validator.iter().filter(|_| with_validator).map(|it| it.kept_filter());
        let filters = self.indexes.iter().filter_map(|index| index.spec.kept_filter()).chain(validator);
        // From the start each time, since the cache may have let one go to make room for another.
        while let Some(filter) = filters.clone().find(|filter| !filter.is_ready()) {
            if meter.read() >= STEP_WORK_MAX {
                return false;
            }
            // A failure is kept too, for whoever needs the filter.
            filter.compiled().ok();
        }
        true
    }

    pub(crate) fn has_compiled_indexes(&self) -> bool {
        self.indexes.iter().filter_map(|index| index.spec.kept_filter()).all(|filter| filter.is_ready())
    }

    pub(crate) fn maintained_indexes(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| !matches!(index.state.build, Build::Failed(_)))
    }
}

/// The definitions that a new primary has read so far.
///
/// Clients choose how many there are, so they are read a slice at a time. A primary that fell silent for all of it
/// would be deposed, and so would each of its successors. Their filters are not compiled.
pub struct Definitions {
    filters: FilterCache,
    by_id: BTreeMap<CollectionId, Arc<CollectionState>>,
    /// The key of the first that is unread, if any is.
    next: Option<Vec<u8>>,
}

impl Default for Definitions {
    fn default() -> Self {
        Self { filters: FilterCache::default(), by_id: BTreeMap::new(), next: Some(keys::COLLECTIONS[0].to_vec()) }
    }
}

impl Definitions {
    pub fn are_complete(&self) -> bool {
        self.next.is_none()
    }

    pub fn read_more(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        let Some(start) = self.next.take() else { return Ok(()) };
        let end = keys::COLLECTIONS[1];
        let mut rows =
            store.scan(Scan { table: Table::Records, start: &start, end, reverse: false, one_document: false });
        let (meter, mut bytes) = (WorkMeter::start(), 0);
        while rows.advance()? {
            if bytes >= SLICE_BYTES || meter.read() >= STEP_WORK_MAX {
                self.next = Some(rows.key().to_vec());
                break;
            }
            bytes += rows.value().len();
            let state = CollectionState::load(store, rows.value(), &self.filters)?;
            self.by_id.insert(state.id(), Arc::new(state));
        }
        Ok(())
    }
}

impl Collections {
    pub(crate) fn load(
        store: &dyn Store,
        group: GroupId,
        clock: Timestamp,
        mut definitions: Definitions,
    ) -> Result<Self, StoreError> {
        while !definitions.are_complete() {
            definitions.read_more(store)?;
        }
        let Definitions { mut by_id, filters, .. } = definitions;
        by_id.values_mut().flat_map(|it| &mut Arc::make_mut(it).indexes).for_each(|index| index.unique_since = clock);
        Ok(Self {
            group,
            by_id: by_id.into(),
            filters,
            dropped: Dropped::load(store)?,
            lingering: Lingering::load(store)?,
        })
    }

    /// As they are now, for another thread.
    pub(crate) fn shared(&self) -> Arc<CollectionsById> {
        self.by_id.clone()
    }

    pub(crate) fn was_dropped(&self, id: CollectionId) -> bool {
        self.dropped.contains(id) || self.known(id).is_some_and(|state| state.definition.dropped)
    }

    pub(crate) fn was_ever_held(&self, id: CollectionId) -> bool {
        self.known(id).is_some() || self.dropped.contains(id)
    }

    /// Of all that are held or were dropped.
    pub(crate) fn last_id(&self) -> CollectionId {
        self.by_id.keys().last().copied().unwrap_or_default().max(self.dropped.last_id())
    }

    /// Earlier releases kept the definitions of dropped collections too, and a store may still have those.
    pub(crate) fn known(&self, id: CollectionId) -> Option<&Arc<CollectionState>> {
        self.by_id.get(&id)
    }

    pub(crate) fn live(&self, id: CollectionId) -> Option<&Arc<CollectionState>> {
        self.known(id).filter(|state| !state.definition.dropped)
    }

    pub(crate) fn all_live(&self) -> impl Iterator<Item = &Arc<CollectionState>> {
        self.live_from(CollectionId(0))
    }

    pub(crate) fn live_from(&self, first: CollectionId) -> impl Iterator<Item = &Arc<CollectionState>> {
        self.by_id.range(first..).map(|(_, state)| state).filter(|state| !state.definition.dropped)
    }

    /// The name that a session used for this version of a collection. Another version may have had any, as may a
    /// missing collection.
    pub(crate) fn names_in(&self, collection: CollectionRef, session: SessionId) -> NameFilter {
        let held = self.known(collection.id).filter(|held| held.id() != CollectionId::NOTHING);
        let held = held.filter(|held| held.definition.version_in(self.group) == collection.version);
        held.map_or(NameFilter::ALL, |held| NameFilter::of(session, held.name))
    }

    /// As `names_in`, for a collection that the session holds locks in, and so has not been renamed under it.
    pub(crate) fn names_held(&self, id: CollectionId, session: SessionId) -> NameFilter {
        let held = self.known(id).filter(|held| !held.definition.is_suspended());
        held.map_or(NameFilter::ALL, |held| NameFilter::of(session, held.name))
    }

    /// Whether it is live, or has been dropped but its documents are still here.
    pub(crate) fn has_documents(&self, id: CollectionId) -> bool {
        self.live(id).is_some() || self.lingering.contains(id)
    }

    /// The collection as `Yield::Stored` reads it: with no index, no shard key and no history, so nothing is hidden.
    pub(crate) fn as_stored(&self, id: CollectionId) -> Result<Arc<CollectionState>, Error> {
        if self.was_dropped(id) && !self.has_documents(id) {
            let message = "the collection was dropped after this snapshot was taken, and its documents are gone";
            return Err(Error::new(Code::SnapshotUnavailable, message));
        }
        let definition = Collection::blank(id);
        CollectionState::new(definition, Vec::new(), &self.filters).map(Arc::new)
    }

    /// As `agreed`, for a request that uses its documents.
    pub(crate) fn routed(&self, log: &Log, wanted: CollectionRef) -> Result<Arc<CollectionState>, Failure> {
        let held = self.agreed(log, wanted)?;
        if held.is_restoring {
            let message = format!(
                "{} is being restored, and cannot be used until `waybill restore` has finished",
                held.definition.namespace
            );
            return Err(Failure::Error(Error::new(Code::ConflictingOperationInProgress, message)));
        }
        Ok(held)
    }

    /// The collection that a request names, if its router and this group agree on the version.
    pub(crate) fn agreed(&self, log: &Log, wanted: CollectionRef) -> Result<Arc<CollectionState>, Failure> {
        match self.known(wanted.id) {
            Some(held) if held.definition.dropped || held.definition.version_in(self.group) > wanted.version => {
                Err(Failure::StaleRouting)
            }
            Some(held) if held.definition.version_in(self.group) == wanted.version => {
                log.note_seen(held.written_in);
                Ok(held.clone())
            }
            None if self.dropped.contains(wanted.id) => Err(Failure::StaleRouting),
            _ => Err(Failure::UnknownCollection),
        }
    }

    pub(crate) fn save(&mut self, log: &mut Log, mut state: CollectionState) {
        let (id, held) = (state.id(), Arc::make_mut(&mut self.by_id).remove(&state.id()));
        for gone in held.iter().flat_map(|held| &held.indexes).filter(|index| state.index(index.id).is_none()) {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::index_state(id, gone.id) });
            save_contents(log, id, gone.id, None);
            if gone.promoted_at > Timestamp::ZERO {
                log.delete_record(keys::index_promotion(id, gone.id));
            }
        }
        if state.definition.dropped {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::collection(id) });
            log.delete_record(keys::copy(id));
            return self.dropped.insert(log, id);
        }
        for new in state.indexes.iter().filter(|index| held.as_ref().is_none_or(|it| it.index(index.id).is_none())) {
            log.append_record(&keys::index_state(id, new.id), &new.state);
            save_contents(log, id, new.id, new.contents.as_deref());
        }
        for index in state.indexes.iter().filter(|index| index.promoted_at > Timestamp::ZERO) {
            log.append_record(&keys::index_promotion(id, index.id), &index.promoted_at);
        }
        log.append_record(&keys::collection(id), &state.definition);
        (state.revision, state.written_in) = (held.map_or(0, |held| held.revision + 1), log.latest());
        Arc::make_mut(&mut self.by_id).insert(id, Arc::new(state));
    }

    pub(crate) fn condense_dropped(&mut self, log: &mut Log, survivors: &Survivors) {
        self.dropped.condense(log, survivors);
    }

    /// A row of its own, since it changes with every step of a migration.
    pub(crate) fn save_orphan_ranges(&mut self, log: &mut Log, id: CollectionId, orphan_ranges: OrphanRanges) {
        log.append_record(&keys::orphan_ranges(id), &orphan_ranges);
        if let Some(state) = Arc::make_mut(&mut self.by_id).get_mut(&id).map(Arc::make_mut) {
            if !orphan_ranges.is_a_step_from(&state.orphan_ranges) {
                (state.revision, state.written_in) = (state.revision + 1, log.latest());
            }
            state.orphan_ranges = orphan_ranges;
        }
    }

    /// Each state has a row of its own, since one write may change them all, and a definition may take megabytes.
    pub(crate) fn change_index(
        &mut self,
        log: &mut Log,
        collection: CollectionId,
        index: IndexId,
        change: impl FnOnce(&mut IndexState),
    ) {
        let state = Arc::make_mut(Arc::make_mut(&mut self.by_id).get_mut(&collection).expect("the caller found it"));
        let changed = &mut state.indexes.iter_mut().find(|held| held.id == index).expect("the caller found it").state;
        change(changed);
        log.append_record(&keys::index_state(collection, index), changed);
        state.revision += 1;
        // No plan uses an index until its build has ended, so replies need not wait for the steps before.
        if !matches!(changed.build, Build::Running { .. }) {
            state.written_in = log.latest();
        }
    }

    /// `index` may be an earlier copy.
    pub(crate) fn note_keys(&mut self, log: &mut Log, collection: CollectionId, index: &Index, keys: &IndexKeys) {
        let is_current =
            || self.known(collection).and_then(|held| held.index(index.id)).is_none_or(|it| it.allows_for(keys));
        if index.allows_for(keys) || is_current() {
            return;
        }
        let held = Arc::make_mut(Arc::make_mut(&mut self.by_id).get_mut(&collection).expect("it was just found"));
        let contents = &mut held.indexes.iter_mut().find(|it| it.id == index.id).expect("it was just found").contents;
        match (&mut *contents, &keys.contents) {
            (Some(known), Some(new)) => Arc::make_mut(known).widen(new),
            _ => *contents = None,
        }
        save_contents(log, collection, index.id, contents.as_deref());
        self.change_index(log, collection, index.id, |state| state.multikey |= keys.multikey);
    }

    pub(crate) fn unbuilt_indexes(&self) -> impl Iterator<Item = (CollectionId, IndexId)> {
        self.by_id.iter().flat_map(|(&collection, state)| {
            let unbuilt = state.indexes.iter().filter(|index| matches!(index.state.build, Build::Running { .. }));
            unbuilt.map(move |index| (collection, index.id))
        })
    }
}

fn save_contents(log: &mut Log, collection: CollectionId, index: IndexId, contents: Option<&Contents>) {
    let key = &keys::index_contents(collection, index);
    match contents {
        Some(contents) => log.append_record(key, contents),
        None => log.append(Mutation::Delete { table: Table::Records, key }),
    }
}

impl CollectionState {
    /// Fails if a build has. Writes do not keep such an index, so it would not be unique here, whatever the catalog
    /// says of it.
    pub(crate) fn has_built_indexes(&self) -> Result<bool> {
        if let Some(index) = self.indexes.iter().find(|index| matches!(index.state.build, Build::Failed(_))) {
            let name = index.spec.name();
            let message = format!("the recipient could not build the index {name}: drop it, and make it again");
            return Err(fail(Code::IndexBuildAborted, message));
        }
        Ok(!self.is_building())
    }

    pub(crate) fn is_building(&self) -> bool {
        self.indexes.iter().any(|index| matches!(index.state.build, Build::Running { .. }))
    }
}

impl Named for CollectionState {
    fn namespace(&self) -> &str {
        &self.definition.namespace
    }
}
