//! A measurement, not a check: what one router sends, and asks of the catalog, among 60 groups and among 300.
//!
//! `scripts/cargo test --workspace --lib many_groups -- --ignored --nocapture`

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bson::doc;
use waybill_protocol::{GroupId, MemberId};

use crate::Channel;
use crate::client::{ADMIN, DATABASE, Driver};
use crate::dice::{Dice, micros, millis, seconds};
use crate::violation::{Promise, Violation, ensure};
use crate::world::{Shape, World};

/// With their pauses, they make about 6,000 writes a second.
const CLIENTS: i32 = 70;
const PAUSE_MAX: Duration = Duration::from_millis(28);
const KEYS: i32 = 1_000_000;
const SAMPLE: Duration = Duration::from_secs(1);

async fn shard(mut driver: Driver) -> Result<(), Violation> {
    let reply =
        driver.call(ADMIN, doc! {"shardCollection": format!("{DATABASE}.scans"), "key": {"_id": "hashed"}}).await?;
    ensure!(reply.success().is_some(), Promise::Progress, "shardCollection got {reply:?}");
    Ok(())
}

async fn write_and_read(mut driver: Driver, writes: Rc<Cell<u64>>) -> Result<(), Violation> {
    loop {
        let (pause, id) = (driver.dice.span(Duration::ZERO..=PAUSE_MAX), driver.next_id());
        let [written, read] = [(); 2].map(|()| driver.dice.within(0..KEYS));
        driver.port.sleep(pause).await;
        let update = doc! {"q": {"_id": written}, "u": {"$inc": {"scans": 1}}, "upsert": true};
        let (reply, _) = driver.retryable_write(id, doc! {"update": "scans", "updates": [update]}).await?;
        ensure!(reply.success().is_some(), Promise::Progress, "an update got {reply:?}");
        driver.call(DATABASE, doc! {"find": "scans", "filter": {"_id": read}, "limit": 1}).await?;
        writes.set(writes.get() + 1);
    }
}

fn measure(groups: u32) -> Result<(), Violation> {
    let shape =
        Shape { latency_max: millis(1), client_latency: Some(micros(100)), workers: 3, ..Shape::new(groups, 1) };
    let mut world = World::new(shape, Dice::new(0), false)?;
    world.register_groups(groups)?;
    let installer = world.spawn(world.patient_lock_predictor(), shard);
    world.finish(&[installer], seconds(60), "creating the collection")?;
    world.run_for(seconds(3))?;

    let [to_nodes, to_router, writes] = [(); 3].map(|()| Rc::new(Cell::new(0u64)));
    let counts = [(Channel::ToNode, to_nodes.clone()), (Channel::ToRouter, to_router.clone())];
    world.forger = Some(Box::new(move |channel, _| {
        counts.iter().filter(|(counted, _)| *counted == channel).for_each(|(_, count)| count.set(count.get() + 1));
        None
    }));
    let catalog_requests = |world: &World| {
        let primary = world.primary(world.node_index(GroupId::CATALOG, MemberId(1)));
        let status = primary.and_then(|node| world.nodes[node].status()?.shard).expect("the catalog has a primary");
        status.counters.pages + status.counters.statements
    };
    for state in ["idle", "busy"] {
        let before = catalog_requests(&world);
        world.run_for(SAMPLE)?;
        let (sent, received, done) = (to_nodes.take(), to_router.take(), writes.take());
        let asked = catalog_requests(&world) - before;
        println!(
            "{groups} groups, {state}: {done} writes, {sent} messages sent, {received} received, {asked} of the catalog"
        );
        for _ in (0..CLIENTS).filter(|_| state == "idle") {
            world.spawn(world.patient_lock_predictor(), |driver| write_and_read(driver, writes.clone()));
        }
    }
    Ok(())
}

#[test]
#[ignore = "it measures, and takes minutes"]
fn print_messages() {
    [60, 300].into_iter().for_each(|groups| measure(groups).unwrap());
}
