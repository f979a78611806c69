//! Wildcard indexes. A tail is a path, whether that passed through an array, and the value there, which is no document or array.
//!
//! So arrays at one path, or in one document, do not loosen the bounds of any other.

use super::{Tails, exact, joined};
use crate::{
    Cap, Projection, Result, Sort,
    filter::{Condition, Test},
    index::{Field, IndexSpec, KeyRange, KeyVersion, Order, Plan, bounds},
    key,
    metadata::Measure,
    path,
    projection::Dialect,
    value::{Kind, Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug)]
pub(in crate::index) struct Wildcard {
    /// The paths that it covers, with all beneath them; or else those that it leaves out.
    listed: Vec<String>,
    covers_listed: bool,
    /// As it was given.
    projection: ValueBuf,
    version: KeyVersion,
}

const OPTION: &str = "wildcardProjection";
/// A filter's later paths are not considered.
const PATHS_TRIED_MAX: usize = 16;

impl Wildcard {
    pub(super) fn parse(fields: &[Field], options: Value) -> Result<Self> {
        let [own] = Vec::from_iter(fields.iter().filter(|field| field.is_wildcard()))[..] else {
            bail!(CannotCreateIndex, "A wildcard index may have only one wildcard field")
        };
        let (root, given) = (own.path.strip_suffix(".$**"), options.get(OPTION));
        let mut index = Self {
            listed: vec![root.unwrap_or("_id").to_owned()],
            covers_listed: root.is_some(),
            projection: given.into(),
            version: KeyVersion::of_options(options)?,
        };
        if !given.is_missing() {
            ensure!(
                root.is_none(),
                FailedToParse,
                "The field '{OPTION}' is only allowed when 'key' is {{\"$**\": ±1}}"
            );
            ensure!(given.is_document(), TypeMismatch, "The field '{OPTION}' must be a non-empty object");
            ensure!(!given.is_empty(), FailedToParse, "The '{OPTION}' field can't be an empty object");
            let projection = work::bounded(|| Projection::parse_as(given, Dialect::Project))?;
            ensure!(projection.is_bare(), FailedToParse, "'{OPTION}' cannot compute fields");
            (index.listed, index.covers_listed) = (Vec::new(), !projection.keeps_others());
            index.list(given, "");
            // `_id` is left out unless it is asked for.
            index.listed.extend((!index.covers_listed && given.get("_id").is_missing()).then(|| "_id".to_owned()));
            index.listed.sort();
        }
        let overlaps = fields.iter().any(|field| !field.is_wildcard() && index.covers(&field.path));
        ensure!(!overlaps, CannotCreateIndex, "A compound wildcard index's wildcard must leave out its other fields");
        Ok(index)
    }

    fn list(&mut self, projection: Value, prefix: &str) {
        for (name, rule) in projection.fields() {
            if rule.is_document() {
                self.list(rule, &format!("{prefix}{name}."));
            } else if rule.is_true() == self.covers_listed {
                self.listed.push(format!("{prefix}{name}"));
            }
        }
    }

    pub(super) fn write_options(&self, out: &mut Writer) {
        out.field(OPTION, self.projection.view());
    }

    fn covers(&self, path: &str) -> bool {
        work::charge(8 * self.listed.len());
        self.listed.iter().any(|listed| path::is_within(path, listed)) == self.covers_listed
            && (path != Cap::POSITION || self.version == KeyVersion::First)
    }

    pub(super) fn tails(&self, document: Value, is_wanted: &dyn Fn(&[u8]) -> bool, visit: &mut dyn FnMut(&[u8])) {
        each_leaf(document, &mut String::new(), false, &mut |path, is_in_array, value| {
            if let Some(mut tail) = self.covers(path).then(|| start(path, is_in_array)).filter(|start| is_wanted(start))
            {
                key::append(value, &mut tail);
                visit(&tail);
            }
        });
    }

    /// By the first path whose values are listed, or else the first that is bounded.
    pub(super) fn sought(&self, condition: &Condition) -> Option<Tails> {
        let mut paths = Vec::new();
        tested_paths(condition, "", &mut paths);
        let usable = paths.iter().filter(|path| self.covers(path) && !Measure::is_field(path));
        usable.filter_map(|path| sought_at(condition, path)).min_by_key(|tails| std::cmp::Reverse(tails.worth))
    }
}

