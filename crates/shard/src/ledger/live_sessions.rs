//! The sessions that have written lately: passing them on to another group, and retiring those that fall idle.
//!
//! Invariant: a session is either listed, or every copy of its writes carries a cluster time below
//! `Marks::sessions_complete_from`. That rests on a driver retrying within `ShardConfig::session_timeout`. Idleness is
//! judged by this primary's own stopwatch, so a clock that jumps retires nobody early.
//!
//! A client that was frozen can still retry its last write later than that, with a fresh time. So its number must be refused
//! wherever the write could ever run. A router *publishes* it to every group, and until then its session is listed too,
//! after the live ones.

use std::collections::VecDeque;

use waybill_protocol::{
    GroupId, Instant, LiveSession, NameFilter, NameHash, Receipt, Reply, SessionCursor, SessionId, SessionPage,
    Timestamp, TransactionId, encoded_size,
};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::env::effort::rows_in;
use crate::env::halt::{Result, damaged, disk_full};
use crate::ledger::sessions::{Usage, stored_usage, usage};
use crate::log::keys;
use crate::schedule::waiting::Wait;
use crate::shard::{Progress, Shard};

/// Each costs a read and a write or two, so this many make a short turn.
const SESSIONS_PER_TURN: usize = 200;
/// Passing one over costs far less.
const ROWS_PER_TURN: usize = 10 * SESSIONS_PER_TURN;
/// Of receipts, on one page of sessions or in one batch.
pub(crate) const PAGE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Retirement {
    /// The group's clock, noted once in each `session_timeout`, oldest first.
    marks: VecDeque<Timestamp>,
    mark_due: Instant,
    /// While a sweep runs: the next session to look at, and the time that it must have been used since.
    sweep: Option<(SessionCursor, Timestamp)>,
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
        if let Some(lock) = self.prepared.receipt_prepared_by(arrived, matters) {
            return Err(Wait::ToRead(lock).into());
        }
        Ok(if name.is_none() { self.long_session_page(store, from)? } else { self.session_page(store, from, name)? })
    }

    /// For a copy of all of them. Each page takes two rounds of replication, so short ones would make a million take minutes.
    pub(crate) fn long_session_page(
        &mut self,
        store: &dyn Store,
        from: SessionCursor,
    ) -> Result<SessionPage, StoreError> {
        let mut page = self.session_page(store, from, None)?;
        while let Some(from) = page.next
            && page.sessions.len() < self.config.rows_per_turn as usize
            && encoded_size(&page.sessions) < PAGE_BYTES / 4
            && !self.break_is_overdue()
        {
            let more = self.session_page(store, from, None)?;
            page.sessions.extend(more.sessions);
            page.next = more.next;
        }
        Ok(page)
    }

    fn session_page(
        &mut self,
        store: &dyn Store,
        from: SessionCursor,
        name: Option<NameHash>,
    ) -> Result<SessionPage, StoreError> {
        let wanted = |session, usage: Usage| is_for(name, session, usage.names);
        let (mut places, mut next) = self.sessions_from(store, from, wanted)?;
        if next.is_none() && !from.is_idle {
            let idle;
            (idle, next) = self.sessions_from(store, SessionCursor::FIRST_IDLE, wanted)?;
            places.extend(idle);
        }
        let (mut sessions, mut room) = (Vec::new(), PAGE_BYTES);
        for place in places {
            if room == 0 {
                next = Some(place);
                break;
            }
            let from = if (place.is_idle, place.session) == (from.is_idle, from.session) { from } else { place };
            let session = self.sessions.take(self.overlay.view(store), place.session)?;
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

    pub(crate) fn adopt_session(&mut self, store: &dyn Store, other: &LiveSession) -> Result<(), StoreError> {
        let mut session = self.sessions.take(self.overlay.view(store), other.id)?;
        if session.adopt(store, &mut self.overlay, other)? {
            self.note_adoption();
        }
        self.sessions.put_back_changed(&mut self.overlay, session);
        Ok(())
    }

    pub(crate) fn list_expired(&mut self, store: &dyn Store, from: SessionId, only_unpublished: bool) -> Result<Reply> {
        let (start, end) = match only_unpublished {
            true => (keys::unpublished(from), keys::UNPUBLISHED_END),
            false => (keys::idle_session(from), keys::IDLE_SESSIONS_END),
        };
        let scan = Scan { table: Table::Records, start: &start, end, reverse: false, one_document: false };
        let (mut rows, mut ids, mut examined) = (self.overlay.view(store).scan(scan), Vec::new(), 0);
        while rows.advance()? {
            let session = keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?;
            if ids.len() == SESSIONS_PER_TURN || examined == ROWS_PER_TURN {
                return Ok(Reply::Expired { ids, next: Some(session) });
            }
            examined += 1;
            ids.extend(usage(rows.value())?.expired.map(|number| TransactionId { session, number }));
        }
        Ok(Reply::Expired { ids, next: None })
    }

    pub(crate) fn bar_expired(
        &mut self,
        store: &dyn Store,
        ids: &[TransactionId],
        progress: &mut Progress,
    ) -> Result<()> {
        if self.disk_full {
            return Err(disk_full());
        }
        self.for_each_session(ids, progress, |shard, id| {
            shard.sessions.take(shard.overlay.view(store), id.session)?.bar(store, &mut shard.overlay, id.number)
        })
    }

    /// Goes on from where the request's last turn ended.
    pub(crate) fn for_each_session<T>(
        &mut self,
        items: &[T],
        progress: &mut Progress,
        mut work: impl FnMut(&mut Self, &T) -> Result<(), StoreError>,
    ) -> Result<()> {
        let effort_before = self.effort;
        for item in &items[progress.sessions_done..] {
            work(self, item)?;
            progress.sessions_done += 1;
            if progress.sessions_done < items.len() && self.sessions_fill_turn(effort_before) {
                return Err(Wait::Until(self.now.instant).into());
            }
        }
        Ok(())
    }

    fn sessions_fill_turn(&mut self, effort_before: usize) -> bool {
        self.effort += self.sessions.take_effort();
        self.has_had_turn(effort_before)
    }

    pub(crate) fn note_published(&mut self, store: &dyn Store, ids: &[TransactionId]) -> Result<(), StoreError> {
        for id in ids {
            let key = keys::unpublished(id.session);
            // A later write may have expired since it was listed.
            if stored_usage(self.overlay.view(store), &key)?.is_some_and(|usage| usage.expired == Some(id.number)) {
                self.overlay.delete_record(key);
            }
        }
        Ok(())
    }

    /// A session goes after two timeouts: one in which its driver may retry, and one for idle clients to catch up.
    pub(crate) fn retire_idle_sessions(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        if self.now.instant >= self.retirement.mark_due && self.retirement.sweep.is_none() {
            self.retirement.mark_due = self.now.instant + self.config.session_timeout;
            if !self.retirement.marks.is_empty() {
                // An idle group's clock falls behind the times that retries carry.
                self.tick();
            }
            self.retirement.marks.push_back(self.cluster_time());
            if let [idle_since, retried_by, _] = *self.retirement.marks.make_contiguous() {
                self.retirement.marks.pop_front();
                self.retirement.sweep = Some((SessionCursor::FIRST, idle_since));
                self.marks.sessions_complete_from = self.marks.sessions_complete_from.max(retried_by);
                self.overlay.log_record(keys::MARKS, &self.marks);
            }
        }
        let Some((from, idle_since)) = self.retirement.sweep.filter(|_| !self.disk_full) else { return Ok(()) };
        let (places, mut next) = self.sessions_from(store, from, |_, usage| usage.used_at < idle_since)?;
        let effort_before = self.effort;
        for (done, place) in places.into_iter().enumerate() {
            if done > 0 && self.sessions_fill_turn(effort_before) {
                next = Some(place);
                break;
            }
            // The catalog's group runs no client's writes.
            let publishes = self.group != GroupId::CATALOG;
            self.sessions.take(self.overlay.view(store), place.session)?.retire(&mut self.overlay, publishes);
        }
        self.retirement.sweep = next.map(|next| (next, idle_since));
        if self.now.instant >= self.retirement.mark_due {
            self.hurry_upkeep();
        }
        Ok(())
    }

    /// A turn's worth of the live sessions that are `wanted`, or of the unpublished ones, and where to go on from.
    fn sessions_from(
        &mut self,
        store: &dyn Store,
        from: SessionCursor,
        wanted: impl Fn(SessionId, Usage) -> bool,
    ) -> Result<(Vec<SessionCursor>, Option<SessionCursor>), StoreError> {
        let (start, end) = match from.is_idle {
            false => (keys::session(from.session), keys::SESSIONS_END),
            true => (keys::unpublished(from.session), keys::UNPUBLISHED_END),
        };
        let scan = Scan { table: Table::Records, start: &start, end, reverse: false, one_document: false };
        let (mut rows, mut places, mut examined) = (self.overlay.view(store).scan(scan), Vec::new(), 0);
        while rows.advance()? {
            let id = keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?;
            let place = SessionCursor { is_idle: from.is_idle, ..SessionCursor::start_of(id) };
            if places.len() == SESSIONS_PER_TURN || examined >= ROWS_PER_TURN {
                return Ok((places, Some(place)));
            }
            // The row has the session's last receipt, and so any document that `findAndModify` returned.
            let bulk = rows_in(rows.value().len());
            examined += 1 + bulk;
            self.effort += bulk;
            places.extend(wanted(id, usage(rows.value())?).then_some(place));
        }
        Ok((places, None))
    }
}

fn is_for(name: Option<NameHash>, session: SessionId, names: NameFilter) -> bool {
    name.is_none_or(|name| names.includes(NameFilter::of(session, name)))
}
