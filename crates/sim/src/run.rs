//! One seed's run: form a cluster, work under faults, heal, and check.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use crate::check::check;
use crate::client::LockPredictor;
use crate::counters::{self, COUNTER_SEEDS};
use crate::coverage::Coverage;
use crate::dice::{Dice, millis, seconds};
use crate::faults::{Fault, Nemesis, Weather};
use crate::reshape::{Reshaping, Shift};
use crate::scenes::{self, SCENE_SEEDS};
use crate::twin::Twin;
use crate::upgrade::Upgrade;
use crate::violation::{Promise, Violation, violation};
use crate::workload::{
    CLERKS, CRATES, Client, GlobalIndexes, Kind, LEASES, PALLETS, Sharding, Stories, TICKETS, Workload,
};
use crate::world::{ClientId, Shape, Stage, World};

/// A run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Covers every message and its time.
    pub trace_hash: u64,
    pub operations: usize,
    pub coverage: Coverage,
}

/// These also replace members, and spread primaries. They are kept apart so that every other seed has the faults that it always had.
pub const MEMBERSHIP_SEEDS: std::ops::Range<u64> = 700_000_000..800_000_000;

/// These also move ranges, and add and remove groups.
pub const RESHAPE_SEEDS: std::ops::Range<u64> = 600_000_000..700_000_000;

/// Those of them in which several operators are at work, so that a collection has many moves and versions at once.
pub const CROWDED_SEEDS: std::ops::Range<u64> = 650_000_000..700_000_000;

/// These also update many documents at once while their shard keys change. The even ones move ranges too.
pub const STOCKTAKE_SEEDS: std::ops::Range<u64> = 500_000_000..600_000_000;

/// These also have faults that leave a member neither well nor dead, and make them last. They spread primaries too.
pub const GREY_SEEDS: std::ops::Range<u64> = 300_000_000..400_000_000;

/// In these, indexes are global. The even ones move ranges too, and one in three takes stock.
pub const GLOBAL_INDEX_SEEDS: std::ops::Range<u64> = 400_000_000..500_000_000;

/// Those of them that drain one of six groups or more, which is enough for another to take an index shard's place.
pub const HEIR_SEEDS: std::ops::Range<u64> = 450_000_000..500_000_000;

/// These also run joins and `$out`, and let documents expire. The even ones move ranges too, and half have global indexes.
pub const PIPELINE_SEEDS: std::ops::Range<u64> = 200_000_000..300_000_000;

/// Those of them that take backups too.
pub const BACKUP_SEEDS: std::ops::Range<u64> = 250_000_000..300_000_000;

/// These also rename, index, modify and shard collections, with more pauses and late copies. The even ones move ranges too.
pub const YARD_SEEDS: std::ops::Range<u64> = 800_000_000..900_000_000;

/// These also send one transaction's commands to several routers. The even ones add and remove groups, so that claim replicas move.
pub const STRAY_SEEDS: std::ops::Range<u64> = 100_000_000..200_000_000;

/// In these, nobody asks about a transaction whose client has fallen silent. The even ones move ranges too.
pub const SILENT_SEEDS: std::ops::Range<u64> = 90_000_000..100_000_000;

/// These also send ordered batches that change shard keys and search at length. The even ones move ranges too.
pub const MANIFEST_SEEDS: std::ops::Range<u64> = 80_000_000..90_000_000;

/// These also upgrade every process, and finalise that. The even ones add and remove groups, and the odd ones replace members.
pub const UPGRADE_SEEDS: std::ops::Range<u64> = 70_000_000..80_000_000;

/// These also refine shard keys, and then move ranges within one site. Half write to many documents, and a third have global indexes.
pub const REFINED_SEEDS: std::ops::Range<u64> = 60_000_000..70_000_000;

/// These have groups of five. The even ones may lose two disks of a group, and replace members. The odd ones keep shrinking and growing.
pub const FIVE_SEEDS: std::ops::Range<u64> = 50_000_000..60_000_000;

/// The promised time for which a silent client may keep its locks.
const SILENCE_LIMIT: Duration = seconds(60);
/// The promised time for a group to take writes again.
pub(crate) const PROGRESS_LIMIT: Duration = seconds(10);
/// A few of the passes that routers make every five seconds.
const EXPIRY_LIMIT: Duration = seconds(20);

/// The same seed on the same code gives the same run. With `print_trace`, every message goes to standard output.
pub fn run(seed: u64, print_trace: bool) -> Result<Report, Violation> {
    let (twin, seed) = Twin::of(seed);
    let simulate = match seed {
        _ if SCENE_SEEDS.contains(&seed) => scenes::simulate,
        COUNTER_SEEDS.. => counters::simulate,
        _ => simulate,
    };
    catch_unwind(AssertUnwindSafe(|| simulate(seed, twin, print_trace))).unwrap_or_else(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref::<&str>().copied());
        Err(violation!(Promise::KeepsRunning, "a panic: {}", message.unwrap_or_default()))
    })
}

