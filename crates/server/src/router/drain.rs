//! A router's way of stopping: it waits for its clients to move to other routers, and to finish what they began here.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use waybill_router::{Router, Worker};
use waybill_wire::{Leaving, Service};

use super::Workers;
use super::visits::{Mail, run_task};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// After this long with no command, the clients that are still connected are only watching.
const QUIET: Duration = Duration::from_secs(1);
/// The end of the drain, for clients that know no other router. Their new commands wait this long at most.
const CLOSING: Duration = Duration::from_secs(2);
const DEREGISTER_WAIT: Duration = Duration::from_millis(500);

pub(super) struct Drain {
    pub router: Router,
    pub service: Service,
    pub workers: Workers,
}

impl Drain {
    /// Returns when the process may exit, which is within `limit`.
    pub(super) fn run(&self, limit: Duration) {
        let (started, closing) = (Instant::now(), CLOSING.min(limit / 2));
        tracing::info!("draining clients for up to {limit:?}; SIGINT, or a second signal, stops at once");
        self.service.leave(Leaving::Steering);
        if self.await_quiet(started + limit - closing, QUIET, true) {
            return;
        }
        self.service.leave(Leaving::Closing);
        if !self.await_quiet(started + limit, 2 * CHECK_EVERY, false) {
            let transactions = self.router.stats().open_transactions;
            tracing::warn!(transactions, "out of time; commands and transactions that have not ended are cut off");
        }
    }

    /// Tells the catalog what only this router knows, so that the loss of a group need not leave outcomes unknown.
    pub(super) fn deregister(&self) {
        let task = async |worker: Worker| worker.deregister().await.is_ok();
        if self.workers.started().first().and_then(|worker| run_task(worker, DEREGISTER_WAIT, task)) != Some(true) {
            tracing::info!("the catalog did not answer, so this router will count as one that has died");
        }
    }

    fn await_quiet(&self, deadline: Instant, quiet: Duration, minds_cursors: bool) -> bool {
        let mut busy_at = Instant::now();
        while self.workers.connections.get() > 0 {
            let (stats, now) = (self.router.stats(), Instant::now());
            if self.poll_activity()
                || stats.open_transactions > 0
                || minds_cursors && stats.open_cursors > stats.change_streams
            {
                busy_at = now;
            }
            if now - busy_at >= quiet || now >= deadline {
                return now < deadline;
            }
            std::thread::sleep(CHECK_EVERY);
        }
        true
    }

    fn poll_activity(&self) -> bool {
        let (reply, answers) = mpsc::channel();
        let asked = self.workers.started();
        for worker in asked {
            let reply = reply.clone();
            worker.post(Mail::Visit(Box::new(move |_, frontend| _ = reply.send(frontend.poll_activity()))));
        }
        asked.iter().any(|_| answers.recv_timeout(QUIET).unwrap_or(true))
    }
}
