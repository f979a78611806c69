//! Seeing clients off a router that is stopping or cut off, so that none of them meets an error.
//!
//! Invariant: such a router never makes a stock driver clear its pool. A failed handshake or `hello`, `ShutdownInProgress` and a closed connection all do,
//! and the driver then fails whoever waits for a connection. PyMongo's, Java's and Node's repeat such a bulk write wrongly: they
//! leave out a part, use an old number, or send a batch twice. So there are two other means:
//!
//! - Drivers avoid a router that is over 15 ms slower than another, while pinned work goes on. They time a `hello` every ten
//!   seconds, so it answers those slowly.
//! - A command that cannot be served fails with `InterruptedDueToReplStateChange`. Its driver keeps the pool, and chooses no more
//!   of this router until a `hello` is answered, so that is held back. Those who were waiting for a connection get one, and are refused in turn.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use bson::RawDocument;
use waybill_document::{Code, Error};
use waybill_router::{Advice, Mode};

use crate::call::Call;
use crate::commands::{Command, Kind};
use crate::drivers::{Driver, Role};
use crate::frontend::{Frontend, Service};
use crate::labels::Purpose;

/// Drivers smooth their timings, with a new one counting for a fifth or a tenth.
const SLOW_HELLO: Duration = Duration::from_millis(500);
/// A driver that polls may never see a router go, and then keeps its slow timing. So each router of a rolling restart is slower
/// by that much again, up to this many times in all. Any more would outlast the drain.
const SLOWNESS_MAX: u8 = 3;
/// Once a connection has been timed as slow, this fraction keeps its average where it is. More would have to be outdone in its turn.
const REMINDER_DIVISOR: u32 = 5;
/// A connection's first is all that a new driver goes by. So it may be for one that had lost its connection for timings,
/// and it then counts for a fifth.
const SLOW_FIRST_HELLO: Duration = Duration::from_millis(250);
/// Node's driver repeats its latest timing until that counts in full, so its pool's requests need not wait as long.
const SLOW_FIRST_HELLO_OF_NODE: Duration = Duration::from_millis(50);
/// For a router that is cut off. Its average must stay well below a drain's, which may soon have to outdo it.
const SLOW_HELLO_IN_A_CUT: Duration = Duration::from_millis(250);
const CHECK_HELD_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaving {
    /// Everything is served, and drivers are steered to other routers.
    Steering = 1,
    /// Only transactions and cursors that have begun are served. Other commands are held, since refusing one would make
    /// its driver give those up.
    Closing = 2,
    /// Those others are refused. No monitor is answered, or their only retry would come here too.
    Closed = 3,
}

#[derive(Default)]
pub(crate) struct LeavingFlag {
    stage: AtomicU8,
    earlier_drains: AtomicU8,
    /// A command has been held or refused, so some client knows no other router.
    has_held: AtomicBool,
}

impl Service {
    pub fn leave(&self, stage: Leaving) {
        self.0.leaving.stage.store(stage as u8, Relaxed);
    }

    /// How many routers have left just before this one.
    pub fn note_earlier_drains(&self, count: u32) {
        self.0.leaving.earlier_drains.store(count.min(u32::from(SLOWNESS_MAX) - 1) as u8, Relaxed);
    }

    pub fn is_leaving(&self) -> bool {
        self.0.leaving.has_reached(Leaving::Steering)
    }
}

impl LeavingFlag {
    pub(crate) fn has_reached(&self, stage: Leaving) -> bool {
        self.stage.load(Relaxed) >= stage as u8
    }
}

impl Frontend {
    /// Whether a command other than `hello` is running, or has run since the last call.
    pub fn poll_activity(&self) -> bool {
        let is_running = self.connections.values().any(|(it, _)| it.owes_reply() && it.is_working.get());
        self.host.has_worked.take() || is_running
    }

    /// Whether some driver may still be choosing this router, which has been steering for so long.
    pub fn has_unsteered_driver(&self, steered_for: Duration) -> bool {
        self.connections.values().filter_map(|(it, _)| it.monitor.get()).any(|monitor| match monitor {
            Monitor::Polling { is_steered, .. } => !is_steered,
            Monitor::Streaming { heartbeat } => steered_for < heartbeat.saturating_mul(2).saturating_add(SLOW_HELLO),
        })
    }
}

