//! Ranges move, two groups are drained and zones are narrowed, all among faults. No value of a key zone's documents may reach a
//! store outside it, and a range that has come into its zone stays there. Yet a retry gets its first answer, and the change history is whole.
//!
//! `WAYBILL_ZONE_SEEDS=500` runs more seeds.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bson::{Bson, Document, doc};
use waybill_document::Code;
use waybill_protocol::{GroupId, Rule, TransactionId};

use crate::client::{ADMIN, DATABASE, Driver};
use crate::dice::{Dice, millis, seconds};
use crate::disk::rows_after_compaction;
use crate::faults::{Nemesis, Weather};
use crate::violation::{Promise, Violation, ensure};
use crate::world::{Shape, World};

const SEEDS: u64 = 15;
const GROUPS: u32 = 5;
const EU_GROUPS: [GroupId; 3] = [GroupId(0), GroupId(1), GroupId(4)];
const EU_SITES: i32 = 4;
const SITES: i32 = 8;
/// Only the documents of the zone have it.
const SECRET: &str = "stays-in-europe";

#[test]
fn a_zones_values_stay_in_its_groups() {
    let seeds = std::env::var("WAYBILL_ZONE_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    let failures: Vec<_> = (0..seeds).filter_map(|seed| Some(format!("seed {seed}: {}", play(seed).err()?))).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn switching_off_any_rule_for_key_zones_is_caught() {
    for &rule in Rule::FOR_KEY_ZONES {
        Rule::switch_off(Some(rule));
        let is_for_retries = matches!(rule, Rule::KeepWholeReceipt | Rule::InheritWholeReceipts);
        let promise = if is_for_retries { Promise::SaneReply } else { Promise::StaysInZone };
        let is_caught = (0..SEEDS).any(|seed| play(seed).is_err_and(|it| it.promise == promise));
        assert!(is_caught, "{rule:?}");
    }
}

fn play(seed: u64) -> Result<(), Violation> {
    let (mut dice, mut shape) = (Dice::new(seed), Shape::new(GROUPS, 2));
    shape.router.balancer_period = Some(millis(200));
    let mut world = World::new(shape, dice.fork(), false)?;
    world.register_groups(GROUPS)?;
    let installer = world.spawn(world.patient_lock_predictor(), set_up);
    world.finish(&[installer], seconds(60), "creating the collections")?;

    let is_over = Rc::new(Cell::new(false));
    for draw in [draw_move, draw_rival_move] {
        let is_over = is_over.clone();
        world.spawn(world.patient_lock_predictor(), async move |mut driver| {
            while !is_over.get() {
                driver.start_operation();
                let (database, command) = draw(&mut driver);
                driver.call(database, command).await?;
                rest(&mut driver).await;
            }
            Ok(())
        });
    }
    let mut operators = vec![
        world.spawn(world.patient_lock_predictor(), narrow),
        world.spawn(world.patient_lock_predictor(), write_last),
    ];
    for group in ["g0", "g1"] {
        operators.push(world.spawn(world.patient_lock_predictor(), async move |driver| drain(driver, group).await));
    }
    for delay in [10, 100, 300, 1000, 3000, 6000, 6000, 10_000] {
        let is_over = is_over.clone();
        operators.push(world.spawn(world.patient_lock_predictor(), async move |mut driver| {
            while !is_over.get() {
                write_twice(&mut driver, millis(delay)).await?;
            }
            Ok(())
        }));
    }
    Nemesis::new(Weather::draw(&mut dice), dice.fork()).rage(&mut world)?;
    check_stores(&world)?;
    is_over.set(true);
    let finished = world.finish(&operators, seconds(120), "narrowing a zone, and draining a group");
    check_stores(&world).and(finished)
}

fn check_stores(world: &World) -> Result<(), Violation> {
    let has_secret = |bytes: &[u8]| bytes.windows(SECRET.len()).any(|part| part == SECRET.as_bytes());
    for host in world.groups().flatten().filter(|host| !EU_GROUPS.contains(&host.group)) {
        let rows = host.store().map(|store| rows_after_compaction(store.rows())).unwrap_or_default();
        let leak = rows.iter().find(|(_, key, value)| has_secret(key) || has_secret(value));
        ensure!(leak.is_none(), Promise::StaysInZone, "{} has {leak:?}", host.name());
    }
    Ok(())
}

async fn set_up(mut driver: Driver) -> Result<(), Violation> {
    let (parcels, raced) = (namespace("parcels"), namespace("raced"));
    for (group, zone) in [("g0", "eu"), ("g1", "eu"), ("g4", "eu"), ("g2", "late"), ("g3", "late")] {
        insist(&mut driver, ADMIN, doc! {"addShardToZone": group, "zone": zone}).await?;
    }
    let last = namespace("last");
    for name in [&parcels, &last] {
        let range = doc! {"updateZoneKeyRange": name, "min": {"site": 0}, "max": {"site": EU_SITES}, "zone": "eu"};
        insist(&mut driver, ADMIN, range).await?;
    }
    for namespace in [&parcels, &raced, &last] {
        insist(&mut driver, ADMIN, doc! {"shardCollection": namespace, "key": {"site": 1}}).await?;
    }
    insist(&mut driver, ADMIN, doc! {"configureCollectionBalancing": &last, "enableBalancing": false}).await?;
    insist(&mut driver, ADMIN, doc! {"moveChunk": &last, "find": {"site": 0}, "to": "g0"}).await?;
    insist(&mut driver, ADMIN, doc! {"configureChangeStreams": 1, "alwaysOn": true}).await?;
    let index = doc! {"key": {"sender": 1}, "name": "sender", "global": true};
    insist(&mut driver, DATABASE, doc! {"createIndexes": "parcels", "indexes": [index]}).await?;
    let parcel = |site| doc! {"_id": site, "site": site, "sender": if site < EU_SITES { SECRET } else { "anyone" }};
    let documents: Vec<_> = (0..SITES).map(parcel).collect();
    insist(&mut driver, DATABASE, doc! {"insert": "parcels", "documents": documents}).await.map(drop)
}

/// Its receipt has the whole document.
async fn write_twice(driver: &mut Driver, delay: Duration) -> Result<(), Violation> {
    let (field, site) = (driver.dice.pick(&["site", "_id"]), driver.dice.within(0..EU_SITES + 1));
    let mut update = doc! {"$inc": {"scans": 1}};
    if site < EU_SITES && driver.dice.chance(0.2) {
        update.insert("$set", doc! {"site": driver.dice.within(0..EU_SITES)});
    }
    let command = doc! {"findAndModify": "parcels", "query": {field: site}, "update": update};
    driver.start_operation();
    let id = driver.next_id();
    let first = answer(driver, id, &command).await?;
    driver.port.sleep(delay).await;
    let again = answer(driver, id, &command).await?;
    ensure!(first == again, Promise::AppliedOnce, "{command} got {first:?}, and then {again:?}");
    Ok(())
}

/// No move carries this write's receipt: g0 has nothing else by then, and the collection is dropped.
async fn write_last(mut driver: Driver) -> Result<(), Violation> {
    let others = doc! {"find": "chunks", "filter": {"shard": "g0", "ns": {"$ne": namespace("last")}}};
    let active = doc! {"find": "shards", "filter": {"_id": "g0", "draining": {"$ne": true}}};
    await_none(&mut driver, active).await?;
    await_none(&mut driver, others).await?;
    let (id, update) = (driver.next_id(), doc! {"$set": {"sender": SECRET}});
    let command = doc! {"findAndModify": "last", "query": {"site": 0}, "update": update, "upsert": true, "new": true};
    let first = answer(&mut driver, id, &command).await?;
    while driver.call(DATABASE, doc! {"drop": "last"}).await?.success().is_none() {
        driver.back_off().await;
    }
    await_none(&mut driver, doc! {"find": "shards", "filter": {"_id": "g0"}}).await?;
    let again = answer(&mut driver, id, &command).await?;
    ensure!(first == again, Promise::AppliedOnce, "{command} got {first:?}, and then {again:?}");
    Ok(())
}

async fn answer(driver: &mut Driver, id: TransactionId, command: &Document) -> Result<Option<Bson>, Violation> {
    loop {
        let (reply, _) = driver.retryable_write(id, command.clone()).await?;
        let is_given_up = matches!(reply.error(), Some(Code::OutcomeUnknown | Code::TransactionTooOld));
        ensure!(!is_given_up, Promise::SaneReply, "{command} got {reply:?}");
        if let Some(body) = reply.success() {
            return Ok(body.get("value").cloned());
        }
        driver.back_off().await;
    }
}

/// Unlike `insist`, it keeps its session.
async fn await_none(driver: &mut Driver, find: Document) -> Result<(), Violation> {
    loop {
        let reply = driver.call("config", find.clone()).await?;
        let found = reply.success().and_then(|body| body.get_document("cursor").ok()?.get_array("firstBatch").ok());
        if found.is_some_and(Vec::is_empty) {
            return Ok(());
        }
        driver.back_off().await;
    }
}

fn draw_move(driver: &mut Driver) -> (&'static str, Document) {
    let (site, to) = (driver.dice.within(0..SITES), format!("g{}", driver.dice.within(0..GROUPS)));
    (ADMIN, doc! {"moveRange": namespace("parcels"), "min": {"site": site}, "toShard": to})
}

fn draw_rival_move(driver: &mut Driver) -> (&'static str, Document) {
    let to = format!("g{}", driver.dice.within(0..GROUPS));
    (ADMIN, doc! {"moveChunk": namespace("raced"), "find": {"site": 0}, "to": to})
}

/// It only ever narrows, so a late copy of a command changes nothing.
async fn narrow(mut driver: Driver) -> Result<(), Violation> {
    let (min, max) = (doc! {"site": Bson::MinKey}, doc! {"site": Bson::MaxKey});
    let steps = [
        (doc! {"updateZoneKeyRange": namespace("raced"), "min": min, "max": max, "zone": "late"}, &["g2", "g3"][..]),
        (doc! {"removeShardFromZone": "g3", "zone": "late"}, &["g2"]),
    ];
    for (command, allowed) in steps {
        rest(&mut driver).await;
        insist(&mut driver, ADMIN, command).await?;
        let outside = doc! {"find": "chunks", "filter": {"ns": namespace("raced"), "shard": {"$nin": allowed}}};
        let mut times_inside = 0;
        while times_inside < 10 {
            let reply = insist(&mut driver, "config", outside.clone()).await?;
            let found = reply.get_document("cursor").and_then(|cursor| cursor.get_array("firstBatch"));
            let is_inside = found.is_ok_and(Vec::is_empty);
            ensure!(is_inside || times_inside == 0, Promise::StaysInZone, "a range has left {allowed:?}: {reply}");
            times_inside += u32::from(is_inside);
            rest(&mut driver).await;
        }
    }
    Ok(())
}

async fn drain(mut driver: Driver, group: &str) -> Result<(), Violation> {
    let watch = |options| {
        let stages = [doc! {"$changeStream": options}, doc! {"$match": {"fullDocument.before": group}}];
        doc! {"aggregate": "parcels", "pipeline": stages.to_vec(), "cursor": {}}
    };
    let opened = insist(&mut driver, DATABASE, watch(doc! {})).await?;
    let token = opened.get_document("cursor").ok().and_then(|cursor| cursor.get("postBatchResumeToken")).cloned();
    for site in 0..EU_SITES {
        let (query, fields) =
            (doc! {"_id": format!("{group}/{site}"), "site": site}, doc! {"before": group, "sender": SECRET});
        let upsert = doc! {"q": query, "u": {"$setOnInsert": fields}, "upsert": true};
        insist(&mut driver, DATABASE, doc! {"update": "parcels", "updates": [upsert]}).await?;
    }
    let delay = driver.dice.span(seconds(1)..=seconds(3));
    driver.port.sleep(delay).await;
    while insist(&mut driver, ADMIN, doc! {"removeShard": group}).await?.get_str("state").ok() != Some("completed") {
        rest(&mut driver).await;
    }
    let (mut seen, mut cursor) = (BTreeSet::new(), None);
    while seen.len() < EU_SITES as usize {
        let more = cursor.map(|id: i64| doc! {"getMore": id, "collection": "parcels"});
        let reply = driver.call(DATABASE, more.unwrap_or_else(|| watch(doc! {"resumeAfter": &token}))).await?;
        ensure!(reply.error() != Some(Code::ChangeStreamHistoryLost), Promise::ChangeStream, "{group}: {reply:?}");
        let page = reply.success().and_then(|body| body.get_document("cursor").ok());
        cursor = page.and_then(|page| page.get_i64("id").ok());
        let events =
            page.iter().flat_map(|page| page.get_array("firstBatch").or(page.get_array("nextBatch"))).flatten();
        let keys = events.filter_map(|event| event.as_document()?.get_document("documentKey").ok());
        seen.extend(keys.flat_map(|key| key.get_str("_id")).map(str::to_owned));
        rest(&mut driver).await;
    }
    Ok(())
}

async fn insist(driver: &mut Driver, database: &str, command: Document) -> Result<Document, Violation> {
    loop {
        driver.start_operation();
        if let Some(body) = driver.call(database, command.clone()).await?.success() {
            return Ok(body.clone());
        }
        driver.back_off().await;
    }
}

async fn rest(driver: &mut Driver) {
    let pause = driver.dice.span(millis(1)..=millis(300));
    driver.port.sleep(pause).await;
}

fn namespace(name: &str) -> String {
    format!("{DATABASE}.{name}")
}
