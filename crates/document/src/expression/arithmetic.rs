//! Arithmetic. A result has the type of the widest operand, and widens further rather than overflow.

use dec::Rounding;

use super::{
    Call,
    Form::{Any, Between, Exactly},
    Operator,
};
use crate::{
    Code, Result,
    value::{Decimal, Number, Pair, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$add", Any, add),
    Operator::new("$subtract", Exactly(2), subtract),
    Operator::new("$multiply", Any, multiply),
    Operator::new("$divide", Exactly(2), divide),
    Operator::new("$mod", Exactly(2), remainder),
    Operator::new("$abs", Exactly(1), abs),
    Operator::new("$ceil", Exactly(1), |call| whole(call, f64::ceil, Rounding::Ceiling)),
    Operator::new("$floor", Exactly(1), |call| whole(call, f64::floor, Rounding::Floor)),
    Operator::new("$round", Between(1, 2), |call| round(call, Rounding::HalfEven)),
    Operator::new("$trunc", Between(1, 2), |call| round(call, Rounding::Down)),
    Operator::new("$bitAnd", Any, |call| bitwise(call, -1, |a, b| a & b)),
    Operator::new("$bitOr", Any, |call| bitwise(call, 0, |a, b| a | b)),
    Operator::new("$bitXor", Any, |call| bitwise(call, 0, |a, b| a ^ b)),
    Operator::new("$bitNot", Exactly(1), |call| bitwise(call, -1, |a, b| a ^ b)),
];

impl Call<'_> {
    /// A number, or nothing if the argument is null or missing.
    pub(super) fn number(&self, index: usize, code: i32) -> Result<Option<Number>> {
        self.non_null(index)?
            .map(|value| self.expect(value.view().number(), "a number", value.view(), code))
            .transpose()
    }

    pub(super) fn two_numbers(&self, codes: [i32; 2]) -> Result<Option<(Number, Number)>> {
        let Some([a, b]) = self.all_non_null()? else { return Ok(None) };
        let number = |value: &ValueBuf, code| self.expect(value.view().number(), "a number", value.view(), code);
        Ok(Some((number(&a, codes[0])?, number(&b, codes[1])?)))
    }
}

/// The code for a one-argument function given something other than a number.
pub(super) const NOT_NUMERIC: i32 = 28765;

/// From left to right, as since MongoDB 6.1. Unlike `$sum`, it rounds at each step.
fn add(call: &Call) -> Result<ValueBuf> {
    let (mut sum, mut date, mut has_long) = (Number::Int(0), None, false);
    for index in 0..call.arguments.len() {
        let value = or_null!(call.non_null(index)?);
        if let Some(millis) = value.view().date() {
            ensure!(date.is_none(), 16612, "only one date allowed in an $add expression");
            date = Some(later(millis, sum)?);
            continue;
        }
        let number = call.expect(value.view().number(), "numbers or a date", value.view(), Code::TypeMismatch.0)?;
        has_long |= matches!(number, Number::Long(_));
        match date {
            Some(millis) => date = Some(later(millis, number)?),
            None => sum = sum.plus(number),
        }
    }
    Ok(match (date, sum) {
        (Some(millis), _) => ValueBuf::date(millis),
        (None, Number::Long(long)) if !has_long => ValueBuf::integer(long),
        (None, sum) => sum.into(),
    })
}

fn later(date: i64, millis: Number) -> Result<i64> {
    let later = whole_millis(millis).and_then(|millis| date.checked_add(millis));
    later.ok_or_else(|| error!(Overflow, "date overflow in $add"))
}

fn whole_millis(millis: Number) -> Option<i64> {
    match millis {
        Number::Double(double) => Number::Double(double.round()).exact(),
        Number::Decimal(decimal) => Number::Decimal(decimal.quantize(0, Rounding::HalfEven)).exact(),
        whole => whole.exact(),
    }
}

fn subtract(call: &Call) -> Result<ValueBuf> {
    let [a, b] = or_null!(call.all_non_null()?);
    let (a, b) = (a.view(), b.view());
    let overflow = || error!(Overflow, "date overflow in $subtract");
    Ok(match (a.date(), b.date(), a.number(), b.number()) {
        (Some(a), Some(b), ..) => a.checked_sub(b).ok_or_else(overflow)?.into(),
        (Some(date), .., Some(millis)) => {
            ValueBuf::date(whole_millis(millis).and_then(|millis| date.checked_sub(millis)).ok_or_else(overflow)?)
        }
        (.., Some(a), Some(b)) => a.minus(b).into(),
        _ => bail!(TypeMismatch, "can't $subtract {} from {}", b.kind, a.kind),
    })
}

