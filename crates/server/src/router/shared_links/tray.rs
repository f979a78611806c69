//! What passes between a thread and the exchange. Small messages lie end to end in one buffer, so none is allocated.

use std::io;

use bytes::Bytes;
use serde::Serialize;
use waybill_protocol::{GroupId, LinkId, encode_into};
use waybill_router::NodeId;

use crate::net::{Frame, Kind, PIECE_BYTES};

/// A buffer that a burst has made larger is given back.
const KEPT_BYTES_MAX: usize = 1 << 20;

pub(super) enum Order {
    Dial(GroupId, Vec<String>),
    /// It comes with the encoded message.
    Send(LinkId, Kind),
    SendLarge(LinkId, Frame),
    /// It is to come back as news, once the link has room.
    Credit(Credit),
    Fail(LinkId, io::Error),
}

pub(super) enum News {
    Up(NodeId, LinkId),
    /// It comes with the encoded message.
    Message(NodeId, LinkId),
    Large(NodeId, LinkId, Bytes),
    Credit(Credit),
    Down(NodeId, LinkId),
}

/// Leave to send so many more bytes, of small messages or of large ones.
#[derive(Clone, Copy)]
pub(super) struct Credit {
    pub node: NodeId,
    pub link: LinkId,
    pub is_large: bool,
    pub bytes: usize,
}

pub(super) struct Tray<T> {
    /// Each with the length of its part of `bytes`.
    items: Vec<(T, usize)>,
    bytes: Vec<u8>,
}

impl<T> Default for Tray<T> {
    fn default() -> Self {
        Self { items: Vec::new(), bytes: Vec::new() }
    }
}

impl<T> Tray<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(super) fn push(&mut self, item: T) {
        self.items.push((item, 0));
    }

    pub(super) fn push_with(&mut self, item: T, bytes: &[u8]) {
        self.items.push((item, bytes.len()));
        self.bytes.extend_from_slice(bytes);
    }

    /// Leaves `other` empty.
    pub(super) fn append(&mut self, other: &mut Self) {
        if self.is_empty() {
            std::mem::swap(self, other);
        } else {
            self.items.append(&mut other.items);
            self.bytes.append(&mut other.bytes);
        }
    }

    pub(super) fn drain(&mut self, mut handle: impl FnMut(T, &[u8])) {
        let mut rest = &self.bytes[..];
        for (item, length) in self.items.drain(..) {
            handle(item, rest.split_off(..length).expect("each item's bytes came with it"));
        }
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES_MAX);
    }
}

impl Tray<Order> {
    /// Returns the message's size. A large one is framed here, so that the exchange need not be held meanwhile.
    pub(super) fn push_message(&mut self, link: LinkId, message: &impl Serialize, kind: Kind) -> usize {
        let start = self.bytes.len();
        encode_into(message, &mut self.bytes);
        let bytes = self.bytes.len() - start;
        if bytes <= PIECE_BYTES {
            self.items.push((Order::Send(link, kind), bytes));
        } else {
            let payload = if start == 0 { std::mem::take(&mut self.bytes) } else { self.bytes.split_off(start) };
            self.push(Order::SendLarge(link, Frame::around(payload)));
        }
        bytes
    }
}
