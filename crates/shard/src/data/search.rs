//! Planning the search for the documents that match a query at one time; `scan` runs it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waybill_document::{
    Candidate, Contents, Cover, Filter, IndexSpec, KeyRange, Needs, Plan, Rings, Sample, Sort, Union, encode_id, field,
    hinted_special, plan_again, plan_for, trusted,
};
use waybill_protocol::{Document, Expiry, IndexId, Query, Timestamp, Yield};

use crate::base::halt::Result;
use crate::base::keys::DocumentKey;
use crate::data::collections::{CollectionState, Index};
use crate::data::document_incarnation::DocumentIncarnationTest;
use crate::data::documents::Documents;
use crate::data::edit::key_of;
use crate::data::filters::SearchFilter;
use crate::data::holders::{CheckedHolder, UniqueKey};
use crate::data::scan::Stop;
use crate::data::sizes::Sizes;
use crate::data::usable::plan_killed;
use crate::env::budget::rows_in;
use crate::log::overlay::View;

/// A query with its plan.
pub(crate) struct Search {
    pub(crate) collection: Arc<CollectionState>,
    pub(crate) filter: SearchFilter,
    /// The cost of parsing and planning, if that has not been counted.
    pub(crate) planning_rows: usize,
    pub(crate) sort: Option<Sort>,
    pub(super) access: Access,
    /// Tells a document from its twins.
    pub(super) shard_key: Option<Vec<u8>>,
    pub(crate) document_incarnation: Option<DocumentIncarnationTest>,
    /// The plan's order takes an `_id` for unique, and in this group it is not.
    twins_spoil_order: bool,
    /// See `try_wildcard_order`.
    pub(super) has_wildcard_order: bool,
    /// As in `Page`.
    pub(crate) may_have_twins: bool,
    /// Other ways to the same matches, until `race` has chosen among them.
    pub(super) rivals: Vec<Access>,
    /// Zero until `note_size`.
    pub(super) documents_in_all: u64,
    /// Its reader wants only a few of the collection's documents, at random.
    pub(crate) sample: Option<Sample>,
    /// For a part of a scan that has been split, the stored key of its index at which that ends.
    until: Option<Vec<u8>>,
    /// As in `Needs`.
    pub(crate) only_counts: bool,
    /// For a union, the indexes that its branches chose among. Any other plan goes on with its own alone.
    considered: Vec<Index>,
    pub(super) holder: CheckedHolder,
}

/// An index as it was when a search began, which is all that the search's time can need.
#[derive(Serialize, Deserialize)]
struct Considered {
    id: IndexId,
    multikey: bool,
    contents: Option<Contents>,
}

pub(super) enum Access {
    Point(DocumentKey),
    /// One leg, or one for each branch of the union.
    Ranges {
        legs: Vec<Leg>,
        union: Option<Union>,
        hints_id: bool,
    },
}

pub(crate) struct Leg {
    pub(crate) plan: Plan,
    /// Without one, the scan is of the documents, by `_id`.
    pub(crate) index: Option<Index>,
    /// Present if its entries can stand in for their documents.
    pub(crate) cover: Option<Box<Cover>>,
}

/// Where a search goes on from. Indexes may change between pages, so it carries what is needed to plan alike.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bookmark {
    considered: SmallVec<[Considered; 1]>,
    is_union: bool,
    until: Option<Vec<u8>>,
    index: Option<IndexId>,
    twins_spoil_order: bool,
    has_wildcard_order: bool,
    pub(super) stop: Stop,
    /// The cost so far.
    pub(crate) rows: usize,
}

impl Search {
    /// Whether `new` gives the same at `time` as at the end of time. It must cover each use that `new` makes of that.
    pub(crate) fn is_planned_as_now(collection: &CollectionState, time: Timestamp) -> bool {
        collection.hides_nothing(time) == collection.hides_nothing(Timestamp::MAX)
            && collection.indexes.iter().all(|index| index.was_as_now(time))
    }

