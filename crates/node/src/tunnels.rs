//! Links from routers that reach this member only through another. To the shard they are links like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{Instant, LinkId, MemberId, RELAY_NEWS_LIFETIME};
use waybill_replica::Tunnel;

#[derive(Default)]
pub(crate) struct Tunnels {
    open: BTreeMap<LinkId, Open>,
    opened: u64,
}

struct Open {
    tunnel: Tunnel,
    since: Instant,
    heard_at: Instant,
    /// The bytes that its relay has yet to send to the router, and when it said so.
    backlog: (usize, Instant),
}

/// Drivers number their links from the bottom.
const FIRST_LINK: u64 = 1 << 63;
/// Nothing says when a tunnel closes, but its router pings four times a second.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A router tries both secondaries, and keeps to one.
const TRIAL: Duration = Duration::from_secs(1);
/// More than any link holds, and safe to add to.
const BACKLOG_BYTES_MAX: usize = 1 << 30;

impl Tunnels {
    /// Whether it is a tunnel's, open or closed.
    pub(crate) fn owns(link: LinkId) -> bool {
        link.0 >= FIRST_LINK
    }

    pub(crate) fn hear(&mut self, now: Instant, tunnel: Tunnel) -> LinkId {
        if let Some((link, open)) = self.open.iter_mut().find(|(_, open)| open.tunnel == tunnel) {
            open.heard_at = now;
            return *link;
        }
        self.opened += 1;
        let link = LinkId(FIRST_LINK + self.opened);
        self.open.insert(link, Open { tunnel, since: now, heard_at: now, backlog: (0, now) });
        link
    }

    pub(crate) fn get(&self, link: LinkId) -> Option<Tunnel> {
        self.open.get(&link).map(|open| open.tunnel)
    }

    pub(crate) fn note_backlog(&mut self, now: Instant, link: LinkId, bytes: usize) {
        self.open.get_mut(&link).into_iter().for_each(|open| open.backlog = (bytes.min(BACKLOG_BYTES_MAX), now));
    }

    /// What is unsent on both legs of each that is behind, given what is on this member's link to each other.
    pub(crate) fn backlogs(
        &self,
        now: Instant,
        to_member: impl Fn(MemberId) -> usize,
    ) -> impl Iterator<Item = (LinkId, usize)> {
        self.open.iter().filter_map(move |(&link, Open { tunnel, backlog: (beyond, said_at), .. })| {
            let bytes = to_member(tunnel.via) + if now - *said_at < RELAY_NEWS_LIFETIME { *beyond } else { 0 };
            (bytes > 0).then_some((link, bytes))
        })
    }

    pub(crate) fn in_use(&self) -> impl Iterator<Item = LinkId> {
        self.open.iter().filter(|(_, open)| open.heard_at - open.since >= TRIAL).map(|(&link, _)| link)
    }

    pub(crate) fn close_silent(&mut self, now: Instant) -> Vec<LinkId> {
        self.open.extract_if(.., |_, open| now - open.heard_at >= SILENCE_MAX).map(|(link, _)| link).collect()
    }
}
