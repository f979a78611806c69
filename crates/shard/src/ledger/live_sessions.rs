//! The sessions that have written lately: passing them on to another group, and retiring those that fall idle.
//!
//! Invariant: a session is either listed, or every copy of its writes carries a cluster time below
//! `Marks::sessions_complete_from`. That rests on a driver retrying within `ShardConfig::session_timeout`. Idleness is
//! judged by this primary's own stopwatch, so a clock that jumps retires nobody early.
//!
//! A client that was frozen can still retry its last write later than that, with a fresh time. So its number must be
//! refused wherever the write could ever run. A router *publishes* it to every group, and until then its session is
//! listed too, after the live ones.

use std::collections::{BTreeSet, VecDeque};

use waybill_protocol::{
    CollectionId, GroupId, Instant, LiveSession, NameFilter, NameHash, Reply, SessionCursor, SessionId, SessionPage,
    Timestamp, TransactionId, encoded_size,
};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::{Result, damaged, disk_full};
use crate::base::keys;
use crate::base::wait::{Progress, Wait};
use crate::data::observer::Observer;
use crate::env::Env;
use crate::env::budget::rows_in;
use crate::ledger::Ledger;
use crate::ledger::sessions::{Usage, stored_usage, usage};
use crate::log::Log;
use crate::log::marks::Marks;

/// Each costs a read and a write or two, so this many make a short slice.
const SESSIONS_PER_SLICE: usize = 200;
/// Passing one over costs far less.
const ROWS_PER_SLICE: usize = 10 * SESSIONS_PER_SLICE;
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

impl Ledger {
    /// For a copy of all of them. Each page takes two rounds of replication, so short ones would make a million take
    /// minutes.
    pub(crate) fn long_session_page(
        &mut self,
        env: &mut Env,
        log: &Log,
        store: &dyn Store,
        from: SessionCursor,
    ) -> Result<SessionPage, StoreError> {
        let mut page = self.session_page(env, log, store, from, None, |_| false)?;
        while let Some(from) = page.next
            && page.sessions.len() < env.config().rows_per_turn as usize
            && encoded_size(&page.sessions) < PAGE_BYTES / 4
            && !env.break_is_overdue()
        {
            let more = self.session_page(env, log, store, from, None, |_| false)?;
            page.sessions.extend(more.sessions);
            page.next = more.next;
        }
        Ok(page)
    }

    fn session_page(
        &mut self,
        env: &mut Env,
        log: &Log,
        store: &dyn Store,
        from: SessionCursor,
        name: Option<NameHash>,
        was_made: impl Fn(CollectionId) -> bool,
    ) -> Result<SessionPage, StoreError> {
        let users = name.and_then(|name| self.new_names.users_of(name, was_made));
        let mut slice_from = |from| match users {
            Some(users) => sessions_among(env, log, store, from, users),
            None => sessions_from(env, log, store, from, |session, usage| is_for(name, session, usage.names)),
        };
        let (mut places, mut next) = slice_from(from)?;
        if next.is_none() && !from.is_idle {
            let idle;
            (idle, next) = slice_from(SessionCursor::FIRST_IDLE)?;
            places.extend(idle);
        }
        let (mut sessions, mut room) = (Vec::new(), PAGE_BYTES);
        for place in places {
            if room == 0 {
                next = Some(place);
                break;
            }
            let from = if (place.is_idle, place.session) == (from.is_idle, from.session) { from } else { place };
            let session = self.take(log.view(store), place.session)?;
            let (summary, rest) = session.summary(log.view(store), from, &mut room)?;
            self.put_back(session);
            sessions.push(summary);
            if rest.is_some() {
                next = rest;
                break;
            }
        }
        Ok(SessionPage { sessions, next, complete_from: log.marks().sessions_complete_from, key_zones: self.key_zones })
    }

