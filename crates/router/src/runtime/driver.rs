//! The runtime's side of `Worker`'s interface. Nothing else may use it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use waybill_protocol::{Configuration, Document, GroupId, Instant, Now, RequestId, Timestamp};

use super::executor::TaskId;
use super::links::{Effect, Links, NodeId};
use super::{Runtime, lock};

const PING_INTERVAL: Duration = Duration::from_millis(250);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);

/// Feeds a thread's runtime with time and messages, and takes out its effects.
pub(crate) struct Driver<'a>(pub(crate) &'a Runtime);

impl Driver<'_> {
    /// Whether this is the process's first thread.
    pub(crate) fn is_first(&self) -> bool {
        self.0.local().is_first
    }

    pub(crate) fn set_now(&self, now: Now) {
        self.0.local().now.set(now);
    }

    /// For the messages about links and requests.
    pub(crate) fn links(&self) -> std::cell::RefMut<'_, Links> {
        self.0.local().links.borrow_mut()
    }

    /// For a primary's or a router's wall clock.
    pub(crate) fn follow(&self, wall: Timestamp) {
        if self.0.config().follows_fastest_clock {
            self.0.process().clock.follow(wall, self.0.now());
        }
    }

    pub(crate) fn handle_date(&self, group: GroupId, date: Timestamp) {
        let mut clock_peers = self.0.local().clock_peers.borrow_mut();
        clock_peers.hear(self.0.now().instant, group, date);
        *lock(&self.0.process().peer_clocks) = clock_peers.peer_clocks();
    }

    pub(crate) fn handle_timing(&self, from: NodeId, id: RequestId, held: Duration, backlog: Duration) {
        let (links, now) = (self.links(), self.0.now().instant);
        if let Some(term) = links.serving_term(from.group).filter(|_| links.is_primary(from)) {
            let transit = links.time_out(now, from.group, id).map(|out| out.saturating_sub(held));
            self.0.local().gate.borrow_mut().note_timing(from.group, term, transit, backlog, now);
        }
    }

    pub(crate) fn note_turn(&self, took: Duration) {
        self.0.local().gate.borrow_mut().note_turn(took);
    }

    pub(crate) fn handle_report(&self, from: NodeId, id: RequestId, report: Document) {
        self.0.local().inspections.borrow_mut().handle_report(from, id, report);
    }

    pub(crate) fn handle_link(&self, node: NodeId, up: bool) {
        self.0.local().questions.borrow_mut().handle_link(node);
        self.links().handle_link(self.0.now().instant, node, up);
    }

    pub(crate) fn handle_configuration(&self, from: NodeId, id: RequestId, configuration: Option<Configuration>) {
        self.0.local().questions.borrow_mut().handle_answer(self.0.now().instant, from, id, configuration);
    }

    /// If so, the caller must `ping`.
    pub(crate) fn is_ping_due(&self) -> bool {
        let (local, now) = (self.0.local(), self.0.now());
        // Primaries then hear of it before any write that it dates.
        let has_jumped = local.wall_clock.borrow_mut().has_jumped_ahead(now);
        let is_due = has_jumped && self.0.config().follows_fastest_clock || now.instant >= local.ping_due.get();
        if is_due {
            local.ping_due.set(now.instant + PING_INTERVAL);
        }
        is_due
    }

    pub(crate) fn ping(&self, oldest_snapshot: Option<Timestamp>, reads_users: bool) {
        self.links().ping(self.0.now().instant, oldest_snapshot, reads_users);
        let outlook = &self.0.process().outlook;
        self.links().weigh_giving_up(self.0.now().instant, outlook.are_others_no_better.load(Relaxed));
        if self.0.is_cut_off() {
            outlook.was_cut_off.store(true, Relaxed);
        }
        self.0.local().inspections.borrow_mut().review_alarms(self.0.is_giving_up());
    }

    /// Whether this thread is now to tidy up for the whole process. The runtime's own part is then done.
    pub(crate) fn begin_housekeeping(&self) -> bool {
        let (process, now) = (self.0.process(), self.0.now());
        {
            let mut due = lock(&process.housekeeping_due);
            if now.instant < *due {
                return false;
            }
            *due = now.instant + HOUSEKEEPING_INTERVAL;
        }
        process.clock.age_leads(now);
        true
    }

    pub(crate) fn run(&self) {
        let (local, now) = (self.0.local(), self.0.now().instant);
        self.links().handle_timeout(now);
        local.timers.borrow_mut().fire(now);
        local.gate.borrow_mut().begin_turn(now, &self.links(), &self.0.process().gates);
        local.executor.run();
        local.gate.borrow_mut().end_turn(now);
    }

    pub(crate) fn drain(&self, has_room: impl Fn(NodeId, usize) -> bool, apply: impl FnMut(Effect<'_>)) {
        let now = self.0.now();
        let wall = if self.0.config().follows_fastest_clock { now.wall } else { Timestamp::ZERO };
        self.links().drain(now.instant, wall, has_room, apply);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        let local = self.0.local();
        if local.executor.has_ready() {
            return Some(self.0.now().instant);
        }
        let gate = local.gate.borrow().poll_timeout(self.0.now().instant);
        let others = [
            local.timers.borrow().next(),
            local.links.borrow().poll_timeout(),
            local.links.borrow().riders_due(),
            gate,
        ];
        others.into_iter().flatten().chain([local.ping_due.get()]).min()
    }

    pub(crate) fn cancel(&self, task: TaskId) {
        self.0.local().executor.cancel(task);
    }

    pub(crate) fn shut_down(&self) {
        self.0.local().executor.clear();
    }
}
