//! The one binary encoding of internal messages and stored records.

use serde::{Deserialize, Serialize};

/// Raised whenever a message or a stored record changes shape. Links, the log and the store all carry it: entries and
/// whole stores pass over links, so the three cannot change apart.
pub const FORMAT_VERSION: u32 = 2;

/// What to tell an operator about a file that another version wrote.
pub fn unknown_format(what: impl std::fmt::Display, found: impl std::fmt::Display, known: u32) -> String {
    format!(
        "{what} has format version {found}, and this build of Waybill knows only version {known}; \
         nothing was changed, so run the build that wrote it"
    )
}

#[derive(Debug, thiserror::Error)]
#[error("malformed message or record: {0}")]
pub struct DecodeError(#[from] postcard::Error);

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("our types always serialize, and writing to memory cannot fail");
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}
