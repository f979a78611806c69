//! Requests that cannot run yet, each filed under what it waits for.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{Attempt, Instant, LinkId, NodeMessage, Request, RequestId, Stall, Timestamp, WriteScope};

use crate::base::keys;
use crate::base::wait::{LockKey, Round, Ticket, Wait};
use crate::data::draft::Drafts;
use crate::env::Env;
use crate::log::Log;
use crate::schedule::Scheduler;
use crate::schedule::plain_waits::REPORTED_AFTER;
use crate::schedule::reply_buffers::ReplyBuffers;
use crate::schedule::task::Task;
use crate::schedule::timings::Timings;
use crate::schedule::workers::Workers;
use crate::txn::Transactions;
use crate::txn::rank::{is_all_increments, priority_batch};
use crate::txn::read_locks::is_read_lock;

/// A transaction that has waited this long for a lock counts as stalled, and its read locks give way.
const SUSPECT_DEADLOCK: Duration = Duration::from_millis(1);

/// Well within the silence after which a router suspects an outage.
const REPORT_PROGRESS_EVERY: Duration = Duration::from_millis(5);

/// Beyond this, a request that is parked gives up its drafts, and then costs the thread more just when it is behind. So
/// there is room for one from each of 10,000 connections.
const DRAFT_BYTES_MAX: usize = 128 << 20;

const NEVER: Instant = Instant(Duration::MAX);

#[derive(Default)]
pub(crate) struct Waiting {
    parked: FxHashMap<Ticket, Parked>,
    by_request: FxHashMap<(LinkId, RequestId), Ticket>,
    reviews: BTreeSet<(Instant, Ticket)>,
    backlog: BTreeSet<(Instant, Ticket)>,
    for_rounds: BTreeSet<(Round, Ticket)>,
    pub(super) timings: Timings,
    pub(crate) reply_buffers: ReplyBuffers,
    pub(crate) workers: Workers,
    draft_bytes: usize,
    request_bytes: usize,
    last_ticket: Ticket,
}

struct Parked {
    task: Box<Task>,
    wait: Wait,
    review_at: Instant,
}

impl Waiting {
    pub(super) fn get(&self, ticket: Ticket) -> Option<(&Task, &Wait)> {
        self.parked.get(&ticket).map(|parked| (&*parked.task, &parked.wait))
    }

    pub(crate) fn len(&self) -> usize {
        self.parked.len()
    }

    pub(crate) fn request_bytes(&self) -> usize {
        self.request_bytes
    }

    pub(crate) fn contains(&self, link: LinkId, id: RequestId) -> bool {
        self.by_request.contains_key(&(link, id))
    }

    pub(crate) fn is_parked(&self, ticket: Ticket) -> bool {
        self.parked.contains_key(&ticket)
    }

    pub(crate) fn for_documents(&self) -> impl Iterator<Item = (&keys::DocumentKey, &Task)> {
        self.parked.values().filter_map(|parked| match &parked.wait {
            Wait::ToRead(LockKey::Document(key)) | Wait::ToWrite(LockKey::Document(key)) => Some((key, &*parked.task)),
            _ => None,
        })
    }

    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub(crate) fn take_backlogged(&mut self, txns: &mut Transactions) -> Option<Box<Task>> {
        let &(_, ticket) = self.backlog.first()?;
        self.take(txns, ticket)
    }

    pub(super) fn first_with_room(&self) -> Option<Ticket> {
        self.reply_buffers.first_with_room().or_else(|| self.workers.first_with_room())
    }

    pub(crate) fn next_review(&self) -> Option<Instant> {
        self.reviews.first().map(|&(at, _)| at)
    }

