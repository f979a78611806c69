//! Dates into their parts, and back.

use jiff::{
    SignedDuration, Span,
    civil::{Date, DateTime, ISOWeekDate, Time, Weekday},
};

use super::{
    Call, Expression,
    Form::{Custom, Exactly, Named},
    Names, OPTIONAL, Operator,
    calendar::{self, out_of_range},
    parse::Parser,
};
use crate::{
    Result,
    value::{Kind, Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$year", Custom(parse_part), part),
    Operator::new("$month", Custom(parse_part), part),
    Operator::new("$dayOfMonth", Custom(parse_part), part),
    Operator::new("$hour", Custom(parse_part), part),
    Operator::new("$minute", Custom(parse_part), part),
    Operator::new("$second", Custom(parse_part), part),
    Operator::new("$millisecond", Custom(parse_part), part),
    Operator::new("$dayOfWeek", Custom(parse_part), part),
    Operator::new("$dayOfYear", Custom(parse_part), part),
    Operator::new("$week", Custom(parse_part), part),
    Operator::new("$isoWeekYear", Custom(parse_part), part),
    Operator::new("$isoWeek", Custom(parse_part), part),
    Operator::new("$isoDayOfWeek", Custom(parse_part), part),
    Operator::new(
        "$dateToParts",
        Named(Names::new(&[("date", 40522), ("timezone", OPTIONAL), ("iso8601", OPTIONAL)], 40524, 40520)),
        to_parts,
    ),
    Operator::new("$dateFromParts", Custom(parse_from_parts), from_parts),
    Operator::new("$tsSecond", Exactly(1), |call| timestamp_half(call, 32, 5687301)),
    Operator::new("$tsIncrement", Exactly(1), |call| timestamp_half(call, 0, 5687302)),
];

/// The code for a value that is no date.
pub(super) const NOT_A_DATE: i32 = 16006;

pub(super) fn part_of(date: DateTime, name: &str) -> i32 {
    let from_sunday = i32::from(date.weekday().to_sunday_zero_offset());
    match name {
        "year" => date.year().into(),
        "month" => date.month().into(),
        "day" | "dayOfMonth" => date.day().into(),
        "hour" => date.hour().into(),
        "minute" => date.minute().into(),
        "second" => date.second().into(),
        "millisecond" => date.millisecond().into(),
        "dayOfWeek" => from_sunday + 1,
        "dayOfYear" => date.day_of_year().into(),
        "week" => (i32::from(date.day_of_year()) + 6 - from_sunday) / 7,
        "isoWeekYear" => date.date().iso_week_date().year().into(),
        "isoWeek" => date.date().iso_week_date().week().into(),
        "isoDayOfWeek" => date.weekday().to_monday_one_offset().into(),
        _ => unreachable!("{name} is no part of a date"),
    }
}

fn parse_part(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("date", 40539), ("timezone", OPTIONAL)], OPTIONAL, 40535);
    if operand.is_document() && !operand.is_operator() {
        return parser.each(NAMES.read("a date operator", operand)?);
    }
    ensure!(
        !operand.is_array() || operand.len() == 1,
        40536,
        "a date operator accepts exactly one argument if given an array"
    );
    parser.each(operand.items_or_self())
}

fn part(call: &Call) -> Result<ValueBuf> {
    let date = or_null!(call.non_null(0)?);
    let zone = or_null!(call.zone(1)?);
    let part = part_of(call.zoned(date.view(), zone, NOT_A_DATE)?.local, &call.name[1..]);
    Ok(if call.name == "$isoWeekYear" { i64::from(part).into() } else { part.into() })
}

const PARTS: [&str; 7] = ["year", "month", "day", "hour", "minute", "second", "millisecond"];
const ISO_PARTS: [&str; 7] = ["isoWeekYear", "isoWeek", "isoDayOfWeek", "hour", "minute", "second", "millisecond"];

