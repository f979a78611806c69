//! Planning the search for the documents that match a query at one time; `scan` runs it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use waybill_document::{
    Candidate, Code, Filter, IndexSpec, KeyRange, Plan, Rings, Sort, Union, encode_id, field, plan, trusted,
};
use waybill_protocol::{Document, Expiry, IndexId, Query, Timestamp};

use crate::base::halt::{Result, fail};
use crate::base::keys::DocumentKey;
use crate::data::collections::{CollectionState, Index};
use crate::data::document_incarnation::DocumentIncarnationTest;
use crate::data::documents::Documents;
use crate::data::edit::key_of;
use crate::data::holders::UniqueKey;
use crate::data::scan::Stop;
use crate::env::budget::rows_in;

/// A query with its plan.
pub(crate) struct Search {
    pub(crate) collection: Arc<CollectionState>,
    pub(crate) filter: Arc<Filter>,
    /// The cost of parsing and planning, if that has not been counted.
    pub(crate) planning_rows: usize,
    pub(crate) sort: Option<Sort>,
    pub(super) access: Access,
    /// Tells a document from its twins.
    pub(super) shard_key: Option<Vec<u8>>,
    pub(crate) document_incarnation: Option<DocumentIncarnationTest>,
    /// The plan's order takes an `_id` for unique, and in this group it is not.
    twins_spoil_order: bool,
    /// As in `Page`.
    pub(crate) may_have_twins: bool,
    /// The indexes that the plan was chosen among, and whether each was multikey.
    pub(crate) considered: Considered,
}

type Considered = SmallVec<[(IndexId, bool); 4]>;

pub(super) enum Access {
    Point(DocumentKey),
    /// One leg, or one for each branch of the union.
    Ranges {
        legs: SmallVec<[Leg; 1]>,
        union: Option<Union>,
        hints_id: bool,
    },
}

pub(crate) struct Leg {
    pub(crate) plan: Plan,
    /// Without one, the scan is of the documents, by `_id`.
    pub(crate) index: Option<Index>,
}

/// Where a search goes on from. Indexes may change between pages, so it carries what is needed to plan alike.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bookmark {
    considered: Considered,
    index: Option<IndexId>,
    twins_spoil_order: bool,
    pub(super) stop: Stop,
    /// The cost so far.
    pub(crate) rows: usize,
}

