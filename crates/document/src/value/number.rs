//! The four types of number: their exact order, and arithmetic that widens as MongoDB's does.

use std::cmp::Ordering;

use super::{Decimal, Scientific, Value, ValueBuf};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Number {
    Int(i32),
    Long(i64),
    Double(f64),
    Decimal(Decimal),
}

/// Two numbers, both widened to the wider's type.
pub(crate) enum Pair {
    Ints(i64, i64),
    Longs(i64, i64),
    Doubles(f64, f64),
    Decimals(Decimal, Decimal),
}

const TWO_TO_63: f64 = 9_223_372_036_854_775_808.0;

impl Number {
    pub(crate) fn narrowest(integer: i64) -> Self {
        i32::try_from(integer).map_or(Self::Long(integer), Self::Int)
    }

    pub(crate) fn is_nan(self) -> bool {
        match self {
            Self::Double(double) => double.is_nan(),
            Self::Decimal(decimal) => decimal.is_nan(),
            _ => false,
        }
    }

    pub(crate) fn is_zero(self) -> bool {
        match self {
            Self::Decimal(decimal) => decimal.is_zero(),
            other => other.to_double() == 0.0,
        }
    }

    /// Whether it is below zero, as NaN and negative zero are not.
    pub(crate) fn is_negative(self) -> bool {
        match self {
            Self::Decimal(decimal) => decimal.is_negative() && !decimal.is_zero() && !decimal.is_nan(),
            other => other.to_double() < 0.0,
        }
    }

    pub(crate) fn is_decimal(self) -> bool {
        matches!(self, Self::Decimal(_))
    }

    /// The value of an `int` or a `long`.
    pub(crate) fn integral(self) -> Option<i64> {
        match self {
            Self::Int(int) => Some(int.into()),
            Self::Long(long) => Some(long),
            _ => None,
        }
    }

    /// The value, if it is exactly a 64-bit integer.
    pub(crate) fn exact(self) -> Option<i64> {
        self.split().and_then(|(whole, fraction)| (!fraction).then_some(whole))
    }

    /// The value rounded toward zero, if that fits.
    pub(crate) fn truncated(self) -> Option<i64> {
        self.split().map(|(whole, _)| whole)
    }

    /// The value rounded toward zero and brought within range. NaN gives zero.
    pub(crate) fn saturated(self) -> i64 {
        self.truncated().unwrap_or_else(|| self.to_double() as i64)
    }

    fn split(self) -> Option<(i64, bool)> {
        match self {
            Self::Double(double) => {
                (-TWO_TO_63..TWO_TO_63).contains(&double).then(|| (double as i64, double.fract() != 0.0))
            }
            Self::Decimal(decimal) => {
                let (whole, fraction) = decimal.whole()?;
                let whole = if decimal.is_negative() { -i128::from(whole) } else { whole.into() };
                Some((whole.try_into().ok()?, fraction))
            }
            integer => Some((integer.integral()?, false)),
        }
    }

    pub(crate) fn to_double(self) -> f64 {
        match self {
            Self::Int(int) => int.into(),
            Self::Long(long) => long as f64,
            Self::Double(double) => double,
            Self::Decimal(decimal) => decimal.to_double(),
        }
    }

    pub(crate) fn to_decimal(self) -> Decimal {
        match self {
            Self::Int(int) => Decimal::from_integer(int.into()),
            Self::Long(long) => Decimal::from_integer(long.into()),
            Self::Double(double) => Decimal::from_double(double),
            Self::Decimal(decimal) => decimal,
        }
    }

