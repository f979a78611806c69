//! Sleeping, and giving up on time. Only a command with a time limit of its own sets a timer.

use std::collections::BTreeMap;
use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::Instant;

use super::Runtime;
use crate::error::Cause;

#[derive(Default)]
pub(crate) struct Timers {
    waiting: BTreeMap<(Instant, u64), Waker>,
    serial: u64,
}

/// When a command's `maxTimeMS` runs out, if it has one.
#[derive(Clone)]
pub(crate) struct TimeLimit(Option<(Runtime, Instant)>);

struct Sleep<'w> {
    worker: &'w Runtime,
    until: Instant,
    serial: Option<u64>,
}

impl Timers {
    pub(crate) fn next(&self) -> Option<Instant> {
        self.waiting.first_key_value().map(|((until, _), _)| *until)
    }

    pub(super) fn fire(&mut self, now: Instant) {
        while let Some(timer) = self.waiting.first_entry().filter(|timer| timer.key().0 <= now) {
            timer.remove().wake();
        }
    }
}

impl Runtime {
    pub async fn sleep(&self, span: Duration) {
        Sleep { worker: self, until: self.now().instant + span, serial: None }.await;
    }

    /// `None` if `work` has not finished by then. It may still be awaited again.
    pub(crate) async fn until<F: Future>(&self, until: Instant, mut work: Pin<&mut F>) -> Option<F::Output> {
        let mut sleep = Sleep { worker: self, until, serial: None };
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending => Pin::new(&mut sleep).poll(context).map(|()| None),
        })
        .await
    }

    pub(crate) fn time_limit(&self, span: Option<Duration>) -> TimeLimit {
        TimeLimit(span.map(|span| (self.clone(), self.now().instant + span)))
    }
}

impl TimeLimit {
    pub(crate) fn left(&self) -> Option<Duration> {
        self.0.as_ref().map(|(worker, until)| until.0.saturating_sub(worker.now().instant.0))
    }

    pub(crate) async fn apply<T>(self, work: Pin<&mut impl Future<Output = Result<T, Cause>>>) -> Result<T, Cause> {
        let Some((worker, until)) = self.0 else { return work.await };
        worker.until(until, work).await.unwrap_or_else(|| Err(Self::exceeded()))
    }

    pub(crate) fn exceeded() -> Cause {
        Cause::new(Code::MaxTimeMSExpired, "operation exceeded time limit")
    }
}

impl Future for Sleep<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.worker.now().instant >= self.until {
            return Poll::Ready(());
        }
        let mut timers = self.worker.local().timers.borrow_mut();
        let serial = *self.serial.get_or_insert_with(|| {
            timers.serial += 1;
            timers.serial
        });
        timers.waiting.insert((self.until, serial), context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep<'_> {
    fn drop(&mut self) {
        if let Some(serial) = self.serial {
            self.worker.local().timers.borrow_mut().waiting.remove(&(self.until, serial));
        }
    }
}
