//! Runs a client, written as an `async` function, one wait at a time.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;

use crate::violation::Violation;

pub(crate) struct Task {
    future: Pin<Box<dyn Future<Output = Result<(), Violation>>>>,
    port: Port,
}

#[derive(Debug)]
pub(crate) enum Wait {
    Sleep(Duration),
    Reply { router: usize, frame: Bytes, timeout: Duration },
}

/// A client's only view of the world.
#[derive(Clone, Default)]
pub(crate) struct Port(Rc<RefCell<Exchange>>);

#[derive(Default)]
struct Exchange {
    now: Duration,
    wait: Option<Wait>,
    reply: Option<Bytes>,
}

impl Task {
    pub(crate) fn new(port: Port, future: impl Future<Output = Result<(), Violation>> + 'static) -> Self {
        Self { future: Box::pin(future), port }
    }

    /// Ends the current wait and runs to the next, which is absent if the client has finished.
    pub(crate) fn resume(&mut self, now: Duration, reply: Option<Bytes>) -> Result<Option<Wait>, Violation> {
        *self.port.0.borrow_mut() = Exchange { now, wait: None, reply };
        match self.future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => result.map(|()| None),
            Poll::Pending => Ok(Some(self.port.0.borrow_mut().wait.take().expect("a client waits only on its port"))),
        }
    }
}

impl Port {
    pub(crate) fn now(&self) -> Duration {
        self.0.borrow().now
    }

    pub(crate) async fn sleep(&self, span: Duration) {
        self.wait(Wait::Sleep(span)).await;
    }

    /// There is no reply if the connection broke or the time ran out.
    pub(crate) async fn call(&self, router: usize, frame: Bytes, timeout: Duration) -> Option<Bytes> {
        self.wait(Wait::Reply { router, frame, timeout }).await
    }

    async fn wait(&self, wait: Wait) -> Option<Bytes> {
        let mut wait = Some(wait);
        std::future::poll_fn(|_| {
            let mut exchange = self.0.borrow_mut();
            exchange.wait = wait.take();
            if exchange.wait.is_some() { Poll::Pending } else { Poll::Ready(exchange.reply.take()) }
        })
        .await
    }
}
