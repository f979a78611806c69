//! Keeping commands that wait for locks from taking all of a driver's connections.
//!
//! A transaction holds no connection between its statements. So once its rivals have filled their driver's pool, it cannot
//! commit, and nothing else of that client's is served. No answer rests on what is done about that here.
//!
//! - `members` works out which connections form one pool: those that have carried the same session.
//! - `waiters` finds out whether a pool is *exhausted*, and then has its youngest waiters give their connections back.
//! - `pauses` says how long their driver should wait before it comes again.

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

        let setback = outcome.as_ref().err().and_then(|error| match (error.advice, error.cause.code) {
            (Advice::RerunTransaction | Advice::RepeatWrite, _) if waiter.has_given_back => Some(Setback::GaveBack),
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
