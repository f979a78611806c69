//! Chains of edges on the unit sphere, and which of their edges cross another.
//!
//! Invariant: the library is asked about no more than two edges at a time, and is paid first. Its tests are exact, so three points
//! that are nearly in line take a thousand times as long as any others, and only a look at the points tells which they are.

use std::ops::Range;

use s2rst::{
    r3::Vector,
    s2::{
        Cell, CellVertex, Point, Region,
        edge_crossings::Crossing,
        edge_distances::distance_from_segment,
        polyline::Polyline,
        predicates::{Direction, robust_sign},
    },
};

use crate::work;

pub(super) type Edge = [Point; 2];

/// A line, or a ring whose last vertex is its first.
#[derive(Debug)]
pub(crate) struct Path {
    vertices: Polyline,
    runs: Vec<Run>,
}

/// A few edges in a row, so that most can be passed over together.
#[derive(Debug)]
struct Run {
    edges: Range<usize>,
    around: Ball,
    slowness: usize,
}

/// In space, not on the sphere.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ball {
    centre: Vector,
    radius: f64,
}

/// An edge, ready to be tried against many.
pub(super) struct Probe {
    edge: Edge,
    around: Ball,
    normal: Vector,
    /// Bounds the rounding in each term of a product with `normal`.
    error: Vector,
    slowness: usize,
}

pub(super) const EDGE_WORK: usize = 60;
/// Deciding with whole numbers of any length which way three points turn.
pub(super) const EXACT_WORK: usize = 1500;
/// Shapes that are so near each other touch. In radians: about a centimetre on the Earth.
pub(super) const TOLERANCE: f64 = 2e-9;
const RUN_EDGES: usize = 32;
const RUN_WORK: usize = 6;
const VERTEX_WORK: usize = 2;
/// More than the rounding of any distance.
const ROUNDING: f64 = 1e-14;

impl Path {
    pub(super) fn new(vertices: Polyline) -> Self {
        work::charge(EDGE_WORK * vertices.len());
        let run = |first: usize| {
            let edges = first..(first + RUN_EDGES).min(vertices.len() - 1);
            let own = &vertices[first..=edges.end];
            let centre = own.iter().fold(Vector::default(), |sum, it| sum + it.0) * (1.0 / own.len() as f64);
            let reach = |ball: Ball| (ball.centre - centre).norm() + ball.radius;
            let radius = own.windows(2).map(|edge| reach(Ball::of([edge[0], edge[1]]))).fold(0.0, f64::max);
            Run { edges, around: Ball { centre, radius }, slowness: slowness(own) }
        };
        Self { runs: (0..vertices.len() - 1).step_by(RUN_EDGES).map(run).collect(), vertices }
    }

    pub(super) fn vertices(&self) -> &Polyline {
        &self.vertices
    }

    pub(super) fn edge(&self, place: usize) -> Edge {
        [self.vertices[place], self.vertices[place + 1]]
    }

    pub(super) fn edges(&self) -> impl ExactSizeIterator<Item = Edge> {
        (0..self.vertices.len() - 1).map(|place| self.edge(place))
    }

    /// The places of the edges that may enter the ball.
    pub(super) fn near(&self, ball: Ball) -> impl Iterator<Item = usize> {
        let is_near = move |run: &&Run| {
            work::charge(RUN_WORK * run.slowness);
            run.around.meets(ball)
        };
        self.runs.iter().filter(is_near).flat_map(|run| run.edges.clone()).inspect(|_| work::charge(EDGE_WORK / 4))
    }

    pub(super) fn has_vertex_in(&self, cell: &Cell, corners: &[Point; 4]) -> bool {
        let centre = cell.center().0;
        let radius = corners.iter().map(|corner| (corner.0 - centre).norm()).fold(0.0, f64::max) + ROUNDING;
        let mut places = self.near(Ball { centre, radius }).chain([self.vertices.len() - 1]);
        places.any(|place| Region::contains_point(cell, &self.vertices[place]))
    }

