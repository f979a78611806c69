//! The runtime's side of `links::lock_waits`.

use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::task::Poll;

use super::Runtime;
use super::links::{LockWait, Look};
use crate::error::Cause;

impl Runtime {
    /// `poll` polls one command. With an `ending`, its writes that are waiting for locks fail with that.
    pub(crate) fn look_at_waits<T>(&self, ending: Option<Cause>, poll: impl FnOnce() -> T) -> (T, Look) {
        self.local().links.borrow_mut().begin_look(ending);
        let polled = poll();
        (polled, self.local().links.borrow_mut().end_look())
    }

    /// For `work` that waits in the router on account of a busy document. Gives `None` if that wait is ended.
    pub(crate) async fn as_lock_wait<F: Future>(&self, wait: LockWait, mut work: Pin<&mut F>) -> Option<F::Output> {
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Pending if self.local().links.borrow_mut().note_lock_wait(wait) => Poll::Ready(None),
            polled => polled.map(Some),
        })
        .await
    }
}
