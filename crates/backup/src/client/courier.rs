//! A client on a thread of its own. A `Client` cannot leave its thread, so this is how short-lived threads share one connection.

use std::sync::mpsc::{self, Sender};
use std::thread;

use anyhow::{Context, Result, anyhow};
use bson::RawDocumentBuf;
use waybill_client::Deployment;

use super::{ADMIN, Client};

/// Its thread ends when it is dropped.
pub(crate) struct Courier(Sender<(RawDocumentBuf, Sender<Result<RawDocumentBuf>>)>);

impl Courier {
    /// `number` is as for `Client::new`.
    pub(crate) fn start(deployment: Deployment, number: usize) -> Self {
        let (sender, commands) = mpsc::channel::<(RawDocumentBuf, Sender<_>)>();
        thread::spawn(move || {
            let mut client = Client::new(&deployment, number);
            for (command, reply) in commands {
                _ = reply.send(client.as_mut().map_err(|it| anyhow!("{it:#}")).and_then(|it| it.run(ADMIN, &command)));
            }
        });
        Self(sender)
    }

    /// As `Client::run`, on `admin`.
    pub(crate) fn run(&self, command: RawDocumentBuf) -> Result<RawDocumentBuf> {
        let (sender, reply) = mpsc::channel();
        _ = self.0.send((command, sender));
        reply.recv().context("a client's thread panicked")?
    }
}
