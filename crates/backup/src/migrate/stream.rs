//! The source's change stream, reduced to what has been touched.

use anyhow::{Context, Result};
use bson::{RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};

use crate::client::{ADMIN, Client, Cursor, HISTORY_LOST, code_of, time_of_token};

const WAIT_MS: i32 = 250;
const EVENTS_MAX: i32 = 20_000;

pub(super) struct Stream {
    cursor: Cursor,
    token: RawDocumentBuf,
}

pub(super) enum Touched {
    /// A namespace and an `{_id}`.
    Document(String, RawDocumentBuf),
    /// It may be another collection now, or the same one back from another name.
    Name(String),
}

impl Stream {
    pub(super) fn open(source: &mut Client, token: Option<&RawDocument>) -> Result<Self> {
        let mut options = rawdoc! {"allChangesForCluster": true};
        token.into_iter().for_each(|token| options.append(cstr!("startAfter"), token));
        let kept = rawdoc! {"ns": 1, "to": 1, "documentKey._id": 1};
        let command = rawdoc! {
            "aggregate": 1, "pipeline": [{"$changeStream": options}, {"$project": kept}], "cursor": {"batchSize": 0},
        };
        let cursor = source.open(ADMIN, &command).map_err(explained)?;
        let token = cursor.resume_token().or(token).context("the source gave no token to resume from")?.to_owned();
        Ok(Self { cursor, token })
    }

    /// Waits a little if there is nothing, unless the caller has other work.
    pub(super) fn next(&mut self, source: &mut Client, waits: bool) -> Result<Vec<Touched>> {
        let options = rawdoc! {"batchSize": EVENTS_MAX, "maxTimeMS": if waits { WAIT_MS } else { 1 }};
        let mut touched = Vec::new();
        let Some(events) = self.cursor.next(source, &options).map_err(explained)? else {
            // A rename out of an internal database has invalidated it, and has been given as a touched name.
            *self = Self::open(source, Some(&self.token))?;
            return Ok(touched);
        };
        for event in events {
            let [namespace, renamed_to] = ["ns", "to"].map(|field| {
                let names = event.get_document(field).ok()?;
                Some(format!("{}.{}", names.get_str("db").ok()?, names.get_str("coll").ok()?))
            });
            match (namespace, event.get_document("documentKey")) {
                (Some(namespace), Ok(id)) => touched.push(Touched::Document(namespace, id.to_owned())),
                (namespace, _) => touched.extend(namespace.into_iter().chain(renamed_to).map(Touched::Name)),
            }
        }
        self.cursor.resume_token().into_iter().for_each(|token| self.token = token.to_owned());
        Ok(touched)
    }

    /// After all that `next` has given.
    pub(super) fn token(&self) -> &RawDocumentBuf {
        &self.token
    }

    /// Every event before this has been given.
    pub(super) fn time(&self) -> Result<Timestamp> {
        time_of_token(&self.token)
    }

    pub(super) fn close(self, source: &mut Client) {
        self.cursor.close(source);
    }
}

/// A stream whose time is later has given all that the source had acknowledged before this call.
pub(super) fn present(source: &mut Client) -> Result<Timestamp> {
    // MongoDB's routers learn a shard's time only from its replies, and this asks them all.
    source.run(ADMIN, &rawdoc! {"listDatabases": 1})?;
    source.cluster_time()
}

fn explained(error: anyhow::Error) -> anyhow::Error {
    match code_of(&error) {
        Some(HISTORY_LOST) => error.context(
            "the source has let go of changes that were not yet carried; \
             unless applications have used the target, begin again with a new --state and --drop",
        ),
        _ => error.context("cannot follow the source's changes"),
    }
}
