//! Messages as links take them from their thread, and hand them to it.

use bytes::Bytes;
use serde::Serialize;
use waybill_protocol::encoded_size;

use super::frame::{self, Frame};

pub(crate) enum LinkEvent<'a> {
    Up(Opening),
    Message(Payload<'a>),
    Down,
}

#[derive(Clone, Copy)]
pub(crate) struct Opening {
    /// As in `Callee`, if this end dialled.
    pub line: u32,
    pub has_channels: bool,
}

pub(crate) enum Payload<'a> {
    Borrowed(&'a [u8]),
    /// It came in pieces. Whoever shares the links with another thread should let go of them before decoding it.
    Assembled(Bytes),
}

impl Payload<'_> {
    pub(super) fn without_last_byte(self) -> Self {
        match self {
            Self::Borrowed(bytes) => Self::Borrowed(&bytes[..bytes.len() - 1]),
            Self::Assembled(bytes) => Self::Assembled(bytes.slice(..bytes.len() - 1)),
        }
    }
}

impl std::ops::Deref for Payload<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Assembled(bytes) => bytes,
        }
    }
}

pub(crate) enum Outgoing<M> {
    Plain(M),
    Framed(Frame),
}

impl<M: Serialize> Outgoing<M> {
    /// Encodes a large message now, so that the links need not be held meanwhile. `shared` is as for `Frame::of`.
    pub(crate) fn prepare(message: M, shared: impl FnOnce(&M) -> Vec<&Bytes>) -> Self {
        let bytes = encoded_size(&message);
        Self::of_size(message, bytes, shared)
    }

    /// As `prepare`, given its `encoded_size`.
    pub(crate) fn of_size(message: M, bytes: usize, shared: impl FnOnce(&M) -> Vec<&Bytes>) -> Self {
        if bytes <= frame::PIECE_BYTES {
            Self::Plain(message)
        } else {
            Self::Framed(Frame::of(&message, &shared(&message)))
        }
    }
}
