//! Letting only a few reruns in at a time, so that a backlog drains instead of thrashing.
//!
//! When busy documents fall behind, every transaction waits while it holds locks, is wounded, and is run again at once.
//! The reruns alone can then keep the groups behind for ever. A transaction that waits here holds nothing and costs
//! the groups nothing. First attempts never wait, and nobody does while a group is without a primary: reruns that need
//! that group would hold up those that do not.
//!
//! How few is found as TCP finds its window. Each rerun that had to wait and then commits makes room for one more, and each
//! that ends in any other way takes an eighth of the room back.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use waybill_protocol::{Instant, Timestamp};

use super::Transactions;
use super::session::IN_USE_PAUSE;
use crate::runtime::{Line, LockWait};

/// For each of a router's threads.
const OLDEST: RangeInclusive<usize> = 8..=1024;
/// More, so that one who has just lost need not wait for a whole crowd that is stuck on other documents.
const YOUNGEST_MAX: usize = 2;
/// A rerun that takes longer stops counting, so that idle or stranded ones cannot close the retry limiter.
const PASS_LIFETIME: Duration = Duration::from_millis(500);
/// Well within the two minutes for which drivers rerun a transaction.
const WAIT_MAX: Duration = Duration::from_secs(30);

/// Held by a rerun until it ends, on whichever thread.
pub(crate) struct Pass {
    _alive: Arc<()>,
    window: Arc<Window>,
    has_waited: bool,
    has_committed: bool,
}

/// How many passes the oldest may have.
#[derive(Default)]
struct Window(AtomicUsize);

pub(crate) struct RetryLimiter {
    oldest: Passes,
    youngest: Passes,
    window: Arc<Window>,
    /// Oldest first.
    line: Line<Timestamp>,
}

#[derive(Default)]
struct Passes(RefCell<Vec<(Weak<()>, Instant)>>);

impl Default for RetryLimiter {
    fn default() -> Self {
        let (oldest, youngest, window) = Default::default();
        Self { oldest, youngest, window, line: Line::served_at_both_ends() }
    }
}

impl RetryLimiter {
    pub(super) async fn enter(&self, worker: &Transactions, age: Timestamp) -> Option<Pass> {
        let place = self.line.join(age);
        let arrived = worker.now().instant;
        let turn = pin!(async {
            while !worker.any_troubled() {
                let (passes, most) = match place.wait(|it| (it.is_first || it.is_last).then_some(it.is_first)).await {
                    true => (&self.oldest, self.window.size()),
                    false => (&self.youngest, YOUNGEST_MAX),
                };
                if let Some(_alive) = passes.issue(most, worker.now().instant) {
                    let has_waited = worker.now().instant > arrived;
                    worker.process().reruns_held.add(has_waited.into());
                    return Some(Pass { _alive, window: self.window.clone(), has_waited, has_committed: false });
                }
                worker.sleep(IN_USE_PAUSE).await;
            }
            None
        });
        worker.until(arrived + WAIT_MAX, pin!(worker.as_lock_wait(LockWait::Transaction { age }, turn))).await??
    }
}

impl Pass {
    pub(super) fn note_committed(&mut self) {
        self.has_committed = true;
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let size = self.window.size();
        // An update that another thread overwrites does no harm.
        self.window
            .0
            .store(if self.has_committed { size + usize::from(self.has_waited) } else { size - size / 8 }, Relaxed);
    }
}

impl Window {
    fn size(&self) -> usize {
        self.0.load(Relaxed).clamp(*OLDEST.start(), *OLDEST.end())
    }
}

impl Passes {
    fn issue(&self, most: usize, now: Instant) -> Option<Arc<()>> {
        let mut passes = self.0.borrow_mut();
        passes.retain(|(pass, issued)| pass.strong_count() > 0 && now - *issued < PASS_LIFETIME);
        let pass = (passes.len() < most).then(Arc::default)?;
        passes.push((Arc::downgrade(&pass), now));
        Some(pass)
    }
}
