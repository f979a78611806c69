//! Requests as futures. A request is sent when it is made, not when it is first awaited, and dropping it cancels it.

use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::task::{Context, Poll};

use smallvec::SmallVec;
use waybill_protocol::{Failure, GroupId, Reply, Request, RequestId};

use super::{Answer, Watch};
use crate::Worker;
use crate::error::{Cause, unexpected_reply};

pub(crate) struct Call<'w> {
    worker: &'w Worker,
    /// Absent once it has ended.
    id: Option<RequestId>,
}

/// Requests to several groups, whose answers are taken as they come.
#[derive(Default)]
pub(crate) struct Calls<'w>(SmallVec<[(GroupId, Call<'w>); 5]>);

impl Worker {
    pub(crate) fn call(&self, group: GroupId, mut request: Request, watch: Option<Watch>) -> Call<'_> {
        if !self.0.links.borrow().knows(group) {
            self.dial_new_groups();
        }
        if matches!(request, Request::Install(_) | Request::WriteOff { .. }) {
            self.0.links.borrow_mut().note_listing(group, self.process().group_incarnations.of(group));
        }
        if let Request::Install(install) = &mut request {
            install.floor = self.floor();
            if let Some(copy) = &mut install.copy {
                let is_known = self.process().routes.has(&install.collection.namespace, install.collection.id);
                (copy.restored_batches, copy.sent_at) = (is_known.then(|| self.restored_batches()), install.floor);
                copy.known_in = self.process().routes.known_in(&install.collection.namespace, install.collection.id);
            }
        }
        let id = self.0.links.borrow_mut().send(self.now().instant, group, request, watch);
        Call { worker: self, id: Some(id) }
    }

    pub(crate) fn call_each(&self, groups: &[GroupId], request: impl Fn(GroupId) -> Request) -> Calls<'_> {
        Calls(groups.iter().map(|&group| (group, self.call(group, request(group), None))).collect())
    }
}

impl Call<'_> {
    /// `None` if its group lacks a primary first. It may then be awaited again.
    pub(crate) async fn unless_outage(&mut self) -> Option<Answer> {
        poll_fn(|context| match Pin::new(&mut *self).poll(context) {
            Poll::Pending if self.id.is_some_and(|id| self.worker.0.links.borrow().has_met_outage(id)) => {
                Poll::Ready(None)
            }
            polled => polled.map(Some),
        })
        .await
    }

    /// Answers in its group's place, unless that has answered.
    pub(crate) fn fail(&self, failure: Failure) {
        if let Some(id) = self.id {
            self.worker.0.links.borrow_mut().answer(id, Err(failure));
        }
    }

    /// Lets the request carry on unattended.
    pub(crate) fn detach(mut self) {
        if let Some(id) = self.id.take() {
            self.worker.0.links.borrow_mut().detach(id);
        }
    }
}

impl Future for Call<'_> {
    type Output = Answer;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Answer> {
        let id = self.id.expect("a call is not polled after it has ended");
        let answer = std::task::ready!(self.worker.0.links.borrow_mut().poll(id, context.waker()));
        self.id = None;
        Poll::Ready(answer)
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.worker.0.links.borrow_mut().cancel(id);
        }
    }
}

impl Answer {
    /// For a request that names no version of a collection, and so cannot be misrouted.
    pub(crate) fn reply(self) -> Result<Reply, Cause> {
        self.result.map_err(|failure| match failure {
            Failure::Error(cause) => cause,
            _ => unexpected_reply(),
        })
    }
}

impl<'w> Calls<'w> {
    pub(crate) async fn next(&mut self) -> Option<(GroupId, Answer)> {
        poll_fn(|context| {
            for place in 0..self.0.len() {
                if let Poll::Ready(answer) = Pin::new(&mut self.0[place].1).poll(context) {
                    return Poll::Ready(Some((self.0.swap_remove(place).0, answer)));
                }
            }
            if self.0.is_empty() { Poll::Ready(None) } else { Poll::Pending }
        })
        .await
    }

    /// Waits for every answer, so that one group's failure does not cancel the others' requests.
    pub(crate) async fn all(self) -> Result<(), Cause> {
        let mut result = Ok(());
        for (_, call) in self.0 {
            result = result.and(call.await.reply().map(drop));
        }
        result
    }

    pub(crate) fn push(&mut self, group: GroupId, call: Call<'w>) {
        self.0.push((group, call));
    }

    pub(crate) fn detach(self) {
        self.0.into_iter().for_each(|(_, call)| call.detach());
    }
}
