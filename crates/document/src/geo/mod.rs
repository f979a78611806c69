//! Places: GeoJSON on a sphere, and pairs of coordinates on a plane or a sphere.
//!
//! Invariant: a field's `indexed_places` include its `places`, so an index has a cell for whatever a filter can match.

mod cells;
mod geojson;
mod near;
mod outline;
mod path;
mod plane;
mod polygon;
mod region;
mod sphere;
mod vicinity;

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

/// Those that a filter or a distance goes by: the field is one location, or an array of them.
fn places(field: Value<'_>) -> impl Iterator<Item = Value<'_>> {
    let is_seen = field.is_array() || !is_list(field);
    indexed_places(field).take_while(move |_| is_seen).filter(|place| place.is_container())
}

/// An index also files a subdocument's fields, as MongoDB's `2d` does.
pub(crate) fn indexed_places(field: Value<'_>) -> impl Iterator<Item = Value<'_>> {
    let is_list = is_list(field);
    let listed = is_list.then(|| field.elements().map(|element| element.value));
    listed.into_iter().flatten().chain((!is_list).then_some(field)).filter(|place| !place.is_nullish())
}

fn is_list(field: Value) -> bool {
    field.is_container() && !is_geojson(field) && field.item(0).number().is_none()
}

fn is_geojson(value: Value) -> bool {
    value.is_document() && ["coordinates", "geometries"].iter().any(|name| !value.get(name).is_missing())
}
