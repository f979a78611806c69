//! The connections that some threads share, and the work that any one of them does on these for all.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use parking_lot::Mutex;
use waybill_protocol::{LARGE_MESSAGE_BYTES, LinkId, MemberId, Membership};
use waybill_router::NodeId;

use super::lines::{Change, Lines};
use super::tray::{Credit, News, Order, Tray};
use crate::net::{Callee, Kind, LinkEvent, Links, Outgoing, Party, Payload, SCRATCH_BYTES, Source, Timer};

const EVENTS_MAX: usize = 1024;
/// The connection cannot slow a node down for one thread alone. So if a thread has left this much unread, a connection that
/// brings it more is ended, as one is whose process takes nothing. The thread asks again for what it still lacks.
pub(super) const UNREAD_BYTES_MAX: usize = 256 << 20;

pub(super) struct Exchange {
    links: Links,
    poll: Poll,
    events: Events,
    timer: Timer,
    scratch: Vec<u8>,
    lines: Lines,
    orders: Tray<Order>,
    /// For each thread, what has yet to be put on its desk.
    news: Vec<Inbox>,
    /// Those that wait for their links to have room, each with its thread.
    credits: Vec<(usize, Credit)>,
}

/// Where a thread and the exchange leave things for each other. Its locks are held only to move those.
pub(super) struct Desk {
    orders: Mutex<Tray<Order>>,
    inbox: Mutex<Inbox>,
    wake: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct Inbox {
    news: Tray<News>,
    bytes: usize,
    is_asleep: bool,
}

impl Exchange {
    /// The links must be registered with `poll`.
    pub(super) fn new(links: Links, poll: Poll, threads: usize) -> io::Result<Self> {
        Ok(Self {
            links,
            timer: Timer::register(poll.registry())?,
            poll,
            events: Events::with_capacity(EVENTS_MAX),
            scratch: vec![0; SCRATCH_BYTES],
            lines: Lines::default(),
            orders: Tray::default(),
            news: (0..threads).map(|_| Inbox::default()).collect(),
            credits: Vec::new(),
        })
    }

    /// Carries out every thread's orders. Returns false if there is more to read, of which no event may tell.
    pub(super) fn serve(&mut self, desks: &[Desk], should_read: bool) -> bool {
        let mut is_done = true;
        if should_read {
            is_done = self.take_events();
            self.read(desks);
            self.hand_out(desks);
        }
        for (seat, desk) in desks.iter().enumerate() {
            self.orders.append(&mut desk.orders.lock());
            self.obey(seat);
        }
        self.links.flush();
        let has_room = |it: &Credit| self.links.has_room(it.link, if it.is_large { LARGE_MESSAGE_BYTES } else { 0 });
        for (seat, credit) in self.credits.extract_if(.., |(_, credit)| has_room(credit)) {
            self.news[seat].news.push(News::Credit(credit));
        }
        self.hand_out(desks);
        let now = Instant::now();
        let deadline = self.links.deadline(now);
        if deadline.is_some_and(|deadline| deadline <= now) {
            return false;
        }
        self.timer.set(now, deadline);
        is_done
    }

    /// Returns whether it has taken them all.
    fn take_events(&mut self) -> bool {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return false,
            result => result.expect("a poll that does not wait cannot fail"),
        }
        self.timer.note(&self.events);
        for event in &self.events {
            if let Source::Link(id) = event.token().into() {
                self.links.note(id, event);
            }
        }
        self.events.iter().count() < EVENTS_MAX
    }

    fn read(&mut self, desks: &[Desk]) {
        let Self { links, scratch, lines, news, .. } = self;
        let now = Instant::now();
        links.receive(now, scratch, |link, party, event| {
            let Party::Node(group, member) = party else { unreachable!("a router only dials nodes") };
            let node = NodeId { group, member };
            match event {
                LinkEvent::Up(opening) => lines.handle_up(node, link, opening),
                LinkEvent::Down => lines.handle_down(link),
                LinkEvent::Message(payload) => {
                    if let Some(seat) = lines.seat_of(link) {
                        news[seat].take_message(&desks[seat], node, link, payload)?;
                    }
                }
            }
            lines.drain_news().for_each(|(seat, item)| news[seat].news.push(item));
            Ok(())
        });
        self.apply_changes();
    }

