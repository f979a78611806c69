//! `2dsphere` and `2d` indexes. A tail is a cell of the first geospatial field.
//!
//! Invariant: until an index is multikey, each of its cells is a leaf, so a scan need not seek the ancestors of what it covers.

use std::sync::Arc;

use bson::RawDocument;
use s2rst::s2::CellId;

use super::{DECISIVE, Kind, Tails, joined};
use crate::{
    Candidate, Error, Filter, Result, Sort,
    filter::{Condition, Special, Test, each_reached},
    geo::{Cells, Grid, Near, Place, Region, indexed_places},
    index::{Field, KeyRange, Order, bounds::Scan, range::after},
    metadata::Measure,
    value::{Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug)]
pub(in crate::index) struct GeoIndex {
    grid: Grid,
    /// Only the first gives keys, but each must hold places.
    paths: Vec<Box<str>>,
    /// To be listed. But for the square's size, they change nothing.
    options: Vec<(&'static str, ValueBuf)>,
}

/// For visiting the matches of a `$near` in order, one ring around its centre after another.
#[derive(Debug)]
pub struct Rings {
    near: Arc<Near>,
    grid: Grid,
    heads: Vec<KeyRange>,
    multikey: bool,
}

/// Begins each tail, since no key may begin with 0x00 or 0xFF.
const CELL: u8 = 0x80;
/// With more values of the leading fields, sorting every match is likely to cost less than seeking each in every ring.
const RING_HEADS_MAX: usize = 64;

impl GeoIndex {
    pub(super) fn parse(fields: &[Field], options: Value) -> Result<Self> {
        let paths = Vec::from_iter(fields.iter().filter(|it| it.is_special()).map(|field| field.path.clone()));
        ensure!(!fields.iter().any(Field::is_wildcard), CannotCreateIndex, "a geospatial field cannot be a wildcard");
        let number = |name| {
            let given = options.get(name).present().map(|value| value.number().map(|number| number.to_double()));
            given
                .map(|number| number.ok_or_else(|| error!(TypeMismatch, "The field '{name}' must be a number")))
                .transpose()
        };
        if fields.iter().all(|field| field.order != Order::Flat) {
            let version = number("2dsphereIndexVersion")?.unwrap_or(3.0) as i32;
            ensure!((1..=4).contains(&version), CannotCreateIndex, "unsupported geo index version {version}");
            return Ok(Self { grid: Grid::Sphere, paths, options: vec![("2dsphereIndexVersion", version.into())] });
        }
        ensure!(paths.len() == 1, 16800, "can't have 2 geo fields");
        ensure!(fields[0].order == Order::Flat, 16801, "2d has to be first in index");
        let (bits, low, high) = (number("bits")?.map(|bits| bits as i32), number("min")?, number("max")?);
        ensure!(
            bits.is_none_or(|bits| (1..=32).contains(&bits)),
            InvalidOptions,
            "bits for hash must be > 0 and <= 32"
        );
        let (min, max) = (low.unwrap_or(-180.0), high.unwrap_or(180.0));
        ensure!(
            min < max && (max - min).is_normal(),
            InvalidOptions,
            "region for hash must be valid and have positive area"
        );
        let given = [("bits", bits.map(ValueBuf::from)), ("min", low.map(Into::into)), ("max", high.map(Into::into))];
        let options = given.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
        Ok(Self { grid: Grid::Square { min, max }, paths, options })
    }

    pub(super) fn name(&self) -> &'static str {
        if self.grid == Grid::Sphere { "2dsphere" } else { "2d" }
    }

    /// Whether it lacks just the documents that MongoDB's does, whose first version lacks none.
    pub(super) fn is_sparse(&self) -> bool {
        self.paths.len() == 1 && !self.options.contains(&("2dsphereIndexVersion", 1.into()))
    }

    pub(super) fn write_options(&self, out: &mut Writer) {
        self.options.iter().for_each(|(name, value)| out.field(name, value.view()));
    }

    /// Returns whether the document makes the index multikey.
    pub(super) fn tails(&self, document: Value, visit: &mut dyn FnMut(&[u8])) -> Result<bool> {
        self.paths[1..].iter().try_for_each(|path| self.cells(document, path).map(drop))?;
        let cells = self.cells(document, &self.paths[0])?;
        cells.iter().for_each(|&cell| visit(&tail(cell)));
        Ok(cells.len() > 1 || cells.iter().any(|cell| !cell.is_leaf()))
    }

