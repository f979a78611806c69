//! Requests that cannot run yet, and the routers that they come from.
//!
//! Invariant: a parked request is filed, once, under something that will wake it: a lock that is held, a time, a
//! prefetch, a worker, a check of the lead that is still to end, or a place in a queue.
//! `Scheduler::park` asserts it.

mod backlog;
pub(crate) mod dating;
pub(crate) mod deadlock;
mod expiry;
mod key_samples;
pub(crate) mod litter;
mod load;
mod plain_waits;
pub(crate) mod prefetch;
mod reply_buffers;
mod routers;
pub(crate) mod task;
mod timings;
pub(crate) mod waiting;
pub(crate) mod workers;

use std::time::Duration;

use waybill_protocol::{Instant, LinkId, NodeMessage, Request, RequestId, RouterId, Timestamp, VersionGate};
use waybill_storage::{Store, StoreError};

use crate::base::wait::{Round, Ticket};
use crate::data::{Data, version};
use crate::env::Env;
use crate::log::Log;
use crate::schedule::expiry::ExpiryShare;
use crate::schedule::litter::Litter;
use crate::schedule::load::Load;
use crate::schedule::prefetch::{Prefetch, PrefetchId, Prefetches};
use crate::schedule::routers::Routers;
use crate::schedule::task::Task;
use crate::schedule::waiting::Waiting;
use crate::schedule::workers::{ScanJob, Scanned};
use crate::txn::{Transactions, Waiters};

pub(crate) struct Scheduler {
    waiting: Waiting,
    prefetches: Prefetches,
    expiry: ExpiryShare,
    routers: Routers,
    load: Load,
    litter: Litter,
}

impl Waiters for Scheduler {
    fn is_parked(&self, ticket: Ticket) -> bool {
        self.waiting.is_parked(ticket)
    }

    fn review(&mut self, ticket: Ticket, at: Instant) {
        self.waiting.review(ticket, at);
    }

    fn interrupt(&mut self, txns: &mut Transactions, ticket: Ticket, now: Instant) {
        self.waiting.interrupt(txns, ticket, now);
    }
}

impl Scheduler {
    pub(crate) fn new(env: &Env) -> Self {
        Self {
            waiting: Waiting::default(),
            prefetches: Prefetches::new(env.term()),
            expiry: ExpiryShare::default(),
            routers: Routers::default(),
            load: Load::new(env.now().instant),
            litter: Litter::default(),
        }
    }

    pub(crate) fn load(&self) -> &Load {
        &self.load
    }

    pub(crate) fn load_mut(&mut self) -> &mut Load {
        &mut self.load
    }

    pub(crate) fn litter(&self) -> &Litter {
        &self.litter
    }

    pub(crate) fn clear_litter(&mut self) {
        self.litter.clear()
    }

    pub(crate) fn waiting(&self) -> &Waiting {
        &self.waiting
    }

    pub(crate) fn routers(&self) -> &Routers {
        &self.routers
    }

    pub(crate) fn poll_timeout(&self, env: &Env) -> Option<Instant> {
        let may_run = self.waiting.has_backlog() || self.waiting.first_with_room().is_some();
        may_run.then_some(env.now().instant).into_iter().chain(self.waiting.next_review()).min()
    }

    pub(crate) fn set_links_unsent(&mut self, unsent: impl Iterator<Item = (LinkId, usize)>) {
        self.waiting.reply_buffers.set_unsent(unsent);
    }

    /// The first that there is now room for, on its link or with the workers.
    pub(crate) fn take_with_room(&mut self, txns: &mut Transactions) -> Option<Box<Task>> {
        let ticket = self.waiting.first_with_room()?;
        Some(self.waiting.take(txns, ticket).expect("only a parked request waits for room"))
    }

    /// Expiry pays for its work; see `expiry`.
    pub(crate) fn charge_expiry(&mut self, env: &Env, data: &Data, request: &Request, work: usize) {
        self.expiry.charge(request, data.collections(), work, env.now().instant);
    }

