//! From a condition to the values that one path can have in its matches.

use super::{
    Field, KeyRange, Order,
    range::{after, before},
};
use crate::{
    Collation,
    filter::{Comparison, Condition, Test},
    key, path,
    regex::Regex,
    value::{Kind, Value},
    work,
};

/// Some of one field's values, as ascending keys.
#[derive(Clone)]
pub(super) struct Interval {
    pub range: KeyRange,
    /// Whether it is the one value whose key is `range.start`.
    pub is_point: bool,
}

impl Interval {
    fn point(value: Value) -> Self {
        Self { range: KeyRange::prefixed(key::of(value)), is_point: true }
    }

    fn between(start: Vec<u8>, end: Vec<u8>) -> Self {
        work::charge(work::ENTRY_WORK + start.len() + end.len());
        Self { range: KeyRange { start, end }, is_point: false }
    }

    fn of_kind(kind: Kind) -> Self {
        let bytes = key::first_bytes(kind);
        Self::between(vec![bytes.start], vec![bytes.end])
    }

    pub(super) fn point_after(&self, prefix: &[u8], field: &Field) -> Vec<u8> {
        // It will be both ends of a range.
        work::charge(2 * (work::ENTRY_WORK + prefix.len() + self.range.start.len()));
        let mut key = [prefix, &self.range.start].concat();
        field.arrange(&mut key, prefix.len());
        key
    }

    pub(super) fn after(&self, prefix: &[u8], field: &Field) -> KeyRange {
        work::charge(work::ENTRY_WORK + 2 * prefix.len() + self.range.start.len() + self.range.end.len());
        let range = if field.order == Order::Descending { &self.range.inverted() } else { &self.range };
        KeyRange { start: [prefix, &range.start].concat(), end: [prefix, &range.end].concat() }
    }
}

/// What a condition says of one path.
pub(super) struct Limit {
    /// Sorted and disjoint. Every match has a key in one.
    pub intervals: Vec<Interval>,
    /// Whether every document that has a key in one passes the condition.
    pub is_tight: bool,
}

/// As a `reach`, for a path that may meet an array anywhere.
pub(super) const ANYWHERE: usize = usize::MAX;

impl Limit {
    /// `reach` is the length of the longest start of the path that has held an array, or zero.
    pub(super) fn of(condition: &Condition, path: &str, reach: usize) -> Option<Self> {
        // In an array a filter reads a number both as a position and as a name, which keys do not.
        if reach > 0 && has_position(path) { None } else { of_condition(condition, path, reach) }
    }

    fn loose(intervals: Vec<Interval>) -> Self {
        Self { intervals, is_tight: false }
    }

    pub(super) fn and(self, other: Self) -> Self {
        Self { intervals: intersection(&self.intervals, &other.intervals), is_tight: self.is_tight && other.is_tight }
    }

    pub(super) fn is_listed(&self) -> bool {
        self.intervals.iter().all(|interval| interval.is_point)
    }

    /// Whether it came of a negation, and so may well hold nearly every key.
    pub(super) fn is_open(&self) -> bool {
        self.intervals.first().is_some_and(|first| first.range.start == LEAST)
    }

    /// Less is likely to hold fewer keys.
    pub(super) fn breadth(&self) -> (bool, bool, usize) {
        (!self.is_listed(), self.is_open(), self.intervals.len())
    }
}

/// Below every key. Unlike an empty bound, it can be inverted.
const LEAST: [u8; 1] = [1];

pub(super) fn has_position(path: &str) -> bool {
    path.split('.').skip(1).any(|name| path::index(name).is_some())
}

/// As in `Limit`, or nothing if the condition sets no limit.
pub(super) fn intervals(condition: &Condition, path: &str, multikey: bool) -> Option<Vec<Interval>> {
    Limit::of(condition, path, if multikey { ANYWHERE } else { 0 }).map(|limit| limit.intervals)
}

fn of_condition(condition: &Condition, wanted: &str, reach: usize) -> Option<Limit> {
    work::charge(8 + wanted.len() / 32);
    match condition {
        Condition::And(conditions) => {
            let mut used = 0;
            let each = conditions.iter().filter_map(|condition| of_condition(condition, wanted, reach));
            // Different items may pass different tests, so only one test can be used.
            let limit = if reach > 0 {
                each.min_by_key(Limit::breadth)
            } else {
                each.inspect(|_| used += 1).reduce(Limit::and)
            }?;
            Some(Limit { is_tight: limit.is_tight && used == conditions.len(), ..limit })
        }
        Condition::Or(conditions) => {
            let each = conditions.iter().map(|it| of_condition(it, wanted, reach)).collect::<Option<Vec<_>>>()?;
            let is_tight = each.iter().all(|limit| limit.is_tight);
            Some(Limit { intervals: union(each.into_iter().flat_map(|limit| limit.intervals).collect()), is_tight })
        }
        Condition::Not(inner) => {
            if matches!(&**inner, Condition::Path(path, Test::Exists) if **path == *wanted) {
                return Some(Limit::loose(vec![Interval::point(Value::NULL)]));
            }
            // A document with several keys may have some on either side.
            let excluded = of_condition(inner, wanted, reach).filter(|limit| limit.is_tight)?;
            Some(Limit { intervals: complement(excluded.intervals)?, is_tight: reach == 0 })
        }
        Condition::Expression(expression) => {
            let values = expression.required_values(wanted)?;
            Some(Limit::loose(union(values.iter().map(|value| Interval::point(value.view())).collect())))
        }
        Condition::Path(path, test) if **path == *wanted => {
            Some(Limit { intervals: of_test(test, reach > 0)?, is_tight: is_tight(test, reach > 0) })
        }
        Condition::Path(path, Test::ItemMatches(inner)) => {
            let limit = of_condition(inner, path::beneath(wanted, path)?, reach.saturating_sub(path.len()))?;
            Some(Limit::loose(limit.intervals))
        }
        _ => None,
    }
}

