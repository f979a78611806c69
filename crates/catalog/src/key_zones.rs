//! Key zones: ranges of a collection's shard keys that only some groups may hold. They are what MongoDB calls zones, and
//! have nothing to do with the zone that a node runs in.
//!
//! Invariant: a collection's zone ranges are in order and have no key in common. Once it is sharded, each of their bounds
//! is a bound of its layout, so each range of that is in one key zone or in none.

use std::collections::{BTreeMap, BTreeSet};

use bson::raw::CStr;
use bson::{RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Error, Filter, KeyPattern, KeyRange, MetaField, Result, field, trusted};
use waybill_protocol::{ChangeRecord, CollectionId, Document, GroupId, GroupIncarnation, KeySpan, Rule};

use crate::fields::{list, number, owned, shared};
use crate::layout::bound;
use crate::{CollectionEntry, GroupEntry, Layout, Move, Stage, Standing};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZoneRange {
    /// Until the collection is sharded, these may have only the first fields of its key.
    pub min: Document,
    pub max: Document,
    pub zone: String,
}

/// All of a collection that is in one key zone, or in none.
#[derive(Clone, Debug)]
pub struct ZonePart {
    pub zone: Option<String>,
    /// The groups that may be given it.
    pub takers: Vec<GroupId>,
    pub owners: BTreeSet<GroupId>,
    /// In order.
    spans: Vec<KeySpan>,
}

/// A range whose group is not in its key zone.
#[derive(Clone, Debug)]
pub struct Misplaced {
    pub range: ZoneRange,
    pub group: GroupId,
}

/// Finds the key zones of one collection's documents.
pub struct ZoneMap {
    shard_key: Option<KeyPattern>,
    zones: Vec<(KeySpan, String)>,
}

impl ZoneMap {
    pub fn of(entry: &CollectionEntry) -> Result<Self> {
        Self::new(entry.layout.pattern()?, &entry.zone_ranges)
    }

    /// Of the collection, if any, that this change to the catalog has taken a name from. Format 30 did not record it.
    pub fn ended_by(change: &ChangeRecord) -> Result<Option<(CollectionId, Self)>> {
        let last = change.before.filter(|_| change.collection == CollectionId::COLLECTIONS).map(trusted);
        let Some(last) = last.filter(|outline| field(outline, "zoneRanges").is_some()) else { return Ok(None) };
        let shard_key = last.get_document("shardKey").ok().map(KeyPattern::parse).transpose()?;
        let map = Self::new(shard_key, &list(last, "zoneRanges", ZoneRange::from_value)?)?;
        Ok(Some((CollectionId(number(last, "id")?), map)))
    }

    fn new(shard_key: Option<KeyPattern>, ranges: &[ZoneRange]) -> Result<Self> {
        let shard_key = shard_key.filter(|_| !ranges.is_empty());
        let spans = shard_key.as_ref().map_or(Ok(Vec::new()), |key| spans_of(ranges, key))?;
        let names = ranges.iter().map(|range| range.zone.clone());
        Ok(Self { shard_key, zones: spans.into_iter().zip(names).collect() })
    }

    /// Those that a change's document may be in. A key from before the collection was sharded may be in any.
    pub fn zones_of(&self, document_key: &RawDocument) -> Vec<&String> {
        let ranges = self.shard_key.as_ref().and_then(|key| Some(key.ranges(&Filter::parse(document_key).ok()?)));
        let may_hold = |keys: &KeySpan| {
            let span = |it: &KeyRange| KeySpan { start: it.start.clone().into(), end: Some(it.end.clone().into()) };
            ranges.as_ref().is_none_or(|ranges| ranges.iter().any(|range| span(range).meets(keys)))
        };
        self.zones.iter().filter(|(keys, _)| may_hold(keys)).map(|(_, zone)| zone).collect()
    }
}

impl ZonePart {
    pub fn contains(&self, key: &[u8]) -> bool {
        place_among(&self.spans, key).is_some()
    }

    /// Whether some of it must leave its group, and has somewhere to go.
    pub fn must_move(&self) -> bool {
        !self.takers.is_empty() && self.owners.iter().any(|owner| !self.takers.contains(owner))
    }
}

impl CollectionEntry {
    /// Zone ranges take effect when the collection is sharded.
    pub fn is_zoned(&self) -> bool {
        !self.zone_ranges.is_empty() && self.layout.shard_key.is_some()
    }

