//! Clients contend for a few values of a unique index that spans groups, by every kind of write, among faults and moves.
//!
//! Each client has documents of its own, and repeats a write until it knows the outcome. So it knows exactly what they hold. No two
//! may be known to hold one value, no value may be refused unless another may have held it, and in the end the collection must be as
//! they say, and every value free once it is emptied.
//!
//! `WAYBILL_SPANNING_SEEDS=0-500` runs other seeds.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bson::{Bson, Document, doc};
use waybill_document::Code;
use waybill_protocol::Rule;

use crate::client::{ADMIN, DATABASE, Driver, LockPredictor};
use crate::dice::{Dice, millis, seconds};
use crate::faults::{Nemesis, Weather};
use crate::history::Outcome;
use crate::reshape::Reshaping;
use crate::violation::{Promise, Violation, ensure, violation};
use crate::workload::{SITES, Sharding, parse_cursor};
use crate::world::{Shape, Stage, World};

const SEEDS: std::ops::Range<u64> = 0..48;
/// The driver expects duplicates only here.
const ITEMS: &str = "items";
const CLIENTS: i32 = 6;
const ITEMS_PER_CLIENT: i32 = 2;
/// On each beat a new value comes into use, which several clients then want at once.
const BEAT: Duration = millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Plain,
    Multikey,
    Collated,
    Partial,
    /// It is pinned as a local index, so every write checks every group.
    Local,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Item {
    site: i32,
    value: i32,
}

/// What one write makes of one document.
type Step = (i32, Option<Item>);

#[derive(Default)]
struct Facts {
    is_over: bool,
    /// The index has been built.
    is_enforced: bool,
    /// Each as its client last knew it.
    items: BTreeMap<i32, Item>,
    /// What the writes that are under way would make of theirs.
    pending: BTreeMap<i32, Option<Item>>,
    /// When each document last may have had each value.
    released: BTreeMap<(i32, i32), Duration>,
    refusals: usize,
}

type Shared = Rc<RefCell<Facts>>;

#[test]
fn no_two_documents_have_one_value_and_none_stays_held() {
    let chosen = std::env::var("WAYBILL_SPANNING_SEEDS").ok().map(|range| {
        let (first, end) = range.split_once('-').unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let seeds = std::sync::Mutex::new(chosen.unwrap_or(SEEDS));
    let next = || seeds.lock().unwrap().next();
    let search =
        || Vec::from_iter(std::iter::from_fn(next).map(|seed| play(seed).map_err(|it| format!("seed {seed}: {it}"))));
    let results: Vec<_> =
        std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(search)).map(|it| it.join().unwrap()).concat());
    let failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(results.iter().flatten().sum::<usize>() > results.len(), "hardly a value was refused");
}

#[test]
fn switching_off_any_rule_for_spanning_indexes_is_caught() {
    for &rule in Rule::FOR_SPANNING_INDEXES {
        Rule::switch_off(Some(rule));
        assert!(
            SEEDS.into_iter().any(|seed| play(seed).is_err_and(|it| it.promise == Promise::UniqueIndex)),
            "{rule:?}"
        );
    }
}

/// Gives the number of writes that met a duplicate.
fn play(seed: u64) -> Result<usize, Violation> {
    let mut dice = Dice::new(seed);
    let mut shape = Shape { groups: dice.pick(&[2, 3, 4, 5]), ..Shape::draw(&mut dice.fork()) };
    shape.routers = shape.routers.max(2);
    Reshaping::adapt(&mut shape, &mut dice);
    (shape.router.stale_entries_min, shape.router.rounds_per_wear_check) = dice.pick(&[(0, 2), (10_000, 60)]);
    let (groups, sharding) =
        (shape.groups, dice.pick(&[Sharding::HashedSite, Sharding::HashedSite, Sharding::RangedSite]));
    let form = dice.pick(&[Form::Plain, Form::Plain, Form::Multikey, Form::Collated, Form::Partial, Form::Local]);
    let (is_built_late, is_built_first) = dice.pick(&[(false, false), (false, true), (true, false)]);
    let mut world = World::new(shape, dice.fork(), false)?;
    world.register_groups(groups)?;
    let (facts, patient) = (Shared::default(), world.patient_lock_predictor());
    let shared = facts.clone();
    let installer = world.spawn(patient, async move |mut driver| {
        if is_built_first {
            build(&mut driver, form, &shared).await?;
        }
        let key = if sharding == Sharding::HashedSite {
            doc! {"site": "hashed"}
        } else {
            doc! {"site": 1}
        };
        insist(&mut driver, ADMIN, doc! {"shardCollection": format!("{DATABASE}.{ITEMS}"), "key": key}).await?;
        if is_built_late { Ok(()) } else { build(&mut driver, form, &shared).await }
    });
    world.finish(&[installer], seconds(60), "creating the collection")?;

    let mut clients = Vec::new();
    for client in 0..CLIENTS {
        let (facts, brisk) = (facts.clone(), LockPredictor { timeout: millis(dice.pick(&[300, 3000])), ..patient });
        clients.push(world.spawn(brisk, async move |driver| work(driver, client, form, facts).await));
    }
    let shared = facts.clone();
    clients.push(world.spawn(patient, async move |driver| compare_snapshots(driver, form, shared).await));
    let shared = facts.clone();
    clients.push(world.spawn(patient, async move |mut driver| build(&mut driver, form, &shared).await));
    let reshaping = (sharding == Sharding::RangedSite || dice.chance(0.5)).then(|| Reshaping {
        collections: vec![(ITEMS, sharding)],
        groups,
        changes_groups: dice.chance(0.3),
        is_restless: false,
        is_crowded: dice.chance(0.3),
        refines: false,
    });
    let operator = reshaping.map(|reshaping| reshaping.start(&mut world));
    let mut weather = Weather::draw(&mut dice);
    weather.stages.extend(Stage::OF_MOVES.into_iter().chain(Stage::OF_GLOBAL_INDEXES.repeat(3)));
    Nemesis::new(weather, dice.fork()).rage(&mut world)?;
    operator.iter().for_each(|shift| shift.end());
    facts.borrow_mut().is_over = true;
    world.finish(&clients, seconds(30), "after healing, the clients' last writes")?;
    let shared = facts.clone();
    let auditor = world.spawn(patient, async move |driver| audit(driver, form, shared).await);
    world.finish(&[auditor], seconds(60), "the audit")?;
    Ok(facts.borrow().refusals)
}

