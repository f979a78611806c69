//! How a collection's keys are divided among groups.
//!
//! Invariant: the ranges are in order, and the first starts at the least key, so each key has exactly one owner.

use bson::raw::CStr;
use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, Error, KeyPattern, Result, compare, field, is_deeper_than, trusted};
use waybill_protocol::{Document, GroupId};

use crate::fields::{array_of, group_id, list, list_if_any, malformed, owned, shared};

/// An entry repeats the bounds of its latest moves.
const BOUND_BYTES_MAX: usize = 2 << 10;
/// An entry nests its bounds, and may itself be no deeper than any stored document.
const BOUND_DEPTH_MAX: usize = 160;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    pub shard_key: Option<Document>,
    /// How many fields the key had before each time that it was refined, earliest first.
    pub earlier_key_lengths: Vec<usize>,
    pub ranges: Vec<Range>,
    /// Where a retryable write that could be in several groups leaves its receipt, by its session. One of these passes
    /// to another group only with a move, which carries the receipts.
    pub receipt_groups: Vec<GroupId>,
}

/// The keys from `min` up to the next range's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Range {
    /// A value for each of the shard key's fields; for a hashed field, a hash.
    pub min: Document,
    pub group: GroupId,
}

#[derive(Clone, Debug)]
pub enum RangeChoice {
    /// `find`: the range that holds this shard key.
    Holding(Document),
    /// `bounds`, or `min` and `max`. One group must own all between them, and ranges are split as needed. Without
    /// `max`, up to the end of the range that holds `min`.
    Bounds { min: Document, max: Option<Document> },
    /// `max` alone: from the start of the range that holds the keys just beneath it.
    Below(Document),
    /// The whole of an unsharded collection.
    Everything,
}

impl Layout {
    pub fn unsharded(group: GroupId) -> Self {
        let ranges = vec![Range { min: shared(&RawDocumentBuf::new()), group }];
        Self { shard_key: None, earlier_key_lengths: Vec::new(), ranges, receipt_groups: vec![group] }
    }

    pub fn parse_shard_key(key: &RawDocument) -> Result<KeyPattern> {
        let pattern = KeyPattern::parse(key)?;
        for element in key {
            let (path, kind) = element?;
            if kind.as_str() != Some("hashed") && compare(kind, RawBsonRef::Int32(1))?.is_ne() {
                return Err(Error::new(Code::BadValue, format!("shard key field `{path}` must be 1 or \"hashed\"")));
            }
        }
        Ok(pattern)
    }

    /// A key that begins with a hash is spread over `groups` at once. Any other starts as one range, at `home`.
    pub(crate) fn sharded(key: &KeyPattern, home: GroupId, groups: &[GroupId]) -> Result<Self> {
        let owners = if Self::begins_with_hash(key) { groups } else { &[home] };
        let mut ranges = Vec::new();
        for (place, &group) in owners.iter().enumerate() {
            let hash = i128::from(i64::MIN) + ((place as i128) << 64) / owners.len() as i128;
            let first = if place == 0 { RawBsonRef::MinKey } else { RawBsonRef::Int64(hash as i64) };
            ranges.push(Range { min: bound(key, first, RawBsonRef::MinKey)?, group });
        }
        let shard_key = Some(shared(key.as_document()));
        Ok(Self { shard_key, earlier_key_lengths: Vec::new(), ranges, receipt_groups: owners.to_vec() })
    }

    pub(crate) fn begins_with_hash(key: &KeyPattern) -> bool {
        key.as_document().iter().flatten().next().is_some_and(|(_, kind)| kind.as_str().is_some())
    }

    /// Sharded, by a key that does not begin with a hash.
    pub fn is_ranged(&self) -> bool {
        self.pattern().is_ok_and(|key| key.is_some_and(|key| !Self::begins_with_hash(&key)))
    }

    pub fn pattern(&self) -> Result<Option<KeyPattern>> {
        let key = self.shard_key.as_ref().map(|key| KeyPattern::parse(trusted(key))).transpose()?;
        Ok(key.map(|key| key.refined_from(self.earlier_key_lengths.first().copied())))
    }

