//! A second kind of run, for documents that transactions increment at once.
//!
//! The main workload appends each write's number to its document, which no two transactions can do together. Here the
//! updates are pure increments and leave no such trail, so the order is taken from the groups' logs instead: each
//! transaction inserts a receipt, whose version carries its commit time. `check` replays them in that order.

mod check;
mod client;
mod model;
mod readers;
mod transactions;
mod watch;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

pub(crate) use watch::{path_of_reply, path_of_request};

use crate::client::LockPredictor;
use crate::dice::{Dice, millis, seconds};
use crate::faults::{Fault, Nemesis, Weather};
use crate::reshape::{Reshaping, Shift};
use crate::run::{PROGRESS_LIMIT, Report};
use crate::twin::Twin;
use crate::violation::Violation;
use crate::workload::Sharding;
use crate::world::{ClientId, Shape, World};
use client::Client;
use model::Record;

/// Seeds from this one up run this workload, and those beneath it the main one.
pub const COUNTER_SEEDS: u64 = 1_000_000_000;
/// These also move the counters between groups.
pub const MOVING_COUNTER_SEEDS: std::ops::Range<u64> = 1_600_000_000..1_700_000_000;

/// In these, a commit goes round an increment that is out of turn at once, and not only in an outage. A third of them
/// are otherwise like the seeds that move the counters, and a third like those that tie.
pub const HASTY_COUNTER_SEEDS: std::ops::Range<u64> = 1_800_000_000..1_900_000_000;

/// In these, many clients only transfer, between two distant groups whose clocks are wrong. So commit times are tied
/// far more often than in the others.
pub const TYING_COUNTER_SEEDS: std::ops::Range<u64> = 1_900_000_000..2_000_000_000;

/// The audit reads at, and just before, this many commit times.
const TIMES_AUDITED: usize = 40;

/// A seed's choice of data and traffic.
#[derive(Debug)]
struct Plan {
    groups: u32,
    counters: i32,
    sharding: Sharding,
    clients: u32,
    kinds: Vec<Kind>,
    beat: Duration,
    changes_indexes: bool,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Transfer,
    BatchedTransfer,
    /// Reads two counters, increments a third in order to force a conflict, and writes one of the two.
    GuardAgainstSkew,
    TransferAmongReads,
    ReadThenWrite,
    RevisePair,
    DeleteOrUpsert,
    PlainWrite,
    FreshRead,
    SnapshotRead,
    ReadOnlyTransaction,
}

impl Plan {
    fn draw(dice: &mut Dice, groups: u32) -> Self {
        use Kind::*;
        use Sharding::*;
        let mut kinds = dice.swarm(&[Transfer, BatchedTransfer, GuardAgainstSkew, TransferAmongReads]).repeat(4);
        if dice.chance(0.6) {
            kinds.extend(dice.swarm(&[ReadThenWrite, RevisePair, RevisePair, DeleteOrUpsert, PlainWrite]));
        }
        kinds.extend(dice.swarm(&[FreshRead, SnapshotRead, ReadOnlyTransaction]));
        Self {
            groups,
            counters: dice.pick(&[3, 4, 6, 10]),
            sharding: dice.pick(&[HashedSite, HashedId, RangedSite, RangedSite, RangedSite, Unsharded]),
            clients: dice.within(4..=9),
            kinds,
            beat: millis(dice.pick(&[300, 600, 1000])),
            changes_indexes: dice.chance(0.3),
        }
    }
}

