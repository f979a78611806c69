//! Carrying a router's messages between two members, for a router that reaches only one of them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_protocol::{LinkId, MemberId};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::message::{Body, Incarnation};

/// One router's link to the member that relays for it. It names that member's run too: the next run uses the same
/// numbers for other routers' links, and they must not be given this one's replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tunnel {
    pub via: MemberId,
    pub(crate) run: Incarnation,
    pub(crate) link: LinkId,
}

/// What has come from another member. The bytes are opaque here.
#[derive(Debug)]
pub enum Relayed {
    FromRouter { tunnel: Tunnel, message: Bytes },
    ForRouter { link: LinkId, from: MemberId, message: Bytes },
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn relay_from_router(&mut self, link: LinkId, to: MemberId, message: Bytes) {
        if self.peers.iter().any(|peer| peer.member == to) {
            let tunnel = Tunnel { via: self.config.member, run: self.incarnation, link };
            self.send(to, Body::Relay { tunnel, message });
        }
    }

    pub fn relay_to_router(&mut self, tunnel: Tunnel, message: Bytes) {
        self.send(tunnel.via, Body::Relay { tunnel, message });
    }

    pub(crate) fn handle_relay(&self, from: MemberId, tunnel: Tunnel, message: Bytes) -> Option<Relayed> {
        if tunnel.via == from {
            return Some(Relayed::FromRouter { tunnel, message });
        }
        (tunnel.run == self.incarnation).then_some(Relayed::ForRouter { link: tunnel.link, from, message })
    }
}