fn is_tight(test: &Test, multikey: bool) -> bool {
    // An array's item that has no fields has a null key, and passes no test.
    let is_own_key = |value: Value| !(value.is_array() || multikey && value.kind == Kind::Null);
    match test {
        Test::Compare(Comparison::Eq, value) => is_own_key(value.view()),
        Test::Compare(_, value) => value.kind() != Kind::Null && !value.view().is_nan(),
        Test::In(values, regexes) => regexes.is_empty() && values.iter().all(|value| is_own_key(value.view())),
        _ => false,
    }
}

/// Nothing if there would be so many gaps that seeking to each could cost more than a scan.
fn complement(intervals: Vec<Interval>) -> Option<Vec<Interval>> {
    const GAPS_MAX: usize = 1024;
    let (mut gaps, mut start) = ((intervals.len() < GAPS_MAX).then(Vec::new)?, LEAST.to_vec());
    for Interval { range, .. } in intervals {
        gaps.push(Interval::between(std::mem::replace(&mut start, range.end), before(range.start)));
    }
    gaps.push(Interval::between(start, KeyRange::full().end));
    gaps.retain(|gap| gap.range.start < gap.range.end);
    Some(gaps)
}

fn of_test(test: &Test, multikey: bool) -> Option<Vec<Interval>> {
    let mut intervals = Vec::new();
    match test {
        Test::Compare(Comparison::Eq, value) => equal_to(value.view(), multikey, &mut intervals),
        Test::Compare(comparison, value) => compared_with(*comparison, value.view(), &mut intervals)?,
        Test::In(values, regexes) => {
            values.iter().for_each(|value| equal_to(value.view(), multikey, &mut intervals));
            intervals.extend(regexes.iter().flat_map(matching));
        }
        Test::All(values) => equal_to(values.first()?.view(), multikey, &mut intervals),
        Test::Regex(regex) => intervals.extend(matching(regex)),
        Test::Type(kinds) if !kinds.contains(Kind::Array) => {
            intervals.extend(kinds.0.iter().map(|&kind| Interval::of_kind(kind)));
        }
        Test::Mod { .. } => intervals.push(Interval::of_kind(Kind::Int)),
        // One item passes all these tests, so they can be combined; but its own items are not keys.
        Test::ItemPasses(inner) => {
            let each = inner.conjuncts().iter().filter_map(|condition| match condition {
                Condition::Path(_, test) if !matches!(test, Test::ItemPasses(_)) => of_test(test, false),
                _ => None,
            });
            return each.reduce(|a, b| intersection(&a, &b));
        }
        _ => return None,
    }
    Some(union(intervals))
}

fn equal_to(value: Value, multikey: bool, intervals: &mut Vec<Interval>) {
    intervals.push(Interval::point(value));
    if value.is_array() && multikey {
        // A whole array is found by its first item.
        intervals.push(Interval::point(value.item(0).present().unwrap_or(Value::UNDEFINED)));
    }
}

fn compared_with(comparison: Comparison, value: Value, intervals: &mut Vec<Interval>) -> Option<()> {
    match value.kind {
        Kind::Array | Kind::MinKey | Kind::MaxKey => return None,
        Kind::Null => equal_to(value, false, intervals),
        kind => {
            let (KeyRange { mut start, end }, key) = (Interval::of_kind(kind).range, key::of(value));
            // NaN has the first key, and is less than no number.
            start[0] += u8::from(value.number().is_some_and(|number| !number.is_nan()));
            let interval = match comparison {
                Comparison::Eq => Interval::point(value),
                Comparison::Lt => Interval::between(start, before(key)),
                Comparison::Lte => Interval::between(start, after(key)),
                Comparison::Gt => Interval::between(after(key), end),
                Comparison::Gte => Interval::between(key, end),
            };
            intervals.extend((interval.range.start < interval.range.end).then_some(interval));
        }
    }
    Some(())
}

fn matching(regex: &Regex) -> [Interval; 2] {
    // Strings that share a prefix lie together only in the order of their bytes.
    let prefix = if Collation::current().is_simple() { regex.prefix() } else { Default::default() };
    let range = KeyRange::prefixed(key::string_prefix(&prefix));
    [Interval { range, is_point: false }, Interval::of_kind(Kind::Regex)]
}

fn union(mut intervals: Vec<Interval>) -> Vec<Interval> {
    work::charge(intervals.len() * work::STEP_WORK);
    intervals.sort_unstable_by(|a, b| a.range.start.cmp(&b.range.start));
    intervals.dedup_by(|next, last| {
        let overlaps = next.range.start < last.range.end;
        if overlaps {
            last.is_point &= next.is_point;
            if last.range.end < next.range.end {
                last.range.end = std::mem::take(&mut next.range.end);
            }
        }
        overlaps
    });
    intervals
}

fn intersection(mut a: &[Interval], mut b: &[Interval]) -> Vec<Interval> {
    let mut both = Vec::new();
    while let ([x, a_rest @ ..], [y, b_rest @ ..]) = (a, b) {
        work::charge(work::STEP_WORK + x.range.start.len().max(y.range.start.len()) / 3);
        let (start, end) = ((&x.range.start).max(&y.range.start), (&x.range.end).min(&y.range.end));
        if start < end {
            let point = [x, y].into_iter().find(|interval| interval.is_point);
            both.push(point.cloned().unwrap_or_else(|| Interval::between(start.clone(), end.clone())));
        }
        if x.range.end <= y.range.end { a = a_rest } else { b = b_rest }
    }
    both
}
