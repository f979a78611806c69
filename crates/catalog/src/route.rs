//! A collection's entry, parsed once, for finding the groups that a document or a filter belongs to.

use std::sync::OnceLock;

use bson::{RawBsonRef, RawDocument};
use smallvec::{SmallVec, smallvec};
use waybill_document::{
    Collation, Filter, FilterCache, IndexSpec, KeyPattern, KeyRange, Result, Validator, WorkMeter, field,
    timeless_clauses, trusted,
};
use waybill_protocol::{CollectionRef, GlobalIndex, GroupId, KeySpan, LocationHintKey, Posting, SessionId, Timestamp};

use crate::fields::malformed;
use crate::layout::place_of;
use crate::lookup::{LookupFields, index_shard};
use crate::{Binding, CollectionEntry, Generation, Phase, SpanningIndex};

/// A filter is searched once for each path of each unique index, which no budget counts.
const NAMING_FILTER_BYTES_MAX: usize = 4 << 10;

pub type Groups = SmallVec<[GroupId; 6]>;

#[derive(Debug)]
pub struct Route {
    entry: CollectionEntry,
    shard_key: Option<KeyPattern>,
    /// Those that the shard key has refined, latest first.
    earlier_keys: Vec<KeyPattern>,
    /// The key that it is being refined to.
    coming_key: Option<KeyPattern>,
    starts: Vec<Vec<u8>>,
    groups: Vec<GroupId>,
    lookup_fields: LookupFields,
    binding: Binding,
    filters: FilterCache,
    constraints: OnceLock<Option<Constraints>>,
    global_indexes: Vec<GlobalRoute>,
    spanning_indexes: Vec<SpanningIndex>,
}

/// One generation of a global index, with its index parsed.
#[derive(Debug)]
pub struct GlobalRoute {
    pub definition: GlobalIndex,
    pub phase: Phase,
    pub spec: IndexSpec,
}

/// What a group checks each new version of a document against.
#[derive(Debug)]
pub struct Constraints {
    pub indexes: Vec<IndexSpec>,
    pub has_cheap_indexes: bool,
    pub validator: Option<Validator>,
}

impl Route {
    /// What a router may spend, without a break, on working out index keys that their group will work out anyway.
    pub const FORESIGHT_WORK_MAX: usize = 30_000_000;

    pub fn new(entry: CollectionEntry) -> Result<Self> {
        Self::sharing(entry, FilterCache::default())
    }

    /// For a route that will be kept.
    pub fn sharing(entry: CollectionEntry, filters: FilterCache) -> Result<Self> {
        let shard_key = entry.layout.pattern()?;
        let starts = shard_key.as_ref().map(|key| entry.layout.starts(key)).transpose()?.unwrap_or_default();
        let lookup_fields = shard_key.as_ref().map(|key| LookupFields::new(&entry, key)).unwrap_or_default();
        let parsed = |Generation { definition, phase, .. }: &Generation| {
            let spec = entry.spec_of(definition.index).ok_or_else(|| malformed("generations"))?;
            Ok(GlobalRoute { definition: definition.clone(), phase: *phase, spec: IndexSpec::stored(&spec, &filters)? })
        };
        let global_indexes = entry.generations.iter().map(parsed).collect::<Result<_>>()?;
        let whole_key = shard_key.as_ref().filter(|_| !entry.is_abridged);
        let spanning_indexes = whole_key.map(|key| entry.spanning_indexes(key, &filters)).transpose()?;
        let coming = entry.coming_shard_key.as_ref().filter(|_| entry.is_being_refined());
        Ok(Self {
            earlier_keys: entry.layout.earlier_keys()?,
            coming_key: coming.map(|it| KeyPattern::parse(trusted(&it.key))).transpose()?,
            spanning_indexes: spanning_indexes.unwrap_or_default(),
            lookup_fields,
            binding: Binding::new(&entry)?,
            global_indexes,
            groups: entry.layout.groups(),
            entry,
            shard_key,
            starts,
            filters,
            constraints: OnceLock::new(),
        })
    }

    pub fn entry(&self) -> &CollectionEntry {
        &self.entry
    }

    /// For a request to this group.
    pub fn reference(&self, group: GroupId) -> CollectionRef {
        CollectionRef { id: self.entry.id, version: self.entry.moves.handovers.version_in(group, self.entry.version) }
    }

