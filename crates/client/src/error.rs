//! Why a command failed, and what the drivers' specifications allow a client to do next.

use bson::{RawBsonRef, RawDocument};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("network error: {0}")]
    Network(#[from] std::io::Error),
    #[error("no router or primary is available")]
    NoServer,
    #[error("timed out")]
    TimedOut,
    #[error("error {}: {}", .0.code, .0.message)]
    Server(ServerError),
}

#[derive(Debug)]
pub struct ServerError {
    code: i32,
    message: String,
    labels: Vec<String>,
    is_write_concern: bool,
}

const LOCK_TIMEOUT: i32 = 24;
const MAX_TIME_EXPIRED: i32 = 50;
const OVERLOADED: i32 = 462;
const IMPOSSIBLE_WRITE_CONCERN: [i32; 2] = [79, 100];
const NOT_PRIMARY: [i32; 8] = [91, 189, 10058, 10107, 11600, 11602, 13435, 13436];
const RETRYABLE_READ: [i32; 13] = [6, 7, 89, 91, 134, 189, 262, 9001, 10107, 11600, 11602, 13435, 13436];

/// Whether a tool that may repeat its command should wait and do so: after a failover, a busy lock or an overload.
pub fn is_passing(code: i32) -> bool {
    RETRYABLE_READ.contains(&code) || NOT_PRIMARY.contains(&code) || [LOCK_TIMEOUT, OVERLOADED].contains(&code)
}

impl From<bson::error::Error> for Error {
    fn from(error: bson::error::Error) -> Self {
        Self::Network(std::io::Error::other(format!("malformed reply: {error}")))
    }
}

impl Error {
    pub const COMMAND_NOT_FOUND: i32 = 59;
    pub const DUPLICATE_KEY: i32 = 11000;

    /// The error in a reply that has `ok: 0`, `writeErrors` or `writeConcernError`.
    pub(crate) fn from_reply(reply: &RawDocument) -> Self {
        let write_error = reply.get_array("writeErrors").ok().and_then(|errors| errors.get_document(0).ok());
        let concern_error = reply.get_document("writeConcernError").ok();
        let detail = if reply.get_i32("code").is_ok() { reply } else { write_error.or(concern_error).unwrap_or(reply) };
        let labels = reply.get_array("errorLabels").into_iter().flatten().flatten();
        Self::Server(ServerError {
            code: detail.get_i32("code").unwrap_or(0),
            message: detail.get_str("errmsg").unwrap_or("no message").to_owned(),
            labels: labels.filter_map(RawBsonRef::as_str).map(str::to_owned).collect(),
            is_write_concern: concern_error.is_some(),
        })
    }

    pub fn code(&self) -> Option<i32> {
        match self {
            Self::Server(error) => Some(error.code),
            _ => None,
        }
    }

    /// A few words that errors with one cause share, for counting them.
    pub fn cause(&self) -> String {
        match self {
            Self::Network(_) => "network error".to_owned(),
            Self::Server(error) => format!("error {}", error.code),
            Self::NoServer | Self::TimedOut => self.to_string(),
        }
    }

    fn has_label(&self, label: &str) -> bool {
        matches!(self, Self::Server(error) if error.labels.iter().any(|other| other == label))
    }

    fn has_code_in(&self, codes: &[i32]) -> bool {
        self.code().is_some_and(|code| codes.contains(&code))
    }

    pub(crate) fn disqualifies_server(&self) -> bool {
        matches!(self, Self::Network(_)) || self.has_code_in(&NOT_PRIMARY)
    }

    pub(crate) fn allows_read_retry(&self) -> bool {
        matches!(self, Self::Network(_)) || self.has_code_in(&RETRYABLE_READ)
    }

    pub(crate) fn allows_write_retry(&self) -> bool {
        matches!(self, Self::Network(_)) || self.has_label("RetryableWriteError")
    }

    /// The server shed the command without running any of it.
    pub(crate) fn asks_for_backoff(&self) -> bool {
        self.has_label("SystemOverloadedError") && self.has_label("RetryableError")
    }

    /// The server says that the transaction can never commit, and is worth running again.
    pub(crate) fn is_labelled_transient(&self) -> bool {
        self.has_label("TransientTransactionError")
    }

    /// As the answer to a statement, before any commit is sent.
    pub(crate) fn allows_transaction_retry(&self) -> bool {
        matches!(self, Self::Network(_) | Self::NoServer) || self.is_labelled_transient()
    }

    /// As the answer to a commit: its result is unknown, and asking again may tell.
    pub(crate) fn allows_commit_retry(&self) -> bool {
        let Self::Server(error) = self else { return !matches!(self, Self::TimedOut) };
        let concern_unmet = error.is_write_concern && !IMPOSSIBLE_WRITE_CONCERN.contains(&error.code);
        let unknown = concern_unmet || self.allows_write_retry() || self.has_label("UnknownTransactionCommitResult");
        unknown && error.code != MAX_TIME_EXPIRED
    }
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    #[test]
    fn only_an_unknown_result_repeats_a_commit() {
        let cases = [
            (rawdoc! {"ok": 0, "code": 251, "errorLabels": ["TransientTransactionError"]}, false),
            (rawdoc! {"ok": 0, "code": 8}, false),
            (rawdoc! {"ok": 0, "code": 6, "errorLabels": ["UnknownTransactionCommitResult"]}, true),
            (rawdoc! {"ok": 0, "code": 50, "errorLabels": ["UnknownTransactionCommitResult"]}, false),
            (rawdoc! {"ok": 0, "code": 189, "errorLabels": ["RetryableWriteError"]}, true),
            (rawdoc! {"ok": 1, "writeConcernError": {"code": 64}}, true),
            (rawdoc! {"ok": 1, "writeConcernError": {"code": 100}}, false),
        ];
        for (reply, repeats) in cases {
            assert_eq!(Error::from_reply(&reply).allows_commit_retry(), repeats, "{reply:?}");
        }
    }
}