impl Form {
    fn index(self) -> Document {
        let mut index = doc! {"key": {"code": 1}, "name": "code", "unique": true};
        index.extend(match self {
            Self::Plain | Self::Multikey => doc! {},
            Self::Collated => doc! {"collation": self.collation()},
            Self::Partial => doc! {"partialFilterExpression": {"code": {"$gte": 0}}},
            Self::Local => doc! {"global": false},
        });
        index
    }

    fn collation(self) -> Document {
        if self == Self::Collated {
            doc! {"locale": "en", "strength": 2}
        } else {
            doc! {"locale": "simple"}
        }
    }

    fn key(self, id: i32, value: i32) -> Bson {
        if self == Self::Collated { format!("{}{value}", ["v", "V"][id as usize % 2]).into() } else { value.into() }
    }

    fn fields(self, id: i32, Item { site, value }: Item) -> Document {
        let code = if self == Self::Multikey { vec![value, -1 - id].into() } else { self.key(id, value) };
        doc! {"site": site, "code": code, "value": value}
    }
}

impl Facts {
    fn check(&self) -> Result<(), Violation> {
        let is_sure = |(id, item): &(&i32, &Item)| {
            self.pending.get(id).is_none_or(|it| it.is_some_and(|it| it.value == item.value))
        };
        let values: Vec<_> = self.items.iter().filter(is_sure).map(|(_, item)| item.value).collect();
        let are_distinct = BTreeSet::from_iter(&values).len() == values.len();
        ensure!(are_distinct || !self.is_enforced, Promise::UniqueIndex, "the documents are {:?}", self.items);
        Ok(())
    }

    fn may_have_been_taken(&self, (id, item): Step, since: Duration) -> bool {
        let Some(Item { value, .. }) = item else { return false };
        let pending = self.pending.iter().filter_map(|(id, item)| Some((id, item.as_ref()?)));
        self.items.iter().chain(pending).any(|(other, item)| *other != id && item.value == value)
            || self.released.iter().any(|(&(other, held), &at)| other != id && held == value && at >= since)
    }

    fn settle(&mut self, steps: &[Step], now: Duration) {
        for &(id, item) in steps {
            let before = match item {
                Some(item) => self.items.insert(id, item),
                None => self.items.remove(&id),
            };
            self.released.extend(before.map(|before| ((id, before.value), now)));
        }
    }
}

/// It fails for as long as the documents have duplicates.
async fn build(driver: &mut Driver, form: Form, facts: &Shared) -> Result<(), Violation> {
    while !facts.borrow().is_enforced && !facts.borrow().is_over {
        driver.start_operation();
        let reply = driver.call(DATABASE, doc! {"createIndexes": ITEMS, "indexes": [form.index()]}).await?;
        facts.borrow_mut().is_enforced |= reply.success().is_some();
        facts.borrow().check()?;
        driver.back_off().await;
    }
    Ok(())
}