    pub fn shard_key(&self) -> Option<&KeyPattern> {
        self.shard_key.as_ref()
    }

    /// The key whose change takes a document out of its place. During a refinement that is the longer one already.
    pub fn fixed_key(&self) -> Option<&KeyPattern> {
        self.coming_key.as_ref().or(self.shard_key.as_ref())
    }

    /// The keys that the shard key has refined, latest first.
    pub fn earlier_keys(&self) -> &[KeyPattern] {
        &self.earlier_keys
    }

    /// The shard key as it was before any refinement.
    pub fn first_key(&self) -> Option<&KeyPattern> {
        self.earlier_keys.last().or(self.shard_key.as_ref())
    }

    /// Whether no step of a refinement lies between the two.
    pub fn is_keyed_like(&self, other: &Route) -> bool {
        (self.earlier_keys.len(), &self.coming_key) == (other.earlier_keys.len(), &other.coming_key)
    }

    pub fn groups(&self) -> &[GroupId] {
        &self.groups
    }

    /// Absent while the collection is being sharded, or its key refined.
    pub fn constraints(&self) -> Option<&Constraints> {
        let parse = || {
            let indexes =
                self.entry.indexes.iter().map(|index| IndexSpec::stored(&index.enforced_spec(), &self.filters).ok());
            let validator = Validator::stored(&self.entry.options, &self.filters).ok()?;
            let has_cheap_indexes = self.entry.has_cheap_indexes();
            Some(Constraints { indexes: indexes.collect::<Option<_>>()?, has_cheap_indexes, validator })
        };
        self.constraints.get_or_init(parse).as_ref().filter(|_| self.entry.coming_shard_key.is_none())
    }

    pub fn binding(&self) -> &Binding {
        &self.binding
    }

    pub fn lookup_fields(&self) -> &LookupFields {
        &self.lookup_fields
    }

    pub fn global_indexes(&self) -> &[GlobalRoute] {
        &self.global_indexes
    }

    pub fn spanning_indexes(&self) -> &[SpanningIndex] {
        &self.spanning_indexes
    }

    /// All that a new document needs, but in spanning indexes. There are none for an index that cannot hold it, which its group will say.
    /// Some are left out once `meter` has passed `FORESIGHT_WORK_MAX`. A group asks for whatever is missing.
    pub fn postings(&self, document: &RawDocument, meter: &WorkMeter) -> impl Iterator<Item = Posting> {
        let postings = move |it: &GlobalRoute| it.definition.postings(&it.spec, self.shard_key()?, document).ok();
        self.global_indexes
            .iter()
            .filter(|it| self.spanning_index(it.definition.index).is_none())
            .take_while(|_| meter.read() < Self::FORESIGHT_WORK_MAX)
            .filter_map(postings)
            .flatten()
    }

    /// The group that remembers this key's location hint.
    pub fn index_shard_of(&self, key: LocationHintKey) -> GroupId {
        index_shard(key, &self.groups)
    }

    /// Whether every key has the same owner in both, so that a request planned by one is right for the other.
    pub fn places_like(&self, other: &Route) -> bool {
        let placement = |entry: &CollectionEntry| (entry.id, entry.placed_at, entry.moved_at());
        // A group that has closed gives up its place with no move.
        placement(&self.entry) == placement(&other.entry) && self.groups == other.groups && self.is_keyed_like(other)
    }

    /// For a new document, which must have a valid key.
    pub fn owner(&self, document: &RawDocument) -> Result<GroupId> {
        let place = match &self.shard_key {
            Some(key) => place_of(&self.starts, &key.shard_key(document)?),
            None => 0,
        };
        Ok(self.entry.layout.ranges[place].group)
    }

    /// As `Target::only` has it. Absent if the collection is not sharded.
    pub fn key_of_stored(&self, document: &RawDocument) -> Option<Vec<u8>> {
        self.shard_key.as_ref().map(|key| key.placing_key(document))
    }

    /// As its groups judge it. A stored version may be from before the key was refined, and have no valid one.
    pub fn owner_of_stored(&self, document: &RawDocument) -> GroupId {
        self.owner_of_key(&self.key_of_stored(document).unwrap_or_default())
    }

    /// For a key as `KeyPattern::shard_key` encodes it.
    pub fn owner_of_key(&self, key: &[u8]) -> GroupId {
        self.entry.layout.ranges[place_of(&self.starts, key)].group
    }

