//! The rules that keep requests from waiting for ever.
//!
//! Deadlocks are broken by wound-wait, but only a holder that is itself stalled is wounded: every transaction in a
//! deadlock is, while one that is running will soon release its locks anyway. A prepared holder waits for nothing
//! here, so it is in no deadlock, and it is never wounded.
//!
//! The exception is for a write outside a transaction that has long been losing its document to one holder after
//! another.

use waybill_document::{Code, Error};
use waybill_protocol::{
    AbortReason, Attempt, CommitRequest, Instant, NodeMessage, Request, Stall, VersionGate, request, with_holder,
};

use crate::base::halt::Halt;
use crate::base::wait::{LockKey, Ticket, Wait};
use crate::env::Env;
use crate::env::budget::KEYS_PER_ROW;
use crate::log::Log;
use crate::schedule::Scheduler;
use crate::schedule::task::Task;
use crate::schedule::waiting::writer;
use crate::txn::Transactions;
use crate::txn::patience::SUSPECT_OUTAGE;
use crate::txn::rank::wounds_from;
use crate::txn::read_locks::is_read_lock;

/// If more than this share a lock, only the first writers in line look for one to wound. They have the best ranks, and
/// after `Patience::longest` any waiter will do, so no deadlock outlasts that.
const FEW_HOLDERS: usize = 16;

/// In a longer queue, those behind the first are reviewed less often in proportion, or the reviews would slow the queue itself.
const WRITERS_PER_PERIOD: usize = 500;
const PERIODS_MAX: usize = 10;

/// A request that a review has ended the wait of.
pub(crate) enum Reviewed {
    /// Its time has come, so it takes its chance with any backlog.
    Due(Box<Task>),
    /// It is to do without what it was waiting for.
    GoesOn(Box<Task>),
    Failed(Box<Task>, Halt),
}

