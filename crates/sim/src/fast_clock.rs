//! One group's clocks are ahead, or one router's, and three drivers that know nothing of each other write, write and read.

use bson::doc;

use crate::client::{ADMIN, DATABASE, Driver};
use crate::dice::{Dice, millis, seconds};
use crate::network::Process;
use crate::violation::{Promise, Violation, ensure};
use crate::workload::place_sites;
use crate::world::{Shape, World};

#[test]
fn a_transaction_that_begins_after_two_writes_sees_both() -> Result<(), Violation> {
    play(2, World::members(0).map(Process::Node).collect())
}

/// With so many groups that the one which has the earlier write often holds none of the claim replicas that answer.
#[test]
fn so_it_does_if_the_earlier_came_through_a_fast_router() -> Result<(), Violation> {
    play(5, vec![Process::Router(0)])
}

fn play(groups: u32, fast: Vec<Process>) -> Result<(), Violation> {
    let mut world = World::new(Shape::new(groups, 2), Dice::new(0), false)?;
    world.register_groups(groups)?;
    let installer = world.spawn(world.patient_lock_predictor(), set_up);
    world.finish(&[installer], seconds(10), "creating the collection")?;
    for (step, lead_ms) in (0..).step_by(10).zip([50, 50, 500, 30_000, 30_050, 0]) {
        for &process in &fast {
            world.machine(process).clock.wall_error_ms = lead_ms;
        }
        // The first round comes straight after the jump.
        for round in step..step + 10 {
            let client = world.spawn(world.patient_lock_predictor(), |driver| write_write_read(driver, round));
            world.finish(&[client], seconds(10), "a round")?;
            world.run_for(millis(70))?;
        }
    }
    Ok(())
}

async fn set_up(mut driver: Driver) -> Result<(), Violation> {
    let namespace = format!("{DATABASE}.steps");
    driver.call(ADMIN, doc! {"shardCollection": &namespace, "key": {"site": 1}}).await?;
    for command in place_sites(&namespace, 2) {
        driver.call(ADMIN, command).await?;
    }
    driver.call(DATABASE, doc! {"insert": "steps", "documents": [{"site": 0}, {"site": 1}]}).await.map(drop)
}

async fn write_write_read(mut driver: Driver, round: i32) -> Result<(), Violation> {
    driver.lock_predictor.causal = false;
    for site in 0..2 {
        driver.start_operation();
        driver.router = site as usize;
        let update = doc! {"q": {"site": site}, "u": {"$set": {"round": round}}};
        driver.call(DATABASE, doc! {"update": "steps", "updates": [update]}).await?;
    }
    driver.start_operation();
    driver.router = 1;
    let mut transaction = driver.start_transaction();
    // The later write first, so that a fresh first read would not be enough.
    for site in [1, 0] {
        let find = doc! {"distinct": "steps", "key": "round", "query": {"site": site}};
        let reply = driver.statement(&mut transaction, find).await?;
        let is_seen = reply.success().is_some_and(|body| body.get("values") == Some(&vec![round].into()));
        ensure!(is_seen, Promise::FreshRead, "round {round} is missing at site {site}: {reply:?}");
    }
    driver.abort(&transaction).await.map(drop)
}
