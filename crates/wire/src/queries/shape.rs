//! What the commands of one shape have in common, and the index that would serve them.

use std::hash::BuildHasher;

use bson::{Bson, Document, RawBsonRef, RawDocument};
use rustc_hash::FxBuildHasher;

use crate::outline::{Outline, items};

const INDEX_FIELDS_MAX: usize = 6;
const PATH_BYTES_MAX: usize = 80;
const CONDITIONS_MAX: usize = 64;

/// A hash. Two shapes that had the same would only share their statistics.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ShapeKey(u64);

pub(crate) struct Shape {
    pub(super) key: ShapeKey,
    pub(super) command: &'static str,
    pub(super) namespace: String,
    pub(crate) text: String,
    /// Empty if no one index would help.
    pub(super) ideal_index: Document,
}

impl ShapeKey {
    /// `None` for a command that has no statistics.
    pub(crate) fn of(outline: Outline, scratch: &mut String) -> Option<Self> {
        let collection = outline.collection();
        if collection.is_none() && outline.name() != "bulkWrite" {
            return None;
        }
        scratch.clear();
        outline.write_shape(scratch);
        Some(Self(FxBuildHasher.hash_one((outline.name(), outline.database(), collection, scratch))))
    }
}

impl Shape {
    pub(super) fn new(outline: Outline, key: ShapeKey) -> Self {
        let mut text = String::new();
        outline.write_shape(&mut text);
        let ideal_index = ideal_index(outline.filter(), outline.sort());
        Self { key, command: outline.name(), namespace: outline.namespace(), text, ideal_index }
    }
}

/// By the usual rule: the fields that are tested for equality, then those of the sort, then the ranges.
fn ideal_index(filter: Option<&RawDocument>, sort: Option<&RawDocument>) -> Document {
    let fields = || filter.into_iter().flatten().flatten().take(CONDITIONS_MAX);
    let conjoined = fields().filter(|(name, _)| name.as_str() == "$and").flat_map(|(_, all)| items(Some(all)));
    let (mut equalities, mut ranges) = (Vec::new(), Vec::new());
    for (path, test) in fields().chain(conjoined.flatten().flatten()).take(CONDITIONS_MAX) {
        let operator = test.as_document().and_then(|test| test.iter().next()?.ok()).map(|(name, _)| name.as_str());
        match operator.filter(|name| name.starts_with('$')) {
            None if matches!(test, RawBsonRef::RegularExpression(_)) => {}
            None | Some("$eq" | "$in" | "$all") => equalities.push((path.as_str(), 1)),
            Some("$gt" | "$gte" | "$lt" | "$lte") => ranges.push((path.as_str(), 1)),
            Some(_) => {}
        }
    }
    let sorted = sort.into_iter().flatten().flatten().filter(|(_, direction)| direction.as_document().is_none());
    let sorted = sorted.map(|(path, direction)| {
        (
            path.as_str(),
            if waybill_document::compare(direction, RawBsonRef::Int32(0)).is_ok_and(|order| order.is_lt()) {
                -1
            } else {
                1
            },
        )
    });
    let mut index = Document::new();
    for (path, direction) in equalities.into_iter().chain(sorted.take(CONDITIONS_MAX)).chain(ranges) {
        if index.len() < INDEX_FIELDS_MAX && path.len() <= PATH_BYTES_MAX && !path.starts_with('$') {
            index.entry(path.to_owned()).or_insert(Bson::Int32(direction));
        }
    }
    index
}

#[test]
fn equalities_come_first_and_ranges_last() {
    use bson::rawdoc;
    let filter = rawdoc! {
        "weight": { "$gt": 1 }, "note": { "$ne": 1 }, "$or": [{ "a": 1 }], "$and": [{ "site": { "$in": [1] } }], "state": 2,
    };
    let index = ideal_index(Some(&filter), Some(&rawdoc! { "day": -1.0, "state": -1 }));
    assert_eq!(index.to_string(), r#"{ "state": 1, "site": 1, "day": -1, "weight": 1 }"#);
}
