//! Decimal128. BSON stores a binary coefficient, and the arithmetic library wants decimal digits, so values pass
//! between the two by sign, coefficient and exponent.

use std::{cmp::Ordering, fmt};

use dec::{Context, Rounding};

use crate::work;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Decimal(u128);

/// The library's form, with room for 36 digits.
pub(crate) type Unpacked = dec::Decimal<12>;

/// Putting a number into digits and back.
const DECIMAL_WORK: usize = 600;

const DIGITS: u32 = 34;
const EXPONENT_BIAS: i32 = 6176;
const SIGN: u128 = 1 << 127;
const INFINITY: u128 = 0x78 << 120;
const NAN: u128 = 0x7C << 120;

impl Decimal {
    pub(crate) const ZERO: Self = Self::finite(false, 0, 0);

    const fn finite(negative: bool, coefficient: u128, exponent: i32) -> Self {
        Self((negative as u128) << 127 | ((exponent + EXPONENT_BIAS) as u128) << 113 | coefficient)
    }

    pub(crate) fn from_le_bytes(bytes: [u8; 16]) -> Self {
        Self(u128::from_le_bytes(bytes))
    }

    pub(crate) fn to_le_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
    }

    pub(crate) fn from_integer(integer: i128) -> Self {
        Self::finite(integer < 0, integer.unsigned_abs(), 0)
    }

    /// `units` must have at most 34 digits.
    pub(super) fn from_units(units: i128, places: u32) -> Self {
        Self::finite(units < 0, units.unsigned_abs(), -places.cast_signed())
    }

    /// Its value in units of that decimal place, if that is a whole number which fits.
    pub(super) fn to_units(self, places: u32) -> Option<i128> {
        let (coefficient, exponent) = self.parts()?;
        let shift = if coefficient == 0 { 0 } else { exponent + places.cast_signed() };
        let (coefficient, scale) = (coefficient.cast_signed(), 10i128.checked_pow(shift.unsigned_abs())?);
        let magnitude = if shift >= 0 {
            coefficient.checked_mul(scale)
        } else {
            (coefficient % scale == 0).then(|| coefficient / scale)
        };
        magnitude.map(|it| if self.is_negative() { -it } else { it })
    }

    /// With exactly 15 digits, as MongoDB converts: all that a double is sure to have kept of the number it was
    /// written as.
    pub(crate) fn from_double(double: f64) -> Self {
        work::charge(DECIMAL_WORK);
        if double == 0.0 {
            return Self::finite(double.is_sign_negative(), 0, 0);
        }
        Self::parse(&format!("{double:.14e}")).unwrap_or(Self(NAN))
    }

    /// With as much of the double's exact value as fits.
    pub(crate) fn from_double_exactly(double: f64) -> Self {
        if double.fract() == 0.0 && double.abs() < 1e34 {
            return Self::finite(double.is_sign_negative(), double.abs() as u128, 0);
        }
        charge_exact(double);
        let exact = format!("{double:.1074}");
        Self::parse(if double.abs() < 1e34 { exact.trim_end_matches('0') } else { &exact }).unwrap_or(Self(NAN))
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        work::charge(DECIMAL_WORK + 2 * text.len());
        context().parse(text).ok().map(Self::pack)
    }

    /// As `parse`, but nothing for a number that is too large or too small, in place of infinity or zero.
    pub(crate) fn parse_within_range(text: &str) -> Option<Self> {
        work::charge(DECIMAL_WORK + 2 * text.len());
        let mut context = context();
        let number = context.parse(text).ok()?;
        (!context.status().overflow() && !context.status().underflow()).then(|| Self::pack(number))
    }

    pub(crate) fn to_double(self) -> f64 {
        self.to_string().parse().unwrap_or(f64::NAN)
    }

    /// Whether `to_double` neither overflows nor underflows.
    pub(crate) fn fits_double(self) -> bool {
        self.parts().is_none() || self.is_zero() || self.to_double().is_normal()
    }

    pub(crate) fn is_nan(self) -> bool {
        self.0 & NAN == NAN
    }

    pub(crate) fn is_negative(self) -> bool {
        self.0 & SIGN != 0
    }

    pub(crate) fn is_zero(self) -> bool {
        self.parts().is_some_and(|(coefficient, _)| coefficient == 0)
    }

    pub(crate) fn abs(self) -> Self {
        Self(self.0 & !SIGN)
    }

    /// The coefficient and the exponent, if finite. The standard reads a coefficient of over 34 digits as zero.
    fn parts(self) -> Option<(u128, i32)> {
        work::charge(work::STEP_WORK);
        if self.0 & INFINITY == INFINITY {
            return None;
        }
        let oversized = (self.0 >> 125) & 3 == 3;
        let exponent = ((self.0 >> if oversized { 111 } else { 113 }) & 0x3FFF) as i32 - EXPONENT_BIAS;
        let coefficient = self.0 & ((1 << 113) - 1);
        Some((if oversized || coefficient >= 10u128.pow(DIGITS) { 0 } else { coefficient }, exponent))
    }

    /// The magnitude's whole part if it fits, and whether a fraction follows.
    pub(crate) fn whole(self) -> Option<(u64, bool)> {
        let (coefficient, exponent) = self.parts()?;
        match 10u128.checked_pow(exponent.unsigned_abs()) {
            _ if coefficient == 0 => Some((0, false)),
            None if exponent < 0 => Some((0, true)),
            Some(scale) if exponent < 0 => Some(((coefficient / scale).try_into().ok()?, coefficient % scale != 0)),
            scale => Some((coefficient.checked_mul(scale?)?.try_into().ok()?, false)),
        }
    }

    pub(crate) fn magnitude(self) -> Scientific {
        self.parts().map_or(Scientific::INFINITY, |(coefficient, exponent)| Scientific::new(coefficient, exponent))
    }

    /// Compares their magnitudes exactly, with no need of the double's digits, unless a product passes 128 bits.
    pub(crate) fn compare_in_binary(self, double: f64) -> Option<Ordering> {
        let (coefficient, tens) = self.parts().filter(|_| double.is_normal())?;
        let (fraction, twos) = (double.to_bits() & ((1 << 52) - 1), (double.abs().to_bits() >> 52) as i32 - 1075);
        // Zero has no first bit, and `None` sorts first.
        let scaled = |whole: u128, fives: i32, twos: i32| {
            let whole = whole.checked_mul(5u128.checked_pow(fives.max(0).unsigned_abs())?)?;
            Some(whole.checked_ilog2().map(|first_bit| (twos + first_bit as i32, whole << whole.leading_zeros())))
        };
        Some(scaled(coefficient, tens, tens)?.cmp(&scaled((1 << 52 | fraction).into(), -tens, twos)?))
    }

    pub(crate) fn unary(self, operation: impl FnOnce(&mut Context<Unpacked>, &mut Unpacked)) -> Self {
        let mut result = self.unpack();
        operation(&mut context(), &mut result);
        Self::pack(result)
    }

    pub(crate) fn binary(
        self,
        other: Self,
        operation: impl FnOnce(&mut Context<Unpacked>, &mut Unpacked, &Unpacked),
    ) -> Self {
        self.unary(|context, result| operation(context, result, &other.unpack()))
    }

    pub(crate) fn divide(self, divisor: Self) -> Self {
        self.binary(divisor, |context, a, b| context.div(a, b))
    }

    /// Exact, with the dividend's sign. The library gives up when the quotient has over 34 digits.
    pub(crate) fn remainder(self, divisor: Self) -> Self {
        match (self.parts(), divisor.parts()) {
            (Some((dividend, exponent)), Some((modulus @ 1.., least))) if exponent > least => {
                work::charge(16 * exponent.abs_diff(least) as usize);
                let rest = (least..exponent).fold(dividend % modulus, |rest, _| rest * 10 % modulus);
                Self::finite(self.is_negative(), rest, least)
            }
            _ => self.binary(divisor, |context, a, b| context.rem(a, b)),
        }
    }

    /// Rounds to that many places after the point. A result that would need over 34 digits is NaN.
    pub(crate) fn quantize(self, places: i32, rounding: Rounding) -> Self {
        self.binary(Self::finite(false, 1, -places), |context, result, quantum| {
            context.set_rounding(rounding);
            context.quantize(result, quantum);
        })
    }

    fn unpack(self) -> Unpacked {
        work::charge(DECIMAL_WORK);
        let sign = if self.is_negative() { 0x80 } else { 0 };
        let Some((mut coefficient, exponent)) = self.parts() else {
            let special = if self.is_nan() { 0x20 } else { 0x40 };
            return Unpacked::from_raw_parts(1, 0, sign | special, [0; 12]);
        };
        let digits = coefficient.checked_ilog10().unwrap_or(0) + 1;
        let mut thousands = [0; 12];
        for unit in thousands.iter_mut().take(digits.div_ceil(3) as usize) {
            *unit = (coefficient % 1000) as u16;
            coefficient /= 1000;
        }
        Unpacked::from_raw_parts(digits, exponent, sign, thousands)
    }

    fn pack(number: Unpacked) -> Self {
        if number.is_nan() {
            return Self(NAN);
        }
        let (_, exponent, flags, _) = number.to_raw_parts();
        let negative = flags & 0x80 != 0;
        if number.is_infinite() {
            return Self(INFINITY | if negative { SIGN } else { 0 });
        }
        let coefficient = number.coefficient_units().iter().rev().fold(0, |sum, &unit| sum * 1000 + u128::from(unit));
        Self::finite(negative, coefficient, exponent)
    }
}

