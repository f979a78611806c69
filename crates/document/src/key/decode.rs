//! Reading keys back: where one value's key ends, and for simple values what it was.
//!
//! Equal values have one key, so a key alone does not tell 1 from 1.0. The caller says which type it expects.

use smallvec::SmallVec;

use super::{HUGE, ZERO, first_bytes};
use crate::value::{Kind, Number, ValueBuf};

/// Each method gives nothing if the bytes are no whole key.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    rest: &'a [u8],
    /// All ones, if the key has been inverted.
    mask: u8,
}

/// A type of each rank.
const RANKS: [Kind; 17] = [
    Kind::Double,
    Kind::String,
    Kind::Date,
    Kind::ObjectId,
    Kind::Null,
    Kind::Bool,
    Kind::Binary,
    Kind::Document,
    Kind::Array,
    Kind::Timestamp,
    Kind::Undefined,
    Kind::Regex,
    Kind::DbPointer,
    Kind::Code,
    Kind::CodeWithScope,
    Kind::MinKey,
    Kind::MaxKey,
];
/// The exponent and the digits of a decimal that is no double.
const DECIMAL_BYTES: usize = 2 + 15;

impl<'a> Reader<'a> {
    pub(crate) fn new(key: &'a [u8], is_inverted: bool) -> Self {
        Self { rest: key, mask: if is_inverted { 0xFF } else { 0 } }
    }

    /// The first value's key, and what follows it.
    pub(crate) fn split(mut self) -> Option<(&'a [u8], &'a [u8])> {
        let whole = self.rest;
        self.skip().map(|()| whole.split_at(whole.len() - self.rest.len()))
    }

    /// A type that the value may have had.
    pub(crate) fn kind(self) -> Option<Kind> {
        let first = self.rest.first()? ^ self.mask;
        RANKS.into_iter().find(|&kind| first_bytes(kind).contains(&first))
    }

    /// The value of this type that has the key. Nothing if there are several, or it holds other values.
    pub(crate) fn value(mut self, kind: Kind) -> Option<ValueBuf> {
        let first = self.byte().filter(|first| first_bytes(kind).contains(first))?;
        let plain = |bytes: &[u8]| SmallVec::<[u8; 64]>::from_iter(bytes.iter().map(|byte| byte ^ self.mask));
        Some(match kind {
            Kind::Int | Kind::Long | Kind::Double => match (self.number(first)??, kind) {
                (Number::Long(whole), Kind::Int) => i32::try_from(whole).ok()?.into(),
                (Number::Long(whole), Kind::Long) => whole.into(),
                // Zero has two signs.
                (number, Kind::Double) if !number.is_zero() => Number::Double(number.to_double()).into(),
                _ => return None,
            },
            Kind::String => {
                let mut text = plain({ self }.text()?);
                text.iter_mut().for_each(|byte| *byte -= 1);
                str::from_utf8(&text).ok()?;
                ValueBuf::new(kind, &[&(text.len() as u32 + 1).to_le_bytes(), &text, &[0]])
            }
            Kind::Date => ValueBuf::date((self.unsigned(8)? ^ (1 << 63)).cast_signed()),
            Kind::Timestamp => ValueBuf::new(kind, &[&self.unsigned(8)?.to_le_bytes()]),
            Kind::ObjectId => ValueBuf::new(kind, &[&plain(self.rest.get(..12)?)]),
            Kind::Bool => (self.byte()? != 0).into(),
            Kind::Binary => {
                let length = { self }.unsigned(4)? as u32;
                ValueBuf::new(kind, &[&length.to_le_bytes(), &plain(self.rest.get(4..5 + length as usize)?)])
            }
            Kind::Null | Kind::Undefined | Kind::MinKey | Kind::MaxKey => ValueBuf::new(kind, &[]),
            _ => return None,
        })
    }

    fn skip(&mut self) -> Option<()> {
        let (kind, first) = (self.kind()?, self.byte()?);
        let bytes = match kind {
            Kind::Double => return self.number(first).map(drop),
            Kind::String | Kind::Code => return self.text().map(drop),
            Kind::Regex => return self.text().and_then(|_| self.text()).map(drop),
            Kind::CodeWithScope => return self.skip().and_then(|()| self.skip()),
            Kind::Document | Kind::Array => {
                while *self.rest.first()? != self.mask {
                    if kind == Kind::Document {
                        self.text()?;
                    }
                    self.skip()?;
                }
                1
            }
            Kind::Binary => self.unsigned(4)? as usize + 1,
            Kind::DbPointer => self.unsigned(4)? as usize + 12,
            Kind::ObjectId => 12,
            Kind::Date | Kind::Timestamp => 8,
            Kind::Bool => 1,
            _ => 0,
        };
        self.take(bytes).map(drop)
    }

    /// Passes it, and gives it if an integer or a double can hold it, and it is not NaN.
    fn number(&mut self, first: u8) -> Option<Option<Number>> {
        if first == Kind::Double.rank() {
            return Some(None);
        }
        let (sign, size) = (if first < ZERO { -1 } else { 1 }, first.abs_diff(ZERO));
        let mut magnitude = Self { mask: if first < ZERO { !self.mask } else { self.mask }, ..*self };
        let head = if size < HUGE { magnitude.unsigned(size.into())? } else { 1 };
        let number = match (head & 1 == 1).then(|| magnitude.unsigned(8)) {
            None => Some(Number::Long(i64::from(sign) * (head >> 1).cast_signed())),
            Some(tail) if tail? & 1 == 0 => Some(Number::Double(f64::from(sign) * f64::from_bits(tail? >> 1))),
            Some(_) => magnitude.take(DECIMAL_BYTES).map(|_| None)?,
        };
        self.rest = magnitude.rest;
        Some(number)
    }

    /// Up to the next zero, which it passes.
    fn text(&mut self) -> Option<&'a [u8]> {
        let text = self.take(self.rest.iter().position(|&byte| byte == self.mask)?);
        self.take(1).and(text)
    }

    fn unsigned(&mut self, bytes: usize) -> Option<u64> {
        Some(self.take(bytes)?.iter().fold(0, |number, byte| number << 8 | u64::from(byte ^ self.mask)))
    }

    fn byte(&mut self) -> Option<u8> {
        Some(self.take(1)?[0] ^ self.mask)
    }

    fn take(&mut self, bytes: usize) -> Option<&'a [u8]> {
        self.rest.split_off(..bytes)
    }
}
