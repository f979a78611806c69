//! What the threads of one router process share.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use waybill_document::Resources;
use waybill_protocol::{Attempt, Instant, Now, RouterId};

use crate::Worker;
use crate::access::{AccessConfig, Accounts, Secrets};
use crate::commit::Holds;
use crate::commit::KnownClaimPlacement;
use crate::commit::epochs::Epochs;
use crate::global::{IndexManager, Misses};
use crate::memory::{Shares, Transit};
use crate::read::{Cursors, KeptSessions, Pins};
use crate::reshape::Sparing;
use crate::reshape::spread::Spread;
use crate::routing::{Directory, GroupIncarnations, Memberships, Routes};
use crate::runtime::{SharedClock, lock};
use crate::transaction::LockPredictor;
use crate::transaction::Sessions;

/// Cheap to clone, `Send` and `Sync`.
#[derive(Clone)]
pub struct Router(pub(crate) Arc<Process>);

#[derive(Clone, Debug)]
pub struct Config {
    /// The addresses of the catalog group's members, in the order of their `MemberId`s from 1.
    pub catalog: Vec<String>,
    pub access: AccessConfig,
    /// Allows `Router::hold`.
    pub test_commands: bool,
    /// How often the balancer looks at an idle cluster. Either every router has one, or none does.
    pub balancer_period: Option<Duration>,
    pub sparing: Sparing,
    /// How long a request waits for a group that has no primary.
    pub election_wait: Duration,
    pub transaction_lifetime: Duration,
    /// One tenant may have half.
    pub cursors_max: usize,
    pub cursor_idle_limit: Duration,
    pub session_idle_limit: Duration,
    /// With fewer groups than this, asking them all for one document is as cheap as asking where it is.
    pub location_hints_from_groups: usize,
    /// A collection that is spread over this many groups has global indexes without asking for them.
    pub global_indexes_from_groups: usize,
    /// The fill of a global index records its progress each time that it has read this many.
    pub documents_per_fill_step: usize,
    /// A global index is worn, and is rebuilt, when it has twice as many entries as there are documents and this many more.
    pub stale_entries_min: u64,
    /// That is looked for once in this many of the balancer's periods.
    pub rounds_per_wear_check: u64,
    /// How far beyond its mean share of a limit each group is first asked for, in standard deviations.
    pub trim_margin: f64,
    /// A shape of read takes locks once about this many transactions in a row have gone on to write what it found.
    /// With 0, every read in a transaction does, if it can.
    pub lock_reads_after: u8,
    /// Whether its clock keeps up with the fastest primary's or router's. Only how fresh a snapshot is depends on that, so the
    /// simulator mostly does without, to keep clocks far apart.
    pub follows_fastest_clock: bool,
    /// The memory and the disk that sorts, pipelines and cursors share.
    pub resources: Resources,
    /// The memory for pages, batches and replies on their way to clients.
    pub transit_bytes_max: usize,
    /// How long a driver may go on retrying a write.
    pub retry_window: Duration,
    /// With more sessions than this, an idle one is remembered only for `transaction_lifetime`.
    pub sessions_ample: usize,
    /// Of a restored backup's sessions, at about 50 bytes each. The rest go to the disk.
    pub restored_sessions_in_memory: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub sessions: u64,
    pub open_transactions: u64,
    pub open_cursors: u64,
    pub cached_routes: u64,
    /// Kept by queries, or in transit to clients.
    pub query_bytes: u64,
    pub transactions_committed: u64,
    pub transactions_aborted: u64,
    pub snapshots_advanced: u64,
    /// Reruns that waited for others to end before they began.
    pub reruns_held: u64,
    /// Transactions that a primary reported in doubt, and this router settled.
    pub doubts_settled: u64,
    /// Entries of global indexes.
    pub entries_posted: u64,
    /// Reads that a global index kept from asking every group, and those that tried one in vain.
    pub reads_narrowed: u64,
    pub reads_not_narrowed: u64,
    /// Pages that a group had read too early for the others, and read again.
    pub pages_read_again: u64,
}

