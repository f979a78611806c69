//! Requests that cannot run yet, and the rules that keep them from waiting for ever.
//!
//! Deadlocks are broken by wound-wait, but only a holder that is itself stalled is wounded: every transaction in a
//! deadlock is, while one that is running will soon release its locks anyway. A prepared holder waits for nothing
//! here, so it is in no deadlock, and it is never wounded.
//!
//! The exception is for a write outside a transaction that has long been losing its document to one holder after another.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_document::Code;
use waybill_protocol::{
    AbortReason, Attempt, CommitRequest, Instant, LinkId, NodeMessage, Request, RequestId, Stall, Timestamp, Write,
    WriteScope, request,
};
use waybill_storage::{Miss, Store, StoreError};

use crate::env::effort::KEYS_PER_ROW;
use crate::env::halt::fail;
use crate::log::outbox::{Gate, Round};
use crate::schedule::windows::{Need, Windows};
use crate::serve::read_locks::is_read_lock;
use crate::shard::{Shard, Task};
use crate::txn::locks::{LockKey, Locks};
use crate::txn::prepared::PreparedTransaction;
use crate::txn::rank::priority_batch;

/// A transaction that has waited this long for a lock counts as stalled, and its read locks give way.
const SUSPECT_DEADLOCK: Duration = Duration::from_millis(1);

/// An older waiter may wound one that has been stalled for this long. Most stalls are behind a transaction that is about
/// to commit, and on a busy document each needless wound brings a rerun that is older still, and wounds in its turn.
const WOUND_AFTER: Duration = Duration::from_millis(5);

/// After this long any waiter may. It is probably behind a transaction that needs an electing group, and the queue
/// that forms behind it would spread that outage to healthy groups.
const SUSPECT_OUTAGE: Duration = Duration::from_millis(100);

/// If more than this share a lock, only the first writers in line look for one to wound. They have the best ranks, and
/// after `SUSPECT_OUTAGE` any waiter will do, so no deadlock outlasts that.
const FEW_HOLDERS: usize = 16;

/// Well within the silence after which a router suspects an outage.
const REPORT_PROGRESS_EVERY: Duration = Duration::from_millis(5);

const NEVER: Instant = Instant(Duration::MAX);

#[derive(Clone, Debug)]
pub(crate) enum Wait {
    /// For the outcome of the prepared transaction that holds this lock.
    ToRead(LockKey),
    ToWrite(LockKey),
    Until(Instant),
    /// For the thread, with this rank; see `effort`.
    Backlog(Instant),
    /// For these rows to be brought into memory; see `prefetch`.
    Disk(Vec<Miss>),
    /// For room on its link; see `windows`.
    Link(Need),
    /// For a backup to have answered; see `dating`.
    Round(Round),
}

/// Names one spell of waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
pub(crate) struct Waiting {
    parked: FxHashMap<Ticket, Parked>,
    by_request: FxHashMap<(LinkId, RequestId), Ticket>,
    reviews: BTreeSet<(Instant, Ticket)>,
    backlog: BTreeSet<(Instant, Ticket)>,
    for_rounds: BTreeSet<(Round, Ticket)>,
    pub(crate) windows: Windows,
    last_ticket: Ticket,
}

struct Parked {
    task: Task,
    wait: Wait,
    review_at: Instant,
}

impl Waiting {
    pub(crate) fn len(&self) -> usize {
        self.parked.len()
    }

    pub(crate) fn contains(&self, link: LinkId, id: RequestId) -> bool {
        self.by_request.contains_key(&(link, id))
    }

    pub(crate) fn is_parked(&self, ticket: Ticket) -> bool {
        self.parked.contains_key(&ticket)
    }

    pub(crate) fn for_documents(&self) -> impl Iterator<Item = (&crate::log::keys::DocumentKey, &Task)> {
        self.parked.values().filter_map(|parked| match &parked.wait {
            Wait::ToRead(LockKey::Document(key)) | Wait::ToWrite(LockKey::Document(key)) => Some((key, &parked.task)),
            _ => None,
        })
    }

    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// The rank of the first in the backlog, which is when it should have run.
    pub(crate) fn backlog_due(&self) -> Option<Instant> {
        self.backlog.first().map(|&(rank, _)| rank)
    }

