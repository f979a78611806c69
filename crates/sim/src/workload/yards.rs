//! Collections that are renamed, indexed, modified, sharded and moved by several operators at once.
//!
//! Each *yard* is a database with a few names and two collections, its *cargoes*, and is worked on for one beat at a
//! time. Each cargo always has exactly one name, and in the end the yard must show every change that was acknowledged,
//! once, and none that was refused. Only one yard is ever dropped, and after that no cargo may be left in it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bson::{Bson, Document, doc};
use waybill_document::Code;

use super::Client;
use super::reads::parse_cursor;
use crate::client::{ADMIN, Reply};
use crate::coverage::Path;
use crate::dice::{millis, seconds};
use crate::violation::{Promise, Violation, ensure};

/// What the names of these databases start with.
pub(crate) const YARD: &str = "yard";
const YARDS: usize = 6;
const DOOMED_YARD: usize = 2;
const BEAT: Duration = seconds(2);
const NAMES: [&str; 4] = ["a", "b", "c", "d"];
/// They begin with the first names.
const CARGOES: usize = 2;

/// One command, and what its client was told. Its place in the ledger's list is its *serial*.
#[derive(Clone, Debug)]
pub(crate) struct Order {
    yard: usize,
    change: Change,
    /// Whether it succeeded, if that is known.
    told: Option<bool>,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Rename {
        from: &'static str,
        to: &'static str,
    },
    /// Two indexes that bear the serial. If the second is unique, no cargo can have it.
    Index {
        is_unique: bool,
    },
    /// A validator that refuses the serial.
    Validate,
    DropYard,
    /// It changes nothing that is checked, but crosses the others.
    Disturb,
}

/// What a name held.
#[derive(Debug)]
struct Held {
    documents: Vec<Document>,
    indexes: BTreeSet<String>,
    refused_serial: Option<i32>,
}

