//! Keeps a scan that waits for a group with no primary from holding the memory that other groups' reads need.
//!
//! It drops the pages that it was gathering, and reads them again once that group has answered. What its command must
//! keep, such as half a batch or a join's other side, *stands aside* meanwhile; see `memory::transit`.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::{Either, select};
use waybill_catalog::GroupEntry;
use waybill_document::Code;
use waybill_protocol::ReadTime;

use super::Scan;
use crate::Operation;
use crate::error::{Cause, Fault};

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Scan {
    /// Runs `read`, which asks the groups at these places. It begins again if one of them loses its primary.
    pub(super) async fn outlast_outages<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        operation: &Operation,
        places: &[usize],
        time: ReadTime,
        read: impl Fn() -> F,
    ) -> Result<T, Fault> {
        // Only the first try ends at once, since a group may be answering reads before it has answered a ping.
        let mut grace = None;
        loop {
            let place = match select(pin!(read()), pin!(self.until_stranded(operation, places, grace))).await {
                Either::Left((result, _)) => return result,
                Either::Right((place, _)) => place,
            };
            Box::pin(self.await_group(operation, place, time)).await?;
            grace = Some(LOOK_EVERY);
        }
    }

    async fn until_stranded(&self, operation: &Operation, places: &[usize], mut pause: Option<Duration>) -> usize {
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
        }
    }

    async fn await_group(&self, operation: &Operation, place: usize, time: ReadTime) -> Result<(), Fault> {
        let (worker, borrower) = (&operation.worker, operation.borrower.get().expect("only a borrower is stranded"));
        let (mut answer, mut aside) = (pin!(self.ask(operation, place, time)), None);
        loop {
            aside = aside.or_else(|| borrower.stand_aside());
            if aside.is_none() && borrower.is_waited_for() && self.lacks_primary(operation, place) {
                let name = GroupEntry::name_of(self.streams[place].group);
                let message = format!(
                    "group {name} has no primary, and the queries that are waiting for one hold all the memory that \
                     query_memory_mib leaves them"
                );
                return Err(Cause::new(Code::ExceededMemoryLimit, message).into());
            }
            if let Some(answer) = worker.until(worker.now().instant + LOOK_EVERY, answer.as_mut()).await {
                return answer.map(drop);
            }
        }
    }

    fn lacks_primary(&self, operation: &Operation, place: usize) -> bool {
        operation.worker.0.links.borrow().is_troubled(self.streams[place].group)
    }
}