    fn adopt_session(
        &mut self,
        log: &mut Log,
        observer: &mut impl Observer,
        store: &dyn Store,
        other: &LiveSession,
    ) -> Result<(), StoreError> {
        let mut session = self.take(log.view(store), other.id)?;
        if session.adopt(store, log, other)? {
            observer.note_adoption();
        }
        self.put_back_changed(log, session);
        Ok(())
    }

    pub(crate) fn bar_expired(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        store: &dyn Store,
        ids: &[TransactionId],
        progress: &mut Progress,
    ) -> Result<()> {
        if env.disk_full() {
            return Err(disk_full());
        }
        self.for_each_session(env, ids, progress, |this, id| {
            this.take(log.view(store), id.session)?.bar(store, log, id.number)
        })
    }

    /// Goes on from where the request's last slice ended.
    fn for_each_session<T>(
        &mut self,
        env: &mut Env,
        items: &[T],
        progress: &mut Progress,
        mut work: impl FnMut(&mut Self, &T) -> Result<(), StoreError>,
    ) -> Result<()> {
        let spent_before = env.spent();
        for item in &items[progress.sessions_done..] {
            work(self, item)?;
            progress.sessions_done += 1;
            if progress.sessions_done < items.len() && self.sessions_fill_slice(env, spent_before) {
                return Err(Wait::Until(env.now().instant).into());
            }
        }
        Ok(())
    }

    fn sessions_fill_slice(&mut self, env: &mut Env, spent_before: usize) -> bool {
        env.charge(self.take_cost());
        env.has_used_slice(spent_before)
    }

    /// A session goes after two timeouts: one in which its driver may retry, and one for idle clients to catch up.
    /// Returns whether the sweep has fallen a whole cycle behind.
    pub(crate) fn retire_idle_sessions(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        store: &dyn Store,
    ) -> Result<bool, StoreError> {
        self.new_names.end_old(env.now().instant);
        if env.now().instant >= self.retirement.mark_due && self.retirement.sweep.is_none() {
            self.retirement.mark_due = env.now().instant + env.config().session_timeout;
            if !self.retirement.marks.is_empty() {
                // An idle group's clock falls behind the times that retries carry.
                log.tick(env);
            }
            self.retirement.marks.push_back(log.cluster_time(env.now().instant));
            if let [idle_since, retried_by, _] = *self.retirement.marks.make_contiguous() {
                self.retirement.marks.pop_front();
                self.retirement.sweep = Some((SessionCursor::FIRST, idle_since));
                let sessions_complete_from = log.marks().sessions_complete_from.max(retried_by);
                log.set_marks(Marks { sessions_complete_from, ..*log.marks() });
            }
        }
        let Some((from, idle_since)) = self.retirement.sweep.filter(|_| !env.disk_full()) else { return Ok(false) };
        let (places, mut next) = sessions_from(env, log, store, from, |_, usage| usage.used_at < idle_since)?;
        let spent_before = env.spent();
        for (done, place) in places.into_iter().enumerate() {
            if done > 0 && self.sessions_fill_slice(env, spent_before) {
                next = Some(place);
                break;
            }
            // The catalog's group runs no client's writes.
            let publishes = env.group() != GroupId::CATALOG;
            self.take(log.view(store), place.session)?.retire(log, publishes);
        }
        self.retirement.sweep = next.map(|next| (next, idle_since));
        Ok(env.now().instant >= self.retirement.mark_due)
    }

    pub(crate) fn adopt_sessions(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        observer: &mut impl Observer,
        store: &dyn Store,
        sessions: &[LiveSession],
        progress: &mut Progress,
    ) -> Result<()> {
        self.for_each_session(env, sessions, progress, |this, session| {
            this.adopt_session(log, observer, store, session)
        })
    }

    pub(crate) fn page_of_sessions(
        &mut self,
        env: &mut Env,
        log: &Log,
        store: &dyn Store,
        from: SessionCursor,
        name: Option<NameHash>,
        was_made: impl Fn(CollectionId) -> bool,
    ) -> Result<SessionPage, StoreError> {
        if name.is_none() {
            self.long_session_page(env, log, store, from)
        } else {
            self.session_page(env, log, store, from, name, was_made)
        }
    }
}

