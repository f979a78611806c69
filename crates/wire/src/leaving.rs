//! Seeing clients off before a router stops, so that none of them meets an error.
//!
//! MongoDB's way is to fail `hello`. A driver then forgets the router at once, and the transactions and cursors that
//! are pinned to it fail. But drivers also avoid a router that is over 15 ms slower than another, while pinned work
//! goes on. They time a `hello` every ten seconds, so a router that is leaving answers those slowly.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use waybill_router::Mode;

use crate::call::Call;
use crate::commands::{Command, Kind};
use crate::frontend::{Frontend, Service};

/// Drivers smooth their timings, with a new one counting for a fifth or a tenth.
const SLOW_HELLO: Duration = Duration::from_millis(500);
/// A connection's first is all that a new driver goes by, so it counts in full. It may hold up a pinned transaction.
const SLOW_FIRST_HELLO: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaving {
    /// Everything is served, and drivers are steered to other routers.
    Steering = 1,
    /// Only transactions and cursors that have begun are served. Other commands wait until their connections close,
    /// which drivers take as a reason to retry.
    Closing = 2,
}

#[derive(Default)]
pub(crate) struct LeavingFlag(AtomicU8);

impl Service {
    pub fn leave(&self, stage: Leaving) {
        self.0.leaving.0.store(stage as u8, Relaxed);
    }

    pub fn is_leaving(&self) -> bool {
        self.0.leaving.is_set()
    }
}

impl LeavingFlag {
    pub(crate) fn is_set(&self) -> bool {
        self.0.load(Relaxed) != 0
    }
}

impl Frontend {
    /// Whether a command other than `hello` is running, or has run since the last call.
    pub fn poll_activity(&self) -> bool {
        let is_running = self.connections.values().any(|(it, _)| it.owes_reply() && it.is_working.get());
        self.host.has_worked.take() || is_running
    }
}

/// Before each command, once the router is leaving.
pub(crate) async fn delay(command: &Command, call: &Call<'_>) {
    call.connection.is_working.set(false);
    if command.kind == Kind::Handshake {
        // A monitor's long wait is not timed.
        if call.arguments.peek("maxAwaitTimeMS").is_none() {
            let is_first = call.arguments.peek("client").is_some();
            call.worker().sleep(if is_first { SLOW_FIRST_HELLO } else { SLOW_HELLO }).await;
        }
    } else if call.connection.host.shared.leaving.0.load(Relaxed) == Leaving::Closing as u8 {
        let mode = call.options.context(call.connection.time_shown.get()).map(|context| context.mode);
        let has_begun = matches!(mode, Ok(Mode::Transaction { start: false, .. }))
            || matches!(command.name, "getMore" | "killCursors")
            || command.kind == Kind::Login;
        if !has_begun {
            std::future::pending::<()>().await;
        }
    }
}
