//! Commands that have ended, for the driver to time and to log: it has the clock.

use waybill_document::Code;
use waybill_protocol::Instant;

use crate::commands::{Command, Kind};
use crate::connection::Connection;
use crate::frame::{Invalid, Message};
use crate::outline::Outline;

pub struct Finished {
    pub started: Instant,
    pub outcome: Outcome,
    /// The `connectionId` of its handshake.
    pub connection: u64,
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
    message: Option<Result<Message, Invalid>>,
}

impl<'a> Running<'a> {
    pub(crate) fn start(connection: &'a Connection, message: Result<Message, Invalid>) -> Self {
        connection.outcome.set(Outcome::Abandoned);
        Self { connection, started: connection.host.worker.now().instant, message: Some(message) }
    }

    pub(crate) fn message(&self) -> &Result<Message, Invalid> {
        self.message.as_ref().expect("only dropping takes it")
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let Connection { host, serial, outcome, .. } = self.connection;
        let (Some(finished), Some(Ok(message))) = (&mut *host.finished.borrow_mut(), self.message.take()) else {
            return;
        };
        let command = Outline::of(&message).command;
        // A driver's monitor asks to be kept waiting, and so does a change stream.
        if !self.connection.is_watching.take() && command.is_none_or(|command| command.kind != Kind::Handshake) {
            let (started, outcome) = (self.started, outcome.get());
            finished.push(Finished { started, outcome, connection: *serial, command, message });
        }
    }
}

impl Finished {
    pub fn outline(&self) -> Outline<'_> {
        Outline { command: self.command, message: &self.message }
    }
}