    /// Without a `zone`, it removes the range that has exactly these bounds. The same write calls off the moves of those
    /// keys, so none that was checked by the old ranges can end.
    pub fn with_zone_range(&self, min: &Document, max: &Document, zone: Option<&str>) -> Result<Self> {
        let given = ZoneRange { min: min.clone(), max: max.clone(), zone: zone.unwrap_or_default().to_owned() };
        if MetaField::of_options(trusted(&self.options))
            .is_some_and(|it| [min, max].iter().any(|bound| it.is_ordered_by(trusted(bound))))
        {
            let message = "this time series sorts the names in its metaField, which could take a measurement out of such a \
                           zone: shard it by a field within that, or create it with keepMetaOrder";
            return Err(Error::new(Code::InvalidOptions, message));
        }
        let key = self.key_for_zones(&given)?;
        let given = given.extended_to(&key)?;
        let (keys, mut ranges) = (given.keys(&key)?, self.zone_ranges_by(&key)?);
        let spans = spans_of(&ranges, &key)?;
        match (spans.iter().position(|other| other.meets(&keys)), zone) {
            (Some(place), None) if spans[place] == keys => drop(ranges.remove(place)),
            (_, None) => {}
            (Some(place), Some(zone)) if spans[place] == keys && ranges[place].zone == zone => {}
            (Some(place), Some(_)) => {
                let message = format!("the range overlaps one of zone {}; see config.tags", ranges[place].zone);
                return Err(Error::new(Code::RangeOverlapConflict, message));
            }
            (None, Some(_)) => ranges.insert(spans.partition_point(|other| other.start < keys.start), given.clone()),
        }
        if self.layout.shard_key.is_none() {
            // Or `shardCollection` would be the first to refuse these bounds.
            Layout::sharded(&key, GroupId::CATALOG, &[GroupId::CATALOG])?.split_at_zones(&[given])?;
            return Ok(Self { zone_ranges: ranges, ..self.revised() });
        }
        // A new version, since routers choose by their routes what to put in a receipt.
        let mut next = Self { layout: self.layout.split_at_zones(&ranges)?, ..self.with_new_rules() };
        next.zone_ranges = ranges;
        next.moves.running.retain(|running| !running.keys.meets(&keys));
        next.moves.even_over = 0;
        Ok(next)
    }

    /// Fails if the move would take a key zone's keys to a group outside it.
    pub fn check_zones(&self, moving: &Move, groups: &[GroupEntry]) -> Result<()> {
        if !self.is_zoned() || !Rule::KeepInZone.holds() {
            return Ok(());
        }
        let spans = spans_of(&self.zone_ranges, &self.layout.required_pattern()?)?;
        for (ZoneRange { zone, .. }, keys) in self.zone_ranges.iter().zip(spans) {
            if keys.meets(&moving.keys) && !is_member(groups, moving.recipient, zone) {
                let name = GroupEntry::name_of(moving.recipient);
                let message = format!("the range has keys of zone {zone}, and group {name} is not in that zone");
                return Err(Error::new(Code::IllegalOperation, message));
            }
        }
        Ok(())
    }

    /// Empty unless it `is_zoned`.
    pub fn zone_parts(&self, groups: &[GroupEntry]) -> Result<Vec<ZonePart>> {
        let mut parts = BTreeMap::new();
        for (range, (keys, zone)) in self.layout.ranges.iter().zip(self.layout.zones_by_place(&self.zone_ranges)?) {
            let part = parts.entry(zone).or_insert_with(|| ZonePart {
                zone: zone.map(str::to_owned),
                takers: takers(groups, zone),
                owners: BTreeSet::new(),
                spans: Vec::new(),
            });
            part.owners.insert(range.group);
            part.spans.push(keys);
        }
        Ok(parts.into_values().collect())
    }

    pub fn misplaced(&self, groups: &[GroupEntry]) -> Result<Vec<Misplaced>> {
        let mut misplaced = Vec::new();
        for (place, (_, zone)) in self.layout.zones_by_place(&self.zone_ranges)?.into_iter().enumerate() {
            let held = &self.layout.ranges[place];
            if let Some(zone) = zone.filter(|zone| !is_member(groups, held.group, zone)) {
                let range = ZoneRange { min: held.min.clone(), max: self.layout.max_of(place)?, zone: zone.to_owned() };
                misplaced.push(Misplaced { range, group: held.group });
            }
        }
        Ok(misplaced)
    }

    /// For what `begin_sharding` gave: an empty collection then starts with each range in its key zone.
    pub fn starting_in_zones(mut self, groups: &[GroupEntry]) -> Result<Self> {
        let Stage::Relocating(mut relocation) = self.stage.clone() else { return Ok(self) };
        let layout = &mut relocation.layout;
        let zone_ranges = self.zone_ranges_by(&layout.required_pattern()?)?;
        for home in layout.homes_of_misplaced(&zone_ranges, groups)? {
            let (place, group) = home?;
            layout.ranges[place].group = group;
        }
        layout.receipt_groups = layout.groups();
        self.stage = Stage::Relocating(relocation);
        Ok(self)
    }