pub(crate) fn simulate(seed: u64, twin: Twin, print_trace: bool) -> Result<Report, Violation> {
    let mut dice = Dice::new(seed);
    let (mut shape, is_hasty) = (Shape::draw(&mut dice.fork()), HASTY_COUNTER_SEEDS.contains(&seed));
    if is_hasty {
        shape.node.shard.turn_wait_max = millis(0);
    }
    let reshapes = MOVING_COUNTER_SEEDS.contains(&seed) || is_hasty && seed % 3 == 1;
    if reshapes {
        Reshaping::adapt(&mut shape, &mut dice);
    }
    let seeks_ties = TYING_COUNTER_SEEDS.contains(&seed) || is_hasty && seed % 3 == 2;
    if seeks_ties {
        (shape.groups, shape.routers, shape.workers, shape.node.shard.share_increments) = (2, 3, 2, true);
        (shape.latency_max, shape.router.lock_reads_after) = (millis(10), 16);
    }
    let mut plan = Plan::draw(&mut dice.fork(), shape.groups);
    let mut weather = Weather::draw(&mut dice.fork());
    // Once one clock is far ahead, the groups count up from it in single ticks, and often give out the same time.
    weather.clock_error_max_ms = dice.pick(&[weather.clock_error_max_ms, 30_000]);
    if seeks_ties {
        (plan.kinds, plan.sharding, plan.counters, plan.clients) = (vec![Kind::Transfer], Sharding::RangedSite, 10, 12);
        plan.beat = millis(300);
        (weather.faults, weather.clock_error_max_ms) = (vec![Fault::ResetLinks], 30_000);
    }
    let plan = Rc::new(plan);
    let mut world = twin.world(shape, dice.fork(), print_trace)?;
    world.note(format_args!("{:?}\n{plan:?}\n{weather:?}", world.shape));
    world.register_groups(plan.groups)?;
    let watchers = twin.watchers(&mut world)?;

    let (cast, patient) = (Cast { plan: plan.clone(), record: Rc::default() }, world.patient_lock_predictor());
    let installer = cast.spawn(&mut world, patient, Client::set_up);
    world.finish(&[installer], PROGRESS_LIMIT, "creating the collections")?;

    let mut clients = Vec::new();
    if plan.changes_indexes {
        clients.push(cast.spawn(&mut world, LockPredictor { timeout: seconds(3), ..patient }, Client::change_indexes));
    }
    for _ in 0..plan.clients {
        let timeout = millis(dice.pick(&[300, 1000, 1000, 3000]));
        let lock_predictor =
            LockPredictor { causal: dice.chance(0.5), timeout, retries: dice.pick(&[1, 4]), ..patient };
        clients.push(cast.spawn(&mut world, lock_predictor, Client::work));
    }
    // Receipts stay where they are: their versions' times are the record of commits.
    let reshaping = Reshaping {
        is_restless: false,
        collections: vec![(model::COUNTERS, plan.sharding)],
        groups: plan.groups,
        changes_groups: false,
        is_crowded: false,
        refines: false,
    };
    let operator = reshapes.then(|| reshaping.start(&mut world));
    Nemesis::new(weather, dice.fork()).rage(&mut world)?;
    operator.iter().for_each(Shift::end);

    cast.record.borrow_mut().closing = true;
    clients.push(cast.spawn(&mut world, LockPredictor { timeout: seconds(2), ..patient }, Client::prove_progress));
    world.finish(&clients, PROGRESS_LIMIT, "after healing, a transaction over the counters and the last operations")?;

    // A reader waits for every prepared increment, so after this all commits are in the logs or on their way there.
    let reader = cast.spawn(&mut world, patient, Client::read_final_state);
    world.finish(&[reader], seconds(120), "the final read")?;
    let mut times: Vec<_> = watch::commit_times(&world).into_values().collect();
    dice.shuffle(&mut times);
    times.truncate(TIMES_AUDITED);
    let auditor = cast.spawn(&mut world, patient, |client| client.read_around(times));
    world.finish(&[auditor], seconds(120), "the audit")?;
    operator.iter().try_for_each(|operator| operator.check_tidy(&mut world))?;
    watchers.map(|watchers| watchers.check(&mut world)).transpose()?;
    world.settle()?;
    // A plain write that its client gave up on may still have been on its way during the first read.
    let reader = cast.spawn(&mut world, patient, Client::read_final_state);
    world.finish(&[reader], seconds(120), "the read at rest")?;

    (0..world.nodes.len()).for_each(|node| world.tally_node(node));
    let (record, mut coverage) = (cast.record.borrow(), world.ledger.borrow().coverage.clone());
    check::check(&record, plan.counters, &watch::commit_times(&world), &mut coverage)?;
    Ok(Report { trace_hash: world.trace_hash(), operations: record.operations.len(), coverage })
}

/// What all of a run's clients share.
#[derive(Clone)]
struct Cast {
    plan: Rc<Plan>,
    record: Rc<RefCell<Record>>,
}

impl Cast {
    fn spawn<F>(&self, world: &mut World, lock_predictor: LockPredictor, role: impl FnOnce(Client) -> F) -> ClientId
    where
        F: Future<Output = Result<(), Violation>> + 'static,
    {
        world.spawn(lock_predictor, |driver| role(Client::new(driver, self.clone())))
    }
}
