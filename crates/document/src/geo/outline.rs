//! How lines and polygons lie against a polygon, whose edges count as a part of it.
//!
//! The library has these tests, but they overlook some crossings. So only its exact tests of two edges, and of a point, are used.

use s2rst::{
    s1::Angle,
    s2::{
        Point,
        edge_crossings::{Crossing, intersection},
        edge_distances::{distance_from_segment, interpolate, point_to_left},
    },
};

use super::{
    path::{Ball, EDGE_WORK, EXACT_WORK, Edge, Path, Probe, TOLERANCE},
    polygon::Polygon,
    sphere::{POINT_WORK, touches_point},
};
use crate::work;

pub(super) struct Outline<'a>(pub &'a Polygon);

impl Outline<'_> {
    pub(super) fn meets_line(&self, line: &Path) -> bool {
        line.edges().any(|edge| self.meets(edge))
    }

    pub(super) fn meets_polygon(&self, other: &Polygon) -> bool {
        self.0.edges().take(1).any(|[first, _]| touches_point(other, first))
            || other.edges().any(|edge| self.meets(edge))
    }

    pub(super) fn holds_line(&self, line: &Path) -> bool {
        line.edges().all(|edge| self.holds(edge))
    }

    /// If the other's edges stay within it, then each of its holes, and its outside, is wholly in the other or wholly out.
    pub(super) fn holds_polygon(&self, other: &Polygon) -> bool {
        let just_beyond = |(number, ring): (usize, &Path)| {
            work::charge(POINT_WORK);
            let [a, b] = ring.edge(0);
            let (from, to) = if number == 0 { (a, b) } else { (b, a) };
            point_to_left(interpolate(0.5, from, to), from, Angle::from_radians(4.0 * TOLERANCE))
        };
        other.edges().all(|edge| self.holds(edge))
            && !self.0.rings().enumerate().map(just_beyond).any(|it| other.contains(it))
    }

    fn meets(&self, edge: Edge) -> bool {
        edge.iter().any(|&end| touches_point(self.0, end)) || self.contacts(edge).next().is_some()
    }

    /// Between two contacts, an edge is all inside or all outside.
    fn holds(&self, edge: Edge) -> bool {
        edge.iter().all(|&end| touches_point(self.0, end)) && {
            let mut stops =
                Vec::from_iter(self.contacts(edge).chain(edge).map(|it| (it.distance(edge[0]).radians(), it)));
            stops.sort_by(|a, b| a.0.total_cmp(&b.0));
            stops.windows(2).all(|pair| touches_point(self.0, interpolate(0.5, pair[0].1, pair[1].1)))
        }
    }

    /// Where the edge crosses the outline, or passes one of its vertices.
    fn contacts(&self, [a, b]: Edge) -> impl Iterator<Item = Point> {
        let (around, probe) = (Ball::of([a, b]).grown(TOLERANCE), Probe::new([a, b]));
        let near = self.0.rings().flat_map(move |ring| ring.near(around).map(|place| ring.edge(place)));
        near.filter_map(move |[c, d]| {
            work::charge(EDGE_WORK);
            if distance_from_segment(c, a, b).radians() <= TOLERANCE {
                return Some(c);
            }
            (probe.crossing([c, d]) == Crossing::Cross).then(|| {
                work::charge(2 * EXACT_WORK);
                intersection(a, b, c, d)
            })
        })
    }
}
