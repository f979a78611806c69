//! Reading GeoJSON. No error quotes its input, since whoever builds an index may have no right to read that.

use s2rst::s2::{Point, polyline::Polyline};

use super::{
    Pair, Place, Shapes,
    path::Path,
    polygon::{Polygon, Ring},
};
use crate::{Result, value::Value, work};

/// With this, a polygon is what lies to the left of its edges, even if that is most of the Earth.
const STRICT_WINDING: &str = "urn:x-mongodb:crs:strictwinding:EPSG:4326";
/// What format 30 charged for each vertex of a polygon, besides a unit for each pair.
const FORMER_VERTEX_WORK: usize = 3000;

pub(super) fn parse(geometry: Value, is_query: bool) -> Result<Place> {
    let (kind, coordinates) = (geometry.get("type").str().unwrap_or_default(), geometry.get("coordinates"));
    let is_wound = is_wound(geometry.get("crs"))?;
    ensure!(!is_wound || is_query && kind == "Polygon", BadValue, "Strict winding order is only for a query's Polygon");
    let mut shapes = Shapes::default();
    match kind {
        "Point" => return Pair::leading(coordinates).and_then(|pair| pair.on_sphere().map(|_| Place::Point(pair))),
        "MultiPoint" => shapes.points = each(coordinates, vertex)?.into(),
        "LineString" => shapes.lines.push(line(coordinates)?),
        "MultiLineString" => shapes.lines = each(coordinates, line)?,
        "Polygon" => shapes.polygons.push(polygon(coordinates, is_wound, is_query)?),
        "MultiPolygon" => shapes.polygons = each(coordinates, |rings| polygon(rings, false, is_query))?,
        "GeometryCollection" => each(geometry.get("geometries"), member)?.into_iter().for_each(|it| shapes.extend(it)),
        _ => bail!(BadValue, "unknown GeoJSON type"),
    }
    Ok(Place::Shapes(shapes))
}

fn is_wound(crs: Value) -> Result<bool> {
    match crs.get("properties").get("name").str().filter(|_| crs.get("type").str() == Some("name")) {
        Some("urn:ogc:def:crs:OGC:1.3:CRS84" | "EPSG:4326") => Ok(false),
        Some(STRICT_WINDING) => Ok(true),
        _ if crs.is_missing() => Ok(false),
        _ => bail!(BadValue, "Unknown CRS"),
    }
}

fn each<T>(list: Value, parse: impl Fn(Value) -> Result<T>) -> Result<Vec<T>> {
    ensure!(list.is_array() && !list.is_empty(), BadValue, "GeoJSON coordinates must be an array, and not empty");
    list.items().map(parse).collect()
}

fn member(geometry: Value) -> Result<Shapes> {
    ensure!(geometry.get("type").str() != Some("GeometryCollection"), BadValue, "GeometryCollections cannot be nested");
    parse(geometry, false)?.on_sphere()
}

fn vertex(position: Value) -> Result<Point> {
    ensure!(position.is_array(), BadValue, "GeoJSON coordinates must be an array");
    Pair::leading(position)?.on_sphere()
}

fn path(positions: Value) -> Result<Vec<Point>> {
    let mut vertices = each(positions, vertex)?;
    vertices.dedup();
    Ok(vertices)
}

fn line(positions: Value) -> Result<Path> {
    let line = Polyline::new(path(positions)?);
    ensure!(line.len() >= 2, BadValue, "GeoJSON LineString must have at least 2 vertices");
    line.validate().map_err(|reason| error!(BadValue, "GeoJSON LineString is not valid: {reason}"))?;
    Ok(work::repriced(0, || Path::new(line)))
}

fn closed_path(positions: Value) -> Result<Polyline> {
    let vertices = Polyline::new(path(positions)?);
    ensure!(vertices.first() == vertices.last(), BadValue, "Loop is not closed");
    ensure!(vertices.len() > 3, BadValue, "Loop must have at least 3 different vertices");
    vertices.validate().map_err(|reason| error!(BadValue, "Loop is not valid: {reason}"))?;
    Ok(vertices)
}

fn ring(vertices: Polyline, is_wound: bool) -> Result<Ring> {
    let ring = Ring::new(Path::new(vertices))?;
    Ok(if is_wound { ring } else { ring.smaller_side() })
}

fn polygon(rings: Value, is_wound: bool, is_query: bool) -> Result<Polygon> {
    let positions: usize = rings.items().map(Value::len).sum();
    let former_work = (FORMER_VERTEX_WORK + positions) * positions + work::STEP_WORK * rings.len().pow(2);
    let rings = each(rings, closed_path)?;
    ensure!(!is_wound || rings.len() == 1, BadValue, "Only one simple loop is allowed in a big polygon");
    let build = || Polygon::new(rings.into_iter().map(|it| ring(it, is_wound)).collect::<Result<_>>()?);
    if is_query { build() } else { work::repriced(former_work, build) }
}
