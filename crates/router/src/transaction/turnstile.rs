//! Letting only a few reruns in at a time, so that a backlog drains instead of thrashing.
//!
//! When busy documents fall behind, every transaction waits while it holds locks, is wounded, and is run again at once.
//! The reruns alone can then keep the groups behind for ever. A transaction that waits here holds nothing and costs
//! the groups nothing. First attempts never wait, and nor do reruns after an outage.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use waybill_protocol::{Instant, Timestamp};

use super::session::IN_USE_PAUSE;
use crate::Worker;

/// For each of a router's threads.
const RERUNS_MAX: usize = 8;
/// A rerun that takes longer stops counting, so that idle or stranded ones cannot close the turnstile.
const PASS_LIFETIME: Duration = Duration::from_millis(500);
/// Well within the two minutes for which drivers rerun a transaction.
const WAIT_MAX: Duration = Duration::from_secs(30);

/// Held by a rerun until it ends, on whichever thread.
pub(crate) struct Pass(Arc<()>);

/// Oldest first, and then in order of arrival.
type Rank = (Timestamp, u64);

#[derive(Default)]
pub(crate) struct Turnstile {
    passes: RefCell<Vec<(Weak<()>, Instant)>>,
    line: RefCell<BTreeMap<Rank, Waker>>,
    arrivals: Cell<u64>,
}

/// A place in line, given up when it is dropped.
struct Place<'a>(&'a Turnstile, Rank);

impl Turnstile {
    pub(crate) async fn enter(&self, worker: &Worker, age: Timestamp) -> Option<Pass> {
        let place = Place(self, (age, self.arrivals.replace(self.arrivals.get() + 1)));
        let turn = pin!(async {
            loop {
                poll_fn(|context| place.poll_first(context.waker())).await;
                match self.issue(worker.now().instant) {
                    Some(pass) => return pass,
                    None => worker.sleep(IN_USE_PAUSE).await,
                }
            }
        });
        worker.until(worker.now().instant + WAIT_MAX, turn).await
    }

    fn issue(&self, now: Instant) -> Option<Pass> {
        let mut passes = self.passes.borrow_mut();
        passes.retain(|(pass, issued)| pass.strong_count() > 0 && now - *issued < PASS_LIFETIME);
        let pass = (passes.len() < RERUNS_MAX).then(|| Pass(Arc::default()))?;
        passes.push((Arc::downgrade(&pass.0), now));
        Some(pass)
    }
}

impl Place<'_> {
    fn poll_first(&self, waker: &Waker) -> Poll<()> {
        let mut line = self.0.line.borrow_mut();
        line.insert(self.1, waker.clone());
        if line.keys().next() == Some(&self.1) { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut line = self.0.line.borrow_mut();
        line.remove(&self.1);
        line.values().next().into_iter().for_each(Waker::wake_by_ref);
    }
}
