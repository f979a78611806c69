//! Pairs of coordinates, and the shapes that `$geoWithin` draws on a plane.

use crate::{Result, value::Value, work};

/// On a sphere, a longitude and a latitude.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pair {
    pub x: f64,
    pub y: f64,
}

/// Edges included.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rectangle {
    pub low: Pair,
    pub high: Pair,
}

#[derive(Debug)]
pub(crate) enum Figure {
    Box(Rectangle),
    Circle(Pair, f64),
    Polygon(Vec<Pair>),
}

impl Pair {
    /// The first two values of an array or a document.
    pub(super) fn leading(value: Value) -> Result<Self> {
        ensure!(value.is_container(), BadValue, "Point must be an array or object");
        let coordinate = |place| value.item(place).number().map(|it| it.to_double()).filter(|it| it.is_finite());
        let pair = coordinate(0).zip(coordinate(1)).map(|(x, y)| Self { x, y });
        pair.ok_or_else(|| error!(BadValue, "Point must only contain finite numbers"))
    }

    pub(super) fn parse(value: Value) -> Result<Self> {
        let pair = Self::leading(value)?;
        ensure!(value.len() == 2, BadValue, "Point must only contain two numeric elements");
        Ok(pair)
    }

    pub(super) fn distance(self, other: Self) -> f64 {
        let (x, y) = (self.x - other.x, self.y - other.y);
        (x * x + y * y).sqrt()
    }
}

impl Rectangle {
    pub(super) fn around(corners: &[Pair]) -> Self {
        let extreme = |pick: fn(f64, f64) -> f64| {
            corners.iter().fold(corners[0], |a, b| Pair { x: pick(a.x, b.x), y: pick(a.y, b.y) })
        };
        Self { low: extreme(f64::min), high: extreme(f64::max) }
    }

    pub(super) fn meets(self, other: Self) -> bool {
        self.low.x <= other.high.x
            && other.low.x <= self.high.x
            && self.low.y <= other.high.y
            && other.low.y <= self.high.y
    }

    fn contains(self, point: Pair) -> bool {
        self.meets(Self { low: point, high: point })
    }
}

impl Figure {
    pub(super) fn contains(&self, point: Pair) -> bool {
        match self {
            Self::Box(rectangle) => rectangle.contains(point),
            Self::Circle(centre, radius) => centre.distance(point) <= *radius,
            Self::Polygon(corners) => encloses(corners, point),
        }
    }

    pub(super) fn bound(&self) -> Rectangle {
        match self {
            Self::Box(rectangle) => *rectangle,
            Self::Circle(Pair { x, y }, radius) => {
                Rectangle::around(&[-radius, *radius].map(|by| Pair { x: x + by, y: y + by }))
            }
            Self::Polygon(corners) => Rectangle::around(corners),
        }
    }
}

/// By the even-odd rule, as in MongoDB, where a `$polygon` may cross itself.
fn encloses(corners: &[Pair], point: Pair) -> bool {
    work::charge(8 * corners.len());
    let mut is_inside = false;
    for (&a, &b) in corners.iter().zip(corners.iter().cycle().skip(1)) {
        let side = (b.x - a.x) * (point.y - a.y) - (b.y - a.y) * (point.x - a.x);
        if side == 0.0 && Rectangle::around(&[a, b]).contains(point) {
            return true;
        }
        is_inside ^= (a.y > point.y) != (b.y > point.y) && (side > 0.0) == (b.y > a.y);
    }
    is_inside
}