impl Scheduler {
    pub(crate) fn review_waiter(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        txns: &mut Transactions,
        ticket: Ticket,
    ) -> Option<Reviewed> {
        let time = log.clock().max(env.now().wall);
        if let Some((attempt, rank)) = self.waiting.join_priority_batch(txns, ticket, time) {
            txns.raise_rank(attempt, rank);
        }
        let (task, wait) = self.waiting.get(ticket)?;
        let (Wait::ToRead(key) | Wait::ToWrite(key)) = wait else {
            return self.waiting.take(txns, ticket).map(Reviewed::Due);
        };
        // A vote gives up on a write that it follows, if that is overdue, and a decision goes round an increment.
        let goes_on = match task.request {
            Request::Commit(CommitRequest::Prepare(_) | CommitRequest::PrepareAs(_)) => txns.is_stuck(env, key),
            Request::Commit(CommitRequest::Decide(request::Decide { attempt, .. }))
            | Request::Commit(CommitRequest::DecideWithout(request::DecideWithout { attempt, .. })) => {
                task.progress.first_blocked.is_some_and(|since| txns.has_waited_long(env, attempt, since))
            }
            _ => false,
        };
        if goes_on {
            return self.waiting.take(txns, ticket).map(Reviewed::GoesOn);
        }
        super::plain_waits::report(log, task);
        let mut newly_stalled = None;
        let (waiter, waited) = (writer(&task.request), env.now().instant - task.arrived);
        let stall = match waiter {
            Some(_) if txns.keeps_right_of_way(&task.request, key) => Stall::Running,
            Some(_) if txns.is_stuck(env, key) => Stall::Stranded,
            _ => Stall::Waiting,
        };
        if let Some((attempt, _)) = waiter
            && txns.open().get(attempt).is_some_and(|open| open.stall.0 != stall)
        {
            log.notify(task.link, NodeMessage::Queued { id: task.id, stall });
            newly_stalled = Some(attempt);
        } else if txns.holds_up_a_right_of_way(env, &task.request, key) {
            log.notify(task.link, NodeMessage::Queued { id: task.id, stall: Stall::Stranded });
        }
        let holders = match (wait, txns.locks().holders(key)) {
            (Wait::ToWrite(_), few) if few.len() <= FEW_HOLDERS => few,
            (Wait::ToWrite(_), crowd) if txns.locks().first_writers(key).any(|first| first == ticket) => crowd,
            // A reader waits only for holders that are prepared.
            _ => &[],
        };
        env.charge(1 + holders.len() / KEYS_PER_ROW);
        let others = holders.iter().filter(|&&holder| waiter.is_none_or(|(attempt, _)| attempt != holder));
        let stalls = others.clone().filter_map(|&holder| Some(txns.open().get(holder)?.stall));
        let woundable_at = stalls
            .filter(|(stall, _)| *stall == Stall::Waiting)
            .map(|(_, since)| since + txns.patience().before_wounding(env.now().instant));
        let crowding = match txns.locks().writers_waiting(key) / WRITERS_PER_PERIOD {
            periods @ 2.. if !txns.locks().first_writers(key).any(|first| first == ticket) => periods.min(PERIODS_MAX),
            _ => 1,
        };
        let review_at = env.now().instant + waited.clamp(SUSPECT_OUTAGE / 10, SUSPECT_OUTAGE * crowding as u32);
        let review_at = woundable_at.filter(|&at| at > env.now().instant).fold(review_at, Instant::min);
        let others: Vec<_> = others.map(|&holder| (holder, grounds_to_wound(env, txns, holder, key, task))).collect();
        let rank = waiter.filter(|_| matches!(wait, Wait::ToWrite(_))).map(|_| task.rank);
        let (key, for_a_read, mut victims) = (key.clone(), is_read_lock(&task.request), Vec::new());
        for (holder, grounds) in others {
            if !txns.lapse_read_lock(env, log, &key, holder, grounds.is_some(), rank) {
                victims.extend(grounds.map(|reason| (holder, reason)));
            }
        }
        self.waiting.review(ticket, review_at);
        let behind_one = self.waiting.time_behind(ticket, txns.locks().holders(&key).first(), env.now().instant);
        if let Some(attempt) = newly_stalled {
            txns.note_stall(env, self, attempt, stall);
        }
        if !victims.is_empty() {
            env.counters_mut().wounds += victims.len() as u64;
            for (holder, reason) in victims {
                if let Some(open) = txns.open().get(holder).filter(|open| open.parked.is_none())
                    && let Some(link) = open.link
                {
                    let message = NodeMessage::Wounded { id: open.id, attempt: holder, stall: open.stall.0 };
                    log.notify(link, message);
                }
                txns.abort_open(env, log, self, holder, reason);
            }
        } else if let Some((attempt, _)) = waiter
            && (behind_one >= env.config().lock_wait_max || for_a_read && txns.has_idle_holder(env, &key))
            && let Some(task) = self.waiting.take(txns, ticket)
        {
            if for_a_read && txns.forgo_read_lock(attempt) {
                return Some(Reviewed::GoesOn(task));
            }
            let conflict = timed_out(env, txns, &key, attempt);
            txns.abort_open(env, log, self, attempt, AbortReason::LockTimeout);
            return Some(Reviewed::Failed(task, Halt::Fail(conflict.into())));
        }
        None
    }
}

fn timed_out(env: &Env, txns: &Transactions, key: &LockKey, waiter: Attempt) -> Error {
    let conflict = Error::new(Code::WriteConflict, format!("Write conflict: {}", AbortReason::LockTimeout));
    let holder = txns.locks().holders(key).iter().filter(|&&it| it != waiter).find_map(|&it| txns.open().get(it));
    match holder.filter(|_| VersionGate::CONFLICT_HOLDERS.is_open_at(env.config().required_format)) {
        Some(holder) => with_holder(conflict, holder.id.session),
        None => conflict,
    }
}

fn grounds_to_wound(
    env: &Env,
    txns: &Transactions,
    holder: Attempt,
    key: &LockKey,
    waiter: &Task,
) -> Option<AbortReason> {
    let open = txns.open().get(holder)?;
    // A rank falls as its transaction goes on, so by ranks two that each hold a document would both be wounded.
    let precedes = |(attempt, age)| match txns.locks().is_held_alone(key) {
        true => (age, attempt) < (open.age, holder),
        false => (waiter.rank, attempt) < (open.rank, holder),
    };
    let (now, patience) = (env.now().instant, txns.patience());
    match open.stall {
        _ if wounds_from(&waiter.request).is_some_and(|from| from <= open.age) => Some(AbortReason::WoundedByWrite),
        (Stall::Running, _) => None,
        (Stall::Stranded, _) => Some(AbortReason::WoundedStranded),
        (Stall::Waiting, since) if now - since < patience.before_wounding(now) => None,
        (Stall::Waiting, _) if writer(&waiter.request).is_some_and(precedes) => Some(AbortReason::Deadlock),
        (Stall::Waiting, since) => (now - since >= patience.longest(now)).then_some(AbortReason::WoundedWaiting),
    }
}
