//! What the database must hold, going by the answers that it gave.
//!
//! For each document that has been written we keep how many writes began, how many were acknowledged, and the sum of
//! their tokens. A read must fall between what was known before it began and what had begun when it ended. At rest, the
//! document must hold the acknowledged writes and some subset of the unanswered ones, each once. Memory grows with the
//! documents written, not with the writes.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::check::Observed;
use crate::failure::{Violation, require};
use crate::job::pallet_move::Move;
use crate::job::schema::{Collection, DocumentId, Schema};
use waybill_client::ClusterTime;

pub(crate) struct Ledger {
    /// Many small maps, so that threads rarely meet and growing one never causes a pause that looks like latency.
    tallies: Vec<Mutex<FxHashMap<DocumentId, Tally>>>,
    loaded: [Range<u64>; 5],
    allocated: [AtomicU64; 5],
    moves_allocated: AtomicU64,
    /// Each pallet's warehouse, with `CLAIMED` set while a move has it, and always if it is another generator's.
    pallets: Vec<AtomicU32>,
    /// The tokens of small updates that were never answered.
    unknown_writes: Mutex<FxHashMap<DocumentId, Vec<u32>>>,
    unknown_moves: Mutex<Vec<Move>>,
}

/// The least revision that a session may see once it has advanced to `time`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Floor {
    pub(crate) revision: u32,
    pub(crate) time: ClusterTime,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    floor: Floor,
    /// Writes that have taken effect or still might.
    begun: u32,
    acknowledged: u32,
    proof: i64,
    /// Of an invoice's acknowledged moves.
    lines_digest: u32,
    is_inserted: bool,
}

const SHARDS: usize = 4096;
const CLAIMED: u32 = 1 << 31;
/// Past this many unanswered writes to one document, trying every subset takes too long, and only counts are checked.
const SUBSET_SEARCH_MAX: usize = 20;

impl Ledger {
    pub(crate) fn new(schema: &Schema) -> Self {
        let (loaded, network) = (Collection::ALL.map(|collection| schema.loaded(collection)), &schema.network);
        let claim = |pallet| if schema.is_used(Collection::Pallets.document(pallet)) { 0 } else { CLAIMED };
        Self {
            tallies: (0..SHARDS).map(|_| Mutex::default()).collect(),
            allocated: loaded.each_ref().map(|numbers| numbers.end.into()),
            loaded,
            moves_allocated: schema.part.first_number().into(),
            pallets: (0..network.pallets)
                .map(|pallet| (network.first_warehouse(pallet) | claim(pallet)).into())
                .collect(),
            unknown_writes: Mutex::default(),
            unknown_moves: Mutex::default(),
        }
    }

