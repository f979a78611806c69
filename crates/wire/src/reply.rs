//! The parts that many replies share: errors and their labels, cursors, and the cluster's time.

use std::time::Duration;

use bson::RawDocument;
use waybill_document::{Code, Error};
use waybill_protocol::Timestamp;
use waybill_router::{Advice, Batch, Signature, is_outage};

use crate::writer::Writer;

/// Drivers pause before any retry.
const OVERLOADED: &str = "SystemOverloadedError";
const RETRYABLE: &str = "RetryableError";
/// It speaks of this copy of the command. A driver that has had another error for an earlier copy reports that one.
const NO_WRITES: &str = "NoWritesPerformed";
/// The `baseBackoffMS` of an overload. Left to themselves, drivers make all their retries within 0.6 s, and this gives them three.
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(500);
pub(crate) const TRANSIENT: &str = "TransientTransactionError";
pub(crate) const RETRYABLE_WRITE: &str = "RetryableWriteError";
const RESUMABLE: &str = "ResumableChangeStreamError";
const UNKNOWN_COMMIT: &str = "UnknownTransactionCommitResult";
/// The codes of a failover or a network fault, to which MongoDB adds a label.
pub(crate) const RETRYABLE_CODES: [i32; 13] = [6, 7, 89, 91, 134, 189, 262, 9001, 10107, 11600, 11602, 13435, 13436];
/// The others after which it lets a change stream resume.
const RESUMABLE_CODES: [i32; 5] = [63, 133, 150, 234, 13388];

/// What a command is for, where that bears on its labels.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// A change stream's `aggregate` or `getMore`.
    Stream,
    Commit,
    RetryableWrite,
    Other,
}

/// Drivers act on labels, not codes, so each is a promise. Most of them only the router's core can make.
pub(crate) fn labels(error: &waybill_router::Error, purpose: Purpose) -> &'static [&'static str] {
    let code = error.cause.code;
    let is_overloaded = code == Code::IngressRequestRateLimitExceeded;
    let may_resume = purpose == Purpose::Stream
        && (is_outage(code) || RETRYABLE_CODES.contains(&code.0) || RESUMABLE_CODES.contains(&code.0));
    match error.advice {
        Advice::None if may_resume => &[RESUMABLE],
        Advice::BackOff if may_resume => &[RESUMABLE, OVERLOADED, RETRYABLE],
        // Without the last two, drivers repeat a commit a thousand times a second.
        Advice::None | Advice::RepeatCommit if purpose == Purpose::Commit && is_overloaded => {
            &[RETRYABLE_WRITE, UNKNOWN_COMMIT, OVERLOADED, RETRYABLE]
        }
        Advice::None if purpose == Purpose::Commit && is_outage(code) => &[RETRYABLE_WRITE, UNKNOWN_COMMIT],
        Advice::None if matches!(error.cause.code, Code::ChangeStreamHistoryLost | Code::ChangeStreamFatalError) => {
            &["NonResumableChangeStreamError"]
        }
        Advice::None if is_overloaded => &[OVERLOADED],
        Advice::RerunTransaction if is_overloaded => &[TRANSIENT, OVERLOADED],
        Advice::RepeatWrite if is_overloaded => &[RETRYABLE_WRITE, OVERLOADED, RETRYABLE],
        Advice::None | Advice::HangUp => &[],
        Advice::RerunTransaction => &[TRANSIENT],
        Advice::RepeatCommit if error.cause.code == Code::MaxTimeMSExpired => &[UNKNOWN_COMMIT],
        // Drivers differ in which of the two they look for.
        Advice::RepeatCommit => &[RETRYABLE_WRITE, UNKNOWN_COMMIT],
        Advice::RepeatWrite => &[RETRYABLE_WRITE],
        // Older drivers know only the first.
        Advice::BackOff if purpose == Purpose::RetryableWrite => &[RETRYABLE_WRITE, OVERLOADED, RETRYABLE, NO_WRITES],
        Advice::BackOff => &[OVERLOADED, RETRYABLE, NO_WRITES],
    }
}

