//! What each index can do for a query, which is likely to be best, and which others are worth measuring against it.

use smallvec::SmallVec;

use super::{
    Candidate, Field, FirstOfEach, IndexSpec, KeyRange, Order, Plan,
    bounds::{Limits, Scan},
    entries::Skips,
    intervals::{Limit, has_position},
};
use crate::{Cap, Collation, Sort, filter::Condition};

const NARROWED_RIVALS_MAX: usize = 3;
/// Every page opens each of a merge's scans again.
pub(super) const MERGED_RUNS_MAX: usize = 200;

#[derive(Clone, Copy)]
pub(super) struct Wanted<'a> {
    pub filter: &'a Condition,
    pub sort: Option<&'a Sort>,
    pub first: Option<&'a FirstOfEach>,
}

/// Greater is better. Ties go to `_id`, which needs no second read, and then to the earlier index.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Merit {
    is_empty: bool,
    /// Every field of a unique index is listed, so there are few matches.
    is_unique: bool,
    listed: usize,
    bounded: bool,
    ordered: bool,
    skips: bool,
    fixed: usize,
    /// A sparse or partial index that holds every match has left other documents out.
    is_subset: bool,
}

impl Wanted<'_> {
    pub(super) fn best(self, candidates: &[Candidate]) -> Plan {
        let holds_all = |it: &Candidate| it.spec.keyed(self.filter, |filter| it.spec.holds_all(filter, it.multikey));
        let usable = candidates.iter().enumerate().filter(|(_, candidate)| holds_all(candidate));
        let options = usable.map(|(index, candidate)| self.consider(Some(index), *candidate, false));
        let options = options.filter(|(merit, plan)| plan.narrowed || merit.skips || merit.ordered && self.has_sort());
        let by_id = self.consider(None, Candidate::without_arrays(IndexSpec::primary()), false);
        // A capped collection is scanned in the order of insertion.
        let natural = candidates.iter().position(|it| !by_id.1.narrowed && !self.has_sort() && Cap::is_index(it.spec));
        let natural = natural.filter(|&index| holds_all(&candidates[index]));
        let scan = natural.map_or(by_id, |index| self.consider(Some(index), candidates[index], true));
        let mut options: SmallVec<[_; 2]> = [scan].into_iter().chain(options).collect();
        options.sort_by(|a, b| b.0.cmp(&a.0));
        let (merit, mut best) = options.remove(0);
        let spec = |plan: &Plan| plan.index.map_or(IndexSpec::primary(), |index| candidates[index].spec);
        best.is_small = merit.is_empty || merit.is_unique;
        let narrowing =
            |merit: &Merit, plan: &Plan| spec(plan).pattern().paths().take(merit.listed + usize::from(merit.bounded));
        let mut lacks_order = !merit.ordered && spec(&best).special().is_none();
        for (other_merit, other) in options.into_iter().filter(|_| !merit.is_empty && !merit.is_unique) {
            let narrows_otherwise = other_merit.is_subset
                || narrowing(&other_merit, &other).any(|path| narrowing(&merit, &best).all(|ours| ours != path));
            if other_merit.ordered && std::mem::take(&mut lacks_order)
                || narrows_otherwise && best.rivals.len() < NARROWED_RIVALS_MAX
                || other.index.is_none() && best.is_negative && !merit.skips
            {
                best.rivals.push(other);
            }
        }
        best
    }

    pub(super) fn has_sort(self) -> bool {
        self.sort.is_some_and(|sort| !sort.fields.is_empty())
    }

    pub(super) fn consider(self, index: Option<usize>, candidate: Candidate, is_hinted: bool) -> (Merit, Plan) {
        let Candidate { spec, multikey, contents } = candidate;
        let fields = &spec.pattern().fields[..];
        // Otherwise its keys may be long ones, which lie in no useful order.
        let is_regular = spec.special().is_none() && (!multikey || contents.is_some());
        let collates_alike = spec.collation() == Collation::current();
        let can_sort = is_regular && (collates_alike || Cap::is_index(spec));
        spec.keyed(self.filter, |filter| {
            let limits = &mut Limits::new(fields, filter, multikey, contents);
            let Scan { ranges, listed, fixed, bounded } =
                spec.special().map_or_else(|| Scan::within(limits), |special| special.scan(filter, multikey));
            let is_subset = spec.is_sparse() || spec.partial_filter().is_some();
            let is_short = index.is_none() || !ranges.iter().any(KeyRange::is_long);
            let sort = self.sort.filter(|_| self.has_sort());
            let can_sort = can_sort && (is_short || !multikey);
            let reverse = sort.map_or(Some(false), |sort| can_sort.then(|| direction(sort, limits, fixed))?);
            let mut plan = Plan {
                index,
                ranges,
                reverse: reverse.unwrap_or(false),
                ordered: reverse.is_some(),
                listed: listed == fields.len() && spec.special().is_none(),
                leads_with_values: listed > 0,
                narrowed: listed > 0 || bounded || is_subset,
                is_negative: listed == 0
                    && !is_subset
                    && spec.special().is_none()
                    && limits.get(0).is_some_and(Limit::is_open),
                once: is_regular && is_short && (fixed..fields.len()).all(|field| limits.reach(field) == 0),
                ..Plan::default()
            };
            if index.is_some() && can_sort && collates_alike && is_short && spec.is_plain() {
                if let Some((merged, reverse)) = sort.and_then(|sort| merging(sort, limits, fixed, listed)) {
                    (plan.merged_fields, plan.reverse) = (Some(merged), reverse);
                }
                plan.skips =
                    self.first.filter(|_| plan.is_sorted()).and_then(|first| skips(first, limits, listed, candidate));
                if plan.narrowed || is_hinted || plan.merged_fields.is_some() || plan.skips.is_some() {
                    let later = listed + usize::from(bounded)..fields.len();
                    plan.later_limits =
                        later.filter_map(|it| Some((it, ranges_of(limits.get(it)?, &fields[it])?))).collect();
                    plan.exact = limits.are_exact();
                }
            }
            let merit = Merit {
                is_empty: plan.ranges.is_empty(),
                is_unique: (index.is_none() || spec.is_unique()) && listed == fields.len(),
                listed,
                bounded,
                ordered: plan.is_sorted(),
                skips: plan.skips.is_some(),
                fixed,
                is_subset,
            };
            (merit, plan)
        })
    }
}