    pub(crate) fn take_backlogged(&mut self, locks: &mut Locks) -> Option<Task> {
        let &(_, ticket) = self.backlog.first()?;
        self.take(locks, ticket)
    }

    pub(crate) fn next_review(&self) -> Option<Instant> {
        self.reviews.first().map(|&(at, _)| at)
    }

    pub(crate) fn take(&mut self, locks: &mut Locks, ticket: Ticket) -> Option<Task> {
        let Parked { task, wait, review_at, .. } = self.parked.remove(&ticket)?;
        self.reviews.remove(&(review_at, ticket));
        self.by_request.remove(&(task.link, task.id));
        match &wait {
            Wait::ToWrite(key) => locks.dequeue(key, ticket, task.rank),
            Wait::Backlog(rank) => drop(self.backlog.remove(&(*rank, ticket))),
            Wait::Link(need) => self.windows.dequeue(task.link, *need, (task.arrived, ticket)),
            Wait::Round(round) => drop(self.for_rounds.remove(&(*round, ticket))),
            Wait::ToRead(_) | Wait::Until(_) | Wait::Disk(_) => {}
        }
        Some(task)
    }

    pub(crate) fn cancel(&mut self, locks: &mut Locks, link: LinkId, id: RequestId) {
        if let Some(&ticket) = self.by_request.get(&(link, id)) {
            self.take(locks, ticket);
        }
    }

    pub(crate) fn cancel_link(&mut self, locks: &mut Locks, link: LinkId) {
        let ids: Vec<_> = self.by_request.keys().filter(|(from, _)| *from == link).copied().collect();
        ids.into_iter().for_each(|(link, id)| self.cancel(locks, link, id));
    }

    /// Has the request run again at once, whatever it was waiting for.
    pub(crate) fn interrupt(&mut self, locks: &mut Locks, ticket: Ticket, now: Instant) {
        if let Some(parked) = self.parked.get_mut(&ticket) {
            if let Wait::ToWrite(key) = std::mem::replace(&mut parked.wait, Wait::Until(now)) {
                locks.dequeue(&key, ticket, parked.task.rank);
            }
            self.review(ticket, now);
        }
    }

    pub(crate) fn handle_confirmed(&mut self, through: Round, now: Instant) {
        while let Some(&(round, ticket)) = self.for_rounds.first()
            && round <= through
        {
            self.for_rounds.pop_first();
            self.review(ticket, now);
        }
    }

    /// For how long it has waited for this one holder. In a queue that is moving, giving up would only add a rerun.
    fn time_behind(&mut self, ticket: Ticket, holder: Option<&Attempt>, now: Instant) -> Duration {
        let (Some(Parked { task, .. }), Some(&holder)) = (self.parked.get_mut(&ticket), holder) else {
            return Duration::ZERO;
        };
        task.behind.take_if(|(earlier, _)| *earlier != holder);
        now - task.behind.get_or_insert((holder, now)).1
    }

    /// Moves an increment up to its priority batch. Returns its transaction's new rank.
    fn join_priority_batch(
        &mut self,
        locks: &mut Locks,
        ticket: Ticket,
        now: Timestamp,
    ) -> Option<(Attempt, Timestamp)> {
        let Some(Parked { task, wait: Wait::ToWrite(key), .. }) = self.parked.get_mut(&ticket) else { return None };
        let rank = priority_batch(&task.request, task.rank, now)?;
        locks.dequeue(key, ticket, std::mem::replace(&mut task.rank, rank));
        locks.enqueue(&Wait::ToWrite(key.clone()), ticket, task.rank, false);
        writer(&task.request).map(|(attempt, _)| (attempt, rank))
    }

    fn review(&mut self, ticket: Ticket, at: Instant) {
        if let Some(parked) = self.parked.get_mut(&ticket) {
            self.reviews.remove(&(std::mem::replace(&mut parked.review_at, at), ticket));
            self.reviews.insert((at, ticket));
        }
    }
}

