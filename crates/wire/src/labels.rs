//! The one table of the labels that an error gets. Drivers act on labels, not codes, so each is a promise.
//!
//! Invariant: no label says that nothing was written. An application sees calls, where a router sees one copy of one command.
//! A bulk write may have sent others before, and Go's driver forgets a copy whose reply was lost. So `NoWritesPerformed` is never sent.

use std::time::Duration;

use waybill_document::{Code, field, trusted};
use waybill_router::{Advice, Error, is_outage};

use crate::connection::Connection;
use crate::frame::Message;

/// Drivers pause before any retry.
const OVERLOADED: &str = "SystemOverloadedError";
/// With `OVERLOADED`, drivers send any command again, even without a number.
const RETRYABLE: &str = "RetryableError";
const TRANSIENT: &str = "TransientTransactionError";
const RETRYABLE_WRITE: &str = "RetryableWriteError";
const RESUMABLE: &str = "ResumableChangeStreamError";
const UNKNOWN_COMMIT: &str = "UnknownTransactionCommitResult";
/// The `baseBackoffMS` of an overload. Left to themselves, drivers make all their retries within 0.6 s, and this gives them three.
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(500);
/// The codes of a failover or a network fault, to which MongoDB adds a label.
pub(crate) const RETRYABLE_CODES: [i32; 13] = [6, 7, 89, 91, 134, 189, 262, 9001, 10107, 11600, 11602, 13435, 13436];
/// The others after which it lets a change stream resume.
const RESUMABLE_CODES: [i32; 5] = [63, 133, 150, 234, 13388];

/// What a command is for, where that bears on its labels.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Purpose {
    /// A change stream's `aggregate` or `getMore`.
    Stream,
    Commit,
    RetryableWrite,
    /// A `bulkWrite` without a number.
    PlainBulkWrite,
    Other,
}

#[derive(Default)]
pub(crate) struct Labels {
    pub(crate) names: &'static [&'static str],
    /// How long a driver is to pause before it sends the command again.
    pub(crate) backoff: Option<Duration>,
}

impl Purpose {
    /// From the message, since a command may fail before any handler has seen it.
    pub(crate) fn of(connection: &Connection, message: &Message) -> Self {
        let command = trusted(&message.body);
        let first_stage = || command.get_array("pipeline").ok()?.get_document(0).ok();
        let has = |name| field(command, name).is_some();
        match command.iter().flatten().next().map(|(name, _)| name.as_str()) {
            Some("commitTransaction") => Self::Commit,
            Some("getMore") if connection.is_watching.get() => Self::Stream,
            Some("aggregate") if first_stage().is_some_and(|it| field(it, "$changeStream").is_some()) => Self::Stream,
            Some("bulkWrite") if !has("txnNumber") => Self::PlainBulkWrite,
            _ if has("txnNumber") && !has("autocommit") => Self::RetryableWrite,
            _ => Self::Other,
        }
    }
}

impl Labels {
    /// With a `pause`, the driver of a statement first waits without a connection, for a random time, and sends it again.
    /// It then finds that its transaction has been aborted, and so the rerun comes only after the pause.
    pub(crate) fn of(error: &Error, purpose: Purpose, pause: Option<Duration>) -> Self {
        let code = error.cause.code;
        let is_overloaded = code == Code::IngressRequestRateLimitExceeded;
        let may_resume = purpose == Purpose::Stream
            && (is_outage(code) || RETRYABLE_CODES.contains(&code.0) || RESUMABLE_CODES.contains(&code.0));
        let names: &[&str] = match error.advice {
            Advice::None if may_resume => &[RESUMABLE],
            Advice::BackOff if may_resume => &[RESUMABLE, OVERLOADED, RETRYABLE],
            // Without the last two, drivers repeat a commit a thousand times a second.
            Advice::None | Advice::RepeatCommit if purpose == Purpose::Commit && is_overloaded => {
                &[RETRYABLE_WRITE, UNKNOWN_COMMIT, OVERLOADED, RETRYABLE]
            }
            Advice::None if purpose == Purpose::Commit && (is_outage(code) || is_diversion(code)) => {
                &[RETRYABLE_WRITE, UNKNOWN_COMMIT]
            }
            Advice::None if matches!(code, Code::ChangeStreamHistoryLost | Code::ChangeStreamFatalError) => {
                &["NonResumableChangeStreamError"]
            }
            Advice::None if is_overloaded => &[OVERLOADED],
            Advice::None | Advice::HangUp => &[],
            Advice::RerunTransaction if pause.is_some() => {
                return Self { names: &[TRANSIENT, OVERLOADED, RETRYABLE], backoff: pause };
            }
            Advice::RerunTransaction if is_overloaded => &[TRANSIENT, OVERLOADED],
            Advice::RerunTransaction => &[TRANSIENT],
            Advice::RepeatCommit if code == Code::MaxTimeMSExpired => &[UNKNOWN_COMMIT],
            // Drivers differ in which of the two they look for.
            Advice::RepeatCommit => &[RETRYABLE_WRITE, UNKNOWN_COMMIT],
            Advice::RepeatWrite if is_overloaded => &[RETRYABLE_WRITE, OVERLOADED, RETRYABLE],
            Advice::RepeatWrite => &[RETRYABLE_WRITE],
            // Older drivers know only the first.
            Advice::BackOff if purpose == Purpose::RetryableWrite => &[RETRYABLE_WRITE, OVERLOADED, RETRYABLE],
            // PyMongo would report this refusal although its repeat succeeded, and leave out later batches.
            // Node's driver would go on to repeat a copy whose reply was lost.
            Advice::BackOff if purpose == Purpose::PlainBulkWrite => &[OVERLOADED],
            Advice::BackOff => &[OVERLOADED, RETRYABLE],
        };
        Self { names, backoff: (is_overloaded && names.contains(&RETRYABLE)).then_some(OVERLOAD_BACKOFF) }
    }
}

/// `leaving::divert` puts it in the place of an outage's.
fn is_diversion(code: Code) -> bool {
    code == Code::InterruptedDueToReplStateChange
}

#[cfg(test)]
mod tests {
    use super::*;

    fn overload(advice: Advice, purpose: Purpose) -> &'static [&'static str] {
        let cause = waybill_document::Error::new(Code::IngressRequestRateLimitExceeded, "");
        Labels::of(&Error { cause, advice }, purpose, None).names
    }

    #[test]
    fn an_overload_ends_neither_a_stream_nor_a_commit() {
        assert!(overload(Advice::None, Purpose::Commit).contains(&UNKNOWN_COMMIT));
        assert!([Advice::None, Advice::BackOff].iter().all(|&it| overload(it, Purpose::Stream).contains(&RESUMABLE)));
    }
}
