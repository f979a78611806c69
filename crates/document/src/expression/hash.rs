//! `$toHashedIndexKey`. It gives MongoDB's hash, which applications store and divide work by. Hashed keys here use another.

use md5::{Digest, Md5};

use super::{Call, Form::Custom, Operator};
use crate::{
    Result,
    value::{Kind, Number, Value, ValueBuf},
    work,
};

pub(super) const OPERATORS: &[Operator] =
    &[Operator::new("$toHashedIndexKey", Custom(|parser, operand| parser.each([operand])), hash)];

fn hash(call: &Call) -> Result<ValueBuf> {
    const SEED: i32 = 0;
    let mut hasher = Md5::new_with_prefix(SEED.to_le_bytes());
    add(&mut hasher, None, call.get(0)?.view().or_null());
    Ok(i64::from_le_bytes(*hasher.finalize().first_chunk().expect("a digest has 16 bytes")).into())
}

fn add(hasher: &mut Md5, name: Option<&[u8]>, value: Value) {
    let own_bytes = if value.is_container() { 0 } else { value.bytes.len() };
    work::charge(work::STEP_WORK + 3 * (name.map_or(0, <[u8]>::len) + own_bytes));
    hasher.update(type_number(value.kind).to_le_bytes());
    if let Some(name) = name {
        hasher.update(name);
        hasher.update([0]);
    }
    match value.number() {
        // Its conversion of this one double overflows.
        Some(Number::Double(double)) if double == 2_f64.powi(63) => hasher.update(i64::MIN.to_le_bytes()),
        Some(number @ Number::Decimal(decimal)) if number.truncated().is_some() => {
            hasher.update(Number::Decimal(decimal.quantize(0, dec::Rounding::HalfEven)).saturated().to_le_bytes());
        }
        Some(number) => hasher.update(number.saturated().to_le_bytes()),
        None if value.is_container() => add_fields(hasher, value),
        None if value.kind == Kind::CodeWithScope => {
            let (code, scope) = value.code_and_scope();
            hasher.update(code.text());
            hasher.update([0]);
            add_fields(hasher, scope);
        }
        None => hasher.update(value.bytes),
    }
}

fn add_fields(hasher: &mut Md5, container: Value) {
    container.elements().for_each(|element| add(hasher, Some(element.name), element.value));
    hasher.update(type_number(Kind::Missing).to_le_bytes());
}

/// MongoDB's number for a type's place in the order of values.
fn type_number(kind: Kind) -> i32 {
    match kind {
        Kind::MinKey => -1,
        Kind::Missing | Kind::Undefined => 0,
        Kind::Null => 5,
        Kind::Int | Kind::Long | Kind::Double | Kind::Decimal => 10,
        Kind::String | Kind::Symbol => 15,
        Kind::Document => 20,
        Kind::Array => 25,
        Kind::Binary => 30,
        Kind::ObjectId => 35,
        Kind::Bool => 40,
        Kind::Date => 45,
        Kind::Timestamp => 47,
        Kind::Regex => 50,
        Kind::DbPointer => 55,
        Kind::Code => 60,
        Kind::CodeWithScope => 65,
        Kind::MaxKey => 127,
    }
}
