//! A third kind of run, for snapshots that move.
//!
//! Random load seldom lines up the steps that make a move wrong, and its checks know little of limits, sorts and matches
//! that change nothing. Here one client plays short *scenes* over a dozen documents. It runs a transaction, and between
//! its statements commits rival ones, or replaces a collection. So it knows every state that has existed, and one of them
//! must explain all that the transaction was told. There are no faults, since none is needed.

mod model;

use std::cell::Cell;
use std::rc::Rc;

use bson::{Bson, Document, doc};
use waybill_document::Code;

use crate::client::{ADMIN, DATABASE, Driver, Reply, Transaction};
use crate::dice::{Dice, seconds};
use crate::history::Outcome;
use crate::run::Report;
use crate::violation::{Promise, Violation, ensure, violation};
use crate::workload::place_sites;
use crate::world::{Shape, World};
use model::{Answer, ITEMS, Key, NOTES, NOTES_SITE, Replay, Row, SITES, State, Statement, filter_on, name_of, put};

/// These run this workload.
pub const SCENE_SEEDS: std::ops::Range<u64> = 2_000_000_000..2_100_000_000;

const SCENES: usize = 100;
/// A rival gives up when it meets the transaction's locks, which nobody else would free.
const RIVAL_PATIENCE_MS: i32 = 60;

#[derive(Clone, Copy, Debug)]
enum Kind {
    Get,
    GetAny,
    Cursor,
    Set,
    Touch,
    TouchAny,
    Claim,
    Take,
}

struct Player {
    driver: Driver,
    /// The seed's choice of statements, sites and `_id`s.
    kinds: Vec<Kind>,
    sites: Vec<i32>,
    ids: i32,
    stamp: i32,
    /// Every state since the scene began.
    states: Vec<State>,
    told: Vec<(Statement, Answer)>,
}

pub(crate) fn simulate(seed: u64, print_trace: bool) -> Result<Report, Violation> {
    let mut dice = Dice::new(seed);
    let shape = Shape { groups: dice.within(2..=3), ..Shape::draw(&mut dice.fork()) };
    let mut world = World::new(shape, dice.fork(), print_trace)?;
    world.register_groups(world.shape.groups)?;
    let statements = Rc::new(Cell::new(0));
    let counted = statements.clone();
    let player = world.spawn(world.patient_habits(), async move |driver| {
        let mut player = Player::new(driver);
        player.set_up().await?;
        for _ in 0..SCENES {
            player.play().await?;
            counted.set(counted.get() + player.told.len());
        }
        Ok(())
    });
    world.finish(&[player], seconds(600), "the scenes")?;
    world.settle()?;
    (0..world.nodes.len()).for_each(|node| world.tally_node(node));
    let coverage = world.ledger.borrow().coverage.clone();
    Ok(Report { trace_hash: world.trace_hash(), operations: statements.get(), coverage })
}

impl Player {
    fn new(mut driver: Driver) -> Self {
        use Kind::*;
        let dice = &mut driver.dice;
        let mut kinds = vec![Set];
        kinds.extend((0..3).map(|_| dice.pick(&[Get, GetAny, Cursor, Touch, TouchAny, Claim, Take])));
        let sites = dice.pick(&[&[0, 1][..], &[0, NOTES_SITE], &[0, 1, NOTES_SITE]]).to_vec();
        let ids = dice.within(2..=4);
        Self { driver, kinds, sites, ids, stamp: 0, states: vec![State::new()], told: Vec::new() }
    }

    async fn set_up(&mut self) -> Result<(), Violation> {
        let namespace = format!("{DATABASE}.{ITEMS}");
        self.must(ADMIN, doc! {"shardCollection": &namespace, "key": {"site": 1}}).await?;
        for command in place_sites(&namespace, SITES as u32) {
            self.must(ADMIN, command).await?;
        }
        Ok(())
    }

    async fn play(&mut self) -> Result<(), Violation> {
        self.rival(4).await?;
        self.states.drain(..self.states.len() - 1);
        self.told.clear();
        self.driver.start_operation();
        let (mut transaction, mut cursor) = (self.driver.start_transaction(), None);
        for _ in 0..self.driver.dice.within(3..=7) {
            let statement = self.draw_statement(cursor.is_some());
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
            self.interfere(&transaction).await?;
        }
        if self.commit(&transaction).await? { self.note_commit() } else { Ok(()) }
    }

    fn draw_statement(&mut self, has_cursor: bool) -> Statement {
        if has_cursor && self.driver.dice.chance(0.5) {
            return Statement::Finish;
        }
        let key @ (site, _) = self.key();
        match self.driver.dice.pick(&self.kinds) {
            Kind::Get => Statement::Get(key),
            Kind::GetAny => Statement::GetAny(site),
            Kind::Cursor if !has_cursor => Statement::Open(site),
            Kind::Cursor | Kind::Set => Statement::Set(key, self.row()),
            Kind::Touch => Statement::Touch(key),
            Kind::TouchAny => Statement::TouchAny(site),
            Kind::Claim if site == NOTES_SITE => Statement::Claim { from: site, to: site },
            Kind::Claim => Statement::Claim { from: site, to: self.driver.dice.within(0..SITES) },
            Kind::Take => Statement::Take(key),
        }
    }

    /// Runs whatever comes between two of the transaction's statements.
    async fn interfere(&mut self, transaction: &Transaction) -> Result<(), Violation> {
        let router = self.driver.router;
        while self.driver.dice.chance(0.5) {
            self.driver.switch_router();
            self.driver.start_session();
            if self.sites.contains(&NOTES_SITE) && self.driver.dice.chance(0.25) {
                self.replace_notes().await?;
            } else {
                let writes = self.driver.dice.within(1..=3);
                self.rival(writes).await?;
            }
        }
        self.driver.router = router;
        self.driver.join(transaction);
        Ok(())
    }

    async fn rival(&mut self, writes: usize) -> Result<(), Violation> {
        let (mut transaction, mut state) = (self.driver.start_transaction(), self.latest().clone());
        for _ in 0..writes {
            let (key, row) = (self.key(), Some(self.row()).filter(|_| self.driver.dice.chance(0.8)));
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

    async fn replace_notes(&mut self) -> Result<(), Violation> {
        if self.driver.dice.chance(0.7) {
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

    fn key(&mut self) -> Key {
        (self.driver.dice.pick(&self.sites), self.driver.dice.within(0..self.ids))
    }

    fn row(&mut self) -> Row {
        self.stamp += 1;
        Row::draw(&mut self.driver.dice, self.stamp)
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
