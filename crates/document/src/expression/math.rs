//! Powers, logarithms and trigonometry.

use std::{f64::consts::PI, ops::RangeInclusive};

use super::{Call, Form::Exactly, Operator, arithmetic::NOT_NUMERIC};
use crate::{
    Error, Result,
    value::{Decimal, Number, Pair, Unpacked, ValueBuf},
    work,
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$pow", Exactly(2), power),
    Operator::new("$sqrt", Exactly(1), |call| {
        let number = or_null!(call.number(0, NOT_NUMERIC)?);
        ensure!(!number.is_negative(), 28714, "$sqrt's argument must be greater than or equal to 0");
        Ok(apply(number, f64::sqrt, |decimal| series(decimal, SQRT_WORK, |context, x| context.sqrt(x))))
    }),
    Operator::new("$exp", Exactly(1), |call| {
        Ok(apply(or_null!(call.number(0, NOT_NUMERIC)?), f64::exp, |decimal| {
            series(decimal, EXP_WORK, |context, x| context.exp(x))
        }))
    }),
    Operator::new("$ln", Exactly(1), |call| {
        Ok(apply(positive(call, or_null!(call.number(0, NOT_NUMERIC)?), 28766)?, f64::ln, ln))
    }),
    Operator::new("$log10", Exactly(1), |call| {
        let number = positive(call, or_null!(call.number(0, NOT_NUMERIC)?), 28761)?;
        Ok(apply(number, f64::log10, |decimal| series(decimal, LOG_WORK, |context, x| context.log10(x))))
    }),
    Operator::new("$log", Exactly(2), logarithm),
    Operator::new("$sin", Exactly(1), |call| on_doubles(call, FINITE, f64::sin)),
    Operator::new("$cos", Exactly(1), |call| on_doubles(call, FINITE, f64::cos)),
    Operator::new("$tan", Exactly(1), |call| on_doubles(call, FINITE, f64::tan)),
    Operator::new("$asin", Exactly(1), |call| on_doubles(call, -1.0..=1.0, f64::asin)),
    Operator::new("$acos", Exactly(1), |call| on_doubles(call, -1.0..=1.0, f64::acos)),
    Operator::new("$atan", Exactly(1), |call| on_doubles(call, ALL, f64::atan)),
    Operator::new("$sinh", Exactly(1), |call| on_doubles(call, ALL, f64::sinh)),
    Operator::new("$cosh", Exactly(1), |call| on_doubles(call, ALL, f64::cosh)),
    Operator::new("$tanh", Exactly(1), |call| on_doubles(call, ALL, f64::tanh)),
    Operator::new("$asinh", Exactly(1), |call| on_doubles(call, ALL, f64::asinh)),
    Operator::new("$acosh", Exactly(1), |call| on_doubles(call, 1.0..=f64::INFINITY, f64::acosh)),
    Operator::new("$atanh", Exactly(1), |call| on_doubles(call, -1.0..=1.0, f64::atanh)),
    Operator::new("$degreesToRadians", Exactly(1), |call| on_doubles(call, ALL, |degrees| degrees * (PI / 180.0))),
    Operator::new("$radiansToDegrees", Exactly(1), |call| on_doubles(call, ALL, |radians| radians * (180.0 / PI))),
    Operator::new("$atan2", Exactly(2), |call| {
        let (y, x) = or_null!(call.two_numbers([51044, 51045])?);
        Ok(binary(call, y)?.atan2(binary(call, x)?).into())
    }),
];

const ALL: RangeInclusive<f64> = f64::NEG_INFINITY..=f64::INFINITY;
const FINITE: RangeInclusive<f64> = f64::MIN..=f64::MAX;

fn apply(number: Number, on_double: fn(f64) -> f64, on_decimal: fn(Decimal) -> Decimal) -> ValueBuf {
    match number {
        Number::Decimal(decimal) => on_decimal(decimal).into(),
        other => on_double(other.to_double()).into(),
    }
}