fn simulate(seed: u64, twin: Twin, print_trace: bool) -> Result<Report, Violation> {
    let mut dice = Dice::new(seed);
    let mut shape = Shape {
        has_zones: MEMBERSHIP_SEEDS.contains(&seed) || GREY_SEEDS.contains(&seed),
        has_next_build: !UPGRADE_SEEDS.contains(&seed),
        ..Shape::draw(&mut dice.fork())
    };
    let runs_pipelines = PIPELINE_SEEDS.contains(&seed);
    let refines = REFINED_SEEDS.contains(&seed);
    let is_global = GLOBAL_INDEX_SEEDS.contains(&seed) || refines && seed % 3 == 1 || runs_pipelines && seed % 4 < 2;
    let takes_stock =
        STOCKTAKE_SEEDS.contains(&seed) || refines && seed.is_multiple_of(2) || is_global && seed.is_multiple_of(3);
    let has_yards = YARD_SEEDS.contains(&seed);
    let has_heirs = HEIR_SEEDS.contains(&seed);
    let has_strays = STRAY_SEEDS.contains(&seed);
    let is_silent = SILENT_SEEDS.contains(&seed);
    let has_manifests = MANIFEST_SEEDS.contains(&seed);
    let upgrades = UPGRADE_SEEDS.contains(&seed);
    let reshapes = RESHAPE_SEEDS.contains(&seed)
        || upgrades && seed.is_multiple_of(2)
        || has_heirs
        || refines
        || (takes_stock || is_global || runs_pipelines || has_yards || has_strays || is_silent || has_manifests)
            && seed.is_multiple_of(2);
    if reshapes {
        Reshaping::adapt(&mut shape, &mut dice);
    }
    if is_global {
        GlobalIndexes::adapt_shape(&mut shape, &mut dice);
    }
    if has_heirs {
        shape.groups = 7;
    }
    if has_strays {
        (shape.routers, shape.groups) = (shape.routers.max(2), shape.groups + dice.pick(&[0, 0, 1, 3]));
    }
    if has_manifests {
        (shape.groups, shape.routers) = (shape.groups.max(2), shape.routers.max(2));
        // Otherwise few seeds would have a search that is too long.
        shape.node.shard.rows_per_turn = dice.pick(&[10, 10, shape.node.shard.rows_per_turn]);
    }
    let mut workload = Workload::draw(&mut dice.fork(), shape.groups);
    if (has_strays || upgrades) && reshapes {
        (workload.groups, workload.has_spare_group) = (dice.within(1..=shape.groups), false);
    }
    let mut weather = Weather::draw(&mut dice.fork());
    if is_global {
        GlobalIndexes::adapt(&mut workload, &mut weather, &mut dice);
    }
    if has_heirs {
        workload.accounts_sharding = Sharding::HashedId;
    }
    if runs_pipelines {
        workload.kinds.extend([Kind::Join; 3]);
    }
    workload.falls_silent = is_silent;
    let workload = Rc::new(workload);
    if reshapes {
        weather.stages.extend(Stage::OF_MOVES.repeat(3));
    }
    if has_strays {
        weather
            .stages
            .extend([Stage::Claim].into_iter().chain(Stage::OF_CLAIM_REPLICAS.repeat(4 * usize::from(reshapes))));
    }
    if upgrades {
        weather.stages.extend([Stage::RequireFormat; 24]);
    }
    if MEMBERSHIP_SEEDS.contains(&seed) || upgrades && !reshapes {
        weather.faults.extend(vec![Fault::Replace; weather.faults.len().div_ceil(2)]);
    }
    if has_yards {
        weather.faults.extend([Fault::Pause, Fault::Pause, Fault::Pause, Fault::Storm]);
        weather.stages.extend([Stage::Install; 8]);
    }
    if GREY_SEEDS.contains(&seed) {
        weather.faults.truncate(dice.pick(&[0, 2, 6]));
        weather.faults.extend(dice.swarm(&Fault::GREY));
        weather.fault_time_max = seconds(dice.pick(&[3, 8]));
    }
    if FIVE_SEEDS.contains(&seed) {
        shape.members = 5;
        weather.spare_group = workload.has_spare_group.then(|| format!("g{}", workload.groups));
        let faults = if seed.is_multiple_of(2) { [Fault::Replace, Fault::HarmDisk] } else { [Fault::Shrink; 2] };
        weather.faults.extend(faults.repeat(weather.faults.len().div_ceil(4)));
    }
    let mut world = twin.world(shape, dice.fork(), print_trace)?;
    world.note(format_args!("{:?}\n{workload:?}\n{weather:?}", world.shape));

    let patient = world.patient_lock_predictor();
    world.register_groups(workload.groups)?;
    if FIVE_SEEDS.contains(&seed) && seed.is_multiple_of(2) {
        let has_grown = world.run_until(seconds(60), |world| world.nodes.iter().all(|host| host.has_caught_up()))?;
        has_grown.then_some(()).ok_or_else(|| violation!(Promise::Progress, "the groups never grew to five"))?;
        world.voters_min = 5;
    }
    let watchers = twin.watchers(&mut world)?;
    if is_global && !reshapes {
        let operator = spawn(&mut world, &workload, patient, Client::stop_balancer);
        world.finish(&[operator], PROGRESS_LIMIT, "stopping the balancer")?;
    }
    let installer = spawn(&mut world, &workload, patient, Client::set_up);
    world.finish(&[installer], PROGRESS_LIMIT, "creating the collections")?;
    let pallets = takes_stock.then(|| dice.pick(&[Sharding::HashedSite, Sharding::RangedSite]));
    if let Some(sharding) = pallets {
        let installer = spawn(&mut world, &workload, patient, |client| client.set_up_pallets(sharding));
        world.finish(&[installer], PROGRESS_LIMIT, "creating the pallets")?;
    }

    let crates = has_manifests.then(|| dice.pick(&[Sharding::HashedSite, Sharding::RangedSite]));
    if let Some(sharding) = crates {
        let installer = spawn(&mut world, &workload, patient, |client| client.set_up_crates(sharding));
        world.finish(&[installer], PROGRESS_LIMIT, "creating the crates")?;
    }

    let mut yard_hands = Vec::new();
    if has_yards {
        let installer = spawn(&mut world, &workload, patient, Client::set_up_yards);
        world.finish(&[installer], PROGRESS_LIMIT, "filling the yards")?;
        // Long enough to hear from a router that was paused.
        let lock_predictor = LockPredictor { timeout: seconds(6), ..patient };
        yard_hands.extend((0..5).map(|_| spawn(&mut world, &workload, lock_predictor, Client::work_in_yards)));
    }

    let mut lessees = Vec::new();
    if runs_pipelines {
        let installer = spawn(&mut world, &workload, patient, Client::set_up_leases);
        world.finish(&[installer], PROGRESS_LIMIT, "creating the leases")?;
        lessees.push(spawn(
            &mut world,
            &workload,
            LockPredictor { timeout: seconds(1), ..patient },
            Client::hold_leases,
        ));
    }

    let mut clients = Vec::new();
    if !is_silent {
        clients.push(spawn(&mut world, &workload, LockPredictor { timeout: seconds(1), ..patient }, Client::sweep));
    }
    let stories = Stories::default();
    if has_strays {
        let installer = spawn(&mut world, &workload, patient, Client::set_up_tickets);
        world.finish(&[installer], PROGRESS_LIMIT, "creating the tickets")?;
        for _ in 0..3 {
            let timeout = millis(dice.pick(&[300, 1000, 3000]));
            let lock_predictor =
                LockPredictor { strays: true, timeout, time_limit_max: dice.chance(0.2).then_some(timeout), ..patient };
            clients.push(spawn(&mut world, &workload, lock_predictor, |client| client.stray(stories.clone())));
        }
    }
    if pallets.is_some() {
        let lock_predictor = LockPredictor { timeout: seconds(3), ..patient };
        clients.push(spawn(&mut world, &workload, lock_predictor, Client::take_stock));
        clients.extend((0..3).map(|_| spawn(&mut world, &workload, lock_predictor, Client::shift_pallets)));
        clients.extend(is_global.then(|| spawn(&mut world, &workload, lock_predictor, Client::find_pallets)));
    }
    for clerk in (0..CLERKS).filter(|_| has_manifests) {
        let lock_predictor = LockPredictor { timeout: seconds(3), ..patient };
        clients.push(spawn(&mut world, &workload, lock_predictor, |client| client.send_manifests(clerk)));
    }
    if runs_pipelines {
        let lock_predictor = LockPredictor { timeout: seconds(1), causal: false, ..patient };
        clients.push(spawn(&mut world, &workload, lock_predictor, Client::copy_accounts));
    }
    if BACKUP_SEEDS.contains(&seed) {
        clients.push(spawn(
            &mut world,
            &workload,
            LockPredictor { timeout: seconds(1), ..patient },
            Client::take_backups,
        ));
    }
    if workload.changes_indexes {
        clients.push(spawn(
            &mut world,
            &workload,
            LockPredictor { timeout: seconds(3), ..patient },
            Client::change_indexes,
        ));
    }
    if workload.global.is_some_and(|global| global.changes_pins) {
        clients.push(spawn(
            &mut world,
            &workload,
            LockPredictor { timeout: seconds(3), ..patient },
            Client::change_pins,
        ));
    }
    if workload.rearranges {
        let lock_predictor = LockPredictor { timeout: seconds(1), causal: false, retries: 1, ..patient };
        clients.push(spawn(&mut world, &workload, lock_predictor, Client::rearrange));
        clients.push(spawn(&mut world, &workload, lock_predictor, Client::populate));
    }
    for owner in 0..workload.clients {
        let timeout = millis(dice.pick(&[300, 1000, 1000, 3000]));
        let time_limit_max = dice.chance(0.2).then_some(timeout);
        let lock_predictor = LockPredictor {
            causal: dice.chance(0.6),
            timeout,
            time_limit_max,
            retries: dice.pick(&[1, 1, 4]),
            ..patient
        };
        if owner < 2 && workload.global.is_some_and(|global| global.has_races) {
            clients.push(spawn(&mut world, &workload, lock_predictor, |client| client.race(owner)));
            clients.push(spawn(
                &mut world,
                &workload,
                LockPredictor { causal: false, ..lock_predictor },
                Client::chase,
            ));
        } else {
            clients.push(spawn(&mut world, &workload, lock_predictor, |client| client.work(owner)));
        }
    }
    let mut collections = vec![("accounts", workload.accounts_sharding), ("items", workload.items_sharding)];
    collections.extend(pallets.map(|sharding| (PALLETS, sharding)));
    collections.extend(crates.map(|sharding| (CRATES, sharding)));
    collections.extend(runs_pipelines.then_some((LEASES, Sharding::HashedId)));
    collections.extend(has_strays.then_some((TICKETS, Sharding::HashedId)));
    let is_crowded = CROWDED_SEEDS.contains(&seed) || is_global && !refines && seed.is_multiple_of(8);
    let reshaping = reshapes.then(|| Reshaping {
        collections,
        groups: workload.groups,
        changes_groups: dice.chance(0.5) || has_heirs || has_strays || upgrades,
        is_restless: has_strays || upgrades,
        is_crowded,
        refines,
    });
    let operator = reshaping.map(|reshaping| reshaping.start(&mut world));
    let upgrade = upgrades.then(|| Upgrade::start(&mut world));
    Nemesis::new(weather, dice.fork()).rage(&mut world)?;
    operator.iter().for_each(Shift::end);

    world.ledger.borrow_mut().closing = true;
    let brisk = LockPredictor { timeout: seconds(2), ..patient };
    if is_silent {
        world.run_for(SILENCE_LIMIT)?;
    }
    let janitors = if is_silent { 0 } else { 8 };
    let mut last: Vec<_> = (0..janitors).map(|_| spawn(&mut world, &workload, brisk, Client::clear_up)).collect();
    let prover = spawn(&mut world, &workload, brisk, Client::prove_progress);
    world.finish(&[prover], PROGRESS_LIMIT, "after healing, a transaction over every account")?;
    world.finish(&clients, PROGRESS_LIMIT, "after healing, the clients' last operations")?;
    world.finish(&lessees, EXPIRY_LIMIT, "after healing, the expiry of overdue leases")?;
    world.finish(&yard_hands, PROGRESS_LIMIT, "after healing, the last changes to collections")?;
    // Before the audit, so that it asks about the transactions of groups that have gone.
    operator.iter().try_for_each(|operator| operator.check_tidy(&mut world))?;
    upgrade.map(|upgrade| upgrade.check(&mut world)).transpose()?;
    last.push(spawn(&mut world, &workload, patient, Client::audit));
    last.extend(has_yards.then(|| spawn(&mut world, &workload, brisk, Client::audit_yards)));
    last.extend(has_strays.then(|| spawn(&mut world, &workload, brisk, |client| client.check_stories(stories))));
    world.finish(&last, seconds(120), "the audit")?;
    check(&world.ledger.borrow().history)?;

    watchers.map(|watchers| watchers.check(&mut world)).transpose()?;
    world.settle()?;

    (0..world.nodes.len()).for_each(|node| world.tally_node(node));
    let ledger = world.ledger.borrow();
    Ok(Report {
        trace_hash: world.trace_hash(),
        operations: ledger.history.operations.len(),
        coverage: ledger.coverage.clone(),
    })
}

fn spawn<F>(
    world: &mut World,
    workload: &Rc<Workload>,
    lock_predictor: LockPredictor,
    role: impl FnOnce(Client) -> F,
) -> ClientId
where
    F: Future<Output = Result<(), Violation>> + 'static,
{
    let ledger = world.ledger.clone();
    world.spawn(lock_predictor, |driver| role(Client::new(driver, workload.clone(), ledger)))
}
