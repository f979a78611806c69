//! What changes in the main workload when indexes are global. Its checks do not: an answer that an index has narrowed must
//! fit the history like any other.
//!
//! Entries are never removed, so with a few fixed tags every lookup would soon point to every group, and a lost entry
//! would go unseen. Here the tags in use drift upwards, so most of a value's entries are new.

use std::time::Duration;

use bson::{Bson, doc};

use super::reads::{Form, View, parse_cursor};
use super::schema::create_index;
use super::{Client, Kind, Sharding, Workload};
use crate::client::{ADMIN, DATABASE};
use crate::coverage::Path;
use crate::dice::{Dice, micros, millis};
use crate::faults::Weather;
use crate::history::Operation;
use crate::model::{Collection, Effect, Filter, Row};
use crate::violation::{Promise, Violation, ensure, violation};
use crate::world::{Shape, Stage};

#[derive(Clone, Copy, Debug)]
pub(crate) struct GlobalIndexes {
    /// How often a new tag comes into use, and the oldest goes out.
    drift: Duration,
    tags_in_use: i32,
    pub changes_pins: bool,
    /// Some clients do nothing but `race`.
    pub has_races: bool,
}

/// On each beat, racers write and chasers read a tag that has never been used.
const RACE_BEAT: Duration = millis(70);
/// Above all that drift.
const FIRST_RACE_TAG: i32 = 100_000;

impl GlobalIndexes {
    pub(crate) fn adapt_shape(shape: &mut Shape, dice: &mut Dice) {
        // With five, a list of two values is worth looking up.
        shape.groups = dice.pick(&[2, 3, 3, 4, 5, 5]);
        shape.routers = shape.routers.max(2);
        let router = &mut shape.router;
        router.balancer_period = Some(millis(dice.pick(&[200, 500])));
        router.global_indexes_from_groups = dice.pick(&[2, 2, 2, 3]);
        router.documents_per_fill_step = dice.pick(&[1, 3, 1000]);
        (router.stale_entries_min, router.rounds_per_wear_check) = dice.pick(&[(0, 2), (0, 10), (10_000, 60)]);
    }

    pub(crate) fn adapt(workload: &mut Workload, weather: &mut Weather, dice: &mut Dice) {
        let (drift, tags_in_use) = (millis(dice.pick(&[200, 1000, 4000])), dice.pick(&[1, 2, 3]));
        workload.global =
            Some(Self { drift, tags_in_use, changes_pins: dice.chance(0.5), has_races: dice.chance(0.7) });
        workload.clients = workload.clients.max(5);
        workload.accounts = workload.accounts.max(dice.pick(&[6, 16]));
        if workload.accounts_sharding == Sharding::Unsharded {
            workload.accounts_sharding = Sharding::HashedId;
        }
        use Kind::*;
        let reads = [Scan, Scan, IndexAgainstScan, IndexAgainstScan];
        workload.kinds.extend(reads.into_iter().chain([KeyedUpdate, ItemWrite, MixedTransaction]));
        weather.stages.extend(Stage::OF_GLOBAL_INDEXES.repeat(3));
    }

    pub(super) fn tag(&self, now: Duration, dice: &mut Dice) -> i32 {
        (now.as_millis() / self.drift.as_millis()) as i32 + dice.within(0..self.tags_in_use)
    }
}

impl Form {
    pub(super) fn page_by_balance(dice: &mut Dice) -> Self {
        let sort = Some(("balance", dice.pick(&[1, -1])));
        Self {
            batch_size: dice.pick(&[1, 100, 100]),
            sort,
            skip: dice.pick(&[0, 0, 1]),
            limit: Some(dice.within(1..=3)),
        }
    }
}

impl Client {
    /// It shares its period with the index manager, which must run.
    pub(crate) async fn stop_balancer(mut self) -> Result<(), Violation> {
        self.must(ADMIN, doc! {"balancerStop": 1}).await
    }

    /// Makes indexes global and local again, hides them, and gives one's name to another.
    pub(crate) async fn change_pins(mut self) -> Result<(), Violation> {
        while !self.closing() {
            let pause = self.driver.dice.span(millis(100)..=millis(1500));
            self.driver.port.sleep(pause).await;
            self.driver.start_operation();
            let dice = &mut self.driver.dice;
            let collection = dice.pick(&[Collection::Accounts, Collection::Accounts, Collection::Items]);
            let name = dice.pick(&["tag_1", "tag_1_balance_-1"]);
            let commands = match dice.within(0..10) {
                0 => {
                    let key = dice.pick(&[doc! {"tag": 1, "balance": -1}, doc! {"tag": "hashed", "balance": 1}]);
                    let name = "tag_1_balance_-1";
                    let create = doc! {"createIndexes": collection.name(), "indexes": [{"key": key, "name": name}]};
                    vec![doc! {"dropIndexes": collection.name(), "index": name}, create]
                }
                1 => [true, false]
                    .map(|hidden| doc! {"collMod": collection.name(), "index": {"name": name, "hidden": hidden}})
                    .into(),
                // Every item has an array there. The index is pinned, or it would soon be withdrawn.
                2 => {
                    let create = create_index(Collection::Items, doc! {"tag": 1, "log": 1}, false);
                    let pin = doc! {"name": "tag_1_log_1", "global": true};
                    vec![create, doc! {"collMod": Collection::Items.name(), "index": pin}]
                }
                _ => {
                    let pin = dice.pick(&[Bson::from(true), "auto".into(), false.into()]);
                    vec![doc! {"collMod": collection.name(), "index": {"name": name, "global": pin}}]
                }
            };
            for command in commands {
                if !self.closing() && self.driver.call(DATABASE, command).await?.success().is_some() {
                    self.count(Path::PinChanged);
                }
            }
        }
        Ok(())
    }

