//! A network that holds some messages back, and repeats some requests much later, by a seed.

use std::time::Duration;

use waybill_protocol::{GroupId, Instant, LinkId, NodeMessage, RequestId, RouterMessage, Term};

/// Copies have these ids, and nobody gets their replies.
const FIRST_COPY: u64 = u64::MAX - (1 << 30);

#[derive(Default)]
pub(crate) struct Dice(pub(crate) u64);

impl Dice {
    pub(crate) fn below(&mut self, end: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) % end
    }

    pub(crate) fn one_in(&mut self, odds: u64) -> bool {
        self.below(odds) == 0
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize].clone()
    }

    /// Less than one of these numbers of milliseconds.
    pub(crate) fn span(&mut self, ends: &[u64]) -> Duration {
        let end = self.pick(ends);
        Duration::from_millis(self.below(end))
    }
}

/// By default it holds nothing back.
#[derive(Default)]
pub(crate) struct Jitter {
    dice: Dice,
    delays_per_thousand: u64,
    copies_per_thousand: u64,
    held: Vec<(Instant, Held)>,
}

pub(crate) enum Held {
    /// With a term, it is lost if that has ended.
    Request {
        link: LinkId,
        to: GroupId,
        term: Option<Term>,
        message: RouterMessage,
    },
    Reply {
        link: LinkId,
        from: GroupId,
        message: NodeMessage,
    },
}

impl Jitter {
    pub(crate) fn new(seed: u64, delays_per_thousand: u64, copies_per_thousand: u64) -> Self {
        Self { dice: Dice(seed), delays_per_thousand, copies_per_thousand, held: Vec::new() }
    }

    /// Gives the message back if it is to arrive now.
    pub(crate) fn carry_request(
        &mut self,
        now: Instant,
        (link, to, term): (LinkId, GroupId, Term),
        message: RouterMessage,
    ) -> Option<RouterMessage> {
        let unwrapped = crate::cluster::as_request(&message);
        let RouterMessage::Request { request, .. } = unwrapped.as_ref().unwrap_or(&message) else {
            return Some(message);
        };
        if self.dice.below(1000) < self.copies_per_thousand {
            let id = RequestId(FIRST_COPY + self.dice.below(u64::MAX - FIRST_COPY));
            let message = RouterMessage::Request { id, request: request.clone() };
            self.held.push((now + self.dice.span(&[20, 300, 5000]), Held::Request { link, to, term: None, message }));
        }
        let Some(due) = self.delay(now) else { return Some(message) };
        self.held.push((due, Held::Request { link, to, term: Some(term), message }));
        None
    }

    pub(crate) fn carry_reply(
        &mut self,
        now: Instant,
        (link, from): (LinkId, GroupId),
        message: NodeMessage,
    ) -> Option<NodeMessage> {
        let NodeMessage::Reply { id, .. } = &message else { return Some(message) };
        if id.0 < FIRST_COPY {
            let Some(due) = self.delay(now) else { return Some(message) };
            self.held.push((due, Held::Reply { link, from, message }));
        }
        None
    }

    /// The group's nodes are gone, and all that was on their links.
    pub(crate) fn cut(&mut self, group: GroupId) {
        self.held.retain(|(_, Held::Request { to: end, .. } | Held::Reply { from: end, .. })| *end != group);
    }

    pub(crate) fn take_due(&mut self, now: Instant) -> Vec<Held> {
        self.held.extract_if(.., |(due, _)| *due <= now).map(|(_, held)| held).collect()
    }

    fn delay(&mut self, now: Instant) -> Option<Instant> {
        (self.dice.below(1000) < self.delays_per_thousand).then(|| now + self.dice.span(&[5, 30, 200]))
    }
}