    pub(crate) fn widen(self, other: Self) -> Pair {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) => Pair::Ints(a.into(), b.into()),
            (Self::Decimal(_), _) | (_, Self::Decimal(_)) => Pair::Decimals(self.to_decimal(), other.to_decimal()),
            _ => match (self.integral(), other.integral()) {
                (Some(a), Some(b)) => Pair::Longs(a, b),
                _ => Pair::Doubles(self.to_double(), other.to_double()),
            },
        }
    }

    /// Nothing if a `long` overflows, which is an error in an update and a double in an expression.
    pub(crate) fn checked_add(self, other: Self) -> Option<Self> {
        Some(match self.widen(other) {
            Pair::Ints(a, b) => Self::narrowest(a + b),
            Pair::Longs(a, b) => Self::Long(a.checked_add(b)?),
            Pair::Doubles(a, b) => Self::Double(a + b),
            Pair::Decimals(a, b) => Self::Decimal(add(a, b)),
        })
    }

    pub(crate) fn checked_mul(self, other: Self) -> Option<Self> {
        Some(match self.widen(other) {
            Pair::Ints(a, b) => Self::narrowest(a * b),
            Pair::Longs(a, b) => Self::Long(a.checked_mul(b)?),
            Pair::Doubles(a, b) => Self::Double(a * b),
            Pair::Decimals(a, b) => Self::Decimal(a.binary(b, |context, a, b| context.mul(a, b))),
        })
    }

    /// This and its kin widen to a double rather than overflow, as expressions do.
    pub(crate) fn plus(self, other: Self) -> Self {
        self.checked_add(other).unwrap_or_else(|| Self::Double(self.to_double() + other.to_double()))
    }

    pub(crate) fn minus(self, other: Self) -> Self {
        match self.widen(other) {
            Pair::Ints(a, b) => Self::narrowest(a - b),
            Pair::Longs(a, b) => a.checked_sub(b).map_or(Self::Double(a as f64 - b as f64), Self::Long),
            Pair::Doubles(a, b) => Self::Double(a - b),
            Pair::Decimals(a, b) => Self::Decimal(a.binary(b, |context, a, b| context.sub(a, b))),
        }
    }

    pub(crate) fn times(self, other: Self) -> Self {
        self.checked_mul(other).unwrap_or_else(|| Self::Double(self.to_double() * other.to_double()))
    }

    pub(crate) fn over(self, divisor: Self) -> Self {
        match self.widen(divisor) {
            Pair::Decimals(a, b) => Self::Decimal(a.divide(b)),
            _ => Self::Double(self.to_double() / divisor.to_double()),
        }
    }

    /// Exact whatever the types. NaN equals itself and precedes every other number.
    #[inline]
    pub(crate) fn compare(self, other: Self) -> Ordering {
        if let (Some(a), Some(b)) = (self.integral(), other.integral()) {
            return a.cmp(&b);
        }
        if self.is_nan() || other.is_nan() {
            return other.is_nan().cmp(&self.is_nan());
        }
        if !self.is_decimal() && !other.is_decimal() {
            // Rounding a long keeps the order, unless it makes a tie; and then both are whole.
            let whole = |number: Self| number.integral().map_or_else(|| number.to_double() as i128, i128::from);
            let rounded = self.to_double().partial_cmp(&other.to_double()).unwrap_or(Ordering::Equal);
            return rounded.then_with(|| whole(self).cmp(&whole(other)));
        }
        match (self.is_negative(), other.is_negative()) {
            (false, false) => self.compare_magnitudes(other),
            (true, true) => other.compare_magnitudes(self),
            (a, b) => b.cmp(&a),
        }
    }

    fn compare_magnitudes(self, other: Self) -> Ordering {
        let quickly = match (self, other) {
            (Self::Decimal(decimal), Self::Double(double)) => decimal.compare_in_binary(double),
            (Self::Double(double), Self::Decimal(decimal)) => decimal.compare_in_binary(double).map(Ordering::reverse),
            _ => None,
        };
        quickly.unwrap_or_else(|| self.magnitude().cmp(&other.magnitude()))
    }

    fn magnitude(self) -> Scientific {
        match self {
            Self::Double(double) => Scientific::from_double(double),
            other => other.to_decimal().magnitude(),
        }
    }
}

/// A running total that loses as little as it can: each type is added apart, and doubles carry their rounding error.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sum {
    integers: i128,
    has_long: bool,
    doubles: Option<(f64, f64)>,
    decimals: Option<Decimal>,
}

impl Sum {
    pub(crate) fn of(number: Number) -> Self {
        let mut sum = Self::default();
        sum.add(number);
        sum
    }

    pub(crate) fn plus(mut self, other: Self) -> Self {
        (self.integers, self.has_long) = (self.integers + other.integers, self.has_long || other.has_long);
        if let Some((sum, error)) = other.doubles {
            self.doubles = Some(compensated(compensated(self.doubles.unwrap_or_default(), sum), error));
        }
        other.decimals.into_iter().for_each(|decimals| self.add(Number::Decimal(decimals)));
        self
    }

    pub(crate) fn add(&mut self, number: Number) {
        match number {
            Number::Int(int) => self.integers += i128::from(int),
            Number::Long(long) => (self.integers, self.has_long) = (self.integers + i128::from(long), true),
            Number::Double(double) => self.doubles = Some(compensated(self.doubles.unwrap_or_default(), double)),
            Number::Decimal(decimal) => self.decimals = Some(add(self.decimals.unwrap_or(Decimal::ZERO), decimal)),
        }
    }

    /// Every part as it stands, so that a sum made in pieces has the type and the digits of one made whole.
    pub(crate) fn save(self) -> ValueBuf {
        let (sum, error) = self.doubles.map_or((ValueBuf::null(), ValueBuf::null()), |(a, b)| (a.into(), b.into()));
        let decimals = self.decimals.map_or_else(ValueBuf::null, ValueBuf::from);
        let parts = [ValueBuf::binary(&self.integers.to_le_bytes()), self.has_long.into(), sum, error, decimals];
        ValueBuf::array(parts.iter().map(ValueBuf::view))
    }

    pub(crate) fn merge(&mut self, saved: Value) {
        let integers = saved.item(0).binary().and_then(|(_, bytes)| bytes.try_into().ok());
        self.integers += integers.map_or(0, i128::from_le_bytes);
        self.has_long |= saved.item(1).is_true();
        saved.items().skip(2).filter_map(Value::number).for_each(|number| self.add(number));
    }

    pub(crate) fn total(self) -> Number {
        if let (None, None, Ok(total)) = (self.doubles, self.decimals, i64::try_from(self.integers)) {
            return if self.has_long { Number::Long(total) } else { Number::narrowest(total) };
        }
        let high = self.integers as f64;
        let low = (self.integers - high as i128) as f64;
        let (sum, error) = compensated(compensated(self.doubles.unwrap_or_default(), low), high);
        match self.decimals {
            Some(decimals) => {
                let binary = add(Decimal::from_double_exactly(sum), Decimal::from_double_exactly(error));
                Number::Decimal(add(decimals, binary))
            }
            None => Number::Double(sum + error),
        }
    }
}

fn add(a: Decimal, b: Decimal) -> Decimal {
    a.binary(b, |context, a, b| context.add(a, b))
}

/// Knuth's two-sum.
fn compensated((sum, error): (f64, f64), addend: f64) -> (f64, f64) {
    let total = sum + addend;
    let taken = total - sum;
    let lost = (sum - (total - taken)) + (addend - taken);
    (total, if total.is_finite() { error + lost } else { 0.0 })
}