    /// Gives a document a key that no entry leads to yet, just as others look it up.
    pub(crate) async fn race(mut self, owner: i32) -> Result<(), Violation> {
        self.owner = owner;
        while let Some(collection) = self.await_race().await {
            let write = match collection {
                Collection::Accounts => {
                    let (key, effect) = (self.account(), Effect::Add { amount: 1, tag: self.race_tag });
                    self.new_write(Filter::one(key, true), effect)
                }
                Collection::Items => self.item_change(),
            };
            // An item's order is its writer's only if each write sees the one before.
            if self.driver.dice.chance(0.5) || collection == Collection::Items && !self.driver.lock_predictor.causal {
                self.write_alone(write).await?;
            } else {
                let mut open = self.open();
                self.write_within(&mut open, write).await?;
                self.finish(open).await?;
            }
        }
        Ok(())
    }

    /// Reads the tag that is being written, or one whose entries faults have had time to lose.
    pub(crate) async fn chase(mut self) -> Result<(), Violation> {
        while let Some(collection) = self.await_race().await {
            let tag = self.tag() - if self.driver.dice.chance(0.25) { 2 * self.driver.dice.within(1..10) } else { 0 };
            self.compare_with_scan(Filter { tags: Some(tag..=tag), ..Filter::all(collection) }, millis(30)).await?;
        }
        Ok(())
    }

    /// Gives the next beat's collection, until it is time to stop.
    async fn await_race(&mut self) -> Option<Collection> {
        let (now, jitter) = (self.driver.port.now(), self.driver.dice.span(micros(200)..=millis(20)));
        let beat = (now.as_millis() / RACE_BEAT.as_millis()) as u32 + 1;
        self.driver.port.sleep(RACE_BEAT * beat + jitter - now).await;
        self.driver.start_operation();
        self.race_tag = Some(FIRST_RACE_TAG + beat as i32);
        (!self.closing()).then_some([Collection::Accounts, Collection::Items][beat as usize % 2])
    }

    /// For one tag or two: mostly those in use, and otherwise any that has been.
    pub(super) fn filter_by_tag(&mut self) -> Filter {
        let (newest, dice) = (self.tag(), &mut self.driver.dice);
        let tag = match dice.within(0..10) {
            0..6 => newest,
            6..9 => (newest - dice.within(1..4)).max(0),
            _ => dice.within(0..=newest),
        };
        Filter {
            tags: Some(tag..=tag + i32::from(dice.chance(0.2))),
            balance_min: dice.chance(0.1).then(|| dice.within(0..30)),
            balance_max: dice.chance(0.1).then(|| dice.within(0..30)),
            ..Filter::all(dice.pick(&[Collection::Accounts, Collection::Accounts, Collection::Items]))
        }
    }

    pub(super) async fn index_against_scan(&mut self) -> Result<(), Violation> {
        let filter = self.filter_by_tag();
        self.compare_with_scan(filter, millis(500)).await
    }

    /// A query or a count by index, and later a plain scan at the same time. It finds whatever has slipped in beneath.
    async fn compare_with_scan(&mut self, filter: Filter, pause_max: Duration) -> Result<(), Violation> {
        let frontier = std::mem::take(&mut self.frontier);
        let (index, mut time) = (self.begin(Operation::default()), None);
        let mut count = None;
        if self.driver.dice.chance(0.3) {
            (count, time) = self.count_matches(&filter).await?.unzip();
        } else {
            self.find(index, View::Snapshot(&mut time), filter.clone()).await?;
        }
        if time.is_some() {
            let pause = self.driver.dice.span(pause_max / 10..=pause_max);
            self.driver.port.sleep(pause).await;
            self.driver.switch_router();
            let form = Form { batch_size: 100, sort: None, skip: 0, limit: None };
            let all = self.find_as(index, View::Snapshot(&mut time), Filter::all(filter.collection), form).await?;
            if let Some((count, all)) = count.zip(all) {
                let rows = all.iter().filter_map(|document| Row::parse(filter.collection, document));
                let matches = rows.filter_map(|(key, row)| filter.select(key, Some(row))).count();
                ensure!(count == matches, Promise::Snapshot, "{filter:?} counted {count} at {time:?} among {all:?}");
                self.count(Path::CountCompared);
            }
            self.find(index, View::Snapshot(&mut time), filter).await?;
        }
        self.frontier = frontier;
        Ok(())
    }

    /// With the time that it counted at.
    async fn count_matches(&mut self, filter: &Filter) -> Result<Option<(usize, Bson)>, Violation> {
        let command = doc! {
            "aggregate": filter.collection.name(), "pipeline": [{"$match": filter.document()}, {"$count": "n"}],
            "cursor": {}, "readConcern": {"level": "snapshot"},
        };
        let reply = self.driver.call(DATABASE, command).await?;
        let Some(body) = reply.success() else { return Ok(None) };
        let counted = parse_cursor(body).and_then(|(cursor, _, batch)| {
            let count = batch.first().map_or(Ok(0), |row| row.get_i32("n")).ok()?;
            Some((count as usize, cursor.get("atClusterTime")?.clone()))
        });
        counted.map(Some).ok_or_else(|| violation!(Promise::SaneReply, "{body}"))
    }
}
