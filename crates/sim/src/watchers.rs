//! Clients that follow the cluster's change stream while any workload runs, and the check of what they were shown.
//!
//! Each must have been shown the same events as one that reads them all afterwards, and those must add up to the database.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bson::{Bson, Document, Timestamp, doc};

use crate::client::{ADMIN, Driver, LockPredictor};
use crate::dice::seconds;
use crate::violation::{Promise, Violation, ensure, violation};
use crate::workload::parse_cursor;
use crate::world::{ClientId, World};

/// The watchers' own database. It has the marks that test where a stream begins, and the one that ends the run.
const MARKS: &str = "marks";
const END: &str = "end";

pub(crate) struct Watchers {
    opening: Document,
    clients: Vec<ClientId>,
    record: Rc<RefCell<Record>>,
}

#[derive(Default)]
struct Record {
    is_closing: bool,
    /// Every collection that has had an event.
    namespaces: BTreeSet<(String, String)>,
    /// All that each follower was shown.
    streams: Vec<Vec<Document>>,
    /// Each stream's first token, and whether the mark that was then inserted was acknowledged.
    openings: Vec<(Document, bool)>,
    snapshots: Vec<((String, String), Timestamp, Vec<Document>)>,
}

impl Watchers {
    /// Before the first write.
    pub(crate) fn start(world: &mut World) -> Result<Self, Violation> {
        let (opening, record) = (Rc::new(RefCell::new(None)), Rc::<RefCell<Record>>::default());
        let found = opening.clone();
        let opener = world.spawn(world.patient_lock_predictor(), async move |mut driver| {
            while found.borrow().is_none() {
                found.replace(open(&mut driver).await?);
            }
            Ok(())
        });
        world.finish(&[opener], seconds(10), "opening the first change stream")?;
        let opening = opening.take().expect("the opener has finished");
        let habits = LockPredictor { timeout: seconds(3), causal: false, ..world.patient_lock_predictor() };
        let mut clients = vec![world.spawn(habits, |driver| open_and_mark(driver, record.clone()))];
        clients.extend((0..2).map(|_| world.spawn(habits, |driver| follow(driver, opening.clone(), record.clone()))));
        Ok(Self { opening, clients, record })
    }

    pub(crate) fn check(mut self, world: &mut World) -> Result<(), Violation> {
        self.record.borrow_mut().is_closing = true;
        let (record, opening) = (self.record.clone(), self.opening);
        let habits = LockPredictor { causal: true, ..world.patient_lock_predictor() };
        self.clients.push(world.spawn(habits, async move |mut driver| {
            take_snapshots(&mut driver, &record).await?;
            let end = doc! {"q": {"_id": END}, "u": {"_id": END}, "upsert": true};
            insist(&mut driver, MARKS, doc! {"update": MARKS, "updates": [end]}).await?;
            follow(driver, opening, record).await
        }));
        // A follower that has missed the end never finishes, but what the others were shown says more.
        let finished = world.finish(&self.clients, seconds(120), "reading the change streams to their end");
        self.record.borrow().check().and(finished)
    }
}

fn watch(options: Document, size: i32) -> Document {
    let options: Document = doc! {"allChangesForCluster": true}.into_iter().chain(options).collect();
    doc! {"aggregate": 1, "pipeline": [{"$changeStream": options}], "cursor": {"batchSize": size}}
}

/// A new stream's first token.
async fn open(driver: &mut Driver) -> Result<Option<Document>, Violation> {
    let reply = driver.call(ADMIN, watch(doc! {}, 0)).await?;
    Ok(reply.success().and_then(|body| parse_cursor(body)?.0.get_document("postBatchResumeToken").ok().cloned()))
}

async fn open_and_mark(mut driver: Driver, record: Rc<RefCell<Record>>) -> Result<(), Violation> {
    while !record.borrow().is_closing {
        driver.back_off().await;
        driver.start_operation();
        let Some(token) = open(&mut driver).await? else { continue };
        driver.start_operation();
        let mark = doc! {"_id": record.borrow().openings.len() as i32};
        let reply = driver.call(MARKS, doc! {"insert": MARKS, "documents": [mark]}).await?;
        record.borrow_mut().openings.push((token, reply.success().is_some()));
    }
    Ok(())
}

