//! Integers and decimals as whole numbers of one small unit, in which they add up and compare exactly.
//!
//! Invariant: every number in `FIXED_POINT_RANGE` has at most 34 digits, so no `$inc` that ends there rounds or overflows.

use std::ops::RangeInclusive;

use bson::{Decimal128, RawBson, RawBsonRef};

use super::decimal::Decimal;

const PLACES: u32 = 15;
const ONE: i128 = 10i128.pow(PLACES);

/// It is the range of a 64-bit integer.
pub const FIXED_POINT_RANGE: RangeInclusive<i128> = i64::MIN as i128 * ONE..=i64::MAX as i128 * ONE;

/// Nothing for a double, whose sums depend on their order, or for a decimal that is too large or has too many places.
pub fn to_fixed_point(value: RawBsonRef<'_>) -> Option<i128> {
    let units = match value {
        RawBsonRef::Int32(integer) => i128::from(integer) * ONE,
        RawBsonRef::Int64(integer) => i128::from(integer) * ONE,
        RawBsonRef::Decimal128(decimal) => Decimal::from_le_bytes(decimal.bytes()).to_units(PLACES)?,
        _ => return None,
    };
    FIXED_POINT_RANGE.contains(&units).then_some(units)
}

/// The number in the type of `like`, if that can hold it.
pub fn from_fixed_point(units: i128, like: RawBsonRef<'_>) -> Option<RawBson> {
    let whole = (units % ONE == 0).then_some(units / ONE);
    match like {
        RawBsonRef::Int32(_) => whole?.try_into().ok().map(RawBson::Int32),
        RawBsonRef::Int64(_) => whole?.try_into().ok().map(RawBson::Int64),
        RawBsonRef::Decimal128(_) if FIXED_POINT_RANGE.contains(&units) => {
            Some(RawBson::Decimal128(Decimal128::from_bytes(Decimal::from_units(units, PLACES).to_le_bytes())))
        }
        _ => None,
    }
}

#[test]
fn only_numbers_that_add_up_exactly_have_a_fixed_point() {
    let decimal = |text: &str| RawBsonRef::Decimal128(text.parse().unwrap());
    for (text, units) in [("-12.50", -125 * ONE / 10), ("1E+3", 1000 * ONE), ("1E-15", 1), ("0E+6000", 0)] {
        assert_eq!(to_fixed_point(decimal(text)), Some(units), "{text}");
        let back = from_fixed_point(units, decimal(text)).unwrap();
        assert!(crate::compare(back.as_raw_bson_ref(), decimal(text)).unwrap().is_eq(), "{text}");
    }
    assert_eq!(to_fixed_point(decimal("1.00000000000000000000")), Some(ONE));
    for text in ["1E-16", "1E-6000", "9223372036854775808", "1E+6000", "NaN", "-Infinity"] {
        assert_eq!(to_fixed_point(decimal(text)), None, "{text}");
    }
    assert_eq!(to_fixed_point(RawBsonRef::Double(1.0)), None);
    assert_eq!(from_fixed_point(ONE / 2, RawBsonRef::Int64(0)), None);
    assert_eq!(from_fixed_point(ONE << 31, RawBsonRef::Int32(0)), None);
}
