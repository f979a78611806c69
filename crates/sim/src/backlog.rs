//! A burst of moves is more than their busy items can pass, and a fault strikes in the middle of it. The backlog must drain
//! while moves go on arriving, and each must commit exactly once.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bson::{Document, doc};

use crate::busy_item::{GROUPS, PAPERS_PER_CLIENT, count_stock, draw_move, set_up};
use crate::client::{DATABASE, Driver};
use crate::dice::{Dice, micros, millis, seconds};
use crate::history::Outcome;
use crate::network::{Process, between};
use crate::violation::{Promise, Violation, ensure};
use crate::world::{Death, Shape, World};

const CLIENTS: i32 = 300;
const USUAL_PER_SECOND: u32 = 30;
const BURST_PER_SECOND: u32 = 1200;
const BURST_AT: Duration = seconds(1);
const BURST: Duration = seconds(1);
/// Ten seconds after the burst.
const DRAINED_AT: Duration = seconds(12);
const END: Duration = seconds(13);
/// Once the backlog has drained.
const LATENCY_MAX: Duration = seconds(1);

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillPrimary,
    CutPrimarysPower,
    PausePrimary,
    CutOffPrimary,
    PauseGroup,
    KillRouter,
    PauseRouter,
    CutOffRouter,
}

#[derive(Default)]
struct Record {
    /// When each move that has not begun is due, latest first.
    due: Vec<Duration>,
    /// When each that has committed was due, and when it ended.
    ended: Vec<(Duration, Duration)>,
}

/// `BACKLOG_SEEDS=20` runs more of each fault.
#[test]
fn a_backlog_drains_whatever_fails_meanwhile() {
    use Fault::*;
    let faults =
        [KillPrimary, CutPrimarysPower, PausePrimary, CutOffPrimary, PauseGroup, KillRouter, PauseRouter, CutOffRouter];
    let seeds = std::env::var("BACKLOG_SEEDS").map_or(1, |count| count.parse().expect("a number of seeds"));
    std::thread::scope(|threads| {
        for (first, fault) in (0..).zip(faults) {
            threads.spawn(move || {
                for seed in (first..).step_by(faults.len()).take(seeds) {
                    play(seed, fault).unwrap_or_else(|violation| panic!("seed {seed}, {fault:?}: {violation}"));
                }
            });
        }
    });
}

fn play(seed: u64, fault: Fault) -> Result<(), Violation> {
    let mut dice = Dice::new(seed);
    let shape = Shape { latency_max: millis(1), client_latency: Some(micros(100)), ..Shape::new(GROUPS, 2) };
    let (mut world, items) = (World::new(shape, dice.fork(), false)?, dice.within(1..3));
    world.register_groups(GROUPS)?;
    let installer = world.spawn(world.patient_lock_predictor(), |driver| set_up(driver, CLIENTS, items));
    world.finish(&[installer], seconds(60), "creating the collections")?;

    let start = world.now();
    let mut arrive = |per_second: u32, from: Duration, span: Duration| {
        Vec::from_iter((0..per_second * span.as_secs() as u32).map(|_| start + from + dice.span(Duration::ZERO..=span)))
    };
    let mut due = [arrive(USUAL_PER_SECOND, Duration::ZERO, END), arrive(BURST_PER_SECOND, BURST_AT, BURST)].concat();
    due.sort_by(|a, b| b.cmp(a));
    let record = Rc::new(RefCell::new(Record { due, ended: Vec::new() }));
    let spawn =
        |client| world.spawn(world.patient_lock_predictor(), |driver| work(driver, client, items, record.clone()));
    let clients: Vec<_> = (0..CLIENTS).map(spawn).collect();
    world.spawn(world.patient_lock_predictor(), |driver| count_stock(driver, items, start + END));

    world.run_for(BURST_AT + dice.span(BURST / 2..=BURST))?;
    strike(&mut world, &mut dice, fault)?;
    world.finish(&clients, seconds(120), "the moves")?;
    let longest = |from: Duration| {
        let record = record.borrow();
        record.ended.iter().filter(|(due, _)| *due >= start + from).map(|&(due, at)| at - due).max().unwrap_or_default()
    };
    let last = record.borrow().ended.iter().filter(|(due, _)| *due < start + DRAINED_AT).map(|it| it.1 - start).max();
    ensure!(longest(BURST_AT) > LATENCY_MAX, Promise::Progress, "there was no backlog to drain");
    ensure!(last <= Some(DRAINED_AT + LATENCY_MAX), Promise::Progress, "the backlog lasted until {last:?}");
    ensure!(longest(DRAINED_AT) <= LATENCY_MAX, Promise::Progress, "a late move still took {:?}", longest(DRAINED_AT));
    Ok(())
}

