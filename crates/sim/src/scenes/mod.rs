//! A third kind of run, for snapshots that move.
//!
//! Random load seldom lines up the steps that make a move wrong, and its checks know little of limits, sorts and matches
//! that change nothing. Here one client plays short *scenes* over a dozen documents. It runs a transaction, and between
//! its statements commits rival ones, or replaces a collection. So it knows every state that has existed, and one of them
//! must explain all that the transaction was told. There are no faults, since none is needed.

mod model;
mod plot;

use std::cell::Cell;
use std::rc::Rc;

use bson::{Bson, Document, doc};
use waybill_document::Code;

use crate::client::{ADMIN, DATABASE, Driver, Reply, Transaction};
use crate::dice::{Dice, seconds};
use crate::history::Outcome;
use crate::run::Report;
use crate::twin::Twin;
use crate::violation::{Promise, Violation, ensure, violation};
use crate::workload::place_sites;
use crate::world::Shape;
use model::{Answer, ITEMS, NOTES, NOTES_SITE, Replay, Row, SITES, State, Statement, filter_on, name_of, put};
use plot::{Plots, Step, Write};

/// These run this workload.
pub const SCENE_SEEDS: std::ops::Range<u64> = 2_000_000_000..2_100_000_000;

const SCENES: usize = 100;
/// A rival gives up when it meets the transaction's locks, which nobody else would free.
const RIVAL_PATIENCE_MS: i32 = 60;

struct Player {
    driver: Driver,
    /// Every state since the scene began.
    states: Vec<State>,
    told: Vec<(Statement, Answer)>,
}

pub(crate) fn simulate(seed: u64, twin: Twin, print_trace: bool) -> Result<Report, Violation> {
    let mut dice = Dice::new(seed);
    let shape = Shape { groups: dice.within(2..=3), ..Shape::draw(&mut dice.fork()) };
    let mut world = twin.world(shape, dice.fork(), print_trace)?;
    world.register_groups(world.shape.groups)?;
    let watchers = twin.watchers(&mut world)?;
    let statements = Rc::new(Cell::new(0));
    let counted = statements.clone();
    let player = world.spawn(world.patient_lock_predictor(), async move |mut driver| {
        let mut plots = Plots::new(driver.dice.fork());
        let mut player = Player { driver, states: vec![State::new()], told: Vec::new() };
        player.set_up().await?;
        for _ in 0..SCENES {
            player.play(plots.draw()).await?;
            counted.set(counted.get() + player.told.len());
        }
        Ok(())
    });
    world.finish(&[player], seconds(600), "the scenes")?;
    watchers.map(|watchers| watchers.check(&mut world)).transpose()?;
    world.settle()?;
    (0..world.nodes.len()).for_each(|node| world.tally_node(node));
    let coverage = world.ledger.borrow().coverage.clone();
    Ok(Report { trace_hash: world.trace_hash(), operations: statements.get(), coverage })
}

impl Player {
    async fn set_up(&mut self) -> Result<(), Violation> {
        let namespace = format!("{DATABASE}.{ITEMS}");
        self.must(ADMIN, doc! {"shardCollection": &namespace, "key": {"site": 1}}).await?;
        for command in place_sites(&namespace, SITES as u32) {
            self.must(ADMIN, command).await?;
        }
        Ok(())
    }

    async fn play(&mut self, steps: Vec<Step>) -> Result<(), Violation> {
        self.told.clear();
        self.driver.start_operation();
        let (mut transaction, router, mut cursor) = (self.driver.start_transaction(), self.driver.router, None);
        for step in steps {
            if self.told.is_empty() {
                self.states.drain(..self.states.len() - 1);
            }
            let statement = match step {
                Step::Own(Statement::Finish) if cursor.is_none() => continue,
                Step::Own(statement) => statement,
                Step::Rival(writes) => {
                    self.rival(writes).await?;
                    continue;
                }
                Step::ReplaceNotes { keeps_documents } => {
                    self.replace_notes(keeps_documents).await?;
                    continue;
                }
            };
            self.resume(&transaction, router);
            let reply = self.driver.statement(&mut transaction, statement.command(cursor.unwrap_or_default())).await?;
            self.told.extend(answer_in(&reply).map(|answer| (statement, answer)));
            self.check_one_snapshot()?;
            let Some(body) = reply.success() else { return self.driver.abort(&transaction).await.map(drop) };
            let open = || body.get_document("cursor").ok()?.get_i64("id").ok().filter(|&id| id != 0);
            match statement {
                Statement::Open(site) => cursor = open().map(|id| (site, id)),
                Statement::Finish => cursor = None,
                _ => {}
            }
        }
        self.resume(&transaction, router);
        if self.commit(&transaction).await? { self.note_commit() } else { Ok(()) }
    }

