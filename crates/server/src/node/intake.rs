//! What routers have sent, on its way to the core.
//!
//! A few messages are decoded on the node's own thread. Many at once show that it is behind, and go to workers in
//! batches, to be decoded and drafted.
//!
//! Invariant: the core gets them in the order in which they were read. To it, a worker is only a slower network.

use std::collections::VecDeque;
use std::ops::Range;

use waybill_node::Drafts;
use waybill_protocol::{DecodeError, LinkId, Request, RequestId, RouterMessage};

/// Fewer are served in about the time that a worker takes to wake.
const CROWD: usize = 16;
/// Enough for a worker that is awake already.
const FEW: usize = 3;
const BATCH_MESSAGES_MAX: usize = 24;
/// Each may come to hold a mebibyte of drafts.
const BATCHES_MAX: usize = 64;
/// A larger message is decoded where it lies.
const COPIED_BYTES_MAX: usize = 256 << 10;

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
    /// Read in this turn.
    full: Vec<Batch>,
    filling: Batch,
    /// Oldest first. One that is with a worker is absent.
    decoded: VecDeque<Option<Arrivals>>,
    taken: u64,
    garbled: Vec<LinkId>,
}

#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    items: Vec<(LinkId, Item)>,
}

enum Item {
    Encoded(Range<usize>),
    Decoded(Box<FromRouter>),
}

impl Intake {
    pub(super) fn push_message(&mut self, link: LinkId, message: &[u8]) {
        if message.len() > COPIED_BYTES_MAX {
            return self.push(link, decode(message));
        }
        let start = self.filling.bytes.len();
        self.filling.bytes.extend_from_slice(message);
        self.push_item(link, Item::Encoded(start..start + message.len()));
    }

    pub(super) fn push(&mut self, link: LinkId, arrival: FromRouter) {
        self.push_item(link, Item::Decoded(arrival.into()));
    }

    fn push_item(&mut self, link: LinkId, item: Item) {
        self.filling.items.push((link, item));
        if self.filling.items.len() == BATCH_MESSAGES_MAX {
            let (bytes, items) = (Vec::with_capacity(32 << 10), Vec::with_capacity(BATCH_MESSAGES_MAX));
            self.full.push(std::mem::replace(&mut self.filling, Batch { bytes, items }));
        }
    }

    /// Ends a turn's reading. What is given to `hand_over` must come back through `handle_decoded`.
    pub(super) fn share_out(&mut self, mut hand_over: Option<impl FnMut(u64, Batch)>) {
        for batch in self.full.iter_mut().chain([&mut self.filling]).filter(|batch| !batch.items.is_empty()) {
            let is_worthwhile = batch.items.len() >= if self.decoded.is_empty() { CROWD } else { FEW };
            match hand_over.as_mut().filter(|_| is_worthwhile && self.decoded.len() < BATCHES_MAX) {
                Some(hand_over) => {
                    hand_over(self.taken + self.decoded.len() as u64, std::mem::take(batch));
                    self.decoded.push_back(None);
                }
                None => self.decoded.push_back(Some(batch.decode(|_, _| None))),
            }
        }
        self.full.clear();
    }

    pub(super) fn handle_decoded(&mut self, serial: u64, arrivals: Arrivals) {
        self.decoded[(serial - self.taken) as usize] = Some(arrivals);
    }

    pub(super) fn poll(&mut self) -> Option<Arrivals> {
        let mut arrivals = self.decoded.pop_front_if(|batch| batch.is_some())??;
        self.taken += 1;
        arrivals.retain(|(link, arrival)| {
            match arrival {
                FromRouter::Garbled(_) => self.garbled.push(*link),
                FromRouter::Left => self.garbled.retain(|other| other != link),
                _ => return !self.garbled.contains(link),
            }
            true
        });
        Some(arrivals)
    }

    /// Whether the workers must be waited for before more is read.
    pub(super) fn is_full(&self) -> bool {
        self.decoded.len() >= BATCHES_MAX
    }
}

impl Batch {
    /// Leaves it empty.
    pub(super) fn decode(&mut self, mut draft: impl FnMut(RequestId, &Request) -> Option<Drafts>) -> Arrivals {
        let decode_item = |(link, item)| {
            let mut arrival = match item {
                Item::Encoded(range) => decode(&self.bytes[range]),
                Item::Decoded(arrival) => *arrival,
            };
            if let FromRouter::Message(RouterMessage::Request { id, request }, drafts) = &mut arrival {
                *drafts = draft(*id, request).unwrap_or_default();
            }
            (link, arrival)
        };
        let arrivals = self.items.drain(..).map(decode_item).collect();
        self.bytes.clear();
        arrivals
    }
}

fn decode(message: &[u8]) -> FromRouter {
    RouterMessage::decode(message).map_or_else(FromRouter::Garbled, |it| FromRouter::Message(it, Drafts::default()))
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
        std::iter::from_fn(|| intake.poll()).flatten().filter_map(id).collect()
    }

    #[test]
    fn messages_keep_their_order_whichever_worker_ends_first_and_stop_at_one_that_is_garbled() {
        let (mut intake, mut handed_over) = (Intake::default(), Vec::new());
        for turn in [0..2, 2..100, 100..101, 101..140] {
            for id in turn {
                let message = if id == 130 { vec![0xFF] } else { encode(&RouterMessage::Cancel { id: RequestId(id) }) };
                intake.push_message(LinkId(1), &message);
            }
            intake.share_out(Some(|serial, batch| handed_over.push((serial, batch))));
        }
        assert_eq!(cancelled(&mut intake), [0, 1]);
        for (serial, mut batch) in handed_over.into_iter().rev() {
            assert!(cancelled(&mut intake).is_empty());
            intake.handle_decoded(serial, batch.decode(|_, _| None));
        }
        assert_eq!(cancelled(&mut intake), Vec::from_iter(2..130));
    }
}
