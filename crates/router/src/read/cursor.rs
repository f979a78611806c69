//! Results that outlast their command. A cursor belongs to the session and the transaction that opened it, and
//! `getMore` checks it out on whichever thread it arrives.
//!
//! The `maxTimeMS` of the command that opened it covers all its batches, but not the time between them.

use std::pin::pin;
use std::time::Duration;

use rustc_hash::FxHashSet;
use waybill_document::Code;
use waybill_protocol::{Attempt, Document, Instant, SessionId};

use super::Reads;
use super::keepalive::KeptSessions;
use super::results::Results;
use crate::commit::Epoch;
use crate::config::Config;
use crate::error::{Advice, Cause, Result};
use crate::operation::{Operation, perform_noted};
use crate::routing::Owner;
use crate::runtime::{Sharded, Tenant, TimeLimit};
use crate::transaction::{CloseCursor, CursorId, Grounds, Transactions};

const FIRST_BATCH_DOCUMENTS: u32 = 101;
/// How long a change stream's `getMore` waits for an event, unless it says.
const AWAIT_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct Batching {
    /// Of the first batch; 101 if absent. It may be zero. No batch exceeds 16 MiB.
    pub size: Option<u32>,
    pub single_batch: bool,
    /// `noCursorTimeout`.
    pub keep_when_idle: bool,
}

#[derive(Clone, Debug)]
pub struct Batch {
    pub documents: Vec<Document>,
    /// Absent when there is no more.
    pub cursor: Option<CursorId>,
    /// A change stream's `postBatchResumeToken`.
    pub resume_token: Option<Document>,
}

#[derive(Default)]
pub(crate) struct Cursors(Sharded<CursorId, Cursor>);

struct Cursor {
    namespace: String,
    tenant: Option<Tenant>,
    session: Option<SessionId>,
    attempt: Option<Attempt>,
    epoch: Epoch,
    grounds: Grounds,
    keep_when_idle: bool,
    is_change_stream: bool,
    used: Instant,
    time_left: Option<Duration>,
    /// Absent while a `getMore` has them.
    results: Option<Box<Results>>,
}

/// Closes a cursor whose `getMore` ends in any way but putting it back, since some of its results are then lost.
struct CheckedOut<'w>(&'w Reads, Option<CursorId>);

impl Batching {
    pub(super) fn first_size(&self) -> u32 {
        self.size.unwrap_or(FIRST_BATCH_DOCUMENTS)
    }
}

impl Cursor {
    /// The session that it lives as long as.
    fn kept_by(&self) -> Option<SessionId> {
        self.session.filter(|_| self.keep_when_idle)
    }
}

impl Cursors {
    pub(crate) fn count(&self) -> u64 {
        self.0.shards().map(|shard| shard.len() as u64).sum()
    }

    pub(crate) fn change_streams(&self) -> u64 {
        self.0.shards().map(|shard| shard.values().filter(|cursor| cursor.is_change_stream).count() as u64).sum()
    }

    pub(crate) fn expire(&self, now: Instant, config: &Config, kept: &KeptSessions) {
        let mut sessions = FxHashSet::default();
        self.0.shards().for_each(|shard| sessions.extend(shard.values().filter_map(Cursor::kept_by)));
        let idle = kept.review(&sessions, now, config);
        for mut shard in self.0.shards() {
            shard.retain(|_, cursor| {
                let limit = if cursor.keep_when_idle { config.session_idle_limit } else { config.cursor_idle_limit };
                let is_kept = cursor.kept_by().is_some_and(|session| !idle.contains(&session));
                is_kept || cursor.results.is_none() || now - cursor.used < limit
            });
        }
    }

    pub(crate) fn rest_on(&self, id: CursorId, grounds: &Grounds) {
        if let Some(cursor) = self.0.shard(&id).get_mut(&id) {
            cursor.grounds.extend(grounds);
        }
    }

    pub(super) fn kill_where(&self, is_ended: impl Fn(SessionId, &Grounds) -> bool) {
        for mut shard in self.0.shards() {
            shard.retain(|_, cursor| !cursor.session.is_some_and(|session| is_ended(session, &cursor.grounds)));
        }
    }

    fn check_room(&self, tenant: Option<Tenant>, config: &Config, cursors_max: usize) -> Result<(), Cause> {
        let (count, share) = (self.count() as usize, cursors_max / 2);
        let owned = || self.0.shards().map(|shard| shard.values().filter(|it| it.tenant == tenant).count());
        let holder = match tenant {
            _ if count >= cursors_max => "router",
            Some(_) if count >= share && owned().sum::<usize>() >= share => {
                if config.access.is_enforced {
                    "user"
                } else {
                    "client"
                }
            }
            _ => return Ok(()),
        };
        let message = format!("this {holder} has too many open cursors; close some, or see the setting cursors_max");
        Err(Cause::new(Code::OperationFailed, message))
    }

    fn contains(&self, id: CursorId) -> bool {
        self.0.shard(&id).contains_key(&id)
    }
}

