//! The ways in which a request can stop short of a reply.

use waybill_document::{Code, Error};
use waybill_protocol::{DecodeError, Failure};
use waybill_storage::StoreError;

use crate::base::wait::Wait;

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

impl Halt {
    /// For work that can stop at any read. A row that it cannot decode would stop every primary in turn, so it fails
    /// that work alone.
    pub(crate) fn contained(self) -> Self {
        match self {
            Halt::Store(StoreError::Undecodable(what)) => undecodable_row(&what).into(),
            halt => halt,
        }
    }
}

pub(crate) fn undecodable_row(what: &str) -> Error {
    tracing::error!("a stored row cannot be decoded, so the work that met it has failed: {what}");
    Error::new(Code::Undecodable, "this met a stored row that cannot be decoded, which is a bug; please report it")
}

/// A row that we wrote and cannot read back. It has passed its checksum, so the disk is not to blame.
pub(crate) fn damaged(what: impl std::fmt::Display) -> StoreError {
    StoreError::Undecodable(what.to_string())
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

pub(crate) fn conflict() -> Halt {
    fail(Code::WriteConflict, "Write conflict: a document was changed after this transaction's snapshot")
}
