//! Points, lines and polygons on the unit sphere. Nothing can interrupt the library, so each call is charged beforehand.
//!
//! As in MongoDB, a point stands for the smallest cell that holds it, about a centimetre wide. So one on an edge touches that edge.

use s2rst::s2::{Cell, Point, Polygon, Region, polyline::Polyline};
use smallvec::SmallVec;

use super::{Pair, outline::Outline};
use crate::{Result, work};

/// The parts of one geometry.
#[derive(Debug, Default)]
pub(crate) struct Shapes {
    pub points: SmallVec<[Point; 1]>,
    pub lines: Vec<Polyline>,
    pub polygons: Vec<Polygon>,
}

/// Indexing a vertex of a polygon.
const VERTEX_WORK: usize = 3000;
pub(super) const EDGE_WORK: usize = 60;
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

    /// It errs towards yes.
    pub(super) fn touches(&self, cell: &Cell) -> bool {
        work::charge(
            POINT_WORK * (1 + self.polygons.len()) + EDGE_WORK * (self.points.len() + 4 * self.line_vertices()),
        );
        self.points.iter().any(|point| Region::contains_point(cell, point))
            || self.lines.iter().any(|line| line.intersects_cell(cell))
            || self.polygons.iter().any(|polygon| touches(polygon, cell))
    }

    pub(super) fn intersects(&self, other: &Self) -> bool {
        let one_way = |a: &Self, b: &Self| {
            a.points.iter().any(|&point| b.touches(&Cell::from_point(point)))
                || any_pair(&a.lines, &b.polygons, |line, polygon| Outline::of(polygon).meets_line(line))
        };
        one_way(other, self)
            || one_way(self, other)
            || any_pair(&self.lines, &other.lines, |a, b| {
                work::charge(EDGE_WORK / 4 * a.len() * b.len());
                a.intersects(b)
            })
            || any_pair(&self.polygons, &other.polygons, |a, b| Outline::of(a).meets_polygon(b))
    }

    /// Whether each part of `other` is within one of its polygons.
    pub(super) fn contains(&self, other: &Self) -> bool {
        let any = |holds: &dyn Fn(&Polygon) -> bool| {
            work::charge(POINT_WORK * self.polygons.len());
            self.polygons.iter().any(holds)
        };
        other.points.iter().all(|&point| any(&|it| touches_point(it, point)))
            && other.lines.iter().all(|line| any(&|it| Outline::of(it).holds_line(line)))
            && other.polygons.iter().all(|inner| any(&|it| Outline::of(it).holds_polygon(inner)))
    }

    /// To its nearest part, in radians.
    pub(super) fn distance(&self, from: Point) -> f64 {
        let vertices: usize = self.polygons.iter().map(Polygon::num_vertices).sum();
        work::charge(EDGE_WORK * (self.points.len() + 2 * (self.line_vertices() + vertices)));
        let nearest = self.points.iter().copied().chain(self.lines.iter().map(|line| line.project(from).0));
        let angles =
            nearest.map(|point| point.distance(from)).chain(self.polygons.iter().map(|it| it.get_distance(from)));
        angles.map(|angle| angle.radians()).fold(f64::INFINITY, f64::min)
    }

    /// To its furthest part, in radians.
    pub(super) fn reach(&self, from: Point) -> f64 {
        match (&self.points[..], self.lines.len() + self.polygons.len()) {
            ([only], 0) => only.distance(from).radians(),
            _ => std::f64::consts::PI - self.distance(Point::from_coords(-from.x(), -from.y(), -from.z())),
        }
    }

    fn line_vertices(&self) -> usize {
        self.lines.iter().map(Polyline::num_vertices).sum()
    }
}

fn any_pair<A, B>(these: &[A], those: &[B], holds: impl Fn(&A, &B) -> bool) -> bool {
    work::charge(EDGE_WORK * these.len() * those.len());
    these.iter().any(|this| those.iter().any(|that| holds(this, that)))
}

fn touches(polygon: &Polygon, cell: &Cell) -> bool {
    work::charge(polygon.num_vertices());
    polygon.intersects_cell(cell)
}

pub(super) fn touches_point(polygon: &Polygon, point: Point) -> bool {
    work::charge(POINT_WORK);
    touches(polygon, &Cell::from_point(point))
}

/// For finding which of so many edges cross. That is quadratic if they are long and lie close together.
pub(super) fn charge_crossings(edges: usize) {
    work::charge(VERTEX_WORK * edges + edges * edges);
}
