//! Keeping a long queue in the routers, by telling each link how much new work there is room for. No answer rests on it.
//!
//! A request that waits here has been decoded and drafted, and by its turn the draft is stale and the memory cold. With thousands
//! waiting, each costs nearly twice as much, and the group never catches up. See journal/decisions/backpressure.md.
//!
//! Only new requests that have yet to run count against a link. So those that wait for locks, or take many slices, keep no other out.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use waybill_protocol::{Instant, LinkId, NodeMessage, RequestId};

/// Routers are told nothing until so many new requests are in the backlog.
const BEGIN_AT: u32 = 1024;
/// How many there should then be: enough that the thread never runs dry.
const TARGET: RangeInclusive<u32> = 128..=512;
/// Once each link could send so many, and still no backlog forms, it ends.
const END_AT_SHARE: u32 = 4096;
const ADVERTISE_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Backpressure {
    links: BTreeMap<LinkId, Link>,
    queued: u32,
    spell: Option<Spell>,
}

struct Link {
    /// The highest that has come.
    heard: RequestId,
    queued: u32,
}

#[derive(Clone, Copy)]
struct Spell {
    /// Of the backlog, for each link. It grows to make up for links that are idle, or far away.
    share: u32,
    due: Instant,
}

impl Backpressure {
    pub(super) fn hear(&mut self, link: LinkId, id: RequestId) {
        let link = self.links.entry(link).or_insert(Link { heard: id, queued: 0 });
        link.heard = link.heard.max(id);
    }

    pub(super) fn enqueue(&mut self, link: LinkId) {
        if let Some(link) = self.links.get_mut(&link) {
            link.queued += 1;
            self.queued += 1;
        }
    }

    pub(super) fn dequeue(&mut self, link: LinkId) {
        if let Some(link) = self.links.get_mut(&link) {
            link.queued -= 1;
            self.queued -= 1;
        }
    }

    /// Its requests have been cancelled.
    pub(super) fn close(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.spell.map(|spell| spell.due)
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.spell.map_or(self.queued >= BEGIN_AT, |spell| spell.due <= now)
    }

    pub(super) fn advertise(&mut self, now: Instant) -> impl Iterator<Item = (LinkId, NodeMessage)> {
        let least = TARGET.end().div_ceil(self.links.len().max(1) as u32);
        let share = least.max(match self.spell {
            None => least,
            Some(Spell { share, .. }) if self.queued > *TARGET.end() => share - share.div_ceil(8),
            Some(Spell { share, .. }) if self.queued < *TARGET.start() => share + share.div_ceil(16),
            Some(Spell { share, .. }) => share,
        });
        self.spell = (share < END_AT_SHARE).then_some(Spell { share, due: now + ADVERTISE_EVERY });
        self.links.iter().map(|(&id, link)| {
            let room = self.spell.map(|spell| spell.share.saturating_sub(link.queued));
            (id, NodeMessage::Window { after: link.heard, room })
        })
    }
}
