//! A router's memory for queries, and each client's share of it.
//!
//! There are two pools. Results in `transit` to a client are soon gone, so a command that lacks room there waits. What
//! a query *keeps*, in a sort or an idle cursor, may stay for long, so it goes to the disk or is refused: see
//! `Resources`. One client can fill neither pool.

use std::sync::Mutex;

use rustc_hash::FxHashMap;
use waybill_document::Resources;

use super::{Operation, Operations, Scope};
use crate::error::Result;
use crate::runtime::{Tenant, lock};

/// The tenants that keep any memory.
#[derive(Default)]
pub(crate) struct Shares(Mutex<FxHashMap<Tenant, Resources>>);

impl Operation {
    /// Comes before `succeed`. A transaction that there is no room to keep open is aborted.
    pub fn keep_transaction(&mut self) -> Result<()> {
        let Scope::Transaction(transaction) = &mut self.scope else { return Ok(()) };
        let counted = transaction.count_memory(|| self.worker.share_of(self.tenant));
        counted.map_err(|cause| self.fail(cause))
    }
}

impl Operations {
    pub(super) fn share_of(&self, tenant: Option<Tenant>) -> Resources {
        let all = &self.config().resources;
        tenant.map_or_else(|| all.clone(), |tenant| self.process().shares.of(tenant, all))
    }
}

impl Shares {
    pub(crate) fn of(&self, tenant: Tenant, all: &Resources) -> Resources {
        lock(&self.0).entry(tenant).or_insert_with(|| all.new_share()).clone()
    }

    pub(super) fn forget_unused(&self) {
        lock(&self.0).retain(|_, share| share.is_share_in_use());
    }
}
