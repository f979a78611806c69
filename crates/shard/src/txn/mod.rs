//! Open and prepared transactions, and their locks.
//!
//! Invariant: this group votes once on a transaction's ID, and after a yes its locks last until the outcome is in the
//! log. `Transactions::accept` asserts the one, and `Transactions::decide` the other. Only a commit that has logged
//! part of its writes gives some locks up sooner; see `prepared`.
//!
//! A transaction goes from `open`, where `statements` adds to it, through `votes` to `prepared`, and ends in `commit`.

mod awaited;
mod commit;
mod contention;
pub(crate) mod context;
mod crowding;
mod drain;
pub(crate) mod escrow;
pub(crate) mod hot;
pub(crate) mod inherit;
mod leases;
pub(crate) mod locks;
mod losses;
pub(crate) mod one_round;
pub(crate) mod open;
mod overlap;
pub(crate) mod patience;
mod pinned_keys;
mod prepared;
pub(crate) mod rank;
pub(crate) mod read_locks;
pub(crate) mod receipts;
pub(crate) mod record;
pub(crate) mod recovery_cost;
pub(crate) mod replaced;
mod reserve;
mod right_of_way;
pub(crate) mod stalls;
mod statements;
mod upkeep;
mod upserts;
pub(crate) mod votes;

use waybill_protocol::{Attempt, Instant, RightOfWay, Timestamp};
use waybill_storage::{Store, StoreError};

use crate::base::halt::Result;
use crate::base::wait::{LockKey, Ticket, Wait};
use crate::log::Log;
use crate::txn::contention::Contention;
use crate::txn::drain::Drain;
use crate::txn::escrow::Escrow;
use crate::txn::hot::Hotspots;
use crate::txn::leases::Leases;
use crate::txn::locks::Locks;
use crate::txn::losses::Losses;
use crate::txn::open::OpenTransactions;
use crate::txn::patience::Patience;
use crate::txn::prepared::PreparedTransactions;
use crate::txn::replaced::Closing;
use crate::txn::right_of_way::RightsOfWay;
use crate::txn::upserts::PendingUpserts;

#[derive(Default)]
pub(crate) struct Transactions {
    open: OpenTransactions,
    prepared: PreparedTransactions,
    locks: Locks,
    escrow: Escrow,
    leases: Leases,
    patience: Patience,
    rights_of_way: RightsOfWay,
    pending_upserts: PendingUpserts,
    closing: Closing,
    losses: Losses,
    drain: Drain,
    /// First statements that this drain has refused, counting repeats.
    turned_away: u32,
    /// Documents that transactions read, and then could not write.
    read_then_written: Contention,
    /// Documents that transactions shared, and then needed to themselves.
    shared_in_vain: Contention,
    /// Documents on which increments have met.
    often_shared: Contention,
    /// Documents that a writer has queued for.
    waited_for: Contention,
    hotspots: Hotspots,
}

/// The parked requests, as far as a transaction's fate bears on them.
pub(crate) trait Waiters {
    fn is_parked(&self, ticket: Ticket) -> bool;
    /// Has the request look again, at that time, at what it waits for.
    fn review(&mut self, ticket: Ticket, at: Instant);
    /// Its transaction has been aborted, so it is to run again at once.
    fn interrupt(&mut self, txns: &mut Transactions, ticket: Ticket, now: Instant);
}

impl Transactions {
    /// It has inherited nothing yet; see `inherit`.
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self { losses: Losses::load(store)?, ..Self::default() })
    }

    pub(crate) fn open(&self) -> &OpenTransactions {
        &self.open
    }

    pub(crate) fn prepared(&self) -> &PreparedTransactions {
        &self.prepared
    }

    pub(crate) fn locks(&self) -> &Locks {
        &self.locks
    }

    pub(crate) fn escrow(&self) -> &Escrow {
        &self.escrow
    }

    pub(crate) fn leases(&self) -> &Leases {
        &self.leases
    }

    pub(crate) fn patience(&self) -> &Patience {
        &self.patience
    }

    pub(crate) fn losses(&self) -> &Losses {
        &self.losses
    }

    pub(crate) fn turned_away(&self) -> u32 {
        self.turned_away
    }

    pub(crate) fn read_then_written(&self) -> &Contention {
        &self.read_then_written
    }

    pub(crate) fn hotspots(&self) -> &Hotspots {
        &self.hotspots
    }

    pub(crate) fn enqueue_waiter(&mut self, wait: &Wait, ticket: Ticket, rank: Timestamp, is_patient: bool) {
        self.locks.enqueue(wait, ticket, rank, is_patient)
    }

    /// For a waiter that will not be run. Those that it was holding back may be able to join the holders.
    pub(crate) fn dequeue_waiter(&mut self, key: &LockKey, ticket: Ticket, rank: Timestamp) {
        self.locks.dequeue(key, ticket, rank)
    }

    /// The next waiter to run. Call it until there is none.
    pub(crate) fn next_woken(&mut self) -> Option<Ticket> {
        self.locks.next_woken()
    }

    pub(crate) fn forget_outcome(&mut self, log: &mut Log, attempt: Attempt) {
        self.prepared.forget(log, attempt)
    }

    pub(crate) fn grant_right_of_way(&mut self, right: RightOfWay, now: Instant) {
        self.rights_of_way.grant(right, now)
    }
}