impl Client {
    pub(crate) async fn set_up_yards(mut self) -> Result<(), Violation> {
        for yard in 0..YARDS {
            for (cargo, name) in NAMES[..CARGOES].iter().enumerate() {
                let documents: Vec<_> = (0..2).map(|id| doc! {"_id": id, "cargo": cargo as i32}).collect();
                self.must(&format!("{YARD}{yard}"), doc! {"insert": name, "documents": documents}).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn work_in_yards(mut self) -> Result<(), Violation> {
        while !self.closing() {
            let pause = self.driver.dice.span(millis(1)..=millis(150));
            self.driver.port.sleep(pause).await;
            self.driver.start_operation();
            let yard = (self.driver.port.now().as_millis() / BEAT.as_millis()) as usize % YARDS;
            if self.driver.dice.chance(0.15) {
                self.list_yard(yard).await?;
                continue;
            }
            let serial = self.ledger.borrow().orders.len();
            let (change, database, command) = self.draw_order(yard, serial);
            self.ledger.borrow_mut().orders.push(Order { yard, change, told: None });
            let refusals = yard_refusals(&command);
            let reply = self.driver.call(&database, command).await?;
            let is_refused = reply.error().is_some_and(|code| refusals.contains(&code));
            let told = if reply.success().is_some() { Some(true) } else { is_refused.then_some(false) };
            self.ledger.borrow_mut().orders[serial].told = told;
            match (change, told) {
                (Change::Rename { .. }, Some(true)) => self.count(Path::Renamed),
                (Change::Rename { .. }, None) => self.count(Path::RenameUnanswered),
                (Change::Index { .. }, Some(false)) => self.count(Path::BuildRefused),
                _ => {}
            }
        }
        Ok(())
    }

    fn draw_order(&mut self, yard: usize, serial: usize) -> (Change, String, Document) {
        let (dice, database) = (&mut self.driver.dice, format!("{YARD}{yard}"));
        let (name, other) = (dice.pick(&NAMES), dice.pick(&NAMES));
        let namespace = format!("{database}.{name}");
        let on_admin = |change, command| (change, ADMIN.to_owned(), command);
        match dice.within(0..10) {
            0 | 1 if !has_only_cargoes(yard) => {
                let is_unique = dice.chance(0.5);
                let index = |name: String, unique| doc! {"key": {"cargo": 1, &name: 1}, "name": name, "unique": unique};
                let indexes = vec![index(format!("x{serial}"), false), index(format!("y{serial}"), is_unique)];
                (Change::Index { is_unique }, database, doc! {"createIndexes": name, "indexes": indexes})
            }
            2 if !has_only_cargoes(yard) => {
                on_admin(Change::Disturb, doc! {"shardCollection": namespace, "key": {"cargo": 1}})
            }
            0 if yard == DOOMED_YARD && dice.chance(0.3) => (Change::DropYard, database, doc! {"dropDatabase": 1}),
            3 => (Change::Validate, database, doc! {"collMod": name, "validator": {"serial": {"$ne": serial as i32}}}),
            4 => {
                let to = format!("g{}", dice.within(0..self.workload.groups));
                on_admin(Change::Disturb, doc! {"moveCollection": namespace, "toShard": to})
            }
            // It leaves its router with a route that will be stale.
            5 => (Change::Disturb, database, doc! {"find": name}),
            _ => on_admin(
                Change::Rename { from: name, to: other },
                doc! {"renameCollection": namespace, "to": format!("{database}.{other}")},
            ),
        }
    }

    async fn list_yard(&mut self, yard: usize) -> Result<Option<Vec<Document>>, Violation> {
        let reply = self.driver.call(&format!("{YARD}{yard}"), doc! {"listCollections": 1}).await?;
        let Some(listed) = first_batch(&reply) else { return Ok(None) };
        let ids: BTreeSet<_> = listed.iter().map(|it| it.get("info").map(Bson::to_string)).collect();
        ensure!(ids.len() == listed.len(), Promise::AppliedOnce, "a collection has two names: {listed:?}");
        ensure!(listed.len() >= CARGOES || yard == DOOMED_YARD, Promise::Durable, "a cargo has no name: {listed:?}");
        Ok(Some(listed))
    }

    pub(crate) async fn audit_yards(mut self) -> Result<(), Violation> {
        for yard in 0..YARDS {
            let held = loop {
                match self.survey_yard(yard).await? {
                    Some(held) => break held,
                    None => self.driver.back_off().await,
                }
            };
            let orders = self.ledger.borrow().orders.clone();
            let orders: Vec<_> = orders.into_iter().enumerate().filter(|(_, order)| order.yard == yard).collect();
            let drops = || orders.iter().filter(|(_, order)| matches!(order.change, Change::DropYard));
            let is_dropped = drops().any(|(_, order)| order.told == Some(true));
            ensure!(!is_dropped || held.is_empty(), Promise::Durable, "a yard was dropped, and holds {held:?}");
            if drops().next().is_some() {
                continue;
            }
            check_cargoes(&held)?;
            orders.iter().try_for_each(|(serial, order)| check_order(*serial, order, &held))?;
            if has_only_cargoes(yard) {
                NAMES.iter().enumerate().try_for_each(|(place, name)| {
                    check_renames(name, (place < CARGOES, held.contains_key(*name)), &orders)
                })?;
            }
        }
        Ok(())
    }

    /// `None` if a request failed, or a command that went unanswered took effect meanwhile.
    async fn survey_yard(&mut self, yard: usize) -> Result<Option<BTreeMap<String, Held>>, Violation> {
        let (database, mut held) = (format!("{YARD}{yard}"), BTreeMap::new());
        let Some(listed) = self.list_yard(yard).await? else { return Ok(None) };
        for collection in &listed {
            let name = collection.get_str("name").unwrap_or_default();
            let documents = first_batch(&self.driver.call(&database, doc! {"find": name}).await?);
            let indexes = first_batch(&self.driver.call(&database, doc! {"listIndexes": name}).await?);
            let Some((documents, indexes)) = documents.zip(indexes) else { return Ok(None) };
            let indexes = indexes.iter().filter_map(|index| Some(index.get_str("name").ok()?.to_owned())).collect();
            let clause =
                ["options", "validator", "serial"].iter().try_fold(collection, |it, name| it.get_document(name));
            let refused_serial = clause.and_then(|clause| clause.get_i32("$ne")).ok();
            held.insert(name.to_owned(), Held { documents, indexes, refused_serial });
        }
        Ok((self.list_yard(yard).await? == Some(listed)).then_some(held))
    }
}

/// Those that other operators' work could explain. An error that faults could explain leaves the outcome unknown.
pub(crate) fn yard_refusals(command: &Document) -> &'static [Code] {
    match command.keys().next().map_or("", String::as_str) {
        "renameCollection" => &[Code::NamespaceNotFound, Code::NamespaceExists, Code::IllegalOperation],
        "createIndexes" => &[Code::DuplicateKey, Code::IndexBuildAborted, Code::CannotCreateIndex],
        "shardCollection" => &[Code::CannotCreateIndex],
        "collMod" | "listIndexes" => &[Code::NamespaceNotFound],
        // A move that is called off too often gives up.
        "moveCollection" => &[Code::NamespaceNotFound, Code::IllegalOperation, Code::ShardNotFound, Code::Interrupted],
        _ => &[],
    }
}

/// In the other yards, a command may create a collection under a name that was free.
fn has_only_cargoes(yard: usize) -> bool {
    yard.is_multiple_of(2)
}

fn first_batch(reply: &Reply) -> Option<Vec<Document>> {
    parse_cursor(reply.success()?).map(|(.., batch)| batch)
}

fn check_cargoes(held: &BTreeMap<String, Held>) -> Result<(), Violation> {
    let cargoes_in = |it: &Held| it.documents.iter().filter_map(|it| it.get_i32("cargo").ok()).collect::<Vec<_>>();
    let mut found: Vec<_> = held.values().map(cargoes_in).filter(|cargoes| !cargoes.is_empty()).collect();
    found.sort();
    ensure!(found == [[0, 0], [1, 1]], Promise::Durable, "a yard holds {held:?}");
    Ok(())
}

fn check_order(serial: usize, order: &Order, held: &BTreeMap<String, Held>) -> Result<(), Violation> {
    let shows_it = |it: &&Held| match order.change {
        Change::Index { .. } => ["x", "y"].iter().any(|letter| it.indexes.contains(&format!("{letter}{serial}"))),
        _ => it.refused_serial == Some(serial as i32),
    };
    let changed: Vec<_> = held.values().filter(shows_it).collect();
    let evidence = || format!("after {order:?}, number {serial}, the yard holds {held:?}");
    ensure!(changed.len() <= 1, Promise::AppliedOnce, "{}", evidence());
    ensure!(changed.is_empty() || order.told != Some(false), Promise::AbortedIsInvisible, "{}", evidence());
    if let Change::Index { is_unique } = order.change {
        ensure!(!changed.is_empty() || order.told != Some(true), Promise::Durable, "{}", evidence());
        for it in changed {
            let is_whole = ["x", "y"].iter().all(|letter| it.indexes.contains(&format!("{letter}{serial}")));
            ensure!(is_whole && (!is_unique || it.documents.is_empty()), Promise::UniqueIndex, "{}", evidence());
        }
    }
    Ok(())
}

/// Whether a name is in use must have changed as its renames say, with the unanswered ones counted or not.
fn check_renames(name: &str, (was_used, is_used): (bool, bool), orders: &[(usize, Order)]) -> Result<(), Violation> {
    let (mut least, mut most) = (i32::from(was_used), i32::from(was_used));
    for (_, order) in orders {
        let Change::Rename { from, to } = order.change else { continue };
        let gain = i32::from(to == name) - i32::from(from == name);
        match order.told {
            Some(true) => (least, most) = (least + gain, most + gain),
            Some(false) => {}
            None => (least, most) = (least + gain.min(0), most + gain.max(0)),
        }
    }
    let is_possible = (least..=most).contains(&i32::from(is_used));
    ensure!(is_possible, Promise::AppliedOnce, "{name} cannot have gone from {was_used} to {is_used} by {orders:?}");
    Ok(())
}
