//! Every change in the cluster, in order and each once, whichever routers fail.

use std::collections::VecDeque;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use bson::{RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};

use crate::client::{ADMIN, Client, Cursor, may_restart, time_of_token};
use crate::definition::count_in;

const WAIT_MS: i32 = 100;
const REOPEN_PAUSE: Duration = Duration::from_millis(100);
const EVENTS_MAX: i32 = 20_000;

pub(super) struct Stream {
    /// Its own, since a cursor stays with one router.
    client: Client,
    cursor: Option<Cursor>,
    /// Only later events are given.
    start: Timestamp,
    token: Option<RawDocumentBuf>,
    /// The fields so far of an event that was too large for one reply.
    unfinished: RawDocumentBuf,
    received: VecDeque<RawDocumentBuf>,
}

impl Stream {
    pub(super) fn after(client: Client, start: Timestamp) -> Self {
        Self { client, cursor: None, start, token: None, unfinished: RawDocumentBuf::new(), received: VecDeque::new() }
    }

    /// Passes on all that it has not yet given, through this time. They lack their resume tokens.
    pub(super) fn read_through(
        &mut self,
        end: Timestamp,
        mut visit: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        loop {
            while let Some(event) = self.received.front() {
                match time_of(event)? {
                    time if time > end => return Ok(()),
                    time if time > self.start => visit(event)?,
                    _ => {}
                }
                self.received.pop_front();
            }
            if self.token.as_deref().map(time_of_token).transpose()? > Some(end) {
                return Ok(());
            }
            match self.receive() {
                Err(error) if may_restart(&error) => {
                    self.cursor = None;
                    sleep(REOPEN_PAUSE);
                }
                outcome => outcome.context("cannot follow the cluster's changes")?,
            }
        }
    }

    fn receive(&mut self) -> Result<()> {
        let cursor = self.cursor.take().map_or_else(|| self.open(), Ok)?;
        let cursor = self.cursor.insert(cursor);
        let options = rawdoc! {"batchSize": EVENTS_MAX, "maxTimeMS": WAIT_MS};
        for fragment in cursor.next(&mut self.client, &options)?.context("the change stream has ended")? {
            for field in fragment {
                let (name, value) = field?;
                if !matches!(name.as_str(), "_id" | "splitEvent") {
                    self.unfinished.append(name, value);
                }
            }
            let is_whole = match fragment.get_document("splitEvent") {
                Ok(split) => count_in(split, "fragment")? == count_in(split, "of")?,
                Err(_) => true,
            };
            if is_whole {
                self.received.push_back(std::mem::take(&mut self.unfinished));
            }
        }
        self.token = Some(cursor.resume_token().context("a reply has no token to resume from")?.to_owned());
        Ok(())
    }

    fn open(&mut self) -> Result<Cursor> {
        let mut options = rawdoc! {"allChangesForCluster": true, "showExpandedEvents": true, "forBackup": true};
        match &self.token {
            Some(token) => options.append(cstr!("startAfter"), token),
            None => options.append(cstr!("startAtOperationTime"), self.start),
        }
        let command = rawdoc! {
            "aggregate": 1,
            "pipeline": [{"$changeStream": options}, {"$changeStreamSplitLargeEvent": {}}],
            "cursor": {"batchSize": 0},
        };
        self.client.open(ADMIN, &command)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.cursor.take().into_iter().for_each(|cursor| cursor.close(&mut self.client));
    }
}

pub(super) fn time_of(event: &RawDocument) -> Result<Timestamp> {
    Ok(event.get_timestamp("clusterTime")?)
}

/// Its id, which no rename changes and no other collection ever has. Absent for a view or a database.
pub(super) fn collection_of(event: &RawDocument) -> Option<u64> {
    Some(u64::from_be_bytes(*event.get_binary("collectionUUID").ok()?.bytes.last_chunk()?))
}