async fn work(mut driver: Driver, client: i32, form: Form, facts: Shared) -> Result<(), Violation> {
    while !facts.borrow().is_over {
        let (now, jitter) = (driver.port.now(), driver.dice.span(millis(0)..=millis(4)));
        let beat = (now.as_millis() / BEAT.as_millis()) as u32 + 1;
        driver.port.sleep(BEAT * beat + jitter - now).await;
        driver.start_operation();
        let (steps, commands) = draw_writes(&mut driver.dice, client, beat as i32, form, &facts.borrow());
        let began = driver.port.now();
        facts.borrow_mut().pending.extend(steps.iter().copied());
        let done = match &commands[..] {
            [command] if driver.dice.chance(0.7) => write_alone(&mut driver, command, steps.len()).await?,
            _ => write_in_transaction(&mut driver, &commands, steps.len()).await?,
        };
        let mut facts = facts.borrow_mut();
        facts.settle(&steps[..done], driver.port.now());
        if done < steps.len() {
            facts.refusals += 1;
            let is_explained = steps[done..].iter().any(|&step| facts.may_have_been_taken(step, began));
            ensure!(is_explained, Promise::NothingLeft, "{commands:?} met a duplicate among {:?}", facts.items);
        }
        steps.iter().for_each(|(id, _)| _ = facts.pending.remove(id));
        facts.check()?;
    }
    Ok(())
}

/// Either one command for all the steps, or one for each.
fn draw_writes(dice: &mut Dice, client: i32, beat: i32, form: Form, facts: &Facts) -> (Vec<Step>, Vec<Document>) {
    let mut ids = Vec::from_iter((0..ITEMS_PER_CLIENT).map(|it| client * ITEMS_PER_CLIENT + it));
    ids.rotate_left(dice.within(0..ITEMS_PER_CLIENT) as usize);
    ids.truncate(dice.pick(&[1, 1, 2]));
    let (mut steps, mut commands, mut given_up) = (Vec::new(), Vec::new(), None);
    for id in ids {
        // Until the index is built, duplicates are rare enough for some build to succeed.
        let value = match dice.within(0..10) {
            0..9 if !facts.is_enforced && dice.chance(0.85) => 1_000_000 + 100 * beat + id,
            0..6 => beat,
            _ => given_up.unwrap_or((beat - dice.within(1..6)).max(0)),
        };
        let mut new = Item { site: dice.within(0..SITES), value };
        let old = facts.items.get(&id).copied();
        let filter = old.map(|old| dice.pick(&[doc! {"_id": id, "site": old.site}, doc! {"_id": id}]));
        let command = match (old.zip(filter), dice.within(0..10)) {
            (None, 0..7) => {
                let document: Document = doc! {"_id": id}.into_iter().chain(form.fields(id, new)).collect();
                doc! {"insert": ITEMS, "documents": [document]}
            }
            (None, _) => {
                let filter = dice.pick(&[doc! {"_id": id, "site": new.site}, doc! {"_id": id}]);
                doc! {"update": ITEMS, "updates": [{"q": filter, "u": {"$set": form.fields(id, new)}, "upsert": true}]}
            }
            (Some((old, filter)), 0..3) => {
                given_up = Some(old.value);
                steps.push((id, None));
                commands.push(doc! {"delete": ITEMS, "deletes": [{"q": filter, "limit": 1}]});
                continue;
            }
            (Some((old, filter)), choice) => {
                given_up = Some(old.value);
                new = dice.pick(&[
                    Item { site: old.site, ..new },
                    Item { site: old.site, ..new },
                    Item { value: old.value, ..new },
                    new,
                ]);
                let update = doc! {"$set": form.fields(id, new)};
                match choice {
                    3..5 => doc! {"findAndModify": ITEMS, "query": filter, "update": update},
                    _ => doc! {"update": ITEMS, "updates": [{"q": filter, "u": update}]},
                }
            }
        };
        steps.push((id, Some(new)));
        commands.push(command);
    }
    if let [first, second] = &mut commands[..]
        && let Some(list) =
            ["documents", "updates"].into_iter().find(|it| first.contains_key(it) && second.contains_key(it))
    {
        first.get_array_mut(list).unwrap().append(second.get_array_mut(list).unwrap());
        commands.pop();
    }
    (steps, commands)
}

/// Gives how many of its steps were made. A repeat must say the same.
async fn write_alone(driver: &mut Driver, command: &Document, steps: usize) -> Result<usize, Violation> {
    let (id, mut answers) = (driver.next_id(), Vec::new());
    let wanted = driver.dice.pick(&[1, 1, 2]);
    while answers.len() < wanted {
        let (reply, _) = driver.retryable_write(id, command.clone()).await?;
        let first_error = reply.0.as_ref().and_then(|body| body.get_array("writeErrors").ok()?.first()?.as_document());
        match reply.error() {
            Some(Code::DuplicateKey) => answers.push(first_error.map_or(0, |it| it.get_i32("index").unwrap() as usize)),
            None if reply.0.is_some() => answers.push(steps),
            _ => driver.back_off().await,
        }
    }
    ensure!(answers.iter().all(|it| *it == answers[0]), Promise::AppliedOnce, "{command} made {answers:?} steps");
    Ok(answers[0])
}