/// Writing out every digit of a double, of which there are more the further it is from one.
fn charge_exact(double: f64) {
    work::insist_on_budget();
    work::charge(2_000 + 80 * (double.to_bits() >> 52 & 0x7FF).abs_diff(1023) as usize);
}

fn context() -> Context<Unpacked> {
    let mut context = Context::<Unpacked>::default();
    context.set_precision(DIGITS as usize).expect("34 digits fit in 36");
    context.set_max_exponent(6144).expect("within the library's range");
    context.set_min_exponent(-6143).expect("within the library's range");
    context.set_clamp(true);
    context.set_rounding(Rounding::HalfEven);
    context
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_nan() { f.write_str("NaN") } else { write!(f, "{}", self.unpack()) }
    }
}

/// A magnitude in a form that orders exactly across all four types of number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Scientific {
    /// The power of ten of the first digit.
    pub exponent: i16,
    /// The first 34 digits.
    pub digits: u128,
    /// Whether other digits than zeros follow, as they may in a double.
    more: bool,
}

impl Scientific {
    const ZERO: Self = Self { exponent: i16::MIN, digits: 0, more: false };
    const INFINITY: Self = Self { exponent: i16::MAX, digits: 0, more: false };

    pub(crate) fn new(coefficient: u128, exponent: i32) -> Self {
        let Some(log) = coefficient.checked_ilog10() else { return Self::ZERO };
        Self {
            exponent: (exponent + log as i32) as i16,
            digits: coefficient * 10u128.pow(DIGITS - 1 - log),
            more: false,
        }
    }

