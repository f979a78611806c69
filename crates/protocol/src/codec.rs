//! The one binary encoding of internal messages and stored records.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use waybill_document::{Code, Error};

/// Raised for each release in which a message or a stored record changes shape. Links, the log and the store all carry it:
/// entries and whole stores pass over links, so the three cannot change apart. `waybill-formats` has the test that notices
/// a change, and the program that raises this.
pub const FORMAT_VERSION: u32 = 33;

/// The formats whose logs and stores open in place. Whatever they stored decodes unchanged, so a stored type never changes
/// shape: a new shape takes a new prefix or a new last variant.
pub const STORED_FORMATS: RangeInclusive<u32> = 29..=crate::NEWEST_FORMAT;

/// What to tell an operator about a file that another version wrote.
pub fn unknown_format(
    what: impl std::fmt::Display,
    found: impl std::fmt::Display,
    known: RangeInclusive<u32>,
) -> String {
    let known = match known.into_inner() {
        (oldest, newest) if oldest == newest => format!("version {newest}"),
        (oldest, newest) => format!("versions {oldest} to {newest}"),
    };
    format!(
        "{what} has format version {found}, and this build of Waybill knows only {known}; \
         nothing was changed, so run the build that wrote it"
    )
}

#[derive(Debug, thiserror::Error)]
#[error("malformed message or record: {0}")]
pub struct DecodeError(#[from] postcard::Error);

/// For a request or a reply. Whatever can grow is paged at a few megabytes, and the largest single item is a statement
/// or a result that holds several whole documents.
pub const MESSAGE_BYTES_MAX: usize = 96 << 20;
/// From this size on, a message gives way to smaller ones on a busy link.
pub const LARGE_MESSAGE_BYTES: usize = 64 << 10;

/// The `encoded_size` of every request and reply passes this before it is sent. One that fails would hold up its link and its receiver's
/// thread, and would do so again each time that it was resent.
pub fn check_size(bytes: usize) -> Result<(), Error> {
    if bytes <= MESSAGE_BYTES_MAX {
        return Ok(());
    }
    let (mib, mib_max) = (bytes >> 20, MESSAGE_BYTES_MAX >> 20);
    let message = format!("this needs a message of {mib} MiB between a router and a group, and the most is {mib_max}");
    Err(Error::new(Code::ExceededMemoryLimit, message))
}

pub fn encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(usize::MAX)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(bytes)).expect("our types always serialize");
}

/// Most of a message is written a byte at a time, and `encode_to` would call `memcpy` for each.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// `memory` must take all that it is given. Each field of bytes comes to it in one write.
pub fn encode_to(value: &impl Serialize, memory: &mut impl std::io::Write) {
    postcard::to_io(value, memory).expect("our types always serialize, and writing to memory cannot fail");
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}