fn multiply(call: &Call) -> Result<ValueBuf> {
    let mut product = Number::Int(1);
    for index in 0..call.arguments.len() {
        let factor = or_null!(call.number(index, Code::TypeMismatch.0)?);
        product = product.times(factor);
    }
    Ok(product.into())
}

fn divide(call: &Call) -> Result<ValueBuf> {
    let (a, b) = or_null!(call.two_numbers([Code::TypeMismatch.0; 2])?);
    ensure!(!b.is_zero(), BadValue, "can't $divide by zero");
    Ok(a.over(b).into())
}

fn remainder(call: &Call) -> Result<ValueBuf> {
    let (a, b) = or_null!(call.two_numbers([16611; 2])?);
    ensure!(!b.is_zero(), if a.is_decimal() || b.is_decimal() { 5733415 } else { 16610 }, "can't $mod by zero");
    Ok(match a.widen(b) {
        Pair::Ints(a, b) => ValueBuf::integer(a % b),
        Pair::Longs(a, b) => a.wrapping_rem(b).into(),
        Pair::Doubles(a, b) => (a % b).into(),
        Pair::Decimals(a, b) => a.remainder(b).into(),
    })
}

fn abs(call: &Call) -> Result<ValueBuf> {
    Ok(match or_null!(call.number(0, NOT_NUMERIC)?) {
        Number::Int(int) => ValueBuf::integer(i64::from(int).abs()),
        Number::Long(long) => {
            long.checked_abs().ok_or_else(|| error!(28680, "can't take $abs of long long min"))?.into()
        }
        Number::Double(double) => double.abs().into(),
        Number::Decimal(decimal) => decimal.abs().into(),
    })
}

fn whole(call: &Call, of_double: fn(f64) -> f64, rounding: Rounding) -> Result<ValueBuf> {
    Ok(match or_null!(call.number(0, NOT_NUMERIC)?) {
        Number::Double(double) => of_double(double).into(),
        Number::Decimal(decimal) => rounded(decimal, 0, rounding).into(),
        integer => integer.into(),
    })
}

/// A number too long to have that many places has nothing to round.
fn rounded(decimal: Decimal, places: i32, rounding: Rounding) -> Decimal {
    Some(decimal.quantize(places, rounding)).filter(|rounded| !rounded.is_nan()).unwrap_or(decimal)
}

fn round(call: &Call, rounding: Rounding) -> Result<ValueBuf> {
    let number = or_null!(call.number(0, 51081)?);
    let places = if call.arguments.len() == 2 { or_null!(call.number(1, 16004)?) } else { Number::Int(0) };
    let places =
        places.exact().ok_or_else(|| error!(51082, "precision argument to {} must be a integral value", call.name))?;
    ensure!(
        (-20..=100).contains(&places),
        51083,
        "cannot apply {} with precision value {places}, which must be in [-20, 100]",
        call.name
    );
    let round = |decimal| rounded(decimal, places as i32, rounding);
    Ok(match number {
        Number::Decimal(decimal) => round(decimal).into(),
        Number::Double(double) => round(Decimal::from_double_exactly(double)).to_double().into(),
        integer => {
            let whole = Number::Decimal(round(integer.to_decimal())).exact();
            let whole =
                whole.ok_or_else(|| error!(51080, "invalid conversion from Decimal128 result in {}", call.name))?;
            if matches!(integer, Number::Int(_)) { ValueBuf::integer(whole) } else { whole.into() }
        }
    })
}

fn bitwise(call: &Call, start: i64, combine: fn(i64, i64) -> i64) -> Result<ValueBuf> {
    let (mut bits, mut is_long) = (start, false);
    for index in 0..call.arguments.len() {
        let value = or_null!(call.non_null(index)?);
        let number = value.view().number();
        bits = combine(
            bits,
            call.expect(number.and_then(Number::integral), "an int or a long", value.view(), Code::TypeMismatch.0)?,
        );
        is_long |= matches!(number, Some(Number::Long(_)));
    }
    Ok(if is_long { bits.into() } else { ValueBuf::integer(bits) })
}
