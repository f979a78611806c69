//! One connection to another process: how far its greeting has got, and what it has yet to send or to put together.

use std::io;
use std::time::Instant;

use waybill_protocol::{LARGE_MESSAGE_BYTES, LinkId, NEWEST_FORMAT};

use super::channel::Channels;
use super::frame::{self, Frame};
use super::gathering::Gathering;
use super::queue::{Kind, Queue};
use super::{Party, Payload, Stream};

pub(super) const ROOM_BYTES: usize = 8 << 20;
const OFFERED_BYTES_MAX: usize = 64 << 20;
/// Senders hear a little late that a relay is full, and there may be many.
const RELAYED_BYTES_MAX: usize = 384 << 20;
const MESSAGE_BYTES_MAX: usize = 1 << 30;

pub(super) struct Connection {
    pub stream: Stream,
    pub queue: Queue,
    /// Of the frame that is arriving in pieces.
    pub pieces: Vec<u8>,
    pub stage: Stage,
    /// As in `Callee`, if this end dialled.
    pub line: u32,
    pub channels: Channels,
    pub gathering: Gathering,
    /// That the other end speaks, once it has said.
    pub newest_format: u32,
    pub give_up_at: Option<Instant>,
    pub failure: Option<io::Error>,
    pub is_ready: bool,
    pub is_dirty: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    Accepted,
    Dialled(Party),
    Up(Party),
}

impl Connection {
    pub(super) fn new(stream: Stream, stage: Stage, line: u32, give_up_at: Instant) -> Self {
        Self {
            stream,
            queue: Queue::default(),
            pieces: Vec::new(),
            stage,
            line,
            channels: Channels::new(false),
            gathering: Gathering::new(Instant::now()),
            newest_format: NEWEST_FORMAT,
            give_up_at: Some(give_up_at),
            failure: None,
            is_ready: false,
            is_dirty: false,
        }
    }

    /// Those that are up, given the connection's own id.
    pub(super) fn links(&self, id: LinkId) -> impl Iterator<Item = (LinkId, Party)> {
        let party = if let Stage::Up(party) = self.stage { Some(party) } else { None };
        self.channels.links(id).filter_map(move |link| Some((link, party?)))
    }

    pub(super) fn push(&mut self, channel: usize, write_message: impl FnOnce(&mut Vec<u8>), kind: Kind) {
        let tag = self.channels.tag_for(channel);
        let write_payload = |output: &mut Vec<u8>| {
            write_message(output);
            output.extend(tag);
        };
        self.queue.push(&mut self.stream, write_payload, kind, channel);
    }

    pub(super) fn push_frame(&mut self, channel: usize, frame: Frame, kind: Kind) {
        let frame = self.channels.tag_for(channel).into_iter().fold(frame, Frame::ending_in);
        self.queue.push_frame(frame, kind, channel);
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.stream.unsent_bytes() + self.queue.bytes()
    }

    /// It leaves out other channels' large messages, so that a link which is always full cannot starve the others.
    pub(super) fn backlog_of(&self, channel: usize) -> usize {
        self.stream.unsent_bytes() + self.queue.bytes_of(channel)
    }

    pub(super) fn has_room(&self, channel: usize, bytes: usize) -> bool {
        ROOM_BYTES > if bytes < LARGE_MESSAGE_BYTES { self.stream.unsent_bytes() } else { self.backlog_of(channel) }
    }

    pub(super) fn is_full_for(&self, kind: Kind) -> bool {
        match kind {
            Kind::Sent | Kind::Patient => false,
            // What is being relayed does not count, or one router could keep a secondary's acknowledgements from its primary.
            // But the last that was may have overshot its limit. That does, or together they could break the link.
            Kind::Offered => {
                self.unsent_bytes() - self.queue.relayed_bytes().min(RELAYED_BYTES_MAX) > OFFERED_BYTES_MAX
            }
            Kind::Relayed => self.unsent_bytes() > RELAYED_BYTES_MAX,
        }
    }
}

/// Takes frames and pieces off `input` until a payload is whole.
pub(super) fn take_payload<'a>(input: &mut &'a [u8], pieces: &mut Vec<u8>) -> io::Result<Option<Payload<'a>>> {
    while frame::is_piece(input) {
        let Some(piece) = frame::take_piece(input)? else { return Ok(None) };
        if let Some(payload) = frame::assemble(pieces, piece, MESSAGE_BYTES_MAX)? {
            return Ok(Some(Payload::Assembled(payload)));
        }
    }
    Ok(frame::take(input, MESSAGE_BYTES_MAX)?.map(Payload::Borrowed))
}