    fn obey(&mut self, seat: usize) {
        let Self { links, lines, credits, .. } = self;
        self.orders.drain(|order, bytes| match order {
            Order::Send(link, kind) => links.post_encoded(link, bytes, kind),
            Order::SendLarge(link, frame) => links.post(link, &Outgoing::<()>::Framed(frame), Kind::Sent),
            Order::Credit(credit) => credits.push((seat, credit)),
            Order::Fail(link, error) => links.fail(link, error),
            Order::Dial(group, addresses) => {
                for place in 0..Membership::SIZE_MAX.max(addresses.len()) {
                    let node = NodeId { group, member: MemberId(place as u64 + 1) };
                    lines.dial(seat, node, addresses.get(place).map(String::as_str));
                }
            }
        });
        self.apply_changes();
    }

    fn apply_changes(&mut self) {
        self.lines.drain_news().for_each(|(seat, item)| self.news[seat].news.push(item));
        let callee = |NodeId { group, member }, line| Callee { party: Party::Node(group, member), line };
        for change in self.lines.drain_changes() {
            match change {
                Change::Call(node, line, address) => self.links.call(Instant::now(), callee(node, line), &address),
                Change::HangUp(node, line) => self.links.hang_up(callee(node, line)),
                Change::Cut(link) => self.links.fail(link, io::Error::other("its address is changing")),
            }
        }
    }

    fn hand_out(&mut self, desks: &[Desk]) {
        for (own, desk) in self.news.iter_mut().zip(desks).filter(|(own, _)| !own.news.is_empty()) {
            let mut inbox = desk.inbox.lock();
            inbox.news.append(&mut own.news);
            inbox.bytes += std::mem::take(&mut own.bytes);
            let is_asleep = std::mem::take(&mut inbox.is_asleep);
            drop(inbox);
            if is_asleep {
                (desk.wake)();
            }
        }
    }
}

impl Inbox {
    fn take_message(&mut self, desk: &Desk, node: NodeId, link: LinkId, payload: Payload<'_>) -> io::Result<()> {
        // The desk is looked at once in a round, which reads only a little of each connection.
        if self.bytes == 0 && desk.inbox.lock().bytes > UNREAD_BYTES_MAX {
            return Err(io::Error::other("one of this router's threads has fallen too far behind"));
        }
        self.bytes += payload.len();
        match payload {
            Payload::Borrowed(bytes) => self.news.push_with(News::Message(node, link), bytes),
            Payload::Assembled(bytes) => self.news.push(News::Large(node, link, bytes)),
        }
        Ok(())
    }
}

impl Desk {
    pub(super) fn new(wake: Box<dyn Fn() + Send + Sync>) -> Self {
        Self { orders: Mutex::default(), inbox: Mutex::default(), wake }
    }

    pub(super) fn leave_orders(&self, orders: &mut Tray<Order>) {
        self.orders.lock().append(orders);
    }

    /// It spares a thread from waking itself.
    pub(super) fn note_awake(&self) {
        self.inbox.lock().is_asleep = false;
    }

    pub(super) fn take_news(&self, news: &mut Tray<News>) {
        let mut inbox = self.inbox.lock();
        news.append(&mut inbox.news);
        (inbox.bytes, inbox.is_asleep) = (0, false);
    }

    /// Returns false if there is news already. Otherwise the next will wake the thread.
    pub(super) fn fall_asleep(&self) -> bool {
        let mut inbox = self.inbox.lock();
        inbox.is_asleep = inbox.news.is_empty();
        inbox.is_asleep
    }
}
