//! Plans. They follow from the query and the indexes alone, with no statistics, so that every page of a scan plans
//! alike on whichever node is primary.

use bson::{RawBsonRef, RawDocument};

use super::{
    Contents, FirstOfEach, IndexSpec, KeyPattern, KeyRange, bounds::Limits, choice::Wanted, describe::Ends,
    entries::Skips, long,
};
use crate::{Collation, Filter, Result, Sort, filter::Condition, key, value::Value};

#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub spec: &'a IndexSpec,
    /// Whether any document's keys have ever been `multikey`.
    pub multikey: bool,
    /// Absent if that is not known: the index is of format 29, is no ordinary one, or has had a long key.
    pub contents: Option<&'a Contents>,
}

impl<'a> Candidate<'a> {
    pub fn without_arrays(spec: &'a IndexSpec) -> Self {
        Self { spec, multikey: false, contents: None }
    }

    /// For `explain`: each path, and the values of it that a scan for this condition visits.
    pub(super) fn describe(self, condition: &Condition) -> Vec<(&'a str, Vec<String>)> {
        self.spec.keyed(condition, |condition| {
            let mut limits = Limits::new(&self.spec.pattern().fields, condition, self.multikey, self.contents);
            let ordinary = self.spec.pattern().listed().iter().take_while(|field| !field.is_special());
            let describe = |(position, field): (usize, &'a super::Field)| {
                let limit = limits.get(position).map(|it| Ends::of(condition, &field.path).describe(&it.intervals));
                (&*field.path, limit.unwrap_or_else(|| vec!["[MinKey, MaxKey]".to_owned()]))
            };
            ordinary.enumerate().map(describe).collect()
        })
    }

    pub fn bounds(self, filter: &Filter) -> Vec<(&'a str, Vec<String>)> {
        filter.collation().bounded(|| Ok(self.describe(&filter.root))).unwrap_or_default()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// A position among the candidates. Without one the scan is by `_id`, perhaps of the whole collection.
    pub index: Option<usize>,
    /// Ascending and disjoint, even if `reverse`. They hold every match, and perhaps more. A multikey index may hold
    /// one document several times.
    pub ranges: Vec<KeyRange>,
    pub reverse: bool,
    /// Whether the scan's order satisfies the sort. True if there is none.
    pub ordered: bool,
    /// The encoded `_id`, if the filter fixes it.
    pub point: Option<Vec<u8>>,
    /// Whether the filter lists the values of every field scanned, as `$in` does.
    pub listed: bool,
    /// Whether it lists those of the first field, at least.
    pub leads_with_values: bool,
    /// Whether it is likely to read less than the whole collection.
    pub narrowed: bool,
    /// Whether it has no ranges, or only keys of a unique index.
    pub is_small: bool,
    /// Whether only a negation narrows it, so that it may well read more than a plain scan.
    pub is_negative: bool,
    /// Whether no document has two keys in the ranges.
    pub once: bool,
    /// Whether every document that has a key in the ranges, and within `later_limits`, is a match.
    pub exact: bool,
    /// Present if the sort's order can be had by merging one scan for each value of so many leading fields.
    pub merged_fields: Option<usize>,
    /// For fields that the ranges do not limit: the position of each, and the ranges of its part of a key.
    pub(super) later_limits: Vec<(usize, Vec<KeyRange>)>,
    pub(super) skips: Option<Box<Skips>>,
    /// Other plans, one of which may read far less. Each is what a hint of its index would give.
    pub rivals: Vec<Plan>,
    /// The keys that `min` and `max` allow, if `ranges` may hold others.
    pub confined_to: Option<KeyRange>,
}

impl Plan {
    /// Finds one encoded `_id`.
    pub fn of_id(id: Vec<u8>) -> Self {
        Self {
            index: None,
            ranges: vec![KeyRange::prefixed(id.clone())],
            reverse: false,
            ordered: true,
            point: Some(id),
            listed: true,
            leads_with_values: true,
            narrowed: true,
            is_small: true,
            ..Self::default()
        }
    }

    /// Whether it satisfies the sort, as it is or merged.
    pub fn is_sorted(&self) -> bool {
        self.ordered || self.merged_fields.is_some()
    }

    /// The same scan, of ranges that did not come from the filter.
    pub fn over(&self, ranges: Vec<KeyRange>) -> Self {
        let Self { index, reverse, ordered, leads_with_values, .. } = *self;
        Self { index, ranges, reverse, ordered, leads_with_values, narrowed: true, ..Self::default() }
    }

    /// `min` and `max`: scans the keys from one up to the other, whatever the filter. `index` is the plan's.
    pub fn confine(&mut self, index: &IndexSpec, min: Option<&RawDocument>, max: Option<&RawDocument>) -> Result<()> {
        let key = index.pattern();
        let encode = |bound: &RawDocument| {
            let fits = index.special().is_none() && key.paths().eq(Value::from(bound).fields().map(|(path, _)| path));
            ensure!(fits, 51174, "The index chosen is not compatible with min/max");
            index.collation().apply(|| key.encode_bound(bound))
        };
        let full = KeyRange::full();
        let range = KeyRange { start: min.map_or(Ok(full.start), encode)?, end: max.map_or(Ok(full.end), encode)? };
        ensure!(range.start < range.end, 51175, "The value provided for min() does not come before that for max()");
        *self = Self { confined_to: Some(range.clone()).filter(KeyRange::is_long), ..self.over(vec![range]) };
        Ok(())
    }

