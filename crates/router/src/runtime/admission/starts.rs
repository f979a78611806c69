//! Admission control on a router's thread: work that has begun goes ahead of new work.
//!
//! Without it, one turn of an overloaded thread takes a command from each of thousands of clients. A transaction holds its
//! locks through a dozen turns, so busy documents pass almost nobody, and the reruns add to the load.
//!
//! Invariant: every queued command starts. Tenants take turns, and each one's commands keep their order. Only starts are
//! counted, so commands that wait for a lock or an election keep no other out.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::select;
use hashlink::LinkedHashMap;
use waybill_document::{Code, Error};

use crate::runtime::{Runtime, Tenant};

/// Fewer would spare more reruns, but cost throughput by making batches smaller: see journal/decisions/admission-control.md.
const STARTS_PER_TURN: usize = 384;

#[derive(Default)]
pub struct Admission {
    started: Cell<usize>,
    /// A connection has one command here at most.
    queues: RefCell<LinkedHashMap<Tenant, VecDeque<oneshot::Sender<()>>>>,
}

impl Admission {
    /// Returns what is left of the time limit.
    pub async fn await_turn(
        &self,
        worker: &Runtime,
        tenant: Tenant,
        limit: Option<Duration>,
    ) -> Result<Option<Duration>, Error> {
        if self.started.get() < STARTS_PER_TURN {
            self.started.update(|started| started + 1);
            return Ok(limit);
        }
        let (admitted, since) = (self.enqueue(tenant), worker.now().instant);
        let Some(limit) = limit else {
            admitted.await.expect("the queue outlives its commands");
            return Ok(None);
        };
        select(admitted, std::pin::pin!(worker.sleep(limit))).await;
        match limit.saturating_sub(worker.now().instant - since) {
            Duration::ZERO => {
                Err(Error::new(Code::MaxTimeMSExpired, "operation exceeded time limit while the router was overloaded"))
            }
            left => Ok(Some(left)),
        }
    }

    /// Wakes those that are to start in the next.
    pub fn end_turn(&self) {
        let (mut queues, mut woken) = (self.queues.borrow_mut(), 0);
        while woken < STARTS_PER_TURN
            && let Some((tenant, mut queue)) = queues.pop_front()
        {
            woken += usize::from(queue.pop_front().is_some_and(|admit| admit.send(()).is_ok()));
            if !queue.is_empty() {
                queues.insert(tenant, queue);
            }
        }
        self.started.set(woken);
    }

    fn enqueue(&self, tenant: Tenant) -> oneshot::Receiver<()> {
        let (mut queues, (admit, admitted)) = (self.queues.borrow_mut(), oneshot::channel());
        // `entry` would send the tenant to the back.
        match queues.get_mut(&tenant) {
            Some(queue) => queue.push_back(admit),
            None => drop(queues.insert(tenant, VecDeque::from([admit]))),
        }
        admitted
    }
}
