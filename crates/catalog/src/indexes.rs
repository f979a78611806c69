//! Changes to a collection's indexes.
//!
//! Invariant: an index that refuses duplicates in a sharded collection either begins with the shard key, or has been unique since
//! its build began; see `spanning`.
//!
//! The indexes that one command adds are one *build*. They are marked built together, or removed together.

use bson::{RawBsonRef, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{
    Cap, Code, Error, Filter, FilterCache, IndexSpec, KeyPattern, Result, WorkMeter, compare, trusted,
};
use waybill_protocol::{Document, IndexId};

use crate::collection::same_pattern;
use crate::fields::{number, shared};
use crate::packing::{packed, unpacked};
use crate::{CollectionEntry, Successor, Withdrawal};

const INDEXES_MAX: usize = 64;
const UNIQUE_REFUSAL: &str = "to refuse duplicates, the index";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexEntry {
    pub id: IndexId,
    pub spec: Document,
    /// Some group may not have built it yet, or may fail to.
    pub building: bool,
    /// The first index of the build that added it.
    pub build: IndexId,
    pub withdrawal: Option<Withdrawal>,
    /// While it is being made unique: the id of its trial. See `conversion`.
    pub conversion: Option<IndexId>,
    /// While it is being built again. See `renewal`.
    pub successor: Option<Successor>,
}

#[derive(Clone, Debug)]
pub enum IndexChoice {
    /// `"*"`: all but `_id_` and those that support the shard key.
    All,
    Names(Vec<String>),
    Key(Document),
}

/// How well an index finds documents by their shard key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Support {
    None,
    /// It begins with the key's fields, but orders or hashes them otherwise.
    SameFields,
    Exact,
}

impl IndexEntry {
    /// One that is built.
    pub(crate) fn new(id: IndexId, spec: Document) -> Self {
        Self { id, spec, building: false, build: id, withdrawal: None, conversion: None, successor: None }
    }

    /// It costs little, since a filter is compiled only if it is used.
    pub fn parsed(&self) -> Result<IndexSpec> {
        IndexSpec::stored(&self.spec, &FilterCache::default())
    }

    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        let mut document =
            rawdoc! { "id": i64::from(self.id.0), "spec": packed(trusted(&self.spec), 3), "building": self.building };
        document.append(cstr!("build"), i64::from(self.build.0));
        self.withdrawal.iter().for_each(|it| document.append(cstr!("withdrawal"), it.to_document()));
        self.successor.iter().for_each(|it| document.append(cstr!("successor"), it.to_document()));
        document
    }

    pub(crate) fn from_value(value: RawBsonRef) -> Option<Self> {
        let document = value.as_document()?;
        Some(Self {
            id: IndexId(number(document, "id").ok()?),
            spec: shared(&unpacked(document.get_document("spec").ok()?)),
            building: document.get_bool("building").ok()?,
            build: IndexId(number(document, "build").ok()?),
            withdrawal: document.get_document("withdrawal").ok().and_then(Withdrawal::from_document),
            conversion: None,
            successor: document.get_document("successor").ok().and_then(Successor::from_document),
        })
    }
}