    /// Leaves out the keys beyond `keys`, and so the matches that have only those.
    pub fn clip(&mut self, keys: &KeyRange) {
        self.ranges = self.ranges.iter().filter_map(|range| range.intersection(keys)).collect();
    }

    /// The last step: the same plan, in terms of the keys that an index stores. An `_id` is always stored whole.
    pub fn over_stored_keys(mut self) -> Self {
        if self.index.is_some() && self.ranges.iter().any(KeyRange::is_long) {
            let is_point = |range: &KeyRange| *range == KeyRange::prefixed(range.start.clone());
            self.ranges = long::stored_ranges(&self.ranges, self.listed && self.ranges.iter().all(is_point));
        }
        self
    }
}

/// As in MongoDB, a hint that names a sparse or partial index is obeyed even if the index leaves matches out.
/// One that names any other index which would is ignored.
pub fn plan(filter: &Filter, sort: Option<&Sort>, hint: Option<RawBsonRef>, candidates: &[Candidate]) -> Result<Plan> {
    plan_for(filter, sort, hint, candidates, None)
}

/// The plan of an index that an earlier page has chosen, as the only candidate.
pub fn plan_again(
    filter: &Filter,
    sort: Option<&Sort>,
    chosen: Candidate,
    first: Option<&FirstOfEach>,
) -> Result<Plan> {
    filter.collation().bounded(|| Ok(Wanted { filter: &filter.root, sort, first }.consider(Some(0), chosen, true).1))
}

/// As `plan`, for a reader that may need only some of the matches.
pub fn plan_for(
    filter: &Filter,
    sort: Option<&Sort>,
    hint: Option<RawBsonRef>,
    candidates: &[Candidate],
    first: Option<&FirstOfEach>,
) -> Result<Plan> {
    filter.collation().bounded(|| {
        let hint = hint.map(|hint| Hint::parse(hint, candidates)).transpose()?.flatten();
        if let Some(specials) = &filter.specials {
            ensure!(hint.is_none() || specials.text.is_none(), BadValue, "text and hint not allowed in same query");
            specials.check_indexed()?;
        }
        let hint = hint.filter(|hint| match hint {
            Hint::Index(index) => filter.is_for_stored() || candidates[*index].spec.takes_hint(&filter.root),
            Hint::Id => true,
        });
        if !matches!(hint, Some(Hint::Index(_)))
            && let Some(id) = filter.equal_value("_id")
        {
            return Ok(Plan::of_id(key::of(id.view())));
        }
        let wanted = Wanted { filter: &filter.root, sort, first };
        Ok(match hint {
            Some(Hint::Index(index)) => wanted.consider(Some(index), candidates[index], true).1,
            Some(Hint::Id) => wanted.consider(None, Candidate::without_arrays(IndexSpec::primary()), true).1,
            None => wanted.best(candidates),
        })
    })
}

/// The text, geospatial or wildcard index that the hint names, if any. A plan may have ignored it.
pub fn hinted_special(hint: RawBsonRef, candidates: &[Candidate]) -> Option<usize> {
    let Ok(Some(Hint::Index(index))) = Hint::parse(hint, candidates) else { return None };
    candidates[index].spec.special().map(|_| index)
}

enum Hint {
    Index(usize),
    Id,
}

impl Hint {
    fn parse(hint: RawBsonRef, candidates: &[Candidate]) -> Result<Option<Self>> {
        let find = |is_it: &dyn Fn(&IndexSpec) -> bool| match candidates.iter().position(|c| is_it(c.spec)) {
            Some(index) if candidates[index].spec.collation() == Collation::current() => Some(Self::Index(index)),
            _ if is_it(IndexSpec::primary()) => Some(Self::Id),
            index => index.map(Self::Index),
        };
        let find_only = |pattern: KeyPattern| {
            let keyed = || candidates.iter().map(|c| c.spec).filter(|spec| *spec.pattern() == pattern);
            let is_spare =
                |spec: &IndexSpec| keyed().any(|other| other.name() != spec.name() && spec.is_spare_of(other));
            let mut names = keyed().filter(|spec| !is_spare(spec)).map(IndexSpec::name);
            if let (Some(a), Some(b)) = (names.next(), names.next()) {
                bail!(IndexNotFound, "Hint matched multiple indexes, must hint by index name. Matched: {a} and {b}");
            }
            Ok(find(&|spec| *spec.pattern() == pattern))
        };
        let found = match hint {
            RawBsonRef::String(name) => find(&|spec| spec.name() == name),
            RawBsonRef::Document(pattern) if pattern.is_empty() => return Ok(None),
            RawBsonRef::Document(pattern) => match Value::from(pattern).get("$natural").integer() {
                // Forwards it is the way to ask for a scan of the collection. Backwards it can only be for the order.
                Some(1) => Some(Self::Id),
                Some(-1) => return Err(crate::sort::no_natural_order()),
                _ => KeyPattern::of_index(pattern).map_or(Ok(None), find_only)?,
            },
            _ => bail!(FailedToParse, "hint must be either a string or nested object"),
        };
        found.map(Some).ok_or_else(|| error!(BadValue, "hint provided does not correspond to an existing index"))
    }
}
