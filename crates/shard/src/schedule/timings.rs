//! Telling routers how long this primary has had some of their requests, and how late new work is. Their gates go by that. No answer rests on it.
//!
//! A `Timing` goes just ahead of a reply, and so costs no packet of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{Instant, LinkId, NodeMessage, RequestId};

use crate::base::wait::Ticket;

/// One reply in so many is timed, and at most one in each `GAP`, on each link.
const REPLIES_PER_TIMING: u32 = 4;
const GAP: Duration = Duration::from_millis(1);
/// Fewer new requests than this are no crowd, and holding them in the routers would spare nobody a wait.
const CROWD: usize = 32;

#[derive(Default)]
pub(super) struct Timings {
    /// The group's version allows them.
    pub(super) are_allowed: bool,
    links: FxHashMap<LinkId, Link>,
    /// When each new request that is waiting for its first turn arrived.
    unstarted: BTreeMap<Ticket, Instant>,
    /// The reply that the latest timing was for.
    pub(super) next_reply: Option<(LinkId, NodeMessage)>,
}

#[derive(Default)]
struct Link {
    untimed: u32,
    /// The request whose reply is to be timed when it leaves the outbox, and when it arrived.
    timed: Option<(RequestId, Instant)>,
    chosen_at: Instant,
}

impl Timings {
    pub(super) fn enqueue(&mut self, ticket: Ticket, arrived: Instant) {
        self.unstarted.insert(ticket, arrived);
    }

    pub(super) fn dequeue(&mut self, ticket: Ticket) {
        self.unstarted.remove(&ticket);
    }

    pub(super) fn close(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// Since when a crowd of new requests has been waiting for the thread.
    pub(super) fn backlog_began(&self) -> Option<Instant> {
        self.unstarted.values().next().copied().filter(|_| self.unstarted.len() >= CROWD)
    }

    /// The request's reply is going to the outbox.
    pub(super) fn note_finished(&mut self, link: LinkId, id: RequestId, arrived: Instant, now: Instant) {
        if !self.are_allowed {
            return;
        }
        let link = self.links.entry(link).or_default();
        link.untimed = link.untimed.saturating_add(1);
        if link.timed.is_none() && link.untimed >= REPLIES_PER_TIMING && now - link.chosen_at >= GAP {
            *link = Link { untimed: 0, timed: Some((id, arrived)), chosen_at: now };
        }
    }

    /// The reply is leaving the outbox. Returns when its request arrived, if it is to be timed.
    pub(super) fn take(&mut self, link: LinkId, id: RequestId) -> Option<Instant> {
        Some(self.links.get_mut(&link)?.timed.take_if(|(timed, _)| *timed == id)?.1)
    }
}
