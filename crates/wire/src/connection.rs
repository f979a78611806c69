//! One client's connection: a task that runs its frames one at a time, in the order that they came.
//!
//! Invariant: it starts at most one frame in each turn of its thread, so frames that come together hold up nobody else.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use waybill_document::trusted;
use waybill_protocol::Timestamp;
use waybill_router::{CostMeter, CursorId, ReplyMemory};

use crate::access::Login;
use crate::activity::{Activity, Tracker};
use crate::commands::{self, Kind};
use crate::dispatch::{self, Answer};
use crate::drivers::Driver;
use crate::finished::{Outcome, Running};
use crate::frame::{self, MESSAGE_BYTES_MAX, Malformed, Message};
use crate::frontend::{ConnectionId, Effect, Host};
use crate::leaving::Monitor;
use crate::pinned::Pinned;
use crate::pools::Member;
use crate::queries::ShapeKey;
use crate::refusal::UNAUTHENTICATED_CLIENT_BYTES_MAX;
use crate::writer::Writer;

/// Only unacknowledged writes let a driver get ahead. Past this, it is left to wait on its socket.
const BACKLOG_FRAMES_MAX: usize = 32;
const BACKLOG_BYTES_MAX: usize = 1 << 20;

/// Holds most replies that carry no documents.
const REPLY_BYTES_USUAL: usize = 384;

pub(crate) struct Connection {
    pub(crate) host: Rc<Host>,
    id: ConnectionId,
    /// The `connectionId` that the client sees, which is unique in the process.
    pub(crate) serial: u64,
    pub(crate) address: IpAddr,
    /// Counts the reply that is being made.
    pub(crate) reply_memory: Cell<Option<ReplyMemory>>,
    pub(crate) tracker: Tracker,
    pub(crate) member: Arc<Member>,
    /// The `baseBackoffMS` of the error that is being sent.
    pub(crate) backoff: Cell<Option<Duration>>,
    /// The cluster time in the last reply.
    pub(crate) time_shown: Cell<Timestamp>,
    /// Of its latest command.
    pub(crate) outcome: Cell<Outcome>,
    pub(crate) cost: CostMeter,
    pub(crate) shape_key: Cell<Option<ShapeKey>>,
    pub(crate) cursor: Cell<Option<CursorId>>,
    pub(crate) login: RefCell<Login>,
    /// Only in load-balanced mode.
    pub(crate) pinned: RefCell<Option<Pinned>>,
    pub(crate) monitor: Cell<Option<Monitor>>,
    pub(crate) driver: Cell<Driver>,
    /// Its latest command was not a `hello`.
    pub(crate) is_working: Cell<bool>,
    /// Its command is a change stream's `getMore`, which is meant to wait, and can be resumed on any router.
    pub(crate) is_watching: Cell<bool>,
    inbox: RefCell<Inbox>,
    owes_reply: Cell<bool>,
    last_reply_id: Cell<i32>,
}

/// All that a connection keeps from one command to the next. It may go to another thread.
pub struct Detached {
    serial: u64,
    address: IpAddr,
    activity: Arc<Activity>,
    member: Arc<Member>,
    time_shown: Cell<Timestamp>,
    login: RefCell<Login>,
    pinned: RefCell<Option<Pinned>>,
    monitor: Cell<Option<Monitor>>,
    driver: Cell<Driver>,
    last_reply_id: Cell<i32>,
}

#[derive(Default)]
struct Inbox {
    frames: VecDeque<Bytes>,
    bytes: usize,
    paused: bool,
    closed: bool,
    has_dropped: bool,
    reader: Option<Waker>,
}

impl Connection {
    pub(crate) fn new(host: Rc<Host>, id: ConnectionId, serial: u64, address: IpAddr, member: Arc<Member>) -> Self {
        let (tracker, time_shown, login, is_working, inbox, owes_reply, last_reply_id) = Default::default();
        let outcome = Cell::new(Outcome::Succeeded);
        Self {
            host,
            id,
            serial,
            address,
            reply_memory: Cell::default(),
            tracker,
            member,
            backoff: Cell::default(),
            outcome,
            cost: CostMeter::default(),
            shape_key: Cell::default(),
            cursor: Cell::default(),
            time_shown,
            login,
            pinned: RefCell::default(),
            monitor: Cell::default(),
            driver: Cell::default(),
            is_working,
            is_watching: Cell::default(),
            inbox,
            owes_reply,
            last_reply_id,
        }
    }

    pub(crate) fn detach(self) -> Detached {
        assert!(self.is_idle(), "connection {} would lose a command", self.serial);
        // Every field is named, so that a new one cannot be left behind unnoticed.
        let Self {
            serial,
            address,
            tracker,
            member,
            time_shown,
            login,
            pinned,
            monitor,
            driver,
            last_reply_id,
            host: _,
            id: _,
            reply_memory: _,
            backoff: _,
            outcome: _,
            cost: _,
            shape_key: _,
            cursor: _,
            is_working: _,
            is_watching: _,
            inbox: _,
            owes_reply: _,
        } = self;
        Detached {
            serial,
            address,
            activity: tracker.activity,
            member,
            time_shown,
            login,
            pinned,
            monitor,
            driver,
            last_reply_id,
        }
    }

    pub(crate) fn attach(host: Rc<Host>, id: ConnectionId, detached: Detached) -> Self {
        let Detached { serial, address, activity, member, time_shown, login, pinned, monitor, driver, last_reply_id } =
            detached;
        let tracker = Tracker::of(activity);
        Self {
            tracker,
            time_shown,
            login,
            pinned,
            monitor,
            driver,
            last_reply_id,
            ..Self::new(host, id, serial, address, member)
        }
    }