/// It often leaves its cursor, as a process that crashed would, and sometimes in the middle of a batch.
async fn follow(mut driver: Driver, mut token: Document, record: Rc<RefCell<Record>>) -> Result<(), Violation> {
    let (mut events, mut cursor) = (Vec::new(), None);
    loop {
        let is_closing = record.borrow().is_closing;
        let size = if is_closing { 1000 } else { driver.dice.pick(&[1, 3, 1000, 1000]) };
        let command = match cursor.take() {
            Some(id) => {
                doc! {"getMore": Bson::Int64(id), "collection": "$cmd.aggregate", "batchSize": size, "maxTimeMS": 200}
            }
            None => watch(doc! {"resumeAfter": &token}, size),
        };
        let reply = driver.call(ADMIN, command).await?;
        let Some((fields, id, batch)) = reply.success().and_then(parse_cursor) else {
            driver.back_off().await;
            continue;
        };
        let leaves = !is_closing && driver.dice.chance(0.05);
        let taken = if leaves { driver.dice.within(0..=batch.len()) } else { batch.len() };
        for event in &batch[..taken] {
            record.borrow_mut().namespaces.extend(["ns", "to"].iter().filter_map(|name| namespace(event, name)));
            token = event.get_document("_id").cloned().unwrap_or_default();
            events.push(event.clone());
            if event.get_document("documentKey").is_ok_and(|key| *key == doc! {"_id": END}) {
                record.borrow_mut().streams.push(events);
                return Ok(());
            }
        }
        if taken == batch.len() {
            token = fields.get_document("postBatchResumeToken").cloned().unwrap_or_default();
        }
        if leaves { driver.switch_router() } else { cursor = Some(id) }
    }
}

pub(crate) async fn insist(driver: &mut Driver, database: &str, command: Document) -> Result<Document, Violation> {
    loop {
        if let Some(body) = driver.call(database, command.clone()).await?.success() {
            return Ok(body.clone());
        }
        driver.back_off().await;
    }
}

async fn take_snapshots(driver: &mut Driver, record: &RefCell<Record>) -> Result<(), Violation> {
    let mut namespaces = record.borrow().namespaces.clone();
    let name = |listed: &Document| listed.get_str("name").unwrap_or_default().to_owned();
    let databases = insist(driver, ADMIN, doc! {"listDatabases": 1, "nameOnly": true}).await?;
    for database in databases.get_array("databases").into_iter().flatten().filter_map(Bson::as_document).map(name) {
        let listing = insist(driver, &database, doc! {"listCollections": 1}).await?;
        let collections = parse_cursor(&listing).map(|(.., batch)| batch).unwrap_or_default();
        namespaces.extend(collections.iter().map(|listed| (database.clone(), name(listed))));
    }
    for (database, collection) in namespaces {
        let find = doc! {"find": &collection, "batchSize": 1_000_000, "readConcern": {"level": "snapshot"}};
        let body = insist(driver, &database, find).await?;
        let read =
            parse_cursor(&body).and_then(|(it, _, batch)| Some((it.get_timestamp("atClusterTime").ok()?, batch)));
        let (time, documents) = read.ok_or_else(|| violation!(Promise::SaneReply, "{body}"))?;
        record.borrow_mut().snapshots.push(((database, collection), time, documents));
    }
    Ok(())
}

fn namespace(event: &Document, field: &str) -> Option<(String, String)> {
    let name = event.get_document(field).ok()?;
    Some((name.get_str("db").ok()?.to_owned(), name.get_str("coll").ok()?.to_owned()))
}

fn data(token: &Document) -> &str {
    token.get_str("_data").unwrap_or_default()
}

fn token_of(event: &Document) -> &str {
    event.get_document("_id").map_or("", data)
}