    pub(crate) fn take(&mut self, txns: &mut Transactions, ticket: Ticket) -> Option<Box<Task>> {
        let Parked { task, wait, review_at, .. } = self.parked.remove(&ticket)?;
        self.reviews.remove(&(review_at, ticket));
        self.by_request.remove(&(task.link, task.id));
        match &wait {
            Wait::ToWrite(key) => txns.dequeue_waiter(key, ticket, task.rank),
            Wait::Backlog(rank) => drop(self.backlog.remove(&(*rank, ticket))),
            Wait::Link(need) => self.reply_buffers.dequeue(task.link, *need, (task.arrived, ticket)),
            Wait::Round(round) => drop(self.for_rounds.remove(&(*round, ticket))),
            Wait::FreeWorker => self.workers.dequeue((task.arrived, ticket)),
            Wait::ToRead(_) | Wait::Until(_) | Wait::Disk(_) | Wait::Worker => {}
        }
        if task.is_new {
            self.timings.dequeue(ticket);
        }
        self.draft_bytes -= task.drafts.bytes;
        self.request_bytes -= task.request_bytes();
        Some(task)
    }

    pub(crate) fn cancel(&mut self, txns: &mut Transactions, link: LinkId, id: RequestId) {
        if let Some(&ticket) = self.by_request.get(&(link, id)) {
            self.take(txns, ticket);
        }
    }

    pub(crate) fn cancel_link(&mut self, txns: &mut Transactions, link: LinkId) {
        let ids: Vec<_> = self.by_request.keys().filter(|(from, _)| *from == link).copied().collect();
        ids.into_iter().for_each(|(link, id)| self.cancel(txns, link, id));
        self.timings.close(link);
    }