impl Reads {
    /// Whether there was such a cursor.
    pub fn kill_cursor(&self, cursor: CursorId) -> bool {
        self.process().cursors.0.shard(&cursor).remove(&cursor).is_some()
    }

    pub fn is_change_stream(&self, id: CursorId) -> bool {
        self.process().cursors.0.shard(&id).get(&id).is_some_and(|cursor| cursor.is_change_stream)
    }

    pub fn has_cursor(&self, cursor: CursorId) -> bool {
        self.process().cursors.contains(cursor)
    }

    /// Whether the cursor exists and is not this user's.
    pub fn is_foreign_cursor(&self, cursor: CursorId, owner: &Owner) -> bool {
        let shard = self.process().cursors.0.shard(&cursor);
        shard.get(&cursor).is_some_and(|cursor| !cursor.session.is_some_and(|session| owner.owns(session)))
    }

    /// For `endSessions`: aborts their open transactions and closes their cursors.
    pub fn end_sessions(&self, sessions: &[SessionId]) {
        sessions.iter().for_each(|&id| self.abort_open_in(id, "its session was ended"));
        let ended: FxHashSet<_> = sessions.iter().collect();
        self.process().cursors.kill_where(|session, _| ended.contains(&session));
    }

    pub fn end_sessions_where(&self, is_ended: impl Fn(SessionId) -> bool) {
        self.end_work_where("its session was killed", |session, _| is_ended(session));
    }

    /// Aborts open transactions and closes cursors.
    pub(crate) fn end_work_where(&self, reason: &str, is_ended: impl Fn(SessionId, &Grounds) -> bool) {
        self.abort_open_where(reason, &is_ended);
        self.process().cursors.kill_where(is_ended);
    }

    pub(crate) fn rest_cursor_on(&self, id: CursorId, grounds: &Grounds) {
        self.process().cursors.rest_on(id, grounds);
    }

    pub(crate) fn expire_cursors(&self) {
        self.process().cursors.expire(self.now().instant, self.config(), &self.process().kept_sessions);
    }
}

impl Operation {
    /// The one that this command has left open.
    pub fn opened_cursor(&self) -> Option<CursorId> {
        self.opened_cursor
    }

    /// A cursor over documents that the caller made, as for `listCollections` or `bulkWrite`'s results.
    pub async fn cursor_over(
        &mut self,
        namespace: &str,
        documents: Vec<Document>,
        batching: Batching,
    ) -> Result<Batch> {
        // These may be the results of the write that aborted the transaction, and then no `getMore` could follow.
        if self.check_open().is_err() {
            return Ok(Batch { documents, cursor: None, resume_token: None });
        }
        self.cursor_over_results(namespace, Results::of_list(documents), batching).await
    }

    pub(super) async fn cursor_over_results(
        &mut self,
        namespace: &str,
        results: Results,
        batching: Batching,
    ) -> Result<Batch> {
        if !self.is_noted {
            self.fix_snapshot();
        }
        perform_noted!(self, self.first_batch(namespace, results, batching))
    }

    pub async fn get_more(&mut self, namespace: &str, cursor: CursorId, size: Option<u32>) -> Result<Batch> {
        self.take_await_time(cursor);
        // A transaction holds locks meanwhile, and can be run again.
        self.outlasts_overload = self.transaction().is_none();
        let mut batch = perform_noted!(self, self.next_batch(namespace, cursor, size));
        // The failure has closed the cursor, so a driver that tried again would only hide the cause behind `CursorNotFound`.
        if let Err(error) = &mut batch
            && error.advice == Advice::BackOff
        {
            error.advice = Advice::None;
        }
        batch
    }

    /// For a cursor that waits, `maxTimeMS` is how long to wait, and no reason to fail.
    fn take_await_time(&mut self, id: CursorId) {
        let mut shard = self.worker.process().cursors.0.shard(&id);
        if let Some(results) = shard.get_mut(&id).and_then(|cursor| cursor.results.as_mut()).filter(|it| it.awaits()) {
            let deadline = self.worker.now().instant + self.limit.left().unwrap_or(AWAIT_TIME);
            results.changes.iter_mut().for_each(|stream| stream.wait_until(deadline));
            results.tail.iter_mut().for_each(|tail| tail.deadline = Some(deadline));
            self.limit = self.worker.time_limit(None);
        }
    }

