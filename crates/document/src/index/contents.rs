//! What an index's fields have held, beyond what its keys say: arrays, types, and their order in the documents.
//!
//! Invariant: it covers every version that has had an entry. It only ever widens, and is logged before those entries.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{
    key::Reader,
    value::{Kind, Value, ValueBuf},
};

/// For each of the index's fields, and then for `_id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents(SmallVec<[FieldContents; 4]>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct FieldContents {
    /// The length of the longest start of its path that has held an array, or zero.
    reach: u32,
    /// A bit for each type. An empty array counts as a missing value.
    kinds: u32,
    /// A bit for each field that has come before it in a document.
    follows: u64,
}

impl Contents {
    /// Of an index with so many fields and no entries.
    pub(super) fn empty(fields: usize) -> Self {
        Self(smallvec![FieldContents::default(); fields + 1])
    }

    pub fn includes(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(ours, theirs)| ours.with(theirs) == *ours)
    }

    pub fn widen(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours = ours.with(theirs));
    }

    pub(super) fn note_array(&mut self, field: usize, reach: usize) {
        self.0[field].reach = self.0[field].reach.max(reach as u32);
    }

    /// The values of one key, and then the `_id`. They lie within their document, so their addresses give their order.
    pub(super) fn note_values<'a>(&mut self, document: Value, values: impl Iterator<Item = Value<'a>> + Clone) {
        let place = |value: Value| Some(value.bytes.as_ptr()).filter(|it| document.bytes.as_ptr_range().contains(it));
        // Order matters only among the fields outside arrays, and those are the same in each of a document's keys.
        let is_first = self.0[0].kinds == 0;
        for (field, value) in self.0.iter_mut().zip(values.clone()) {
            field.kinds |= bit(place(value).map_or(Kind::Missing, |_| value.kind));
            for (position, other) in values.clone().enumerate().take_while(|_| is_first) {
                field.follows |= u64::from(place(other).is_some() && place(other) < place(value)) << position;
            }
        }
    }

    pub(super) fn reach(&self, field: usize) -> usize {
        self.field(field).reach as usize
    }

    pub(super) fn has_followed(&self, field: usize, other: usize) -> bool {
        self.field(field).follows >> other & 1 == 1
    }

    /// Whether this part of a key has stood both for a value and for the lack of one.
    pub(super) fn hides_absence(&self, field: usize, key: Reader) -> bool {
        let has_had = |kind| self.field(field).kinds & bit(kind) != 0;
        matches!(key.kind(), Some(kind @ (Kind::Null | Kind::Undefined)) if has_had(kind) && has_had(Kind::Missing))
    }

    /// The value, if only one of the types that have such keys has been seen.
    pub(super) fn decode(&self, field: usize, key: Reader) -> Option<ValueBuf> {
        let alike: &[Kind] = match &key.kind()? {
            Kind::Double => &[Kind::Int, Kind::Long, Kind::Double, Kind::Decimal],
            Kind::String => &[Kind::String, Kind::Symbol],
            Kind::Null => &[Kind::Null, Kind::Missing],
            &kind => return key.value(kind),
        };
        let mut seen = alike.iter().filter(|&&kind| self.field(field).kinds & bit(kind) != 0);
        match (seen.next()?, seen.next()) {
            (Kind::Missing, None) => Some(ValueBuf::missing()),
            (&kind, None) => key.value(kind),
            _ => None,
        }
    }

    fn field(&self, field: usize) -> FieldContents {
        self.0.get(field).copied().unwrap_or(FieldContents { reach: u32::MAX, kinds: u32::MAX, follows: u64::MAX })
    }
}

impl FieldContents {
    fn with(&self, other: &Self) -> Self {
        Self {
            reach: self.reach.max(other.reach),
            kinds: self.kinds | other.kinds,
            follows: self.follows | other.follows,
        }
    }
}

/// MinKey and MaxKey share the last, and their keys tell them apart.
fn bit(kind: Kind) -> u32 {
    1 << (kind as u8).min(31)
}
