//! A router's way of stopping: it waits for its clients to move to other routers, and to finish what they began here.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use waybill_router::{Router, Worker};
use waybill_wire::{Frontend, Leaving, Service};

use super::Workers;
use super::visits::{Mail, run_task};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// After this long with no command, the drivers that have been steered have acted on it.
const QUIET: Duration = Duration::from_secs(1);
/// The end of the drain, for clients that know no other router. Their new commands wait this long at most.
const CLOSING: Duration = Duration::from_secs(2);
/// They pile up meanwhile, so that ends as soon as nothing else is under way.
const CLOSING_QUIET: Duration = Duration::from_millis(5);
/// Time to refuse those commands. A transaction's first must claim its number before it can be told to run again.
const REFUSING: Duration = Duration::from_secs(2);
const COUNT_WAIT: Duration = Duration::from_millis(200);
const DEREGISTER_WAIT: Duration = Duration::from_millis(500);

pub(super) struct Drain {
    pub router: Router,
    pub service: Service,
    pub workers: Workers,
}

impl Drain {
    /// Returns when the process may exit, which is at most `REFUSING` after `limit`.
    pub(super) fn run(&self, limit: Duration) {
        let began = Instant::now();
        let end = began + limit;
        tracing::info!("draining clients for up to {limit:?}; SIGINT, or a second signal, stops at once");
        self.service.note_earlier_drains(self.count());
        self.service.leave(Leaving::Steering);
        let is_needed = || self.has_pinned_work() || self.has_unsteered_driver(began.elapsed());
        self.await_quiet(end - CLOSING.min(limit / 2), QUIET, is_needed);

        self.service.leave(Leaving::Closing);
        if !self.await_quiet(end, CLOSING_QUIET, || self.has_pinned_work()) {
            let transactions = self.router.stats().open_transactions;
            tracing::warn!(
                transactions,
                "out of time; commands, cursors and transactions that have not ended are cut off"
            );
        }

        self.service.leave(Leaving::Closed);
        // The process's end clears drivers' pools, so whoever is still queued for a connection must have come first, though its program stalls.
        self.await_quiet(Instant::now() + REFUSING.min(limit), QUIET, || false);
    }

    /// How many routers have stopped just before this one, or none if the catalog is silent.
    fn count(&self) -> u32 {
        let worker = self.workers.started().first().filter(|_| self.workers.connections.get() > 0);
        let task = async |worker: Worker| worker.count_drain().await.ok();
        worker.and_then(|worker| run_task(worker, COUNT_WAIT, task)?).unwrap_or(0)
    }

    /// Tells the catalog what only this router knows, so that the loss of a group need not leave outcomes unknown.
    pub(super) fn deregister(&self) {
        let task = async |worker: Worker| worker.recovery().deregister().await.is_ok();
        if self.workers.started().first().and_then(|worker| run_task(worker, DEREGISTER_WAIT, task)) != Some(true) {
            tracing::info!("the catalog did not answer, so this router will count as one that has died");
        }
    }

    /// Whether, before `deadline`, the router has gone for `quiet` without running a command or being needed.
    fn await_quiet(&self, deadline: Instant, quiet: Duration, is_needed: impl Fn() -> bool) -> bool {
        let mut busy_at = Instant::now();
        while self.workers.connections.get() > 0 {
            let now = Instant::now();
            if self.is_any(Frontend::poll_activity) || is_needed() {
                busy_at = now;
            }
            if now - busy_at >= quiet || now >= deadline {
                return now < deadline;
            }
            std::thread::sleep(CHECK_EVERY.min(quiet));
        }
        true
    }

    fn has_pinned_work(&self) -> bool {
        let stats = self.router.stats();
        stats.open_transactions > 0 || stats.open_cursors > stats.change_streams
    }

    fn has_unsteered_driver(&self, steered_for: Duration) -> bool {
        self.is_any(move |frontend| frontend.has_unsteered_driver(steered_for))
    }

    /// Also if a thread is too busy to answer.
    fn is_any(&self, ask: impl Fn(&Frontend) -> bool + Copy + Send + 'static) -> bool {
        let (reply, answers) = mpsc::channel();
        let asked = self.workers.started();
        for worker in asked {
            let reply = reply.clone();
            worker.post(Mail::Visit(Box::new(move |_, frontend| _ = reply.send(ask(frontend)))));
        }
        asked.iter().any(|_| answers.recv_timeout(QUIET).unwrap_or(true))
    }
}