impl Search {
    pub(crate) fn new(
        collection: Arc<CollectionState>,
        query: &Query,
        time: Timestamp,
        bookmark: Option<&Bookmark>,
    ) -> Result<Self> {
        let filter = collection.complete(Filter::parse(trusted(&query.filter))?.into(), &query.filter)?;
        let sort = query.parsed_sort()?;
        let [hint, min, max] = ["hint", "min", "max"].map(|name| field(trusted(query.hint.as_ref()?), name));
        let expiring = Expiry::of(query).map(|expiry| expiry.index);
        let usable: SmallVec<[(&Index, bool); 4]> = match bookmark {
            Some(bookmark) => bookmark
                .considered
                .iter()
                .filter_map(|&(id, multikey)| Some((collection.index(id)?, multikey)))
                .filter(|(index, _)| index.is_ready_at(time))
                .collect(),
            None => {
                let is_offered = |index: &Index| expiring.map_or(!index.spec.is_hidden(), |id| id == index.id);
                let ready = |index: &&Index| index.is_ready_at(time) && is_offered(index);
                collection.indexes.iter().filter(ready).map(|index| (index, index.state.multikey)).collect()
            }
        };
        let candidates: SmallVec<[_; 4]> =
            usable.iter().map(|&(index, multikey)| Candidate { spec: &index.spec, multikey }).collect();
        let hint = expiring.map_or(hint, |_| usable.first().map(|&(index, _)| index.spec.name().into()));
        let killed = || fail(Code::QueryPlanKilled, "the index that the cursor was using has been dropped");
        let has_lost_an_index = bookmark.is_some_and(|bookmark| usable.len() < bookmark.considered.len());
        let mut plan = plan(&filter, sort.as_ref(), hint, &candidates)
            .map_err(|error| if has_lost_an_index { killed() } else { error.into() })?;
        if min.is_some() || max.is_some() {
            let spec = plan.index.map_or(IndexSpec::primary(), |chosen| candidates[chosen].spec);
            plan.confine(spec, min.and_then(|it| it.as_document()), max.and_then(|it| it.as_document()))?;
        }
        let bound = |name| Some(field(trusted(query.hint.as_ref()?), name)?.as_binary()?.bytes.to_vec());
        if let Some((start, end)) = bound("from").zip(bound("until")) {
            plan.clip(&KeyRange { start, end });
        }
        let considered = usable.iter().map(|&(index, multikey)| (index.id, multikey)).collect();
        let twinned = &collection.orphan_ranges.twinned;
        let point = plan.point.as_ref().filter(|id| !twinned.may_contain(id));
        let goes_past_id =
            |sort: &Sort| sort.paths().skip_while(|path| *path != "_id").nth(1).is_some() || plan.point.is_some();
        let twins_spoil_order = match bookmark {
            Some(bookmark) => bookmark.twins_spoil_order,
            None => !twinned.is_empty() && point.is_none() && sort.as_ref().is_some_and(goes_past_id),
        };
        let may_have_twins = !twinned.is_empty()
            && filter.equality("_id").and_then(|id| encode_id(id).ok()).is_some_and(|id| twinned.may_contain(&id))
            && collection
                .shard_key
                .iter()
                .any(|key| key.twins_order(&filter, query.sort.as_deref().map(trusted)).is_some());
        let access = match point {
            Some(id) => Access::Point(DocumentKey::new(collection.id(), id)),
            None => {
                let leg = |plan: Plan| Leg {
                    index: plan.index.map(|chosen| usable[chosen].0.clone()),
                    plan: plan.over_stored_keys(),
                };
                let is_natural =
                    |hint: bson::RawBsonRef| hint.as_document().is_some_and(|it| field(it, "$natural").is_some());
                let hints_id = plan.index.is_none() && hint.is_some_and(|hint| !is_natural(hint));
                let union =
                    (hint.is_none() && !plan.narrowed).then(|| Union::plan(&filter, sort.as_ref(), &candidates));
                match union.flatten() {
                    Some((union, plans)) => {
                        Access::Ranges { legs: plans.into_iter().map(leg).collect(), union: Some(union), hints_id }
                    }
                    None => Access::Ranges { legs: smallvec![leg(plan)], union: None, hints_id },
                }
            }
        };
        drop((candidates, usable));
        let planning_rows = rows_in(query.filter.len());
        let search = Self {
            collection,
            filter,
            planning_rows,
            sort,
            access,
            shard_key: None,
            document_incarnation: None,
            twins_spoil_order,
            may_have_twins,
            considered,
        };
        if bookmark.is_some_and(|bookmark| bookmark.index != search.index()) {
            return Err(killed());
        }
        Ok(search)
    }

    /// Takes one of the plan's rivals in its place. Later pages are given no other index to consider.
    pub(crate) fn adopt(&mut self, rival: Plan) {
        let Some(chosen @ (index, _)) = rival.index.map(|place| self.considered[place]) else { return };
        let leg = Leg { plan: Plan { index: Some(0), ..rival }, index: self.collection.index(index).cloned() };
        self.access = Access::Ranges { legs: smallvec![leg], union: None, hints_id: false };
        self.considered = smallvec![chosen];
    }

    /// Tests one document against the filter; see `Target::only`.
    pub(crate) fn only(collection: Arc<CollectionState>, filter: Arc<Filter>, only: &Document) -> Result<Self> {
        let first = key_of(&collection, only)?;
        let access = if collection.orphan_ranges.twinned.may_contain(first.encoded_id()) {
            let leg = Leg { plan: Plan::of_id(first.encoded_id().to_vec()), index: None };
            Access::Ranges { legs: smallvec![leg], union: None, hints_id: false }
        } else {
            Access::Point(first)
        };
        Ok(Self {
            collection,
            filter,
            planning_rows: 0,
            sort: None,
            access,
            shard_key: trusted(only).get_binary("key").ok().map(|key| key.bytes.to_vec()),
            document_incarnation: None,
            twins_spoil_order: false,
            may_have_twins: false,
            considered: Considered::new(),
        })
    }

    /// As in `Page::index`.
    pub(crate) fn index(&self) -> Option<IndexId> {
        let id = |leg: &Leg| leg.index.as_ref().map_or(IndexId::PRIMARY, |index| index.id);
        match self.legs() {
            [] => Some(IndexId::PRIMARY),
            [leg] => (leg.index.is_some() || leg.plan.narrowed).then(|| id(leg)),
            legs => Some(IndexId(legs.iter().fold(1_u32, |sum, leg| sum.wrapping_mul(65_599) ^ id(leg).0) | 1 << 31)),
        }
    }

