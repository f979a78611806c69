//! What simulated applications do. Workloads know nothing of faults: they act, and record what they are told.

mod audit;
mod backups;
mod client;
mod expiry;
mod global;
mod manifests;
mod pipelines;
mod placement;
mod reads;
mod schema;
mod stocktake;
mod strays;
mod transactions;
mod writes;
mod yards;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub(crate) use client::Client;
pub(crate) use expiry::LEASES;
pub(crate) use global::GlobalIndexes;
pub(crate) use manifests::{CLERKS, CRATES};
pub(crate) use placement::PASSING;
pub(crate) use reads::parse_cursor;
pub(crate) use schema::{Sharding, place_sites};
pub(crate) use stocktake::{PALLETS, SITES, TWIN_ID};
pub(crate) use strays::{Stories, TICKETS};
pub(crate) use yards::{YARD, yard_refusals};

use crate::client::ClusterTime;
use crate::coverage::Coverage;
use crate::dice::{Dice, millis};
use crate::history::History;
use crate::model::{Collection, Key, WriteId};

/// A seed's choice of data and traffic.
#[derive(Clone, Debug)]
pub(crate) struct Workload {
    /// Those that the catalog knows from the start.
    pub groups: u32,
    /// One more group is running, to be added under load.
    pub has_spare_group: bool,
    pub rearranges: bool,
    pub accounts: i32,
    pub accounts_sharding: Sharding,
    pub items_sharding: Sharding,
    pub clients: i32,
    pub kinds: Vec<Kind>,
    /// How often an account is drawn from the first two, in place of all.
    pub heat: f64,
    /// Most operations debit the first account, and none asks for its new contents, so that many can share it at once.
    pub crowded: bool,
    /// The longest pause between one client's bursts of operations.
    pub pause_max: Duration,
    pub changes_indexes: bool,
    /// Status is asked of operations that are still running, which aborts them.
    pub meddles: bool,
    /// Clients sometimes walk away from an open transaction.
    pub falls_silent: bool,
    /// Present if indexes are global.
    pub global: Option<GlobalIndexes>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Kind {
    ReadThenTransfer,
    GuardedTransfer,
    MixedTransaction,
    ReadOnlyTransaction,
    KeyedUpdate,
    UnkeyedUpdate,
    UpdateBatch,
    ItemWrite,
    PointRead,
    UniqueKeyReads,
    Scan,
    FavouritePage,
    SnapshotSession,
    IndexAgainstScan,
    Join,
}

/// What all of a run's clients share.
#[derive(Debug, Default)]
pub(crate) struct Ledger {
    pub history: History,
    pub coverage: Coverage,
    /// Clients finish what they are doing, and begin nothing more.
    pub closing: bool,
    /// Writes newly acknowledged, whose durability the world has yet to check.
    pub acknowledged: Vec<WriteId>,
    /// Operations that a client walked away from, which may still be open or undecided.
    abandoned: Vec<usize>,
    auditing: bool,
    /// Roughly what each account holds, so that guards can be set where they only just hold.
    balances: BTreeMap<Key, i32>,
    /// When the first documents were all there. A transaction that did not know could rightly find none.
    set_up_at: Option<ClusterTime>,
    writes: u16,
    orders: Vec<yards::Order>,
}

pub(crate) type SharedLedger = Rc<RefCell<Ledger>>;

const ITEMS_PER_CLIENT: i32 = 2;
const TAGS: i32 = 6;
const CODES: i32 = 5;

impl Workload {
    pub(crate) fn draw(dice: &mut Dice, groups: u32) -> Self {
        use Kind::*;
        let mut kinds = dice.swarm(&[
            ReadThenTransfer,
            GuardedTransfer,
            GuardedTransfer,
            MixedTransaction,
            KeyedUpdate,
            UnkeyedUpdate,
            UpdateBatch,
            ItemWrite,
        ]);
        let crowded = dice.chance(0.15);
        if crowded {
            kinds.extend([GuardedTransfer; 20]);
        }
        kinds.extend(dice.swarm(&[
            ReadOnlyTransaction,
            PointRead,
            UniqueKeyReads,
            Scan,
            FavouritePage,
            FavouritePage,
            SnapshotSession,
        ]));
        use Sharding::*;
        let rearranges = dice.chance(0.3);
        let has_spare_group = rearranges && groups > 2 && dice.chance(0.5);
        Self {
            groups: groups - u32::from(has_spare_group),
            has_spare_group,
            rearranges,
            accounts: dice.pick(&[3, 6, 10, 16]),
            accounts_sharding: dice
                .pick(&[HashedSite, HashedSite, HashedId, HashedId, RangedSite, RangedSite, Unsharded]),
            items_sharding: dice.pick(&[HashedSite, RangedSite, RangedSite, Unsharded]),
            clients: if crowded { 8 } else { dice.within(3..=8) },
            crowded,
            kinds,
            heat: if crowded { 0.0 } else { dice.pick(&[0.0, 0.3, 0.7]) },
            pause_max: millis(dice.pick(&[200, 500, 1000])),
            changes_indexes: dice.chance(0.3),
            meddles: dice.chance(0.4),
            falls_silent: false,
            global: None,
        }
    }

    fn keys(&self, collection: Collection) -> impl Iterator<Item = Key> + use<> {
        let count = match collection {
            Collection::Accounts => self.accounts,
            Collection::Items => self.clients * ITEMS_PER_CLIENT,
        };
        (0..count).map(move |id| Key { collection, id })
    }
}