async fn write_in_transaction(driver: &mut Driver, commands: &[Document], steps: usize) -> Result<usize, Violation> {
    'again: loop {
        let mut transaction = driver.start_transaction();
        for command in commands {
            let reply = driver.statement(&mut transaction, command.clone()).await?;
            if reply.error() == Some(Code::DuplicateKey) {
                return Ok(0);
            } else if reply.success().is_none() {
                driver.abort(&transaction).await?;
                driver.back_off().await;
                continue 'again;
            }
        }
        if driver.dice.chance(0.1) {
            driver.abort(&transaction).await?;
            continue;
        }
        loop {
            match driver.commit(&transaction).await?.0 {
                Some(Outcome::Committed) => return Ok(steps),
                Some(_) => continue 'again,
                None => driver.back_off().await,
            }
        }
    }
}

/// No snapshot has a duplicate, and a query by one value finds what a scan of the same time does.
async fn compare_snapshots(mut driver: Driver, form: Form, facts: Shared) -> Result<(), Violation> {
    while !facts.borrow().is_over {
        driver.back_off().await;
        driver.start_operation();
        let (is_enforced, beat) =
            (facts.borrow().is_enforced, (driver.port.now().as_millis() / BEAT.as_millis()) as i32);
        let value = (beat - driver.dice.within(0..3)).max(0);
        let by_value = doc! {"filter": {"code": form.key(0, value)}, "collation": form.collation()};
        let Some((found, time)) = find(&mut driver, by_value, None).await? else { continue };
        let Some((all, _)) = find(&mut driver, doc! {}, Some(time)).await? else { continue };
        let expected = BTreeMap::from_iter(all.clone().into_iter().filter(|(_, item)| item.value == value));
        ensure!(found == expected, Promise::Snapshot, "{value} was found in {found:?}, among {all:?}");
        let values = BTreeSet::from_iter(all.values().map(|item| item.value));
        ensure!(values.len() == all.len() || !is_enforced, Promise::UniqueIndex, "a snapshot has {all:?}");
    }
    Ok(())
}

async fn audit(mut driver: Driver, form: Form, facts: Shared) -> Result<(), Violation> {
    let items = facts.borrow().items.clone();
    let found = loop {
        match find(&mut driver, doc! {}, None).await? {
            Some((found, _)) => break found,
            None => driver.back_off().await,
        }
    };
    ensure!(found == items, Promise::Durable, "the collection has {found:?}, and its clients wrote {items:?}");
    insist(&mut driver, DATABASE, doc! {"delete": ITEMS, "deletes": [{"q": {}, "limit": 0}]}).await?;
    let values = BTreeSet::from_iter(
        facts.borrow().released.keys().map(|(_, value)| *value).chain(items.values().map(|it| it.value)),
    );
    let item =
        |(id, value)| doc! {"_id": id}.into_iter().chain(form.fields(id, Item { site: id % SITES, value })).collect();
    let documents: Vec<Document> = (0..).zip(values).map(item).collect();
    if !documents.is_empty() {
        let command = doc! {"insert": ITEMS, "documents": &documents, "ordered": false};
        let done = write_alone(&mut driver, &command, documents.len()).await?;
        ensure!(done == documents.len(), Promise::NothingLeft, "{} is still held", documents[done]);
    }
    Ok(())
}

/// With the time that it read at.
async fn find(
    driver: &mut Driver,
    options: Document,
    at: Option<Bson>,
) -> Result<Option<(BTreeMap<i32, Item>, Bson)>, Violation> {
    let mut concern = doc! {"level": "snapshot"};
    concern.extend(at.map(|time| ("atClusterTime".to_owned(), time)));
    let mut command = doc! {"find": ITEMS, "readConcern": concern};
    command.extend(options);
    let reply = driver.call(DATABASE, command).await?;
    let Some(body) = reply.success() else { return Ok(None) };
    let parsed = parse_cursor(body).and_then(|(cursor, _, batch)| {
        let item = |it: &Document| {
            Some((it.get_i32("_id").ok()?, Item { site: it.get_i32("site").ok()?, value: it.get_i32("value").ok()? }))
        };
        Some((batch.iter().map(item).collect::<Option<_>>()?, cursor.get("atClusterTime")?.clone()))
    });
    parsed.map(Some).ok_or_else(|| violation!(Promise::SaneReply, "{body}"))
}

async fn insist(driver: &mut Driver, database: &str, command: Document) -> Result<(), Violation> {
    while driver.call(database, command.clone()).await?.success().is_none() {
        driver.back_off().await;
    }
    Ok(())
}
