//! Reads from disk, kept off the primary's thread.
//!
//! Reads and statements run against what the store has in memory. One that misses is parked, as if it had met a lock,
//! while other threads repeat the reads that missed and discard the rows. Then it runs again from the start.
//!
//! Invariant: no answer rests on a prefetch. It changes only what is in memory, so it may fail, be overtaken by a
//! write, or have its rows evicted again. A request that keeps missing is in the end allowed to wait for the disk,
//! and so at once is one that misses what has already been fetched for it.
//!
//! Votes and decisions change state between their reads, so they always wait. They read only the documents and the
//! session that their transaction has just used, or that `successor` has fetched.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};

use waybill_protocol::{CommitRequest, GlobalRequest, Instant, Request, Term};
use waybill_storage::{Miss, Rows, Scan, Store, StoreError, Table};

use crate::base::halt::Halt;
use crate::base::wait::{Ticket, Wait};
use crate::data::scan::READ_AHEAD;

/// How often a read, or each statement of a batch, may be parked for a miss.
const PARKS_MAX: usize = 16;
const CROWD: usize = 64;
/// A step's first prefetch covers all of it, unless that is the index which names its documents.
const STEP_MISSES_MAX: usize = 3;
/// Steps that missed are remembered until they are tried again, which those of abandoned work never are.
const STEPS_MAX: usize = 64;

/// Reads to repeat away from the primary's thread, in any order. When all have ended, well or not, hand back `id`.
#[derive(Debug)]
pub struct Prefetch {
    pub id: PrefetchId,
    pub misses: Vec<Miss>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrefetchId {
    term: Term,
    serial: u64,
}

/// The prefetches that have not ended, including those of requests that have been cancelled.
pub(crate) struct Prefetches {
    term: Term,
    begun: u64,
    unsent: VecDeque<Prefetch>,
    /// When each began, and the request that is parked for it.
    running: BTreeMap<u64, (Instant, Option<Ticket>)>,
    /// Oldest first.
    steps: VecDeque<MissedStep>,
}

struct MissedStep {
    position: Vec<u8>,
    times: usize,
    prefetch: u64,
}

impl Prefetches {
    pub(crate) fn new(term: Term) -> Self {
        Self { term, begun: 0, unsent: VecDeque::new(), running: BTreeMap::new(), steps: VecDeque::new() }
    }

    pub(crate) fn begin(&mut self, misses: Vec<Miss>, parked: Option<Ticket>, now: Instant) {
        self.begun += 1;
        self.running.insert(self.begun, (now, parked));
        self.unsent.push_back(Prefetch { id: PrefetchId { term: self.term, serial: self.begun }, misses });
    }

    pub(crate) fn poll(&mut self) -> Option<Prefetch> {
        self.unsent.pop_front()
    }

    /// Returns the request that was parked for it.
    pub(crate) fn end(&mut self, id: PrefetchId) -> Option<Ticket> {
        (id.term == self.term).then(|| self.running.remove(&id.serial))??.1
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    /// Since when a crowd of them has been waiting. A few that are old may only be long scans.
    pub(crate) fn backlog_began(&self) -> Option<Instant> {
        self.running.values().nth(CROWD).map(|&(began, _)| began)
    }

    /// Reads about `rows` rows for a step of long work that goes by a timer. `None` means that they are on their way
    /// from disk, and that the step should be tried again at the same `position`.
    pub(crate) fn read_step<T>(
        &mut self,
        store: &dyn Store,
        position: &[u8],
        rows: usize,
        now: Instant,
        read: impl FnOnce(&dyn Store) -> Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let found = self.steps.iter().position(|step| step.position == position);
        if found.is_some_and(|at| self.running.contains_key(&self.steps[at].prefetch)) {
            return Ok(None);
        }
        let times = found.and_then(|at| self.steps.remove(at)).map_or(0, |step| step.times);
        let Some(cached) = (times < STEP_MISSES_MAX).then(|| Cached::new(store, rows)).flatten() else {
            return read(store).map(Some);
        };
        match read(&cached) {
            Err(StoreError::Miss) => self.begin(cached.into_misses(), None, now),
            read => return read.map(Some),
        }
        self.steps.drain(..self.steps.len().saturating_sub(STEPS_MAX));
        self.steps.push_back(MissedStep { position: position.to_vec(), times: times + 1, prefetch: self.begun });
        Ok(None)
    }
}

/// One request's parks for the disk.
#[derive(Default)]
pub(crate) struct Parks {
    count: usize,
    /// The read that first missed in each of the latest runs, oldest first.
    causes: VecDeque<Miss>,
    last_was_repeat: bool,
}

impl Parks {
    pub(crate) fn note(&mut self, misses: &[Miss]) {
        self.count += 1;
        self.last_was_repeat = misses.first().is_some_and(|cause| self.causes.contains(cause));
        self.causes.extend(misses.first().cloned());
        self.causes.drain(..self.causes.len().saturating_sub(PARKS_MAX));
    }

    pub(crate) fn has_missed(&self) -> bool {
        self.count > 0
    }

