//! A router's memory for queries, and each client's share of it.
//!
//! There are two pools. Results in `transit` to a client are soon gone, so a command that lacks room there waits. What
//! a query *keeps*, in a sort or an idle cursor, may stay for long, so it goes to the disk or is refused: see
//! `Resources`. One client can fill neither pool.

mod transit;

use std::net::IpAddr;
use std::sync::Mutex;

use rustc_hash::FxHashMap;
use waybill_document::Resources;

pub use transit::ReplyMemory;
pub(crate) use transit::{Borrower, Loan, Transit};

use crate::Owner;
use crate::runtime::lock;

/// Whose share a command uses: its user's or, without authentication, its machine's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tenant(Identity);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Identity {
    User(u64),
    Address(IpAddr),
}

/// The tenants that keep any memory.
#[derive(Default)]
pub(crate) struct Shares(Mutex<FxHashMap<Tenant, Resources>>);

impl From<Owner> for Tenant {
    fn from(owner: Owner) -> Self {
        Self(Identity::User(owner.number()))
    }
}

impl From<IpAddr> for Tenant {
    fn from(address: IpAddr) -> Self {
        Self(Identity::Address(address))
    }
}

impl Shares {
    pub(crate) fn of(&self, tenant: Tenant, all: &Resources) -> Resources {
        lock(&self.0).entry(tenant).or_insert_with(|| all.new_share()).clone()
    }

    pub(crate) fn forget_unused(&self) {
        lock(&self.0).retain(|_, share| share.is_share_in_use());
    }
}
