//! One slow machine does not set the p99 of everybody's moves.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bson::doc;

use crate::busy_item::{PAPERS_PER_CLIENT, draw_move, set_up};
use crate::client::Driver;
use crate::dice::{Dice, micros, millis, seconds};
use crate::history::Outcome;
use crate::network::Process;
use crate::violation::Violation;
use crate::world::{MEMBERS, Shape, World};

const GROUPS: u32 = 6;
const CLIENTS: i32 = 8;
const ITEMS: i32 = 20;
/// Each client waits for up to this long between moves.
const PAUSE_MAX: Duration = Duration::from_millis(300);
const SAMPLE: Duration = Duration::from_secs(5);
const RECOVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// It is added to each packet that the machine sends.
    Delay(Duration),
    /// The machine runs for a tenth of each such period.
    TenthSpeed(Duration),
}

type Latencies = Rc<RefCell<Vec<Duration>>>;

async fn work(mut driver: Driver, client: i32, latencies: Latencies) -> Result<(), Violation> {
    for first_paper in (0..PAPERS_PER_CLIENT).step_by(3).map(|place| client * PAPERS_PER_CLIENT + place).cycle() {
        let pause = driver.dice.span(Duration::ZERO..=PAUSE_MAX);
        driver.port.sleep(pause).await;
        let (began, commands) = (driver.port.now(), draw_move(&mut driver.dice, first_paper, ITEMS));
        'rerun: loop {
            let mut transaction = driver.start_transaction();
            for command in &commands {
                if driver.statement(&mut transaction, command.clone()).await?.success().is_none() {
                    driver.abort(&transaction).await?;
                    continue 'rerun;
                }
            }
            if driver.commit(&transaction).await?.0 == Some(Outcome::Committed) {
                break;
            }
        }
        latencies.borrow_mut().push(driver.port.now() - began);
    }
    Ok(())
}

/// Opens one transaction after another at the first warehouse, and times each opening. None needs another's locks.
async fn visit(mut driver: Driver, client: i32, stay: Duration, latencies: Latencies) -> Result<(), Violation> {
    let insert = doc! {"insert": "stock", "documents": [{"site": 0, "item": ITEMS + client}]};
    loop {
        let pause = driver.dice.span(Duration::ZERO..=PAUSE_MAX);
        driver.port.sleep(pause).await;
        let (began, mut transaction) = (driver.port.now(), driver.start_transaction());
        driver.statement(&mut transaction, insert.clone()).await?;
        latencies.borrow_mut().push(driver.port.now() - began);
        driver.port.sleep(stay).await;
        driver.abort(&transaction).await?;
    }
}

fn stocked_world() -> Result<World, Violation> {
    let shape =
        Shape { latency_max: millis(1), client_latency: Some(micros(100)), has_zones: true, ..Shape::new(GROUPS, 2) };
    let mut world = World::new(shape, Dice::new(0), false)?;
    world.register_groups(GROUPS)?;
    let installer = world.spawn(world.patient_lock_predictor(), |driver| set_up(driver, CLIENTS, ITEMS));
    world.finish(&[installer], seconds(60), "creating the collections")?;
    Ok(world)
}

/// Returns the p99 of a move as usual, during the time for recovery, and after it.
fn measure(fault: Fault) -> Result<[Duration; 3], Violation> {
    let mut world = stocked_world()?;
    let latencies = Latencies::default();
    for client in 0..CLIENTS {
        world.spawn(world.patient_lock_predictor(), |driver| work(driver, client, latencies.clone()));
    }
    let p99 = || {
        let mut sorted = latencies.take();
        sorted.sort();
        sorted[sorted.len() * 99 / 100]
    };
    // By then routers have learned which reads to lock, and have spread the primaries.
    world.run_for(RECOVERY)?;
    p99();
    world.run_for(SAMPLE)?;
    let usual = p99();

    // The machine holds a warehouse's primary, and the members of two more warehouses' groups in that zone.
    let primary = world.primary(0).expect("the group has a primary");
    let machine: Vec<_> = (0..3).map(|group| Process::Node(primary + MEMBERS * group)).collect();
    let mut run_for = |span: Duration| {
        match fault {
            Fault::Delay(delay) => {
                world.network.late_senders = (machine.clone(), delay);
                world.run_for(span)?;
            }
            Fault::TenthSpeed(period) => {
                for _ in 0..span.div_duration_f64(period) as u32 {
                    machine.iter().for_each(|&node| world.machine(node).paused = true);
                    world.run_for(period * 9 / 10)?;
                    machine.iter().for_each(|&node| world.resume(node));
                    world.run_for(period / 10)?;
                }
            }
        }
        Ok(p99())
    };
    Ok([usual, run_for(RECOVERY)?, run_for(SAMPLE)?])
}

fn assert_recovers(fault: Fault) {
    let [usual, meanwhile, afterwards] = measure(fault).unwrap();
    println!("{fault:?}: a p99 of {usual:.1?}, then {meanwhile:.1?}, then {afterwards:.1?}");
    assert!(meanwhile > usual * 3 / 2, "the fault did no harm");
    assert!(afterwards <= usual * 3 / 2);
}

#[test]
fn moves_recover_from_a_machine_whose_packets_are_late() {
    assert_recovers(Fault::Delay(millis(20)));
}

#[test]
fn moves_recover_from_a_machine_that_runs_in_short_bursts() {
    assert_recovers(Fault::TenthSpeed(millis(20)));
}

#[test]
fn a_busy_primary_leaves_a_slow_machine_without_waiting_for_a_transaction_that_stays_open() -> Result<(), Violation> {
    const CROWD: i32 = 200;
    let (mut world, latencies) = (stocked_world()?, Latencies::default());
    world.run_for(RECOVERY)?;
    for client in 0..=CROWD {
        let stay = if client == CROWD { RECOVERY } else { Duration::ZERO };
        world.spawn(world.patient_lock_predictor(), |driver| visit(driver, client, stay, latencies.clone()));
    }
    let primary = world.primary(0).expect("the group has a primary");
    world.network.late_senders = (vec![Process::Node(primary)], millis(20));
    let has_left = |world: &World| world.primary(0).is_some_and(|successor| successor != primary);
    assert!(world.run_until(RECOVERY, has_left)?, "the primary stayed");
    world.run_for(seconds(1))?;
    let slowest = latencies.take().into_iter().max().expect("some transactions have begun");
    println!("the longest wait to begin a transaction was {slowest:.1?}");
    assert!(slowest > millis(200), "the drain held nobody up");
    assert!(slowest < seconds(1));
    Ok(())
}