/// The attempt and age of the transaction that a request writes for.
fn writer(request: &Request) -> Option<(Attempt, Timestamp)> {
    match request {
        Request::Write(write) => match write.scope {
            WriteScope::Transaction { participation, age, .. } => Some((participation.attempt, age)),
            WriteScope::Alone { .. } => None,
        },
        _ => None,
    }
}

pub(crate) fn wounds_from(request: &Request) -> Option<Timestamp> {
    match request {
        Request::Write(Write { scope: WriteScope::Transaction { wounds_from, .. }, .. }) => *wounds_from,
        _ => None,
    }
}

impl Shard {
    pub(crate) fn park(&mut self, mut task: Task, mut wait: Wait) {
        self.report_progress(&mut task);
        self.waiting.last_ticket.0 += 1;
        let ticket = self.waiting.last_ticket;
        let review_at = match wait {
            Wait::Until(at) => at,
            Wait::Backlog(rank) => {
                self.waiting.backlog.insert((rank, ticket));
                NEVER
            }
            Wait::Link(need) => {
                self.waiting.windows.enqueue(task.link, need, (task.arrived, ticket));
                NEVER
            }
            Wait::Round(round) => {
                self.waiting.for_rounds.insert((round, ticket));
                NEVER
            }
            Wait::Disk(ref mut misses) => {
                self.counters.disk_waits += 1;
                self.prefetches.begin(std::mem::take(misses), Some(ticket), self.now.instant);
                NEVER
            }
            Wait::ToRead(ref key) | Wait::ToWrite(ref key) => {
                assert!(!self.locks.holders(key).is_empty(), "a request would wait for ever on {key:?}, which is free");
                self.counters.lock_waits += 1;
                if let LockKey::Document(document) = key {
                    self.hotspots.note(document, |heat| &mut heat.waits);
                    if let Wait::ToWrite(_) = wait {
                        self.waited_for.note(document, self.now.instant);
                    }
                }
                let open = writer(&task.request).and_then(|(attempt, _)| self.open.get_mut(attempt));
                // Only a transaction holds locks, so nothing else can be in a deadlock.
                self.now.instant
                    + open.map_or(SUSPECT_OUTAGE / 10, |open| {
                        open.parked = Some(ticket);
                        SUSPECT_DEADLOCK
                    })
            }
        };
        let is_busy = matches!(&wait, Wait::ToWrite(LockKey::Document(key)) if self.is_often_shared(key));
        self.locks.enqueue(&wait, ticket, task.rank, is_busy && writer(&task.request).is_none());
        self.waiting.by_request.insert((task.link, task.id), ticket);
        self.waiting.reviews.extend(Some((review_at, ticket)).filter(|_| review_at != NEVER));
        self.waiting.parked.insert(ticket, Parked { task, wait, review_at });
    }

    /// A batch that is getting on is not stalled, however long it takes, and whatever it has waited for before.
    fn report_progress(&mut self, task: &mut Task) {
        let Some((attempt, _)) = writer(&task.request) else { return };
        let Some(open) = self.open.get(attempt) else { return };
        let (statements, at) = task.reported;
        if open.partial.len() > statements && self.now.instant - at >= REPORT_PROGRESS_EVERY {
            task.reported = (open.partial.len(), self.now.instant);
            self.outbox.send(task.link, NodeMessage::Queued { id: task.id, stall: Stall::Running }, Gate::default());
            self.note_stall(attempt, open.stall_elsewhere);
        }
    }

