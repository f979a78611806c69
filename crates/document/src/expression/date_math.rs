//! Adding to dates, and counting and truncating by units. Days and longer follow the zone's calendar; shorter units are
//! fixed lengths of time.

use jiff::{
    Span,
    civil::{Date, Time, date},
    tz::TimeZone,
};

use super::{
    Call,
    Form::Named,
    Names, OPTIONAL, Operator,
    calendar::{self, Zoned, out_of_range},
};
use crate::{Result, value::ValueBuf};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$dateAdd", Named(ADD), |call| add(call, 1)),
    Operator::new("$dateSubtract", Named(ADD), |call| add(call, -1)),
    Operator::new("$dateDiff", Named(DIFFERENCE), difference),
    Operator::new("$dateTrunc", Named(TRUNCATE), truncate),
];

const ADD: Names = Names::new(
    &[("startDate", 5166402), ("unit", 5166402), ("amount", 5166402), ("timezone", OPTIONAL)],
    5166400,
    5166401,
);
const DIFFERENCE: Names = Names::new(
    &[
        ("startDate", 5166303),
        ("endDate", 5166304),
        ("unit", 5166305),
        ("timezone", OPTIONAL),
        ("startOfWeek", OPTIONAL),
    ],
    5166301,
    5166302,
);
const TRUNCATE: Names = Names::new(
    &[("date", 5439009), ("unit", 5439010), ("binSize", OPTIONAL), ("timezone", OPTIONAL), ("startOfWeek", OPTIONAL)],
    5439007,
    5439008,
);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Unit {
    Millis(i64),
    Days(i64),
    Months(i64),
}

const WEEK: Unit = Unit::Days(7);
/// A Saturday. Bins are counted from here.
const REFERENCE: Date = date(2000, 1, 1);

impl Unit {
    fn parse(call: &Call, name: &ValueBuf) -> Result<Self> {
        let name = call.str(name, 5439013)?;
        Self::named(name).ok_or_else(|| {
            error!(FailedToParse, "{} parameter 'unit' value cannot be recognized as a time unit: {name}", call.name)
        })
    }

    pub(crate) fn named(name: &str) -> Option<Self> {
        Some(match name {
            "millisecond" => Self::Millis(1),
            "second" => Self::Millis(1000),
            "minute" => Self::Millis(60_000),
            "hour" => Self::Millis(3_600_000),
            "day" => Self::Days(1),
            "week" => WEEK,
            "month" => Self::Months(1),
            "quarter" => Self::Months(3),
            "year" => Self::Months(12),
            _ => return None,
        })
    }

    /// Its length in UTC, if that is fixed.
    pub(crate) fn millis(self) -> Option<i64> {
        match self {
            Self::Millis(millis) => Some(millis),
            Self::Days(days) => Some(days * 86_400_000),
            Self::Months(_) => None,
        }
    }

    /// As `$dateAdd`, in UTC.
    pub(crate) fn add(self, date: i64, count: i64) -> Result<i64> {
        if let Some(millis) = self.millis() {
            let later = count.checked_mul(millis).and_then(|added| added.checked_add(date));
            return later.ok_or_else(|| error!(5166406, "adding to a date overflowed"));
        }
        let start = calendar::zoned(date, TimeZone::UTC)?.local;
        let day = self.after(start.date(), count).map_err(out_of_range)?;
        Ok(calendar::millis(day.to_datetime(start.time()), &TimeZone::UTC))
    }

    /// The date that is this many units after another.
    fn after(self, start: Date, count: i64) -> Result<Date, jiff::Error> {
        match self {
            Self::Months(months) => start.checked_add(Span::new().try_months(count.saturating_mul(months))?),
            Self::Days(days) => start.checked_add(Span::new().try_days(count.saturating_mul(days))?),
            Self::Millis(_) => Ok(start),
        }
    }
}

/// A division of time into units, in one zone.
struct Grid {
    unit: Unit,
    zone: TimeZone,
    origin: Date,
}

