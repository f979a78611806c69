//! How far this group has got in passing its live sessions on to the groups that its ranges move to.
//!
//! All the migrations to one recipient share one *feed*: a pass over the live sessions, and then a log of those that
//! have changed.
//!
//! Invariant: a feed's recipient has each live session as it now is, unless that is ahead of the feed's pass, or is in
//! the log at or after the feed's place. A change is logged in its own entry, and a feed advances only over what its
//! recipient has stored. So any primary, with any router, goes on from there. To end a feed is always safe: the next
//! begins a new pass.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_protocol::{Recipient, SessionCursor, SessionId, Timestamp};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::{damaged, decode_row};
use crate::base::keys;
use crate::log::Log;
use crate::log::overlay::View;

/// Bounds the log while a migration is stalled. A new pass costs less than this many changes.
const LAG_MAX: u64 = 2_000_000;
/// Bounds the memory that keeps a session from being logged again before it has been sent.
const UNREAD_MAX: usize = 100_000;
/// A deleted range of rows slows reads near it, so the log is cut seldom.
const TRIM_FROM: u64 = 10_000;

#[derive(Default)]
pub(crate) struct PassedOn {
    feeds: BTreeMap<Recipient, Feed>,
    /// The log's rows are numbered within these bounds.
    start: u64,
    end: u64,
    /// No feed has read, or has begun after, a row from this one on.
    unread_from: u64,
    /// Some sessions' latest rows.
    latest_rows: BTreeMap<SessionId, u64>,
}

#[derive(Serialize, Deserialize)]
struct Feed {
    recipient: Recipient,
    place: FeedPlace,
    used_at: Timestamp,
}

/// What a feed is to send next. Later places are greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum FeedPlace {
    /// The pass began when the log was about to get that `row`.
    Pass { next: SessionCursor, row: u64 },
    /// `rest` is where to go on within the row's session, if its receipts did not fit in one batch.
    Log { row: u64, rest: Option<SessionCursor> },
}

impl FeedPlace {
    fn row(self) -> u64 {
        let (Self::Pass { row, .. } | Self::Log { row, .. }) = self;
        row
    }

    /// How many of the log's rows before `end` are left. `None` until the pass is over.
    pub(crate) fn lag(self, end: u64) -> Option<usize> {
        matches!(self, Self::Log { .. }).then(|| end.saturating_sub(self.row()) as usize)
    }
}

impl PassedOn {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let scan = |[start, end]: [&'static [u8]; 2], reverse| {
            store.scan(Scan { table: Table::Records, start, end, reverse, one_document: false })
        };
        let (mut rows, mut feeds) = (scan(keys::FEEDS, false), BTreeMap::new());
        while rows.advance()? {
            let feed: Feed = decode_row(rows.value())?;
            feeds.insert(feed.recipient, feed);
        }
        let Some(mut end) = feeds.values().map(|feed| feed.place.row()).max() else { return Ok(Self::default()) };
        let mut rows = scan(keys::CHANGED_SESSIONS, true);
        if rows.advance()? {
            end = end.max(1 + keys::block_of(rows.key()).ok_or_else(|| damaged("a changed session's key"))?);
        }
        Ok(Self { feeds, end, unread_from: end, ..Self::default() })
    }

    /// Call it in the entry that has the change.
    pub(crate) fn note_change(&mut self, log: &mut Log, session: SessionId) {
        if self.feeds.is_empty() || self.latest_rows.get(&session).is_some_and(|&row| row >= self.unread_from) {
            return;
        }
        if self.latest_rows.len() >= UNREAD_MAX {
            self.latest_rows.clear();
        }
        log.put_record(keys::changed_session(self.end), &session);
        self.latest_rows.insert(session, self.end);
        self.end += 1;
    }

    /// Every change so far is in a row before this one.
    pub(crate) fn end(&self) -> u64 {
        self.end
    }

    /// Begins the feed, if there is none.
    pub(crate) fn place_of(&mut self, log: &mut Log, recipient: Recipient, now: Timestamp) -> FeedPlace {
        let feed = self.feeds.entry(recipient).or_insert_with(|| {
            let feed =
                Feed { recipient, place: FeedPlace::Pass { next: SessionCursor::FIRST, row: self.end }, used_at: now };
            log.append_record(&keys::feed(recipient), &feed);
            self.unread_from = self.end;
            feed
        });
        feed.used_at = now;
        feed.place
    }

    /// The sessions in at most `limit` rows, from that one on.
    pub(crate) fn read(&mut self, view: View<'_>, from: u64, limit: usize) -> Result<Vec<SessionId>, StoreError> {
        let to = self.end.min(from + limit as u64);
        self.unread_from = self.unread_from.max(to);
        let session = |row| view.record(&keys::changed_session(row))?.ok_or_else(|| damaged("a changed session"));
        (from..to).map(session).collect()
    }

    /// The recipient has stored all that comes before `place`.
    pub(crate) fn advance(&mut self, log: &mut Log, recipient: Recipient, place: FeedPlace) {
        if let Some(feed) = self.feeds.get_mut(&recipient).filter(|feed| feed.place < place) {
            feed.place = place;
            log.append_record(&keys::feed(recipient), feed);
        }
    }

    /// Ends the feeds that are no longer worth their log, and returns their recipients.
    pub(crate) fn end_unused(
        &mut self,
        log: &mut Log,
        now: Timestamp,
        kept_for: Duration,
        may_be_awaited: impl Fn(Recipient) -> bool,
    ) -> Vec<Recipient> {
        let is_unused = |_: &Recipient, feed: &mut Feed| {
            // The clock may have been put back.
            feed.used_at.min(now) < feed.used_at.max(now).before(kept_for)
                && (self.end - feed.place.row() > LAG_MAX || !may_be_awaited(feed.recipient))
        };
        let ended: Vec<_> = self.feeds.extract_if(.., is_unused).map(|(recipient, _)| recipient).collect();
        for &recipient in &ended {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::feed(recipient) });
        }
        let needed_from = self.feeds.values().map(|feed| feed.place.row()).min().unwrap_or(self.end);
        if needed_from - self.start >= if self.feeds.is_empty() { 1 } else { TRIM_FROM } {
            let [start, end] = [self.start, needed_from].map(keys::changed_session);
            log.append(Mutation::DeleteRange { table: Table::Records, start: &start, end: &end });
            self.latest_rows.retain(|_, row| *row >= needed_from);
            self.start = needed_from;
        }
        ended
    }
}