/// It lasts for a second or two.
fn strike(world: &mut World, dice: &mut Dice, fault: Fault) -> Result<(), Violation> {
    let (member, span) = (3 * dice.within(0..GROUPS as usize), dice.span(seconds(1)..=seconds(2)));
    let victims = match fault {
        Fault::PauseGroup => World::members(member).map(Process::Node).collect(),
        Fault::KillRouter | Fault::PauseRouter | Fault::CutOffRouter => vec![Process::Router(0)],
        _ => vec![Process::Node(world.primary(member).unwrap_or(member))],
    };
    match fault {
        Fault::KillPrimary | Fault::KillRouter | Fault::CutPrimarysPower => {
            world.stop(
                victims[0],
                if matches!(fault, Fault::CutPrimarysPower) { Death::PowerLoss } else { Death::Killed },
            );
            world.run_for(span)?;
            world.start(victims[0])?;
        }
        Fault::PausePrimary | Fault::PauseGroup | Fault::PauseRouter => {
            victims.iter().for_each(|&victim| world.machine(victim).paused = true);
            world.run_for(span)?;
            victims.into_iter().for_each(|victim| world.resume(victim));
        }
        Fault::CutOffPrimary | Fault::CutOffRouter => {
            let others = Vec::from_iter(world.processes().into_iter().filter(|it| *it != victims[0]));
            let cut = world.network.cut(between(&victims, &others, true), true);
            world.run_for(span)?;
            world.mend(cut);
        }
    }
    Ok(())
}

/// Each of its moves revises its first paper once, so that counts them.
async fn work(mut driver: Driver, client: i32, items: i32, record: Rc<RefCell<Record>>) -> Result<(), Violation> {
    let (paper, mut moves) = (client * PAPERS_PER_CLIENT, 0);
    let next = || record.borrow_mut().due.pop();
    while let Some(due) = next() {
        driver.port.sleep(due.saturating_sub(driver.port.now())).await;
        let commands = draw_move(&mut driver.dice, paper, items);
        while !attempt(&mut driver, &commands).await? {
            let pause = driver.dice.span(Duration::ZERO..=millis(10));
            driver.port.sleep(pause).await;
        }
        moves += 1;
        record.borrow_mut().ended.push((due, driver.port.now()));
    }
    let reply = loop {
        let reply = driver.call(DATABASE, doc! {"count": "papers", "query": {"_id": paper, "revision": moves}}).await?;
        if reply.success().is_some() {
            break reply;
        }
        driver.back_off().await;
    };
    let is_exact = reply.success().is_some_and(|body| body.get_i32("n").ok() == Some(1));
    ensure!(is_exact, Promise::AppliedOnce, "paper {paper} has not been revised {moves} times: {reply:?}");
    Ok(())
}

/// As `withTransaction` makes one: it repeats a commit until it knows the outcome.
async fn attempt(driver: &mut Driver, commands: &[Document]) -> Result<bool, Violation> {
    driver.start_operation();
    let mut transaction = driver.start_transaction();
    for command in commands {
        if driver.statement(&mut transaction, command.clone()).await?.success().is_none() {
            return driver.abort(&transaction).await.map(|_| false);
        }
    }
    loop {
        match driver.commit(&transaction).await?.0 {
            Some(outcome) => return Ok(outcome == Outcome::Committed),
            None => driver.back_off().await,
        }
    }
}
