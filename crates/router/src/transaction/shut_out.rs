//! Ending the transactions of clients that this router has turned away.
//!
//! A driver holds no connection between two statements. If it is refused one, it can neither go on nor abort, and its
//! locks would stay for the transaction's whole lifetime. The router cannot tell whose connection it refused. So a
//! transaction that was idle then, and stays idle for a while, is aborted, which its client may always be told.
//! So is one whose driver has long had all its connections taken by writes that wait for locks, and cannot be sent back.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use waybill_protocol::Instant;

use super::session::Stage;
use super::{Shared, Transactions};
use crate::runtime::lock;

/// With a second to notice and a second to act, this is well within the ten that an outage may cost.
const PATIENCE: Duration = Duration::from_secs(5);

/// Since the last review. `None` stands for every address.
#[derive(Default)]
pub(crate) struct TurnedAway(Mutex<BTreeSet<Option<IpAddr>>>);

/// The other end of a client's connection.
#[derive(Debug)]
pub struct Peer {
    pub address: SocketAddr,
    /// From its handshake.
    pub application: Option<String>,
}

/// The sender of a transaction's latest statement.
#[derive(Default)]
pub(crate) struct Client {
    pub(super) peer: Option<Arc<Peer>>,
    shut_out_at: Option<Instant>,
    /// Absent while a statement or the commit runs.
    pub(crate) sender: Option<Sender>,
}

/// Stands for a connection. Each idle transaction has a clone of the one on which it was last answered.
#[derive(Clone, Default)]
pub struct Sender(Arc<()>);

impl Sender {
    pub fn has_idle_transaction(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

impl Transactions {
    pub fn abort_idle_from(&self, senders: &[Sender]) {
        let senders: BTreeSet<_> = senders.iter().map(|sender| Arc::as_ptr(&sender.0)).collect();
        for mut shard in self.process().sessions.0.shards() {
            for session in shard.values_mut() {
                if let Stage::Open(open) = &session.stage
                    && open.client.sender.as_ref().is_some_and(|sender| senders.contains(&Arc::as_ptr(&sender.0)))
                {
                    self.abort_session(session, "writes that were waiting for locks had all its driver's connections");
                }
            }
        }
    }

    pub(crate) fn abort_shut_out(&self) {
        let (refused, now) = (std::mem::take(&mut *lock(&self.process().turned_away.0)), self.now().instant);
        for mut shard in self.process().sessions.0.shards() {
            for session in shard.values_mut() {
                let Stage::Open(transaction) = &mut session.stage else { continue };
                let client = &mut transaction.client;
                let address = client.peer.as_ref().map(|peer| peer.address.ip());
                if address.is_some() && (refused.contains(&None) || refused.contains(&address)) {
                    client.shut_out_at.get_or_insert(now);
                }
                if client.shut_out_at.is_some_and(|then| now >= then + PATIENCE) {
                    let reason = format!("it was idle for {PATIENCE:?} after its router had refused a connection");
                    self.abort_session(session, &reason);
                }
            }
        }
    }
}

impl Default for Peer {
    fn default() -> Self {
        Self { address: (Ipv4Addr::UNSPECIFIED, 0).into(), application: None }
    }
}

impl Client {
    pub(crate) fn at(peer: Arc<Peer>) -> Self {
        Self { peer: Some(peer), shut_out_at: None, sender: None }
    }
}

impl Shared {
    pub(crate) fn note_turned_away(&self, address: Option<IpAddr>) {
        lock(&self.turned_away.0).insert(address);
    }
}