fn to_parts(call: &Call) -> Result<ValueBuf> {
    let (date, zone) = (call.non_null(0)?, or_null!(call.zone(1)?));
    let iso = or_null!(call.non_null_or(2, false)?);
    let iso = call.expect(iso.view().boolean(), "a bool for iso8601", iso.view(), 40521)?;
    let date = call.zoned(or_null!(date).view(), zone, NOT_A_DATE)?;
    let parts = if iso { ISO_PARTS } else { PARTS }.map(|name| (name, ValueBuf::from(part_of(date.local, name))));
    Ok(ValueBuf::document(parts.iter().map(|(name, value)| (*name, value.view()))))
}

/// The seven parts, the zone, and whether the parts are ISO's.
fn parse_from_parts(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    ensure!(operand.is_document(), 40519, "$dateFromParts only supports an object as its argument");
    super::check_distinct_names("$dateFromParts", operand)?;
    let names = || operand.fields().map(|(name, _)| name).filter(|name| *name != "timezone");
    if let Some(name) = names().find(|name| !PARTS.contains(name) && !ISO_PARTS.contains(name)) {
        bail!(40518, "Unrecognized argument to $dateFromParts: {name}");
    }
    let iso = operand.get("year").is_missing();
    let parts = if iso { ISO_PARTS } else { PARTS };
    ensure!(
        !operand.get(parts[0]).is_missing(),
        40516,
        "$dateFromParts requires either 'year' or 'isoWeekYear' to be present"
    );
    ensure!(
        names().all(|name| parts.contains(&name)),
        if iso { 40525 } else { 40489 },
        "$dateFromParts does not allow mixing natural dates with ISO dates"
    );
    let mut arguments = parser.each(parts.into_iter().chain(["timezone"]).map(|name| operand.get(name)))?;
    arguments.push(Expression::Constant(iso.into()));
    Ok(arguments)
}

/// A part beyond its usual range carries into the larger ones.
fn from_parts(call: &Call) -> Result<ValueBuf> {
    let iso = call.get(8)?.view().is_true();
    let mut parts = [1970, 1, 1, 0, 0, 0, 0];
    for index in [3, 4, 5, 6, 0, 1, 2] {
        let value = or_null!(call.non_null_or(index, parts[index])?);
        parts[index] = call.expect(value.view().integer(), "an integer", value.view(), 40515)?;
        match index {
            0 => ensure!(
                (1..=9999).contains(&parts[0]),
                if iso { 31095 } else { 40523 },
                "the year must be from 1 to 9999, found {value}"
            ),
            1..=4 => ensure!(
                i16::try_from(parts[index]).is_ok(),
                31034,
                "'{}' must be in the range [-32768, 32767]",
                PARTS[index]
            ),
            _ => {}
        }
    }
    let zone = or_null!(call.zone(7)?);
    let [year, middle, day, hour, minute, second, millisecond] = parts;
    let time = || {
        let start = match iso {
            true => ISOWeekDate::new(year as i16, 1, Weekday::Monday)?
                .date()
                .checked_add(Span::new().try_weeks(middle - 1)?)?,
            false => Date::new(year as i16, 1, 1)?.checked_add(Span::new().try_months(middle - 1)?)?,
        };
        let seconds = (((day - 1) * 24 + hour) * 60 + minute) * 60;
        let rest = SignedDuration::from_secs(seconds.saturating_add(second))
            .saturating_add(SignedDuration::from_millis(millisecond));
        start.to_datetime(Time::midnight()).checked_add(rest)
    };
    Ok(ValueBuf::date(calendar::millis(time().map_err(out_of_range)?, &zone)))
}

fn timestamp_half(call: &Call, shift: u32, code: i32) -> Result<ValueBuf> {
    let value = or_null!(call.non_null(0)?);
    call.expect((value.kind() == Kind::Timestamp).then_some(()), "a timestamp", value.view(), code)?;
    Ok(i64::from((u64::from_le_bytes(value.view().leading()) >> shift) as u32).into())
}
