//! How other threads have something done on a worker's.

use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use mio::net::TcpStream;
use waybill_router::Worker;
use waybill_wire::Frontend;

use super::clients::MovedClient;
use super::door::Admission;
use crate::mailbox::Mailbox;

pub(super) enum Mail {
    Client(TcpStream, Admission),
    /// From another worker.
    MovedClient(Box<MovedClient>),
    Visit(Visit),
}

type Visit = Box<dyn FnOnce(&Worker, &Frontend) + Send>;

/// `None` if `ask` has sent nothing in time.
pub(super) fn visit<T: Send + 'static>(
    worker: &Mailbox<Mail>,
    patience: Duration,
    ask: impl FnOnce(&Worker, &Frontend, Sender<T>) + Send + 'static,
) -> Option<T> {
    let (reply, answer) = mpsc::channel();
    worker.post(Mail::Visit(Box::new(move |worker, frontend| ask(worker, frontend, reply))));
    answer.recv_timeout(patience).ok()
}

/// As `visit`, for work that waits.
pub(super) fn run_task<T: Send + 'static>(
    worker: &Mailbox<Mail>,
    patience: Duration,
    task: impl AsyncFnOnce(Worker) -> T + Send + 'static,
) -> Option<T> {
    visit(worker, patience, |worker, _, answer| {
        let own = worker.clone();
        worker.spawn(async move { _ = answer.send(task(own).await) });
    })
}
