//! Commands that have ended, for the driver to time and to log: it has the clock.

use std::net::IpAddr;
use std::sync::Arc;

use waybill_document::Code;
use waybill_protocol::Instant;
use waybill_router::{Account, Cost, CursorId};

use crate::activity::Activity;
use crate::commands::{Command, Kind};
use crate::connection::Connection;
use crate::frame::{Invalid, Message};
use crate::outline::Outline;
use crate::queries::{self, Shape, ShapeKey};

pub struct Finished {
    pub started: Instant,
    pub outcome: Outcome,
    /// The `connectionId` of its handshake.
    pub connection: u64,
    pub client: IpAddr,
    pub cost: Cost,
    pub(crate) shape_key: Option<ShapeKey>,
    /// The one that it opened or continued.
    pub(crate) cursor: Option<CursorId>,
    /// For a `getMore`, that of the query which opened its cursor.
    pub(crate) cursor_shape: Option<Arc<Shape>>,
    account: Option<Arc<Account>>,
    activity: Arc<Activity>,
    command: Option<&'static Command>,
    message: Message,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// `ok: 1`, although some of a batch's statements may have failed.
    Succeeded,
    /// `ok: 1`, and a statement failed with `InternalError`.
    MetBug,
    Failed(Code),
    /// Its client stopped waiting.
    Abandoned,
}

/// Reports its command when it is dropped, which also happens if the client hangs up.
pub(crate) struct Running<'a> {
    connection: &'a Connection,
    started: Instant,
    command: Option<&'static Command>,
    message: Option<Result<Message, Invalid>>,
}

impl<'a> Running<'a> {
    pub(crate) fn start(connection: &'a Connection, message: Result<Message, Invalid>) -> Self {
        connection.outcome.set(Outcome::Abandoned);
        // Now, while the message is in the processor's cache.
        let command = message.as_ref().ok().and_then(|message| Outline::of(message).command);
        Self { connection, command, started: connection.host.worker.now().instant, message: Some(message) }
    }

    pub(crate) fn message(&self) -> &Result<Message, Invalid> {
        self.message.as_ref().expect("only dropping takes it")
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let Connection { host, serial, outcome, address, cost, cursor, login, tracker, .. } = self.connection;
        let (cost, cursor) = (cost.take(), cursor.take());
        let (Some(finished), Some(Ok(message))) = (&mut *host.finished.borrow_mut(), self.message.take()) else {
            return;
        };
        let (command, shape_key) = (self.command, self.connection.shape_key.take());
        // A driver's monitor asks to be kept waiting, and so does a change stream.
        if !self.connection.is_watching.take() && command.is_none_or(|command| command.kind != Kind::Handshake) {
            finished.push(Finished {
                started: self.started,
                outcome: outcome.get(),
                connection: *serial,
                client: *address,
                cost,
                cursor,
                shape_key,
                cursor_shape: None,
                account: login.borrow().account.clone(),
                activity: tracker.activity.clone(),
                command,
                message,
            });
        }
    }
}

impl Finished {
    pub fn outline(&self) -> Outline<'_> {
        Outline { command: self.command, message: &self.message, found: None }
    }

    pub fn shape(&self) -> String {
        self.cursor_shape.as_ref().map_or_else(|| self.outline().shape(), |shape| shape.text.clone())
    }

    /// The costliest way in which any group searched, such as `COLLSCAN`.
    pub fn plan_summary(&self) -> Option<String> {
        queries::plan_summary(&self.cost)
    }

    pub fn user(&self) -> Option<String> {
        self.account.as_ref().map(|account| account.name.to_string())
    }

    pub fn application(&self) -> Option<String> {
        self.activity.application()
    }
}