    /// Whether there is room for more.
    pub(crate) fn receive(&self, frame: Bytes) -> bool {
        let mut inbox = self.inbox.borrow_mut();
        let is_behind = !inbox.frames.is_empty();
        // No allowance counts these, and a driver that has not logged in waits for each reply.
        let is_far_ahead =
            inbox.frames.len() >= BACKLOG_FRAMES_MAX || inbox.bytes + frame.len() > UNAUTHENTICATED_CLIENT_BYTES_MAX;
        if is_behind && is_far_ahead && self.is_unauthenticated_client() {
            let cause = Some(Malformed("it comes too far ahead of a login"));
            self.emit(Effect::Close { connection: self.id, cause });
            return false;
        }
        inbox.bytes += frame.len();
        inbox.frames.push_back(frame);
        inbox.paused |= is_behind && (inbox.frames.len() >= BACKLOG_FRAMES_MAX || inbox.bytes >= BACKLOG_BYTES_MAX);
        inbox.wake();
        !inbox.paused
    }

    pub(crate) fn close(&self) {
        let mut inbox = self.inbox.borrow_mut();
        inbox.closed = true;
        inbox.wake();
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.inbox.borrow().reader.is_some()
    }

    pub(crate) fn is_load_balanced(&self) -> bool {
        self.pinned.borrow().is_some()
    }

    pub(crate) fn owes_reply(&self) -> bool {
        self.owes_reply.get()
    }

    pub(crate) async fn serve(self: Rc<Self>) {
        self.name_payer();
        while let Some(frame) = self.next_frame().await {
            let mut pacer = self.host.worker.pacer();
            self.member.set_busy(true, self.host.worker.now().instant);
            if let Err(cause) = self.run(&frame).await {
                return self.emit(Effect::Close { connection: self.id, cause });
            }
            self.owes_reply.set(false);
            self.member.set_busy(false, self.host.worker.now().instant);
            // It may have logged in.
            self.name_payer();
            // However cheap it seemed: not all that a command can cost is counted.
            if !self.inbox.borrow().frames.is_empty() {
                Box::pin(pacer.pause()).await;
            }
        }
    }

    fn name_payer(&self) {
        let login = self.login.borrow();
        self.host.worker.work_for(self.tenant(), login.account.as_ref().map(|account| account.name.database.as_str()));
    }

    async fn next_frame(&self) -> Option<Bytes> {
        poll_fn(|context| {
            let mut inbox = self.inbox.borrow_mut();
            if let Some(frame) = inbox.frames.pop_front() {
                inbox.bytes -= frame.len();
                if inbox.frames.is_empty() && std::mem::take(&mut inbox.paused) {
                    inbox.frames.shrink_to(BACKLOG_FRAMES_MAX);
                    self.emit(Effect::Resume { connection: self.id });
                }
                Poll::Ready(Some(frame))
            } else if inbox.closed {
                Poll::Ready(None)
            } else {
                inbox.reader.get_or_insert_with(|| context.waker().clone());
                Poll::Pending
            }
        })
        .await
    }

    /// An error means that the connection must be closed.
    async fn run(&self, frame: &Bytes) -> Result<(), Option<Malformed>> {
        self.tracker.count("numRequests", 1);
        self.tracker.count("bytesIn", frame.len());
        let bytes_max =
            if self.is_unauthenticated_client() { UNAUTHENTICATED_CLIENT_BYTES_MAX } else { MESSAGE_BYTES_MAX };
        let (mut envelope, message) = frame::decode(frame, bytes_max)?;
        if self.inbox.borrow_mut().drops(envelope.wants_reply, || message.as_ref().is_ok_and(ends_transaction)) {
            return Ok(());
        }
        self.owes_reply.set(envelope.wants_reply);
        let running = Running::start(self, message);
        let mut is_repeat = false;
        loop {
            let mut reply = Vec::with_capacity(REPLY_BYTES_USUAL);
            envelope.start_reply(&mut reply);
            let mut reply = Writer::open(reply);
            let answer = dispatch::answer(self, running.message(), &envelope, is_repeat, &mut reply).await;
            let memory = self.reply_memory.take();
            if answer == Answer::HangUp {
                return Err(None);
            }
            if !envelope.wants_reply {
                return Ok(());
            }
            let more_to_come = answer == Answer::Streaming && envelope.exhaust_allowed;
            let reply_id = self.last_reply_id.get().wrapping_add(1);
            self.last_reply_id.set(reply_id);
            let frame = envelope.finish_reply(reply.close(), reply_id, more_to_come);
            self.tracker.count("bytesOut", frame.len());
            let (next, written) = more_to_come.then(futures::channel::oneshot::channel).unzip();
            let memory = (memory.is_some() || more_to_come).then_some(crate::Unsent { _memory: memory, _next: next });
            self.emit(Effect::Send { connection: self.id, frame, memory });
            let Some(written) = written else { return Ok(()) };
            written.await.ok();
            (envelope.request_id, is_repeat) = (reply_id, true);
        }
    }

    fn emit(&self, effect: Effect) {
        self.host.effects.borrow_mut().push(effect);
    }
}

impl Inbox {
    /// A commit or an abort frees locks, so it is worth running even though nobody waits for it.
    /// It must not follow a dropped command, which may have been a part of its transaction.
    fn drops(&mut self, wants_reply: bool, ends_transaction: impl FnOnce() -> bool) -> bool {
        let is_dropped = self.closed && if ends_transaction() { self.has_dropped } else { wants_reply };
        self.has_dropped |= is_dropped;
        is_dropped
    }

    fn wake(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }
}

fn ends_transaction(message: &Message) -> bool {
    let command = trusted(&message.body).iter().flatten().next().and_then(|(name, _)| commands::named(name.as_str()));
    command.is_some_and(|command| command.kind == Kind::EndTransaction)
}