    pub(crate) fn new(
        collection: Arc<CollectionState>,
        query: &Query,
        yields: &Yield,
        time: Timestamp,
        bookmark: Option<&Bookmark>,
    ) -> Result<Self> {
        let filter: Arc<_> = Filter::parse(trusted(&query.filter))?.into();
        if let Some(query) = collection.around_doubtful_index(query, &filter, time)? {
            return Self::new(collection, &query, yields, time, bookmark);
        }
        let filter = collection.complete(filter, &query.filter, time, bookmark.is_some())?;
        if let (None, None, None, true) = (&query.sort, &query.hint, bookmark, filter.is_plain())
            && collection.orphan_ranges.twinned.is_empty()
            && let Some(Ok(key)) = filter.equality("_id").map(|id| DocumentKey::for_id(collection.id(), id))
        {
            return Ok(Self {
                planning_rows: rows_in(query.filter.len()),
                ..Self::plain(collection, filter, Access::Point(key))
            });
        }
        let sort = query.parsed_sort()?;
        let [hint, min, max] = ["hint", "min", "max"].map(|name| field(trusted(query.hint.as_ref()?), name));
        let expiring = Expiry::of(query).map(|expiry| expiry.index);
        let ready_by = collection.time_for_indexes(time);
        let as_it_was = |it: &Considered| {
            let mut index = collection.index(it.id).filter(|index| index.is_ready_at(ready_by))?.clone();
            (index.state.multikey, index.contents) = (it.multikey, it.contents.clone().map(Arc::new));
            Some(index)
        };
        let earlier: Vec<_> = bookmark.iter().flat_map(|it| &it.considered).filter_map(as_it_was).collect();
        let is_offered =
            |index: &Index| expiring.map_or_else(|| collection.offers(index, &filter, hint), |id| id == index.id);
        let usable: SmallVec<[&Index; 8]> = match bookmark {
            Some(_) => earlier.iter().collect(),
            None => {
                collection.indexes.iter().filter(|index| index.is_ready_at(ready_by) && is_offered(index)).collect()
            }
        };
        let mut candidates: SmallVec<[_; 8]> = usable.iter().map(|index| index.candidate()).collect();
        if min.is_some() || max.is_some() {
            // The scan will meet an array's other items too.
            candidates.iter_mut().for_each(|candidate| candidate.contents = None);
        }
        let hint = expiring.map_or(hint, |_| usable.first().map(|index| index.spec.name().into()));
        let has_lost_an_index = bookmark.is_some_and(|bookmark| usable.len() < bookmark.considered.len());
        let needs = if filter.given("_id").is_some() { Needs::default() } else { yields.needs() };
        let mut plan = match (bookmark, &candidates[..]) {
            (Some(Bookmark { is_union: false, .. }), &[chosen]) => {
                plan_again(&filter, sort.as_ref(), chosen, needs.first.as_ref())
            }
            // The first page has obeyed any hint, or had to ignore it.
            _ => {
                plan_for(&filter, sort.as_ref(), hint.filter(|_| bookmark.is_none()), &candidates, needs.first.as_ref())
            }
        }
        .map_err(|error| if has_lost_an_index { plan_killed() } else { error })?;
        if min.is_some() || max.is_some() {
            let index = hint.and_then(|hint| hinted_special(hint, &candidates)).or(plan.index);
            let spec = index.map_or(IndexSpec::primary(), |chosen| candidates[chosen].spec);
            plan.confine(spec, min.and_then(|it| it.as_document()), max.and_then(|it| it.as_document()))?;
        }
        let bounds = |name| {
            let bounds = field(trusted(query.hint.as_ref()?), name)?.as_array()?;
            Some(bounds.into_iter().filter_map(|bound| Some(bound.ok()?.as_binary()?.bytes.to_vec())))
        };
        if let Some((starts, ends)) = bounds("from").zip(bounds("until")) {
            let kept: Vec<_> = starts.zip(ends).map(|(start, end)| KeyRange { start, end }).collect();
            let parts = plan.ranges.iter().flat_map(|range| kept.iter().filter_map(|keys| range.intersection(keys)));
            plan.ranges = parts.collect();
        }
        let until = bookmark.and_then(|bookmark| bookmark.until.clone());
        let twinned = &collection.orphan_ranges.twinned;
        let point = plan.point.as_ref().filter(|id| !twinned.may_contain(id));
        let goes_past_id =
            |sort: &Sort| sort.paths().skip_while(|path| *path != "_id").nth(1).is_some() || plan.point.is_some();
        let is_spoilt = |sort: &Sort| !twinned.is_empty() && goes_past_id(sort) || sort.mixes_collations();
        let twins_spoil_order = match bookmark {
            Some(bookmark) => bookmark.twins_spoil_order,
            None => point.is_none() && sort.as_ref().is_some_and(is_spoilt),
        };
        // No record is kept of the `_id`s that only a collation makes equal, so any of those may have twins.
        let is_twinned = |id| !twinned.is_empty() && encode_id(id).is_ok_and(|id| twinned.may_contain(&id));
        let may_have_twins = filter.equality("_id").is_none_or(is_twinned)
            && collection
                .shard_key
                .iter()
                .any(|key| key.twins_order(&filter, query.sort.as_deref().map(trusted)).is_some());
        let (mut rivals, mut considered) = (Vec::new(), Vec::new());
        let access = match point {
            Some(id) => Access::Point(DocumentKey::new(collection.id(), id)),
            None => {
                // An entry does not say whether its document is an orphan, and a twin's `_id` is followed by its place.
                let may_cover = collection.hides_nothing(time) && twinned.is_empty();
                let leg = |plan: Plan, may_cover: bool| {
                    let index = plan.index.map(|chosen| usable[chosen]);
                    let cover = |index: &Index| Cover::of(&plan, index.candidate(), &filter, sort.as_ref(), &needs);
                    let cover = index.filter(|_| may_cover).and_then(cover).map(Box::new);
                    let mut plan = plan.over_stored_keys();
                    // Only now, or a long end would be widened, and the part would run on into the next.
                    until.iter().for_each(|end| plan.clip(&KeyRange { start: Vec::new(), end: end.clone() }));
                    Leg { index: index.cloned(), cover, plan }
                };
                let is_natural =
                    |hint: bson::RawBsonRef| hint.as_document().is_some_and(|it| field(it, "$natural").is_some());
                let hints_id = plan.index.is_none() && hint.is_some_and(|hint| !is_natural(hint));
                let alone = |plan| Access::Ranges { legs: vec![leg(plan, may_cover)], union: None, hints_id };
                let may_unite = hint.is_none() && !plan.is_small && bookmark.is_none_or(|it| it.is_union);
                let union = may_unite.then(|| Union::plan(&filter, sort.as_ref(), &candidates, &plan)).flatten();
                let prefers_union = !plan.narrowed || bookmark.is_some();
                // A plain scan is no rival of a union, unless its order lets a limit end it.
                let is_rival = plan.narrowed || plan.is_sorted() && sort.is_some();
                rivals.extend(std::mem::take(&mut plan.rivals).into_iter().map(alone));
                let mut access = alone(plan);
                if let Some((union, plans)) = union {
                    let legs = plans.into_iter().map(|plan| leg(plan, false)).collect();
                    let mut other = Access::Ranges { legs, union: Some(union), hints_id };
                    if prefers_union {
                        std::mem::swap(&mut access, &mut other);
                    }
                    rivals.extend(is_rival.then_some(other));
                    considered.extend(usable.iter().copied().cloned());
                }
                access
            }
        };
        drop((candidates, usable));
        let planning_rows = rows_in(query.filter.len());
        let mut search = Self {
            has_wildcard_order: false,
            documents_in_all: 0,
            sample: needs.sample.filter(|_| filter.is_empty() && query.hint.is_none()),
            until,
            only_counts: needs.only_counts,
            rivals,
            collection,
            filter: SearchFilter::Parsed(filter),
            planning_rows,
            sort,
            access,
            shard_key: None,
            document_incarnation: None,
            twins_spoil_order,
            may_have_twins,
            considered,
            holder: CheckedHolder::default(),
        };
        if bookmark.is_some_and(|bookmark| bookmark.index != search.index()) {
            return Err(plan_killed().into());
        }
        if bookmark.is_some_and(|bookmark| bookmark.has_wildcard_order) {
            search.order_by_wildcard();
            search.skip_wildcard_arrays();
        }
        Ok(search)
    }

