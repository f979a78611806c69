//! Lets a fuzzer slip forged messages in among the real ones.

use bytes::Bytes;
use waybill_node::PeerMessage;
use waybill_protocol::{NodeMessage, RouterMessage, decode};

use super::World;
use super::links::Packet;
use crate::Channel;

impl World {
    /// One that does not decode is dropped, as a server drops it.
    pub(super) fn deliver_forgery_of(&mut self, packet: &Packet) {
        let Some(forger) = &mut self.forger else { return };
        let mut forgery = packet.clone();
        let (channel, bytes, decodes): (_, _, fn(&Bytes) -> bool) = match &mut forgery {
            Packet::Peer { bytes, .. } => (Channel::ToMember, bytes, |bytes| decode::<PeerMessage>(bytes).is_ok()),
            Packet::ToNode { bytes: Some(bytes), .. } => {
                (Channel::ToNode, bytes, |bytes| decode::<RouterMessage>(bytes).is_ok())
            }
            Packet::ToRouter { bytes: Some(bytes), .. } => {
                (Channel::ToRouter, bytes, |bytes| decode::<NodeMessage>(bytes).is_ok())
            }
            _ => return,
        };
        if let Some(forged) = forger(channel, bytes).map(Bytes::from).filter(decodes) {
            *bytes = forged;
            self.deliver(forgery);
        }
    }
}
