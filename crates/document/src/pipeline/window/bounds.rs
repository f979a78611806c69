//! How far a window reaches from its document.

use std::cmp::Ordering;

use crate::{
    Result, Sort,
    expression::{Expression, Unit, check_distinct_names},
    index::Order,
    value::{Number, Value, ValueBuf},
};

#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub lower: Bound,
    pub upper: Bound,
    /// Whether the sorted field must be a number, or with a unit a date.
    pub is_range: bool,
    unit: Option<Unit>,
}

#[derive(Clone, Copy)]
pub(super) enum Bound {
    Unbounded,
    /// In documents. As in MongoDB, a range's `current` is this too, and so leaves out ties.
    Offset(i64),
    Distance(Number),
}

/// A bound, for one document.
pub(super) enum Edge {
    Open,
    Index(i64),
    Position(ValueBuf),
}

impl Bounds {
    pub(super) const WHOLE: Self = Self::documents(Bound::Unbounded, Bound::Unbounded);
    pub(super) const SO_FAR: Self = Self::documents(Bound::Unbounded, Bound::Offset(0));

    pub(super) const fn documents(lower: Bound, upper: Bound) -> Self {
        Self { lower, upper, is_range: false, unit: None }
    }

    pub(super) fn parse(window: Value, sort: Option<&Sort>) -> Result<Self> {
        ensure!(window.is_document() || window.is_missing(), FailedToParse, "'window' must be an object");
        check_distinct_names("a window", window)?;
        let [documents, range, unit] = ["documents", "range", "unit"].map(|name| window.get(name).present());
        let is_known = window.len() == [documents, range, unit].iter().flatten().count();
        ensure!(
            is_known && (range.is_none() && unit.is_none() || range.is_some() && documents.is_none()),
            FailedToParse,
            "a window takes either 'documents', or 'range' and perhaps 'unit'"
        );
        let Some(pair) = documents.or(range) else { return Ok(Self::WHOLE) };
        ensure!(pair.is_array() && pair.len() == 2, FailedToParse, "a window's bounds must be an array of two: {pair}");
        let (is_range, unit) = (range.is_some(), unit.map(unit_of).transpose()?);
        let bound = |place| Bound::parse(pair.item(place), is_range, unit.is_some());
        let (lower, upper) = (bound(0)?, bound(1)?);
        let is_ordered = lower.reach().zip(upper.reach()).is_none_or(|(lower, upper)| lower.compare(upper).is_le());
        ensure!(is_ordered, 5339900, "a window's lower bound must not exceed its upper bound: {pair}");
        match sort.map(|sort| &sort.fields[..]) {
            Some([only]) if is_range => {
                ensure!(matches!(only.order, Order::Ascending), 8947401, "a range needs an ascending 'sortBy'");
            }
            _ if is_range => bail!(5339902, "a range needs a 'sortBy' of one field"),
            Some(_) => {}
            None => ensure!(lower.reach().or(upper.reach()).is_none(), 5339901, "a window's bounds need a 'sortBy'"),
        }
        Ok(Self { lower, upper, is_range, unit })
    }

    /// Whether documents leave the window.
    pub(super) fn slides(&self) -> bool {
        !matches!(self.lower, Bound::Unbounded)
    }

    /// For a range.
    pub(super) fn check(&self, position: Value) -> Result<()> {
        match (self.unit, position.date()) {
            (Some(_), None) => {
                bail!(5429513, "a range with a unit needs 'sortBy' to give dates, not {}", position.kind)
            }
            (None, Some(_)) => bail!(5429413, "a range of dates needs a unit"),
            (None, None) if position.number().is_none() => {
                bail!(5429414, "a range needs 'sortBy' to give numbers, not {}", position.kind)
            }
            _ => Ok(()),
        }
    }

    /// For the document at this index in its partition. If this is a range, its position has passed `check`.
    pub(super) fn edges(&self, index: i64, position: Value) -> Result<(Edge, Edge)> {
        let edge = |bound| -> Result<Edge> {
            Ok(match (bound, self.unit.zip(position.date()), position.number()) {
                (Bound::Offset(offset), ..) => Edge::Index(index + offset),
                (Bound::Distance(count), Some((unit, date)), _) => {
                    Edge::Position(ValueBuf::date(unit.add(date, count.saturated())?))
                }
                (Bound::Distance(distance), _, Some(number)) => Edge::Position(number.plus(distance).into()),
                _ => Edge::Open,
            })
        };
        Ok((edge(self.lower)?, edge(self.upper)?))
    }
}

pub(super) fn unit_of(name: Value) -> Result<Unit> {
    name.str().and_then(Unit::named).ok_or_else(|| error!(FailedToParse, "{name} is not a unit of time"))
}

impl Bound {
    fn parse(bound: Value, is_range: bool, has_unit: bool) -> Result<Self> {
        let constant = match bound.str() {
            Some("unbounded") => return Ok(Self::Unbounded),
            Some("current") => return Ok(Self::Offset(0)),
            _ => Expression::parse(bound)?.constant()?,
        };
        let constant = constant.as_ref().map_or(Value::MISSING, ValueBuf::view);
        let Some(number) = constant.number() else {
            bail!(FailedToParse, "a window's bound must be 'unbounded', 'current' or a constant number, not {bound}")
        };
        let whole =
            || constant.small_integer().ok_or_else(|| error!(FailedToParse, "{bound} must be a 32-bit integer"));
        Ok(match (is_range, has_unit) {
            (false, _) => Self::Offset(whole()?.into()),
            (true, true) => Self::Distance(Number::Int(whole()?)),
            (true, false) => Self::Distance(number),
        })
    }

    fn reach(self) -> Option<Number> {
        match self {
            Self::Unbounded => None,
            Self::Offset(offset) => Some(Number::Long(offset)),
            Self::Distance(distance) => Some(distance),
        }
    }
}

impl Edge {
    /// On which side of it a row lies. Every row is on an open one.
    pub(super) fn side_of(&self, index: i64, position: Value) -> Ordering {
        match self {
            Self::Open => Ordering::Equal,
            Self::Index(edge) => index.cmp(edge),
            Self::Position(edge) => position.compare(edge.view()),
        }
    }
}
