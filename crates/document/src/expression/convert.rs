//! Asking a value's type, and changing it.

use bson::{RawBsonRef, oid::ObjectId};

use super::{
    Call,
    Form::{Exactly, Named},
    Names, OPTIONAL, Operator, calendar, date_text,
};
use crate::{
    Code, Result,
    value::{Decimal, Kind, Number, Value, ValueBuf},
    work,
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$type", Exactly(1), |call| Ok(call.get(0)?.kind().name().into())),
    Operator::new("$isNumber", Exactly(1), |call| Ok(call.get(0)?.view().number().is_some().into())),
    Operator::new("$toBool", Exactly(1), |call| to(call, Kind::Bool)),
    Operator::new("$toInt", Exactly(1), |call| to(call, Kind::Int)),
    Operator::new("$toLong", Exactly(1), |call| to(call, Kind::Long)),
    Operator::new("$toDouble", Exactly(1), |call| to(call, Kind::Double)),
    Operator::new("$toDecimal", Exactly(1), |call| to(call, Kind::Decimal)),
    Operator::new("$toString", Exactly(1), |call| to(call, Kind::String)),
    Operator::new("$toDate", Exactly(1), |call| to(call, Kind::Date)),
    Operator::new("$toObjectId", Exactly(1), |call| to(call, Kind::ObjectId)),
    Operator::new(
        "$convert",
        Named(Names::new(&[("input", 9), ("to", 9), ("onError", OPTIONAL), ("onNull", OPTIONAL)], 9, 9)),
        general,
    ),
];

fn to(call: &Call, kind: Kind) -> Result<ValueBuf> {
    convert(or_null!(call.non_null(0)?).view(), kind)
}

fn general(call: &Call) -> Result<ValueBuf> {
    let kind = call.non_null(1)?.map(|name| target(name.view())).transpose()?;
    let Some(input) = call.non_null(0)? else { return Ok(or_null!(call.optional(3)?)) };
    match convert(input.view(), or_null!(kind)) {
        Err(error) if error.code == Code::ConversionFailure => call.optional(2)?.ok_or(error),
        result => result,
    }
}

fn target(name: Value) -> Result<Kind> {
    match name.str() {
        Some(name) => Kind::from_name(name).ok_or_else(|| error!(BadValue, "Unknown type name: {name}")),
        None => name
            .integer()
            .and_then(Kind::from_number)
            .ok_or_else(|| error!(FailedToParse, "$convert's 'to' argument names no type: {name}")),
    }
}

fn convert(value: Value, kind: Kind) -> Result<ValueBuf> {
    let converted = match kind {
        Kind::Bool => Some(value.is_true().into()),
        Kind::String => to_text(value)?.map(ValueBuf::from),
        Kind::Int | Kind::Long | Kind::Double | Kind::Decimal => to_number(value, kind).map(ValueBuf::from),
        Kind::Date => to_date(value)?.map(ValueBuf::date),
        Kind::ObjectId if value.kind == kind => Some(value.into()),
        Kind::ObjectId => {
            value.str().and_then(|hex| ObjectId::parse_str(hex).ok()).map(|id| RawBsonRef::ObjectId(id).into())
        }
        _ => None,
    };
    converted.ok_or_else(|| {
        error!(
            ConversionFailure,
            "Failed to convert {value} from {} to {kind} in $convert with no onError value", value.kind
        )
    })
}

fn to_number(value: Value, kind: Kind) -> Option<Number> {
    let number = match (value.kind, kind) {
        (Kind::Bool, _) => Number::Int(value.is_true().into()),
        (Kind::Date, Kind::Int) => return None,
        (Kind::Date, _) => Number::Long(value.date()?),
        (Kind::String, Kind::Int | Kind::Long) => Number::Long(value.str()?.parse().ok()?),
        (Kind::String, Kind::Double) if Decimal::parse_within_range(value.str()?)?.fits_double() => {
            Number::Double(value.str()?.parse().ok()?)
        }
        (Kind::String, Kind::Decimal) => Number::Decimal(Decimal::parse_within_range(value.str()?)?),
        _ => value.number()?,
    };
    Some(match (kind, number) {
        (Kind::Int, _) => Number::Int(number.truncated()?.try_into().ok()?),
        (Kind::Long, _) => Number::Long(number.truncated()?),
        (Kind::Double, Number::Decimal(decimal)) if !decimal.fits_double() => return None,
        (Kind::Double, _) => Number::Double(number.to_double()),
        _ => Number::Decimal(number.to_decimal()),
    })
}

fn to_date(value: Value) -> Result<Option<i64>> {
    Ok(match (value.str(), value.number()) {
        (Some(text), _) => Some(date_text::parse(text, None)?),
        (_, Some(Number::Int(_))) => None,
        (_, Some(number)) => number.truncated(),
        _ => calendar::instant(value),
    })
}

/// Nothing for a type that has no text.
pub(super) fn to_text(value: Value) -> Result<Option<String>> {
    work::charge(2 * work::ENTRY_WORK);
    Ok(match value.kind {
        Kind::String => value.str().map(str::to_owned),
        Kind::Double => value.number().map(|number| double_text(number.to_double())),
        Kind::Int | Kind::Long | Kind::Decimal | Kind::Bool => Some(value.to_string()),
        Kind::ObjectId => Some(ObjectId::from_bytes(value.leading()).to_hex()),
        Kind::Date => value.date().map(date_text::iso).transpose()?,
        _ => None,
    })
}

/// The shortest text that reads back as the same double, with C's form of exponent for the very large and small.
fn double_text(double: f64) -> String {
    let scientific = format!("{double:e}");
    match scientific.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?))) {
        Some((_, -4..16)) => double.to_string(),
        Some((digits, exponent)) => format!("{digits}e{exponent:+03}"),
        None => scientific.replace("inf", "Infinity"),
    }
}
