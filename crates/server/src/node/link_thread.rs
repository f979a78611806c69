//! A thread that serves the links with routers while a primary's own is full.
//!
//! It reads requests and gives them to workers, and it encodes and sends the replies. The links are lent to it whole, and
//! taken back when the load falls, so a quiet primary wakes no other thread.
//!
//! Invariant: each link's messages keep their order, both ways. The thread takes replies, and hands batches over, only
//! while it has the lock on its links. So whoever takes that lock finds none in between.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Waker};
use waybill_protocol::{LARGE_MESSAGE_BYTES, LinkId, NodeMessage, RouterMessage, encoded_size};

use super::event_loop::lock;
use super::intake::Batch;
use super::patient_requests::PatientRequests;
use crate::net::{self, Kind, Links, Outgoing, SCRATCH_BYTES, Source, Timer};
use crate::process;

/// Between turns it is deaf, so that a router need not wake it, nor it a worker, for each message.
const TURN_GAP: Duration = Duration::from_micros(100);
/// It reads nothing while this many have yet to reach the core. Each may come to hold a mebibyte of drafts.
const BATCHES_MAX: u64 = 64;
/// The core is not told of replies that wait here, so beyond this its own thread sends them.
const QUEUED_BYTES_MAX: usize = 4 << 20;

/// Takes a batch with its serial number, and whether there is room for its drafts.
pub(super) type HandOver = Arc<dyn Fn(u64, Batch, bool) + Send + Sync>;

pub(super) struct LinkThread {
    shared: Arc<Shared>,
    waker: Waker,
    has_links: bool,
    patient_requests: PatientRequests,
    /// Of this turn.
    replies: Vec<Reply>,
    reply_bytes: usize,
    calls: Vec<Call>,
}

type Reply = (LinkId, Outgoing<NodeMessage>, Kind);
type Call = Box<dyn FnOnce() + Send>;

struct Shared {
    links: Arc<Mutex<Links>>,
    orders: parking_lot::Mutex<Orders>,
    is_behind: AtomicBool,
}

#[derive(Default)]
struct Orders {
    replies: Vec<Vec<Reply>>,
    reply_bytes: usize,
    calls: Vec<Call>,
    batches_made: u64,
    batches_taken: u64,
    hand_over: Option<HandOver>,
    /// The thread has found no replies and no calls, and will not look again unless it is woken.
    needs_waking: bool,
}

impl LinkThread {
    /// `wake` is called when `backlogs` may have changed.
    pub(super) fn start(own: &Links, wake: impl Fn() + Send + 'static) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Waker.into())?;
        let links = Arc::new(Mutex::new(own.sibling(poll.registry().try_clone()?)));
        let shared = Arc::new(Shared { links, orders: Default::default(), is_behind: false.into() });
        let (served, timer) = (shared.clone(), Timer::register(poll.registry())?);
        process::spawn("links", move || served.serve(poll, timer, wake))?;
        let (patient_requests, replies, calls) = Default::default();
        Ok(Self { shared, waker, has_links: false, patient_requests, replies, reply_bytes: 0, calls })
    }

    /// For what need not keep its order. Lock the node's own links first.
    pub(super) fn links(&self) -> &Arc<Mutex<Links>> {
        &self.shared.links
    }

    pub(super) fn has_links(&self) -> bool {
        self.has_links
    }

    /// Call it at each turn for as long as the thread is wanted, once the core has all that `own` has read.
    pub(super) fn lend(&mut self, own: &mut Links, batches_taken: u64, hand_over: HandOver) {
        let mut orders = self.shared.orders.lock();
        (orders.batches_taken, orders.hand_over, self.has_links) = (batches_taken, Some(hand_over), true);
        drop(orders);
        if own.has_routers() {
            own.move_routers_to(&mut lock(&self.shared.links));
            self.shared.is_behind.store(true, SeqCst);
            self.wake();
        }
    }

    /// Has the thread read no more until the next `lend`. Returns how many batches it has ever handed over.
    pub(super) fn stop_reading(&mut self) -> u64 {
        let (_lent, mut orders) = (lock(&self.shared.links), self.shared.orders.lock());
        orders.hand_over = None;
        orders.batches_made
    }

    /// After `stop_reading`. Before `own` is read again, every batch must have come back.
    pub(super) fn take_back(&mut self, own: &mut Links) {
        assert!(self.replies.is_empty(), "a turn's replies have not been flushed");
        let mut lent = lock(&self.shared.links);
        self.shared.send_replies(&mut lent);
        lent.move_routers_to(own);
        self.has_links = false;
    }

    /// Show it what routers ask, so that it knows which replies may wait.
    pub(super) fn note_request(&mut self, message: &RouterMessage) {
        self.patient_requests.note(message);
    }

