//! Polygons on the unit sphere: which are valid, and what they hold.
//!
//! The library has these too, but nothing can interrupt it, and its worst cases take minutes and gigabytes.
//!
//! Invariant: `touches` answers as the library's polygons do, since stored keys rest on that.

use std::f64::consts::{FRAC_PI_2, PI};

use s2rst::{
    s1::Interval,
    s2::{
        Cell, Point, Rect,
        edge_crossings::{Crossing, angle_contains_vertex, vertex_crossing},
        edge_distances::distance_from_segment,
        latlng_rect_bounder::LatLngRectBounder,
        loop_measures::is_normalized,
        polyline::Polyline,
        wedge_relations::{WedgeRel, wedge_contains, wedge_relation},
    },
};

use super::path::{Ball, EDGE_WORK, EXACT_WORK, Edge, Path, Probe, charge_turn, corners, sides};
use crate::{Result, work};

/// Its outer ring, and then its holes.
#[derive(Debug)]
pub(crate) struct Polygon(Vec<Ring>);

/// What lies to the left of a closed path.
#[derive(Debug)]
pub(super) struct Ring {
    path: Path,
    holds_origin: bool,
    bound: Rect,
}

/// Turning a point into a latitude and a longitude.
const ANGLES_WORK: usize = 150;

impl Polygon {
    pub(super) fn new(rings: Vec<Ring>) -> Result<Self> {
        for (number, ring) in rings.iter().enumerate() {
            (0..ring.len()).try_for_each(|place| ring.check_edge(place, &rings[number + 1..]))?;
        }
        for (number, outer) in rings.iter().enumerate() {
            work::charge(EDGE_WORK / 4 * rings.len());
            let around = outer.bound.expand_for_subregions();
            let mut others = rings[..number].iter().chain(&rings[number + 1..]);
            let are_holes = others.all(|it| (around.contains(it.bound) && outer.surrounds(it)) == (number == 0));
            ensure!(are_holes, BadValue, "Secondary loops must be holes in the first loop, and cannot be nested");
        }
        Ok(Self(rings))
    }

    pub(super) fn rings(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().map(|ring| &ring.path)
    }

    pub(super) fn edges(&self) -> impl Iterator<Item = Edge> {
        self.rings().flat_map(Path::edges)
    }

    /// Of the polygons that share a vertex or an edge, just one holds each of its points.
    pub(super) fn contains(&self, point: Point) -> bool {
        work::charge(ANGLES_WORK);
        self.0[0].bound.contains_point(point) && {
            let probe = Probe::new([Point::origin(), point]);
            self.0.iter().filter(|ring| ring.holds_end(&probe, point)).count() % 2 == 1
        }
    }

    pub(super) fn touches(&self, cell: &Cell) -> bool {
        work::charge(ANGLES_WORK);
        self.0[0].bound.intersects(cell.rect_bound()) && {
            let corners = corners(cell);
            corners.iter().any(|&corner| self.contains(corner))
                || self.rings().any(|ring| ring.has_vertex_in(cell, &corners))
                || sides(&corners)
                    .map(Probe::new)
                    .any(|side| self.rings().any(|it| it.crossings(&side, 0).next().is_some()))
        }
    }

    /// In radians.
    pub(super) fn distance(&self, from: Point) -> f64 {
        let to_edge = |[a, b]: Edge| {
            work::charge(2 * EDGE_WORK);
            distance_from_segment(from, a, b).radians()
        };
        if self.contains(from) { 0.0 } else { self.edges().map(to_edge).fold(f64::INFINITY, f64::min) }
    }
}

