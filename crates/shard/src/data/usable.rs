//! Which indexes a search may use at its time.
//!
//! Invariant: a filter means the same in every search at one time, or the search fails. `$text` takes its fields from an index,
//! and so may `$geoNear`. Only one that was ready at that time gives them, so a successor never stands in for it.

use std::sync::Arc;

use bson::{RawArrayBuf, RawBsonRef, cstr};
use waybill_document::{Cap, Code, Error, Filter, KeyPattern, UNLISTED_INDEXES, field, trusted};
use waybill_protocol::{Query, Timestamp};

use crate::data::collections::{Build, CollectionState, Index};

impl CollectionState {
    /// The time by which an index must have been ready. Any will do for a group that owned nothing, and so shows nothing.
    pub(super) fn time_for_indexes(&self, time: Timestamp) -> Timestamp {
        let has_later = !self.indexes.iter().all(|index| index.was_as_now(time));
        let owned_nothing = |group| has_later && !self.definition.ownership.included_at(group, time);
        if self.orphan_ranges.group().is_some_and(owned_nothing) { Timestamp::MAX } else { time }
    }

    /// Whether a query that begins now may go by this index. A client's hint cannot name the one that a capped collection or a
    /// time series has for itself, but to ask for the natural order.
    pub(super) fn offers(&self, index: &Index, filter: &Filter, hint: Option<RawBsonRef>) -> bool {
        let is_own = || {
            let option = UNLISTED_INDEXES.iter().find(|(_, name)| *name == index.spec.name());
            option.is_some_and(|(option, _)| field(trusted(&self.definition.options), option).is_some())
                && self.indexes.iter().all(|other| other.id >= index.id || other.spec.name() != index.spec.name())
        };
        let names_listed = |hint: RawBsonRef| {
            hint.as_str() != Some(Cap::INDEX) && hint.as_document().is_none_or(|pattern| !pattern.is_empty())
        };
        let is_withheld = || hint.is_some_and(names_listed) && is_own() || index.spec.has_doubtful_entries();
        !index.spec.is_hidden() && (filter.is_for_stored() || !is_withheld())
    }

    /// If the query hints a partial index with doubtful entries: one that finds, without that, what the index should hold.
    /// Its successor stands in only at later times, so all of a search's pages agree.
    pub(super) fn around_doubtful_index(
        &self,
        query: &Query,
        filter: &Filter,
        time: Timestamp,
    ) -> Result<Option<Query>, Error> {
        let Some(options) = query.hint.as_deref().map(trusted).filter(|_| !filter.is_for_stored()) else {
            return Ok(None);
        };
        let is_named = |index: &Index| match field(options, "hint") {
            Some(RawBsonRef::Document(key)) => KeyPattern::of_index(key).is_ok_and(|key| key == *index.spec.pattern()),
            name => name == Some(index.spec.name().into()),
        };
        let is_avoided = |index: &&Index| {
            index.spec.tests_places()
                && !index.spec.is_hidden()
                && (index.spec.has_doubtful_entries() || time < index.promoted_at)
                && is_named(index)
        };
        let Some(index) = self.indexes.iter().find(is_avoided) else { return Ok(None) };
        if options.iter().count() > 1 || index.spec.collation() != filter.collation() {
            let message =
                format!("the index {} serves this hint only once the upgrade is finalised", index.spec.name());
            return Err(Error::new(Code::IllegalOperation, message));
        }
        let mut narrowed = trusted(&query.filter).to_owned();
        narrowed.append(cstr!("$and"), RawArrayBuf::from_iter(index.spec.partial_filter()));
        Ok(Some(Query { filter: narrowed.into_bytes().into(), sort: query.sort.clone(), hint: None }))
    }

    /// As `Filter::with_indexes`, for a search at `time`. One that `is_resumed` goes on though its index has been hidden.
    pub(crate) fn complete(
        &self,
        filter: Arc<Filter>,
        source: &[u8],
        time: Timestamp,
        is_resumed: bool,
    ) -> Result<Arc<Filter>, Error> {
        let filter = if filter.needs_index() { self.bind(&filter, source, time, is_resumed)?.into() } else { filter };
        Ok(if self.cap.is_some() { Arc::unwrap_or_clone(filter).hiding_positions().into() } else { filter })
    }