    pub fn owner_of_key_at(&self, key: &[u8], time: Timestamp) -> GroupId {
        let moved = self.entry.moves.past.iter().find(|moved| moved.time > time && moved.keys.contains(key));
        moved.map_or_else(|| self.owner_of_key(key), |moved| moved.from)
    }

    /// As `owners`, with the groups that may have held a match at an earlier time. Each shows only what it then owned.
    pub fn targets_at(&self, filter: &RawDocument, time: Timestamp) -> Result<Groups> {
        if time >= self.entry.moved_at() {
            return self.owners(filter);
        }
        let ranges = self.shard_key.as_ref().map(|key| Filter::parse(filter).map(|it| key.ranges(&it))).transpose()?;
        let mut targets = match self.groups[..] {
            [group] => smallvec![group],
            _ => self.owners_of_keys(ranges.as_deref().unwrap_or_default()),
        };
        for moved in self.entry.moves.past.iter().filter(|moved| moved.time > time) {
            let is_asked = |ranges: &Vec<KeyRange>| ranges.iter().any(|it| moved.keys.overlaps(&it.start, &it.end));
            if let (true, Err(place)) = (ranges.as_ref().is_none_or(is_asked), targets.binary_search(&moved.from)) {
                targets.insert(place, moved.from);
            }
        }
        Ok(targets)
    }

    /// The groups that may hold a match, in order; at least one.
    pub fn targets(&self, filter: &RawDocument) -> Result<Groups> {
        Ok(self.or_first_group(self.owners(filter)?))
    }

    /// As `targets`, but none if no key can match and there are several groups, any of which could say so.
    pub fn owners(&self, filter: &RawDocument) -> Result<Groups> {
        match self.groups[..] {
            [group] => Ok(smallvec![group]),
            _ => Ok(self.owners_of_matches(&Filter::parse(filter)?)),
        }
    }

    /// One span with every shard key that can match.
    pub fn keys_around(&self, filter: &RawDocument) -> KeySpan {
        let ranges = self.shard_key.as_ref().and_then(|key| Some(key.ranges(&Filter::parse(filter).ok()?)));
        let around = ranges
            .into_iter()
            .flatten()
            .reduce(|all, next| KeyRange { start: all.start.min(next.start), end: all.end.max(next.end) });
        around.map_or_else(KeySpan::default, |keys| KeySpan { start: keys.start.into(), end: Some(keys.end.into()) })
    }

    pub fn targets_of(&self, filter: &Filter) -> Groups {
        self.or_first_group(self.owners_of_matches(filter))
    }

    fn or_first_group(&self, owners: Groups) -> Groups {
        if owners.is_empty() { smallvec![self.groups[0]] } else { owners }
    }

    /// None if no shard key can match, or there is no shard key.
    fn owners_of_matches(&self, filter: &Filter) -> Groups {
        self.owners_of_keys(&self.shard_key.as_ref().map(|key| key.ranges(filter)).unwrap_or_default())
    }

    fn owners_of_keys(&self, ranges: &[KeyRange]) -> Groups {
        let mut owners = Groups::new();
        for keys in ranges {
            let first = place_of(&self.starts, &keys.start);
            let more = self.starts[first + 1..].iter().take_while(|start| **start < keys.end).count();
            for range in &self.entry.layout.ranges[first..=first + more] {
                if let Err(place) = owners.binary_search(&range.group) {
                    owners.insert(place, range.group);
                }
            }
        }
        owners
    }

    /// The owner of the one key that can match, if the filter gives the whole shard key. Unlike a filter that merely has
    /// one target today, such a filter has one target however the ranges are split and moved, and so has every copy of it.
    pub fn pinned_owner(&self, filter: &RawDocument) -> Result<Option<GroupId>> {
        let Some(key) = &self.shard_key else { return Ok(Some(self.groups[0])) };
        Ok(self.owner_if_pinned(key, &Filter::parse(&timeless_clauses(filter)?)?))
    }

    fn owner_if_pinned(&self, key: &KeyPattern, filter: &Filter) -> Option<GroupId> {
        let owners = is_pinned(key, filter).then(|| self.owners_of_matches(filter))?;
        if let [group] = owners[..] { Some(group) } else { None }
    }

