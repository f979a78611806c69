//! One group is down, and requests that need only the others' data must be served: `others-serve`, as in the chaos drill.

use std::time::Duration;

use bson::{Document, doc};

use crate::client::{ADMIN, DATABASE, Driver};
use crate::dice::{Dice, millis, seconds};
use crate::history::Outcome;
use crate::network::Process;
use crate::violation::{Promise, Violation, ensure};
use crate::workload::place_sites;
use crate::world::{Death, Shape, World};

/// For all of one client's errands. The outage never ends, so any that waits for it is caught.
const LIMIT: Duration = millis(2500);

#[test]
fn a_request_waits_only_for_the_groups_that_it_needs() {
    for seed in 0..120 {
        play(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn play(seed: u64) -> Result<(), Violation> {
    let mut dice = Dice::new(seed);
    let groups = dice.pick(&[2, 3, 3, 5]);
    let mut world = World::new(Shape::new(groups, 2), dice.fork(), false)?;
    world.register_groups(groups)?;
    let installer = world.spawn(world.patient_lock_predictor(), |driver| set_up(driver, groups));
    world.finish(&[installer], seconds(20), "creating the collections")?;
    let mut owners: Vec<u32> = (0..groups).collect();
    run_errands(&mut world, &owners, None)?;

    // This leaves the other router with a stale route.
    let (site, recipient) = (dice.within(0..groups), dice.within(0..groups));
    owners[site as usize] = recipient;
    let mover = world.spawn(world.patient_lock_predictor(), async move |mut driver| {
        let (jobs, to) = (format!("{DATABASE}.jobs"), format!("g{recipient}"));
        succeed(&mut driver, ADMIN, doc! {"moveChunk": jobs, "find": {"site": site}, "to": to}).await
    });
    world.finish(&[mover], seconds(20), "a move")?;

    // The catalog's group comes last.
    let (victim, is_paused) = (dice.within(0..=groups), dice.chance(0.5));
    for member in World::members(3 * victim as usize).map(Process::Node) {
        if is_paused { world.machine(member).paused = true } else { world.stop(member, Death::Killed) }
    }
    world.run_for(millis(dice.pick(&[0, 300, 3000])))?;
    run_errands(&mut world, &owners, Some(victim))
}

async fn set_up(mut driver: Driver, groups: u32) -> Result<(), Violation> {
    let namespace = format!("{DATABASE}.jobs");
    succeed(&mut driver, ADMIN, doc! {"balancerStop": 1}).await?;
    succeed(&mut driver, ADMIN, doc! {"shardCollection": &namespace, "key": {"site": 1}}).await?;
    for command in place_sites(&namespace, groups) {
        succeed(&mut driver, ADMIN, command).await?;
    }
    let jobs = (0..groups).flat_map(|site| (0..2).map(move |router| doc! {"site": site, "router": router, "count": 0}));
    succeed(&mut driver, DATABASE, doc! {"insert": "jobs", "documents": jobs.collect::<Vec<_>>()}).await?;
    let counted = doc! {"$match": {"count": {"$gte": 0}}};
    succeed(&mut driver, DATABASE, doc! {"create": "counted", "viewOn": "jobs", "pipeline": [counted]}).await
}

fn run_errands(world: &mut World, owners: &[u32], down: Option<u32>) -> Result<(), Violation> {
    let sites: Vec<u32> = (0..).zip(owners).filter(|&(_, &owner)| Some(owner) != down).map(|(site, _)| site).collect();
    let routers = if sites.is_empty() { 0 } else { 2 };
    let spawn = |router| world.spawn(world.patient_lock_predictor(), |driver| errands(driver, router, sites.clone()));
    let clients: Vec<_> = (0..routers).map(spawn).collect();
    world.finish(&clients, LIMIT, &format!("errands at sites {sites:?}, with group {down:?} down"))
}

async fn errands(mut driver: Driver, router: i32, sites: Vec<u32>) -> Result<(), Violation> {
    driver.router = router as usize;
    let (listed, increment) = (doc! {"site": {"$in": &sites}, "router": router}, doc! {"$inc": {"count": 1}});
    let join = doc! {"$lookup": {"from": "jobs", "localField": "site", "foreignField": "site", "as": "same"}};
    let update = |filter: &Document, multi| {
        doc! {"update": "jobs", "updates": [{"q": filter, "u": &increment, "multi": multi}]}
    };
    let commands = [
        doc! {"find": "counted", "filter": &listed},
        doc! {"aggregate": "jobs", "pipeline": [{"$match": &listed}, join], "cursor": {}},
        update(&listed, true),
    ];
    for command in commands {
        succeed(&mut driver, DATABASE, command).await?;
    }
    let mut retryable = update(&listed, false);
    retryable.insert("txnNumber", driver.next_id().number as i64);
    succeed(&mut driver, DATABASE, retryable).await?;

    let no_match = doc! {"site": {"$in": &sites}, "count": -1};
    let mut transaction = driver.start_transaction();
    for statement in [doc! {"delete": "jobs", "deletes": [{"q": no_match, "limit": 0}]}, update(&listed, true)] {
        let reply = driver.statement(&mut transaction, statement).await?;
        ensure!(reply.success().is_some(), Promise::Progress, "a transaction's statement: {reply:?}");
    }
    let (outcome, _) = driver.commit(&transaction).await?;
    ensure!(outcome == Some(Outcome::Committed), Promise::Progress, "a transaction: {outcome:?}");
    Ok(())
}

async fn succeed(driver: &mut Driver, database: &str, command: Document) -> Result<(), Violation> {
    let reply = driver.call(database, command.clone()).await?;
    ensure!(reply.success().is_some(), Promise::Progress, "{command}: {reply:?}");
    Ok(())
}
