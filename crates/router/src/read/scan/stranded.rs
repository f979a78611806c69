//! Keeps a scan that waits for a group with no primary from holding the memory that other groups' reads need.
//!
//! It may wait at one remove: for a prepared write that needs that group, or for a route from the catalog. So during any
//! outage a slow group counts too, if others are waiting for memory.
//!
//! It drops the pages that it was gathering, and reads them again once that group has answered. What its command must
//! keep, such as half a batch or a join's other side, *stands aside* meanwhile; see `operation::transit`.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::{Either, select};
use smallvec::SmallVec;
use waybill_catalog::GroupEntry;
use waybill_document::Code;
use waybill_protocol::{Instant, ReadTime};

use super::Scan;
use crate::error::{Cause, Fault};
use crate::operation::Operation;
use crate::runtime::Backoff;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const SLOW: Backoff = Backoff::new(Duration::from_millis(500), Duration::MAX);

/// The places whose pages are awaited, oldest first, and since when.
#[derive(Default)]
pub(super) struct Asks(RefCell<SmallVec<[(usize, Instant); 2]>>);

impl Asks {
    pub(super) fn begin(&self, place: usize, now: Instant) {
        self.0.borrow_mut().push((place, now));
    }

    pub(super) fn end(&self, place: usize) {
        self.0.borrow_mut().retain(|(asked, _)| *asked != place);
    }

    fn oldest(&self) -> Option<(usize, Instant)> {
        self.0.borrow().first().copied()
    }
}

impl Scan {
    /// Runs `read`, which asks the groups at these places, and notes that in `asks`. It begins again if it is stranded.
    pub(super) async fn outlast_outages<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        operation: &Operation,
        places: &[usize],
        time: ReadTime,
        asks: &Asks,
        read: impl Fn() -> F,
    ) -> Result<T, Fault> {
        // Only the first try ends at once, since a group may be answering reads before it has answered a ping.
        let (mut grace, mut patience) = (None, SLOW);
        loop {
            let stranded = self.until_stranded(operation, places, grace, (asks, patience.pause()));
            let place = match select(pin!(read()), pin!(stranded)).await {
                Either::Left((result, _)) => return result,
                Either::Right((place, _)) => place,
            };
            Box::pin(self.await_group(operation, place, time)).await?;
            asks.0.take();
            grace = Some(LOOK_EVERY);
            // Or a group that is merely slow would never be waited for.
            patience.double();
        }
    }

    async fn until_stranded(
        &self,
        operation: &Operation,
        places: &[usize],
        mut pause: Option<Duration>,
        (asks, patience): (&Asks, Duration),
    ) -> usize {
        // Small reads borrow nothing, and need no timer. Nor is a waker needed: it is `read` that starts to borrow, and
        // that is polled first.
        poll_fn(|_| if operation.borrower.get().is_some() { Poll::Ready(()) } else { Poll::Pending }).await;
        loop {
            if let Some(pause) = pause.replace(LOOK_EVERY) {
                operation.worker.sleep(pause).await;
            }
            if let Some(&place) = places.iter().find(|&&place| self.lacks_primary(operation, place)) {
                return place;
            }
            if let Some((place, _)) = asks.oldest().filter(|&(_, since)| holds_others_up(operation, since, patience)) {
                return place;
            }
        }
    }

    async fn await_group(&self, operation: &Operation, place: usize, time: ReadTime) -> Result<(), Fault> {
        let (worker, borrower) = (&operation.worker, operation.borrower.get().expect("only a borrower is stranded"));
        let (mut answer, mut aside) = (pin!(self.ask(operation, place, time)), None);
        let since = worker.now().instant;
        loop {
            aside = aside.or_else(|| borrower.stand_aside());
            if aside.is_none()
                && holds_others_up(
                    operation,
                    since,
                    if self.lacks_primary(operation, place) { Duration::ZERO } else { SLOW.pause() },
                )
            {
                let name = GroupEntry::name_of(self.streams[place].group);
                let message = format!(
                    "this query is waiting for group {name} while some group has no primary, and such queries hold all the \
                     memory that query_memory_mib leaves them"
                );
                return Err(Cause::new(Code::ExceededMemoryLimit, message).into());
            }
            if let Some(answer) = worker.until(worker.now().instant + LOOK_EVERY, answer.as_mut()).await {
                return answer.map(drop);
            }
        }
    }

    fn lacks_primary(&self, operation: &Operation, place: usize) -> bool {
        operation.worker.is_troubled(self.streams[place].group)
    }
}

/// Whether it has waited that long, during an outage, while others wait for memory.
fn holds_others_up(operation: &Operation, since: Instant, patience: Duration) -> bool {
    operation.worker.now().instant - since >= patience
        && operation.worker.any_troubled()
        && operation.borrower.get().is_some_and(|borrower| borrower.is_waited_for())
}