    /// Before its first page. A wildcard index does not know which paths have arrays, so this looks for their entries.
    /// A transaction's own writes have none, so it is not for one that has written.
    pub(crate) fn try_wildcard_order(&mut self, view: View<'_>) -> Result<()> {
        let ([leg @ Leg { plan, index: Some(index), .. }], Some(sort)) = (self.legs(), &self.sort) else {
            return Ok(());
        };
        let Some(arrays) = plan.wildcard_arrays(&index.spec, sort).filter(|_| self.union().is_none()) else {
            return Ok(());
        };
        let (table, prefix) = self.rows_of(leg);
        for range in arrays {
            let (start, end) = (&[&prefix, &range.start[..]].concat(), &[&prefix, &range.end[..]].concat());
            if view.scan(waybill_storage::Scan { table, start, end, reverse: false, one_document: false }).advance()? {
                return Ok(());
            }
        }
        self.order_by_wildcard();
        Ok(())
    }

    /// Its own transaction may have written some since the first page, and they would come out of order.
    fn skip_wildcard_arrays(&mut self) {
        if let (Access::Ranges { legs, .. }, Some(sort)) = (&mut self.access, &self.sort)
            && let [Leg { plan, index: Some(index), .. }] = &mut legs[..]
        {
            let arrays = plan.wildcard_arrays(&index.spec, sort).map_or(0, <[_]>::len);
            plan.ranges.truncate(plan.ranges.len() - arrays);
        }
    }

