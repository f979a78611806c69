//! Every change in the cluster between two times, in order and each once, whichever routers fail.
//!
//! One cursor is served by one thread of one router. So when there is much, the time is cut into slices, and each gets its own.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bson::{RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use waybill_client::Deployment;
use waybill_document::{Code, field};
use waybill_protocol::RESTORING_OPTION;

use super::Archive;
use super::buckets::{hash_of_id, store_by_bucket};
use super::chunks::Chunk;
use super::layout::Segment;
use crate::client::{ADMIN, Client, Cursor, code_of, may_pass, may_restart, time_of_token, token_before};
use crate::definition::count_in;
use crate::threads::share;

const WAIT_MS: i32 = 100;
const REOPEN_PAUSE: Duration = Duration::from_millis(100);
/// Up to this many are read in vain past the end of each slice.
const EVENTS_MAX: i32 = 2000;
const SLICE_BYTES_MIN: u64 = 16 << 20;
/// A refusal that should not pass is given this long to do so all the same, since a gap costs a base.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(15);

pub(super) struct ChangeCopier {
    deployment: Deployment,
    jobs: u16,
    /// As much as the last copy took.
    bytes_expected: u64,
    /// When the cluster first refused, if it has refused every copy since.
    refused_since: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Copied {
    pub(super) chunks: Vec<Chunk>,
    /// A restore closed some name.
    pub(super) has_closing: bool,
}

/// The cluster goes on refusing some change, so only a new base can get past it.
#[derive(Debug, thiserror::Error)]
#[error("the changes cannot be had")]
pub(super) struct Impassable;

struct Slice<'a> {
    client: &'a mut Client,
    cursor: Option<Cursor>,
    history: &'a str,
    /// Only later events are given.
    start: Timestamp,
    end: Timestamp,
    token: Option<RawDocumentBuf>,
    /// The fields so far of an event that was too large for one reply.
    unfinished: RawDocumentBuf,
}

impl ChangeCopier {
    pub(super) fn new(deployment: Deployment, jobs: u16) -> Self {
        Self { deployment, jobs, bytes_expected: u64::MAX, refused_since: None }
    }

    /// Stores the events that are later than the `previous` segment, through `end`, for the segment of this number.
    pub(super) fn copy(
        &mut self,
        client: &mut Client,
        archive: &Archive,
        number: u64,
        previous: &Segment,
        end: Timestamp,
    ) -> Result<Copied> {
        let (start, history) = (previous.time, &previous.history.clone().unwrap_or_else(|| archive.first_history()));
        let count = (self.bytes_expected / SLICE_BYTES_MIN).min(self.jobs.into()).max(1) as usize;
        let [first, last] = [start, end].map(|time| Duration::new(time.time.into(), time.increment.min(999_999_999)));
        let boundary = |place: usize| {
            let time = first + last.saturating_sub(first) * place as u32 / count as u32;
            let time = Timestamp { time: time.as_secs() as u32, increment: time.subsec_nanos() };
            if place == count { end } else { time.max(start) }
        };
        let has_closing = AtomicBool::new(false);
        let copy_slice = |client: &mut Client, place: usize| {
            let (start, end, unfinished) = (boundary(place), boundary(place + 1), RawDocumentBuf::new());
            store_by_bucket(archive, number, |writer| {
                Slice { client, cursor: None, history, start, end, token: None, unfinished }.read(|event| {
                    match event.get_document("documentKey") {
                        Ok(key) => writer.add(hash_of_id(key)?, event),
                        Err(_) => {
                            has_closing.fetch_or(closes_a_name(event), Relaxed);
                            writer.add(0, event)
                        }
                    }
                })
            })
        };
        let (places, connect) = (Vec::from_iter(0..count), |number| Client::new(&self.deployment, number));
        let chunks = match count {
            1 => copy_slice(client, 0),
            _ => {
                share(&places, self.jobs, connect, |client, &place, _| copy_slice(client, place)).map(|it| it.concat())
            }
        };
        let code = chunks.as_ref().err().and_then(code_of);
        let is_refused = !may_pass(code) && code != Some(Code::OutOfDiskSpace.0);
        self.refused_since = is_refused.then(|| self.refused_since.unwrap_or_else(Instant::now));
        let has_lasted = self.refused_since.take_if(|since| since.elapsed() >= REFUSAL_PATIENCE).is_some();
        let chunks = if has_lasted { chunks.context(Impassable) } else { chunks }?;
        self.bytes_expected = chunks.iter().map(|chunk| chunk.bytes).sum();
        Ok(Copied { chunks, has_closing: has_closing.into_inner() })
    }
}

impl Slice<'_> {
    /// The events lack their resume tokens.
    fn read(mut self, mut visit: impl FnMut(&RawDocument) -> Result<()>) -> Result<()> {
        while self.token.as_deref().map(time_of_token).transpose()? <= Some(self.end) {
            match self.receive(&mut visit) {
                Err(error) if may_restart(&error) => {
                    self.cursor = None;
                    sleep(REOPEN_PAUSE);
                }
                outcome => outcome.context("cannot follow the cluster's changes")?,
            }
        }
        Ok(())
    }

    fn receive(&mut self, visit: &mut impl FnMut(&RawDocument) -> Result<()>) -> Result<()> {
        let cursor = self.cursor.take().map_or_else(|| self.open(), Ok)?;
        let cursor = self.cursor.insert(cursor);
        let options = rawdoc! {"batchSize": EVENTS_MAX, "maxTimeMS": WAIT_MS};
        for fragment in cursor.next(self.client, &options)?.context("the change stream has ended")? {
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
                let event = std::mem::take(&mut self.unfinished);
                let time = time_of(&event)?;
                if self.start < time && time <= self.end {
                    visit(&event)?;
                }
            }
        }
        self.token = Some(cursor.resume_token().context("a reply has no token to resume from")?.to_owned());
        Ok(())
    }

    fn open(&mut self) -> Result<Cursor> {
        let mut options = rawdoc! {"allChangesForCluster": true, "showExpandedEvents": true, "forBackup": true};
        match &self.token {
            Some(token) => options.append(cstr!("startAfter"), token),
            None => options.append(cstr!("startAfter"), token_before(self.start, self.history)),
        }
        let command = rawdoc! {
            "aggregate": 1,
            "pipeline": [{"$changeStream": options}, {"$changeStreamSplitLargeEvent": {}}],
            "cursor": {"batchSize": 0},
        };
        self.client.open(ADMIN, &command)
    }
}

impl Drop for Slice<'_> {
    fn drop(&mut self) {
        self.cursor.take().into_iter().for_each(|cursor| cursor.close(self.client));
    }
}

fn closes_a_name(event: &RawDocument) -> bool {
    event.get_document("operationDescription").is_ok_and(|it| field(it, RESTORING_OPTION).is_some())
}

pub(super) fn time_of(event: &RawDocument) -> Result<Timestamp> {
    Ok(event.get_timestamp("clusterTime")?)
}

/// Its id, which no rename changes and no other collection ever has. Absent for a view or a database.
pub(super) fn collection_of(event: &RawDocument) -> Option<u64> {
    Some(u64::from_be_bytes(*event.get_binary("collectionUUID").ok()?.bytes.last_chunk()?))
}