    fn shard(&self, id: DocumentId) -> MutexGuard<'_, FxHashMap<DocumentId, Tally>> {
        self.tallies[(id.number as usize).wrapping_mul(5).wrapping_add(id.collection as usize) % SHARDS].lock()
    }

    fn tally(&self, id: DocumentId) -> Tally {
        self.shard(id).get(&id).copied().unwrap_or_default()
    }

    fn change<T>(&self, id: DocumentId, change: impl FnOnce(&mut Tally) -> T) -> T {
        change(self.shard(id).entry(id).or_default())
    }

    /// No document of ours has a number outside these.
    pub(crate) fn allocated(&self, collection: Collection) -> Range<u64> {
        self.loaded[collection as usize].start..self.allocated[collection as usize].load(Ordering::SeqCst)
    }

    pub(crate) fn allocate(&self, collection: Collection) -> DocumentId {
        collection.document(self.allocated[collection as usize].fetch_add(1, Ordering::SeqCst))
    }

    pub(crate) fn acknowledge_insert(&self, id: DocumentId, time: ClusterTime) {
        self.change(id, |tally| (tally.is_inserted, tally.floor.time) = (true, time));
    }

    pub(crate) fn must_exist(&self, id: DocumentId) -> bool {
        self.loaded[id.collection as usize].contains(&id.number) || self.tally(id).is_inserted
    }

    pub(crate) fn floor(&self, id: DocumentId) -> Floor {
        self.tally(id).floor
    }

    pub(crate) fn writes_begun(&self, id: DocumentId) -> u32 {
        self.tally(id).begun
    }

    pub(crate) fn begin_write(&self, id: DocumentId) -> Floor {
        self.change(id, |tally| {
            tally.begun += 1;
            tally.floor
        })
    }

    /// `before` is what [`Self::begin_write`] returned: the write came after all of that.
    pub(crate) fn acknowledge(&self, id: DocumentId, token: u32, before: Floor, time: ClusterTime) {
        self.change(id, |tally| {
            tally.acknowledged += 1;
            tally.proof += i64::from(token);
            tally.floor.raise(tally.acknowledged.max(before.revision + 1), time);
        });
    }

    pub(crate) fn leave_unknown(&self, id: DocumentId, token: u32) {
        self.unknown_writes.lock().entry(id).or_default().push(token);
    }

    /// Checks a document that a read returned, given its floor from before the read began.
    pub(crate) fn check(&self, found: &Observed, floor: Floor) -> Result<(), Violation> {
        let Observed { id, revision, proof, .. } = *found;
        require!(self.allocated(id.collection).contains(&id.number), UnexpectedDocument, "{id} was never inserted");
        let (tally, least) = (self.tally(id), floor.revision);
        require!(revision >= least.into(), LostWrite, "{id} shows {revision} writes, after {least} were certain");
        require!(revision <= tally.begun.into(), ExtraWrite, "{id} shows {revision} writes, of {} made", tally.begun);
        let is_at_rest = tally.begun == tally.acknowledged && revision == i64::from(tally.begun);
        require!(!is_at_rest || proof == tally.proof, WrongWrites, "{id} has proof {proof}, not {}", tally.proof);
        Ok(())
    }

    /// As [`Self::check`], and no read after `time` may go back from what this one saw.
    pub(crate) fn observe(&self, found: &Observed, floor: Floor, time: ClusterTime) -> Result<(), Violation> {
        self.check(found, floor)?;
        if found.revision > floor.revision.into() {
            self.change(found.id, |tally| tally.floor.raise(found.revision as u32, time));
        }
        Ok(())
    }

    /// Checks a document once the run is over and every move is settled.
    pub(crate) fn check_at_rest(&self, found: &Observed) -> Result<(), Violation> {
        let (id, tally) = (found.id, self.tally(found.id));
        self.check(found, tally.floor)?;
        let (count, sum) = (found.revision - i64::from(tally.acknowledged), found.proof.wrapping_sub(tally.proof));
        let unknown = self.unknown_writes.lock();
        let tokens = unknown.get(&id).map_or(&[][..], Vec::as_slice);
        let is_explained = tokens.len() > SUBSET_SEARCH_MAX || has_subset(tokens, count, sum);
        require!(is_explained, WrongWrites, "{id} holds {count} unanswered writes that are not the ones made");
        Ok(())
    }

    /// How many documents [`Self::check_at_rest`] can check only by their count of writes.
    pub(crate) fn loosely_checked(&self) -> u64 {
        self.unknown_writes.lock().values().filter(|tokens| tokens.len() > SUBSET_SEARCH_MAX).count() as u64
    }

    pub(crate) fn lines_digest(&self, invoice: DocumentId) -> u32 {
        self.tally(invoice).lines_digest
    }

    pub(crate) fn allocate_move(&self) -> u64 {
        self.moves_allocated.fetch_add(1, Ordering::Relaxed)
    }

    /// The first of the candidates that is free, and its warehouse. It is free again when its move commits or aborts.
    pub(crate) fn claim_pallet(&self, mut candidates: impl Iterator<Item = u64>) -> Option<(u64, u32)> {
        candidates.find_map(|pallet| {
            let warehouse = self.pallets[pallet as usize].fetch_or(CLAIMED, Ordering::Acquire);
            (warehouse & CLAIMED == 0).then_some((pallet, warehouse))
        })
    }

    pub(crate) fn warehouse_of(&self, pallet: u64) -> u32 {
        self.pallets[pallet as usize].load(Ordering::Acquire) & !CLAIMED
    }

    /// The floor of each of the move's documents, in their order.
    pub(crate) fn begin_move(&self, plan: &Move) -> [Floor; 5] {
        let mut floors = [Floor::default(); 5];
        floors.iter_mut().zip(plan.documents()).for_each(|(floor, id)| *floor = self.begin_write(id));
        floors
    }

    pub(crate) fn commit_move(&self, plan: &Move, floors: &[Floor; 5], time: ClusterTime) {
        plan.documents().zip(floors).for_each(|(id, floor)| self.acknowledge(id, plan.token(), *floor, time));
        self.change(plan.invoice, |tally| tally.lines_digest = tally.lines_digest.wrapping_add(plan.line.digest()));
        self.pallets[plan.line.pallet as usize].store(plan.line.to, Ordering::Release);
    }

    pub(crate) fn abort_move(&self, plan: &Move) {
        plan.documents().for_each(|id| self.change(id, |tally| tally.begun -= 1));
        self.pallets[plan.line.pallet as usize].store(plan.line.from, Ordering::Release);
    }

    /// The pallet stays claimed, since nobody knows where it is, until the audit settles the move.
    pub(crate) fn leave_move_unknown(&self, plan: Move) {
        self.unknown_moves.lock().push(plan);
    }

    pub(crate) fn take_unknown_moves(&self) -> Vec<Move> {
        std::mem::take(&mut self.unknown_moves.lock())
    }
}

impl Floor {
    fn raise(&mut self, revision: u32, time: ClusterTime) {
        (self.revision, self.time) = (self.revision.max(revision), self.time.max(time));
    }
}

/// Whether exactly `count` of `tokens` add up to `sum`.
fn has_subset(tokens: &[u32], count: i64, sum: i64) -> bool {
    match tokens {
        _ if count <= 0 || sum < 0 => count == 0 && sum == 0,
        [] => false,
        [first, rest @ ..] => has_subset(rest, count - 1, sum - i64::from(*first)) || has_subset(rest, count, sum),
    }
}
