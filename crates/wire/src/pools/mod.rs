//! Keeping commands that wait for locks from taking all of a driver's connections.
//!
//! A transaction holds no connection between its statements. So once its rivals have filled their driver's pool, it cannot
//! commit, and nothing else of that client's is served. No answer rests on what is done about that here.
//!
//! - `members` works out which connections form one pool: those that have carried the same session.
//! - `waiters` finds out whether a pool is *exhausted*, and then has its youngest waiting transactions give their connections back.
//! - `pauses` says how long their driver should wait before it comes again.
//!
//! Invariant: a write outside a transaction is never sent back. Its driver repeats it only so many times, and nobody here can
//! know how many are left. If such writes have all the connections, the holder is aborted instead.

mod members;
mod pauses;
#[cfg(test)]
mod tests;
mod waiters;

use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use waybill_document::{Code, Error};
use waybill_protocol::Instant;
use waybill_router::{Advice, LockWait, Mode, Result};

pub(crate) use self::members::{Member, Pools};
use self::pauses::Setback;
use self::waiters::{Place, Verdict};
use crate::connection::Connection;

/// A wait that ends in a conflict after so long has probably timed out.
const LONG_WAIT: Duration = Duration::from_secs(1);
const SENT_BACK: &str = "Write conflict: it was waiting for a lock, and its driver had no connection to spare";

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
                ending = Some(Error::new(Code::WriteConflict, SENT_BACK));
                context.waker().wake_by_ref();
            }
            polled
        })
        .await;

        let setback = outcome.as_ref().err().and_then(|error| match (error.advice, error.cause.code) {
            (Advice::RerunTransaction, _) if waiter.has_given_back => Some(Setback::GaveBack),
            (Advice::RerunTransaction, Code::WriteConflict) => Some(Setback::Conflict),
            (Advice::RerunTransaction, Code::NoSuchTransaction) => Some(Setback::Aborted),
            _ => None,
        });
        let now = worker.now().instant;
        if waiter.has_given_back || setback.is_some() && waiter.since.is_some_and(|since| now - since >= LONG_WAIT) {
            pools.watch(&self.member, now);
        }
        self.backoff
            .set(setback.filter(|_| self.member.backs_off()).and_then(|it| pools.backoff(&self.member, it, now)));
        outcome
    }

    /// A write outside a transaction may run as one of the router's own, which its driver could not run again.
    fn place_of(&self, mode: Mode, wait: LockWait) -> Place {
        let wait = if matches!(mode, Mode::Transaction { .. }) { wait } else { LockWait::Write };
        Place { wait, connection: self.serial }
    }
}

impl Waiter<'_> {
    fn take_place(&mut self, place: Option<Place>) {
        if place != self.place {
            let Connection { host, member, .. } = self.connection;
            host.shared.pools.move_waiter(member, place, host.worker.now().instant);
            self.since.get_or_insert(host.worker.now().instant);
            (self.place, self.review) = (place, None);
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