/// As that field's part of a key.
fn ranges_of(limit: &Limit, field: &Field) -> Option<Vec<KeyRange>> {
    let ranges = limit.intervals.iter().map(|interval| interval.after(&[], field));
    match field.order {
        Order::Ascending => Some(ranges.collect()),
        Order::Descending => Some(ranges.rev().collect()),
        _ => None,
    }
}

/// Whether to scan backwards to get the sort's order, or nothing if neither way does. So many leading fields are `fixed`.
fn direction(sort: &Sort, limits: &mut Limits, fixed: usize) -> Option<bool> {
    let fields = limits.fields;
    let position = |path: &str| fields.iter().position(|field| *field.path == *path);
    // An array sorts by its least item, which need not be the one that the ranges hold.
    if sort.paths().filter_map(position).any(|field| limits.reach(field) > 0) {
        return None;
    }
    let mut is_constant = |path: &str| {
        position(path).is_some_and(|field| {
            field < fixed
                || limits.reach(field) == 0
                    && limits.get(field).is_some_and(|it| it.is_listed() && it.intervals.len() == 1)
        })
    };
    // Entries with equal keys lie in `_id` order, by the simple collation. By any other, even two `_id`s may tie.
    let is_simple = Collation::current().is_simple();
    let mut scanned = fields.iter().chain(IndexSpec::primary().pattern().fields.iter().filter(|_| is_simple));
    let mut reverse = None;
    for wanted in &sort.fields {
        if is_constant(&wanted.path) {
            continue;
        }
        let field = scanned.find(|field| !is_constant(&field.path))?;
        let opposite = field.order != wanted.order;
        if field.path != wanted.path || field.order == Order::Hashed || *reverse.get_or_insert(opposite) != opposite {
            return None;
        }
        if is_simple && &*field.path == "_id" {
            break;
        }
    }
    Some(reverse.unwrap_or(false))
}

/// The fewest leading fields for each of whose listed values the entries are in the sort's order, and the `direction`.
fn merging(sort: &Sort, limits: &mut Limits, fixed: usize, listed: usize) -> Option<(usize, bool)> {
    // No entry is skipped for its hash, so a later hashed field is constant only among matches, and a merge compares entries.
    if let Some(hashed) = limits.fields.iter().position(|field| field.order == Order::Hashed)
        && (sort.paths().any(|path| *path == *limits.fields[hashed].path)
            || hashed >= listed && limits.get(hashed).is_some())
    {
        return None;
    }
    let mut runs = 1;
    for fields in fixed..=listed {
        if let Some(reverse) = direction(sort, limits, fields) {
            return Some((fields, reverse));
        }
        runs *= (fields < listed).then(|| limits.get(fields))??.intervals.len();
        if runs > MERGED_RUNS_MAX {
            break;
        }
    }
    None
}

fn skips(first: &FirstOfEach, limits: &mut Limits, listed: usize, candidate: Candidate) -> Option<Box<Skips>> {
    let field =
        limits.fields.iter().take(listed + 1).position(|it| *it.path == first.path && it.order != Order::Hashed)?;
    let meets_every_value = limits.reach(field) == 0
        || first.is_of_items
            && !has_position(&first.path)
            && (0..limits.fields.len()).all(|field| limits.reach(field) == 0 || limits.get(field).is_none());
    let contents = first.is_of_items.then(|| candidate.contents.cloned().unwrap_or_default());
    meets_every_value.then(|| Box::new(Skips { field, count: first.count, contents }))
}
