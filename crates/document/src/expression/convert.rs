//! Asking a value's type, and changing it.
//!
//! Invariant: a conversion is a `ConversionFailure` only if it fails in MongoDB too, since `onError` would put something else
//! in the place of a good value. One that is missing here is a missing feature, which `onError` lets through.

use bson::{RawBsonRef, oid::ObjectId};

use super::{
    Call,
    Form::{Exactly, Named},
    Names, OPTIONAL, Operator,
    binary::{self, Format},
    calendar, date_text, text,
};
use crate::{
    Code, Error, Result,
    value::{Decimal, Kind, Number, Value, ValueBuf},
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
    Operator::new("$toUUID", Exactly(1), |call| {
        let conversion =
            Conversion { subtype: binary::UUID, format: Some(Format::Uuid), ..Conversion::to(Kind::Binary) };
        conversion.apply(or_null!(call.non_null(0)?).view())
    }),
    Operator::new("$convert", Named(ARGUMENTS), general),
];

const ARGUMENTS: Names = Names::new(
    &[
        ("input", 9),
        ("to", 9),
        ("onError", OPTIONAL),
        ("onNull", OPTIONAL),
        ("format", OPTIONAL),
        ("byteOrder", OPTIONAL),
        ("base", OPTIONAL),
    ],
    9,
    9,
);

struct Conversion {
    kind: Kind,
    /// If the kind is binary data.
    subtype: u8,
    format: Option<Format>,
    is_big_endian: bool,
}

fn to(call: &Call, kind: Kind) -> Result<ValueBuf> {
    Conversion { format: Some(Format::Auto), ..Conversion::to(kind) }.apply(or_null!(call.non_null(0)?).view())
}

fn general(call: &Call) -> Result<ValueBuf> {
    let target = call.non_null(1)?.map(|target| Conversion::parse(target.view())).transpose()?;
    let Some(input) = call.non_null(0)? else { return Ok(or_null!(call.optional(3)?)) };
    let mut conversion = or_null!(target);
    if let Some(format) = call.non_null(4)? {
        conversion.format = Some(Format::parse(call.str(&format, 4341114)?)?);
    }
    if let Some(order) = call.non_null(5)? {
        let order = call.str(&order, 9130001)?;
        ensure!(matches!(order, "big" | "little"), 9130002, "Invalid 'byteOrder' argument for $convert: {order}");
        conversion.is_big_endian = order == "big";
    }
    if call.non_null(6)?.is_some() {
        return Err(Error::unsupported("the 'base' of $convert"));
    }
    match conversion.apply(input.view()) {
        Err(error) if error.code == Code::ConversionFailure => call.optional(2)?.ok_or(error),
        result => result,
    }
}

impl Conversion {
    fn to(kind: Kind) -> Self {
        Self { kind, subtype: 0, format: None, is_big_endian: false }
    }

    /// A type, or a document of a type and a subtype.
    fn parse(target: Value) -> Result<Self> {
        let name = if target.is_document() { target.get("type") } else { target };
        let kind = match name.str() {
            Some(name) => Kind::from_name(name).ok_or_else(|| error!(BadValue, "Unknown type name: {name}")),
            None => name
                .integer()
                .and_then(Kind::from_number)
                .ok_or_else(|| error!(FailedToParse, "$convert's 'to' argument names no type: {name}")),
        }?;
        let subtype = target.get("subtype").present().filter(|_| kind == Kind::Binary);
        Ok(Self { subtype: subtype.map_or(Ok(0), binary::subtype)?, ..Self::to(kind) })
    }

    fn apply(&self, value: Value) -> Result<ValueBuf> {
        let kind = self.kind;
        let format = || {
            let missing = || error!(4341115, "a format must be given to convert from {} to {kind}", value.kind);
            self.format.ok_or_else(missing)
        };
        let converted = match (value.kind, kind) {
            (_, Kind::Bool) => Some(value.is_true().into()),
            (Kind::Binary, Kind::String) => format()?.encode(value)?.map(ValueBuf::from),
            (Kind::Binary, Kind::Int | Kind::Long | Kind::Double) => binary::to_number(value, kind, self.is_big_endian),
            (Kind::Binary, Kind::Binary) => value.binary().filter(|it| it.0 == self.subtype).map(|_| value.into()),
            (Kind::String, Kind::Binary) => format()?.decode(value, self.subtype),
            (Kind::Int | Kind::Long | Kind::Double, Kind::Binary) => {
                Some(binary::of_number(value, self.subtype, self.is_big_endian))
            }
            (Kind::Array, Kind::Binary) | (Kind::Binary, Kind::Array)
                if value.binary().is_none_or(|(subtype, _)| subtype == binary::VECTOR) =>
            {
                return Err(Error::unsupported("converting between arrays and binary vectors"));
            }
            (Kind::String, Kind::Array | Kind::Document)
                if value.text().trim_ascii_start().first().is_some_and(|first| b"[{".contains(first)) =>
            {
                return Err(Error::unsupported("converting JSON text to an array or an object"));
            }
            (_, Kind::String) => Some(text::of_any(value)?.into()),
            (_, Kind::Int | Kind::Long | Kind::Double | Kind::Decimal) => to_number(value, kind).map(ValueBuf::from),
            (_, Kind::Date) => to_date(value)?.map(ValueBuf::date),
            (Kind::ObjectId, Kind::ObjectId) => Some(value.into()),
            (_, Kind::ObjectId) => {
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
