//! A cell with a margin. Shapes touch if they are within `TOLERANCE`, and the side of a cell may run between them.

use s2rst::s2::{Cell, Point};

use super::{
    path::{EDGE_WORK, Path, Probe, TOLERANCE, corners, sides},
    polygon::Polygon,
};
use crate::work;

pub(super) struct Vicinity {
    centre: Point,
    /// It lies to the left of each.
    sides: Vec<Probe>,
}

/// How far each corner moves from the centre. The sides of the most skewed cell move by a third of that.
const MARGIN: f64 = 5.0 * TOLERANCE;

impl Vicinity {
    pub(super) fn of(cell: &Cell) -> Self {
        let centre = cell.center();
        let moved = |corner: Point| Point((corner.0 + (corner.0 - centre.0).normalize() * MARGIN).normalize());
        Self { centre, sides: sides(&corners(cell).map(moved)).map(Probe::new).collect() }
    }

    /// A line that crosses no side is wholly in or wholly out.
    pub(super) fn meets_line(&self, line: &Path) -> bool {
        work::charge(EDGE_WORK / 4);
        self.sides.iter().all(|side| side.side(line.vertices()[0]) >= 0)
            || self.sides.iter().any(|side| line.crossings(side, 0).next().is_some())
    }

    pub(super) fn meets_polygon(&self, polygon: &Polygon) -> bool {
        polygon.contains(self.centre) || polygon.rings().any(|ring| self.meets_line(ring))
    }
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;
    use s2rst::s2::{CellId, Level};

    use super::*;
    use crate::geo::{Grid, Pair, Place, Region};

    #[test]
    fn an_index_finds_whatever_touches_across_the_corner_of_a_cell() {
        let mut touching = 0;
        for (x, y) in [(0.01, 51.48), (10.0, 0.01), (44.9, 35.2), (-120.0, -60.0)] {
            for (level, turn) in [1, 4, 12, 22].into_iter().flat_map(|level| (0..16).map(move |turn| (level, turn))) {
                let cell = CellId::from_point(&Pair { x, y }.wrapped()).parent_at_level(Level::new(level));
                let corner = corners(&cell.into())[turn % 4].0;
                let (x, y) = (corner.y.atan2(corner.x).to_degrees(), corner.z.asin().to_degrees());
                let shapes = |sign: f64| {
                    let at = |far: f64, aside: f64| {
                        let (north, east) = (turn as f64 + aside).sin_cos();
                        bson::rawbson!([x + sign * far * east, y + sign * far * north])
                    };
                    let ring = bson::rawbson!([at(4e-8, 0.0), at(0.01, -0.1), at(0.01, 0.1), at(4e-8, 0.0)]);
                    [
                        rawdoc! { "type": "LineString", "coordinates": [at(0.01, 0.0), at(4e-8, 0.0)] },
                        rawdoc! { "type": "Polygon", "coordinates": [ring] },
                    ]
                };
                for (sought, stored) in shapes(1.0).iter().flat_map(|a| shapes(-1.0).map(|b| (a.clone(), b))) {
                    let region = Region::parse("$geoIntersects", (&rawdoc! { "$geometry": sought }).into());
                    let Some(region) = region.ok().filter(|it| it.accepts((&stored).into())) else { continue };
                    let filed = Grid::Sphere.cells_of(Place::parse((&stored).into()).unwrap()).unwrap();
                    let overlap =
                        |a: &CellId, b: &CellId| a.range_min() <= b.range_max() && b.range_min() <= a.range_max();
                    let searched = region.cells(Grid::Sphere).unwrap();
                    assert!(searched.iter().any(|a| filed.iter().any(|b| overlap(a, b))), "{stored:?}");
                    touching += 1;
                }
            }
        }
        assert!(touching > 500, "{touching}");
    }
}