    fn cells(&self, document: Value, path: &str) -> Result<Cells> {
        let explain = |error: Error| match self.grid {
            Grid::Sphere => error!(16755, "Can't extract geo keys from '{path}': {}", error.message),
            _ if error.code == crate::Code::BadValue => {
                error!(16804, "location object expected at '{path}': {}", error.message)
            }
            _ => error,
        };
        let mut cells = Cells::new();
        each_reached(document, path, |field| {
            for place in indexed_places(field).filter(|_| field.is_container() || self.grid == Grid::Sphere) {
                cells.extend(Place::parse(place).and_then(|place| self.grid.cells_of(place)).map_err(explain)?);
            }
            Ok(())
        })?;
        Ok(cells)
    }

    pub(super) fn serves(&self, condition: &Condition) -> bool {
        self.near(condition).is_some() || self.region(condition).is_some()
    }

    pub(super) fn sought(&self, condition: &Condition, multikey: bool) -> Option<Tails> {
        let near = self.near(condition);
        let cells = match near {
            Some(near) => near.cells(self.grid, near.min, near.limit(self.grid)),
            None => self.region(condition)?.cells(self.grid),
        };
        Some(Tails { ranges: ranges(&cells?, multikey), worth: near.map_or(0, |_| DECISIVE) })
    }

    fn near<'a>(&self, condition: &'a Condition) -> Option<&'a Arc<Near>> {
        condition.conjuncts().iter().find_map(|condition| match condition {
            Condition::Special(Special::Near(near)) if near.path == self.paths[0] && near.suits(self.grid) => {
                Some(near)
            }
            _ => None,
        })
    }

    fn region<'a>(&self, condition: &'a Condition) -> Option<&'a Region> {
        condition.conjuncts().iter().find_map(|condition| match condition {
            Condition::Path(path, Test::Geo(region)) if *path == self.paths[0] && region.suits(self.grid) => {
                Some(&**region)
            }
            _ => None,
        })
    }
}

impl PartialEq for GeoIndex {
    fn eq(&self, other: &Self) -> bool {
        (self.grid, &self.paths) == (other.grid, &other.paths)
    }
}

impl Rings {
    /// If the sort is by distance, and this index can give that order.
    pub fn of(filter: &Filter, sort: &Sort, Candidate { spec, multikey, .. }: Candidate) -> Option<Self> {
        let special = spec.special()?;
        let (Kind::Geo(index), [Field { path, order: Order::Ascending }]) = (&special.kind, &sort.fields[..]) else {
            return None;
        };
        let near = index.near(&filter.root).filter(|_| **path == *Measure::Distance.field())?.clone();
        let heads = || Ok(spec.keyed(&filter.root, |condition| Scan::new(&special.leading, condition, multikey)));
        let heads = filter.collation().bounded(heads).ok()?;
        let are_listed = heads.listed == special.leading.len() && heads.ranges.len() <= RING_HEADS_MAX;
        are_listed.then_some(Self { near, grid: index.grid, heads: heads.ranges, multikey })
    }

    /// The distances that a match can have.
    pub fn span(&self) -> std::ops::RangeInclusive<f64> {
        self.near.min..=self.near.limit(self.grid)
    }

    /// Of stored keys. They hold every match that is from `inner` to `outer` away.
    pub fn ranges(&self, inner: f64, outer: f64) -> Result<Vec<KeyRange>> {
        work::bounded(|| {
            let cells = self.near.cells(self.grid, inner, outer).expect("the grid suits it");
            Ok(crate::index::long::stored_ranges(&joined(&self.heads, &ranges(&cells, self.multikey)), false))
        })
    }

    pub fn distance(&self, document: &RawDocument) -> Result<f64> {
        work::bounded(|| Ok(self.near.nearest(document.into())?.map_or(f64::INFINITY, |(distance, _)| distance)))
    }
}

fn tail(cell: CellId) -> Vec<u8> {
    [&[CELL][..], &cell.id().to_be_bytes()].concat()
}

fn ranges(cells: &[CellId], with_ancestors: bool) -> Vec<KeyRange> {
    let mut spans = Vec::from_iter(cells.iter().map(|cell| (cell.range_min().id(), cell.range_max().id())));
    for &cell in cells.iter().filter(|_| with_ancestors) {
        let lineage = std::iter::successors(Some(cell), |cell| (!cell.is_face()).then(|| cell.parent()));
        spans.extend(lineage.skip(1).map(|ancestor| (ancestor.id(), ancestor.id())));
    }
    work::charge(work::STEP_WORK * spans.len());
    spans.sort_unstable();
    // Leaves that follow each other are two apart.
    spans.dedup_by(|next, last| {
        let adjoins = next.0 <= last.1 + 2;
        if adjoins {
            last.1 = last.1.max(next.1);
        }
        adjoins
    });
    spans
        .into_iter()
        .map(|(first, last)| KeyRange { start: tail(first.into()), end: after(tail(last.into())) })
        .collect()
}
