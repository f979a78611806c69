//! What routers have sent, on its way to the core.
//!
//! The node's own thread decodes what it reads. What the `link_thread` reads goes to workers in batches, to be decoded and
//! drafted.
//!
//! Invariant: the core gets each link's messages in the order in which they were read. To it, a worker is only a slower
//! network. A request whose `Cancel` has come too is left out, as the network might have lost it: nobody waits for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use waybill_node::Drafts;
use waybill_protocol::{DecodeError, LinkId, Request, RequestId, RouterMessage};

use crate::net::{LinkEvent, Payload};

const BATCH_MESSAGES_MAX: usize = 16;

pub(super) enum FromRouter {
    Came,
    Message(RouterMessage, Drafts),
    /// Its link must be ended. Nothing more comes of that but `Left`.
    Garbled(DecodeError),
    Left,
}

pub(super) type Arrivals = Vec<(LinkId, FromRouter)>;

#[derive(Default)]
pub(super) struct Intake {
    ready: VecDeque<(LinkId, Received)>,
    /// Batches that have come back before an earlier one, by their serial numbers.
    early: BTreeMap<u64, Arrivals>,
    batches_taken: u64,
    garbled: Vec<LinkId>,
}

#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    items: Vec<(LinkId, Item)>,
}

enum Item {
    Encoded(Range<usize>),
    Received(Box<Received>),
}

enum Received {
    Decoded(FromRouter),
    /// It is decoded once the links have been let go.
    Large(Bytes),
}

impl Intake {
    /// No batch that has yet to come back may have anything from this link.
    pub(super) fn push(&mut self, link: LinkId, event: LinkEvent<'_>) {
        self.ready.push_back((link, Received::of(event)));
    }

    /// Batches are numbered from 0.
    pub(super) fn handle_decoded(&mut self, serial: u64, arrivals: Arrivals) {
        self.early.insert(serial, arrivals);
        while let Some(next) = self.early.remove(&self.batches_taken) {
            self.ready.extend(next.into_iter().map(|(link, arrival)| (link, Received::Decoded(arrival))));
            self.batches_taken += 1;
        }
    }

    pub(super) fn batches_taken(&self) -> u64 {
        self.batches_taken
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = (LinkId, FromRouter)> {
        let cancelled = self.ready.iter().filter_map(|(link, received)| match received {
            Received::Decoded(FromRouter::Message(RouterMessage::Cancel { id }, _)) => Some((*link, *id)),
            _ => None,
        });
        let (cancelled, garbled) = (BTreeSet::from_iter(cancelled), &mut self.garbled);
        self.ready.drain(..).map(|(link, received)| (link, received.decode())).filter(move |(link, arrival)| {
            match arrival {
                FromRouter::Message(RouterMessage::Request { id, .. }, _) if cancelled.contains(&(*link, *id)) => {
                    return false;
                }
                FromRouter::Garbled(_) => garbled.push(*link),
                FromRouter::Left => garbled.retain(|other| other != link),
                _ => return !garbled.contains(link),
            }
            true
        })
    }
}

impl Batch {
    pub(super) fn push(&mut self, link: LinkId, event: LinkEvent<'_>) {
        if self.is_empty() {
            *self = Self { bytes: Vec::with_capacity(4 << 10), items: Vec::with_capacity(BATCH_MESSAGES_MAX) };
        }
        let item = match event {
            LinkEvent::Message(Payload::Borrowed(message)) => {
                self.bytes.extend_from_slice(message);
                Item::Encoded(self.bytes.len() - message.len()..self.bytes.len())
            }
            event => Item::Received(Received::of(event).into()),
        };
        self.items.push((link, item));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.items.len() >= BATCH_MESSAGES_MAX
    }

    pub(super) fn decode(self, mut draft: impl FnMut(RequestId, &Request) -> Option<Drafts>) -> Arrivals {
        let decode_item = |(link, item)| {
            let mut arrival = match item {
                Item::Encoded(range) => decode(&self.bytes[range]),
                Item::Received(received) => received.decode(),
            };
            if let FromRouter::Message(RouterMessage::Request { id, request }, drafts) = &mut arrival {
                *drafts = draft(*id, request).unwrap_or_default();
            }
            (link, arrival)
        };
        self.items.into_iter().map(decode_item).collect()
    }
}

impl Received {
    fn of(event: LinkEvent<'_>) -> Self {
        match event {
            LinkEvent::Up(_) => Self::Decoded(FromRouter::Came),
            LinkEvent::Message(Payload::Borrowed(message)) => Self::Decoded(decode(message)),
            LinkEvent::Message(Payload::Assembled(message)) => Self::Large(message),
            LinkEvent::Down => Self::Decoded(FromRouter::Left),
        }
    }

    fn decode(self) -> FromRouter {
        match self {
            Self::Decoded(arrival) => arrival,
            Self::Large(message) => decode(&message),
        }
    }
}

fn decode(message: &[u8]) -> FromRouter {
    match RouterMessage::decode(message) {
        Ok(message) => FromRouter::Message(message, Drafts::default()),
        Err(error) => FromRouter::Garbled(error),
    }
}

#[cfg(test)]
mod tests {
    use waybill_protocol::encode;

    use super::*;

    fn cancelled(intake: &mut Intake) -> Vec<u64> {
        let id = |(_, arrival)| match arrival {
            FromRouter::Message(RouterMessage::Cancel { id }, _) => Some(id.0),
            _ => None,
        };
        intake.drain().filter_map(id).collect()
    }

    #[test]
    fn a_request_is_left_out_if_its_own_link_has_cancelled_it() {
        let request = |id| RouterMessage::Request {
            id: RequestId(id),
            request: waybill_protocol::request::FreshnessProbe.into(),
        };
        let mut intake = Intake::default();
        for (link, message) in
            [(1, request(7)), (2, request(7)), (1, request(8)), (1, RouterMessage::Cancel { id: RequestId(7) })]
        {
            intake.push(LinkId(link), LinkEvent::Message(Payload::Borrowed(&encode(&message))));
        }
        let asked = intake.drain().filter_map(|(link, arrival)| match arrival {
            FromRouter::Message(RouterMessage::Request { id, .. }, _) => Some((link.0, id.0)),
            _ => None,
        });
        assert_eq!(asked.collect::<Vec<_>>(), [(2, 7), (1, 8)]);
    }

    #[test]
    fn messages_keep_their_order_whichever_worker_ends_first_and_stop_at_one_that_is_garbled() {
        let message = |id| if id == 130 { vec![0xFF] } else { encode(&RouterMessage::Cancel { id: RequestId(id) }) };
        let mut intake = Intake::default();
        (0..2).for_each(|id| intake.push(LinkId(1), LinkEvent::Message(Payload::Borrowed(&message(id)))));
        assert_eq!(cancelled(&mut intake), [0, 1]);
        for (serial, ids) in [2..100, 100..101, 101..135, 135..140].into_iter().enumerate().rev() {
            let mut batch = Batch::default();
            ids.for_each(|id| batch.push(LinkId(1), LinkEvent::Message(Payload::Borrowed(&message(id)))));
            assert!(cancelled(&mut intake).is_empty());
            intake.handle_decoded(serial as u64, batch.decode(|_, _| None));
        }
        assert_eq!(cancelled(&mut intake), Vec::from_iter(2..130));
    }
}