    pub(crate) fn from_double(double: f64) -> Self {
        if double == 0.0 {
            return Self::ZERO;
        }
        charge_exact(double);
        // No double has more than 767 significant digits, so this is exact.
        let text = format!("{:.766e}", double.abs());
        let Some((mantissa, exponent)) = text.split_once('e') else { return Self::INFINITY };
        let mut all = mantissa.bytes().filter(u8::is_ascii_digit);
        let digits = all.by_ref().take(DIGITS as usize).fold(0, |sum, digit| sum * 10 + u128::from(digit - b'0'));
        Self { exponent: exponent.parse().expect("a formatted exponent"), digits, more: all.any(|digit| digit != b'0') }
    }

    /// The greatest double that is not above this decimal, and whether it is equal.
    ///
    /// It must stay cheap, though it is charged as if it printed the double. A budget bounds one key, and a primary makes
    /// a document's shard key a dozen times in one statement, and those of many documents in one commit.
    pub(crate) fn floor_double(self) -> (f64, bool) {
        if self == Self::INFINITY {
            return (f64::INFINITY, true);
        } else if self == Self::ZERO {
            return (0.0, true);
        }
        // So few digits never take the parser's slow path, and are still far finer than a double.
        let leading = (self.digits / 10u128.pow(DIGITS - 19)) as u64;
        let near: f64 = format!("{leading}e{}", i32::from(self.exponent) - 18).parse().expect("a formatted number");
        if near == 0.0 {
            return (0.0, false);
        }
        charge_exact(near);
        match if near.is_finite() { self.compare_near(near) } else { Ordering::Less } {
            Ordering::Less => (near.next_down(), false),
            order => (near, order.is_eq()),
        }
    }

