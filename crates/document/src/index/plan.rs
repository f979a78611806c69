//! Choosing how to scan. The choice follows from the query and the indexes alone, with no statistics, so that every
//! page of a scan chooses alike on whichever node is primary.

use bson::{RawBsonRef, RawDocument};
use smallvec::SmallVec;

use super::{IndexSpec, KeyPattern, KeyRange, Order, bounds, bounds::Scan, long};
use crate::{Collation, Filter, Result, Sort, filter::Condition, key, value::Value};

const RIVALS_MAX: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub spec: &'a IndexSpec,
    /// Whether any document's keys have ever been `multikey`.
    pub multikey: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// Plans by other fields, one of which may read far less. Each is what `plan` would give if its index were the only one.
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
            rivals: Vec::new(),
            confined_to: None,
        }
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
        self.confined_to = Some(range.clone()).filter(KeyRange::is_long);
        (self.ranges, self.point, self.listed, self.narrowed) = (vec![range], None, false, true);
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
        Self { rivals: self.rivals.into_iter().map(Self::over_stored_keys).collect(), ..self }
    }
}

/// As in MongoDB, a hint that names a sparse or partial index is obeyed even if the index leaves matches out.
pub fn plan(filter: &Filter, sort: Option<&Sort>, hint: Option<RawBsonRef>, candidates: &[Candidate]) -> Result<Plan> {
    filter.collation().bounded(|| {
        let hint = hint.map(|hint| Hint::parse(hint, candidates)).transpose()?.flatten();
        if let Some(specials) = &filter.specials {
            ensure!(hint.is_none() || specials.text.is_none(), BadValue, "text and hint not allowed in same query");
            specials.check_indexed()?;
        }
        if !matches!(hint, Some(Hint::Index(_)))
            && let Some(id) = filter.equal_value("_id")
        {
            return Ok(Plan::of_id(key::of(id.view())));
        }
        let filter = &filter.root;
        Ok(match hint {
            Some(Hint::Index(index)) => consider(filter, sort, Some(index), candidates[index]).1,
            Some(Hint::Id) => consider(filter, sort, None, Candidate { spec: IndexSpec::primary(), multikey: false }).1,
            None => best(filter, sort, candidates),
        })
    })
}

pub(super) fn best(filter: &Condition, sort: Option<&Sort>, candidates: &[Candidate]) -> Plan {
    let by_id = consider(filter, sort, None, Candidate { spec: IndexSpec::primary(), multikey: false });
    let usable = candidates
        .iter()
        .enumerate()
        .filter(|(_, c)| c.spec.keyed(filter, |filter| c.spec.holds_all(filter, c.multikey)));
    let options = usable.map(|(index, candidate)| consider(filter, sort, Some(index), *candidate));
    let mut options: SmallVec<[_; 2]> = options.filter(|option| option.0 > by_id.0).collect();
    options.sort_by(|a, b| b.0.cmp(&a.0));
    let mut options = options.into_iter();
    let Some((merit, mut best)) = options.next() else { return by_id.1 };
    if !merit.is_empty && !merit.is_unique {
        let leading = |plan: &Plan| plan.index.and_then(|index| candidates[index].spec.pattern().paths().next());
        let rivals = options.map(|(_, plan)| plan).filter(|plan| plan.narrowed && leading(plan) != leading(&best));
        best.rivals = rivals.take(RIVALS_MAX).collect();
    }
    best
}

/// Greater is better. Ties go to `_id`, which needs no second read, and then to the earlier index.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Merit {
    is_empty: bool,
    /// Every field of a unique index is listed, so there are few matches.
    is_unique: bool,
    listed: usize,
    bounded: bool,
    ordered: bool,
    fixed: usize,
    /// A sparse or partial index that holds every match has left other documents out.
    is_subset: bool,
}

fn consider(filter: &Condition, sort: Option<&Sort>, index: Option<usize>, candidate: Candidate) -> (Merit, Plan) {
    let fields = &candidate.spec.pattern().fields;
    let Scan { ranges, listed, fixed, bounded } =
        candidate.spec.keyed(filter, |filter| match candidate.spec.special() {
            Some(special) => special.scan(filter, candidate.multikey),
            None => Scan::new(fields, filter, candidate.multikey),
        });
    let reverse = sort.map_or(Some(false), |sort| direction(filter, sort, candidate));
    let is_unique = (index.is_none() || candidate.spec.is_unique()) && listed == fields.len();
    let ordered = reverse.is_some();
    let is_subset = candidate.spec.is_sparse() || candidate.spec.partial_filter().is_some();
    let merit = Merit { is_empty: ranges.is_empty(), is_unique, listed, bounded, ordered, fixed, is_subset };
    let narrowed = listed > 0 || bounded || is_subset;
    (
        merit,
        Plan {
            index,
            ranges,
            reverse: reverse.unwrap_or(false),
            ordered,
            point: None,
            listed: listed == fields.len() && candidate.spec.special().is_none(),
            leads_with_values: listed > 0,
            narrowed,
            rivals: Vec::new(),
            confined_to: None,
        },
    )
}

/// Whether to scan backwards to get the sort's order, or nothing if neither way does.
fn direction(filter: &Condition, sort: &Sort, candidate: Candidate) -> Option<bool> {
    // An array sorts by its least item, which need not be the one that the ranges hold.
    if candidate.multikey && !sort.fields.is_empty() {
        return None;
    }
    if candidate.spec.collation() != Collation::current() || candidate.spec.special().is_some() {
        return sort.fields.is_empty().then_some(false);
    }
    let fields = &candidate.spec.pattern().fields;
    let is_constant = |path: &str| {
        fields.iter().any(|field| *field.path == *path)
            && bounds::intervals(filter, path, false).is_some_and(|all| matches!(&all[..], [one] if one.is_point))
    };
    // Entries with equal keys lie in `_id` order, by the simple collation. By any other, even two `_id`s may tie.
    let is_simple = Collation::current().is_simple();
    let scanned = fields.iter().chain(IndexSpec::primary().pattern().fields.iter().filter(|_| is_simple));
    let mut scanned = scanned.filter(|field| !is_constant(&field.path));
    let mut reverse = None;
    for wanted in sort.fields.iter().filter(|field| !is_constant(&field.path)) {
        let field = scanned.next().filter(|field| field.path == wanted.path && field.order != Order::Hashed)?;
        let opposite = field.order != wanted.order;
        if *reverse.get_or_insert(opposite) != opposite {
            return None;
        }
        if is_simple && &*field.path == "_id" {
            break;
        }
    }
    Some(reverse.unwrap_or(false))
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
            let mut names = candidates.iter().filter(|c| *c.spec.pattern() == pattern).map(|c| c.spec.name());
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
