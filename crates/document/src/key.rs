//! Values as byte strings that sort as the values do.
//!
//! Invariants: `memcmp` on two encodings agrees with `compare`, so equal values such as 1 and 1.0 encode alike; no
//! encoding is a prefix of another, so keys can be joined, and inverted to sort backwards; and the first byte is never
//! 0x00 or 0xFF. Keys are stored and hashes place documents, so neither may ever change.

mod decode;

use bson::RawBsonRef;

pub(crate) use self::decode::Reader;
use crate::{
    Collation, Result,
    value::{Kind, Number, Scientific, Value, ValueBuf},
    work,
};

/// Appends the value's key to `out`.
pub fn encode(value: RawBsonRef, out: &mut Vec<u8>) -> Result<()> {
    work::bounded(|| {
        append(ValueBuf::from(value).view(), out);
        Ok(())
    })
}

/// The hash that a hashed index or shard key uses. Equal values hash alike.
pub fn hash(value: RawBsonRef) -> Result<i64> {
    work::bounded(|| Ok(hash_encoded(&of(ValueBuf::from(value).view()))))
}

/// As `hash`, for a value that holds no others.
pub fn hash_scalar(value: RawBsonRef) -> i64 {
    hash(value).expect("one number or string is well within a budget")
}

pub(crate) fn hash_encoded(key: &[u8]) -> i64 {
    xxhash_rust::xxh3::xxh3_64(key).cast_signed()
}

/// For a long list of simple values, which sorts several times faster by keys: the place of the first of each, in their order.
pub(crate) fn distinct_order(values: &[ValueBuf]) -> Option<Vec<usize>> {
    const LENGTH_MIN: usize = 1024;
    let is_simple = |value: Value| {
        !value.is_container()
            && value.kind != Kind::Decimal
            && value.bytes.len() <= 64
            && (Collation::current().is_simple() || !value.is_collatable())
    };
    if values.len() < LENGTH_MIN
        || !values.iter().all(|value| is_simple(value.view()))
        || work::for_free(|| values.is_sorted_by(|a, b| a.view().compare(b.view()).is_le()))
    {
        return None;
    }
    let (mut keys, mut order) = (Vec::new(), Vec::with_capacity(values.len()));
    for (place, value) in values.iter().enumerate() {
        let (start, mut head) = (keys.len(), [0; 8]);
        append(value.view(), &mut keys);
        head.iter_mut().zip(&keys[start..]).for_each(|(head, byte)| *head = *byte);
        order.push((u64::from_be_bytes(head), start..keys.len(), place));
    }
    order.sort_by(|a, b| {
        work::charge(16);
        a.0.cmp(&b.0).then_with(|| keys[a.1.clone()].cmp(&keys[b.1.clone()]))
    });
    order.dedup_by(|a, b| a.0 == b.0 && keys[a.1.clone()] == keys[b.1.clone()]);
    Some(order.into_iter().map(|(.., place)| place).collect())
}

pub(crate) fn of(value: Value) -> Vec<u8> {
    work::charge(work::ENTRY_WORK);
    let mut key = Vec::with_capacity(value.bytes.len() + 8);
    append(value, &mut key);
    key
}

pub(crate) fn append(value: Value, out: &mut Vec<u8>) {
    work::insist_on_budget();
    work::charge(8 + if value.is_container() { 0 } else { value.bytes.len() / 2 });
    if let Some(number) = value.number() {
        return append_number(number, out);
    }
    out.push(value.kind.rank());
    match value.kind {
        Kind::String | Kind::Symbol if !Collation::current().is_simple() => {
            crate::collation::append_key(value.text(), out)
        }
        Kind::String | Kind::Symbol | Kind::Code => append_text(value.text(), out),
        Kind::Document | Kind::Array => {
            for element in value.present_elements() {
                if value.is_document() {
                    out.push(element.value.kind.rank());
                    append_text(element.name, out);
                }
                append(element.value, out);
            }
            out.push(0);
        }
        Kind::Date => out.extend((u64::from_le_bytes(value.leading()) ^ (1 << 63)).to_be_bytes()),
        Kind::Timestamp => out.extend(value.bytes.iter().rev()),
        Kind::Binary | Kind::DbPointer => {
            let (length, rest) = value.bytes.split_at(4);
            out.extend(length.iter().rev());
            out.extend_from_slice(rest);
        }
        Kind::CodeWithScope => {
            let (code, scope) = value.code_and_scope();
            append(code, out);
            append(scope, out);
        }
        _ => out.extend_from_slice(value.bytes),
    }
}

