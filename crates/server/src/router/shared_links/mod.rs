//! Links to nodes, on connections that a few of a router's threads share. journal/decisions/shared-links.md has the rivals.
//!
//! Invariant: each thread has links of its own, as far as its core or any node can tell; see `net::channel`. And no thread
//! waits for another, so one that is in a long turn holds up nobody else's messages for long.
//!
//! A thread leaves its *orders* in a tray, and finds its *news* in another. Whichever thread finds the `Exchange` free does the
//! system calls for all of them. If it is taken, the thread leaves word, and the one that has it does that work too.
//!
//! Only the first thread is woken by the sockets. Clients gather on it, so it is the likeliest to be awake, and to be the one that
//! a reply is for. The others look at each of their own turns. Each sets an alarm, in case the thread that it counts on is held up.

mod exchange;
mod lines;
#[cfg(test)]
mod tests;
mod tray;

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst, fence};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Poll, Registry};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;
use waybill_protocol::{GroupId, LARGE_MESSAGE_BYTES, LinkId};
use waybill_router::NodeId;

use self::exchange::{Desk, Exchange};
use self::tray::{Credit, News, Order, Tray};
use crate::net::{CHANNELS_MAX, Kind, Links, Source};

/// The work that a thread may leave word of.
const READ: u8 = 1;
const SEND: u8 = 2;
/// A thread then goes back to its own clients, and does the rest at its next turn.
const ROUNDS_MAX: usize = 2;
/// A thread sleeps for this long, or for as long again as its links have been still.
const ALARM_MIN: Duration = Duration::from_millis(2);
/// What a thread may send on a link before it hears that the link has room. Small and large messages count apart.
const WINDOW_BYTES: usize = 4 << 20;
/// It asks for that word after this much.
const CREDIT_BYTES: usize = WINDOW_BYTES / 4;

/// One thread's end.
pub(super) struct SharedLinks {
    shared: Arc<Shared>,
    seat: usize,
    links: FxHashMap<NodeId, Link>,
    orders: Tray<Order>,
    news: Tray<News>,
    /// It left word of work that it did not see done.
    has_leftovers: bool,
    /// When it last sent or received anything.
    stirred_at: Instant,
}

pub(super) enum NodeEvent<'a> {
    Up,
    Message(&'a [u8]),
    Down,
}

struct Shared {
    exchange: Mutex<Exchange>,
    desks: Vec<Desk>,
    work: AtomicU8,
}

struct Link {
    id: LinkId,
    /// For small messages, and for large ones.
    windows: [Window; 2],
}

#[derive(Clone, Copy, Default)]
struct Window {
    used: usize,
    /// The part of that for which no credit has been asked.
    unasked: usize,
}

impl SharedLinks {
    /// Gives an end for each thread that one of `wakers` wakes. `first` is the first thread's, which gets events of
    /// `Source::SharedLinks`. `links` makes the links on the registry that it is given.
    pub(super) fn for_threads(
        first: &Registry,
        wakers: Vec<Box<dyn Fn() + Send + Sync>>,
        links: impl FnOnce(Registry) -> Links,
    ) -> io::Result<Vec<Self>> {
        assert!(wakers.len() <= CHANNELS_MAX, "{} threads cannot share a connection", wakers.len());
        let poll = Poll::new()?;
        first.register(&mut SourceFd(&poll.as_raw_fd()), Source::SharedLinks.into(), Interest::READABLE)?;
        let exchange = Exchange::new(links(poll.registry().try_clone()?), poll, wakers.len())?;
        let desks = wakers.into_iter().map(Desk::new).collect();
        let shared = Arc::new(Shared { exchange: exchange.into(), desks, work: 0.into() });
        let end = |seat| Self {
            shared: shared.clone(),
            seat,
            links: FxHashMap::default(),
            orders: Tray::default(),
            news: Tray::default(),
            has_leftovers: false,
            stirred_at: Instant::now(),
        };
        Ok((0..shared.desks.len()).map(end).collect())
    }

    /// How many are up.
    pub(super) fn count(&self) -> usize {
        self.links.len()
    }

    /// Keeps a link to each of the group's members from now on, and to no others.
    pub(super) fn dial(&mut self, group: GroupId, addresses: &[String]) {
        self.orders.push(Order::Dial(group, addresses.to_vec()));
    }

