//! Replies that are safe to send, and that nobody waits for. Each leaves with the next message on its link.
//!
//! Invariant: a link with riders has a place in `due`, so none waits longer than `WAIT_MAX`.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{Instant, LinkId, NodeMessage};

use crate::log::outbox::Addressed;

/// It is far from the second after which an outcome that has not been forgotten is reported in doubt.
const WAIT_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Riders {
    /// With when they leave regardless.
    waiting: FxHashMap<LinkId, (Instant, Vec<NodeMessage>)>,
    /// In order. Those whose riders have left are passed over.
    due: VecDeque<(Instant, LinkId)>,
    leaving: VecDeque<Addressed>,
}

impl Riders {
    pub(super) fn hold(&mut self, now: Instant, link: LinkId, reply: NodeMessage) {
        let (_, replies) = self.waiting.entry(link).or_insert_with(|| {
            self.due.push_back((now + WAIT_MAX, link));
            (now + WAIT_MAX, Vec::new())
        });
        replies.push(reply);
    }

    /// For a link on which some message is leaving.
    pub(super) fn board(&mut self, link: LinkId) {
        if let Some((_, replies)) = self.waiting.remove(&link) {
            self.leaving.extend(replies.into_iter().map(|reply| (link, reply)));
        }
    }

    pub(super) fn poll(&mut self, now: Instant) -> Option<Addressed> {
        while let Some(&(due, link)) = self.due.front() {
            match self.waiting.get(&link) {
                Some(&(latest, _)) if latest == due && now < due => break,
                Some(&(latest, _)) if latest == due => self.board(link),
                _ => {}
            }
            self.due.pop_front();
        }
        assert!(self.waiting.len() <= self.due.len(), "a reply could wait for ever for other traffic");
        self.leaving.pop_front()
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.due.front().map(|&(due, _)| due)
    }
}