impl Ring {
    /// The path has three edges or more, and has passed its own checks.
    pub(super) fn new(path: Path) -> Result<Self> {
        work::charge(work::ENTRY_WORK * path.vertices().len());
        let mut sorted = path.vertices()[1..].to_vec();
        sorted.sort_unstable_by(|a, b| a.cmp_point(*b));
        ensure!(
            sorted.windows(2).all(|pair| pair[0] != pair[1]),
            BadValue,
            "Loop is not valid: it has a duplicate vertex"
        );

        let mut ring = Self { path, holds_origin: false, bound: Rect::full() };
        let corner @ [a, b, c] = ring.corner(0);
        charge_turn(corner);
        // The library also compares each edge with a direction of its own.
        [a, c].into_iter().for_each(|end| charge_turn([b, end, b.reference_dir()]));
        ring.holds_origin = angle_contains_vertex(a, b, c) != ring.holds(b);
        Ok(ring.with_bound())
    }

    /// Turned round if it holds more than half of the sphere.
    pub(super) fn smaller_side(self) -> Self {
        if self.bound.lng.length() < PI {
            return self;
        }
        for corner @ [a, b, _] in (0..self.len()).map(|place| self.corner(place)) {
            charge_turn(corner);
            let is_direction_in_doubt = a.0.cross(b.0).norm() < 1e-13;
            work::charge(if is_direction_in_doubt { 2 * EXACT_WORK } else { ANGLES_WORK });
        }
        let open = &self.path.vertices()[..self.len()];
        if is_normalized(open) {
            return self;
        }
        let reversed = Polyline::new(open.iter().rev().chain(open.last()).copied().collect());
        Self { path: Path::new(reversed), holds_origin: !self.holds_origin, ..self }.with_bound()
    }

    fn with_bound(self) -> Self {
        work::charge(ANGLES_WORK * self.len());
        let mut bounder = LatLngRectBounder::new();
        self.path.vertices().iter().for_each(|&vertex| bounder.add_point(vertex));
        let (mut bound, holds_pole) = (bounder.get_bound(), |z| self.holds(Point::from_coords(0.0, 0.0, z)));
        if holds_pole(1.0) {
            (bound.lat.hi, bound.lng) = (FRAC_PI_2, Interval::full());
        }
        if bound.lng.is_full() && holds_pole(-1.0) {
            bound.lat.lo = -FRAC_PI_2;
        }
        Self { bound, ..self }
    }

    fn len(&self) -> usize {
        self.path.edges().len()
    }

    /// The edge at this place, and the end of the next.
    fn corner(&self, place: usize) -> [Point; 3] {
        [0, 1, 2].map(|step| self.path.vertices()[(place + step) % self.len()])
    }

    fn holds(&self, point: Point) -> bool {
        self.holds_end(&Probe::new([Point::origin(), point]), point)
    }

    /// The probe runs from the origin to `end`.
    fn holds_end(&self, probe: &Probe, end: Point) -> bool {
        let passes = |&(place, crossing): &(usize, Crossing)| {
            let [c, d] = self.path.edge(place);
            crossing == Crossing::Cross || {
                let far = if c == end || c == Point::origin() { d } else { c };
                [Point::origin(), end.reference_dir()].into_iter().for_each(|other| charge_turn([end, far, other]));
                vertex_crossing(Point::origin(), end, c, d)
            }
        };
        self.holds_origin != (self.path.crossings(probe, 0).filter(passes).count() % 2 == 1)
    }

    /// Against the later edges of this ring, and against the later rings, which it may touch at a vertex.
    fn check_edge(&self, place: usize, later: &[Self]) -> Result<()> {
        let [before, vertex, after] = self.corner(place);
        let probe = Probe::new([before, vertex]);
        let crosses_itself = self.path.crossings(&probe, place + 1).any(|(_, it)| it == Crossing::Cross);
        ensure!(!crosses_itself, BadValue, "Polygon isn't valid: edge {place} of a loop crosses another");
        for ring in later {
            for (other, crossing) in ring.path.crossings(&probe, 0) {
                let [from, shared, to] = ring.corner(other);
                let passes_through = crossing == Crossing::Cross
                    || shared == vertex && {
                        ensure!(
                            before != from && before != to,
                            BadValue,
                            "Polygon isn't valid: two loops share an edge"
                        );
                        charge_wedges(vertex, [before, after, from, to]);
                        let overlaps =
                            |[a, b]: Edge| wedge_relation(before, vertex, after, a, b) == WedgeRel::ProperlyOverlaps;
                        overlaps([from, to]) && overlaps([to, from])
                    };
                ensure!(!passes_through, BadValue, "Polygon isn't valid: edge {place} of a loop crosses a later loop");
            }
        }
        Ok(())
    }