impl CollectionEntry {
    /// The next entry, if any of the indexes is new, and the ids of all that were asked for.
    pub fn begin_indexes(&self, wanted: &[IndexSpec]) -> Result<(Option<Self>, Vec<IndexId>)> {
        let shard_key = self.layout.pattern()?;
        let mut present = self.specs()?;
        let mut next = self.redefined();
        let (mut ids, build) = (Vec::new(), IndexId(self.last_index.0 + 1));
        let meter = WorkMeter::start();
        let (default, is_capped) = (self.collation()?, Cap::of_options(trusted(&self.options))?.is_some());
        for spec in wanted {
            let spec = spec.inheriting(default);
            let spec = &if is_capped { spec } else { spec.without_position() };
            spec.check_kind()?;
            let is_on_id = same_pattern(spec.pattern(), IndexSpec::primary().pattern());
            let clustered_name = self.clustered_name();
            if spec.is_clustered() && !(is_on_id && clustered_name.is_some()) {
                let message = "The option 'clustered' is only for the index that a collection was created with";
                return Err(Error::new(Code(6243700), message));
            }
            if is_on_id {
                // Passing over it would promise more than `_id` gives under another shard key.
                if spec.is_unique() && !spec.is_clustered()
                    || spec.is_sparse()
                    || spec.is_hidden()
                    || spec.partial_filter().is_some()
                {
                    let message = "The _id index takes no options: 'unique' and others are not valid for it";
                    return Err(Error::new(Code::InvalidIndexSpecificationOption, message));
                }
                if spec.pinned_global() == Some(true) {
                    return Err(global_id_refusal());
                }
                if spec.collation() != default {
                    return Err(Error::new(Code::BadValue, "The _id index must have the collection's collation"));
                }
                continue;
            }
            if clustered_name == Some(spec.name()) {
                let message = format!("The clustered index already has the name {}", spec.name());
                return Err(Error::new(Code::IndexKeySpecsConflict, message));
            }
            if let Some((_, other)) = present.iter().find(|(_, other)| spec.is_text() && other.is_text())
                && !spec.is_equivalent(other)?
            {
                let message = format!("only one text index per collection allowed, found {}", other.name());
                return Err(Error::new(Code::IndexOptionsConflict, message));
            }
            if let Some(id) = self.find_equivalent(spec, &present, &meter)? {
                ids.push(id);
                continue;
            }
            if let Some(key) = shard_key.as_ref().filter(|key| !may_be_sharded_by(spec, key)) {
                return Err(Error::new(Code::CannotCreateIndex, unique_needs_prefix(spec, key)));
            }
            check_room(&present)?;
            let id = IndexId(next.last_index.0 + 1);
            next.last_index = id;
            next.indexes.push(IndexEntry { building: true, build, ..IndexEntry::new(id, shared(&spec.to_document())) });
            present.push((id, spec.clone()));
            ids.push(id);
        }
        Ok(((next.last_index != self.last_index).then_some(next), ids))
    }

    /// As `begin_indexes`, for a collection that has nothing to build them from. Nothing if all of them are built already.
    pub fn with_empty_indexes(&self, wanted: &[IndexSpec]) -> Result<Option<Self>> {
        let (next, ids) = self.begin_indexes(wanted)?;
        let next = next.unwrap_or_else(|| self.revised());
        let lacks_any = next.indexes.iter().any(|index| index.building && ids.contains(&index.id));
        Ok(lacks_any.then(|| Self { revision: next.revision, ..next.finish_indexes(&ids) }))
    }

    /// The index that is shown as `_id_`: see `IndexSpec::collated_id`.
    pub fn id_index(&self) -> IndexId {
        collated_id_index(&self.indexes).map_or(IndexId::PRIMARY, |index| index.id)
    }

    /// All but `id_index`, and the one that a capped or a time series collection has for itself.
    pub fn secondary_indexes(&self) -> &[IndexEntry] {
        secondary_among(&self.indexes, trusted(&self.options))
    }

    pub fn spec_of(&self, id: IndexId) -> Option<Document> {
        match id {
            IndexId::PRIMARY => Some(shared(&IndexSpec::primary().to_document())),
            _ => self.indexes.iter().find(|index| index.id == id).map(|index| index.spec.clone()),
        }
    }

    /// As `listIndexes` shows it.
    pub fn listed_spec_of(&self, id: IndexId) -> Option<Document> {
        let listed = IndexSpec::listed(trusted(&self.spec_of(id)?));
        let Some(clustered) = self.clustered_index().filter(|_| id == self.id_index()) else {
            return Some(shared(&listed));
        };
        let mut clustered = clustered.to_owned();
        listed.get_document("collation").into_iter().for_each(|it| clustered.append(bson::cstr!("collation"), it));
        clustered.append(bson::cstr!("clustered"), true);
        Some(shared(&clustered))
    }

