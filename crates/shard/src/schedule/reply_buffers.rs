//! How a link slows the primary that fills it.
//!
//! Invariant: no read or write starts while its link owes its router `FULL_BYTES` of replies, and every request that
//! waits for a link is run in the end, in the order of arrival.
//!
//! Nobody knows how large a reply will be. So a read is run, and if its page proves large while the link is busy, the
//! page is dropped and the read waits to be run again. Small reads and writes go on meanwhile. A read may lose its turn
//! by waiting for a lock or the disk, and could do so every time, so only a few of its pages are dropped.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use waybill_protocol::{Instant, LARGE_MESSAGE_BYTES, LinkId, RequestId};

use crate::base::wait::{Need, Ticket};

/// Enough to keep a link busy while the next page is read and confirmed.
const BUSY_BYTES: usize = 16 << 20;
const FULL_BYTES: usize = 64 << 20;
/// Smaller replies count only once the link has them.
const COUNTED_BYTES_MIN: usize = 16 << 10;
/// Of one read.
const DROPPED_PAGES_MAX: u8 = 2;

/// Only of the links that owe something, or are waited for.
#[derive(Default)]
pub(crate) struct ReplyBuffers(FxHashMap<LinkId, ReplyBuffer>);

#[derive(Default)]
struct ReplyBuffer {
    /// As the driver last reported.
    unsent_bytes: usize,
    /// Replies that are still in the outbox.
    held: FxHashMap<RequestId, usize>,
    held_bytes: usize,
    /// Of other replies, since the last large page. They too can keep a link busy, and must not starve those.
    passed_bytes: usize,
    /// For each `Need`, by arrival.
    queues: [BTreeSet<(Instant, Ticket)>; 2],
}

impl ReplyBuffers {
    /// Links that are not listed have sent all that they were given.
    pub(crate) fn set_unsent(&mut self, unsent: impl Iterator<Item = (LinkId, usize)>) {
        self.0.values_mut().for_each(|buffer| buffer.unsent_bytes = 0);
        unsent.for_each(|(link, bytes)| self.0.entry(link).or_default().unsent_bytes = bytes);
        self.0.retain(|_, buffer| buffer.owed_bytes() > 0 || buffer.queues.iter().any(|queue| !queue.is_empty()));
    }

    pub(crate) fn may_run(&self, link: LinkId, arrived: Instant) -> bool {
        self.0.get(&link).is_none_or(|buffer| buffer.admits(Need::Run, arrived))
    }

    /// If so, it must be sent. `dropped` counts the read's earlier pages.
    pub(crate) fn admit_page(&mut self, link: LinkId, arrived: Instant, bytes: usize, dropped: u8) -> bool {
        let Some(buffer) = self.0.get_mut(&link).filter(|_| bytes >= LARGE_MESSAGE_BYTES) else { return true };
        let is_admitted = dropped >= DROPPED_PAGES_MAX || buffer.admits(Need::LargePage, arrived);
        if is_admitted {
            buffer.passed_bytes = 0;
        }
        is_admitted
    }

    /// A reply has gone to the outbox.
    pub(crate) fn hold(&mut self, link: LinkId, id: RequestId, bytes: usize, is_page: bool) {
        if bytes >= COUNTED_BYTES_MIN {
            let buffer = self.0.entry(link).or_default();
            *buffer.held.entry(id).or_default() += bytes;
            buffer.held_bytes += bytes;
        }
        if let Some(buffer) = self.0.get_mut(&link).filter(|_| !is_page || bytes < LARGE_MESSAGE_BYTES) {
            buffer.passed_bytes = buffer.passed_bytes.saturating_add(bytes);
        }
    }

    /// It has left the outbox.
    pub(crate) fn release(&mut self, link: LinkId, id: RequestId) {
        if let Some(buffer) = self.0.get_mut(&link) {
            buffer.held_bytes -= buffer.held.remove(&id).unwrap_or(0);
        }
    }

    pub(crate) fn enqueue(&mut self, link: LinkId, need: Need, place: (Instant, Ticket)) {
        self.0.entry(link).or_default().queues[need as usize].insert(place);
    }

    pub(crate) fn dequeue(&mut self, link: LinkId, need: Need, place: (Instant, Ticket)) {
        self.0.get_mut(&link).into_iter().for_each(|buffer| _ = buffer.queues[need as usize].remove(&place));
    }

    /// The earliest request that there is now room for.
    pub(crate) fn first_with_room(&self) -> Option<Ticket> {
        let needs = self.0.values().flat_map(|buffer| [Need::LargePage, Need::Run].map(|need| (buffer, need)));
        let firsts = needs.filter(|(buffer, need)| buffer.has_room(*need));
        firsts.filter_map(|(buffer, need)| buffer.queues[need as usize].first()).min().map(|&(_, ticket)| ticket)
    }
}

impl ReplyBuffer {
    fn owed_bytes(&self) -> usize {
        self.unsent_bytes + self.held_bytes
    }

    fn has_room(&self, need: Need) -> bool {
        let may_fill = matches!(need, Need::Run) || self.passed_bytes >= BUSY_BYTES;
        self.owed_bytes() < if may_fill { FULL_BYTES } else { BUSY_BYTES }
    }

    fn admits(&self, need: Need, arrived: Instant) -> bool {
        self.has_room(need) && self.queues[need as usize].first().is_none_or(|&(first, _)| arrived <= first)
    }
}
