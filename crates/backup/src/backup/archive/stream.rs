//! Every change between two times from one change stream, in order. It serves only until the upgrade to format 32 is finalised,
//! since earlier routers have no feeds and earlier restores cannot sort events, and it goes with `VersionGate::CHANGE_FEEDS`.
//!
//! One cursor is served by one thread of one router. So when there is much, the time is cut into slices, and each gets its own.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use bson::{RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use waybill_client::Deployment;

use super::Archive;
use super::events::{Copied, time_of};
use super::feeds::Span;
use crate::client::{ADMIN, Client, Cursor, may_restart, time_of_token, token_before};
use crate::definition::count_in;
use crate::threads::share;

const WAIT_MS: i32 = 100;
const REOPEN_PAUSE: Duration = Duration::from_millis(100);
/// Up to this many are read in vain past the end of each slice.
const EVENTS_MAX: i32 = 2000;
const SLICE_BYTES_MIN: u64 = 16 << 20;

pub(super) struct StreamCopier {
    deployment: Deployment,
    jobs: u16,
    /// As much as the last copy took.
    bytes_expected: u64,
}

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

impl StreamCopier {
    pub(super) fn new(deployment: Deployment, jobs: u16) -> Self {
        Self { deployment, jobs, bytes_expected: u64::MAX }
    }

    pub(super) fn copy(&mut self, client: &mut Client, archive: &Archive, span: &Span) -> Result<Copied> {
        let &Span { number, ref history, after: start, through: end } = span;
        let count = (self.bytes_expected / SLICE_BYTES_MIN).min(self.jobs.into()).max(1) as usize;
        let [first, last] = [start, end].map(|time| Duration::new(time.time.into(), time.increment.min(999_999_999)));
        let boundary = |place: usize| {
            let time = first + last.saturating_sub(first) * place as u32 / count as u32;
            let time = Timestamp { time: time.as_secs() as u32, increment: time.subsec_nanos() };
            if place == count { end } else { time.max(start) }
        };
        let copy_slice = |client: &mut Client, place: usize| {
            let (start, end, unfinished) = (boundary(place), boundary(place + 1), RawDocumentBuf::new());
            let slice = Slice { client, cursor: None, history, start, end, token: None, unfinished };
            Copied::store(archive, number, |add| slice.read(add))
        };
        let (places, connect) = (Vec::from_iter(0..count), |number| Client::new(&self.deployment, number));
        let copied = match count {
            1 => copy_slice(client, 0)?,
            _ => Copied::join(share(&places, self.jobs, connect, |client, &place, _| copy_slice(client, place))?),
        };
        self.bytes_expected = copied.chunks.iter().map(|chunk| chunk.bytes).sum();
        Ok(copied)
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