    pub(super) fn send(&mut self, own: &Mutex<Links>, link: LinkId, message: NodeMessage) {
        let kind = match &message {
            NodeMessage::Relayed { message, .. } if message.len() >= LARGE_MESSAGE_BYTES => Kind::Relayed,
            reply if self.patient_requests.is_answered_by(reply) => Kind::Patient,
            _ => Kind::Sent,
        };
        let bytes = encoded_size(&message);
        let message = Outgoing::of_size(message, bytes, |_| Vec::new());
        if self.has_links {
            self.replies.push((link, message, kind));
            self.reply_bytes += bytes;
        } else {
            lock(own).post(link, &message, kind);
        }
    }

    /// For a call that wakes another thread, which costs as much as serving a request.
    pub(super) fn run(&mut self, call: impl FnOnce() + Send + 'static) {
        if self.has_links { self.calls.push(Box::new(call)) } else { call() }
    }

    pub(super) fn flush(&mut self) {
        if self.replies.is_empty() && self.calls.is_empty() {
            return;
        }
        let (replies, mut orders) = (self.replies.drain(..).collect(), self.shared.orders.lock());
        orders.replies.push(replies);
        orders.reply_bytes += std::mem::take(&mut self.reply_bytes);
        orders.calls.append(&mut self.calls);
        let has_room = orders.reply_bytes <= QUEUED_BYTES_MAX;
        let needs_waking = std::mem::take(&mut orders.needs_waking);
        drop(orders);
        if !has_room {
            self.shared.send_replies(&mut lock(&self.shared.links));
        }
        if needs_waking {
            self.wake();
        }
    }

    /// As `Links::backlogs`.
    pub(super) fn backlogs(&self) -> Vec<(LinkId, net::Party, usize)> {
        if self.shared.is_behind.load(SeqCst) { lock(&self.shared.links).backlogs().collect() } else { Vec::new() }
    }

    fn wake(&self) {
        self.waker.wake().expect("writing to an eventfd cannot fail");
    }
}

impl Shared {
    fn serve(&self, mut poll: Poll, mut timer: Timer, wake: impl Fn()) {
        crate::avoid_disk_interrupts();
        let (mut events, mut scratch) = (Events::with_capacity(1024), vec![0; SCRATCH_BYTES]);
        loop {
            let mut orders = self.orders.lock();
            orders.needs_waking = false;
            let calls = std::mem::take(&mut orders.calls);
            drop(orders);
            calls.into_iter().for_each(|call| call());
            let (began, mut links) = (Instant::now(), lock(&self.links));
            for event in &events {
                if let Source::Link(id) = event.token().into() {
                    links.note(id, event);
                }
            }
            self.read_requests(&mut links, began, &mut scratch);
            let was_behind = self.is_behind.load(SeqCst);
            self.send_replies(&mut links);
            let deadline = links.deadline(began);
            drop(links);
            if was_behind {
                wake();
            }
            // After a long turn too, or others that want the lock might never get it.
            std::thread::sleep(TURN_GAP.saturating_sub(began.elapsed()).max(Duration::from_micros(1)));
            let mut orders = self.orders.lock();
            orders.needs_waking = orders.replies.is_empty() && orders.calls.is_empty();
            let orders_due = (!orders.needs_waking).then_some(began);
            drop(orders);
            timer.wait(&mut poll, &mut events, &[deadline, orders_due]);
        }
    }

    fn read_requests(&self, links: &mut Links, now: Instant, scratch: &mut [u8]) {
        let orders = self.orders.lock();
        let (mut batches, batches_max) = (orders.batches_made, orders.batches_taken + BATCHES_MAX);
        let Some(hand_over) = orders.hand_over.clone().filter(|_| batches < batches_max) else { return };
        drop(orders);
        let mut finish = |batch| {
            hand_over(batches, batch, batches < batches_max);
            batches += 1;
        };
        let mut batch = Batch::default();
        links.receive(now, scratch, |link, _, event| {
            batch.push(link, event);
            if batch.is_full() {
                finish(std::mem::take(&mut batch));
            }
            Ok(())
        });
        if !batch.is_empty() {
            finish(batch);
        }
        self.orders.lock().batches_made = batches;
    }

    fn send_replies(&self, links: &mut Links) {
        let mut orders = self.orders.lock();
        let replies = std::mem::take(&mut orders.replies);
        orders.reply_bytes = 0;
        drop(orders);
        replies.iter().flatten().for_each(|(link, message, kind)| links.post(*link, message, *kind));
        links.flush();
        self.is_behind.store(links.backlogs().next().is_some(), SeqCst);
    }
}
