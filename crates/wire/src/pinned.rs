//! Load-balanced mode. Behind one address, a driver can reach the router that has its cursor or its transaction only by
//! the connection that began it. If that closes, the driver gives them up without a word, so the router must end them.

use waybill_protocol::TransactionId;
use waybill_router::{CursorId, Worker};

/// What ends with a connection whose handshake said `loadBalanced`.
#[derive(Default)]
pub(crate) struct Pinned {
    cursors: Vec<CursorId>,
    /// The latest. A driver lends the connection to no other until this has ended.
    transaction: Option<TransactionId>,
}

impl Pinned {
    pub(crate) fn add_cursor(&mut self, cursor: CursorId, worker: &Worker) {
        // Those that have ended are looked for only in place of growing, which spreads the cost.
        if self.cursors.len() == self.cursors.capacity() {
            self.cursors.retain(|&cursor| worker.has_cursor(cursor));
            self.cursors.reserve(self.cursors.len());
        }
        self.cursors.push(cursor);
    }

    pub(crate) fn set_transaction(&mut self, transaction: TransactionId) {
        self.transaction = Some(transaction);
    }

    /// A transaction that has been told to commit goes on.
    pub(crate) fn end(self, worker: &Worker) {
        for cursor in self.cursors {
            worker.kill_cursor(cursor);
        }
        if let Some(id) = self.transaction {
            worker.abort_open(id, "its connection through a load balancer was closed");
        }
    }
}
