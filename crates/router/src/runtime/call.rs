//! Requests as futures. A request is sent when it is made, not when it is first awaited, and dropping it cancels it.
//!
//! A call gives the type of reply that `Ask` pairs with its request. `reply_to` is the one place that checks this.

use std::future::{Future, poll_fn};
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll};

use smallvec::SmallVec;
use waybill_protocol::request::Decide;
use waybill_protocol::{Ask, Failure, GroupId, Reply, Request, RequestId};

use super::Runtime;
use super::links::{Answer, Links, Watch};
use crate::error::{Cause, unexpected_reply};

/// Awaiting it suits a request that names no version of a collection, and so cannot be misrouted. Others need `answer`.
pub(crate) struct Call<'w, Q> {
    worker: &'w Runtime,
    /// Absent once it has ended.
    id: Option<RequestId>,
    kind: PhantomData<fn() -> Q>,
}

/// Requests to several groups, whose answers are taken as they come.
pub(crate) struct Calls<'w, Q>(SmallVec<[(GroupId, Call<'w, Q>); 5]>);

impl Runtime {
    /// Only for `Routing::call`, which makes sure that the group is dialled, and that `request` was made from a `Q`.
    pub(crate) fn send<Q>(&self, group: GroupId, request: Request, watch: Option<Watch>) -> Call<'_, Q> {
        let id = self.local().links.borrow_mut().send(self.now().instant, group, request, watch);
        Call { worker: self, id: Some(id), kind: PhantomData }
    }

    /// Only for `Routing::call_to_decide`.
    pub(crate) fn send_riding_decision(&self, group: GroupId, decide: Decide, is_awaited: bool) -> Call<'_, Decide> {
        let id = self.local().links.borrow_mut().send_riding_decision(self.now().instant, group, decide, is_awaited);
        Call { worker: self, id: Some(id), kind: PhantomData }
    }
}

pub(crate) fn reply_to<Q: Ask>(reply: Reply) -> Result<Q::Reply, Cause> {
    Q::reply_in(reply).ok_or_else(unexpected_reply)
}

impl<Q: Ask> Call<'_, Q> {
    /// For a caller that tells one `Failure` from another, or needs the request back.
    pub(crate) fn answer(&mut self) -> impl Future<Output = Answer<Q::Reply>> {
        poll_fn(|context| self.poll_answer(context))
    }

    fn poll_answer(&mut self, context: &mut Context<'_>) -> Poll<Answer<Q::Reply>> {
        let id = self.id.expect("a call is not polled after it has ended");
        let Answer { request, result, was_sent, resends, effort } =
            std::task::ready!(self.worker.local().links.borrow_mut().poll(id, context.waker()));
        self.id = None;
        Poll::Ready(Answer {
            request,
            result: result.and_then(|reply| Ok(reply_to::<Q>(reply)?)),
            was_sent,
            resends,
            effort,
        })
    }

    /// `None` if its group lacks a primary first. It may then be awaited again.
    pub(crate) fn unless_outage(&mut self) -> impl Future<Output = Option<Answer<Q::Reply>>> {
        self.unless(Links::has_met_outage)
    }

    /// As `unless_outage`, and also `None` once the request is known to be waiting for a lock.
    pub(crate) fn unless_held_up(&mut self) -> impl Future<Output = Option<Answer<Q::Reply>>> {
        self.unless(|links, id| links.awaits_lock(id) || links.has_met_outage(id))
    }

    fn unless(&mut self, stops: impl Fn(&Links, RequestId) -> bool) -> impl Future<Output = Option<Answer<Q::Reply>>> {
        poll_fn(move |context| match self.poll_answer(context) {
            Poll::Pending if self.id.is_some_and(|id| stops(&self.worker.local().links.borrow(), id)) => {
                Poll::Ready(None)
            }
            polled => polled.map(Some),
        })
    }

    /// Answers in its group's place, unless that has answered.
    pub(crate) fn fail(&self, failure: Failure) {
        if let Some(id) = self.id {
            self.worker.local().links.borrow_mut().answer(id, Err(failure));
        }
    }

    /// Lets the request carry on unattended.
    pub(crate) fn detach(mut self) {
        if let Some(id) = self.id.take() {
            self.worker.local().links.borrow_mut().detach(id);
        }
    }
}

impl<Q: Ask> Future for Call<'_, Q> {
    type Output = Result<Q::Reply, Cause>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_answer(context).map(Answer::reply)
    }
}

impl<Q> Drop for Call<'_, Q> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.worker.local().links.borrow_mut().cancel(id);
        }
    }
}

impl<R> Answer<R> {
    /// For a request that names no version of a collection, and so cannot be misrouted.
    pub(crate) fn reply(self) -> Result<R, Cause> {
        self.result.map_err(|failure| failure.into_error().unwrap_or_else(unexpected_reply))
    }
}

impl<'w, Q> FromIterator<(GroupId, Call<'w, Q>)> for Calls<'w, Q> {
    fn from_iter<I: IntoIterator<Item = (GroupId, Call<'w, Q>)>>(calls: I) -> Self {
        Self(calls.into_iter().collect())
    }
}

impl<Q> Default for Calls<'_, Q> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<'w, Q: Ask> Calls<'w, Q> {
    pub(crate) async fn next(&mut self) -> Option<(GroupId, Result<Q::Reply, Cause>)> {
        self.next_answer().await.map(|(group, answer)| (group, answer.reply()))
    }

    pub(crate) async fn next_answer(&mut self) -> Option<(GroupId, Answer<Q::Reply>)> {
        poll_fn(|context| {
            for place in 0..self.0.len() {
                if let Poll::Ready(answer) = self.0[place].1.poll_answer(context) {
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
            result = result.and(call.await.map(drop));
        }
        result
    }

    /// Those whose answers have not been taken.
    pub(crate) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.0.iter().map(|(group, _)| *group)
    }

    pub(crate) fn push(&mut self, group: GroupId, call: Call<'w, Q>) {
        self.0.push((group, call));
    }

    pub(crate) fn detach(self) {
        self.0.into_iter().for_each(|(_, call)| call.detach());
    }
}