impl Plan {
    /// For a scan of a wildcard index by the path that it is sorted by: the ranges that hold the items of arrays. If those are empty,
    /// the others are in order. Strings are not, since they may be too long to be stored whole.
    pub fn wildcard_arrays(&self, spec: &IndexSpec, sort: &Sort) -> Option<&[KeyRange]> {
        let [field] = &sort.fields[..] else { return None };
        spec.special().filter(|it| matches!(it.kind, super::Kind::Wildcard(_)) && it.leading.is_empty())?;
        let [alone, in_array] = [false, true].map(|is_in_array| start(&field.path, is_in_array));
        let short = [Kind::Int, Kind::Date, Kind::ObjectId].map(key::first_bytes).map(|kind| KeyRange {
            start: [&alone[..], &[kind.start]].concat(),
            end: [&alone[..], &[kind.end]].concat(),
        });
        let (others, arrays) = self.ranges.split_at(self.ranges.partition_point(|range| range.start < in_array));
        let is_short = |range: &KeyRange| short.iter().any(|kind| kind.start <= range.start && range.end <= kind.end);
        (!others.is_empty() && others.iter().all(is_short)).then_some(arrays)
    }

    /// Once `wildcard_arrays` have been found empty.
    pub fn order_by_wildcard(&mut self, sort: &Sort) {
        (self.ordered, self.reverse) = (true, sort.fields.iter().any(|field| field.order == Order::Descending));
    }
}

impl PartialEq for Wildcard {
    fn eq(&self, other: &Self) -> bool {
        (&self.listed, self.covers_listed) == (&other.listed, other.covers_listed)
    }
}

fn start(path: &str, is_in_array: bool) -> Vec<u8> {
    work::charge(work::ENTRY_WORK + path.len());
    let mut start = exact(path);
    start.push(1 + u8::from(is_in_array));
    start
}

/// `path` has a dot before each name.
fn each_leaf(container: Value, path: &mut String, is_in_array: bool, visit: &mut dyn FnMut(&str, bool, Value)) {
    let length = path.len();
    // No filter can name a field that has a dot, and its key would pass for that of a path.
    for element in container.elements().filter(|element| !element.name.contains(&b'.')) {
        if container.is_document() {
            path.extend([".", element.key()]);
        }
        match element.value.kind {
            Kind::Document => each_leaf(element.value, path, is_in_array, visit),
            // Only a path with a number in it enters an array within an array.
            Kind::Array if container.is_array() => {}
            Kind::Array => each_leaf(element.value, path, true, visit),
            _ => visit(&path[1..], is_in_array, element.value),
        }
        path.truncate(length);
    }
}

fn tested_paths(condition: &Condition, prefix: &str, paths: &mut Vec<String>) {
    match condition {
        _ if paths.len() == PATHS_TRIED_MAX => {}
        Condition::And(parts) => parts.iter().for_each(|part| tested_paths(part, prefix, paths)),
        Condition::Or(parts) => parts.iter().take(1).for_each(|part| tested_paths(part, prefix, paths)),
        Condition::Path(path, Test::ItemMatches(inner)) => tested_paths(inner, &format!("{prefix}{path}."), paths),
        Condition::Path(path, _) => paths.push(format!("{prefix}{path}")),
        _ => {}
    }
}

fn sought_at(condition: &Condition, path: &str) -> Option<Tails> {
    let (mut ranges, mut are_points) = (Vec::new(), true);
    for is_in_array in [false, true] {
        let intervals = bounds::intervals(condition, path, is_in_array)?;
        are_points &= intervals.iter().all(|interval| interval.is_point);
        let values = Vec::from_iter(intervals.into_iter().map(|interval| interval.range));
        // Null stands for absence too, and undefined for an empty array.
        for unkeyed in [Kind::Null, Kind::Undefined, Kind::Document, Kind::Array].map(key::first_bytes) {
            let unkeyed = KeyRange { start: vec![unkeyed.start], end: vec![unkeyed.end] };
            if values.iter().any(|range| range.intersection(&unkeyed).is_some()) {
                return None;
            }
        }
        ranges.extend(joined(&[KeyRange::prefixed(start(path, is_in_array))], &values));
    }
    Some(Tails { ranges, worth: are_points.into() })
}