    pub(crate) fn clustered_index(&self) -> Option<&bson::RawDocument> {
        trusted(&self.options).get_document("clusteredIndex").ok()
    }

    fn clustered_name(&self) -> Option<&str> {
        self.clustered_index()?.get_str("name").ok()
    }

    /// Whether a group takes next to no time to compile the filters of all its partial indexes.
    pub fn has_cheap_indexes(&self) -> bool {
        let specs = self.indexes.iter().map(|index| trusted(&index.spec));
        Filter::are_cheap(specs.filter_map(|spec| spec.get_document("partialFilterExpression").ok()))
    }

    pub fn building(&self) -> Vec<IndexId> {
        self.builds().concat()
    }

    /// The indexes of each build that has not ended. A conversion counts as the build of its trial, and a renewal as its successor's.
    pub fn builds(&self) -> Vec<Vec<IndexId>> {
        let trials = self.indexes.iter().filter_map(|index| Some(vec![index.conversion?]));
        let successors = self.indexes.iter().filter_map(|index| Some(vec![index.successor.as_ref()?.id]));
        let builds = self.indexes.chunk_by(|a, b| a.build == b.build).filter(|build| build[0].building);
        trials.chain(successors).chain(builds.map(|build| build.iter().map(|index| index.id).collect())).collect()
    }

    pub fn finish_indexes(&self, built: &[IndexId]) -> Self {
        let is_proven = |index: &IndexEntry| index.conversion.is_some_and(|trial| built.contains(&trial));
        let is_renewed = |index: &IndexEntry| index.successor.as_ref().is_some_and(|it| built.contains(&it.id));
        let changes_rules = self.indexes.iter().any(|index| is_proven(index) || is_renewed(index));
        let mut next = if changes_rules { self.with_new_rules() } else { self.revised() };
        for index in &mut next.indexes {
            index.building &= !built.contains(&index.id);
            if is_proven(index) {
                index.finish_conversion();
            } else if is_renewed(index) {
                index.finish_renewal();
            }
        }
        next
    }

    /// For indexes that some group must build again. Each is a build of its own, so that one which fails takes no other with it.
    pub fn reopen_indexes(&self, unbuilt: &[IndexId]) -> Self {
        let mut next = self.revised();
        for index in next.indexes.iter_mut().filter(|index| !index.building) {
            (index.building, index.build) = (unbuilt.contains(&index.id), index.id);
        }
        next
    }

    /// For an index that was built to take them. Only one that begins with the shard key can stop.
    pub(crate) fn check_may_refuse_duplicates(&self, spec: &IndexSpec) -> Result<()> {
        match self.layout.pattern()?.filter(|key| spec.refuses_duplicates() && !spec.is_confined_by(key)) {
            Some(key) => Err(Error::new(Code::InvalidOptions, unique_needs_prefix(spec, &key))),
            None => Ok(()),
        }
    }

    /// Their generations must be retiring, and their index shards must know it.
    pub fn without_indexes(&self, ids: &[IndexId]) -> Self {
        let mut next = self.with_new_rules();
        next.indexes.retain(|index| !ids.contains(&index.id));
        next.indexes.iter_mut().for_each(|index| _ = index.conversion.take_if(|trial| ids.contains(trial)));
        next.indexes.iter_mut().for_each(|index| _ = index.successor.take_if(|it| ids.contains(&it.id)));
        next.generations.retain(|generation| !ids.contains(&generation.definition.index));
        next
    }