    /// None for a point.
    pub(crate) fn legs(&self) -> &[Leg] {
        match &self.access {
            Access::Point(_) => &[],
            Access::Ranges { legs, .. } => legs,
        }
    }

    /// Whether it relies on documents being stored by `_id`, which tells a use of that index from a scan of the
    /// collection.
    pub(crate) fn uses_id_index(&self) -> bool {
        let Access::Ranges { legs, hints_id, .. } = &self.access else { return true };
        let is_sorted = self.sort.as_ref().is_some_and(|sort| sort.paths().next().is_some());
        *hints_id || legs.iter().any(|leg| leg.index.is_none() && (leg.plan.narrowed || is_sorted && leg.plan.ordered))
    }

    /// The only document that can match, if the filter fixes its `_id` and that has no twins.
    pub(crate) fn point(&self) -> Option<&DocumentKey> {
        match &self.access {
            Access::Point(key) => Some(key),
            Access::Ranges { .. } => None,
        }
    }

    pub(crate) fn finds_one_at_most(&self) -> bool {
        self.point().is_some() || self.unique_key().is_some()
    }

    pub(super) fn is_by_one_id(&self) -> bool {
        self.legs().iter().all(|leg| leg.plan.point.is_some())
    }

    pub(crate) fn is_ordered(&self) -> bool {
        !self.twins_spoil_order && self.legs().iter().all(|leg| leg.plan.ordered) || self.rings().is_some()
    }

    /// As `Filter::measured`.
    pub(crate) fn measured(&self, body: Document) -> waybill_document::Result<Document> {
        Ok(self.filter.measured(trusted(&body))?.map_or(body, |measured| measured.into_bytes().into()))
    }

    /// If it is sorted by distance, and its index can give that order.
    pub(super) fn rings(&self) -> Option<Rings> {
        let [Leg { plan, index: Some(index) }] = self.legs() else { return None };
        let candidate = Candidate { spec: &index.spec, multikey: self.considered[plan.index?].1 };
        Rings::of(&self.filter, self.sort.as_ref()?, candidate)
    }

    /// A part of it, in no order: these ranges of its one index.
    pub(super) fn over(&self, ranges: Vec<KeyRange>) -> Self {
        let Leg { plan, index } = &self.legs()[0];
        let leg = Leg { plan: Plan { ranges, ..plan.clone() }, index: index.clone() };
        self.through(Access::Ranges { legs: smallvec![leg], union: None, hints_id: false })
    }

    pub(super) fn through(&self, access: Access) -> Self {
        let (collection, filter, considered) = (self.collection.clone(), self.filter.clone(), self.considered.clone());
        Self { collection, filter, planning_rows: 0, sort: None, access, shard_key: None, considered, ..*self }
    }

    pub(crate) fn bookmark(&self, stop: Stop, rows: usize) -> Bookmark {
        Bookmark {
            considered: self.considered.clone(),
            index: self.index(),
            twins_spoil_order: self.twins_spoil_order,
            stop,
            rows,
        }
    }

    pub(super) fn unique_key(&self) -> Option<UniqueKey<'_>> {
        let [Leg { plan, index: Some(index) }] = self.legs() else { return None };
        UniqueKey::sought_by(self.collection.id(), plan, index)
    }

    /// A document that any write must touch if it is to change the answer: the one with the `_id` that is sought, or
    /// the one that now has the unique key, since no other can gain that unless this one gives it up. A commit that has
    /// slices still to come may have given it the key, and not yet taken that from the last to have it.
    pub(crate) fn sole_document(
        &self,
        documents: &Documents,
        is_written_early: impl Fn(&DocumentKey) -> bool,
    ) -> Option<DocumentKey> {
        self.point().cloned().or_else(|| {
            let unique = self.unique_key()?;
            let holder = documents.guess_holder(unique).filter(|holder| !is_written_early(holder))?;
            let body = &documents.peek(&holder)?;
            (unique.is_held_by(body) && self.collection.shows(body, Timestamp::MAX)).then_some(holder)
        })
    }

    /// The `_id`s that a match can have, whatever is written to it, if the planner has worked them out.
    pub(crate) fn id_ranges(&self) -> Option<&[KeyRange]> {
        let [Leg { plan, .. }] = self.legs() else { return None };
        std::iter::once(plan).chain(&plan.rivals).find(|plan| plan.index.is_none()).map(|plan| &plan.ranges[..])
    }
}

pub(crate) fn is_within(ranges: &[KeyRange], key: &[u8]) -> bool {
    ranges.get(ranges.partition_point(|range| *range.end <= *key)).is_some_and(|range| range.contains(key))
}