/// Replaces whatever has been written with an `ok: 0` reply.
pub(crate) fn failure(reply: &mut Writer, cause: &Error, labels: &[&str]) {
    reply.clear();
    reply.double("ok", 0.0);
    error(reply, cause);
    error_labels(reply, labels);
}

/// As `failure`, and tells a driver that will repeat an overloaded command how long to pause.
pub(crate) fn paced_failure(reply: &mut Writer, cause: &Error, labels: &[&str]) {
    failure(reply, cause, labels);
    if cause.code == Code::IngressRequestRateLimitExceeded && labels.contains(&RETRYABLE) {
        reply.long("baseBackoffMS", OVERLOAD_BACKOFF.as_millis() as i64);
    }
}

/// As `failure`, but a driver first pauses without a connection, for a random time, and sends the command again.
/// A statement then finds that its transaction has been aborted, and so the rerun comes only after the pause.
pub(crate) fn failure_with_backoff(reply: &mut Writer, cause: &Error, labels: &[&str], backoff: Duration) {
    let others = labels.iter().copied().filter(|label| ![OVERLOADED, RETRYABLE].contains(label));
    failure(reply, cause, &others.chain([OVERLOADED, RETRYABLE]).collect::<Vec<_>>());
    reply.long("baseBackoffMS", backoff.as_millis() as i64);
}

pub(crate) fn error_labels(reply: &mut Writer, labels: &[&str]) {
    if !labels.is_empty() {
        reply.array("errorLabels", labels.iter().copied(), Writer::string);
    }
}

pub(crate) fn error(reply: &mut Writer, error: &Error) {
    reply.string("codeName", &error.code.name());
    write_error(reply, error);
}

/// An entry of `writeErrors`, which has no `codeName`.
pub(crate) fn write_error(reply: &mut Writer, error: &Error) {
    reply.int("code", error.code.0);
    reply.string("errmsg", &error.message);
    if let Some(Ok(details)) = error.details.as_ref().map(RawDocument::from_bytes) {
        reply.fields(details);
    }
}

pub(crate) fn first_batch(reply: &mut Writer, namespace: &str, batch: &Batch, read_at: Option<Timestamp>) {
    cursor(reply, "firstBatch", namespace, batch, read_at);
}

pub(crate) fn next_batch(reply: &mut Writer, namespace: &str, batch: &Batch) {
    cursor(reply, "nextBatch", namespace, batch, None);
}

fn cursor(reply: &mut Writer, field: &'static str, namespace: &str, batch: &Batch, read_at: Option<Timestamp>) {
    const ELEMENT_HEADER_BYTES: usize = 8;
    reply.reserve(batch.documents.iter().map(|document| ELEMENT_HEADER_BYTES + document.len()).sum());
    reply.object("cursor", |cursor| {
        cursor.array(field, batch.documents.iter().map(|document| &document[..]), Writer::document);
        if let Some(token) = &batch.resume_token {
            cursor.document("postBatchResumeToken", token);
        }
        cursor.long("id", batch.cursor.map_or(0, |id| id.0)).string("ns", namespace);
        if let Some(time) = read_at {
            cursor.timestamp("atClusterTime", time);
        }
    });
}

/// Ends every reply, errors too. Drivers echo the time with its signature, by which any router knows that it is ours.
pub(crate) fn times(reply: &mut Writer, time: Timestamp, hash: &Signature) {
    reply.object("$clusterTime", |gossip| {
        gossip.timestamp("clusterTime", time).object("signature", |signature| {
            signature.binary("hash", hash).long("keyId", 1);
        });
    });
    reply.timestamp("operationTime", time);
}

#[test]
fn an_overload_ends_neither_a_stream_nor_a_commit() {
    let error = |advice| waybill_router::Error { cause: Error::new(Code::IngressRequestRateLimitExceeded, ""), advice };
    assert!(labels(&error(Advice::None), Purpose::Commit).contains(&UNKNOWN_COMMIT));
    assert!(
        [Advice::None, Advice::BackOff].into_iter().all(|it| labels(&error(it), Purpose::Stream).contains(&RESUMABLE))
    );
}