    /// Those that `dropIndexes` means. To drop one that is being built is to stop its whole build.
    pub fn choose_indexes(&self, choice: &IndexChoice) -> Result<Vec<IndexId>> {
        let mut ids = self.find_indexes(choice)?;
        if ids.contains(&IndexId::PRIMARY) {
            return Err(Error::new(Code::InvalidOptions, "cannot drop _id index"));
        }
        ids.extend(self.spares_of(&ids)?);
        for build in self.builds() {
            if build.iter().any(|index| ids.contains(index)) {
                ids.extend(build);
            }
        }
        Ok(ids)
    }

    /// The one that `collMod` means, unless that is the index on `_id`.
    pub fn find_index(&self, choice: &IndexChoice) -> Result<Option<&IndexEntry>> {
        let ids = self.find_indexes(choice)?;
        Ok(self.indexes.iter().find(|index| ids.first() == Some(&index.id)))
    }

    fn find_indexes(&self, choice: &IndexChoice) -> Result<Vec<IndexId>> {
        let specs = self.specs()?;
        Ok(match choice {
            IndexChoice::All => {
                let key = self.layout.pattern()?;
                let kept = self.best_support(|spec| !spec.is_hidden())?.max(Support::SameFields);
                let is_kept = |spec| key.as_ref().is_some_and(|key| support(spec, key) >= kept);
                specs[1..].iter().filter(|(_, spec)| !is_kept(spec)).map(|(id, _)| *id).collect()
            }
            IndexChoice::Names(names) => {
                let named = |name: &String| {
                    let found = specs.iter().find(|(_, spec)| spec.name() == name).map(|(id, _)| *id);
                    found.ok_or_else(|| Error::new(Code::IndexNotFound, format!("index not found with name [{name}]")))
                };
                names.iter().map(named).collect::<Result<Vec<_>>>()?
            }
            IndexChoice::Key(key) => {
                let key = KeyPattern::of_index(trusted(key))?;
                let keyed = specs.iter().filter(|(_, spec)| same_pattern(spec.pattern(), &key));
                let mut ids: Vec<_> = keyed.map(|(id, _)| *id).collect();
                let spares = self.spares_of(&ids)?;
                ids.retain(|id| !spares.contains(id));
                match ids.len() {
                    0 => return Err(Error::new(Code::IndexNotFound, "can't find an index with that key")),
                    1 => ids,
                    _ => return Err(Error::new(Code(181), "several indexes have that key: give one by its name")),
                }
            }
        })
    }

    /// Whether `next` has dropped or hidden the last index that serves the shard key as well as one does now. As in
    /// MongoDB, a hashed key may do without.
    pub fn loses_key_index(&self, next: &Self) -> Result<bool> {
        if self.layout.pattern()?.is_none_or(|key| key.is_hashed()) {
            return Ok(false);
        }
        // A hidden index still keeps the key unique.
        let is_visible = |spec: &IndexSpec| !spec.is_hidden();
        Ok(next.best_support(is_visible)? < self.best_support(is_visible)?
            || next.best_support(|_| true)? < self.best_support(|_| true)?)
    }

    /// An index that is being built does not count, since its build may fail.
    fn best_support(&self, counts: impl Fn(&IndexSpec) -> bool) -> Result<Support> {
        let Some(key) = self.layout.pattern()? else { return Ok(Support::None) };
        let (specs, building) = (self.specs()?, self.building());
        let counted = specs.iter().filter(|(id, spec)| !building.contains(id) && counts(spec));
        Ok(counted.map(|(_, spec)| support(spec, &key)).max().unwrap_or(Support::None))
    }