    /// With all the fields of the shard key, if there is one.
    pub fn whole_zone_ranges(&self) -> Result<Vec<ZoneRange>> {
        match self.is_zoned() {
            true => self.zone_ranges_by(&self.layout.required_pattern()?),
            false => Ok(self.zone_ranges.clone()),
        }
    }

    pub(crate) fn zone_ranges_by(&self, key: &KeyPattern) -> Result<Vec<ZoneRange>> {
        let unfit = |cause: Error| Error::new(Code::InvalidOptions, format!("{}; see config.tags", cause.message));
        self.zone_ranges.iter().map(|range| range.extended_to(key).map_err(unfit)).collect()
    }

    /// Before sharding, the longest bound stands for the key.
    fn key_for_zones(&self, given: &ZoneRange) -> Result<KeyPattern> {
        if let Some(key) = self.layout.pattern()? {
            return Ok(key);
        } else if let Some(coming) = &self.coming_shard_key {
            return KeyPattern::parse(trusted(&coming.key));
        }
        let length = |bound: &Document| trusted(bound).iter().count();
        let bounds = self.zone_ranges.iter().map(|range| &range.min);
        let longest = bounds.fold(&given.min, |most, it| if length(it) > length(most) { it } else { most });
        KeyPattern::parse(&trusted(longest).iter().flatten().map(|(name, _)| (name, 1)).collect::<RawDocumentBuf>())
    }
}

impl Layout {
    /// Their bounds must have all the key's fields.
    pub(crate) fn split_at_zones(&self, zone_ranges: &[ZoneRange]) -> Result<Self> {
        let greatest = bound(&self.required_pattern()?, RawBsonRef::MaxKey, RawBsonRef::MaxKey)?;
        let present: BTreeSet<_> = self.ranges.iter().map(|range| &range.min).chain([&greatest]).collect();
        let bounds = zone_ranges.iter().flat_map(|range| [&range.min, &range.max]);
        self.split(&bounds.filter(|bound| !present.contains(bound)).cloned().collect::<Vec<_>>())
    }

    /// The place of each range that is outside its key zone, and a group for it, if that zone has any.
    pub fn homes_of_misplaced(
        &self,
        zone_ranges: &[ZoneRange],
        groups: &[GroupEntry],
    ) -> Result<Vec<Result<(usize, GroupId)>>> {
        let mut homes = Vec::new();
        for (place, (_, zone)) in self.zones_by_place(zone_ranges)?.into_iter().enumerate() {
            let takers = takers(groups, zone);
            if let Some(zone) = zone.filter(|_| !takers.contains(&self.ranges[place].group)) {
                let empty = || Error::new(Code::ZoneNotFound, format!("zone {zone} has no group that takes data"));
                homes.push(place.checked_rem(takers.len()).map(|turn| (place, takers[turn])).ok_or_else(empty));
            }
        }
        Ok(homes)
    }

    /// Each range's keys and key zone. Empty if no zone range has effect.
    fn zones_by_place<'a>(&self, zone_ranges: &'a [ZoneRange]) -> Result<Vec<(KeySpan, Option<&'a str>)>> {
        if zone_ranges.is_empty() || self.shard_key.is_none() {
            return Ok(Vec::new());
        }
        let (spans, starts) = (spans_of(zone_ranges, &self.required_pattern()?)?, self.encoded_starts()?);
        let describe = |(place, start): (usize, &Document)| {
            let keys = KeySpan { start: start.clone(), end: starts.get(place + 1).cloned() };
            (keys, place_among(&spans, start).map(|found| zone_ranges[found].zone.as_str()))
        };
        Ok(starts.iter().enumerate().map(describe).collect())
    }
}

impl ZoneRange {
    pub fn extended_to(&self, key: &KeyPattern) -> Result<Self> {
        let (min, max) = (extend(&self.min, key)?, extend(&self.max, key)?);
        if key.encode_bound(trusted(&min))? >= key.encode_bound(trusted(&max))? {
            return Err(Error::new(Code::BadValue, "a zone range's min must be less than its max"));
        }
        Ok(Self { min, max, zone: self.zone.clone() })
    }

    /// As a layout gives them: the least key is empty, and the greatest is absent.
    fn keys(&self, key: &KeyPattern) -> Result<KeySpan> {
        let encode = |given: &Document, extreme| -> Result<Option<Document>> {
            let whole = extend(given, key)?;
            let is_inner = whole != bound(key, extreme, extreme)?;
            is_inner.then(|| key.encode_bound(trusted(&whole)).map(Document::from)).transpose()
        };
        let start = encode(&self.min, RawBsonRef::MinKey)?.unwrap_or_default();
        Ok(KeySpan { start, end: encode(&self.max, RawBsonRef::MaxKey)? })
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        rawdoc! { "min": owned(&self.min), "max": owned(&self.max), "zone": self.zone.as_str() }
    }

