//! `$geoWithin` and `$geoIntersects`.

use s2rst::s2::Point;

use super::{
    Cells, Grid, Pair, Place, Shapes, geojson, is_geojson, places,
    plane::{Figure, Rectangle},
};
use crate::{Result, value::Value};

#[derive(Debug)]
pub(crate) enum Region {
    Flat(Figure),
    /// A centre, and a radius in radians.
    Cap(Point, f64),
    Within(Shapes),
    Intersecting(Shapes),
}

impl Region {
    pub(crate) fn parse(operator: &str, operand: Value) -> Result<Self> {
        let mut fields = operand.fields().filter(|(name, _)| *name != "$uniqueDocs");
        let (Some((name, shape)), None, true) = (fields.next(), fields.next(), operand.is_document()) else {
            bail!(BadValue, "{operator} must be an object with one geometry")
        };
        ensure!(shape.is_container(), BadValue, "{name} must be an array or object");
        let region = match name {
            "$geometry" => {
                let place = if is_geojson(shape) { geojson::parse(shape, true) } else { Place::parse(shape) };
                let shapes = place?.on_sphere()?;
                if operator == "$geoIntersects" {
                    return Ok(Self::Intersecting(shapes));
                }
                ensure!(!shapes.polygons.is_empty(), BadValue, "$geoWithin needs a Polygon or a MultiPolygon");
                Self::Within(shapes)
            }
            "$box" => {
                Self::Flat(Figure::Box(Rectangle::around(&[Pair::parse(shape.item(0))?, Pair::parse(shape.item(1))?])))
            }
            "$center" => Self::Flat(Figure::Circle(Pair::parse(shape.item(0))?, radius(shape)?)),
            "$centerSphere" => Self::Cap(Pair::parse(shape.item(0))?.on_sphere()?, radius(shape)?),
            "$polygon" => {
                ensure!(shape.len() >= 3, BadValue, "Polygon must have at least 3 points");
                Self::Flat(Figure::Polygon(shape.elements().map(|it| Pair::parse(it.value)).collect::<Result<_>>()?))
            }
            _ => bail!(BadValue, "unknown geo specifier: {name}"),
        };
        ensure!(operator != "$geoIntersects", BadValue, "$geoIntersects needs a $geometry, not {name}");
        Ok(region)
    }

    /// Whether any of the field's places passes. A malformed one does not.
    pub(crate) fn accepts(&self, field: Value) -> bool {
        let passes = |place: Place| match (self, place) {
            (Self::Flat(figure), place) => matches!(place, Place::Point(point) if figure.contains(point)),
            (Self::Cap(centre, radius), place) => place.on_sphere().is_ok_and(|it| it.reach(*centre) <= *radius),
            (Self::Within(shapes), place) => place.on_sphere().is_ok_and(|it| shapes.contains(&it)),
            (Self::Intersecting(shapes), place) => place.on_sphere().is_ok_and(|it| shapes.intersects(&it)),
        };
        places(field).any(|place| Place::parse(place).is_ok_and(passes))
    }

    pub(crate) fn suits(&self, grid: Grid) -> bool {
        matches!(self, Self::Cap(..)) || matches!(self, Self::Flat(_)) != (grid == Grid::Sphere)
    }

    /// Nothing unless it `suits` the grid.
    pub(crate) fn cells(&self, grid: Grid) -> Option<Cells> {
        match self {
            Self::Flat(figure) => grid.around_rectangle(figure.bound()),
            Self::Cap(centre, radius) => Some(grid.around_round_ring(*centre, 0.0, *radius)),
            Self::Within(shapes) | Self::Intersecting(shapes) => grid.around_shapes(shapes),
        }
    }
}

fn radius(circle: Value) -> Result<f64> {
    let radius = circle.item(1).number().map(|it| it.to_double()).filter(|it| *it >= 0.0 && circle.len() == 2);
    radius.ok_or_else(|| error!(BadValue, "a circle must be a centre and a non-negative radius"))
}