    /// Has the request run again at once, whatever it was waiting for.
    pub(crate) fn interrupt(&mut self, txns: &mut Transactions, ticket: Ticket, now: Instant) {
        if let Some(parked) = self.parked.get_mut(&ticket) {
            if let Wait::ToWrite(key) = std::mem::replace(&mut parked.wait, Wait::Until(now)) {
                txns.dequeue_waiter(&key, ticket, parked.task.rank);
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
    pub(super) fn time_behind(&mut self, ticket: Ticket, holder: Option<&Attempt>, now: Instant) -> Duration {
        let (Some(Parked { task, .. }), Some(&holder)) = (self.parked.get_mut(&ticket), holder) else {
            return Duration::ZERO;
        };
        task.behind.take_if(|(earlier, _)| *earlier != holder);
        now - task.behind.get_or_insert((holder, now)).1
    }

    /// Moves an increment up to its priority batch. Returns its transaction's new rank.
    pub(super) fn join_priority_batch(
        &mut self,
        txns: &mut Transactions,
        ticket: Ticket,
        now: Timestamp,
    ) -> Option<(Attempt, Timestamp)> {
        let Some(Parked { task, wait: Wait::ToWrite(key), .. }) = self.parked.get_mut(&ticket) else { return None };
        let rank = priority_batch(&task.request, task.rank, now, is_all_increments)?;
        txns.dequeue_waiter(key, ticket, std::mem::replace(&mut task.rank, rank));
        txns.enqueue_waiter(&Wait::ToWrite(key.clone()), ticket, task.rank, false);
        writer(&task.request).map(|(attempt, _)| (attempt, rank))
    }

    pub(super) fn review(&mut self, ticket: Ticket, at: Instant) {
        if let Some(parked) = self.parked.get_mut(&ticket) {
            self.reviews.remove(&(std::mem::replace(&mut parked.review_at, at), ticket));
            self.reviews.insert((at, ticket));
        }
    }
}

/// The attempt and age of the transaction that a request writes for.
pub(super) fn writer(request: &Request) -> Option<(Attempt, Timestamp)> {
    match request {
        Request::Write(write) => match write.scope {
            WriteScope::Transaction { participation, age, .. } => Some((participation.attempt, age)),
            WriteScope::Alone { .. } | WriteScope::Claiming { .. } | WriteScope::Cleared { .. } => None,
        },
        _ => None,
    }
}

impl Scheduler {
    pub(crate) fn park(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        txns: &mut Transactions,
        mut task: Box<Task>,
        mut wait: Wait,
    ) {
        self.report_progress(env, log, txns, &mut task);
        self.waiting.last_ticket.0 += 1;
        let ticket = self.waiting.last_ticket;
        self.waiting.workers.note_parked(env, &mut task, &wait, ticket);
        if self.waiting.draft_bytes + task.drafts.bytes > DRAFT_BYTES_MAX {
            task.drafts = Drafts::default();
        }
        self.waiting.draft_bytes += task.drafts.bytes;
        self.waiting.request_bytes += task.request_bytes();
        if task.is_new {
            self.waiting.timings.enqueue(ticket, task.arrived);
        }
        let review_at = match wait {
            Wait::FreeWorker | Wait::Worker => NEVER,
            Wait::Until(at) => at,
            Wait::Backlog(rank) => {
                self.waiting.backlog.insert((rank, ticket));
                NEVER
            }
            Wait::Link(need) => {
                self.waiting.reply_buffers.enqueue(task.link, need, (task.arrived, ticket));
                NEVER
            }
            Wait::Round(round) => {
                assert!(!log.is_confirmed(round), "a request would wait for ever for {round:?}, which is over");
                self.waiting.for_rounds.insert((round, ticket));
                NEVER
            }
            Wait::Disk(ref mut misses) => {
                env.counters_mut().disk_waits += 1;
                self.prefetches.begin(std::mem::take(misses), Some(ticket), env.now().instant);
                NEVER
            }
            Wait::ToRead(ref key) | Wait::ToWrite(ref key) => {
                txns.note_lock_wait(env, key, matches!(wait, Wait::ToWrite(_)));
                txns.ask_for_decision(log, key);
                let is_open = writer(&task.request).is_some_and(|(attempt, _)| txns.note_parked(attempt, ticket));
                if !is_open && txns.has_quiet_holder(env, key, REPORTED_AFTER) {
                    super::plain_waits::report(log, &task);
                }
                // Only a transaction holds locks, so nothing else can be in a deadlock.
                env.now().instant + if is_open { SUSPECT_DEADLOCK } else { REPORTED_AFTER }
            }
        };
        let is_busy = matches!(&wait, Wait::ToWrite(LockKey::Document(key)) if txns.is_often_shared(key));
        txns.enqueue_waiter(&wait, ticket, task.rank, is_busy && writer(&task.request).is_none());
        let twin = self.waiting.by_request.insert((task.link, task.id), ticket);
        assert!(twin.is_none(), "{:?} of {:?} is parked twice, as {twin:?} and {ticket:?}", task.id, task.link);
        self.waiting.reviews.extend(Some((review_at, ticket)).filter(|_| review_at != NEVER));
        self.waiting.parked.insert(ticket, Parked { task, wait, review_at });
    }

    /// A batch that is getting on is not stalled, however long it takes, and whatever it has waited for before.
    fn report_progress(&mut self, env: &Env, log: &mut Log, txns: &mut Transactions, task: &mut Task) {
        let Some((attempt, _)) = writer(&task.request) else { return };
        let Some(open) = txns.open().get(attempt) else { return };
        let (statements, at) = task.reported;
        if open.partial.len() > statements && env.now().instant - at >= REPORT_PROGRESS_EVERY {
            task.reported = (open.partial.len(), env.now().instant);
            log.notify(task.link, NodeMessage::Queued { id: task.id, stall: Stall::Running });
            txns.note_stall(env, self, attempt, open.stall_elsewhere);
        }
    }

    /// Does nothing unless the request is a read that is waiting for a lock.
    pub(crate) fn forgo_read_locks(&mut self, env: &Env, txns: &mut Transactions, link: LinkId, id: RequestId) {
        if let Some(&ticket) = self.waiting.by_request.get(&(link, id))
            && let Some((task, Wait::ToRead(_) | Wait::ToWrite(_))) = self.waiting.get(ticket)
            && is_read_lock(&task.request)
            && writer(&task.request).is_some_and(|(attempt, _)| txns.forgo_read_lock(attempt))
        {
            self.waiting.interrupt(txns, ticket, env.now().instant);
        }
    }

    /// The first few whose review is due.
    pub(crate) fn due_for_review(&self, env: &Env, most: usize) -> Vec<Ticket> {
        let due = self.waiting.reviews.range(..=(env.now().instant, Ticket(u64::MAX)));
        due.map(|&(_, ticket)| ticket).take(most).collect()
    }
}
