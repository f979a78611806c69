//! The one binary encoding of internal messages and stored records.

use serde::{Deserialize, Serialize};

/// Raised whenever a message or a stored record changes shape.
pub const FORMAT_VERSION: u32 = 2;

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