    /// Those that own a range, each once.
    pub fn groups(&self) -> Vec<GroupId> {
        let mut groups: Vec<_> = self.ranges.iter().map(|range| range.group).collect();
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// The groups that may have receipts for writes to the collection, in order.
    pub fn receipt_holders(&self) -> Vec<GroupId> {
        let holders = self.groups().into_iter().chain(self.receipt_groups.iter().copied());
        holders.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    /// Where the range at `place` ends.
    pub fn max_of(&self, place: usize) -> Result<Document> {
        match (self.ranges.get(place + 1), self.pattern()?) {
            (Some(next), _) => Ok(next.min.clone()),
            (None, Some(key)) => bound(&key, RawBsonRef::MaxKey, RawBsonRef::MaxKey),
            (None, None) => Ok(shared(&RawDocumentBuf::new())),
        }
    }

    /// The encoded key at which each range starts.
    pub(crate) fn starts(&self, key: &KeyPattern) -> Result<Vec<Vec<u8>>> {
        self.ranges.iter().map(|range| key.encode_bound(trusted(&range.min))).collect()
    }

    /// As `Ownership` has them: the first is empty, and so is an unsharded collection's only one.
    pub(crate) fn encoded_starts(&self) -> Result<Vec<Document>> {
        let starts = self.pattern()?.map(|key| self.starts(&key)).transpose()?.unwrap_or_default();
        Ok([Document::new()].into_iter().chain(starts.into_iter().skip(1).map(Document::from)).collect())
    }

    /// Neighbours with one owner are joined, so that a split changes nothing here.
    pub fn owners(&self) -> Vec<(Document, GroupId)> {
        let starts = self.encoded_starts().expect("bounds are checked before they are stored");
        let mut owners: Vec<_> = starts.into_iter().zip(self.ranges.iter().map(|range| range.group)).collect();
        owners.dedup_by_key(|(_, group)| *group);
        owners
    }

    pub(crate) fn split(&self, points: &[Document]) -> Result<Self> {
        let mut next = self.clone();
        points.iter().try_for_each(|point| next.start_range_at(trusted(point)).map(drop))?;
        Ok(next)
    }

    /// A layout in which the chosen keys are whole ranges, and their places in it. They all have one owner.
    pub fn isolate(&self, choice: &RangeChoice) -> Result<(Self, std::ops::Range<usize>)> {
        let mut next = self.clone();
        let places = match choice {
            RangeChoice::Everything if self.shard_key.is_none() => 0..1,
            RangeChoice::Everything => {
                return Err(Error::new(Code::IllegalOperation, "the collection is sharded: move its ranges"));
            }
            RangeChoice::Holding(document) => {
                let key = self.required_pattern()?;
                let place = place_of(&self.starts(&key)?, &key.shard_key(trusted(document))?);
                place..place + 1
            }
            RangeChoice::Bounds { min, max } => {
                let first = next.start_range_at(trusted(min))?;
                first..max.as_ref().map_or(Ok(first + 1), |max| next.end_range_at(max))?
            }
            RangeChoice::Below(max) => next.end_range_at(max).map(|end| end.saturating_sub(1)..end)?,
        };
        match next.ranges.get(places.clone()) {
            Some([first, others @ ..]) if others.iter().all(|other| other.group == first.group) => Ok((next, places)),
            _ => Err(Error::new(Code::BadValue, "the bounds must be in order, and lie within one group's ranges")),
        }
    }

    pub(crate) fn can_start_at(&self, min: &[u8]) -> bool {
        fits_in_entry(trusted(min)) && self.required_pattern().is_ok_and(|key| self.end_at(&key, min).is_none())
    }

    /// The place after the range that then ends at `max`.
    fn end_range_at(&mut self, max: &Document) -> Result<usize> {
        self.end_at(&self.required_pattern()?, max).map_or_else(|| self.start_range_at(trusted(max)), Ok)
    }

    /// The place of the range that then starts at `min`.
    fn start_range_at(&mut self, min: &RawDocument) -> Result<usize> {
        let key = self.required_pattern()?;
        let names: Vec<_> = min.iter().map(|element| Ok(element?.0.as_str())).collect::<Result<_>>()?;
        if !key.paths().eq(names) {
            return Err(Error::new(Code::BadValue, "a bound must have exactly the shard key's fields, in order"));
        }
        if self.end_at(&key, min.as_bytes()).is_some() {
            return Err(Error::new(Code::BadValue, "no range can start at the greatest key"));
        }
        let (starts, start) = (self.starts(&key)?, key.encode_bound(min)?);
        let place = place_of(&starts, &start);
        if starts[place] == start {
            return Ok(place);
        }
        if !fits_in_entry(min) {
            let message = format!("a range's bound may have {BOUND_BYTES_MAX} bytes and {BOUND_DEPTH_MAX} levels");
            return Err(Error::new(Code::BadValue, message));
        }
        self.ranges.insert(place + 1, Range { min: shared(min), group: self.ranges[place].group });
        Ok(place + 1)
    }

    /// The place after the last range, if `max` is the greatest key.
    fn end_at(&self, key: &KeyPattern, max: &[u8]) -> Option<usize> {
        (bound(key, RawBsonRef::MaxKey, RawBsonRef::MaxKey).ok()? == max).then_some(self.ranges.len())
    }

    pub(crate) fn required_pattern(&self) -> Result<KeyPattern> {
        self.pattern()?.ok_or_else(|| Error::new(Code::NamespaceNotSharded, "the collection is not sharded"))
    }

    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        let range = |range: &Range| rawdoc! { "min": owned(&range.min), "group": i64::from(range.group.0) };
        let mut receipt_groups = RawArrayBuf::new();
        self.receipt_groups.iter().for_each(|group| receipt_groups.push(i64::from(group.0)));
        let mut document = rawdoc! { "ranges": array_of(self.ranges.iter().map(range)), "receipts": receipt_groups };
        if let Some(key) = &self.shard_key {
            document.append(cstr!("key"), trusted(key));
        }
        if !self.earlier_key_lengths.is_empty() {
            let lengths = self.earlier_key_lengths.iter().map(|&length| length as i64);
            document.append(cstr!("earlierKeyLengths"), lengths.collect::<RawArrayBuf>());
        }
        document
    }

    pub(crate) fn from_document(document: &RawDocument) -> Result<Self> {
        let range = |value: RawBsonRef| {
            let range = value.as_document()?;
            Some(Range { min: shared(range.get_document("min").ok()?), group: group_id(field(range, "group")?)? })
        };
        let length = |value: RawBsonRef| usize::try_from(value.as_i64()?).ok().filter(|&length| length > 0);
        let layout = Self {
            shard_key: field(document, "key").and_then(|key| key.as_document().map(shared)),
            earlier_key_lengths: list_if_any(document, "earlierKeyLengths", length)?,
            ranges: list(document, "ranges", range)?,
            receipt_groups: list(document, "receipts", group_id)?,
        };
        if layout.ranges.is_empty() || layout.receipt_groups.is_empty() {
            return Err(malformed("ranges"));
        }
        layout.encoded_starts()?;
        Ok(layout)
    }
}

pub(crate) fn fits_in_entry(bound: &RawDocument) -> bool {
    bound.as_bytes().len() <= BOUND_BYTES_MAX && !is_deeper_than(bound, BOUND_DEPTH_MAX)
}

/// The range that holds `key`, given where each starts.
pub(crate) fn place_of(starts: &[Vec<u8>], key: &[u8]) -> usize {
    starts.partition_point(|start| start.as_slice() <= key).saturating_sub(1)
}

pub(crate) fn bound(key: &KeyPattern, first: RawBsonRef, others: RawBsonRef) -> Result<Document> {
    let mut bound = RawDocumentBuf::new();
    for (place, path) in key.paths().enumerate() {
        bound.append(<&CStr>::try_from(path)?, if place == 0 { first } else { others });
    }
    Ok(shared(&bound))
}
