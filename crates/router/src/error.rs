//! Why a command failed, and what its client may safely do next.

use std::fmt;

use waybill_document::Error as Cause;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The code is never one of those that make a driver give up on the router: a group that has no primary is
    /// reported as `HostUnreachable`.
    pub cause: Cause,
    pub advice: Advice,
}

/// Each of these is a promise, which becomes the reply's error labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// No label.
    None,
    /// The transaction can never commit, and running it again may succeed: `TransientTransactionError`.
    RerunTransaction,
    /// The transaction may or may not have committed: `UnknownTransactionCommitResult`, with `RetryableWriteError`
    /// unless the code is `MaxTimeMSExpired`.
    RepeatCommit,
    /// The write may or may not have been applied, and a repeat will apply it once: `RetryableWriteError`.
    RepeatWrite,
    /// Nothing was changed in any group: `SystemOverloadedError` and `RetryableError`.
    BackOff,
}

impl From<Cause> for Error {
    fn from(cause: Cause) -> Self {
        Self { cause, advice: Advice::None }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cause.fmt(f)
    }
}

impl std::error::Error for Error {}