    /// Whether no second document could ever match: the filter gives the whole shard key, and a whole `_id` or a whole
    /// key of an index that is unique over every document. It errs towards no.
    pub fn names_one_document(&self, filter: &RawDocument) -> bool {
        let indexes = || self.constraints().into_iter().flat_map(|it| it.indexes.iter().zip(&self.entry.indexes));
        let is_built = |id| !self.entry.building().contains(&id);
        let is_named = || {
            gives_value(filter, "_id")
                || filter.as_bytes().len() <= NAMING_FILTER_BYTES_MAX
                    && indexes().any(|(spec, index)| {
                        is_naming(spec)
                            && spec.pattern().paths().all(|path| gives_value(filter, path))
                            && is_built(index.id)
                    })
        };
        self.shard_key.iter().flat_map(KeyPattern::paths).all(|path| gives_value(filter, path)) && is_named()
    }

    /// Whether a filter that names one document by this route does so by a later one.
    pub fn names_like(&self, later: &Route) -> bool {
        let is_kept = |id| later.entry.indexes.iter().any(|index| index.id == id);
        self.shard_key.is_some() == later.shard_key.is_some()
            && self.entry.indexes.iter().all(|index| is_kept(index.id))
    }

    /// Where every copy of a write with this filter looks for its receipt: in a group that may hold a match. It is the
    /// owner of a key that the filter and the session alone decide, since receipts go wherever a key goes.
    pub fn receipt_home(&self, filter: &RawDocument, session: SessionId) -> Result<GroupId> {
        let Some(key) = &self.shard_key else { return Ok(self.groups[0]) };
        let filter = Filter::parse(&timeless_clauses(filter)?)?;
        // Such a write may also be sent there directly, and then leaves its receipt there.
        if let Some(owner) = self.owner_if_pinned(key, &filter) {
            return Ok(owner);
        }
        // A copy from before a refinement went by the key of its time: directly, if the filter gave all of that.
        let mut pinned = self.earlier_keys.iter().filter(|it| is_pinned(it, &filter) && !it.ranges(&filter).is_empty());
        let ranges = pinned.next().or(self.first_key()).unwrap_or(key).ranges(&filter);
        Ok(match ranges.is_empty() || ranges == [KeyRange::full()] {
            true => self.receipt_group(session),
            false => self.owner_of_key(&pick(&ranges, session).start),
        })
    }

    /// Whether no copy of a write with this filter can match any key.
    pub fn excludes_every_key(&self, filter: &RawDocument) -> Result<bool> {
        let Some(key) = self.first_key() else { return Ok(false) };
        Ok(key.ranges(&Filter::parse(&timeless_clauses(filter)?)?).is_empty())
    }

    /// Where a session's retryable writes leave their receipts, when they could be in any group.
    pub fn receipt_group(&self, session: SessionId) -> GroupId {
        *pick(&self.entry.layout.receipt_groups, session)
    }
}

fn is_pinned(key: &KeyPattern, filter: &Filter) -> bool {
    key.paths().all(|path| filter.equality(path).is_some())
}

fn pick<T>(choices: &[T], session: SessionId) -> &T {
    &choices[(u128::from_be_bytes(session.0) % choices.len() as u128) as usize]
}

/// Two paths into one array can match different elements, and the index has no key for that pair of values.
fn is_naming(index: &IndexSpec) -> bool {
    let roots = || index.pattern().paths().map(|path| path.split('.').next());
    let has_own_roots = || roots().enumerate().all(|(place, root)| roots().take(place).all(|other| other != root));
    index.is_unique() && !index.is_sparse() && index.partial_filter().is_none() && has_own_roots()
}

/// Null and arrays are left out, since each is equal to several keys. So may a string be, under a collation.
fn gives_value(filter: &RawDocument, path: &str) -> bool {
    let value = match field(filter, path) {
        Some(RawBsonRef::Document(operators))
            if operators.iter().flatten().next().is_some_and(|(name, _)| name.as_str().starts_with('$')) =>
        {
            field(operators, "$eq")
        }
        value => value,
    };
    use RawBsonRef::{Array, Document, JavaScriptCodeWithScope, Null, RegularExpression, String, Symbol, Undefined};
    value.is_some_and(|value| match value {
        Array(_) | Null | RegularExpression(_) | Undefined => false,
        String(_) | Symbol(_) | Document(_) | JavaScriptCodeWithScope(_) => {
            Collation::of_filter(filter).is_none_or(Collation::is_simple)
        }
        _ => true,
    })
}
