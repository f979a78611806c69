//! Keeping commands that wait for locks from taking all of a driver's connections.
//!
//! A transaction holds no connection between its statements. So once its rivals have filled their driver's pool, it cannot
//! commit, and nothing else of that client's is served. No answer rests on what is done about that here.
//!
//! - `members` works out which connections form one pool: those that have carried the same session.
//! - `waiters` finds out whether a pool is *exhausted*, and then has its youngest waiters give their connections back.

mod members;
mod waiters;

use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use waybill_document::{Code, Error};
use waybill_protocol::Instant;
use waybill_router::{Advice, LockWait, Mode, Result};

pub(crate) use self::members::{Member, Pools};
use self::waiters::{Place, Verdict};
use crate::connection::Connection;

/// A command's part in its pool's queue, which it leaves when this is dropped.
struct Waiter<'a> {
    connection: &'a Connection,
    place: Option<Place>,
    since: Option<Instant>,
    review: Option<Pin<Box<dyn Future<Output = ()> + 'a>>>,
    has_given_back: bool,
}

impl Connection {
    /// Runs a command, and ends its wait for a lock if its driver needs the connection.
    pub(crate) async fn run_unless_needed(
        &self,
        mode: Mode,
        mut work: Pin<&mut impl Future<Output = Result<()>>>,
    ) -> Result<()> {
        let (worker, pools) = (&self.host.worker, &self.host.shared.pools);
        let mut waiter = Waiter { connection: self, place: None, since: None, review: None, has_given_back: false };
        let mut ending = None;
        let outcome = poll_fn(|context| {
            let (polled, wait) = worker.watch_lock_wait(ending.take(), || work.as_mut().poll(context));
            waiter.take_place(wait.filter(|_| polled.is_pending()).map(|wait| self.place_of(mode, wait)));
            if waiter.poll_review(context) {
                ending = Some(ending_for(mode));
                context.waker().wake_by_ref();
            }
            polled
        })
        .await;

        let is_sent_back = outcome.as_ref().is_err_and(|error| match error.advice {
            Advice::RerunTransaction => error.cause.code == Code::WriteConflict,
            Advice::RepeatWrite => waiter.has_given_back,
            _ => false,
        });
        if let Err(error) = &outcome
            && error.advice == Advice::RerunTransaction
            && error.cause.code == Code::NoSuchTransaction
        {
            self.pause.set(pools.again(&self.member, worker.now().instant));
        }
        if is_sent_back {
            let (has_given_back, has_waited) = (waiter.has_given_back, waiter.since.is_some());
            self.pause.set(pools.note_sent_back(&self.member, has_given_back, has_waited, worker.now().instant));
        }
        outcome
    }

    /// Outside a transaction, only a write that its driver will repeat can be sent back. Its receipt has it applied once.
    fn place_of(&self, mode: Mode, wait: LockWait) -> Place {
        let wait = match (mode, wait) {
            (Mode::Transaction { .. }, LockWait::Transaction { .. }) => wait,
            (Mode::Retryable { .. }, LockWait::Write) if self.member.backs_off() => wait,
            _ => LockWait::RepeatedWrite,
        };
        Place { wait, connection: self.serial }
    }
}

fn ending_for(mode: Mode) -> Error {
    const REASON: &str = "it was waiting for a lock, and its driver had no connection to spare";
    match mode {
        Mode::Transaction { .. } => Error::new(Code::WriteConflict, format!("Write conflict: {REASON}")),
        _ => Error::new(Code::IngressRequestRateLimitExceeded, format!("send this write again: {REASON}")),
    }
}

impl Waiter<'_> {
    fn take_place(&mut self, place: Option<Place>) {
        if place != self.place {
            let Connection { host, member, .. } = self.connection;
            host.shared.pools.move_waiter(member, std::mem::replace(&mut self.place, place), place);
            self.since.get_or_insert(host.worker.now().instant);
            self.review = None;
        }
    }

    /// Returns whether the wait is to end now.
    fn poll_review(&mut self, context: &mut std::task::Context<'_>) -> bool {
        /// A wait that has been ended may take a round trip to do so.
        const AFTER_ENDING: Duration = Duration::from_millis(50);
        let (Some(place), Some(since)) = (self.place, self.since) else { return false };
        let (Connection { host, member, .. }, mut ends) = (self.connection, false);
        while self.review.as_mut().is_none_or(|review| review.as_mut().poll(context) == Poll::Ready(())) {
            let span = match host.shared.pools.review(member, place, since, host.worker.now().instant) {
                Verdict::ReviewAfter(span) => span,
                Verdict::AbortHolders(senders) => {
                    host.worker.abort_idle_from(&senders);
                    AFTER_ENDING
                }
                Verdict::GiveBack => {
                    (ends, self.has_given_back) = (true, true);
                    AFTER_ENDING
                }
            };
            self.review = Some(Box::pin(host.worker.sleep(span)));
        }
        ends
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.take_place(None);
    }
}