    fn bind(&self, filter: &Filter, source: &[u8], time: Timestamp, is_resumed: bool) -> Result<Filter, Error> {
        let bind = |time, takes_hidden: bool| {
            let is_usable = |index: &&Index| {
                index.serves_since(filter, time).is_some() && (takes_hidden || !index.spec.is_hidden())
            };
            Filter::with_indexes(trusted(source), self.indexes.iter().filter(is_usable).map(|index| &*index.spec))
        };
        let time = self.time_for_indexes(time);
        let bound = bind(time, false)?;
        if bound.check_indexed().is_ok() {
            Ok(bound)
        } else if is_resumed {
            let bound = bind(time, true)?;
            bound.check_indexed().map(|()| bound).map_err(|_| plan_killed())
        } else if bind(Timestamp::MAX, false)?.check_indexed().is_ok() {
            Err(Error::new(Code::SnapshotUnavailable, "the index that this search needs is newer than its snapshot"))
        } else {
            Ok(bound)
        }
    }

    /// Since when the filter had meant what it does at `time`.
    pub(crate) fn bound_as_of(&self, filter: &Filter, time: Timestamp) -> Timestamp {
        let sources = self.indexes.iter().filter(|index| filter.depends_on(&index.spec));
        sources.filter_map(|index| index.serves_since(filter, time)).max().unwrap_or_default()
    }

    /// Whether a `$geoNear` with no `key` may go by this index of the `next` definition, though it went by another field before.
    /// The index then serves such a search only from now on. So does a successor that finds other documents than its index did.
    pub(crate) fn promotes(&self, next: &Self, index: &Index) -> bool {
        let is_shown = |state: &Self, id| state.index(id).is_some_and(|it| !it.spec.is_hidden());
        let was_hidden = !is_shown(self, index.id);
        let was_preferred = |it: &Index| it.spec.outranks(&index.spec) || was_hidden && it.spec.is_geospatial();
        let gives_way = |it: &Index| was_preferred(it) && is_shown(self, it.id) && !is_shown(next, it.id);
        let has_stand_in = || self.indexes.iter().any(|it| it.spec.is_geospatial() && is_shown(self, it.id));
        let is_replaced = |it: &Index| it.spec.name() == index.spec.name() && next.index(it.id).is_none();
        if index.may_be_promoted() && self.index(index.id).is_some() && self.indexes.iter().any(is_replaced) {
            return true;
        }
        index.spec.is_geospatial()
            && self.index(index.id).is_some_and(|held| held.is_ready_at(Timestamp::MAX))
            && (was_hidden && is_shown(next, index.id) && has_stand_in() || self.indexes.iter().any(gives_way))
    }
}

impl Index {
    pub(super) fn may_be_promoted(&self) -> bool {
        self.spec.is_geospatial() || self.spec.is_text() || self.spec.tests_places()
    }

    /// Whether it serves the same searches at `time` as at the end of time.
    pub(super) fn was_as_now(&self, time: Timestamp) -> bool {
        self.is_ready_at(time) == self.is_ready_at(Timestamp::MAX) && self.promoted_at <= time
    }

    /// As `ready_as_of`, for giving this filter its meaning.
    fn serves_since(&self, filter: &Filter, time: Timestamp) -> Option<Timestamp> {
        let ready = self.ready_as_of(time)?;
        Some(if filter.is_keyless() || self.spec.is_text() { ready.max(self.promoted_at) } else { ready })
            .filter(|since| *since <= time)
    }

    /// When it became ready, if it had by `time`.
    pub(super) fn ready_as_of(&self, time: Timestamp) -> Option<Timestamp> {
        match self.state.build {
            Build::Ready(at) if at <= time => Some(at),
            _ => None,
        }
    }
}

pub(super) fn plan_killed() -> Error {
    Error::new(Code::QueryPlanKilled, "the index that the cursor was using has been dropped")
}
