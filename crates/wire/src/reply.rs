//! The parts that many replies share: errors, cursors, and the cluster's time.

use std::time::Duration;

use bson::oid::ObjectId;
use bson::{RawDocument, rawdoc};
use waybill_document::Error;
use waybill_protocol::Timestamp;
use waybill_router::{Batch, Signature, Worker};

use crate::writer::Writer;

/// Replaces whatever has been written with an `ok: 0` reply.
pub(crate) fn failure(reply: &mut Writer, cause: &Error, labels: &[&str], backoff: Option<Duration>) {
    reply.clear();
    reply.double("ok", 0.0);
    error(reply, cause);
    error_labels(reply, labels);
    if let Some(backoff) = backoff {
        reply.long("baseBackoffMS", backoff.as_millis() as i64);
    }
}

/// It never changes while the router runs. So in an error it tells a driver that there is no news, and no cause to clear its pool.
pub(crate) fn topology_version(reply: &mut Writer, worker: &Worker) {
    reply.fields(&rawdoc! { "topologyVersion": { "processId": process_id(worker), "counter": 0_i64 } });
}

pub(crate) fn process_id(worker: &Worker) -> ObjectId {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&worker.router().id().0.to_be_bytes());
    ObjectId::from_bytes(bytes)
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
