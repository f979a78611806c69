//! The messages that a link has yet to hand to its socket.
//!
//! A large message goes a piece at a time, so that small ones can pass it. Otherwise one document on a slow network
//! would hold up heartbeats for longer than the election timeout.

use std::collections::VecDeque;

use super::Stream;
use super::channel::CHANNELS_MAX;
use super::frame::{self, Frame};

#[derive(Default)]
pub(super) struct Queue {
    /// Each with its channel.
    frames: VecDeque<(Frame, Kind, usize)>,
    bytes: usize,
    bytes_by_channel: [usize; CHANNELS_MAX],
    /// How many of those are of `Kind::Relayed`.
    relayed_bytes: usize,
    /// What has gone straight to the stream since it was last fed.
    passed: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// It is lost only with its link. It passes those in the queue, if it is small.
    Sent,
    /// As `Sent`, but it may wait a little for others to share its packet.
    Patient,
    /// Its sender can repeat it, so it is dropped if the link is far behind.
    Offered,
    /// As `Offered`, but its sender is told to slow down, and would take seconds to repeat it.
    Relayed,
}

impl Queue {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn bytes_of(&self, channel: usize) -> usize {
        self.bytes_by_channel[channel]
    }

    pub(super) fn relayed_bytes(&self) -> usize {
        self.relayed_bytes
    }

    pub(super) fn push(
        &mut self,
        stream: &mut Stream,
        write_payload: impl FnOnce(&mut Vec<u8>),
        kind: Kind,
        channel: usize,
    ) {
        let output = stream.output();
        let start = output.len();
        frame::append_with(write_payload, output);
        let bytes = output.len() - start;
        // What is relayed always waits here, since the stream does not know whose bytes it holds.
        let may_skip = matches!(kind, Kind::Sent | Kind::Patient) || kind == Kind::Offered && self.frames.is_empty();
        if bytes <= frame::PIECE_BYTES && may_skip {
            self.passed = self.passed.saturating_add(bytes);
        } else {
            let is_all = start == 0 && bytes > frame::PIECE_BYTES;
            self.push_frame(
                Frame::appended(if is_all { std::mem::take(output) } else { output.split_off(start) }),
                kind,
                channel,
            );
        }
    }

    pub(super) fn push_frame(&mut self, frame: Frame, kind: Kind, channel: usize) {
        self.bytes += frame.bytes();
        self.bytes_by_channel[channel] += frame.bytes();
        if kind == Kind::Relayed {
            self.relayed_bytes += frame.bytes();
        }
        self.frames.push_back((frame, kind, channel));
    }

    /// Writes what the kernel will take, up to so many helpings, since other links are waiting. Returns whether it might take more.
    pub(super) fn flush(&mut self, stream: &mut Stream, helpings_max: usize) -> std::io::Result<bool> {
        for _ in 0..helpings_max {
            self.feed(stream);
            stream.flush()?;
            if self.frames.is_empty() || stream.unsent_bytes() > 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Once the last helping has left. The next matches all that has passed it, so the queue gets half of a busy link.
    fn feed(&mut self, stream: &mut Stream) {
        let unsent = stream.unsent_bytes();
        if self.frames.is_empty() || unsent > self.passed {
            return;
        }
        let bytes_left = self.bytes.saturating_sub(unsent.max(frame::PIECE_BYTES));
        self.passed = 0;
        while self.bytes > bytes_left {
            let (first, kind, channel) = &mut self.frames[0];
            let part = first.take_part();
            if part.len() == first.bytes() {
                stream.output().extend_from_slice(&part);
            } else {
                frame::append_piece(&part, stream.output());
            }
            self.bytes -= part.len();
            self.bytes_by_channel[*channel] -= part.len();
            if *kind == Kind::Relayed {
                self.relayed_bytes -= part.len();
            }
            if first.is_all_taken() {
                self.frames.pop_front();
            }
        }
    }
}
