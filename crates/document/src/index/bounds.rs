//! From a filter to ranges of keys: which of its tests can limit each field together, and then their combinations.

use smallvec::SmallVec;

pub(super) use super::intervals::intervals;
use super::{
    Contents, Field, KeyRange, Order,
    intervals::{ANYWHERE, Interval, Limit},
};
use crate::{
    filter::{Condition, Test},
    path,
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
        Self::within(&mut Limits::new(fields, condition, multikey, None))
    }

    pub(super) fn within(limits: &mut Limits) -> Self {
        let mut scan = Self { ranges: Vec::new(), listed: 0, fixed: 0, bounded: false };
        let mut prefixes = vec![Vec::new()];
        for (position, field) in limits.fields.iter().enumerate() {
            let Some(Limit { intervals, .. }) = limits.get(position) else { break };
            if prefixes.len() > 1 && prefixes.len() * intervals.len() > COMBINATIONS_MAX
                || repeats_too_much(&prefixes, intervals)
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

/// The limits of an index's fields, each worked out when it is first wanted.
///
/// Invariant: every match has a key that is within all of them at once.
pub(super) struct Limits<'a> {
    pub fields: &'a [Field],
    conjuncts: &'a [Condition],
    multikey: bool,
    contents: Option<&'a Contents>,
    found: SmallVec<[Option<Found>; 3]>,
}

struct Found {
    limit: Limit,
    /// For a field in an array, the one conjunct that it came from.
    source: Option<usize>,
    /// How many conjuncts a key within it is sure to pass.
    settled: usize,
}

impl<'a> Limits<'a> {
    pub(super) fn new(
        fields: &'a [Field],
        condition: &'a Condition,
        multikey: bool,
        contents: Option<&'a Contents>,
    ) -> Self {
        Self { fields, conjuncts: condition.conjuncts(), multikey, contents, found: SmallVec::new() }
    }

    pub(super) fn get(&mut self, position: usize) -> Option<&Limit> {
        while self.found.len() <= position {
            self.found.push(self.find_next());
        }
        self.found[position].as_ref().map(|found| &found.limit)
    }

    /// As in `Limit::of`.
    pub(super) fn reach(&self, position: usize) -> usize {
        if self.multikey { self.contents.map_or(ANYWHERE, |contents| contents.reach(position)) } else { 0 }
    }

    /// Whether a document matches if it has a key within the limits that have been asked for.
    pub(super) fn are_exact(&self) -> bool {
        let unhashed = self.found.iter().zip(self.fields).filter(|(_, field)| field.order != Order::Hashed);
        unhashed.flat_map(|(found, _)| found).map(|found| found.settled).sum::<usize>() == self.conjuncts.len()
    }

    fn find_next(&self) -> Option<Found> {
        let (path, reach) = (&*self.fields[self.found.len()].path, self.reach(self.found.len()));
        let usable = self.conjuncts.iter().enumerate().filter(|(place, _)| reach == 0 || self.can_join(path, *place));
        let each = usable.filter_map(|(place, conjunct)| {
            let limit = Limit::of(conjunct, path, reach)?;
            Some(Found { source: (reach > 0).then_some(place), settled: limit.is_tight.into(), limit })
        });
        if reach > 0 {
            each.min_by_key(|found| found.limit.breadth())
        } else {
            each.reduce(|a, b| Found { limit: a.limit.and(b.limit), source: None, settled: a.settled + b.settled })
        }
    }

    /// Two fields beneath one array may be matched by different items, and then no one key has both values. Only an
    /// `$elemMatch` at the place where their paths part rules that out.
    fn can_join(&self, path: &str, conjunct: usize) -> bool {
        let root = |path| path::split(path).0;
        let mut earlier =
            self.found.iter().zip(self.fields).filter_map(|(it, field)| Some((it.as_ref()?.source?, &*field.path)));
        earlier.all(|(source, other)| match &self.conjuncts[conjunct] {
            Condition::Path(array, Test::ItemMatches(_)) if source == conjunct => {
                path::beneath(path, array).zip(path::beneath(other, array)).is_some_and(|(a, b)| root(a) != root(b))
            }
            _ => root(path) != root(other),
        })
    }
}