    fn order_by_wildcard(&mut self) {
        if let (Access::Ranges { legs, .. }, Some(sort)) = (&mut self.access, &self.sort) {
            legs.iter_mut().for_each(|leg| leg.plan.order_by_wildcard(sort));
            self.has_wildcard_order = true;
        }
    }

    /// Tests one document against the filter; see `Target::only`.
    pub(crate) fn only(collection: Arc<CollectionState>, filter: Arc<Filter>, only: &Document) -> Result<Self> {
        let first = key_of(&collection, only)?;
        let access = if collection.orphan_ranges.twinned.may_contain(first.encoded_id()) {
            let leg = Leg { plan: Plan::of_id(first.encoded_id().to_vec()), index: None, cover: None };
            Access::Ranges { legs: vec![leg], union: None, hints_id: false }
        } else {
            Access::Point(first)
        };
        let shard_key = trusted(only).get_binary("key").ok().map(|key| key.bytes.to_vec());
        Ok(Self { shard_key, ..Self::plain(collection, filter, access) })
    }

    /// With no sort, and nothing to choose.
    fn plain(collection: Arc<CollectionState>, filter: Arc<Filter>, access: Access) -> Self {
        Self {
            collection,
            filter: SearchFilter::Parsed(filter),
            planning_rows: 0,
            sort: None,
            access,
            shard_key: None,
            document_incarnation: None,
            twins_spoil_order: false,
            has_wildcard_order: false,
            may_have_twins: false,
            rivals: Vec::new(),
            documents_in_all: 0,
            sample: None,
            until: None,
            only_counts: false,
            considered: Vec::new(),
            holder: CheckedHolder::default(),
        }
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
        self.access.legs()
    }

    pub(crate) fn union(&self) -> Option<&Union> {
        if let Access::Ranges { union, .. } = &self.access { union.as_ref() } else { None }
    }