    /// The places, from `first` on, of the edges that cross the probe or share a vertex with it.
    pub(super) fn crossings(&self, probe: &Probe, first: usize) -> impl Iterator<Item = (usize, Crossing)> {
        let runs = self.runs[first / RUN_EDGES..].iter().filter(|run| {
            work::charge(RUN_WORK * run.slowness.max(probe.slowness));
            probe.may_enter(run.around)
        });
        let candidates = runs.flat_map(|run| {
            work::charge(VERTEX_WORK * run.edges.len() * run.slowness.max(probe.slowness));
            let mut astride = probe.edges_astride(&self.vertices[run.edges.start..=run.edges.end]);
            std::iter::from_fn(move || {
                let next = (astride != 0).then(|| run.edges.start + astride.trailing_zeros() as usize);
                astride &= astride.wrapping_sub(1);
                next
            })
        });
        let tried =
            candidates.filter(move |place| *place >= first).map(|place| (place, probe.crossing(self.edge(place))));
        tried.filter(|(_, crossing)| *crossing != Crossing::DoNotCross)
    }

    pub(super) fn meets(&self, edge: Edge) -> bool {
        self.crossings(&Probe::new(edge), 0).next().is_some()
    }

    /// Two lines that do not cross come nearest at a vertex.
    pub(super) fn meets_line(&self, other: &Self) -> bool {
        let reaches = |line: &Self, other: &Self| line.vertices.iter().any(|&vertex| other.passes(vertex));
        self.edges().any(|edge| other.meets(edge)) || reaches(self, other) || reaches(other, self)
    }

    fn passes(&self, point: Point) -> bool {
        let around = Ball::of([point, point]).grown(TOLERANCE);
        let mut near = self.near(around).map(|place| self.edge(place)).filter(|&edge| Ball::of(edge).meets(around));
        near.any(|[a, b]| {
            work::charge(EDGE_WORK);
            distance_from_segment(point, a, b).radians() <= TOLERANCE
        })
    }

    pub(super) fn touches(&self, cell: &Cell) -> bool {
        let corners = corners(cell);
        self.has_vertex_in(cell, &corners) || sides(&corners).any(|side| self.meets(side))
    }
}

impl Ball {
    /// An arc bulges less than the ball on its chord does.
    pub(super) fn of([a, b]: Edge) -> Self {
        Self { centre: (a.0 + b.0) * 0.5, radius: (a.0 - b.0).norm() / 2.0 + ROUNDING }
    }

    pub(super) fn grown(self, by: f64) -> Self {
        Self { radius: self.radius + by, ..self }
    }

    fn meets(self, other: Self) -> bool {
        (self.centre - other.centre).norm2() <= (self.radius + other.radius).powi(2)
    }
}

impl Probe {
    pub(super) fn new(edge: Edge) -> Self {
        work::charge(EDGE_WORK);
        let [a, b] = edge.map(|end| end.0.abs());
        let terms = Vector::new(a.y * b.z + a.z * b.y, a.z * b.x + a.x * b.z, a.x * b.y + a.y * b.x);
        let (normal, error) = (edge[0].0.cross(edge[1].0), terms * (4.0 * f64::EPSILON));
        Self { edge, around: Ball::of(edge), normal, error, slowness: slowness(&edge) }
    }

    pub(super) fn crossing(&self, [c, d]: Edge) -> Crossing {
        work::charge(EDGE_WORK / 4);
        let [a, b] = self.edge;
        if !self.around.meets(Ball::of([c, d])) {
            return Crossing::DoNotCross;
        } else if [c, d].iter().any(|end| self.edge.contains(end)) {
            return Crossing::MaybeCross;
        }
        // They cross if these four are alike.
        let other = Self::new([c, d]);
        let turns = [-self.side(c), self.side(d), -other.side(b), other.side(a)];
        if turns.contains(&1) && turns.contains(&-1) {
            return Crossing::DoNotCross;
        }
        let corners = turns.into_iter().zip([[b, a, c], [a, b, d], [d, c, b], [c, d, a]]);
        let mut turns = corners.map(|(turn, corner)| if turn == 0 { exact_turn(corner) } else { turn });
        let are_alike = turns.next().is_some_and(|first| first != 0 && turns.all(|turn| turn == first));
        if are_alike { Crossing::Cross } else { Crossing::DoNotCross }
    }

    fn may_enter(&self, ball: Ball) -> bool {
        // The chord is no shorter than the normal.
        self.around.meets(ball)
            && self.normal.dot(ball.centre).abs() <= 2.0 * self.around.radius * ball.radius + ROUNDING
    }

    /// 1 for its left, -1 for its right, and 0 if rounding leaves that in doubt.
    pub(super) fn side(&self, point: Point) -> i8 {
        let (height, error) = (self.normal.dot(point.0), self.error.dot(point.0.abs()) + 1e-290);
        i8::from(height > error) - i8::from(height < -error)
    }

