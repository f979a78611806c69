//! Larkspur's data and operations.

pub(crate) mod load;
pub(crate) mod network;
pub(crate) mod pages;
pub(crate) mod pallet_move;
pub(crate) mod placement;
pub(crate) mod read;
pub(crate) mod schema;
pub(crate) mod write;

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use self::pages::Pages;
use self::placement::Placement;
use self::read::Read;
use self::schema::{Collection, DocumentId, Schema};
use crate::Workload;
use crate::ledger::Ledger;
use waybill_client::{ClusterTime, Pool, Session};

/// What every thread shares during a run.
pub(crate) struct Job {
    pub(crate) workload: Workload,
    pub(crate) reads_by_key: bool,
    /// As [`Schema::moves_weight`], which is slow.
    pub(crate) moves_weight: f64,
    pub(crate) database: Arc<str>,
    pub(crate) timeout: Duration,
    pub(crate) schema: Schema,
    pub(crate) placement: Placement,
    pub(crate) ledger: Ledger,
    pub(crate) pages: Pages,
    /// When loading ended. Every session starts from here.
    pub(crate) loaded_at: ClusterTime,
}

/// One of the application's users: a session, and its random choices.
pub(crate) struct Clerk {
    pub(crate) session: Session,
    pub(crate) random: SmallRng,
    last_written: Option<DocumentId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Operation {
    Update,
    Insert,
    Move,
    Read(Read),
}

impl Operation {
    /// As the report calls it.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Update => "update",
            Self::Insert => "insert",
            Self::Move => "move",
            Self::Read(Read::Key) => "read_by_key",
            Self::Read(Read::StockSnapshot) => "stock_snapshot",
            Self::Read(Read::LatestScans) => "latest_scans",
            Self::Read(Read::Tracking) => "tracking",
            Self::Read(Read::CustomerPage) => "customer_page",
            Self::Read(Read::DepotPage) => "depot_page",
            Self::Read(Read::List) => "list",
            Self::Read(Read::ListsInTransaction) => "lists_in_transaction",
        }
    }

    pub(crate) fn is_read(self) -> bool {
        matches!(self, Self::Read(_))
    }
}

/// Of the whole job's writes.
pub(crate) const MOVES_PERCENT: f64 = 15.0;
/// A document this many places from the newest is half as busy as the newest.
const RECENCY_SCALE: f64 = 1000.0;

impl Job {
    pub(crate) fn session(&self, pool: &Rc<Pool>) -> Session {
        let mut session = Session::new(pool.clone(), self.database.clone());
        session.advance_to(self.loaded_at);
        session
    }

    pub(crate) fn clerk(&self, pool: &Rc<Pool>, seed: u64) -> Clerk {
        Clerk { session: self.session(pool), random: SmallRng::seed_from_u64(seed), last_written: None }
    }

    /// For each write of an even share of the whole job.
    pub(crate) fn operations_per_write(&self) -> f64 {
        if self.workload == Workload::Peak { (185.0 + self.moves_weight) / 100.0 } else { 1.0 }
    }

    pub(crate) fn draw_operation(&self, random: &mut SmallRng) -> Operation {
        if self.workload != Workload::Peak {
            return Operation::Move;
        }
        match random.random_range(0.0..185.0 + self.moves_weight) {
            ..65.0 => Operation::Update,
            ..85.0 => Operation::Insert,
            ..185.0 => Operation::Read(Read::draw(self, random)),
            _ => Operation::Move,
        }
    }

    /// A document whose insert has been acknowledged, with a chance that falls as one over its age.
    fn draw_recent(&self, collection: Collection, random: &mut SmallRng) -> DocumentId {
        let Range { start, end } = self.ledger.allocated(collection);
        // The other generators' documents lie between ours in age.
        let scale = RECENCY_SCALE / f64::from(self.schema.part.count);
        loop {
            let document = collection.document(end - 1 - zipf(random.random(), end - start, scale));
            if self.ledger.must_exist(document) {
                return document;
            }
        }
    }

    fn draw_pallet(&self, random: &mut SmallRng) -> u64 {
        loop {
            let pallet = random.random_range(0..self.schema.network.pallets);
            if self.schema.is_used(Collection::Pallets.document(pallet)) {
                return pallet;
            }
        }
    }

    /// An item as often as its pallets move.
    fn draw_item(&self, random: &mut SmallRng) -> u32 {
        self.schema.network.item_on(self.draw_pallet(random))
    }

    fn draw_stock(&self, random: &mut SmallRng) -> DocumentId {
        let network = &self.schema.network;
        let item = self.draw_item(random);
        network::stock(item, network.site(item, random.random_range(0..network.sites_per_item)))
    }
}

/// Maps `uniform` in [0, 1) to a rank below `count`, with weight 1 / (rank + `scale`).
fn zipf(uniform: f64, count: u64, scale: f64) -> u64 {
    let rank = scale * (1.0 + count as f64 / scale).powf(uniform) - scale;
    (rank as u64).min(count - 1)
}

/// SplitMix64's finaliser: consecutive numbers in, unrelated ones out.
pub(crate) fn scramble(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub(crate) fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