    /// Whether its legs are scanned side by side, in the order of the sort.
    pub(crate) fn is_merged(&self) -> bool {
        self.legs().first().is_some_and(|leg| leg.plan.merged_fields.is_some())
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

    /// Whether it scans one ordinary index, and has nothing left to choose.
    pub(crate) fn is_plain_scan(&self) -> bool {
        let is_ordinary = matches!(self.legs(), [Leg { index: Some(index), .. }] if index.spec.is_plain());
        is_ordinary && self.rivals.is_empty() && self.sample.is_none() && self.filter.is_plain()
    }

    pub(crate) fn finds_one_at_most(&self) -> bool {
        self.point().is_some() || self.unique_key().is_some()
    }

    pub(super) fn is_by_one_id(&self) -> bool {
        self.legs().iter().all(|leg| leg.plan.point.is_some())
    }

    pub(crate) fn is_ordered(&self) -> bool {
        !self.twins_spoil_order && self.legs().iter().all(|leg| leg.plan.is_sorted()) || self.rings().is_some()
    }

    /// Whether its filter takes its meaning from an index. A pin would not notice that change.
    pub(crate) fn needs_index(&self) -> bool {
        !self.filter.is_plain() && self.filter.needs_index()
    }

    /// As `Filter::measured`.
    pub(crate) fn measured(&self, body: Document) -> waybill_document::Result<Document> {
        if self.filter.is_plain() {
            return Ok(body);
        }
        Ok(self.filter.measured(trusted(&body))?.map_or(body, |measured| measured.into_bytes().into()))
    }

    /// If it is sorted by distance, and its index can give that order.
    pub(super) fn rings(&self) -> Option<Rings> {
        let [Leg { index: Some(index), .. }] = self.legs() else { return None };
        Rings::of(&self.filter, self.sort.as_ref()?, index.candidate())
    }

    /// A part of it, in no order: these ranges of its one index.
    pub(super) fn over(&self, ranges: Vec<KeyRange>) -> Self {
        let Leg { plan, index, .. } = &self.legs()[0];
        let leg = Leg { plan: plan.over(ranges), index: index.clone(), cover: None };
        self.through(Access::Ranges { legs: vec![leg], union: None, hints_id: false })
    }

    pub(super) fn through(&self, access: Access) -> Self {
        let (collection, filter, rivals, considered) =
            (self.collection.clone(), self.filter.clone(), Vec::new(), Vec::new());
        Self {
            collection,
            filter,
            planning_rows: 0,
            sort: None,
            access,
            shard_key: None,
            until: None,
            rivals,
            considered,
            holder: CheckedHolder::default(),
            ..*self
        }
    }

    pub(crate) fn bookmark(&self, stop: Stop, rows: usize) -> Bookmark {
        let indexes = match self.legs() {
            [leg] => leg.index.as_slice(),
            _ => &self.considered,
        };
        let note = |it: &Index| Considered {
            id: it.id,
            multikey: it.state.multikey,
            contents: it.contents.as_deref().cloned(),
        };
        Bookmark {
            considered: indexes.iter().map(note).collect(),
            until: self.until.clone(),
            is_union: self.union().is_some(),
            index: self.index(),
            twins_spoil_order: self.twins_spoil_order,
            has_wildcard_order: self.has_wildcard_order,
            stop,
            rows,
        }
    }

    /// As `bookmark`, for each of the parts that the rest of a long scan can be split into, in order.
    pub(crate) fn split(&self, view: View<'_>, mut stop: Stop, rows: usize) -> Vec<Bookmark> {
        // It is only a saving, so it waits for no disk.
        let cuts = stop.edge().and_then(|edge| self.cuts(view, edge).ok()).unwrap_or_default();
        let mut parts = Vec::new();
        for cut in cuts {
            let until = Some(cut[self.rows_of(&self.legs()[0]).1.len()..].to_vec());
            parts.push(Bookmark { until, ..self.bookmark(std::mem::replace(&mut stop, Stop::at(cut.into())), rows) });
        }
        parts.push(self.bookmark(stop, rows));
        parts
    }

    /// For its first page, which may be read on another thread.
    pub(crate) fn note_size(&mut self, sizes: &Sizes) {
        if self.point().is_none() {
            self.documents_in_all = sizes.of(self.collection.id()).documents;
        }
    }

    pub(super) fn unique_key(&self) -> Option<UniqueKey<'_>> {
        let [Leg { plan, index: Some(index), .. }] = self.legs() else { return None };
        UniqueKey::sought_by(self.collection.id(), plan, index)
    }

    pub(super) fn guess_holder(&self, documents: &Documents, unique: UniqueKey<'_>) -> Option<DocumentKey> {
        self.holder.key().or_else(|| documents.guess_holder(unique))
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
            let holder = self.guess_holder(documents, unique).filter(|holder| !is_written_early(holder))?;
            let body = &documents.peek(&holder)?;
            (self.holder.confirms(unique, &holder, body) && self.collection.shows(body, Timestamp::MAX))
                .then_some(holder)
        })
    }

    /// The `_id`s that a match can have, whatever is written to it, if the planner has worked them out.
    pub(crate) fn id_ranges(&self) -> Option<&[KeyRange]> {
        std::iter::once(&self.access).chain(&self.rivals).find_map(|access| match access.legs() {
            [Leg { plan, index: None, .. }] => Some(&plan.ranges[..]),
            _ => None,
        })
    }
}

impl Access {
    pub(super) fn legs(&self) -> &[Leg] {
        match self {
            Self::Point(_) => &[],
            Self::Ranges { legs, .. } => legs,
        }
    }
}

impl Leg {
    pub(crate) fn candidate(&self) -> Candidate<'_> {
        self.index.as_ref().map_or(Candidate::without_arrays(IndexSpec::primary()), Index::candidate)
    }
}

pub(crate) fn is_within(ranges: &[KeyRange], key: &[u8]) -> bool {
    ranges.get(ranges.partition_point(|range| *range.end <= *key)).is_some_and(|range| range.contains(key))
}