fn on_doubles(call: &Call, domain: RangeInclusive<f64>, function: fn(f64) -> f64) -> Result<ValueBuf> {
    let x = binary(call, or_null!(call.number(0, NOT_NUMERIC)?))?;
    ensure!(x.is_nan() || domain.contains(&x), 50989, "cannot apply {} to {x}, which is outside its domain", call.name);
    Ok(function(x).into())
}

/// The decimal library has no trigonometry, and a double's answer would claim digits that it lacks.
fn binary(call: &Call, number: Number) -> Result<f64> {
    if number.is_decimal() {
        Err(Error::unsupported(format_args!("{} of a decimal", call.name)))
    } else {
        Ok(number.to_double())
    }
}

fn positive(call: &Call, number: Number, code: i32) -> Result<Number> {
    ensure!(
        !number.is_negative() && !number.is_zero(),
        { code },
        "{} needs a positive number, but has {number}",
        call.name
    );
    Ok(number)
}

fn ln(decimal: Decimal) -> Decimal {
    series(decimal, LOG_WORK, |context, x| context.ln(x))
}

fn logarithm(call: &Call) -> Result<ValueBuf> {
    let (number, base) = or_null!(call.two_numbers([28756, 28757])?);
    let (number, base) = (positive(call, number, 28758)?, positive(call, base, 28759)?);
    ensure!(base.exact() != Some(1), 28759, "$log's base must be a positive number not equal to 1");
    Ok(match number.widen(base) {
        Pair::Decimals(number, base) if !number.is_nan() && !base.is_nan() => decimal_logarithm(number, base).into(),
        _ => (number.to_double().ln() / base.to_double().ln()).into(),
    })
}

/// One rounded logarithm over another may be out in its last digit, which would put a whole answer beside its integer.
fn decimal_logarithm(number: Decimal, base: Decimal) -> Decimal {
    let quotient = ln(number).divide(ln(base));
    let whole = quotient.quantize(0, dec::Rounding::HalfEven);
    if whole.is_zero() || whole.whole().is_none() {
        return quotient;
    }
    work::charge(EXP_WORK);
    let mut is_exact = false;
    let power = base.binary(whole, |context, base, exponent| {
        context.pow(base, exponent);
        is_exact = !context.status().inexact();
    });
    if is_exact && power.magnitude() == number.magnitude() { whole } else { quotient }
}

fn power(call: &Call) -> Result<ValueBuf> {
    let (base, exponent) = or_null!(call.two_numbers([28762, 28763])?);
    ensure!(!(base.is_zero() && exponent.is_negative()), 28764, "$pow cannot take a base of 0 and a negative exponent");
    let whole = |base: i64, exponent: i64| match base {
        // These stay whole under any exponent, however large or negative.
        1 | -1 => Some(if exponent % 2 == 0 { 1 } else { base }),
        0 => Some(i64::from(exponent == 0)),
        _ => base.checked_pow(exponent.try_into().ok()?),
    };
    let exact = match base.widen(exponent) {
        Pair::Ints(base, exponent) => whole(base, exponent).map(ValueBuf::integer),
        Pair::Longs(base, exponent) => whole(base, exponent).map(ValueBuf::from),
        Pair::Doubles(..) => None,
        Pair::Decimals(..) if exponent.is_zero() => Some(Decimal::from_integer(1).into()),
        Pair::Decimals(base, exponent) => {
            work::charge(if exponent.whole().is_some_and(|(_, fraction)| !fraction) {
                EXP_WORK
            } else {
                LOG_WORK + EXP_WORK
            });
            Some(base.binary(exponent, |context, x, y| context.pow(x, y)).into())
        }
    };
    Ok(exact.unwrap_or_else(|| base.to_double().powf(exponent.to_double()).into()))
}

const SQRT_WORK: usize = 6_000;
const EXP_WORK: usize = 20_000;
const LOG_WORK: usize = 350_000;

/// A function of a decimal that the library finds by many steps.
fn series(decimal: Decimal, cost: usize, function: fn(&mut dec::Context<Unpacked>, &mut Unpacked)) -> Decimal {
    work::charge(cost);
    decimal.unary(function)
}