    pub(crate) fn run_woken(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        while let Some(ticket) = self.locks.next_woken() {
            if let Some(task) = self.waiting.take(&mut self.locks, ticket) {
                // A writer that is put off loses its place in the queue, which is better only than an election.
                if matches!(task.request, Request::Read(_)) || self.break_is_overdue() {
                    self.run_or_defer(store, task)?;
                } else {
                    self.run(store, task)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn review_waiters(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        // Listed first, so that a request that yields again waits for the next call.
        let (turn, effort_before) = (self.config.rows_per_turn as usize, self.effort);
        let due = self.waiting.reviews.range(..=(self.now.instant, Ticket(u64::MAX)));
        for ticket in due.map(|&(_, ticket)| ticket).take(turn).collect::<Vec<_>>() {
            if self.effort - effort_before >= turn {
                break;
            }
            self.review_waiter(store, ticket)?;
            self.run_woken(store)?;
        }
        Ok(())
    }

    fn review_waiter(&mut self, store: &dyn Store, ticket: Ticket) -> Result<(), StoreError> {
        let time = self.timeline.clock().max(self.now.wall);
        if let Some((attempt, rank)) = self.waiting.join_priority_batch(&mut self.locks, ticket, time) {
            self.open.get_mut(attempt).into_iter().for_each(|open| open.rank = open.rank.min(rank));
        }
        let Some(Parked { task, wait, .. }) = self.waiting.parked.get(&ticket) else { return Ok(()) };
        let (Wait::ToRead(key) | Wait::ToWrite(key)) = wait else {
            return self.waiting.take(&mut self.locks, ticket).map_or(Ok(()), |task| self.run_or_defer(store, task));
        };
        // A vote gives up on a write that it follows, if that is overdue, and a decision goes round an increment.
        let goes_on = match task.request {
            Request::Commit(CommitRequest::Prepare(_)) => self.is_stuck(key),
            Request::Commit(CommitRequest::Decide(request::Decide { attempt, .. }))
            | Request::Commit(CommitRequest::DecideWithout(request::DecideWithout { attempt, .. })) => {
                task.progress.first_blocked.is_some_and(|since| self.has_waited_long(attempt, since))
            }
            _ => false,
        };
        if goes_on {
            return self.waiting.take(&mut self.locks, ticket).map_or(Ok(()), |task| self.run(store, task));
        }
        let mut newly_stalled = None;
        let (waiter, waited) = (writer(&task.request), self.now.instant - task.arrived);
        let stall = match waiter {
            Some(_) if self.keeps_right_of_way(&task.request, key) => Stall::Running,
            Some(_) if self.is_stuck(key) => Stall::Stranded,
            _ => Stall::Waiting,
        };
        if let Some((attempt, _)) = waiter
            && self.open.get(attempt).is_some_and(|open| open.stall.0 != stall)
        {
            self.outbox.send(task.link, NodeMessage::Queued { id: task.id, stall }, Gate::default());
            newly_stalled = Some(attempt);
        } else if self.holds_up_a_right_of_way(&task.request, key) {
            self.outbox.send(task.link, NodeMessage::Queued { id: task.id, stall: Stall::Stranded }, Gate::default());
        }
        let holders = match (wait, self.locks.holders(key)) {
            (Wait::ToWrite(_), few) if few.len() <= FEW_HOLDERS => few,
            (Wait::ToWrite(_), crowd) if self.locks.first_writers(key).any(|first| first == ticket) => crowd,
            // A reader waits only for holders that are prepared.
            _ => &[],
        };
        self.effort += 1 + holders.len() / KEYS_PER_ROW;
        let others = holders.iter().filter(|&&holder| waiter.is_none_or(|(attempt, _)| attempt != holder));
        let stalls = others.clone().filter_map(|&holder| Some(self.open.get(holder)?.stall));
        let woundable_at = stalls.filter(|(stall, _)| *stall == Stall::Waiting).map(|(_, since)| since + WOUND_AFTER);
        let review_at = self.now.instant + waited.clamp(SUSPECT_OUTAGE / 10, SUSPECT_OUTAGE);
        let review_at = woundable_at.filter(|&at| at > self.now.instant).fold(review_at, Instant::min);
        let others: Vec<_> = others.map(|&holder| (holder, self.grounds_to_wound(holder, key, task))).collect();
        let rank = waiter.filter(|_| matches!(wait, Wait::ToWrite(_))).map(|_| task.rank);
        let (key, for_a_read, mut victims) = (key.clone(), is_read_lock(&task.request), Vec::new());
        for (holder, grounds) in others {
            if !self.lapse_read_lock(&key, holder, grounds.is_some(), rank) {
                victims.extend(grounds.map(|reason| (holder, reason)));
            }
        }
        self.waiting.review(ticket, review_at);
        let behind_one = self.waiting.time_behind(ticket, self.locks.holders(&key).first(), self.now.instant);
        if let Some(attempt) = newly_stalled {
            self.note_stall(attempt, stall);
        }
        if !victims.is_empty() {
            self.counters.wounds += victims.len() as u64;
            for (holder, reason) in victims {
                if let Some(open) = self.open.get(holder).filter(|open| open.parked.is_none())
                    && let Some(link) = open.link
                {
                    let message = NodeMessage::Wounded { id: open.id, attempt: holder, stall: open.stall.0 };
                    self.outbox.send(link, message, Gate::default());
                }
                self.abort_open(holder, reason);
            }
        } else if let Some((attempt, _)) = waiter
            && (behind_one >= self.config.lock_wait_max || for_a_read && self.has_idle_holder(&key))
            && let Some(task) = self.waiting.take(&mut self.locks, ticket)
        {
            if let Some(open) = self.open.get_mut(attempt).filter(|_| for_a_read) {
                open.read_locks.forgo = true;
                return self.run(store, task);
            }
            self.abort_open(attempt, AbortReason::LockTimeout);
            self.finish(task, Err(fail(Code::WriteConflict, format!("Write conflict: {}", AbortReason::LockTimeout))))?;
        }
        Ok(())
    }

    /// As its router reports. It may outlast a wait here, if the transaction has sent to several groups at once.
    pub(crate) fn note_stall_elsewhere(&mut self, attempt: Attempt, stall: Stall) {
        self.open.get_mut(attempt).into_iter().for_each(|open| open.stall_elsewhere = stall);
        self.note_stall(attempt, stall);
    }

    /// Whoever is first in line for a stalled transaction's locks looks at once at whether it may wound it.
    pub(crate) fn note_stall(&mut self, attempt: Attempt, stall: Stall) {
        let Some(open) = self.open.get_mut(attempt).filter(|open| open.stall.0 != stall) else { return };
        open.stall = (stall, self.now.instant);
        for ticket in
            open.locks.iter().filter(|_| stall != Stall::Running).flat_map(|key| self.locks.first_writers(key))
        {
            self.waiting.review(ticket, self.now.instant);
        }
    }

    /// Whether a transaction has held this lock prepared for so long that one of its groups is probably electing.
    pub(crate) fn is_stuck(&self, key: &LockKey) -> bool {
        self.first_prepared_holder(key).is_some_and(|prepared| self.now.instant - prepared.held_since >= SUSPECT_OUTAGE)
    }

    pub(crate) fn first_prepared_holder(&self, key: &LockKey) -> Option<&PreparedTransaction> {
        let first_sharer = match key {
            LockKey::Document(document) => self.escrow.pool(document).and_then(|pool| pool.first_prepared()),
            _ => None,
        };
        let holder = first_sharer.or(self.locks.holders(key).first().copied());
        self.prepared.get(holder?)
    }

    fn grounds_to_wound(&self, holder: Attempt, key: &LockKey, waiter: &Task) -> Option<AbortReason> {
        let open = self.open.get(holder)?;
        // A rank falls as its transaction goes on, so by ranks two that each hold a document would both be wounded.
        let precedes = |(attempt, age)| match self.locks.is_held_alone(key) {
            true => (age, attempt) < (open.age, holder),
            false => (waiter.rank, attempt) < (open.rank, holder),
        };
        match open.stall {
            _ if wounds_from(&waiter.request).is_some_and(|from| from <= open.age) => Some(AbortReason::WoundedByWrite),
            (Stall::Running, _) => None,
            (Stall::Stranded, _) => Some(AbortReason::WoundedStranded),
            (Stall::Waiting, since) if self.now.instant - since < WOUND_AFTER => None,
            (Stall::Waiting, _) if writer(&waiter.request).is_some_and(precedes) => Some(AbortReason::Deadlock),
            (Stall::Waiting, since) => {
                (self.now.instant - since >= SUSPECT_OUTAGE).then_some(AbortReason::WoundedWaiting)
            }
        }
    }
}
