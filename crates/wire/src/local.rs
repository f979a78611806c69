//! Commands from inside the router's own process, such as the console's. They pass every check that a driver's do.

use std::net::IpAddr;
use std::sync::Arc;

use bson::RawDocumentBuf;
use waybill_router::Account;

use crate::connection::Connection;
use crate::dispatch;
use crate::frame::Message;
use crate::frontend::{ConnectionId, Frontend};
use crate::pools::Member;
use crate::writer::Writer;

impl Frontend {
    /// The caller's password has been checked already. `command` must name its `$db`. `reply` is given the BSON that a driver would be.
    pub fn run_local(
        &self,
        caller: Option<Arc<Account>>,
        address: IpAddr,
        command: RawDocumentBuf,
        reply: impl FnOnce(Vec<u8>) + 'static,
    ) {
        let connection = Connection::new(
            self.host.clone(),
            ConnectionId(0),
            0,
            address,
            Member::new(0, address, self.host.worker.now().instant),
        );
        connection.login.borrow_mut().account = caller;
        self.host.worker.spawn(async move {
            let message = Ok(Message { body: command.into_bytes().into(), sequences: Default::default() });
            let mut answer = Writer::open(Vec::new());
            dispatch::answer(&connection, &message, &Default::default(), false, &mut answer).await;
            reply(answer.close());
        });
    }
}