    fn resume(&mut self, transaction: &Transaction, router: usize) {
        self.driver.router = router;
        self.driver.join(transaction);
    }

    fn become_another_client(&mut self) {
        self.driver.switch_router();
        self.driver.start_session();
    }

    async fn rival(&mut self, writes: Vec<Write>) -> Result<(), Violation> {
        self.become_another_client();
        let (mut transaction, mut state) = (self.driver.start_transaction(), self.latest().clone());
        for (key, row) in writes {
            let mut command = match row.map(Row::update) {
                Some(set) => {
                    doc! {"update": name_of(key.0), "updates": [{"q": filter_on(key), "u": set, "upsert": true}]}
                }
                None => doc! {"delete": name_of(key.0), "deletes": [{"q": filter_on(key), "limit": 1}]},
            };
            command.insert("maxTimeMS", RIVAL_PATIENCE_MS);
            if self.driver.statement(&mut transaction, command).await?.success().is_none() {
                return self.driver.abort(&transaction).await.map(drop);
            }
            put(&mut state, key, row);
        }
        if self.commit(&transaction).await? {
            self.states.push(state);
        }
        Ok(())
    }

    async fn replace_notes(&mut self, keeps_documents: bool) -> Result<(), Violation> {
        self.become_another_client();
        if keeps_documents {
            return self.must(DATABASE, doc! {"aggregate": NOTES, "pipeline": [{"$out": NOTES}], "cursor": {}}).await;
        }
        let mut state = self.latest().clone();
        state.retain(|key, _| key.0 != NOTES_SITE);
        self.states.push(state);
        self.must(DATABASE, doc! {"drop": NOTES}).await
    }

    fn check_one_snapshot(&self) -> Result<(), Violation> {
        let is_explained = self.states.iter().any(|state| Replay::of(state, &self.told, false).is_some());
        ensure!(is_explained, Promise::Snapshot, "no one state gives {:?}; there were {:?}", self.told, self.states);
        Ok(())
    }

    /// It must have written only to documents that were unchanged since its snapshot, or be as if it had run just now.
    fn note_commit(&mut self) -> Result<(), Violation> {
        let (latest, told) = (self.latest(), &self.told);
        let overwrites_nothing = |state: &State| {
            Replay::of(state, told, false).filter(|it| it.written.iter().all(|key| state.get(key) == latest.get(key)))
        };
        let replay = self.states.iter().find_map(overwrites_nothing).or_else(|| Replay::of(latest, told, true));
        let replay = replay
            .ok_or_else(|| violation!(Promise::Snapshot, "{told:?} committed on a stale read of {:?}", self.states))?;
        let mut state = latest.clone();
        replay.written.iter().for_each(|key| put(&mut state, *key, replay.state.get(key).copied()));
        self.states.push(state);
        Ok(())
    }

    async fn commit(&mut self, transaction: &Transaction) -> Result<bool, Violation> {
        let outcome = self.driver.commit(transaction).await?.0;
        let outcome = outcome.ok_or_else(|| violation!(Promise::Progress, "with no faults, a commit is in doubt"))?;
        Ok(outcome == Outcome::Committed)
    }

    async fn must(&mut self, database: &str, command: Document) -> Result<(), Violation> {
        let reply = self.driver.call(database, command.clone()).await?;
        ensure!(reply.success().is_some(), Promise::Progress, "with no faults, {command} got {reply:?}");
        Ok(())
    }

    fn latest(&self) -> &State {
        self.states.last().expect("a scene starts from a state")
    }
}

/// Absent if the reply says nothing of the documents.
fn answer_in(reply: &Reply) -> Option<Answer> {
    let Some(body) = reply.success() else {
        return (reply.error() == Some(Code::DuplicateKey)).then_some(Answer::Duplicate);
    };
    let batch = |cursor: &Document| cursor.values().find_map(Bson::as_array).cloned();
    let documents = match (body.get_document("cursor"), body.get("value")) {
        (Ok(cursor), _) => batch(cursor)?,
        (_, Some(value)) => vec![value.clone()],
        _ => return Some(Answer::Matched(body.get_i32("n").ok()? > 0)),
    };
    Some(Answer::Rows(documents.iter().filter_map(Bson::as_document).filter_map(Row::parse).collect()))
}