    /// Whether the next run may end in another. A repeat rules that out for one run, so a batch's later ones still can.
    fn allow_another(&mut self, request: &Request) -> bool {
        let statements = match request {
            Request::Read(_) | Request::Commit(CommitRequest::Claim(_)) => 1,
            Request::Changes(_) | Request::Global(GlobalRequest::ListKeys(_)) => 1,
            Request::Global(GlobalRequest::PostGains(post)) => post.entries.len(),
            Request::Global(GlobalRequest::CheckKeys(check)) => check.keys.len(),
            Request::Write(write) => write.statements.len(),
            _ => 0,
        };
        !std::mem::take(&mut self.last_was_repeat) && self.count < PARKS_MAX * statements
    }
}

/// What the store has in memory, for one run of one request. It notes the reads that miss.
pub(crate) struct Cached<'a> {
    store: Box<dyn Store + 'a>,
    rows_read: Cell<usize>,
    misses: RefCell<Vec<Miss>>,
}

impl<'a> Cached<'a> {
    /// `None` if the request is to wait for the disk.
    pub(crate) fn for_request(store: &'a dyn Store, request: &Request, parks: &mut Parks) -> Option<Self> {
        parks.allow_another(request).then(|| Self::new(store, 0))?
    }

    /// It reads ahead as if it had read this many rows already.
    pub(crate) fn new(store: &'a dyn Store, rows: usize) -> Option<Self> {
        Some(Self { store: store.cached()?, rows_read: Cell::new(rows), misses: RefCell::default() })
    }

    fn into_misses(self) -> Vec<Miss> {
        self.misses.into_inner()
    }

    fn watch<'r>(&'r self, rows: Box<dyn Rows + 'r>, scan: Scan<'_>) -> Box<dyn Rows + 'r> {
        let (Scan { table, start, end, reverse, one_document }, cached) = (scan, self);
        Box::new(CachedRows {
            cached,
            rows,
            table,
            bounds: [start, end].concat(),
            end_at: start.len(),
            reverse,
            one_document,
        })
    }

    fn noting<T>(&self, read: Result<T, StoreError>, miss: impl FnOnce() -> Miss) -> Result<T, StoreError> {
        if matches!(read, Err(StoreError::Miss)) {
            self.misses.borrow_mut().push(miss());
        }
        read
    }
}

/// Turns a run that missed into a wait for all that it missed.
pub(crate) fn wait_for_misses<T>(outcome: Result<T, Halt>, cached: Option<Cached<'_>>) -> Result<T, Halt> {
    match (outcome, cached) {
        (Err(Halt::Store(StoreError::Miss)), Some(cached)) => Err(Wait::Disk(cached.into_misses()).into()),
        (outcome, _) => outcome,
    }
}

impl Store for Cached<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.noting(self.store.get(table, key), || Miss::Get { table, key: key.to_vec() })
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        self.watch(self.store.scan(scan), scan)
    }

    fn scan_keys<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        self.watch(self.store.scan_keys(scan), scan)
    }

    fn holds_at_least(&self, scan: Scan<'_>, rows: u32) -> Result<bool, StoreError> {
        self.noting(self.store.holds_at_least(scan, rows), || miss_of(Scan { reverse: false, ..scan }, rows as usize))
    }

    fn estimate_bytes(&self, scan: Scan<'_>) -> Result<u64, StoreError> {
        self.store.estimate_bytes(scan)
    }
}

struct CachedRows<'a> {
    cached: &'a Cached<'a>,
    rows: Box<dyn Rows + 'a>,
    table: Table,
    /// The scan's start and then its end.
    bounds: Vec<u8>,
    end_at: usize,
    reverse: bool,
    one_document: bool,
}

impl Rows for CachedRows<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        let Self { cached, table, reverse, one_document, .. } = *self;
        cached.rows_read.set(cached.rows_read.get() + 1);
        cached.noting(self.rows.advance(), || {
            let (start, end) = self.bounds.split_at(self.end_at);
            miss_of(Scan { table, start, end, reverse, one_document }, (1 + READ_AHEAD) * cached.rows_read.get())
        })
    }

    fn key(&self) -> &[u8] {
        self.rows.key()
    }

    fn value(&self) -> &[u8] {
        self.rows.value()
    }

    fn seek(&mut self, edge: &[u8]) -> bool {
        let has_moved = self.rows.seek(edge);
        if has_moved && self.reverse {
            self.bounds.splice(self.end_at.., edge.iter().copied());
        } else if has_moved {
            self.bounds.splice(..std::mem::replace(&mut self.end_at, edge.len()), edge.iter().copied());
        }
        has_moved
    }

    fn tombstones_passed(&self) -> u64 {
        self.rows.tombstones_passed()
    }
}

fn miss_of(Scan { table, start, end, reverse, one_document }: Scan<'_>, rows: usize) -> Miss {
    let (start, end) = (start.to_vec(), end.to_vec());
    if one_document { Miss::Version { start, end } } else { Miss::Scan { table, start, end, reverse, rows } }
}