    /// The index that must be made in order to shard by `key`, if one must.
    pub fn index_for_shard_key(&self, key: &KeyPattern, unique: bool) -> Result<Option<IndexEntry>> {
        if Cap::of_options(trusted(&self.options))?.is_some() {
            return Err(Error::new(Code::InvalidOptions, "can't shard a capped collection"));
        }
        let specs = self.specs()?;
        let converted = self.once_converted()?;
        let unconfined = converted.iter().filter(|(_, spec)| !spec.is_confined_by(key));
        if let Some((_, spec)) =
            specs[1..].iter().filter(|(_, spec)| !may_be_sharded_by(spec, key)).chain(unconfined).next()
        {
            return Err(Error::new(Code::InvalidOptions, unique_needs_prefix(spec, key)));
        }
        if unique && key.is_hashed() {
            return Err(Error::new(Code::InvalidOptions, "a hashed shard key cannot be unique"));
        }
        let enforces = |id: IndexId, spec: &IndexSpec| {
            (spec.is_unique() || id == IndexId::PRIMARY) && spec.pattern().paths().eq(key.paths())
        };
        let fits =
            |id: IndexId, spec: &IndexSpec| support(spec, key) > Support::None && (!unique || enforces(id, spec));
        let fitting: Vec<_> = specs.iter().filter(|(id, spec)| fits(*id, spec)).map(|(_, spec)| spec).collect();
        if let Some(first) = fitting.first() {
            let needs_visible = self.layout.shard_key.is_none() && !key.is_hashed();
            if needs_visible && fitting.iter().all(|spec| spec.is_hidden()) {
                let message = format!("the index {} would serve the shard key, but it is hidden", first.name());
                return Err(Error::new(Code::InvalidOptions, message));
            }
            return Ok(None);
        }
        let mut name = Vec::new();
        for element in key.as_document() {
            let (path, kind) = element?;
            name.push(format!("{path}_{}", kind.as_str().unwrap_or("1")));
        }
        // A collated index cannot serve the key, but may have the name, as a time series' own does.
        if specs.iter().any(|(_, spec)| spec.name() == name.join("_") && !spec.collation().is_simple()) {
            name.push("simple".to_owned());
        }
        if self.clustered_name() == Some(&name.join("_")) {
            name.push("key".to_owned());
        }
        let mut spec = rawdoc! { "key": key.as_document().to_owned(), "name": name.join("_") };
        if unique {
            spec.append(cstr!("unique"), true);
        }
        let spec = IndexSpec::parse(&spec)?;
        self.find_equivalent(&spec, &specs, &WorkMeter::start())?;
        check_room(&specs)?;
        let id = IndexId(self.last_index.0 + 1);
        Ok(Some(IndexEntry::new(id, shared(&spec.to_document()))))
    }

    /// As `find_equivalent`, which an index that is being made unique must also pass as it will be.
    /// A restore could not make two that differ only in their names.
    pub(crate) fn find_equivalent(
        &self,
        spec: &IndexSpec,
        present: &[(IndexId, IndexSpec)],
        meter: &WorkMeter,
    ) -> Result<Option<IndexId>> {
        let found = find_equivalent(spec, present, meter)?;
        if found.is_none() {
            find_equivalent(spec, &self.once_converted()?, meter)?;
        }
        Ok(found)
    }

    /// The index on `_id` first.
    pub(crate) fn specs(&self) -> Result<Vec<(IndexId, IndexSpec)>> {
        let others = self.secondary_indexes().iter().map(|index| Ok((index.id, index.parsed()?)));
        std::iter::once(Ok((IndexId::PRIMARY, IndexSpec::primary().clone()))).chain(others).collect()
    }
}

pub(crate) fn collated_id_index(indexes: &[IndexEntry]) -> Option<&IndexEntry> {
    indexes.first().filter(|index| trusted(&index.spec).get_str("name").ok() == Some(IndexSpec::primary().name()))
}

/// As `CollectionEntry::secondary_indexes`.
pub(crate) fn secondary_among<'a>(indexes: &'a [IndexEntry], options: &bson::RawDocument) -> &'a [IndexEntry] {
    let own = ["capped", "timeseries"].iter().filter_map(|name| waybill_document::field(options, name));
    indexes.get(usize::from(collated_id_index(indexes).is_some()) + own.count()..).unwrap_or_default()
}

pub(crate) fn global_id_refusal() -> Error {
    Error::unsupported("a global index on _id; filter by the shard key too")
}