    /// With a positive double that is within a factor of two. Both are scaled to whole numbers.
    fn compare_near(self, double: f64) -> Ordering {
        let (biased, fraction) = ((double.to_bits() >> 52) as i32, double.to_bits() & ((1 << 52) - 1));
        let (mantissa, twos) = (fraction | u64::from(biased > 0) << 52, biased.max(1) - 1075);
        let tens = i32::from(self.exponent) - (DIGITS as i32 - 1);
        let own = Wide::new(self.digits).times_power(5, tens).times_power(2, tens - twos);
        own.cmp(&Wide::new(mantissa.into()).times_power(5, -tens).times_power(2, twos - tens))
    }
}

/// A whole number, highest limb first. A double's mantissa times 5^357 has under 900 bits.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Wide([u64; 15]);

impl Wide {
    fn new(value: u128) -> Self {
        let mut limbs = [0; 15];
        limbs[13..].copy_from_slice(&[(value >> 64) as u64, value as u64]);
        Self(limbs)
    }

    /// A negative power changes nothing.
    #[inline]
    fn times_power(mut self, base: u64, power: i32) -> Self {
        let (mut left, step_max) = (power.max(0).cast_unsigned(), u64::MAX.ilog(base));
        while left > 0 {
            let step = left.min(step_max);
            let (factor, mut carry) = (u128::from(base.pow(step)), 0);
            for limb in self.0.iter_mut().rev() {
                let product = u128::from(*limb) * factor + carry;
                (*limb, carry) = (product as u64, product >> 64);
            }
            assert_eq!(carry, 0, "a power of {base} has overflowed");
            left -= step;
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comparison_in_binary_agrees_with_the_digits() {
        let texts = ["0", "0.5", "0.50", "0.1", "0.99", "1", "19.99", "1e22", "1e23", "9007199254740993", "3e-32"];
        for (a, b) in texts.into_iter().flat_map(|a| texts[1..].iter().map(move |b| (a, b))) {
            let (decimal, double) = (Decimal::parse(a).unwrap(), b.parse().unwrap());
            let by_digits = work::bounded(|| Ok(decimal.magnitude().cmp(&Scientific::from_double(double))));
            assert_eq!(decimal.compare_in_binary(double), by_digits.ok(), "{a} and {b}");
        }
    }

    /// How the keys that are already stored were made.
    fn floor_by_printing(decimal: Scientific) -> (f64, bool) {
        let nearest: f64 = format!("{}e{}", decimal.digits, i32::from(decimal.exponent) - 33).parse().unwrap();
        match work::bounded(|| Ok(Scientific::from_double(nearest))).unwrap().cmp(&decimal) {
            Ordering::Greater => (nearest.next_down(), false),
            order => (nearest, order.is_eq()),
        }
    }

    fn floor(decimal: Scientific) -> (f64, bool) {
        work::bounded(|| Ok(decimal.floor_double())).unwrap()
    }

    #[test]
    fn the_double_below_a_decimal_is_the_one_that_printing_finds() {
        let scrambled =
            (0..2047u64).map(|biased| biased << 52 | (biased + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 12);
        let edges = (0..2047).step_by(11).map(|biased| biased << 52).chain([1, 2, 1 << 52, f64::MAX.to_bits()]);
        let short = (-60..120).map(|power| (3.0 * 2f64.powi(power)).to_bits());
        let mut decimals = vec![Scientific::ZERO];
        for double in scrambled.chain(edges).chain(short).map(f64::from_bits).filter(|double| *double > 0.0) {
            let Scientific { digits, exponent, .. } = work::bounded(|| Ok(Scientific::from_double(double))).unwrap();
            let around = [digits - 1, digits, digits + 1, digits / 2, digits + (digits >> 53), digits - (digits >> 54)];
            let around = around.into_iter().filter(|digits| *digits < 10u128.pow(DIGITS));
            decimals.extend(around.map(|digits| Scientific::new(digits, i32::from(exponent) - 33)));
        }
        let exponents = (-360..-320).chain(270..312).chain([-6176, 6111]);
        decimals
            .extend(exponents.flat_map(|it| [1, 25, 10u128.pow(DIGITS) - 1].map(|digits| Scientific::new(digits, it))));
        for decimal in decimals {
            assert_eq!(floor(decimal), floor_by_printing(decimal), "{decimal:?}");
        }
    }
}
