//! A log of which outcomes have changed, so that an archive need not list the whole ledger again.
//!
//! Invariant: whatever has changed since a reader was given a row's number is in that row or a later one, unless the log no longer
//! `covers` that number. A change is logged in its own entry, so any primary goes on from there.
//!
//! A row names what has changed, and its reader looks up the present value. So a block that changes again before anyone has read
//! its row needs no other. The log begins when it is first read, and ends once it is full of rows that nobody has asked for.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waybill_protocol::request::ChangedDocument;
use waybill_protocol::{SessionId, Timestamp};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::{damaged, decode_row};
use crate::base::keys;
use crate::log::overlay::{Overlay, View};

/// Bounds the memory that keeps a change from being logged twice.
const UNREAD_MAX: usize = 100_000;
/// A deleted range of rows slows reads near it, so the log is cut only when it is over its length by one part in this many.
const SLACK_SHARE: u64 = 8;

pub(crate) struct OutcomeLog {
    /// Absent while nobody follows this group's outcomes.
    head: Option<OutcomeLogHead>,
    end: u64,
    rows_kept: u64,
    /// These are in rows that no reader has passed.
    unread: BTreeSet<ChangedOutcome>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct OutcomeLogHead {
    /// Its first row, which may have been trimmed since.
    began: u64,
    start: u64,
    /// The log had about this end when it was last read.
    read_at: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ChangedOutcome {
    /// Some number in this block of the session's has committed.
    Block(SessionId, u64),
    Document(ChangedDocument),
    /// This pack of the session's has come from a removed group.
    Pack(SessionId, u64),
}

impl OutcomeLog {
    pub(super) fn load(store: &dyn Store, rows_kept: u64) -> Result<Self, StoreError> {
        let head: Option<OutcomeLogHead> =
            store.get(Table::Records, keys::OUTCOME_LOG)?.as_deref().map(decode_row).transpose()?;
        let mut log = Self { head, end: 0, rows_kept, unread: BTreeSet::new() };
        if let Some(OutcomeLogHead { start, .. }) = head {
            let [from, end] = [start, u64::MAX].map(keys::changed_outcome);
            let scan = Scan { table: Table::Records, start: &from, end: &end, reverse: true, one_document: false };
            let mut rows = store.scan(scan);
            log.end = match rows.advance()? {
                true => 1 + keys::block_of(rows.key()).ok_or_else(|| damaged("a changed outcome's key"))?,
                false => start,
            };
        }
        Ok(log)
    }

    pub(crate) fn end(&self) -> u64 {
        self.end
    }

    pub(crate) fn began(&self) -> u64 {
        self.head.map_or(u64::MAX, |head| head.began)
    }

    pub(crate) fn covers(&self, row: u64) -> bool {
        self.head.is_some_and(|head| (head.start..=self.end).contains(&row))
    }

    /// Call `note_reading` before a reader is told of `to`.
    pub(crate) fn rows(&self, view: View<'_>, from: u64, to: u64) -> Result<BTreeSet<ChangedOutcome>, StoreError> {
        assert!(self.covers(from) && self.covers(to), "the outcome log lacks the rows {from} to {to}");
        let ([start, end], mut changed) = ([from, to].map(keys::changed_outcome), BTreeSet::new());
        if from < to {
            let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
            let mut rows = view.scan(scan);
            while rows.advance()? {
                changed.insert(decode_row(rows.value())?);
            }
        }
        Ok(changed)
    }

    /// Begins the log if there is none. Its rows are numbered from the time, so that it covers no number of an earlier log, or of a
    /// lost predecessor's.
    pub(super) fn note_reading(&mut self, overlay: &mut Overlay, now: Timestamp) {
        self.unread.clear();
        match self.head {
            Some(head) if self.end - head.read_at <= self.rows_kept / SLACK_SHARE => {}
            Some(head) => self.set_head(overlay, OutcomeLogHead { read_at: self.end, ..head }),
            None => {
                self.end = (self.end + 1).max(now.0 / 2);
                self.set_head(overlay, OutcomeLogHead { began: self.end, start: self.end, read_at: self.end });
            }
        }
    }

    pub(super) fn note_change(&mut self, overlay: &mut Overlay, changed: ChangedOutcome) {
        let Some(head) = self.head.filter(|_| !self.unread.contains(&changed)) else { return };
        overlay.put_record(&keys::changed_outcome(self.end), &changed);
        self.end += 1;
        if self.unread.len() == UNREAD_MAX {
            self.unread.clear();
        }
        self.unread.insert(changed);
        if self.end - head.start > self.rows_kept + self.rows_kept / SLACK_SHARE {
            self.trim(overlay, head);
        }
    }

    fn trim(&mut self, overlay: &mut Overlay, head: OutcomeLogHead) {
        let mut kept_from = self.end - self.rows_kept;
        if head.read_at + self.rows_kept / SLACK_SHARE < kept_from {
            overlay.append(Mutation::Delete { table: Table::Records, key: keys::OUTCOME_LOG });
            (self.head, self.unread, kept_from) = (None, BTreeSet::new(), self.end);
        } else {
            self.set_head(overlay, OutcomeLogHead { start: kept_from, ..head });
        }
        let [start, end] = [head.start, kept_from].map(keys::changed_outcome);
        overlay.append(Mutation::DeleteRange { table: Table::Records, start: &start, end: &end });
    }

    fn set_head(&mut self, overlay: &mut Overlay, head: OutcomeLogHead) {
        overlay.append_record(keys::OUTCOME_LOG, &head);
        self.head = Some(head);
    }
}
