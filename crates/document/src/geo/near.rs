//! `$near`, `$nearSphere` and `$geoNear`: a point, and how far from it a match may be. They order nothing: see `metadata`.

use s2rst::s2::Point;

use super::{Cells, Grid, Pair, Place, is_geojson, places};
use crate::{Code, Error, Result, filter::each_reached, value::Value, value::ValueBuf};

#[derive(Clone, Debug)]
pub(crate) struct Near {
    /// Empty while it is left to the collection's only index to say.
    pub path: Box<str>,
    pub names_path: bool,
    centre: Centre,
    pub min: f64,
    pub max: f64,
    pub is_of_stage: bool,
    /// Why it cannot run, unless `bind` has found its index.
    pub unindexed: Option<Error>,
}

#[derive(Clone, Copy, Debug)]
enum Centre {
    Flat(Pair),
    InRadians(Point),
    InMetres(Point),
}

const EARTH_RADIUS_METRES: f64 = 6_378_100.0;

impl Near {
    /// If it is among the operators on a path, the others can only be its settings.
    pub(crate) fn find(path: &str, operators: Value) -> Option<Result<Self>> {
        let own = operators.elements().find(|it| matches!(it.name, b"$near" | b"$nearSphere" | b"$geoNear"))?;
        Some(Self::parse(path, own.key(), own.value, operators))
    }

    fn parse(path: &str, operator: &str, operand: Value, siblings: Value) -> Result<Self> {
        let is_nested = operand.is_operator();
        let point = if is_nested { operand.get("$geometry") } else { operand };
        let mut near = Self::new(path, point, operator == "$nearSphere", is_nested)?;
        for (name, value) in operand.fields().filter(|_| is_nested).chain(siblings.fields()) {
            match name {
                "$minDistance" => near.min = distance(name, value)?,
                "$maxDistance" => near.max = distance(name, value)?,
                "$geometry" | "$uniqueDocs" => {}
                _ => ensure!(name == operator, BadValue, "invalid argument in geo near query: {name}"),
            }
        }
        Ok(near)
    }

    pub(crate) fn parse_stage(stage: Value) -> Result<Self> {
        let (point, key) = (stage.get("near"), stage.get("key"));
        ensure!(!point.is_missing(), 5860400, "$geoNear requires a 'near' argument");
        ensure!(key.is_missing() || key.str().is_some(), TypeMismatch, "$geoNear parameter 'key' must be a string");
        ensure!(key.str() != Some(""), BadValue, "$geoNear parameter 'key' cannot be the empty string");
        let mut near = Self::new(key.str().unwrap_or_default(), point, stage.get("spherical").is_true(), false)?;
        let Self { min, max, .. } = &mut near;
        for (name, setting) in [("minDistance", min), ("maxDistance", max)] {
            *setting = Self::number_in(stage, name)?.unwrap_or(*setting);
        }
        let unindexed = error!(IndexNotFound, "$geoNear requires a 2d or 2dsphere index, but none were found");
        Ok(Self {
            is_of_stage: true,
            unindexed: if key.is_missing() { Some(unindexed) } else { near.unindexed },
            ..near
        })
    }

    pub(crate) fn number_in(stage: Value, name: &str) -> Result<Option<f64>> {
        let Some(value) = stage.get(name).present() else { return Ok(None) };
        ensure!(value.number().is_some(), TypeMismatch, "{name} must be a number");
        distance(name, value).map(Some)
    }

    fn new(path: &str, point: Value, is_spherical: bool, is_in_metres: bool) -> Result<Self> {
        let Place::Point(pair) = Place::parse(point)? else { bail!(BadValue, "a geo near query needs a point") };
        let centre = match is_spherical {
            _ if is_in_metres || is_geojson(point) => Centre::InMetres(pair.on_sphere()?),
            true => Centre::InRadians(pair.on_sphere()?),
            false => Centre::Flat(pair),
        };
        // A bare pair may have its greatest distance as a third number.
        let has_max = !matches!(centre, Centre::InMetres(_)) && point.len() > 2;
        let unindexed = Some(Error::new(Code(291), "unable to find index for $geoNear query"));
        Ok(Self {
            path: path.into(),
            names_path: !path.is_empty(),
            centre,
            min: 0.0,
            max: if has_max { distance("$maxDistance", point.item(2))? } else { f64::INFINITY },
            is_of_stage: false,
            unindexed,
        })
    }