impl Record {
    fn check(&self) -> Result<(), Violation> {
        let Some(events) = self.streams.last() else { return Ok(()) };
        for (one, other) in self.streams.iter().flat_map(|stream| stream.iter().zip(events)) {
            ensure!(one == other, Promise::ChangeStream, "one stream showed {one} where another showed {other}");
        }
        let mut ended = BTreeSet::new();
        for (event, next) in events.iter().zip(&events[1..]) {
            ensure!(token_of(event) < token_of(next), Promise::ChangeStream, "{next} came after {event}");
            let id = |event: &Document| Some(format!("{} {}", event.get("lsid")?, event.get("txnNumber")?));
            let is_last = id(event).is_some() && id(event) != id(next);
            let is_right = is_last == event.contains_key("lastInTransaction") && (!is_last || ended.insert(id(event)));
            ensure!(is_right, Promise::ChangeStream, "a transaction's end is wrong at {event}, before {next}");
        }
        self.check_openings(events)?;
        for (namespace, time, documents) in &self.snapshots {
            let mut copy = BTreeMap::new();
            for event in
                events.iter().take_while(|event| event.get_timestamp("clusterTime").is_ok_and(|it| it <= *time))
            {
                ensure!(apply(&mut copy, event).is_some(), Promise::ChangeStream, "{event} does not apply to the copy");
            }
            let text = |documents: &[Document]| documents.iter().map(Document::to_string).collect::<BTreeSet<_>>();
            let (copied, stored) = (text(copy.get(namespace).map_or(&[], Vec::as_slice)), text(documents));
            let (extra, missing) = (copied.difference(&stored).next(), stored.difference(&copied).next());
            ensure!(copied == stored, Promise::ChangeStream, "{namespace:?} has {missing:?}, and its copy {extra:?}");
        }
        Ok(())
    }

    /// A mark is after its own stream's opening, and if it was acknowledged, before the next's.
    fn check_openings(&self, events: &[Document]) -> Result<(), Violation> {
        let marks = events.iter().filter(|event| namespace(event, "ns").is_some_and(|(database, _)| database == MARKS));
        for event in marks {
            let Ok(number) = event.get_document("documentKey").and_then(|key| key.get_i32("_id")) else { continue };
            let [(own, is_acknowledged), later @ ..] = &self.openings[number as usize..] else { continue };
            let is_repeated = *is_acknowledged && later.first().is_some_and(|(next, _)| data(next) < token_of(event));
            ensure!(data(own) < token_of(event), Promise::ChangeStream, "a stream that was open missed {event}");
            ensure!(!is_repeated, Promise::ChangeStream, "a stream that was opened later would show {event}");
        }
        Ok(())
    }
}

fn apply(copy: &mut BTreeMap<(String, String), Vec<Document>>, event: &Document) -> Option<()> {
    let Some(name) = namespace(event, "ns") else { return Some(()) };
    let Ok(key) = event.get_document("documentKey") else {
        let gone = copy.remove(&name).unwrap_or_default();
        copy.extend(namespace(event, "to").map(|to| (to, gone)));
        return Some(());
    };
    let documents = copy.entry(name).or_default();
    let place = documents.iter().position(|document| key.iter().all(|(name, value)| document.get(name) == Some(value)));
    match (event.get_str("operationType").ok()?, place) {
        ("insert", None) => documents.push(event.get_document("fullDocument").ok()?.clone()),
        ("replace", Some(place)) => documents[place] = event.get_document("fullDocument").ok()?.clone(),
        ("delete", Some(place)) => drop(documents.remove(place)),
        ("update", Some(place)) => {
            let updated = update(documents[place].clone().into(), event.get_document("updateDescription").ok()?)?;
            documents[place] = updated.as_document()?.clone();
        }
        _ => return None,
    }
    Some(())
}

fn update(mut document: Bson, description: &Document) -> Option<Bson> {
    for path in description.get_array("removedFields").ok()? {
        let (outer, name) = path.as_str()?.rsplit_once('.').unwrap_or(("", path.as_str()?));
        reach(&mut document, outer)?.as_document_mut()?.remove(name)?;
    }
    for cut in description.get_array("truncatedArrays").ok()?.iter().map(Bson::as_document) {
        reach(&mut document, cut?.get_str("field").ok()?)?
            .as_array_mut()?
            .truncate(cut?.get_i32("newSize").ok()? as usize);
    }
    for (path, value) in description.get_document("updatedFields").ok()? {
        let (outer, name) = path.rsplit_once('.').unwrap_or(("", path));
        match reach(&mut document, outer)? {
            Bson::Document(fields) => drop(fields.insert(name, value)),
            Bson::Array(items) if name == items.len().to_string() => items.push(value.clone()),
            array => *reach(array, name)? = value.clone(),
        }
    }
    Some(document)
}

fn reach<'a>(value: &'a mut Bson, path: &str) -> Option<&'a mut Bson> {
    path.split_terminator('.').try_fold(value, |value, name| match value {
        Bson::Array(items) => items.get_mut(name.parse::<usize>().ok()?),
        value => value.as_document_mut()?.get_mut(name),
    })
}