    pub(crate) fn from_value(value: RawBsonRef) -> Option<Self> {
        let document = value.as_document()?;
        let bound = |name| document.get_document(name).ok().map(shared);
        Some(Self { min: bound("min")?, max: bound("max")?, zone: document.get_str("zone").ok()?.to_owned() })
    }
}

/// A bound may give only the key's first fields. The others are then `MinKey`.
pub(crate) fn extend(given: &Document, key: &KeyPattern) -> Result<Document> {
    let given = trusted(given).iter().collect::<Result<Vec<_>, _>>()?;
    if given.is_empty() || !key.paths().take(given.len()).eq(given.iter().map(|(name, _)| name.as_str())) {
        let message = "the bounds of a collection's zone ranges must have the first fields of its shard key, in order";
        return Err(Error::new(Code::ShardKeyNotFound, message));
    }
    let mut whole = RawDocumentBuf::new();
    for (place, (path, kind)) in key.as_document().iter().flatten().enumerate() {
        let (path, value): (&CStr, _) = (path, given.get(place).map_or(RawBsonRef::MinKey, |(_, value)| *value));
        let is_hash = matches!(value, RawBsonRef::Int64(_) | RawBsonRef::MinKey | RawBsonRef::MaxKey);
        if kind.as_str().is_some() && !is_hash {
            let message = format!("`{path}` is hashed, so a zone range's bound must give it as a 64-bit integer");
            return Err(Error::new(Code::InvalidOptions, message));
        }
        whole.append(path, value);
    }
    Ok(shared(&whole))
}

fn spans_of(ranges: &[ZoneRange], key: &KeyPattern) -> Result<Vec<KeySpan>> {
    ranges.iter().map(|range| range.keys(key)).collect()
}

fn place_among(spans: &[KeySpan], key: &[u8]) -> Option<usize> {
    spans.partition_point(|span| *span.start <= *key).checked_sub(1).filter(|&place| spans[place].contains(key))
}

fn is_member(groups: &[GroupEntry], id: GroupId, zone: &str) -> bool {
    groups.iter().any(|group| group.id == id && group.key_zones.contains(zone))
}

fn takers(groups: &[GroupEntry], zone: Option<&str>) -> Vec<GroupId> {
    let takes = |group: &&GroupEntry| group.takes_data() && zone.is_none_or(|zone| group.key_zones.contains(zone));
    groups.iter().filter(takes).map(|group| group.id).collect()
}

/// Whether the donor's receipts may go to the recipient with their values. A receipt does not say whose keys it is
/// about, so the recipient must be in every key zone that the donor has ever been in.
pub fn may_share_values(groups: &[GroupEntry], donor: GroupId, recipient: GroupId) -> bool {
    // One that has been removed since has passed its values on already.
    let listed = groups.iter().find(|group| group.id == donor);
    listed.is_some_and(|it| it.key_zones_ever.iter().all(|zone| is_member(groups, recipient, zone)))
}

/// The groups that may inherit what a closed group remembers of its key zones' documents.
pub struct ZoneHeirs {
    /// That the closed group has ever been in.
    zones: BTreeSet<String>,
    /// Those that are not draining come first. There are none in a cluster without key zones.
    others: Vec<GroupEntry>,
}

impl ZoneHeirs {
    pub fn of(closed: GroupId, groups: &[GroupEntry]) -> Self {
        let has_zones = groups.iter().any(|group| !group.key_zones_ever.is_empty());
        let is_open =
            |it: &&GroupEntry| has_zones && it.id != closed && !it.joining && it.standing != Standing::Closing;
        let mut others: Vec<_> = groups.iter().filter(is_open).cloned().collect();
        others.sort_by_key(|group| !group.takes_data());
        let zones = groups.iter().filter(|it| it.id == closed).flat_map(|it| it.key_zones_ever.clone()).collect();
        Self { zones, others }
    }

    pub fn zones(&self) -> &BTreeSet<String> {
        &self.zones
    }

    pub fn in_all<'a>(&self, zones: impl IntoIterator<Item = &'a String> + Clone) -> Option<GroupId> {
        let suits = |group: &&GroupEntry| zones.clone().into_iter().all(|zone| group.key_zones.contains(zone));
        self.others.iter().find(suits).map(|group| group.id)
    }

    /// All that the choices depend on.
    pub fn outline(&self) -> Vec<(GroupId, GroupIncarnation, Vec<&String>)> {
        let shared = |group: &GroupEntry| self.zones.iter().filter(|zone| group.key_zones.contains(*zone)).collect();
        self.others.iter().map(|group| (group.id, group.group_incarnation, shared(group))).collect()
    }

    /// Whether each is still open, and so will pass on what it has been given by now if it is removed in its turn.
    pub fn remain_in(&self, later: &Self) -> bool {
        let remaining = later.outline();
        self.zones == later.zones && self.outline().iter().all(|heir| remaining.contains(heir))
    }
}