/// A connection that has sent only `hello`, and may be how a driver with a choice of routers watches this one.
#[derive(Clone, Copy)]
pub(crate) enum Monitor {
    Polling {
        is_steered: bool,
        /// It has had a whole `SLOW_HELLO`, which its first never is.
        was_slowed: bool,
        /// The router was cut off at its last `hello`.
        was_cut_off: bool,
    },
    /// Its driver times the router on another connection. It may take one heartbeat to find that closed, and one to open it.
    Streaming { heartbeat: Duration },
}

impl Call<'_> {
    /// Before a `hello` begins to wait. A driver lets it wait for one heartbeat.
    pub(crate) fn note_streaming_monitor(&self, heartbeat: Duration) {
        self.connection.monitor.update(|it| it.map(|_| Monitor::Streaming { heartbeat }));
    }

    pub(crate) fn router_is(&self, stage: Leaving) -> bool {
        self.connection.host.shared.leaving.has_reached(stage)
    }
}

/// Before the reply to each `hello`. `client` comes with a connection's first.
pub(crate) async fn steer(call: &Call<'_>, client: Option<&RawDocument>) {
    let first_delay = client.map(|client| first_hello_delay(call, client));
    let monitor = &call.connection.monitor;
    if let Some(delay) = first_delay {
        monitor.set((!delay.is_zero()).then_some(Monitor::Polling {
            is_steered: false,
            was_slowed: false,
            was_cut_off: false,
        }));
    }
    if !call.router_is(Leaving::Steering) {
        if !call.streams {
            steer_if_cut_off(call, client.is_some()).await;
        }
        return;
    }
    // A monitor's long wait is not timed.
    if !call.streams {
        let slow = SLOW_HELLO * (1 + u32::from(call.connection.host.shared.leaving.earlier_drains.load(Relaxed)));
        let was_slowed = matches!(monitor.get(), Some(Monitor::Polling { was_slowed: true, .. }));
        call.worker().sleep(first_delay.unwrap_or(if was_slowed { slow / REMINDER_DIVISOR } else { slow })).await;
        if let Some(Monitor::Polling { .. }) = monitor.get() {
            monitor.set(Some(Monitor::Polling {
                is_steered: true,
                was_slowed: first_delay.is_none(),
                was_cut_off: false,
            }));
        }
    }
    // A command may be waiting for a new connection, and must get it before the process ends.
    if call.router_is(Leaving::Closed) && client.is_none_or(|client| Role::of(call, client) == Role::Monitor) {
        std::future::pending::<()>().await;
    }
}

async fn steer_if_cut_off(call: &Call<'_>, is_first: bool) {
    let Some(mut monitor) = call.connection.monitor.get() else { return };
    let is_cut_off = call.worker().is_giving_up();
    let is_news = match &mut monitor {
        Monitor::Polling { was_cut_off, .. } => !std::mem::replace(was_cut_off, is_cut_off),
        Monitor::Streaming { .. } => false,
    };
    call.connection.monitor.set(Some(monitor));
    if is_cut_off {
        // A connection's first timing may count in full.
        let divisor = if is_news && !is_first { 1 } else { REMINDER_DIVISOR };
        call.worker().sleep(SLOW_HELLO_IN_A_CUT / divisor).await;
    }
}

/// Zero if it cannot be the monitor's of a driver with a choice of routers.
fn first_hello_delay(call: &Call<'_>, client: &RawDocument) -> Duration {
    let config = call.worker().router().config();
    let role = Role::of(call, client);
    if role == Role::Pooled || config.replica_set.is_some() {
        Duration::ZERO
    } else if role == Role::Monitor {
        SLOW_FIRST_HELLO
    } else if call.connection.host.shared.leaving.has_held.load(Relaxed) {
        // Each command that is held makes a pool grow, and those that still wait for a connection fail with it.
        Duration::ZERO
    } else if Driver::of(client) == Driver::Node {
        SLOW_FIRST_HELLO_OF_NODE
    } else {
        SLOW_FIRST_HELLO
    }
}