/// UTF-8 never uses 0xFF, so adding one to each byte frees zero to be the terminator with no escapes.
fn append_text(text: &[u8], out: &mut Vec<u8>) {
    out.extend(text.iter().map(|byte| byte + 1));
    out.push(0);
}

/// What the key of every string that starts with `prefix` starts with.
pub(crate) fn string_prefix(prefix: &str) -> Vec<u8> {
    let mut key = vec![Kind::String.rank()];
    append_text(prefix.as_bytes(), &mut key);
    key.pop();
    key
}

/// The same, for a first byte.
pub(crate) fn string_start(first: u8) -> [u8; 2] {
    [Kind::String.rank(), first + 1]
}

pub(crate) fn invert(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

/// A number's first byte is this, plus or minus the size of its magnitude: so many bytes, or `HUGE`.
const ZERO: u8 = 0x30;
const HUGE: u8 = 9;
/// The first byte of every key of that type, and of no other, is in this range.
pub(crate) fn first_bytes(kind: Kind) -> std::ops::Range<u8> {
    kind.rank()..if kind.rank() == Kind::Int.rank() { ZERO + HUGE + 1 } else { kind.rank() + 1 }
}

/// A magnitude below 2^63 is written as twice its whole part, plus one if it has a fraction. An integer ends there.
/// Any other number goes on with the double at or just below it, and a decimal that is no double with its digits.
fn append_number(number: Number, out: &mut Vec<u8>) {
    if number.is_nan() {
        return out.push(Kind::Double.rank());
    }
    let whole = match number {
        Number::Int(int) => Some((int.unsigned_abs().into(), false)),
        Number::Long(long) => Some((long.unsigned_abs(), false)),
        Number::Double(double) => Some((double.abs() as u64, double.fract() != 0.0)),
        Number::Decimal(decimal) => decimal.whole(),
    };
    let head = whole.and_then(|(whole, fraction)| Some(whole.checked_mul(2)? | u64::from(fraction)));
    let size = head.map_or(HUGE, |head| 8 - head.leading_zeros() as u8 / 8);
    let negative = number.is_negative();
    out.push(if negative { ZERO - size } else { ZERO + size });
    let start = out.len();
    if let Some(head) = head {
        out.extend_from_slice(&head.to_be_bytes()[8 - usize::from(size)..]);
    }
    if head.is_none_or(|head| head & 1 == 1) {
        match number {
            Number::Decimal(decimal) => append_decimal(decimal.magnitude(), out),
            other => append_double(other.to_double().abs(), true, out),
        }
    }
    if negative {
        invert(&mut out[start..]);
    }
}

/// The sign bit is spare, so the bits move up to leave the last for "and a little more".
fn append_double(magnitude: f64, exact: bool, out: &mut Vec<u8>) {
    out.extend((magnitude.to_bits() << 1 | u64::from(!exact)).to_be_bytes());
}

fn append_decimal(magnitude: Scientific, out: &mut Vec<u8>) {
    let (double, exact) = magnitude.floor_double();
    append_double(double, exact, out);
    if !exact {
        out.extend((magnitude.exponent.cast_unsigned() ^ (1 << 15)).to_be_bytes());
        out.extend_from_slice(&magnitude.digits.to_be_bytes()[1..]);
    }
}
