//! The ways in which a request can stop short of a reply.

use waybill_document::{Code, Error};
use waybill_protocol::{DecodeError, Failure};
use waybill_storage::StoreError;

use crate::waiting::Wait;

pub(crate) type Result<T, E = Halt> = std::result::Result<T, E>;

#[derive(Debug)]
pub(crate) enum Halt {
    /// Park the request, and run it again later.
    Wait(Wait),
    /// Tell the router.
    Fail(Failure),
    /// Stop the node.
    Store(StoreError),
}

pub(crate) fn fail(code: Code, message: impl Into<String>) -> Halt {
    Error::new(code, message).into()
}

/// A row that we wrote and cannot read back.
pub(crate) fn damaged(what: impl std::fmt::Display) -> StoreError {
    StoreError::Damaged(what.to_string())
}

pub(crate) fn decode_row<'a, T: serde::Deserialize<'a>>(value: &'a [u8]) -> Result<T, StoreError> {
    waybill_protocol::decode(value).map_err(|error: DecodeError| damaged(error))
}

impl From<Wait> for Halt {
    fn from(wait: Wait) -> Self {
        Halt::Wait(wait)
    }
}

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Self {
        Halt::Fail(failure)
    }
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Halt::Fail(Failure::Error(error))
    }
}

impl From<StoreError> for Halt {
    fn from(error: StoreError) -> Self {
        Halt::Store(error)
    }
}

pub(crate) fn disk_full() -> Halt {
    fail(Code::OutOfDiskSpace, "This group's disks are nearly full; it takes no writes until space is freed")
}
