//! From a filter to ranges of keys: first the values that each field can have, then their combinations.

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

/// The ranges of one index or shard key that hold every match.
pub(super) struct Scan {
    pub ranges: Vec<KeyRange>,
    /// How many leading fields are limited to listed values.
    pub listed: usize,
    /// How many leading fields are limited to one value.
    pub fixed: usize,
    /// Whether the field after the listed ones is limited too.
    pub bounded: bool,
}

/// Further fields are left out rather than multiply the ranges past this.
const COMBINATIONS_MAX: usize = 4096;
const SHORT_KEY_BYTES: usize = 64;
const REPEATED_BYTES_MAX: usize = 1 << 20;

impl Scan {
    pub(super) fn new(fields: &[Field], condition: &Condition, multikey: bool) -> Self {
        let mut scan = Self { ranges: Vec::new(), listed: 0, fixed: 0, bounded: false };
        let mut prefixes = vec![Vec::new()];
        for (position, field) in fields.iter().enumerate() {
            // Two fields beneath one array may be matched by different items, and then no one key has both values.
            let root = path::split(&field.path).0;
            if multikey && fields[..position].iter().any(|earlier| path::split(&earlier.path).0 == root) {
                break;
            }
            let Some(intervals) = intervals(condition, &field.path, multikey) else { break };
            if prefixes.len() > 1 && prefixes.len() * intervals.len() > COMBINATIONS_MAX
                || repeats_too_much(&prefixes, &intervals)
            {
                break;
            }
            if !intervals.iter().all(|interval| interval.is_point) {
                if field.order != Order::Hashed {
                    scan.bounded = true;
                    scan.ranges =
                        prefixes.iter().flat_map(|prefix| intervals.iter().map(|i| i.after(prefix, field))).collect();
                }
                break;
            }
            prefixes =
                prefixes.iter().flat_map(|prefix| intervals.iter().map(|i| i.point_after(prefix, field))).collect();
            scan.listed += 1;
            scan.fixed += usize::from(prefixes.len() <= 1);
        }
        if !scan.bounded {
            scan.ranges = prefixes.into_iter().map(KeyRange::prefixed).collect();
        }
        scan.ranges.sort_unstable_by(|a, b| a.start.cmp(&b.start));
        scan.ranges.dedup();
        scan
    }
}

/// Each prefix is copied for every interval, and each interval for every prefix. Fewer, wider ranges are as right.
fn repeats_too_much(prefixes: &[Vec<u8>], intervals: &[Interval]) -> bool {
    let excess = |key: &Vec<u8>| key.len().saturating_sub(SHORT_KEY_BYTES);
    let in_prefixes: usize = prefixes.iter().map(excess).sum();
    let in_intervals: usize = intervals.iter().map(|it| excess(&it.range.start).max(excess(&it.range.end))).sum();
    in_prefixes * intervals.len().saturating_sub(1) + in_intervals * prefixes.len().saturating_sub(1)
        > REPEATED_BYTES_MAX
}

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

    fn point_after(&self, prefix: &[u8], field: &Field) -> Vec<u8> {
        // It will be both ends of a range.
        work::charge(2 * (work::ENTRY_WORK + prefix.len() + self.range.start.len()));
        let mut key = [prefix, &self.range.start].concat();
        field.arrange(&mut key, prefix.len());
        key
    }

    fn after(&self, prefix: &[u8], field: &Field) -> KeyRange {
        work::charge(work::ENTRY_WORK + 2 * prefix.len() + self.range.start.len() + self.range.end.len());
        let range = if field.order == Order::Descending { &self.range.inverted() } else { &self.range };
        KeyRange { start: [prefix, &range.start].concat(), end: [prefix, &range.end].concat() }
    }
}

/// Sorted, disjoint intervals such that every match has a key in one, or nothing if the condition sets no limit.
pub(super) fn intervals(condition: &Condition, path: &str, multikey: bool) -> Option<Vec<Interval>> {
    // In an array a filter reads a number both as a position and as a name, which keys do not.
    if multikey && path.split('.').skip(1).any(|name| path::index(name).is_some()) {
        return None;
    }
    of_condition(condition, path, multikey)
}

fn of_condition(condition: &Condition, wanted: &str, multikey: bool) -> Option<Vec<Interval>> {
    work::charge(8 + wanted.len() / 32);
    match condition {
        Condition::And(conditions) => {
            let each = conditions.iter().filter_map(|condition| of_condition(condition, wanted, multikey));
            if multikey {
                // Different items may pass different tests, so only one test can be used.
                each.min_by_key(|intervals| (!intervals.iter().all(|interval| interval.is_point), intervals.len()))
            } else {
                each.reduce(|a, b| intersection(&a, &b))
            }
        }
        Condition::Or(conditions) => {
            let each = conditions.iter().map(|condition| of_condition(condition, wanted, multikey));
            Some(union(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect()))
        }
        Condition::Expression(expression) => {
            Some(union(expression.required_values(wanted)?.iter().map(|value| Interval::point(value.view())).collect()))
        }
        Condition::Path(path, test) if **path == *wanted => of_test(test, multikey),
        Condition::Path(path, Test::ItemMatches(inner)) => of_condition(inner, path::beneath(wanted, path)?, multikey),
        _ => None,
    }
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
            let (KeyRange { start, end }, key) = (Interval::of_kind(kind).range, key::of(value));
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
