//! The order in which a group's scan of an index meets documents, for an index that gives no sort.
//!
//! Invariant: it only chooses among the groups' next documents. So a wrong key can spoil the order, but loses no match.

use bson::RawDocument;
use waybill_document::{Candidate, Filter, IndexSpec, KeyRange, encode_id, field, plan_again};

pub(crate) struct IndexOrder {
    spec: IndexSpec,
    /// Ascending and disjoint.
    ranges: Vec<KeyRange>,
}

impl IndexOrder {
    /// Absent if such an index is not scanned by its keys alone.
    pub(crate) fn new(spec: IndexSpec, filter: &Filter) -> Option<Self> {
        if spec.is_text() || spec.is_geospatial() {
            return None;
        }
        // The ranges matter only to a document with several keys.
        let candidate = Candidate { multikey: true, ..Candidate::without_arrays(&spec) };
        let ranges = plan_again(filter, None, candidate, None).ok()?.over_stored_keys().ranges;
        Some(Self { spec, ranges })
    }

    /// That of the document's first entry in the ranges.
    pub(super) fn key(&self, document: &RawDocument) -> Vec<u8> {
        let keys = self.spec.keys(document).map(|it| it.keys).unwrap_or_default();
        let is_scanned = |key: &[u8]| {
            let range = self.ranges.get(self.ranges.partition_point(|range| *range.end <= *key));
            range.is_some_and(|range| range.contains(key))
        };
        let mut key = keys.into_iter().min_by_key(|key| (!is_scanned(key), key.clone())).unwrap_or_default();
        key.extend(field(document, "_id").and_then(|id| encode_id(id).ok()).unwrap_or_default());
        key
    }
}
