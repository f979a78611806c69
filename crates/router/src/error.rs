//! Why a command failed, and what its client may safely do next.

use std::fmt;

use waybill_document::Code;

pub(crate) use waybill_document::Error as Cause;

pub(crate) const RECEIPT_MAY_BE_LOST: &str = "the write may or may not have been applied: it was first sent before a group was lost, which may have had its receipt";

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The core uses none of the codes that make a driver give up on the router: a group that has no primary is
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
    /// This copy of the command has changed nothing, so a driver may send it again: `SystemOverloadedError` and `RetryableError`.
    BackOff,
    /// The statement has not run, but its transaction may be open on another router, and nobody could be told to stop it.
    /// Any error would say that it has aborted. So close the connection: a driver then runs it again under a new number.
    HangUp,
}

impl From<Cause> for Error {
    fn from(cause: Cause) -> Self {
        Self { cause, advice: Advice::None }
    }
}

/// For a command that is made of others, and gives its own advice.
impl From<Error> for Cause {
    fn from(error: Error) -> Self {
        error.cause
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cause.fmt(f)
    }
}

impl std::error::Error for Error {}

/// Why work that was planned by a route stopped.
pub(crate) enum Fault {
    /// The collection was dropped, or its ranges changed groups. The cache has the new route: plan again.
    Moved,
    Failed(Cause),
}

impl From<Cause> for Fault {
    fn from(cause: Cause) -> Self {
        Fault::Failed(cause)
    }
}

impl Fault {
    /// Turns `Moved` into `None`.
    pub(crate) fn unless_moved<T>(result: Result<T, Fault>) -> Result<Option<T>, Cause> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(Fault::Moved) => Ok(None),
            Err(Fault::Failed(cause)) => Err(cause),
        }
    }
}

/// A group could not be made to answer, or a change was cut short, so the request may or may not have taken effect.
pub fn is_outage(code: Code) -> bool {
    matches!(
        code,
        Code::HostUnreachable | Code::ShutdownInProgress | Code::IngressRequestRateLimitExceeded | Code::PermitRevoked
    )
}

/// A write or a change that fails so may have been made all the same, or may yet be.
pub fn may_have_run(code: Code) -> bool {
    is_outage(code) || matches!(code, Code::RequestStoppedPrimary | Code::Undecodable | Code::OutcomeUnknown)
}

/// The failure came of timing, not of what was asked.
pub(crate) fn is_transient(code: Code) -> bool {
    is_outage(code)
        || matches!(
            code,
            Code::WriteConflict
                | Code::LockTimeout
                | Code::NoSuchTransaction
                | Code::SnapshotTooOld
                | Code::SnapshotUnavailable
        )
}

/// No driver retries it. It cannot say that nothing was done: this may be a retry that its driver has changed, or a part of it may have run.
pub(crate) fn number_reused() -> Cause {
    let message =
        "the write may or may not have been applied: its driver has sent other statements under the same txnNumber";
    Cause::new(Code::OutcomeUnknown, message)
}

pub(crate) fn unexpected_reply() -> Cause {
    Cause::new(Code::InternalError, "a group's reply does not fit the request")
}

/// A transient cause must be one after which no router can prepare the transaction.
pub(crate) fn in_transaction(cause: Cause) -> Error {
    let advice = if is_transient(cause.code) { Advice::RerunTransaction } else { Advice::None };
    Error { cause, advice }
}
