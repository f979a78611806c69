//! Where new commands wait while a group is behind. Its primary says how many it has room for; see `NodeMessage::Window`.
//!
//! Invariant: each group's line keeps its order, and moves whatever its primary says or fails to say. Nothing that holds a lock
//! or frees one may wait here, so the line is in no deadlock.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, Waker};
use std::time::Duration;

use waybill_protocol::{GroupId, Instant, Term};

use crate::error::Cause;
use crate::runtime::Runtime;
use crate::runtime::links::overloaded;

/// Of what a primary has said. It speaks a hundred times as often.
const LIFETIME: Duration = Duration::from_secs(1);
/// So many may go at each ping, though requests that need not wait have taken all the room.
const TRICKLE: usize = 16;
const WAIT_MAX: Duration = Duration::from_secs(10);
const UNLIMITED: usize = usize::MAX;

/// Only of the groups that are behind, or are still waited for.
#[derive(Default)]
pub(in crate::runtime) struct Windows {
    groups: BTreeMap<GroupId, Window>,
    arrivals: u64,
}

#[derive(Default)]
struct Window {
    room: usize,
    /// Who said so, and when.
    term: Term,
    heard_at: Instant,
    /// By arrival.
    line: BTreeMap<u64, Waker>,
    /// The last arrival that there is room for.
    called_through: u64,
}

/// A place in line, given up when it is dropped.
struct Place<'a> {
    worker: &'a Runtime,
    group: GroupId,
    arrival: u64,
}

impl Runtime {
    /// If not, the caller must `await_window`.
    pub(crate) fn try_window(&self, group: GroupId) -> bool {
        let mut windows = self.local().windows.borrow_mut();
        let Some(window) = windows.groups.get_mut(&group) else { return true };
        let has_room = window.room > window.line.len();
        window.room -= usize::from(has_room);
        has_room
    }

    pub(crate) async fn await_window(&self, group: GroupId) -> Result<(), Cause> {
        let place = Place { worker: self, group, arrival: self.local().windows.borrow_mut().next_arrival() };
        let turn = pin!(poll_fn(|context| place.poll(context.waker())));
        self.until(self.now().instant + WAIT_MAX, turn).await.ok_or_else(|| overloaded(group))
    }
}

impl Windows {
    pub(in crate::runtime) fn set(&mut self, now: Instant, group: GroupId, term: Term, room: Option<usize>) {
        let window = self.groups.entry(group).or_default();
        (window.term, window.heard_at) = (term, now);
        window.set_room(room.unwrap_or(UNLIMITED));
    }

    /// At each ping. Without a primary, requests wait as any others do, where they can find that their routes are stale.
    pub(in crate::runtime) fn review(&mut self, now: Instant, serving_term: impl Fn(GroupId) -> Option<Term>) {
        self.groups.retain(|&group, window| {
            let has_lapsed = serving_term(group) != Some(window.term) || now - window.heard_at >= LIFETIME;
            window.set_room(if has_lapsed { UNLIMITED } else { window.room.max(TRICKLE) });
            !has_lapsed || !window.line.is_empty()
        });
    }

    fn next_arrival(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }
}

impl Window {
    fn set_room(&mut self, room: usize) {
        (self.room, self.called_through) = (room, 0);
        for (&arrival, waker) in self.line.iter().take(room) {
            self.called_through = arrival;
            waker.wake_by_ref();
        }
    }
}

impl Place<'_> {
    fn poll(&self, waker: &Waker) -> Poll<()> {
        let mut windows = self.worker.local().windows.borrow_mut();
        let Some(window) = windows.groups.get_mut(&self.group) else { return Poll::Ready(()) };
        if window.room > 0 && self.arrival <= window.called_through {
            window.room -= 1;
            return Poll::Ready(());
        }
        window.line.insert(self.arrival, waker.clone());
        Poll::Pending
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if let Some(window) = self.worker.local().windows.borrow_mut().groups.get_mut(&self.group) {
            window.line.remove(&self.arrival);
        }
    }
}
