//! Places: GeoJSON on a sphere, and pairs of coordinates on a plane or a sphere.
//!
//! Invariant: filters and indexes both read a field through `places`, so an index has a cell for whatever a filter can match.

mod cells;
mod geojson;
mod near;
mod outline;
mod path;
mod plane;
mod polygon;
mod region;
mod sphere;

pub(crate) use self::{
    cells::{Cells, Grid},
    near::Near,
    region::Region,
};
use self::{plane::Pair, sphere::Shapes};
use crate::{Result, value::Value};

/// One location in a document.
pub(crate) enum Place {
    /// Whether it was written as a pair or as GeoJSON.
    Point(Pair),
    Shapes(Shapes),
}

impl Place {
    pub(crate) fn parse(value: Value) -> Result<Self> {
        ensure!(value.is_container(), BadValue, "geo element must be an array or object");
        if is_geojson(value) { geojson::parse(value, false) } else { Pair::leading(value).map(Self::Point) }
    }

    fn on_sphere(self) -> Result<Shapes> {
        match self {
            Self::Point(pair) => Ok(Shapes { points: [pair.on_sphere()?].into(), ..Shapes::default() }),
            Self::Shapes(shapes) => Ok(shapes),
        }
    }
}

/// A field holds one location, or a list of them.
pub(crate) fn places(field: Value<'_>) -> impl Iterator<Item = Value<'_>> {
    let is_list = field.is_container() && !is_geojson(field) && field.item(0).number().is_none();
    let listed = is_list.then(|| field.elements().map(|element| element.value));
    listed.into_iter().flatten().chain((!is_list).then_some(field)).filter(|place| !place.is_nullish())
}

fn is_geojson(value: Value) -> bool {
    value.is_document() && ["coordinates", "geometries"].iter().any(|name| !value.get(name).is_missing())
}
