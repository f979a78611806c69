//! The cells that an index files places under. Each has four children, and the ids of a cell's descendants are one range.
//!
//! Invariant: if a query's shape intersects a stored one, then one's covering has a cell that is, or holds, a cell of the other's.
//! Stored keys come from `cover`, so what it gives for a place must never change.

use std::collections::VecDeque;

use s2rst::s2::{Cell, CellId, Face, Level, Point};

use super::{Pair, Place, Shapes, plane::Rectangle};
use crate::{Result, work};

/// How an index divides space.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Grid {
    Sphere,
    /// A square, divided as one face of the sphere's cube is.
    Square {
        min: f64,
        max: f64,
    },
}

pub(crate) type Cells = Vec<CellId>;

const STORED_CELLS_MAX: usize = 8;
const SOUGHT_CELLS_MAX: usize = 12;
/// A few decimetres wide, on the Earth.
const FINEST: Level = Level::new(25);
const LEAVES_ACROSS: f64 = (1 << 30) as f64;
/// Covers rounding, and the cell that a point stands for. In radians, or as a share of a square's side.
const SLACK: f64 = 1e-8;

impl Grid {
    /// Those that it is filed under.
    pub(crate) fn cells_of(self, place: Place) -> Result<Cells> {
        match (self, place) {
            (Self::Sphere, place) => {
                let mut shapes = place.on_sphere()?;
                let mut cells = Cells::from_iter(shapes.points.drain(..).map(|point| CellId::from_point(&point)));
                if !shapes.lines.is_empty() || !shapes.polygons.is_empty() {
                    cells.extend(self.cover(STORED_CELLS_MAX, |cell| shapes.is_filed_in(&cell.into())));
                }
                Ok(cells)
            }
            (Self::Square { min, max }, Place::Point(Pair { x, y })) => {
                let is_inside = [x, y].iter().all(|it| (min..=max).contains(it));
                ensure!(is_inside, 13027, "point not in interval of [ {min}, {max} ]");
                let leaf = |at: f64| ((at - min) / (max - min) * LEAVES_ACROSS).min(LEAVES_ACROSS - 1.0) as i32;
                Ok(vec![s2rst::s2::from_face_ij(Face::F0, leaf(x), leaf(y))])
            }
            _ => bail!(16804, "location object expected, location array not in correct format"),
        }
    }

    pub(super) fn around_shapes(self, shapes: &Shapes) -> Option<Cells> {
        (self == Self::Sphere).then(|| self.cover(SOUGHT_CELLS_MAX, |cell| shapes.is_near(&cell.into())))
    }

    pub(super) fn around_rectangle(self, rectangle: Rectangle) -> Option<Cells> {
        let Self::Square { min, max } = self else { return None };
        Some(self.cover(SOUGHT_CELLS_MAX, |cell| {
            let (Pair { x, y }, half) = square(min, max, cell);
            rectangle.meets(Rectangle::around(&[-half, half].map(|by| Pair { x: x + by, y: y + by })))
        }))
    }

    /// For whatever is from `inner` to `outer` away, on a plane.
    pub(super) fn around_flat_ring(self, centre: Pair, inner: f64, outer: f64) -> Option<Cells> {
        let Self::Square { min, max } = self else { return None };
        Some(self.around_ring(inner, outer, |cell| {
            let (middle, half) = square(min, max, cell);
            (middle.distance(centre), half * std::f64::consts::SQRT_2)
        }))
    }

    /// The same on a sphere, in radians.
    pub(super) fn around_round_ring(self, centre: Point, inner: f64, outer: f64) -> Cells {
        self.around_ring(inner, outer, |cell| {
            let (middle, radius) = match self {
                Self::Sphere => {
                    let cap = Cell::from(cell).cap_bound();
                    (cap.center(), cap.angle_radius().radians())
                }
                Self::Square { min, max } => {
                    // No way to a corner is longer than along a meridian and then a parallel.
                    let (middle, half) = square(min, max, cell);
                    (middle.wrapped(), 2.0 * half.to_radians())
                }
            };
            (middle.distance(centre).radians(), radius + SLACK)
        })
    }

    /// `circle` gives the distance to a circle that holds the cell, and its radius.
    fn around_ring(self, inner: f64, outer: f64, circle: impl Fn(CellId) -> (f64, f64)) -> Cells {
        // A thin ring needs small cells, or they would take in all that it surrounds.
        let thinness = (1.0 / (1.0 - inner / outer)).clamp(1.0, 32.0) as usize;
        self.cover(SOUGHT_CELLS_MAX * thinness.max(1), |cell| {
            let (distance, radius) = circle(cell);
            distance - radius <= outer && inner <= distance + radius
        })
    }

    /// Disjoint cells that hold every leaf that `touches` is true of. Larger cells are split first.
    fn cover(self, most: usize, touches: impl Fn(CellId) -> bool) -> Cells {
        let touches = |cell: &CellId| {
            work::charge(work::ENTRY_WORK);
            touches(*cell)
        };
        let faces = std::iter::successors(Some(CellId::from_face(Face::F0)), |face| Some(face.next()));
        let mut open: VecDeque<_> = faces.take(if self == Self::Sphere { 6 } else { 1 }).filter(touches).collect();
        let mut cells = Cells::new();
        while let Some(cell) = open.pop_front() {
            let children =
                (cell.level() < FINEST).then(|| Cells::from_iter(cell.children().into_iter().filter(touches)));
            match children.filter(|it| it.len() <= 1 || cells.len() + open.len() + it.len() <= most) {
                Some(children) => open.extend(children),
                None => cells.push(cell),
            }
        }
        cells
    }
}

/// The middle of one of a square's cells, and a little over half of its side.
fn square(min: f64, max: f64, cell: CellId) -> (Pair, f64) {
    let (middle, side) = (cell.center_st(), max - min);
    (Pair { x: min + middle.x * side, y: min + middle.y * side }, side * (CellId::size_st(cell.level()) / 2.0 + SLACK))
}
