//! The memory that one worker's unauthenticated clients take, beyond what a driver's monitor or login does.
//!
//! Invariant: all of it, from whatever addresses, fits a budget. The oldest connections that take any are closed to keep it so.
//!
//! It may be in TLS, the stream, a queue or a running command. So an unauthenticated client is charged for all that it sends without
//! waiting for an answer, and for replies that it leaves unread. It keeps its highest charge, since buffers stay grown.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use waybill_wire::ConnectionId;

/// Of all workers together.
const BUDGET_BYTES: usize = 32 << 20;
/// Room for a TLS handshake and the first `hello`.
const FREE_BYTES: usize = 4 << 10;
/// Other limits keep an unauthenticated client from having more kept, however much it sends.
const KEPT_BYTES_MAX: usize = 96 << 10;

pub(super) struct Burdens {
    /// That have been started.
    workers: usize,
    total: usize,
    total_of_all: Arc<AtomicUsize>,
    /// Oldest first.
    charges: BTreeMap<ConnectionId, usize>,
}

impl Burdens {
    pub(super) fn new(workers: usize, total_of_all: Arc<AtomicUsize>) -> Self {
        Self { workers, total: 0, total_of_all, charges: BTreeMap::new() }
    }

    pub(super) fn share_among(&mut self, workers: usize) {
        self.workers = workers;
    }

    pub(super) fn note(&mut self, id: ConnectionId, unanswered_bytes: usize, unsent_bytes: usize) {
        let bytes = unanswered_bytes.min(KEPT_BYTES_MAX) + unsent_bytes;
        if bytes > FREE_BYTES {
            let charge = self.charges.entry(id).or_default();
            let growth = (bytes - FREE_BYTES).saturating_sub(*charge);
            *charge += growth;
            self.total += growth;
            self.total_of_all.fetch_add(growth, Relaxed);
        }
    }

    pub(super) fn release(&mut self, id: ConnectionId) {
        if let Some(charge) = self.charges.remove(&id) {
            self.total -= charge;
            self.total_of_all.fetch_sub(charge, Relaxed);
        }
    }

    /// The next connection to close, unless it has logged in since. Clients gather on the first workers, so those may use the others' shares.
    pub(super) fn take_excess(&mut self) -> Option<ConnectionId> {
        let share = (BUDGET_BYTES / self.workers).max(KEPT_BYTES_MAX);
        let is_over = self.total > share && self.total_of_all.load(Relaxed) > BUDGET_BYTES;
        let id = *self.charges.first_key_value().filter(|_| is_over)?.0;
        self.release(id);
        Some(id)
    }
}
