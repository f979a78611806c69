//! A group's last duties before it leaves the cluster.
//!
//! Invariant: a closed group never again owns a key, commits a write or prepares a transaction. So once it has no
//! prepare or outcome left, its vote on every ID is fixed: committed if its ledger says so, and otherwise refused. The
//! catalog's group takes a copy of that ledger and gives the same votes in its place, for ever.

use std::time::Duration;

use crate::data::Data;
use crate::env::Env;
use crate::log::Log;
use crate::migration::Migrations;
use crate::schedule::Scheduler;
use crate::txn::Transactions;

/// By then a new primary knows of every router's open cursors.
const ROUTERS_HEARD_WITHIN: Duration = Duration::from_millis(500);

impl Migrations {
    /// Whether it is closed, and has nothing that is still needed but its ledger.
    pub(crate) fn close(
        &self,
        env: &Env,
        log: &mut Log,
        data: &mut Data,
        txns: &Transactions,
        scheduler: &Scheduler,
        await_readers: bool,
    ) -> bool {
        if !data.closed() {
            let oldest_read = scheduler.routers().oldest_snapshot().filter(|_| await_readers);
            let is_needed = data.collections().all_live().any(|held| {
                let ownership = &held.definition.ownership;
                let moves = oldest_read.map_or(&[][..], |time| ownership.moves_after(time));
                ownership.includes(env.group())
                    // Full disks are never swept, and these are about to be thrown away.
                    || if env.disk_full() { !held.orphan_ranges.inbound.is_empty() } else { !held.orphan_ranges.is_tidy() }
                    || moves.iter().any(|it| it.from == env.group())
            });
            if is_needed
                || !data.kept_ranges().list().is_empty()
                || env.now().instant - self.primary_since < ROUTERS_HEARD_WITHIN
            {
                return false;
            }
            data.close(log);
        }
        txns.prepared().iter().next().is_none()
    }
}