pub(crate) fn list_expired(log: &Log, store: &dyn Store, from: SessionId, only_unpublished: bool) -> Result<Reply> {
    let (start, end) = match only_unpublished {
        true => (keys::unpublished(from), keys::UNPUBLISHED_END),
        false => (keys::idle_session(from), keys::IDLE_SESSIONS_END),
    };
    let scan = Scan { table: Table::Records, start: &start, end, reverse: false, one_document: false };
    let (mut rows, mut ids, mut examined) = (log.view(store).scan(scan), Vec::new(), 0);
    while rows.advance()? {
        let session = keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?;
        if ids.len() == SESSIONS_PER_SLICE || examined == ROWS_PER_SLICE {
            return Ok(Reply::Expired { ids, next: Some(session) });
        }
        examined += 1;
        ids.extend(usage(rows.value())?.expired.map(|number| TransactionId { session, number }));
    }
    Ok(Reply::Expired { ids, next: None })
}

pub(crate) fn note_published(log: &mut Log, store: &dyn Store, ids: &[TransactionId]) -> Result<(), StoreError> {
    for id in ids {
        let key = keys::unpublished(id.session);
        // A later write may have expired since it was listed.
        if stored_usage(log.view(store), &key)?.is_some_and(|usage| usage.expired == Some(id.number)) {
            log.delete_record(key);
        }
    }
    Ok(())
}

/// A slice's worth of the live sessions that are `wanted`, or of the unpublished ones, and where to go on from.
fn sessions_from(
    env: &mut Env,
    log: &Log,
    store: &dyn Store,
    from: SessionCursor,
    wanted: impl Fn(SessionId, Usage) -> bool,
) -> Result<(Vec<SessionCursor>, Option<SessionCursor>), StoreError> {
    let (start, end) = match from.is_idle {
        false => (keys::session(from.session), keys::SESSIONS_END),
        true => (keys::unpublished(from.session), keys::UNPUBLISHED_END),
    };
    let scan = Scan { table: Table::Records, start: &start, end, reverse: false, one_document: false };
    let (mut rows, mut places, mut examined) = (log.view(store).scan(scan), Vec::new(), 0);
    while rows.advance()? {
        let id = keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?;
        let place = SessionCursor { is_idle: from.is_idle, ..SessionCursor::start_of(id) };
        if places.len() == SESSIONS_PER_SLICE || examined >= ROWS_PER_SLICE {
            return Ok((places, Some(place)));
        }
        // The row has the session's last receipt, and so any document that `findAndModify` returned.
        let bulk = rows_in(rows.value().len());
        examined += 1 + bulk;
        env.charge(bulk);
        places.extend(wanted(id, usage(rows.value())?).then_some(place));
    }
    Ok((places, None))
}

/// As `sessions_from`, when only these are wanted.
fn sessions_among(
    env: &mut Env,
    log: &Log,
    store: &dyn Store,
    from: SessionCursor,
    wanted: &BTreeSet<SessionId>,
) -> Result<(Vec<SessionCursor>, Option<SessionCursor>), StoreError> {
    let mut candidates =
        wanted.range(from.session..).map(|&id| SessionCursor { is_idle: from.is_idle, ..SessionCursor::start_of(id) });
    let mut places = Vec::new();
    for place in candidates.by_ref().take(SESSIONS_PER_SLICE) {
        let key = if place.is_idle { keys::unpublished(place.session) } else { keys::session(place.session) };
        env.charge(1);
        places.extend(stored_usage(log.view(store), &key)?.map(|_| place));
    }
    Ok((places, candidates.next()))
}

pub(crate) fn is_for(name: Option<NameHash>, session: SessionId, names: NameFilter) -> bool {
    name.is_none_or(|name| names.includes(NameFilter::of(session, name)))
}