    /// A bit for each edge between these vertices, unless both its ends are surely on one side of the probe's circle.
    fn edges_astride(&self, vertices: &[Point]) -> u64 {
        let (mut left, mut right) = (0, 0);
        for vertex in vertices.iter().rev() {
            let side = self.side(*vertex);
            (left, right) = (left << 1 | u64::from(side > 0), right << 1 | u64::from(side < 0));
        }
        !(left & left >> 1 | right & right >> 1) & ((1 << (vertices.len() - 1)) - 1)
    }
}

/// 1 for left and -1 for right. It is 0 only if two are the same.
fn exact_turn(corner @ [a, b, c]: [Point; 3]) -> i8 {
    tie_break(corner).unwrap_or_else(|| {
        charge_turn(corner);
        let turn = robust_sign(a, b, c);
        i8::from(turn == Direction::CounterClockwise) - i8::from(turn == Direction::Clockwise)
    })
}

/// Points on the equator or the prime meridian, where cells have sides, are exactly in line. The library then goes by the
/// order along that circle of the greater two, which seldom needs its long arithmetic.
fn tie_break(mut corner @ [a, b, c]: [Point; 3]) -> Option<i8> {
    let parts = |it: Vector| [it.x, it.y, it.z];
    let axis = (0..3).find(|&axis| corner.iter().all(|point| parts(point.0)[axis] == 0.0))?;
    work::charge(EDGE_WORK / 2 * slowness(&corner));
    let least = (0..3).min_by(|&this, &that| corner[this].cmp_point(corner[that]))?;
    corner.rotate_left(least);
    let sine = parts(corner[1].0.cross(corner[2].0))[axis];
    (a != b && b != c && c != a && sine.abs() > ROUNDING).then_some(if sine > 0.0 { 1 } else { -1 })
}

/// For asking the library which way these turn.
pub(super) fn charge_turn([a, b, c]: [Point; 3]) {
    let (first, second) = (b.0 - a.0, c.0 - a.0);
    let doubt = 16.0 * f64::EPSILON * (first.norm2() * second.norm2()).sqrt() + 1e-150;
    work::charge(if first.cross(second).dot(a.0).abs() > doubt { EDGE_WORK / 2 } else { EXACT_WORK });
}

pub(super) fn corners(cell: &Cell) -> [Point; 4] {
    work::charge(2 * EDGE_WORK);
    CellVertex::ALL.map(|corner| cell.vertex(corner))
}

pub(super) fn sides(corners: &[Point; 4]) -> impl Iterator<Item = Edge> {
    (0..4).map(|side| [corners[side], corners[(side + 1) % 4]])
}

/// Some processors take far longer over a product that is subnormal.
fn slowness(points: &[Point]) -> usize {
    let mut parts = points.iter().flat_map(|it| [it.0.x, it.0.y, it.0.z]);
    if parts.any(|part| part != 0.0 && part.abs() < 1e-90) { 50 } else { 1 }
}

#[cfg(test)]
mod tests {
    use s2rst::s2::edge_crossings::crossing_sign;

    use super::*;
    use crate::geo::Pair;

    #[test]
    fn edges_in_line_cross_as_the_librarys_do() {
        let circles: [fn(f64) -> Point; 5] = [
            |x| Pair { x, y: 0.0 }.wrapped(),
            |y| Pair { x: 0.0, y }.wrapped(),
            |y| Pair { x: 45.0, y }.wrapped(),
            |y| Pair { x: 90.0, y }.wrapped(),
            |at| Point::from_coords(0.0, libm::cos(at.to_radians()), libm::sin(at.to_radians())),
        ];
        for circle in circles {
            let mut points = [-170.0, -91.0, -3.0, 0.0, 1e-15, 1.0, 3.0, 3.0 + 1e-12, 45.0, 90.0].map(circle).to_vec();
            points.push(Pair { x: 2.0, y: 2.0 }.wrapped());
            let edges = || points.iter().flat_map(|&from| points.iter().map(move |&to| [from, to]));
            for ([a, b], [c, d]) in edges().flat_map(|this| edges().map(move |that| (this, that))) {
                assert_eq!(Probe::new([a, b]).crossing([c, d]), crossing_sign(a, b, c, d), "{:?}", [a, b, c, d]);
            }
        }
    }
}
