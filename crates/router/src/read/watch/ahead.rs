//! Reading a stream's next events, and their documents, while its client takes the last batch.
//!
//! Invariant: the stream stays where it was until it takes the result. So reading ahead may fail or be dropped at any point, and
//! the stream then reads the same events for itself, and meets any error there.
//!
//! Invariant: what has been read ahead is counted as its client's memory, and is not kept if that is short.

use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use waybill_document::Reservation;

use super::lookup::LookedUp;
use super::source::EventSource;
use crate::operation::Operation;

/// A round of changes and one of lookups usually take less than this together.
const RESERVED_BYTES: usize = 8 << 20;
/// Slow or unreachable groups are left to the stream's own reads.
const TIME_MAX: Duration = Duration::from_secs(2);
/// The next `getMore` may be on another thread, which the task cannot wake.
const LOOK_PERIOD: Duration = Duration::from_millis(1);

/// A task that reads ahead, or its result.
pub(super) struct ReadAhead(oneshot::Receiver<Prefetched>);

pub(super) struct Prefetched {
    pub(super) source: EventSource,
    pub(super) looked_up: LookedUp,
    pub(super) memory: Reservation,
}

impl ReadAhead {
    /// Nothing unless the stream is far behind and memory is plentiful. The task takes the contents of `looked_up`.
    pub(super) fn start(
        operation: &Operation,
        source: &mut EventSource,
        looked_up: &mut LookedUp,
        looks_up: bool,
    ) -> Option<Self> {
        if !source.should_read_ahead() || operation.share().is_tight(2 * RESERVED_BYTES) {
            return None;
        }
        let memory = operation.share().reserve_idle(RESERVED_BYTES).ok()?;
        let mut prefetched = Prefetched { source: source.split_off(), looked_up: std::mem::take(looked_up), memory };
        let ((sender, receiver), detached) = (oneshot::channel(), operation.detached());
        operation.worker.spawn_for_same_payer(async move {
            if prefetched.read(&detached, looks_up).await {
                _ = sender.send(prefetched);
            }
        });
        Some(Self(receiver))
    }

    /// Nothing if the task has given up.
    pub(super) async fn finish(mut self, operation: &Operation) -> Option<Prefetched> {
        loop {
            if let Some(prefetched) = self.0.try_recv().ok()? {
                return Some(prefetched);
            }
            operation.worker.sleep(LOOK_PERIOD).await;
        }
    }
}

impl Prefetched {
    /// Whether it is worth keeping.
    async fn read(&mut self, operation: &Operation, looks_up: bool) -> bool {
        let (worker, now) = (&operation.worker, operation.worker.now().instant);
        // With no time to wait, it reads only if a turn is free.
        let filled = worker.until(now + TIME_MAX, pin!(self.source.fill(operation, now, false))).await;
        if !matches!(filled, Some(Ok(_))) || !self.source.may_be_kept() {
            return false;
        }
        self.source.put_aside();
        if looks_up {
            // The stream looks up for itself whatever this has not found.
            let fetch = self.looked_up.fetch(operation, &self.source.events, |_| false);
            _ = worker.until(now + TIME_MAX, pin!(fetch)).await;
        }
        self.memory.resize(self.source.bytes() + self.looked_up.bytes()).is_ok() && !operation.share().is_tight(0)
    }
}
