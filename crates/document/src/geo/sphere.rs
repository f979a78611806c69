//! Points, lines and polygons on the unit sphere.
//!
//! As in MongoDB, a point stands for the smallest cell that holds it, about a centimetre wide. So one on an edge touches that edge.

use std::cell::LazyCell;

use s2rst::s2::{Cell, Point, Region};
use smallvec::SmallVec;

use super::{
    Pair,
    outline::Outline,
    path::{EDGE_WORK, Path},
    polygon::Polygon,
    vicinity::Vicinity,
};
use crate::{Result, work};

/// The parts of one geometry.
#[derive(Debug, Default)]
pub(crate) struct Shapes {
    pub points: SmallVec<[Point; 1]>,
    pub lines: Vec<Path>,
    pub polygons: Vec<Polygon>,
}

pub(super) const POINT_WORK: usize = 300;

impl Pair {
    pub(super) fn on_sphere(self) -> Result<Point> {
        ensure!(self.x.abs() <= 180.0 && self.y.abs() <= 90.0, BadValue, "longitude/latitude is out of bounds");
        Ok(self.wrapped())
    }

    /// Keys rest on this, and the system's own sine differs between machines.
    pub(super) fn wrapped(self) -> Point {
        work::charge(2 * EDGE_WORK);
        let ((east, meridian), (north, equator)) =
            (libm::sincos(self.x.to_radians()), libm::sincos(self.y.to_radians()));
        Point::from_coords(meridian * equator, east * equator, north)
    }
}

impl Shapes {
    pub(super) fn extend(&mut self, other: Self) {
        self.points.extend(other.points);
        self.lines.extend(other.lines);
        self.polygons.extend(other.polygons);
    }

    /// Whether it may intersect something in the cell.
    pub(super) fn is_near(&self, cell: &Cell) -> bool {
        work::charge(POINT_WORK + EDGE_WORK * self.points.len());
        let vicinity = LazyCell::new(|| Vicinity::of(cell));
        self.points.iter().any(|point| Region::contains_point(cell, point))
            || self.lines.iter().any(|line| vicinity.meets_line(line))
            || self.polygons.iter().any(|polygon| vicinity.meets_polygon(polygon))
    }

    /// It errs towards yes.
    fn touches(&self, cell: &Cell) -> bool {
        work::charge(POINT_WORK + EDGE_WORK * self.points.len());
        self.points.iter().any(|point| Region::contains_point(cell, point))
            || self.lines.iter().any(|line| line.touches(cell))
            || self.polygons.iter().any(|polygon| polygon.touches(cell))
    }

    /// As `touches`, for filing its lines and polygons in an index.
    pub(super) fn is_filed_in(&self, cell: &Cell) -> bool {
        work::charge(POINT_WORK);
        let former_work = POINT_WORK * self.polygons.len() + 4 * EDGE_WORK * self.line_vertices();
        let vertices = |polygon: &Polygon| polygon.rings().map(|ring| ring.edges().len()).sum();
        work::repriced(former_work, || self.lines.iter().any(|line| line.touches(cell)))
            || self.polygons.iter().any(|polygon| work::repriced(vertices(polygon), || polygon.touches(cell)))
    }

    fn line_vertices(&self) -> usize {
        self.lines.iter().map(|line| line.vertices().len()).sum()
    }

    pub(super) fn intersects(&self, other: &Self) -> bool {
        let one_way = |a: &Self, b: &Self| {
            a.points.iter().any(|&point| b.touches(&Cell::from_point(point)))
                || any_pair(&a.lines, &b.polygons, |line, polygon| Outline(polygon).meets_line(line))
        };
        one_way(other, self)
            || one_way(self, other)
            || any_pair(&self.lines, &other.lines, Path::meets_line)
            || any_pair(&self.polygons, &other.polygons, |a, b| Outline(a).meets_polygon(b))
    }

    /// Whether each part of `other` is within one of its polygons.
    pub(super) fn contains(&self, other: &Self) -> bool {
        let any = |holds: &dyn Fn(&Polygon) -> bool| {
            work::charge(POINT_WORK * self.polygons.len());
            self.polygons.iter().any(holds)
        };
        other.points.iter().all(|&point| any(&|it| touches_point(it, point)))
            && other.lines.iter().all(|line| any(&|it| Outline(it).holds_line(line)))
            && other.polygons.iter().all(|inner| any(&|it| Outline(it).holds_polygon(inner)))
    }

    /// To its nearest part, in radians.
    pub(super) fn distance(&self, from: Point) -> f64 {
        work::charge(EDGE_WORK * (self.points.len() + 2 * self.line_vertices()));
        let nearest = self.points.iter().copied().chain(self.lines.iter().map(|line| line.vertices().project(from).0));
        let angles = nearest.map(|point| point.distance(from).radians());
        angles.chain(self.polygons.iter().map(|it| it.distance(from))).fold(f64::INFINITY, f64::min)
    }

    /// To its furthest part, in radians.
    pub(super) fn reach(&self, from: Point) -> f64 {
        match (&self.points[..], self.lines.len() + self.polygons.len()) {
            ([only], 0) => only.distance(from).radians(),
            _ => std::f64::consts::PI - self.distance(Point::from_coords(-from.x(), -from.y(), -from.z())),
        }
    }
}

fn any_pair<A, B>(these: &[A], those: &[B], holds: impl Fn(&A, &B) -> bool) -> bool {
    work::charge(EDGE_WORK * these.len() * those.len());
    these.iter().any(|this| those.iter().any(|that| holds(this, that)))
}

pub(super) fn touches_point(polygon: &Polygon, point: Point) -> bool {
    work::charge(POINT_WORK);
    polygon.touches(&Cell::from_point(point))
}