    pub(super) async fn first_batch(
        &mut self,
        namespace: &str,
        mut results: Results,
        batching: Batching,
    ) -> Result<Batch, Cause> {
        let documents = results.batch(self, batching.first_size() as usize, !batching.single_batch).await?;
        let resume_token = results.resume_token(&documents);
        if batching.single_batch || results.is_exhausted() {
            return Ok(Batch { documents, cursor: None, resume_token });
        }
        self.worker.process().cursors.check_room(
            self.tenant,
            self.worker.config(),
            self.worker.tuning().cursors_max,
        )?;
        results.put_aside(&self.share())?;
        let cursor = Cursor {
            namespace: namespace.to_owned(),
            tenant: self.tenant,
            session: self.session,
            attempt: self.transaction().map(|transaction| transaction.attempt()),
            epoch: self.loss_guard.epoch(),
            grounds: Grounds::default(),
            keep_when_idle: batching.keep_when_idle,
            is_change_stream: results.changes.is_some(),
            used: self.worker.now().instant,
            time_left: self.limit.left().filter(|_| !results.awaits()),
            results: Some(Box::new(results)),
        };
        let id = CursorId((self.worker.random() >> 1) as i64 | 1);
        self.worker.process().cursors.0.shard(&id).insert(id, cursor);
        self.opened_cursor = Some(id);
        if let Some(transaction) = self.transaction_mut() {
            transaction.cursors.push(id);
        }
        Ok(Batch { documents, cursor: Some(id), resume_token })
    }

    pub(super) async fn next_batch(
        &mut self,
        namespace: &str,
        id: CursorId,
        size: Option<u32>,
    ) -> Result<Batch, Cause> {
        let worker = self.worker.clone();
        let cursors = &worker.process().cursors;
        let (mut results, time_left) = self.check_out_cursor(namespace, id)?;
        let mut checked_out = CheckedOut(&worker, Some(id));
        if time_left == Some(Duration::ZERO) {
            return Err(TimeLimit::exceeded());
        }
        let limit = worker.time_limit(time_left);
        let size = size.filter(|&size| size > 0).map_or(usize::MAX, |size| size as usize);
        let documents = limit.clone().apply(pin!(results.batch(self, size, true))).await?;
        let resume_token = results.resume_token(&documents);
        if results.is_exhausted() && !(self.is_exhaust && documents.len() == size) {
            drop(checked_out);
            if let Some(transaction) = self.transaction_mut() {
                transaction.cursors.retain(|&cursor| cursors.contains(cursor));
            }
            return Ok(Batch { documents, cursor: None, resume_token });
        }
        results.put_aside(&self.share())?;
        results.changes.iter_mut().for_each(|stream| stream.read_ahead(self));
        if time_left.is_some() {
            // The clock stands still during a turn, so a batch that never waited would be free.
            Box::pin(worker.pacer().pause()).await;
        }
        checked_out.1 = None;
        let mut shard = cursors.0.shard(&id);
        let cursor = shard.get_mut(&id).ok_or_else(|| Cause::new(Code::CursorKilled, "the cursor was killed"))?;
        (cursor.results, cursor.used, cursor.time_left) = (Some(results), worker.now().instant, limit.left());
        Ok(Batch { documents, cursor: Some(id), resume_token })
    }

    /// Before a transaction writes to a collection. A group shows it all its writes so far, so a cursor that went on reading
    /// could meet a document again, or miss one.
    pub(crate) async fn read_cursors_to_end(&mut self, written: &str) -> Result<(), Cause> {
        let worker = self.worker.clone();
        let cursors = &worker.process().cursors;
        for id in self.transaction().map(|transaction| transaction.cursors.clone()).unwrap_or_default() {
            let take = |it: &mut Cursor| {
                Some((it.results.take_if(|results| results.has_more_to_read(&it.namespace, written))?, it.time_left))
            };
            let Some((mut results, time_left)) = cursors.0.shard(&id).get_mut(&id).and_then(take) else { continue };
            let mut checked_out = CheckedOut(&worker, Some(id));
            results.read_to_end(self, &worker.time_limit(time_left)).await?;
            results.put_aside(&self.share())?;
            checked_out.1 = None;
            if let Some(cursor) = cursors.0.shard(&id).get_mut(&id) {
                cursor.results = Some(results);
            }
        }
        Ok(())
    }

    fn check_out_cursor(&mut self, namespace: &str, id: CursorId) -> Result<(Box<Results>, Option<Duration>), Cause> {
        let refuse = |code, problem: &str| Cause::new(code, format!("cursor id {} {problem}", id.0));
        let mut shard = self.worker.process().cursors.0.shard(&id);
        let cursor = shard.get_mut(&id).ok_or_else(|| refuse(Code::CursorNotFound, "not found"))?;
        if cursor.namespace != namespace {
            return Err(refuse(Code::Unauthorized, "belongs to a different namespace"));
        }
        if cursor.session != self.session {
            return Err(refuse(Code(50738), "belongs to a different session"));
        }
        if cursor.attempt != self.transaction().map(|transaction| transaction.attempt()) {
            return Err(refuse(Code(50741), "must be read in the transaction that opened it, and only there"));
        }
        self.loss_guard.set_epoch(cursor.epoch);
        let results = cursor.results.take().ok_or_else(|| refuse(Code::CursorInUse, "is already in use"))?;
        Ok((results, cursor.time_left))
    }
}

impl Drop for CheckedOut<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.1 {
            self.0.kill_cursor(id);
        }
    }
}

impl CloseCursor for Transactions {
    fn close_cursor(&self, cursor: CursorId) {
        Reads::of(self).kill_cursor(cursor);
    }
}