    /// Call it first in each turn, and say whether there was an event of `Source::SharedLinks`. An error from `handle` ends
    /// that link's connection.
    pub(super) fn receive(
        &mut self,
        now: Instant,
        has_event: bool,
        mut handle: impl FnMut(NodeId, NodeEvent<'_>) -> io::Result<()>,
    ) {
        let desk = &self.shared.desks[self.seat];
        if has_event || self.seat > 0 || self.has_leftovers || self.shared.work.load(SeqCst) != 0 {
            desk.note_awake();
            self.has_leftovers = !self.shared.serve(READ);
        }
        desk.take_news(&mut self.news);
        if !self.news.is_empty() {
            self.stirred_at = now;
        }
        let mut failed = Vec::new();
        self.news.drain(|news, bytes| {
            let (node, id, event) = match news {
                News::Up(node, id) => {
                    self.links.insert(node, Link { id, windows: Default::default() });
                    (node, id, NodeEvent::Up)
                }
                News::Down(node, id) => {
                    self.links.remove(&node);
                    (node, id, NodeEvent::Down)
                }
                News::Message(_, id) | News::Large(_, id, _) if failed.contains(&id) => return,
                News::Message(node, id) => (node, id, NodeEvent::Message(bytes)),
                News::Large(node, id, ref bytes) => (node, id, NodeEvent::Message(bytes)),
                News::Credit(Credit { node, link, is_large, bytes }) => {
                    let link = self.links.get_mut(&node).filter(|it| it.id == link);
                    return link.into_iter().for_each(|link| link.windows[usize::from(is_large)].used -= bytes);
                }
            };
            if let Err(error) = handle(node, event) {
                failed.push(id);
                self.orders.push(Order::Fail(id, error));
            }
        });
    }

    /// If not, the thread is woken once there is.
    pub(super) fn has_room(&self, node: NodeId, bytes: usize) -> bool {
        let is_large = bytes >= LARGE_MESSAGE_BYTES;
        self.links.get(&node).is_none_or(|link| link.windows[usize::from(is_large)].used < WINDOW_BYTES)
    }

    /// The message is dropped unless the link is up.
    pub(super) fn send(&mut self, node: NodeId, message: &impl Serialize, kind: Kind) {
        let Some(link) = self.links.get_mut(&node) else { return };
        let bytes = self.orders.push_message(link.id, message, kind);
        let is_large = bytes >= LARGE_MESSAGE_BYTES;
        let window = &mut link.windows[usize::from(is_large)];
        (window.used, window.unasked) = (window.used + bytes, window.unasked + bytes);
        if window.unasked >= CREDIT_BYTES {
            let bytes = std::mem::take(&mut window.unasked);
            self.orders.push(Order::Credit(Credit { node, link: link.id, is_large, bytes }));
        }
    }

    pub(super) fn flush(&mut self, now: Instant) {
        if !self.orders.is_empty() {
            self.stirred_at = now;
            self.shared.desks[self.seat].leave_orders(&mut self.orders);
            self.has_leftovers |= !self.shared.serve(SEND);
        }
    }

    /// Call it last in each turn. Returns when `receive` must next be called, if nothing wakes the thread sooner.
    pub(super) fn prepare_to_sleep(&self, now: Instant) -> Instant {
        if self.has_leftovers || !self.shared.desks[self.seat].fall_asleep() {
            return now;
        }
        now + now.saturating_duration_since(self.stirred_at).max(ALARM_MIN)
    }
}

impl Shared {
    /// Returns false if work is left that no other thread has undertaken.
    fn serve(&self, work: u8) -> bool {
        self.work.fetch_or(work, SeqCst);
        for _ in 0..ROUNDS_MAX {
            // With the next fence, this makes sure that either the lock is found free, or its holder sees the word.
            fence(SeqCst);
            let Some(mut exchange) = self.exchange.try_lock() else { return true };
            let is_done = exchange.serve(&self.desks, self.work.swap(0, SeqCst) & READ != 0);
            drop(exchange);
            if !is_done {
                self.work.fetch_or(READ, SeqCst);
                return false;
            }
            fence(SeqCst);
            if self.work.load(SeqCst) == 0 {
                return true;
            }
        }
        false
    }
}
