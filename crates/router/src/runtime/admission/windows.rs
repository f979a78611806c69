//! Where new commands wait while a group is behind. Its primary says how many it has room for; see `NodeMessage::Window`.
//!
//! Invariant: each group's line keeps its order, and moves whatever its primary says or fails to say. Nothing that holds a lock
//! or frees one may wait here, so the line is in no deadlock.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use waybill_protocol::{GroupId, Instant, Term};

use super::Line;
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
}

#[derive(Default)]
struct Window {
    room: usize,
    /// Who said so, and when.
    term: Term,
    heard_at: Instant,
    line: Line<()>,
}

impl Runtime {
    /// If not, the caller must `await_window`.
    pub(crate) fn try_window(&self, group: GroupId) -> bool {
        let mut windows = self.local().windows.borrow_mut();
        windows.groups.get_mut(&group).is_none_or(|window| window.take_room_if(window.room > window.line.len()))
    }

    pub(crate) async fn await_window(&self, group: GroupId) -> Result<(), Cause> {
        let windows = &self.local().windows;
        let Some(place) = windows.borrow().groups.get(&group).map(|window| window.line.join(())) else { return Ok(()) };
        let turn = pin!(place.wait(|position| {
            let mut windows = windows.borrow_mut();
            let window = windows.groups.get_mut(&group).expect("a window is kept while anyone waits for it");
            window.take_room_if(position.is_called).then_some(())
        }));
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
            !has_lapsed || window.line.len() > 0
        });
    }
}

impl Window {
    fn set_room(&mut self, room: usize) {
        self.room = room;
        self.line.call(room);
    }

    fn take_room_if(&mut self, may_go: bool) -> bool {
        let goes = may_go && self.room > 0;
        self.room -= usize::from(goes);
        goes
    }
}