    pub(crate) fn poll_message(&mut self, env: &Env, log: &mut Log) -> Option<(LinkId, NodeMessage)> {
        let timings = &mut self.waiting.timings;
        let (link, message) = timings.next_reply.take().or_else(|| log.poll_message(env.now().instant))?;
        if let NodeMessage::Reply { id, .. } = message {
            if let Some(arrived) = timings.take(link, id) {
                let micros_since = |then| u32::try_from((env.now().instant - then).as_micros()).unwrap_or(u32::MAX);
                let began = timings.backlog_began().into_iter().chain(self.prefetches.backlog_began()).min();
                let (held_micros, backlog_micros) = (micros_since(arrived), began.map_or(0, micros_since));
                timings.next_reply = Some((link, message));
                return Some((link, NodeMessage::Timing { id, held_micros, backlog_micros }));
            }
            self.waiting.reply_buffers.release(link, id);
        }
        Some((link, message))
    }

    /// A group's version only rises within a term, so this reads it only until timings are allowed.
    pub(crate) fn review_version(&mut self, log: &Log, store: &dyn Store) -> Result<(), StoreError> {
        let are_allowed = &mut self.waiting.timings.are_allowed;
        *are_allowed = *are_allowed || VersionGate::TIMINGS.is_open_at(version::of_group(log.view(store))?);
        Ok(())
    }

    pub(crate) fn is_prefetching(&self) -> bool {
        !self.prefetches.is_idle()
    }

    pub(crate) fn take(&mut self, txns: &mut Transactions, ticket: Ticket) -> Option<Box<Task>> {
        self.waiting.take(txns, ticket)
    }

    pub(crate) fn take_backlogged(&mut self, txns: &mut Transactions) -> Option<Box<Task>> {
        self.waiting.take_backlogged(txns)
    }

    pub(crate) fn cancel(&mut self, txns: &mut Transactions, link: LinkId, id: RequestId) {
        self.waiting.cancel(txns, link, id)
    }

    pub(crate) fn cancel_link(&mut self, txns: &mut Transactions, link: LinkId) {
        self.waiting.cancel_link(txns, link)
    }

    pub(crate) fn handle_confirmed(&mut self, through: Round, now: Instant) {
        self.waiting.handle_confirmed(through, now)
    }

    /// Reads about `rows` rows for a step of long work that goes by a timer. `None` means that they are on their way
    /// from disk, and that the step should be tried again at the same `position`.
    pub(crate) fn read_step<T>(
        &mut self,
        store: &dyn Store,
        position: &[u8],
        rows: usize,
        now: Instant,
        read: impl FnOnce(&dyn Store) -> Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        self.prefetches.read_step(store, position, rows, now, read)
    }

    pub(crate) fn poll_prefetch(&mut self) -> Option<Prefetch> {
        self.prefetches.poll()
    }

    /// Returns the request that was parked for it.
    pub(crate) fn end_prefetch(&mut self, id: PrefetchId) -> Option<Ticket> {
        self.prefetches.end(id)
    }

    pub(crate) fn poll_scan(&mut self) -> Option<ScanJob> {
        self.waiting.workers.poll()
    }

    pub(crate) fn offer_worker(&mut self, env: &Env, task: &mut Task, may_miss: bool) {
        self.waiting.workers.offer(env, task, may_miss)
    }

    /// Returns the request that was parked for it, with the page.
    pub(crate) fn end_scan(&mut self, env: &Env, txns: &mut Transactions, scanned: Scanned) -> Option<Box<Task>> {
        (scanned.term == env.term()).then(|| self.waiting.workers.end(&scanned))?;
        let mut task = self.waiting.take(txns, scanned.ticket)?;
        task.scanning = scanned.found;
        Some(task)
    }

    pub(crate) fn hear_router(&mut self, link: LinkId, now: Instant) {
        self.routers.hear(link, now)
    }

    pub(crate) fn identify_router(&mut self, link: LinkId, router: RouterId, now: Instant) {
        self.routers.identify(link, router, now)
    }

    pub(crate) fn note_rider(&mut self, link: LinkId) {
        self.routers.note_rider(link)
    }

    pub(crate) fn pin_snapshot(&mut self, link: LinkId, oldest_snapshot: Option<Timestamp>) {
        self.routers.pin(link, oldest_snapshot)
    }

    pub(crate) fn close_link(&mut self, link: LinkId) {
        self.routers.close(link)
    }

    pub(crate) fn excuse_silent_links(&mut self, now: Instant, excused: Duration) {
        self.routers.excuse_silence(now, excused)
    }

    pub(crate) fn close_silent_links(&mut self, now: Instant, silence_max: Duration) {
        self.routers.close_silent(now, silence_max)
    }

    pub(crate) fn close_load_window(&mut self, now: Instant) {
        self.load.close_window_if_due(now)
    }
}
