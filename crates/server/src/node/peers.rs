//! A node's links with the other members of its group.
//!
//! One link serves each pair in both directions, so that TCP's acknowledgements ride on the replies, and the lower
//! member dials it. But it may not know that the higher one has been replaced, so while no link comes in, the higher
//! one dials too. For a moment a member can have two links, perhaps with two nodes; each is sent everything, and the
//! core decides whom to heed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use waybill_protocol::{GroupId, LinkId, MemberId};

use crate::net::{Links, Party};

pub(super) struct Peers {
    group: GroupId,
    own: MemberId,
    links: BTreeMap<MemberId, BTreeSet<LinkId>>,
    /// What the node on each link has said that it requires.
    formats: BTreeMap<LinkId, u32>,
    /// The revision of the addresses that the calls were last arranged for, unless a link has come or gone since.
    arranged_for: Option<u64>,
}

impl Peers {
    pub(super) fn new(group: GroupId, own: MemberId) -> Self {
        Self { group, own, links: BTreeMap::new(), formats: BTreeMap::new(), arranged_for: None }
    }

    pub(super) fn add(&mut self, peer: MemberId, link: LinkId) {
        self.arranged_for = None;
        self.links.entry(peer).or_default().insert(link);
    }

    /// Whether it was the last with that peer.
    pub(super) fn remove(&mut self, peer: MemberId, link: LinkId) -> bool {
        self.arranged_for = None;
        self.formats.remove(&link);
        self.links.get_mut(&peer).is_some_and(|links| links.remove(&link) && links.is_empty())
    }

    pub(super) fn note_format(&mut self, link: LinkId, version: u32) {
        self.formats.insert(link, version);
    }

    pub(super) fn format_of(&self, link: LinkId) -> u32 {
        self.formats.get(&link).copied().unwrap_or(0)
    }

    pub(super) fn links_with(&self, peer: MemberId) -> impl Iterator<Item = LinkId> {
        self.links.get(&peer).into_iter().flatten().copied()
    }

    pub(super) fn arrange_calls(
        &mut self,
        now: Instant,
        links: &mut Links,
        revision: u64,
        addresses: impl FnOnce() -> Vec<String>,
    ) {
        if self.arranged_for.replace(revision) == Some(revision) {
            return;
        }
        let addresses = addresses();
        links.hang_up_beyond(self.group, addresses.len());
        for (peer, address) in (1..).map(MemberId).zip(addresses).filter(|(peer, _)| *peer != self.own) {
            let callee = Party::Node(self.group, peer);
            if peer > self.own || self.links_with(peer).all(|link| links.is_call(callee, link)) {
                links.call(now, callee, &address);
            } else {
                links.hang_up(callee);
            }
        }
    }
}
