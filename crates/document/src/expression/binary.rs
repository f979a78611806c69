//! Binary data to and from text and numbers. Nothing is the result of a conversion that fails.

use base64::{
    Engine, alphabet,
    engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig},
};
use bson::Uuid;

use super::check_size;
use crate::{
    Result,
    value::{Kind, Value, ValueBuf},
    work,
};

pub(super) const UUID: u8 = 4;
pub(super) const VECTOR: u8 = 9;
/// It repeats its length within its data.
const OLD_BINARY: u8 = 2;

const LENIENT: GeneralPurposeConfig = GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true);
const BASE64: GeneralPurpose = GeneralPurpose::new(&alphabet::STANDARD, LENIENT);
const BASE64_URL: GeneralPurpose = GeneralPurpose::new(
    &alphabet::URL_SAFE,
    LENIENT.with_encode_padding(false).with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    /// A UUID as such, and anything else in base 64. It cannot be read back.
    Auto,
    Base64,
    Base64Url,
    Hex,
    Utf8,
    Uuid,
}

impl Format {
    pub(super) fn parse(name: &str) -> Result<Self> {
        Ok(match name {
            "auto" => Self::Auto,
            "base64" => Self::Base64,
            "base64url" => Self::Base64Url,
            "hex" => Self::Hex,
            "utf8" => Self::Utf8,
            "uuid" => Self::Uuid,
            _ => bail!(4341125, "Invalid 'format' argument for $convert: {name}"),
        })
    }

    pub(super) fn encode(self, binary: Value) -> Result<Option<String>> {
        let Some((subtype, data)) = binary.binary() else { return Ok(None) };
        check_size(data.len())?;
        work::charge(work::ENTRY_WORK + data.len() * if self == Self::Hex { 8 } else { 2 });
        let uuid = data.try_into().ok().filter(|_| subtype == UUID).map(Uuid::from_bytes);
        Ok(match (self, uuid) {
            (Self::Auto, None) | (Self::Base64, _) => Some(BASE64.encode(data)),
            (Self::Auto | Self::Uuid, _) => uuid.map(|uuid| uuid.to_string()),
            (Self::Base64Url, _) => Some(BASE64_URL.encode(data)),
            (Self::Hex, _) => Some(hex::encode_upper(data)),
            (Self::Utf8, _) => str::from_utf8(data).ok().map(str::to_owned),
        })
    }

    pub(super) fn decode(self, text: Value, subtype: u8) -> Option<ValueBuf> {
        let text = text.str().filter(|_| (self == Self::Uuid) == (subtype == UUID))?;
        work::charge(work::ENTRY_WORK + text.len() * if self == Self::Hex { 8 } else { 2 });
        let data = match self {
            Self::Auto => return None,
            Self::Base64 => BASE64.decode(text).ok()?,
            Self::Base64Url => BASE64_URL.decode(text).ok()?,
            Self::Hex => hex::decode(text).ok()?,
            Self::Utf8 => text.into(),
            // Only the form with hyphens has this length.
            Self::Uuid => Uuid::parse_str(text).ok().filter(|_| text.len() == 36)?.bytes().into(),
        };
        Some(with_subtype(subtype, &data))
    }
}

pub(super) fn subtype(given: Value) -> Result<u8> {
    ensure!(given.number().is_some(), 4341108, "$convert's 'subtype' argument must be a number, but is {}", given.kind);
    ensure!(given.small_integer().is_some(), 4341106, "In $convert, numeric 'subtype' argument is not an integer");
    match given.integer().and_then(|subtype| u8::try_from(subtype).ok()) {
        Some(7) => bail!(12910300, "$convert to BinData subtype Column (7) is not allowed"),
        Some(subtype @ (0..=VECTOR | 128..)) => Ok(subtype),
        _ => bail!(4341107, "In $convert, the 'subtype' {given} does not correspond to a BinData type"),
    }
}

/// An integer is read in two's complement, and a double from a single too.
pub(super) fn to_number(binary: Value, kind: Kind, is_big_endian: bool) -> Option<ValueBuf> {
    let mut bytes = binary.binary().map(|(_, data)| data).filter(|data| matches!(data.len(), 1 | 2 | 4 | 8))?.to_vec();
    if !is_big_endian {
        bytes.reverse();
    }
    let integer = bytes[1..].iter().fold(i64::from(bytes[0].cast_signed()), |high, &byte| high << 8 | i64::from(byte));
    Some(match (kind, bytes.len()) {
        (Kind::Int, ..=4) => (integer as i32).into(),
        (Kind::Long, _) => integer.into(),
        (Kind::Double, 4) => f64::from(f32::from_bits(integer as u32)).into(),
        (Kind::Double, 8) => f64::from_bits(integer.cast_unsigned()).into(),
        _ => return None,
    })
}

pub(super) fn of_number(number: Value, subtype: u8, is_big_endian: bool) -> ValueBuf {
    let mut bytes = number.bytes.to_vec();
    if is_big_endian {
        bytes.reverse();
    }
    with_subtype(subtype, &bytes)
}

/// MongoDB leaves the inner length out of the old subtype, and drivers then cannot read the result.
fn with_subtype(subtype: u8, data: &[u8]) -> ValueBuf {
    let length = (data.len() as u32).to_le_bytes();
    let inner = if subtype == OLD_BINARY { &length[..] } else { &[] };
    ValueBuf::new(Kind::Binary, &[&((inner.len() + data.len()) as u32).to_le_bytes(), &[subtype], inner, data])
}