    /// Given arrays of the paths that have `2d` indexes, and `2dsphere` ones.
    pub(crate) fn bind(&mut self, flat: Value, round: Value) {
        if self.path.is_empty() {
            let paths = if flat.is_empty() { round } else { flat };
            let Some(path) = paths.item(0).str() else { return };
            if paths.len() > 1 {
                self.unindexed =
                    Some(error!(IndexNotFound, "There is more than one geospatial index: give $geoNear a 'key'"));
                return;
            }
            self.path = path.into();
            self.unindexed = Some(error!(291, "$geoNear needs 'spherical' to use a 2dsphere index"));
        }
        let is_in = |paths: Value| paths.items().any(|path| path.str() == Some(&self.path));
        let is_indexed = match self.centre {
            Centre::Flat(_) => is_in(flat),
            Centre::InRadians(_) => is_in(flat) || is_in(round),
            Centre::InMetres(_) => is_in(round),
        };
        self.unindexed.take_if(|_| is_indexed);
    }

    /// The distance to the document's nearest place, and that place.
    pub(crate) fn nearest(&self, document: Value) -> Result<Option<(f64, ValueBuf)>> {
        let mut nearest: Option<(f64, ValueBuf)> = None;
        each_reached(document, &self.path, |field| {
            for place in places(field) {
                let distance = Place::parse(place).ok().and_then(|it| self.distance(it));
                if let Some(distance) = distance.filter(|it| nearest.as_ref().is_none_or(|(least, _)| it < least)) {
                    nearest = Some((distance, place.into()));
                }
            }
            Ok(())
        })?;
        Ok(nearest)
    }

    pub(crate) fn matches(&self, document: Value) -> Result<bool> {
        Ok(self.nearest(document)?.is_some_and(|(distance, _)| (self.min..=self.max).contains(&distance)))
    }

    fn distance(&self, place: Place) -> Option<f64> {
        match (self.centre, place) {
            (Centre::Flat(centre), Place::Point(point)) => Some(centre.distance(point)),
            (Centre::Flat(_), Place::Shapes(_)) => None,
            (Centre::InRadians(centre), place) => Some(place.on_sphere().ok()?.distance(centre)),
            (Centre::InMetres(centre), place) => Some(place.on_sphere().ok()?.distance(centre) * EARTH_RADIUS_METRES),
        }
    }

    pub(crate) fn suits(&self, grid: Grid) -> bool {
        grid != Grid::Sphere || !matches!(self.centre, Centre::Flat(_))
    }

    /// For whatever is from `inner` to `outer` away. Nothing unless it `suits` the grid.
    pub(crate) fn cells(&self, grid: Grid, inner: f64, outer: f64) -> Option<Cells> {
        match self.centre {
            Centre::Flat(centre) => grid.around_flat_ring(centre, inner, outer),
            Centre::InRadians(centre) => Some(grid.around_round_ring(centre, inner, outer)),
            Centre::InMetres(centre) => {
                Some(grid.around_round_ring(centre, inner / EARTH_RADIUS_METRES, outer / EARTH_RADIUS_METRES))
            }
        }
    }

    /// A distance that no match exceeds.
    pub(crate) fn limit(&self, grid: Grid) -> f64 {
        self.max.min(match (self.centre, grid) {
            (Centre::Flat(centre), Grid::Square { min, max }) => {
                centre.distance(Pair { x: min, y: min }) + 2.0 * (max - min)
            }
            (Centre::InMetres(_), _) => 4.0 * EARTH_RADIUS_METRES,
            _ => 4.0,
        })
    }
}

fn distance(name: &str, value: Value) -> Result<f64> {
    let distance = value.number().map(|number| number.to_double()).filter(|distance| *distance >= 0.0);
    distance.ok_or_else(|| error!(BadValue, "{name} must be a non-negative number"))
}
