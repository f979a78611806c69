//! Changes to the catalog.
//!
//! Invariant: a router may die at any step. A change that involves groups is first written to the collection's entry as
//! an intent, every later step is safe to repeat, and whoever meets the intent finishes it. Once its intent is stored, a
//! command's answer comes from what the catalog says of that intent, and not from what now has the collection's name.

mod closed_groups;
mod collections;
mod copies;
mod databases;
mod describe;
mod eviction;
mod forget;
mod global;
mod groups;
mod in_transaction;
mod indexes;
mod key_zones;
mod leaving;
mod lost_ranges;
mod merge;
mod migration;
mod names;
mod output;
mod permits;
mod provisional;
mod quota;
mod ranges;
mod refinement;
mod rename;
mod renewal;
mod repair;
mod spanning;
mod tickets;
mod unique;
mod version;
mod views;
mod vouching;
mod zone_intents;

use std::sync::Mutex;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, SystemCollection};
use waybill_document::Code;
use waybill_protocol::{CollectionId, GroupId, IndexId, Term};

pub use self::describe::{CollectionInfo, Contents, Names, RangeInfo};
pub(crate) use self::describe::{doomed_by, in_use, within};
use self::forget::Forgetting;
pub(crate) use self::global::IndexManager;
pub use self::groups::GroupInfo;
pub use self::indexes::IndexesCreated;
pub use self::lost_ranges::Loss;
use self::migration::Spacing;
pub use self::migration::{ActiveWindow, BalancerChange, BalancerSettings};
pub(crate) use self::migration::{HOLDINGS_PER_PAGE, MOVES_PER_GROUP, Survey, is_carried};
use self::quota::Quotas;
use self::views::Renewals;
pub use self::views::ViewChange;
use self::vouching::Reconciliations;
use crate::error::{Cause, Result};
use crate::handle::{command, handle, own_state};
use crate::operation::{Operations, perform};
use crate::runtime::Chores;
use crate::stats::{Counter, Stats};

handle! {
    /// Changes to the catalog, and the moving of ranges.
    Ddl after Operations
}
own_state!(Ddl in ddl);

command! {
    /// An `Operation` that reads or changes the catalog, or moves a range.
    DdlCommand through Ddl
}

#[derive(Default)]
pub(crate) struct Shared {
    forgetting: Forgetting,
    renewals: Renewals,
    quotas: Quotas,
    reconciliations: Reconciliations,
    /// A term of the catalog's in whose era the groups have been given copies of all its entries.
    copies_renewed_in: Mutex<Term>,
    broken_unique_indexes: Counter,
}

impl Shared {
    pub(crate) fn report(&self, stats: &mut Stats) {
        stats.broken_unique_indexes = self.broken_unique_indexes.get();
    }
}

#[derive(Default)]
pub(crate) struct Local {
    spacing: Spacing,
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    ForgetDropped,
    RenewViewHolders,
    RenewCopies,
    AdoptRemoval,
    Reconcile(GroupId),
    BuildIndexes(CollectionId),
    CompareKeys(GroupId, CollectionId, IndexId),
    SettleProvisional(CollectionId),
    Shard(CollectionId),
    ReviewGlobalIndexes(CollectionId),
    FillGlobalIndex(CollectionId, IndexId),
}

impl DdlCommand<'_> {
    /// The change carries on if the client leaves, so that others seldom have to finish it.
    pub(crate) async fn change<T: 'static>(
        &mut self,
        name: &str,
        change: impl AsyncFnOnce(&Ddl, &str) -> Result<T, Cause> + 'static,
    ) -> Result<T> {
        self.operation.read_only = false;
        let (worker, name) = (self.worker(), name.to_owned());
        perform!(self.operation, self.operation.worker.uninterrupted(async move { change(&worker, &name).await }))
    }
}

/// For whatever stops a command after its intent is stored. That is no refusal, since any router may finish the change.
pub fn unfinished(cause: Cause) -> Cause {
    Cause::new(Code::HostUnreachable, format!("the change was begun, and may yet take effect: {}", cause.message))
}

impl Ddl {
    /// Whether `next` was stored: it is not if someone else changed the entry after the revision that it follows.
    pub(crate) async fn store_entry(&self, next: &CollectionEntry) -> Result<bool, Cause> {
        assert!(next.revision > 0, "the entry of {} would be stored without following a revision", next.namespace);
        next.check_size()?;
        if self.follows_forgotten(next).await? {
            return Ok(false);
        }
        if next.cuts_into_turn() || next.disturbs_moves() {
            // An operator waits for this change, and whoever wanted the moves will go on, or try again.
            if let Some(route) = self.load_route(&next.namespace).await? {
                if next.disturbs_moves() {
                    self.call_off_moves(route.entry(), &|_| true).await?;
                } else {
                    Box::pin(self.cut_turn_short(route.entry())).await?;
                }
            }
            return Ok(false);
        }
        self.replace_entry(next.revision - 1, next).await
    }

    async fn replace_entry(&self, revision: u64, next: &CollectionEntry) -> Result<bool, Cause> {
        let filter = rawdoc! { "_id": next.namespace.as_str(), "revision": revision as i64 };
        let stored = self.replace_in_catalog(SystemCollection::Collections, filter, next.to_document()).await?;
        if stored {
            self.cache_entry(next.clone()).await?;
        }
        Ok(stored)
    }
}