pub(crate) struct Process {
    pub(crate) id: RouterId,
    pub(crate) config: Config,
    pub(crate) clock: SharedClock,
    pub(crate) secrets: Secrets,
    pub(crate) accounts: Accounts,
    pub(crate) directory: Directory,
    pub(crate) group_incarnations: GroupIncarnations,
    pub(crate) epochs: Epochs,
    pub(crate) claim_placement: KnownClaimPlacement,
    pub(crate) memberships: Memberships,
    pub(crate) spread: Spread,
    pub(crate) routes: Routes,
    pub(crate) sessions: Sessions,
    pub(crate) own_attempts: crate::transaction::OwnAttempts,
    pub(crate) turned_away: crate::transaction::TurnedAway,
    pub(crate) lock_predictor: LockPredictor,
    pub(crate) cursors: Cursors,
    pub(crate) kept_sessions: KeptSessions,
    pub(crate) shares: Shares,
    pub(crate) transit: Transit,
    pub(crate) pins: Pins,
    pub(crate) forgetting: crate::ddl::Forgetting,
    /// A term of the catalog's in whose era the groups have been given copies of all its entries.
    pub(crate) copies_renewed_in: Mutex<waybill_protocol::Term>,
    pub(crate) renewals: crate::ddl::Renewals,
    pub(crate) loss_watermarks: crate::commit::LossWatermarks,
    pub(crate) unseated: crate::commit::Unseated,
    pub(crate) restored: crate::replays::Restored,
    pub(crate) holds: Holds,
    pub(crate) committed: Counter,
    pub(crate) aborted: Counter,
    pub(crate) advanced: Counter,
    pub(crate) reruns_held: Counter,
    pub(crate) settled: Counter,
    pub(crate) misses: Misses,
    pub(crate) postings: Counter,
    pub(crate) narrowed: Counter,
    pub(crate) not_narrowed: Counter,
    pub(crate) read_again: Counter,
    /// The latest that any worker has heard, for those that have heard nothing yet.
    pub(crate) peer_clocks: Mutex<waybill_protocol::PeerClocks>,
    /// When some worker should next tidy up for the whole process.
    pub(crate) housekeeping_due: Mutex<Instant>,
    pub(crate) expiry_due: Mutex<Instant>,
    pub(crate) publication_due: Mutex<Option<Instant>>,
    pub(crate) quotas: crate::ddl::Quotas,
    pub(crate) stopped_expiry: crate::admin::expiry::StoppedExpiry,
    workers: Counter,
    attempts: Counter,
    seeds: Mutex<SmallRng>,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Config {
    pub fn new(catalog: Vec<String>) -> Self {
        Self {
            catalog,
            access: AccessConfig::default(),
            test_commands: false,
            balancer_period: None,
            sparing: Sparing::default(),
            election_wait: Duration::from_secs(30),
            transaction_lifetime: Duration::from_secs(60),
            cursors_max: 50_000,
            cursor_idle_limit: Duration::from_secs(10 * 60),
            location_hints_from_groups: 8,
            global_indexes_from_groups: 16,
            documents_per_fill_step: 200_000,
            stale_entries_min: 10_000,
            rounds_per_wear_check: 60,
            trim_margin: 3.5,
            lock_reads_after: 16,
            follows_fastest_clock: true,
            session_idle_limit: Duration::from_secs(30 * 60),
            resources: Resources::default(),
            transit_bytes_max: 256 << 20,
            retry_window: Duration::from_secs(30 * 60),
            sessions_ample: 50_000,
            restored_sessions_in_memory: 2_000_000,
        }
    }
}

impl Router {
    /// The seed must differ for every run of every router: the `RouterId` and the router's own sessions come from it.
    pub fn new(config: Config, seed: u64) -> Self {
        let mut seeds = SmallRng::seed_from_u64(seed);
        Self(Arc::new(Process {
            id: RouterId(seeds.next_u64()),
            shares: Shares::default(),
            transit: Transit::new(config.transit_bytes_max),
            lock_predictor: LockPredictor::new(config.lock_reads_after),
            config,
            clock: SharedClock::default(),
            secrets: Secrets::default(),
            accounts: Accounts::default(),
            directory: Directory::default(),
            group_incarnations: GroupIncarnations::default(),
            epochs: Epochs::default(),
            claim_placement: KnownClaimPlacement::default(),
            memberships: Memberships::default(),
            spread: Spread::default(),
            routes: Routes::new(),
            sessions: Sessions::default(),
            own_attempts: Default::default(),
            turned_away: Default::default(),
            cursors: Cursors::default(),
            kept_sessions: KeptSessions::default(),
            pins: Pins::default(),
            forgetting: Default::default(),
            copies_renewed_in: Default::default(),
            renewals: Default::default(),
            loss_watermarks: Default::default(),
            unseated: Default::default(),
            restored: Default::default(),
            holds: Holds::default(),
            committed: Counter::default(),
            aborted: Counter::default(),
            advanced: Counter::default(),
            reruns_held: Counter::default(),
            settled: Counter::default(),
            misses: Misses::default(),
            postings: Counter::default(),
            narrowed: Counter::default(),
            not_narrowed: Counter::default(),
            read_again: Counter::default(),
            peer_clocks: Mutex::default(),
            housekeeping_due: Mutex::default(),
            publication_due: Mutex::default(),
            expiry_due: Mutex::default(),
            quotas: Default::default(),
            stopped_expiry: Default::default(),
            workers: Counter::default(),
            attempts: Counter::default(),
            seeds: Mutex::new(seeds),
        }))
    }

    /// Makes the core of one more thread. Call it on that thread.
    pub fn worker(&self, now: Now) -> Worker {
        let random = SmallRng::from_rng(&mut *lock(&self.0.seeds));
        let worker = Worker::new(self.clone(), random, now);
        if let (0, Some(period)) = (self.0.workers.increment(), self.0.config.balancer_period) {
            worker.spawn(worker.clone().run_balancer(period));
            worker.spawn(IndexManager::run(worker.clone(), period));
        }
        worker
    }

    pub fn id(&self) -> RouterId {
        self.0.id
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// How many reads are waiting for other clients to take their replies.
    pub fn memory_waiters(&self) -> usize {
        self.0.transit.waiters()
    }

    pub fn stats(&self) -> Stats {
        let (sessions, open_transactions) = self.0.sessions.count();
        Stats {
            sessions,
            open_transactions,
            open_cursors: self.0.cursors.count(),
            cached_routes: self.0.routes.count(),
            query_bytes: (self.0.config.resources.used_bytes() + self.0.transit.lent_bytes()) as u64,
            transactions_committed: self.0.committed.get(),
            transactions_aborted: self.0.aborted.get(),
            snapshots_advanced: self.0.advanced.get(),
            reruns_held: self.0.reruns_held.get(),
            doubts_settled: self.0.settled.get(),
            entries_posted: self.0.postings.get(),
            reads_narrowed: self.0.narrowed.get(),
            reads_not_narrowed: self.0.not_narrowed.get(),
            pages_read_again: self.0.read_again.get(),
        }
    }
}

impl Process {
    pub(crate) fn new_attempt(&self) -> Attempt {
        Attempt { router: self.id, serial: self.attempts.increment() }
    }
}

impl Counter {
    pub(crate) fn increment(&self) -> u64 {
        self.add(1)
    }

    pub(crate) fn add(&self, count: u64) -> u64 {
        self.0.fetch_add(count, Relaxed)
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
