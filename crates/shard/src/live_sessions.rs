//! The sessions that have written lately: passing them on to another group, and retiring those that fall idle.
//!
//! Invariant: a session is either listed, or every copy of its writes carries a cluster time below
//! `Marks::sessions_complete_from`. That rests on a driver retrying within `ShardConfig::session_timeout`. Idleness is
//! judged by this primary's own stopwatch, so a clock that jumps retires nobody early.

use std::collections::VecDeque;

use waybill_protocol::{
    Instant, LiveSession, NameFilter, NameHash, Receipt, SessionCursor, SessionId, SessionPage, Timestamp,
};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::halt::{Result, damaged};
use crate::keys;
use crate::sessions::usage;
use crate::shard::{Progress, Shard};
use crate::waiting::Wait;

/// Each costs a read and a write or two, so this many make a short turn.
const SESSIONS_PER_TURN: usize = 200;
/// Passing one over costs far less.
const ROWS_PER_TURN: usize = 10 * SESSIONS_PER_TURN;
/// Of receipts, on one page of sessions or in one parcel.
pub(crate) const PAGE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Retirement {
    /// The group's clock, noted once in each `session_timeout`, oldest first.
    marks: VecDeque<Timestamp>,
    mark_due: Instant,
    /// While a sweep runs: the next session to look at, and the time that it must have been used since.
    sweep: Option<(SessionId, Timestamp)>,
}

impl Shard {
    pub(crate) fn list_sessions(
        &mut self,
        store: &dyn Store,
        from: SessionCursor,
        name: Option<NameHash>,
        progress: &mut Progress,
    ) -> Result<SessionPage> {
        let arrived = *progress.arrival_time.get_or_insert(self.timeline.clock());
        let matters = |receipt: &Receipt| {
            is_for(name, receipt.id.session, self.collections.names_in(receipt.collection, receipt.id.session))
        };
        if let Some(lock) = self.sealed.receipt_prepared_by(arrived, matters) {
            return Err(Wait::ToRead(lock).into());
        }
        Ok(self.session_page(store, from, name)?)
    }

    pub(crate) fn session_page(
        &mut self,
        store: &dyn Store,
        from: SessionCursor,
        name: Option<NameHash>,
    ) -> Result<SessionPage, StoreError> {
        let (ids, next) = self.live_session_ids(store, from.session, |id, _, names| is_for(name, id, names))?;
        let (mut sessions, mut next, mut room) = (Vec::new(), next.map(SessionCursor::start_of), PAGE_BYTES);
        for id in ids {
            if room == 0 {
                next = Some(SessionCursor::start_of(id));
                break;
            }
            let session = self.sessions.take(self.overlay.view(store), id)?;
            let (summary, rest) = session.summary(self.overlay.view(store), from, &mut room)?;
            self.sessions.put_back(session);
            sessions.push(summary);
            if rest.is_some() {
                next = rest;
                break;
            }
        }
        Ok(SessionPage { sessions, next, complete_from: self.marks.sessions_complete_from })
    }

    pub(crate) fn adopt_sessions(&mut self, store: &dyn Store, others: &[LiveSession]) -> Result<(), StoreError> {
        for other in others {
            let mut session = self.sessions.take(self.overlay.view(store), other.id)?;
            if session.adopt(store, &mut self.overlay, other)? {
                self.note_adoption(other.id);
            }
            self.sessions.put_back(session);
        }
        Ok(())
    }

    /// A session goes after two timeouts: one in which its driver may retry, and one for idle clients to catch up.
    pub(crate) fn retire_idle_sessions(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        if self.now.instant >= self.retirement.mark_due && self.retirement.sweep.is_none() {
            self.retirement.mark_due = self.now.instant + self.config.session_timeout;
            self.sessions.passed_on.forget();
            if !self.retirement.marks.is_empty() {
                // An idle group's clock falls behind the times that retries carry.
                self.tick();
            }
            self.retirement.marks.push_back(self.cluster_time());
            if let [idle_since, retried_by, _] = *self.retirement.marks.make_contiguous() {
                self.retirement.marks.pop_front();
                self.retirement.sweep = Some((SessionCursor::FIRST.session, idle_since));
                self.marks.sessions_complete_from = self.marks.sessions_complete_from.max(retried_by);
                self.overlay.log_record(keys::MARKS, &self.marks);
            }
        }
        let Some((from, idle_since)) = self.retirement.sweep.filter(|_| !self.disk_full) else { return Ok(()) };
        let (ids, next) = self.live_session_ids(store, from, |_, used, _| used < idle_since)?;
        for id in ids {
            self.sessions.take(self.overlay.view(store), id)?.retire(&mut self.overlay);
        }
        self.retirement.sweep = next.map(|next| (next, idle_since));
        if self.now.instant >= self.retirement.mark_due {
            self.hurry_upkeep();
        }
        Ok(())
    }

    /// A turn's worth of those that are `wanted`, by their last use and their names, and where to go on from.
    fn live_session_ids(
        &self,
        store: &dyn Store,
        from: SessionId,
        wanted: impl Fn(SessionId, Timestamp, NameFilter) -> bool,
    ) -> Result<(Vec<SessionId>, Option<SessionId>), StoreError> {
        let start = keys::session(from);
        let scan =
            Scan { table: Table::Records, start: &start, end: keys::SESSIONS_END, reverse: false, one_document: false };
        let (mut rows, mut ids, mut examined) = (self.overlay.view(store).scan(scan), Vec::new(), 0);
        while rows.advance()? {
            let id = keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?;
            if ids.len() == SESSIONS_PER_TURN || examined == ROWS_PER_TURN {
                return Ok((ids, Some(id)));
            }
            examined += 1;
            let (used_at, names) = usage(rows.value())?;
            ids.extend(wanted(id, used_at, names).then_some(id));
        }
        Ok((ids, None))
    }
}

fn is_for(name: Option<NameHash>, session: SessionId, names: NameFilter) -> bool {
    name.is_none_or(|name| names.includes(NameFilter::of(session, name)))
}