/// The feature that a refusal of a unique index names, if the shard key is what stood in its way.
pub fn missing_uniqueness(error: &Error) -> Option<&'static str> {
    let is_refusal = matches!(error.code, Code::CannotCreateIndex | Code::InvalidOptions);
    (is_refusal && error.message.starts_with(UNIQUE_REFUSAL)).then_some("prepareUnique or a conversion across shards")
}

fn check_room(present: &[(IndexId, IndexSpec)]) -> Result<()> {
    if present.len() < INDEXES_MAX {
        return Ok(());
    }
    Err(Error::new(Code::CannotCreateIndex, format!("a collection may have {INDEXES_MAX} indexes")))
}

/// Fails if `spec` has the name of a different index, or differs from one only in its name.
fn find_equivalent(spec: &IndexSpec, present: &[(IndexId, IndexSpec)], meter: &WorkMeter) -> Result<Option<IndexId>> {
    for (id, other) in present {
        meter.check()?;
        match (spec.is_equivalent(other)?, spec.name() == other.name()) {
            (true, true) if spec.pinned_global().is_some_and(|pinned| other.pinned_global() != Some(pinned)) => {
                let message = format!("The index {} already exists: change its 'global' with collMod", other.name());
                return Err(Error::new(Code::IndexOptionsConflict, message));
            }
            (true, true) if spec.is_hidden() != other.is_hidden() => {
                let message = format!("The index {} already exists: change its 'hidden' with collMod", other.name());
                return Err(Error::new(Code::IndexOptionsConflict, message));
            }
            (true, true) if spec.refuses_duplicates() && !other.refuses_duplicates() => {
                let message =
                    format!("The index {} already exists: set its 'prepareUnique' with collMod", other.name());
                return Err(Error::new(Code::IndexOptionsConflict, message));
            }
            (true, true) if spec.lifetime() == other.lifetime() => return Ok(Some(*id)),
            (true, true) => {
                let message = format!("The index {} already exists with a different expireAfterSeconds", other.name());
                return Err(Error::new(Code::IndexOptionsConflict, message));
            }
            (true, false) => {
                let message = format!("Index already exists with a different name: {}", other.name());
                return Err(Error::new(Code::IndexOptionsConflict, message));
            }
            (false, true) => {
                let message = format!("An existing index has the same name as the requested index: {}", spec.name());
                return Err(Error::new(Code::IndexKeySpecsConflict, message));
            }
            (false, false) => {}
        }
    }
    Ok(None)
}

fn begins_with(spec: &IndexSpec, key: &KeyPattern) -> bool {
    let mut paths = spec.pattern().paths();
    key.paths().all(|path| paths.next() == Some(path))
}

pub(crate) fn support(spec: &IndexSpec, key: &KeyPattern) -> Support {
    if !begins_with(spec, key) || !spec.is_plain() || spec.is_sparse() || spec.partial_filter().is_some() {
        return Support::None;
    }
    let mut kinds = key.as_document().iter().flatten().zip(spec.pattern().as_document().iter().flatten());
    let is_exact = kinds.all(|((_, wanted), (_, kind))| compare(wanted, kind).is_ok_and(|order| order.is_eq()));
    if is_exact { Support::Exact } else { Support::SameFields }
}

fn may_be_sharded_by(spec: &IndexSpec, key: &KeyPattern) -> bool {
    !spec.refuses_duplicates() || spec.is_unique() || spec.is_collated_id() || spec.is_confined_by(key)
}

fn unique_needs_prefix(spec: &IndexSpec, key: &KeyPattern) -> String {
    let (name, paths) = (spec.name(), Vec::from_iter(key.paths()).join(", "));
    format!(
        "{UNIQUE_REFUSAL} {name} must begin with the shard key's fields ({paths}), and have the simple collation, to be prepared \
         or converted: create an index with unique: true instead"
    )
}
