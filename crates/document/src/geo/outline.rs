//! How lines and polygons lie against a polygon, whose edges count as a part of it.
//!
//! The library has these tests, but they overlook some crossings. So only its exact tests of two edges, and of a point, are used.

use s2rst::{
    s1::Angle,
    s2::{
        Cap, Loop, Point, Polygon, Region,
        edge_crossings::{Crossing, crossing_sign, intersection},
        edge_distances::{distance_from_segment, interpolate, point_to_left},
    },
};

use super::sphere::{EDGE_WORK, POINT_WORK, touches_point};
use crate::work;

pub(super) struct Outline<'a> {
    polygon: &'a Polygon,
    /// Its edges, a few at a time, so that most can be passed over together.
    runs: Vec<(Cap, Vec<Edge>)>,
}

type Edge = [Point; 2];

const RUN_EDGES: usize = 32;
/// In radians. About a centimetre on the Earth.
const TOLERANCE: f64 = 2e-9;

impl<'a> Outline<'a> {
    pub(super) fn of(polygon: &'a Polygon) -> Self {
        work::charge(EDGE_WORK * polygon.num_vertices());
        let edges = Vec::from_iter(polygon.loops().iter().flat_map(sides));
        Self { polygon, runs: edges.chunks(RUN_EDGES).map(|run| (bound(run.as_flattened()), run.to_vec())).collect() }
    }

    pub(super) fn meets_line(&self, line: &[Point]) -> bool {
        line.windows(2).any(|edge| self.meets([edge[0], edge[1]]))
    }

    pub(super) fn meets_polygon(&self, other: &Polygon) -> bool {
        touches_point(other, self.polygon.loop_at(0).vertex(0))
            || other.loops().iter().flat_map(sides).any(|edge| self.meets(edge))
    }

    pub(super) fn holds_line(&self, line: &[Point]) -> bool {
        line.windows(2).all(|edge| self.holds([edge[0], edge[1]]))
    }

    /// If the other's edges stay within it, then each of its holes, and its outside, is wholly in the other or wholly out.
    pub(super) fn holds_polygon(&self, other: &Polygon) -> bool {
        let just_beyond = |ring: &Loop| {
            work::charge(POINT_WORK + other.num_vertices());
            let (from, to) = (ring.oriented_vertex(0), ring.oriented_vertex(1));
            point_to_left(interpolate(0.5, from, to), from, Angle::from_radians(4.0 * TOLERANCE))
        };
        other.loops().iter().flat_map(sides).all(|edge| self.holds(edge))
            && !self.polygon.loops().iter().any(|ring| other.contains_point(&just_beyond(ring)))
    }

    fn meets(&self, edge: Edge) -> bool {
        edge.iter().any(|&end| touches_point(self.polygon, end)) || self.contacts(edge).next().is_some()
    }

    /// Between two contacts, an edge is all inside or all outside.
    fn holds(&self, edge: Edge) -> bool {
        edge.iter().all(|&end| touches_point(self.polygon, end)) && {
            let mut stops =
                Vec::from_iter(self.contacts(edge).chain(edge).map(|it| (it.distance(edge[0]).radians(), it)));
            stops.sort_by(|a, b| a.0.total_cmp(&b.0));
            stops.windows(2).all(|pair| touches_point(self.polygon, interpolate(0.5, pair[0].1, pair[1].1)))
        }
    }

    /// Where the edge crosses the outline, or passes one of its vertices.
    fn contacts(&self, [a, b]: Edge) -> impl Iterator<Item = Point> {
        work::charge(POINT_WORK + 16 * self.runs.len());
        let around = bound(&[a, b]);
        let near = self.runs.iter().filter(move |(cap, _)| cap.intersects(around)).flat_map(|(_, run)| run);
        near.filter_map(move |&[c, d]| {
            work::charge(2 * EDGE_WORK);
            if distance_from_segment(c, a, b).radians() <= TOLERANCE {
                return Some(c);
            }
            (crossing_sign(a, b, c, d) == Crossing::Cross).then(|| {
                work::charge(POINT_WORK);
                intersection(a, b, c, d)
            })
        })
    }
}

fn sides(ring: &Loop) -> impl Iterator<Item = Edge> {
    ring.vertices().iter().zip(ring.vertices().iter().cycle().skip(1)).map(|(&a, &b)| [a, b])
}

/// Holds every edge between these vertices, which a cap does only if it is less than a hemisphere.
fn bound(vertices: &[Point]) -> Cap {
    let cap = vertices.iter().copied().fold(Cap::from_point(vertices[vertices.len() / 2]), Cap::add_point);
    if cap.height() < 1.0 { cap.expanded(Angle::from_radians(TOLERANCE)) } else { Cap::full() }
}