/// Before each command, once the router is closing.
pub(crate) async fn hold(command: &Command, call: &Call<'_>) {
    call.connection.is_working.set(false);
    let context = call.options.context(call.connection.time_shown.get());
    while context.as_ref().is_ok_and(|it| is_new_work(command, it.mode)) && !call.router_is(Leaving::Closed) {
        call.connection.host.shared.leaving.has_held.store(true, Relaxed);
        call.worker().sleep(CHECK_HELD_EVERY).await;
    }
}

/// Why the command must go to another router, or to this one's successor, without running here.
pub(crate) fn refusal(command: &Command, call: &Call<'_>, mode: Mode) -> Option<Error> {
    let reason = if call.router_is(Leaving::Closed) {
        call.connection.host.shared.leaving.has_held.store(true, Relaxed);
        "this router is stopping"
    } else if call.worker().is_giving_up() && may_be_turned_away(command, call) {
        "this router is cut off from the nodes"
    } else {
        return None;
    };
    is_new_work(command, mode).then(|| Error::new(Code::ShutdownInProgress, reason))
}

/// An operator's questions are for this router, and a stream that resumes has no other try.
fn may_be_turned_away(command: &Command, call: &Call<'_>) -> bool {
    let connection = call.connection;
    let is_for_documents = || connection.driver.get().is_stock() && crate::gate::is_for_documents(command, call);
    (connection.is_load_balanced() || is_for_documents()) && Purpose::of(connection, call.message) != Purpose::Stream
}

/// For a `refusal`. Drivers then repeat even a command that is not retryable, such as `updateMany` or `createIndexes`,
/// and give a retryable write one more try.
pub(crate) fn unrun(command: &Command, call: &Call<'_>, error: waybill_router::Error) -> waybill_router::Error {
    let is_plain = error.advice == Advice::None && !call.options.in_transaction && !is_balanced_read(command, call);
    let may_resend = is_plain || error.advice == Advice::RepeatWrite;
    waybill_router::Error { advice: if may_resend { Advice::BackOff } else { error.advice }, ..error }
}

/// Gives the error of a router that is stopping or cut off the code that makes its driver go elsewhere.
pub(crate) fn divert(command: &Command, call: &Call<'_>, error: &mut waybill_router::Error) {
    let is_own_trouble = match error.cause.code {
        Code::ShutdownInProgress => true,
        Code::HostUnreachable => call.worker().is_giving_up(),
        _ => false,
    };
    if !is_own_trouble {
        return;
    }
    if call.connection.is_load_balanced() {
        // Such a driver has no monitor, and must drop its connections here. It fails none who wait for one.
        error.cause.code = Code::ShutdownInProgress;
        if error.advice == Advice::None && is_balanced_read(command, call) {
            error.advice = Advice::HangUp;
        }
    } else if call.connection.driver.get().is_stock() {
        error.cause.code = Code::InterruptedDueToReplStateChange;
    }
}

/// Node's driver repeats one on the same connection, unless that is closed.
fn is_balanced_read(command: &Command, call: &Call<'_>) -> bool {
    call.connection.is_load_balanced() && command.kind != Kind::Write && !call.options.in_transaction
}

/// Holds a driver's `hello` for `wait`. If the router gives up meanwhile, it ends as soon as the nodes return, so that the driver does too.
pub(crate) async fn await_news(call: &Call<'_>, wait: Duration) {
    let worker = call.worker();
    let until = worker.now().instant + wait;
    if worker.stay_in_touch(wait).await.is_err() {
        while worker.is_giving_up() && worker.now().instant < until {
            worker.sleep(CHECK_HELD_EVERY).await;
        }
    }
}

fn is_new_work(command: &Command, mode: Mode) -> bool {
    !mode.continues_transaction()
        && !matches!(command.name, "getMore" | "killCursors")
        && !matches!(command.kind, Kind::Handshake | Kind::Login)
}