    /// Neither crosses the other, so one vertex decides.
    fn surrounds(&self, other: &Self) -> bool {
        let [from, vertex, to] = other.corner(0);
        match self.path.near(Ball::of([vertex; 2])).map(|place| self.corner(place)).find(|corner| corner[1] == vertex) {
            Some([before, _, after]) => {
                charge_wedges(vertex, [before, after, from, to]);
                wedge_contains(before, vertex, after, from, to)
            }
            None => self.holds(vertex),
        }
    }
}

/// For putting four edges of one vertex in order. The library may ask about a pair of them more than once.
fn charge_wedges(vertex: Point, ends: [Point; 4]) {
    for (a, b) in ends.iter().flat_map(|a| ends.iter().map(move |b| (a, b))).filter(|(a, b)| a != b) {
        charge_turn([vertex, *a, *b]);
    }
}

#[cfg(test)]
mod tests {
    use s2rst::s2::{self, CellId, Level, Loop, Region};

    use super::*;
    use crate::geo::Pair;

    /// On a coarse grid, many edges are in line, share vertices, or run along the sides of cells.
    #[test]
    fn polygons_answer_as_the_librarys_do() {
        let mut state = 1_u64;
        let mut below = move |limit: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) % limit
        };
        let mut valid = [0; 3];
        for _ in 0..60_000 {
            let step = [1e-30, 1e-7, 0.01, 5.0, 22.5, 45.0][below(6) as usize];
            let [x, y] = [[0.0, 0.0], [45.0, 0.0], [180.0, 10.0], [7.0, 89.0], [10.7, 59.9]][below(5) as usize];
            let at = |i: u64, j: u64| Pair { x: x + step * (i as f64 - 3.0), y: y + step * (j as f64 - 3.0) }.wrapped();
            let mut rings = vec![vec![at(0, 0), at(3, 0), at(6, 0), at(6, 6), at(0, 6), at(0, 3)]; below(2) as usize];
            for _ in 0..=below(2) {
                rings.push((0..3 + below(3)).map(|_| at(below(7), below(7))).collect());
            }
            let closed = |ring: &Vec<Point>| Polyline::new([&ring[..], &ring[..1]].concat());
            if rings.iter().any(|ring| closed(ring).validate().is_err()) {
                continue;
            }
            let own = rings.iter().map(|ring| Ring::new(Path::new(closed(ring))).map(Ring::smaller_side));
            let own = own.collect::<Result<_>>().and_then(Polygon::new);

            let mut loops = Vec::from_iter(rings.iter().cloned().map(Loop::new));
            loops.iter_mut().for_each(Loop::normalize);
            let outer = loops[0].vertices().to_vec();
            let theirs = s2::Polygon::from_loops(loops);
            let is_valid = theirs.find_validation_error().is_none()
                && theirs.loop_at(0).vertices() == outer
                && theirs.loops()[1..].iter().all(|it| it.depth() == 1);
            assert_eq!(
                own.is_ok(),
                is_valid,
                "{step} {:?} {:?} {rings:?}",
                own.as_ref().err(),
                theirs.find_validation_error()
            );
            let Ok(own) = own else { continue };
            valid[rings.len() - 1] += 1;
            for _ in 0..30 {
                let cell = Cell::from(
                    CellId::from_point(&at(below(7), below(7))).parent_at_level(Level::new(below(31) as u8)),
                );
                assert_eq!(own.touches(&cell), theirs.intersects_cell(&cell), "{cell:?} {rings:?}");
                let line = closed(&rings[0]);
                assert_eq!(line.intersects_cell(&cell), Path::new(line).touches(&cell), "{cell:?} {rings:?}");
            }
        }
        assert!(valid.iter().all(|count| *count > 10), "{valid:?}");
    }
}
