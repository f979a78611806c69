//! Several links on one connection, so that a router's threads can share its packets.
//!
//! Invariant: to whoever uses it, each *channel* is a link like any other, with its own id, order and backlog. The first
//! comes up with the connection, the others with their first message, and all go down with the connection.
//!
//! Between a router and a node that both speak `VersionGate::CHANNELS`, each payload after the greeting ends in a byte, its `Tag`.
//! Any other connection has only its first channel, and no tags.

use std::io;

use waybill_protocol::LinkId;

use super::{Payload, frame};

pub(crate) const CHANNELS_MAX: usize = 4;
const PROBE: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Tag {
    Channel(usize),
    /// The message is the connection's own; see `gathering`.
    Probe,
}

impl Tag {
    pub(super) fn byte(self) -> u8 {
        match self {
            Self::Channel(channel) => channel as u8,
            Self::Probe => PROBE,
        }
    }
}

/// Those of one connection.
pub(super) struct Channels {
    are_tagged: bool,
    is_open: [bool; CHANNELS_MAX],
}

impl Channels {
    pub(super) fn new(are_tagged: bool) -> Self {
        Self { are_tagged, is_open: std::array::from_fn(|channel| channel == 0) }
    }

    pub(super) fn are_tagged(&self) -> bool {
        self.are_tagged
    }

    /// Returns whether it is new.
    pub(super) fn open(&mut self, channel: usize) -> bool {
        !std::mem::replace(&mut self.is_open[channel], true)
    }

    /// Those that are open.
    pub(super) fn links(&self, connection: LinkId) -> impl Iterator<Item = LinkId> {
        (0..CHANNELS_MAX).filter(|&channel| self.is_open[channel]).map(move |channel| link_on(connection, channel))
    }

    /// What to end a payload with.
    pub(super) fn tag_for(&self, channel: usize) -> Option<u8> {
        assert!(self.are_tagged || channel == 0, "the other end knows no channel {channel}");
        self.are_tagged.then(|| Tag::Channel(channel).byte())
    }

    pub(super) fn untag<'a>(&self, payload: Payload<'a>) -> io::Result<(Tag, Payload<'a>)> {
        let tag = match payload.last() {
            _ if !self.are_tagged => return Ok((Tag::Channel(0), payload)),
            Some(&PROBE) => Tag::Probe,
            Some(&channel) if usize::from(channel) < CHANNELS_MAX => Tag::Channel(channel.into()),
            _ => return Err(frame::invalid("a frame names no channel")),
        };
        Ok((tag, payload.without_last_byte()))
    }
}

/// A connection has the id of its first channel.
pub(crate) fn connection_of(link: LinkId) -> LinkId {
    LinkId(link.0 - channel_of(link) as u64)
}

pub(crate) fn channel_of(link: LinkId) -> usize {
    link.0 as usize % CHANNELS_MAX
}

pub(crate) fn link_on(connection: LinkId, channel: usize) -> LinkId {
    assert!(channel_of(connection) == 0 && channel < CHANNELS_MAX, "{connection:?} has no channel {channel}");
    LinkId(connection.0 + channel as u64)
}
