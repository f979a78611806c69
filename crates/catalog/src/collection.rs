//! The catalog's record of a collection, and the stages of the changes that take more than one step.
//!
//! Invariant: no group holds a version of a collection that its entry does not either have or intend. So whoever finds
//! a group ahead of the entry also finds the intent, and can finish the change for a router that died.

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, Error, KeyPattern, Result, field, trusted};
use waybill_protocol::{
    Collection, CollectionId, CollectionRef, Document, EntryCopy, GroupId, Index, IndexId, Install, Ownership, Term,
    Timestamp, TransactionId, decode, encode,
};

use crate::conversion::fold_trials;
use crate::fields::{array_of, group_id, list, list_if_any, malformed, number, owned, shared};
use crate::packing::{packed, unpacked};
use crate::{Arrival, Departure, Generation, IndexEntry, Layout, Moves, SystemCollection, ViewHolders, ZoneRange};

/// An entry is one document. These leave it room for its moves, or its collection could never leave a group.
/// Each has its own limit, so that the order in which a restore makes them does not matter.
const OPTIONS_BYTES_MAX: usize = 4 << 20;
const INDEXES_BYTES_MAX: usize = 2 << 20;
const RANGES_BYTES_MAX: usize = 7 << 20;
const RANGE_OVERHEAD_BYTES: usize = 32;
/// Of options and indexes together. Few collections have more.
const ORDINARY_BYTES_MAX: usize = 8 << 10;
/// Of a field that is kept when an entry is abridged. It is enough for a view's source.
const ABRIDGED_FIELD_BYTES_MAX: usize = 320;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CollectionEntry {
    pub namespace: String,
    pub id: CollectionId,
    /// The first of the collections that `$out` has replaced, each by the next, to arrive at this one. Or else `id`.
    pub ancestor: CollectionId,
    /// Rises with every change to the entry, and carries on when the namespace is used again.
    pub revision: u64,
    /// Rises only with the changes that groups must know of.
    pub version: u64,
    /// Reads at earlier times cannot be answered: the data of that time was dropped, or has moved very often since.
    pub placed_at: Timestamp,
    /// A retryable write must come from a client that has seen this time. An older one may have run already, in a
    /// group that has not passed its receipt on.
    pub retries_after: Timestamp,
    /// How many losses the cluster had accepted when the name's receipts were last passed on. Any of them may have left a gap.
    pub losses: u32,
    pub layout: Layout,
    /// The key that `shardCollection` or `refineCollectionShardKey` is checking the documents against. Writes must suit it already.
    pub coming_shard_key: Option<ComingKey>,
    pub moves: Moves,
    pub zone_ranges: Vec<ZoneRange>,
    /// The balancer neither moves nor splits its ranges.
    pub is_balancing_off: bool,
    pub indexes: Vec<IndexEntry>,
    /// Of its global indexes.
    pub generations: Vec<Generation>,
    pub last_index: IndexId,
    /// The last build that met a duplicate, for the commands that were waiting for it in other routers.
    pub refused_build: Option<(IndexId, Error)>,
    /// As `listCollections` shows them.
    pub options: Document,
    /// Its groups refuse every write; see `read_only`.
    pub is_read_only: bool,
    /// Of its view.
    pub view_holders: Option<ViewHolders>,
    pub stage: Stage,
    /// While it is provisional: the transaction whose `create` or `createIndexes` made it, and which alone may insert into it.
    pub creator: Option<TransactionId>,
    /// While it is provisional: its group tells change streams of its creation, so the catalog must not.
    pub is_announced: bool,
    /// Some group may still enforce earlier options, or an index that is gone. Unlike a stage, it holds up no request.
    pub is_untold: bool,
    /// `$out` is filling it, or has abandoned it. Its name cannot tell, since a user may choose any.
    pub is_temporary: bool,
    /// It is being dropped because it was provisional and never came to exist, so no change stream shows that.
    pub is_unused: bool,
    /// How many times `collMod` has run. A change stream shows each, even one that changed nothing.
    pub modifications: u32,
    /// It lacks the long fields of its options and indexes, so it must never be stored or installed.
    pub is_abridged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stage {
    Ready,
    /// Made by a transaction's write, and served. It exists only if its group has committed a write to it, so it stays as
    /// it was made until that group has said so, or has dropped it.
    Provisional,
    /// Being sharded. The entry's own layout holds until the donor has agreed that it is empty.
    Relocating(Relocation),
    /// Being renamed, unless the target changes first; see `rename`.
    Leaving(Departure),
    /// To be replaced by the collection of that name, unless its rename is called off.
    Yielding {
        to: String,
    },
    /// Renamed to this, but the old name's entry may not say so yet.
    Arriving(Arrival),
    /// Some groups may still serve it.
    Dropping,
    /// The entry stays for an hour or so, and `Forgotten` after it, so that a read of an earlier time fails rather
    /// than finds nothing. It stays for as long as it holds a `view`.
    Dropped,
}

/// All that a `shardCollection` asked for, so that any router can finish it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ComingKey {
    pub key: Document,
    pub unique: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relocation {
    pub donor: GroupId,
    pub layout: Layout,
    /// The index that comes with a new shard key.
    pub index: Option<IndexEntry>,
}

impl CollectionEntry {
    /// `dropped` is what the namespace held before.
    pub fn new(namespace: &str, id: CollectionId, group: GroupId, dropped: Option<&CollectionEntry>) -> Self {
        Self {
            namespace: namespace.to_owned(),
            id,
            ancestor: id,
            revision: dropped.map_or(1, |entry| entry.revision + 1),
            version: 1,
            placed_at: dropped.map_or(Timestamp::ZERO, |entry| entry.placed_at),
            retries_after: dropped.map_or(Timestamp::ZERO, |entry| entry.retries_after),
            losses: dropped.map_or(0, |entry| entry.losses),
            layout: Layout::unsharded(group),
            coming_shard_key: None,
            moves: Moves::default(),
            zone_ranges: Vec::new(),
            is_balancing_off: false,
            indexes: Vec::new(),
            generations: Vec::new(),
            last_index: IndexId::PRIMARY,
            refused_build: None,
            options: shared(&RawDocumentBuf::new()),
            is_read_only: false,
            view_holders: None,
            stage: Stage::Ready,
            is_untold: false,
            is_temporary: false,
            is_unused: false,
            creator: None,
            is_announced: false,
            modifications: 0,
            is_abridged: false,
        }
    }

    /// The size of its options and indexes, if that is more than a router should hold for every collection at once.
    pub fn large_bytes(&self) -> Option<usize> {
        Some(self.definition_bytes()).filter(|&bytes| bytes > ORDINARY_BYTES_MAX)
    }

    pub fn definition_bytes(&self) -> usize {
        self.options.len() + self.indexes.iter().map(|index| index.spec.len()).sum::<usize>()
    }

    /// For a list of collections. An ordinary entry stays whole.
    pub fn abridged(mut self) -> Self {
        if self.large_bytes().is_some() {
            for document in self.indexes.iter_mut().map(|index| &mut index.spec).chain([&mut self.options]) {
                let short =
                    trusted(document).iter_elements().flatten().filter(|it| it.size() <= ABRIDGED_FIELD_BYTES_MAX);
                *document =
                    shared(&short.filter_map(|it| Some((it.key(), it.value().ok()?))).collect::<RawDocumentBuf>());
            }
            self.is_abridged = true;
        }
        self
    }

    /// The namespace in an entry's document, and whether it is a view's. `None` unless it is that, or a collection that is ready.
    pub fn settled_name(document: &RawDocument) -> Option<(&str, bool)> {
        let text = |document, name| field(document, name)?.as_str();
        let is_view = match text(document, "stage")? {
            "ready" => false,
            "dropped" => text(field(document, "options")?.as_document()?, "viewOn").map(|_| true)?,
            _ => return None,
        };
        Some((text(document, "_id")?, is_view))
    }

    /// What groups are told.
    pub fn definition(&self) -> Collection {
        assert!(!self.is_abridged, "an abridged entry of {} would be installed", self.namespace);
        Collection {
            id: self.id,
            version: self.version,
            namespace: self.namespace.clone(),
            shard_key: self.layout.shard_key.clone(),
            coming_shard_key: self.coming_shard_key.as_ref().map(|coming| coming.key.clone()),
            indexes: self
                .indexes_and_trials()
                .chain(self.indexes.iter().filter_map(IndexEntry::hidden_successor))
                .map(|index| Index { id: index.id, spec: index.enforced_spec() })
                .collect(),
            global_indexes: self.generations.iter().map(|generation| generation.definition.clone()).collect(),
            options: self.options_for_groups(),
            ownership: Ownership {
                starts: self.layout.owners(),
                moves: self.moves.past.clone(),
                begun: self.moves.begun(),
                handovers: self.moves.handovers.clone(),
            },
            placed_at: self.placed_at,
            dropped: matches!(self.stage, Stage::Dropping | Stage::Dropped),
        }
    }

    /// Only for an entry that is certain, since any router may be given the copy, and serve requests by it.
    pub fn install(&self) -> Install {
        let is_shared = self.is_served() && self.id.0 > SystemCollection::ID_MAX;
        Install { copy: is_shared.then(|| self.to_copy()), ..Install::of(self.definition()) }
    }

    pub(crate) fn to_copy(&self) -> EntryCopy {
        let entry = self.to_document().into_bytes().into();
        EntryCopy {
            version: self.version,
            revision: self.revision,
            entry,
            restored_batches: None,
            sent_at: Timestamp::ZERO,
            known_in: Default::default(),
        }
    }

    pub fn is_served(&self) -> bool {
        matches!(self.stage, Stage::Ready | Stage::Provisional | Stage::Relocating(_))
    }

    /// For two entries of one name. The version leads, since a donor's choice has one before it has a revision.
    pub fn is_after(&self, other: &Self) -> bool {
        if self.id == other.id && self.is_served() && other.is_served() {
            (self.version, self.revision) > (other.version, other.revision)
        } else {
            self.revision > other.revision
        }
    }

    /// What a group is told of a collection that has no entry any more.
    pub fn gone(held: CollectionRef) -> Install {
        let blank = Self::new("", held.id, GroupId::CATALOG, None);
        Self { version: held.version + 1, stage: Stage::Dropping, ..blank }.install()
    }

    /// The groups that own a range, or keep receipts or entries of a global index. In order.
    pub fn holders(&self) -> Vec<GroupId> {
        let mut holders = [self.layout.receipt_holders(), self.index_shards()].concat();
        holders.sort_unstable();
        holders.dedup();
        holders
    }

    /// Whether the group is one of its `holders`, is being sent a range, or view holders its view.
    pub fn involves(&self, group: GroupId) -> bool {
        self.holders().contains(&group)
            || self.view_holders.as_ref().is_some_and(|view_holders| view_holders.groups.contains(&group))
            || self.moves.running.iter().any(|running| running.recipient == group)
    }

    /// The id that groups know it by. A view goes by its token's.
    pub fn id_in_groups(&self) -> CollectionId {
        self.view_holders.as_ref().map_or(self.id, |view_holders| view_holders.token)
    }

    pub fn revised(&self) -> Self {
        Self { revision: self.revision + 1, ..self.clone() }
    }

    pub(crate) fn redefined(&self) -> Self {
        Self { version: self.version + 1, ..self.revised() }
    }

    /// For a change that takes effect only once every owner has installed it.
    pub(crate) fn with_new_rules(&self) -> Self {
        Self { is_untold: true, ..self.redefined() }
    }

    /// Once every owner has installed this entry.
    pub fn told(&self) -> Self {
        Self { is_untold: false, ..self.revised() }
    }

    /// Once the group of a provisional collection has used it.
    pub fn confirmed(&self) -> Self {
        Self { stage: Stage::Ready, creator: None, is_announced: false, ..self.revised() }
    }

    pub fn begin_drop(&self) -> Self {
        Self { stage: Stage::Dropping, creator: None, is_announced: false, ..self.redefined() }
    }

    /// `time` is later than every write to the collection. The entry remembers where its receipts are.
    pub fn finish_drop(&self, time: Timestamp) -> Self {
        let receipt_groups = self.layout.receipt_holders();
        let layout = Layout { receipt_groups, ..Layout::unsharded(self.layout.ranges[0].group) };
        let options = shared(&RawDocumentBuf::new());
        let (indexes, moves) = (Vec::new(), Moves::default());
        let next = Self {
            coming_shard_key: None,
            zone_ranges: Vec::new(),
            is_balancing_off: false,
            is_read_only: false,
            refused_build: None,
            generations: Vec::new(),
            is_temporary: false,
            is_unused: false,
            ..self.told()
        };
        Self { stage: Stage::Dropped, placed_at: time, layout, moves, indexes, options, ..next }
    }

    /// For a name that is unused, and whose writes have left receipts in these groups.
    pub fn with_receipts_in(&self, groups: &[GroupId]) -> Self {
        let (mut next, holders) = (self.revised(), self.layout.receipt_holders());
        next.layout.receipt_groups.extend(groups.iter().filter(|group| !holders.contains(group)));
        next
    }

    /// `None` if it is sharded in this way already.
    pub fn begin_sharding(&self, key: &RawDocument, unique: bool, groups: &[GroupId]) -> Result<Option<Self>> {
        let pattern = Layout::parse_shard_key(key)?;
        if let Some(present) = self.layout.pattern()? {
            if !same_pattern(&present, &pattern) || self.index_for_shard_key(&pattern, unique)?.is_some() && unique {
                let message = format!("{} is already sharded with different options", self.namespace);
                return Err(Error::new(Code::AlreadyInitialized, message));
            }
            return Ok(None);
        }
        let donor = self.layout.ranges[0].group;
        let index = self.index_for_shard_key(&pattern, unique)?;
        let layout = Layout::sharded(&pattern, donor, groups)?.split_at_zones(&self.zone_ranges_by(&pattern)?)?;
        Ok(Some(Self { stage: Stage::Relocating(Relocation { donor, layout, index }), ..self.evened_over(groups) }))
    }

    /// Comes before `shard_in_place`. `None` withdraws the key.
    pub fn announce_shard_key(&self, key: Option<&ComingKey>) -> Self {
        let next = if key.is_some() { self.redefined() } else { self.with_new_rules() };
        Self { coming_shard_key: key.cloned(), ..next }
    }

    /// For a collection that holds data, and has the index that the key needs. Every range starts where the data is.
    pub fn shard_in_place(&self, key: &RawDocument, groups: &[GroupId]) -> Result<Self> {
        let (home, key) = (self.layout.ranges[0].group, Layout::parse_shard_key(key)?);
        let mut next = if Layout::begins_with_hash(&key) { self.evened_over(&[]) } else { self.evened_over(groups) };
        (next.layout, next.version) = (Layout::sharded(&key, home, &vec![home; groups.len()])?, self.version + 1);
        next.layout = next.layout.split_at_zones(&self.zone_ranges_by(&key)?)?;
        next.coming_shard_key = None;
        // A move of the whole collection would be left with no range.
        next.moves.running.clear();
        Ok(next)
    }

    /// A split changes no key's owner, so groups need not hear of it.
    pub fn split(&self, points: &[Document]) -> Result<Self> {
        Ok(Self { layout: self.layout.split(points)?, ..self.revised() })
    }

    pub fn check_size(&self) -> Result<()> {
        // A conversion that has begun must have room to end.
        let indexes = self.indexes.iter().map(|index| index.enforced_spec().len()).sum();
        let zone_ranges = self.zone_ranges.iter().map(|range| range.min.len() + range.max.len() + range.zone.len());
        let bounds = self.layout.ranges.iter().map(|range| range.min.len()).chain(zone_ranges);
        let ranges = bounds.map(|bytes| RANGE_OVERHEAD_BYTES + bytes).sum();
        for (what, bytes, limit) in [
            ("options", self.options.len(), OPTIONS_BYTES_MAX),
            ("indexes", indexes, INDEXES_BYTES_MAX),
            ("ranges' bounds", ranges, RANGES_BYTES_MAX),
        ] {
            if bytes > limit {
                let message = format!("a collection's {what} may take {} MiB", limit >> 20);
                return Err(Error::new(Code::BSONObjectTooLarge, message));
            }
        }
        Ok(())
    }

    /// Leaves the choice between the two outcomes to the donor, which makes it once.
    pub fn offer(&self, relocation: &Relocation) -> Install {
        let collection = self.relocated(relocation, Timestamp::ZERO).definition();
        Install { unless_empty: Some(self.redefined().definition()), ..Install::of(collection) }
    }

    /// `chosen` is what the donor holds after `offer`. Only giving the ranges up changes its `placed_at`.
    pub fn finish_relocation(&self, relocation: &Relocation, chosen: &Collection) -> Self {
        if chosen.placed_at == self.placed_at {
            Self { stage: Stage::Ready, ..self.redefined() }
        } else {
            self.relocated(relocation, chosen.placed_at)
        }
    }

    fn relocated(&self, relocation: &Relocation, time: Timestamp) -> Self {
        let mut next = self.redefined();
        next.stage = Stage::Ready;
        (next.layout, next.coming_shard_key) = (relocation.layout.clone(), None);
        next.placed_at = time.max(Timestamp(self.placed_at.0.saturating_add(1)));
        if let Some(index) = &relocation.index {
            next.last_index = index.id;
            next.indexes.push(index.clone());
        }
        next
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        assert!(!self.is_abridged, "an abridged entry of {} would be stored", self.namespace);
        let stage = match self.stage {
            Stage::Ready => "ready",
            Stage::Provisional => "provisional",
            Stage::Relocating(_) => "relocating",
            Stage::Leaving(_) => "leaving",
            Stage::Yielding { .. } => "yielding",
            Stage::Arriving(_) => "arriving",
            Stage::Dropping => "dropping",
            Stage::Dropped => "dropped",
        };
        let mut document = rawdoc! {
            "_id": self.namespace.as_str(),
            "id": i64::from(self.id.0),
            "ancestor": i64::from(self.ancestor.0),
            "revision": self.revision as i64,
            "version": self.version as i64,
            "placedAt": bson::Timestamp { time: self.placed_at.seconds(), increment: self.placed_at.increment() },
            "retriesAfter": bson::Timestamp { time: self.retries_after.seconds(), increment: self.retries_after.increment() },
            "losses": i64::from(self.losses),
            "layout": self.layout.to_document(),
            "moves": self.moves.to_document(),
            "indexes": array_of(self.indexes_and_trials().map(|index| index.to_document())),
            "generations": array_of(self.generations.iter().map(Generation::to_document)),
            "lastIndex": i64::from(self.last_index.0),
            "options": packed(trusted(&self.options), 1),
            "stage": stage,
            "untold": self.is_untold,
            "temporary": self.is_temporary,
        };
        if self.modifications > 0 {
            document.append(cstr!("modifications"), i64::from(self.modifications));
        }
        if !self.zone_ranges.is_empty() {
            document.append(cstr!("zoneRanges"), array_of(self.zone_ranges.iter().map(ZoneRange::to_document)));
        }
        // It is never read back, but the index manager searches by it.
        if !self.spanning_now().is_empty() {
            document.append(cstr!("spanning"), true);
        }
        if self.is_balancing_off {
            document.append(cstr!("noBalance"), true);
        }
        if self.is_read_only {
            document.append(cstr!("readOnly"), true);
        }
        if let Some(refused) = &self.refused_build {
            let (subtype, bytes) = (bson::spec::BinarySubtype::Generic, &encode(refused));
            document.append(cstr!("refusedBuild"), bson::RawBinaryRef { subtype, bytes });
        }
        if let Some(creator) = &self.creator {
            document.append(
                cstr!("creator"),
                bson::RawBinaryRef { subtype: bson::spec::BinarySubtype::Generic, bytes: &encode(creator) },
            );
        }
        if self.is_announced {
            document.append(cstr!("announced"), true);
        }
        if self.is_unused {
            document.append(cstr!("unused"), true);
        }
        if let Some(ComingKey { key, unique }) = &self.coming_shard_key {
            document.append(cstr!("comingShardKey"), rawdoc! { "key": owned(key), "unique": *unique });
        }
        if let Some(ViewHolders { groups, token, eras }) = &self.view_holders {
            let groups: RawArrayBuf = groups.iter().map(|group| i64::from(group.0)).collect();
            let mut view_holders = rawdoc! { "groups": groups, "token": i64::from(token.0) };
            if !eras.is_empty() {
                let eras = eras.iter().map(|(id, term)| rawdoc! { "holder": i64::from(id.0), "era": term.0 as i64 });
                view_holders.append(cstr!("eras"), array_of(eras));
            }
            document.append(cstr!("sponsors"), view_holders);
        }
        match &self.stage {
            Stage::Leaving(departure) => document.append(cstr!("rename"), departure.to_document()),
            Stage::Yielding { to } => document.append(cstr!("yieldsTo"), to.as_str()),
            Stage::Arriving(arrival) => document.append(cstr!("rename"), arrival.to_document()),
            _ => {}
        }
        if let Stage::Relocating(relocation) = &self.stage {
            document.append(cstr!("donor"), i64::from(relocation.donor.0));
            document.append(cstr!("nextLayout"), relocation.layout.to_document());
            if let Some(index) = &relocation.index {
                document.append(cstr!("nextIndex"), index.to_document());
            }
        }
        document
    }

    pub fn from_document(document: &RawDocument) -> Result<Self> {
        let stage = match document.get_str("stage")? {
            "ready" => Stage::Ready,
            "provisional" => Stage::Provisional,
            "relocating" => Stage::Relocating(Relocation {
                donor: GroupId(number(document, "donor")?),
                layout: Layout::from_document(document.get_document("nextLayout")?)?,
                index: field(document, "nextIndex")
                    .map(|index| IndexEntry::from_value(index).ok_or_else(|| malformed("nextIndex")))
                    .transpose()?,
            }),
            "leaving" => Stage::Leaving(Departure::from_document(document.get_document("rename")?)?),
            "yielding" => Stage::Yielding { to: document.get_str("yieldsTo")?.to_owned() },
            "arriving" => Stage::Arriving(Arrival::from_document(document.get_document("rename")?)?),
            "dropping" => Stage::Dropping,
            "dropped" => Stage::Dropped,
            _ => return Err(malformed("stage")),
        };
        let coming = |it: &RawDocument| -> Result<_> {
            Ok(ComingKey { key: shared(it.get_document("key")?), unique: it.get_bool("unique")? })
        };
        let view_holders = |it: &RawDocument| -> Result<_> {
            let groups = list(it, "groups", group_id)?.into_iter().collect();
            let eras = list_if_any(it, "eras", |era| {
                let era = era.as_document()?;
                Some((GroupId(number(era, "holder").ok()?), Term(number(era, "era").ok()?)))
            })?;
            Ok(ViewHolders { groups, token: CollectionId(number(it, "token")?), eras: eras.into_iter().collect() })
        };
        let time = |name| document.get_timestamp(name).map(|time| Timestamp::new(time.time, time.increment));
        Ok(Self {
            namespace: document.get_str("_id")?.to_owned(),
            id: CollectionId(number(document, "id")?),
            ancestor: CollectionId(number(document, "ancestor")?),
            revision: number(document, "revision")?,
            version: number(document, "version")?,
            placed_at: time("placedAt")?,
            retries_after: time("retriesAfter")?,
            losses: number(document, "losses")?,
            layout: Layout::from_document(document.get_document("layout")?)?,
            coming_shard_key: document.get_document("comingShardKey").ok().map(coming).transpose()?,
            moves: Moves::from_document(document.get_document("moves")?)?,
            zone_ranges: list_if_any(document, "zoneRanges", ZoneRange::from_value)?,
            is_balancing_off: field(document, "noBalance").is_some(),
            indexes: fold_trials(list(document, "indexes", IndexEntry::from_value)?)?,
            generations: list(document, "generations", Generation::from_value)?,
            last_index: IndexId(number(document, "lastIndex")?),
            refused_build: document.get_binary("refusedBuild").ok().and_then(|it| decode(it.bytes).ok()),
            view_holders: document.get_document("sponsors").ok().map(view_holders).transpose()?,
            options: shared(&unpacked(document.get_document("options")?)),
            is_read_only: field(document, "readOnly").is_some(),
            stage,
            is_untold: document.get_bool("untold")?,
            is_temporary: document.get_bool("temporary")?,
            is_announced: document.get_bool("announced").unwrap_or(false),
            creator: document
                .get_binary("creator")
                .ok()
                .map(|it| decode(it.bytes).map_err(|_| malformed("creator")))
                .transpose()?,
            is_unused: field(document, "unused").is_some(),
            modifications: field(document, "modifications").map_or(Ok(0), |_| number(document, "modifications"))?,
            is_abridged: false,
        })
    }
}

/// `{a: 1}` and `{a: 1.0}` are the same pattern.
pub(crate) fn same_pattern(a: &KeyPattern, b: &KeyPattern) -> bool {
    waybill_document::compare(a.as_document().into(), b.as_document().into()).is_ok_and(|order| order.is_eq())
}