impl Grid {
    /// The zone and the start of the week are the fourth and fifth arguments. Nothing if either is null.
    fn new(call: &Call, unit: &ValueBuf) -> Result<Option<Self>> {
        const DAYS: [&str; 7] = ["saturday", "sunday", "monday", "tuesday", "wednesday", "thursday", "friday"];
        let is_week = unit.view().str() == Some("week");
        let first_day = call.optional(4)?.filter(|_| is_week).unwrap_or(DAYS[usize::from(is_week)].into());
        let Some(zone) = call.zone(3)?.filter(|_| !first_day.view().is_nullish()) else { return Ok(None) };
        let unit = Unit::parse(call, unit)?;
        let name = call.str(&first_day, 5439015)?.to_ascii_lowercase();
        let days = DAYS.iter().position(|day| *day == name || day[..3] == name);
        let days =
            days.ok_or_else(|| error!(5439016, "'startOfWeek' value cannot be recognized as a day of a week: {name}"))?;
        Ok(Some(Self { unit, zone, origin: date(2000, 1, 1 + days as i8) }))
    }

    /// Which unit a date falls in, counted from the origin.
    fn index(&self, date: &Zoned) -> Result<i64> {
        Ok(match self.unit {
            Unit::Months(months) => (i64::from(date.local.year() - REFERENCE.year()) * 12
                + i64::from(date.local.month() - 1))
            .div_euclid(months),
            Unit::Days(days) => (date.local.date().duration_since(self.origin).as_hours() / 24).div_euclid(days),
            Unit::Millis(millis) => (date.millis - self.start(0)?).div_euclid(millis),
        })
    }

    fn start(&self, index: i64) -> Result<i64> {
        let day = self.unit.after(self.origin, index).map_err(out_of_range)?;
        let midnight = calendar::millis(day.to_datetime(Time::midnight()), &self.zone);
        match self.unit {
            Unit::Millis(millis) => index
                .checked_mul(millis)
                .and_then(|since| since.checked_add(midnight))
                .ok_or_else(|| error!(5439004, "dateTrunc overflowed")),
            _ => Ok(midnight),
        }
    }
}

fn add(call: &Call, sign: i64) -> Result<ValueBuf> {
    let ([start, unit, amount], zone) = (or_null!(call.all_non_null()?), or_null!(call.zone(3)?));
    let start = call.zoned(start.view(), zone, 5166403)?;
    let unit = Unit::parse(call, &unit)?;
    let amount = call.expect(
        amount.view().integer().and_then(|amount| amount.checked_mul(sign)),
        "an integer amount",
        amount.view(),
        5166405,
    )?;
    let millis = match unit {
        Unit::Millis(millis) => amount.checked_mul(millis).and_then(|added| added.checked_add(start.millis)),
        _ => {
            let day = unit.after(start.local.date(), amount).map_err(out_of_range)?;
            Some(calendar::millis_keeping(day.to_datetime(start.local.time()), &start.zone, Some(start.offset)))
        }
    };
    millis.map(ValueBuf::date).ok_or_else(|| error!(5166406, "{} overflowed", call.name))
}

/// The number of boundaries between units that lie between the dates.
fn difference(call: &Call) -> Result<ValueBuf> {
    let [start, end, unit] = or_null!(call.all_non_null()?);
    let grid = or_null!(Grid::new(call, &unit)?);
    let zoned = |date: &ValueBuf| call.zoned(date.view(), grid.zone.clone(), 5166307);
    let (start, end) = (zoned(&start)?, zoned(&end)?);
    let Unit::Millis(unit) = grid.unit else { return Ok((grid.index(&end)? - grid.index(&start)?).into()) };
    // The boundaries are those of the zone's clocks, less the whole units that the clocks were moved by.
    let offset = |date: &Zoned| i64::from(date.offset.seconds()) * 1000;
    let index = |date: &Zoned| (date.millis + offset(date)).div_euclid(unit);
    Ok((index(&end) - index(&start) - (offset(&end) - offset(&start)) / unit).into())
}

fn truncate(call: &Call) -> Result<ValueBuf> {
    let [date, unit] = or_null!(call.all_non_null()?);
    let size = or_null!(call.non_null_or(2, 1)?);
    let grid = or_null!(Grid::new(call, &unit)?);
    let index = grid.index(&call.zoned(date.view(), grid.zone.clone(), 5166307)?)?;
    let size = call.expect(size.view().integer(), "a 64-bit integer as 'binSize'", size.view(), 5439017)?;
    ensure!(size > 0, 5439018, "$dateTrunc requires 'binSize' to be greater than 0, but got value {size}");
    grid.start(index - index.rem_euclid(size)).map(ValueBuf::date)
}
