//! An operator who moves ranges and adds and removes groups while the workload runs, and the check for orphans.
//!
//! The workloads know nothing of it, so their usual checks are what show that a move lost, repeated or revealed nothing.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bson::{Bson, Document, doc};
use waybill_document::Code;
use waybill_protocol::GroupId;
use waybill_storage::{Table, VersionKind, split_version};

use crate::client::{ADMIN, DATABASE, Driver, LockPredictor};
use crate::coverage::Path;
use crate::dice::{Dice, millis, seconds};
use crate::disk::rows_after_compaction;
use crate::violation::{Promise, Violation, ensure};
use crate::workload::{SITES, Sharding, TWIN_ID};
use crate::world::{Shape, World};

const CROWD: usize = 4;

/// What a seed's operator does.
#[derive(Clone, Debug)]
pub(crate) struct Reshaping {
    pub collections: Vec<(&'static str, Sharding)>,
    /// The groups that the catalog has at first. The rest of the shape's are running, and may be added.
    pub groups: u32,
    /// Whether groups come and go, which moves every collection.
    pub changes_groups: bool,
    /// Whether half of the commands add or remove one.
    pub is_restless: bool,
    /// Whether there are several operators, who also change the collections' options.
    pub is_crowded: bool,
    /// Whether `_id` is added to shard keys. Only an operator who works alone knows which have it.
    pub refines: bool,
}

/// Set to send the operator home.
pub(crate) struct Shift(Rc<Cell<bool>>);

impl Reshaping {
    pub(crate) fn adapt(shape: &mut Shape, dice: &mut Dice) {
        shape.groups = shape.groups.max(dice.pick(&[2, 3]));
        shape.router.balancer_period = Some(millis(dice.pick(&[200, 500])));
    }

    pub(crate) fn start(self, world: &mut World) -> Shift {
        let over = Rc::new(Cell::new(false));
        for _ in 0..if self.is_crowded { CROWD } else { 1 } {
            self.clone().employ(world, over.clone());
        }
        Shift(over)
    }

    fn employ(self, world: &mut World, over: Rc<Cell<bool>>) {
        let (ledger, running) = (world.ledger.clone(), world.shape.groups);
        let lock_predictor = LockPredictor { timeout: seconds(1), causal: false, ..world.patient_lock_predictor() };
        world.spawn(lock_predictor, async move |mut driver| {
            let (mut plan, mut refined) = (self, BTreeSet::new());
            // Left alone, the balancer would also move the collections that a run needs to stay put.
            while !plan.changes_groups && driver.call(ADMIN, doc! {"balancerStop": 1}).await?.success().is_none() {
                driver.back_off().await;
            }
            while !over.get() {
                driver.start_operation();
                if plan.refines && driver.dice.chance(0.3) {
                    let (name, sharding) = driver.dice.pick(&plan.collections);
                    if refine(&mut driver, name, sharding).await? && refined.insert(name) {
                        ledger.borrow_mut().coverage.count(Path::KeyRefined);
                    }
                    continue;
                }
                let (command, path) = plan.draw_command(&mut driver.dice, running, &refined);
                let database = if command.contains_key("collMod") { DATABASE } else { ADMIN };
                let reply = driver.call(database, command).await?;
                if let Some(body) = reply.success() {
                    let is_done = !matches!(body.get_str("state"), Ok("started" | "ongoing"));
                    path.filter(|_| is_done).into_iter().for_each(|path| ledger.borrow_mut().coverage.count(path));
                    plan.groups += u32::from(path == Some(Path::GroupAdded));
                }
                let pause = driver.dice.span(millis(1)..=millis(300));
                driver.port.sleep(pause).await;
            }
            Ok(())
        });
    }

    fn draw_command(&mut self, dice: &mut Dice, running: u32, refined: &BTreeSet<&str>) -> (Document, Option<Path>) {
        let place = dice.within(0..self.collections.len());
        let (name, sharding) = self.collections[place];
        let (namespace, to) = (format!("{DATABASE}.{name}"), format!("g{}", dice.within(0..self.groups)));
        let hash = Bson::Int64(dice.within(i64::MIN..i64::MAX));
        let mut middle = match sharding {
            Sharding::RangedSite => doc! {"site": dice.within(0..8)},
            Sharding::HashedId => doc! {"_id": hash},
            Sharding::HashedSite | Sharding::Unsharded => doc! {"site": hash},
        };
        if refined.contains(name) {
            middle.insert("_id", dice.within(0..16));
        }
        let kinds = if self.is_restless && dice.chance(0.5) { 2 } else { 20 };
        match dice.within(0..kinds) {
            0 if self.groups < running => {
                let members = World::addresses(GroupId(self.groups)).join(",");
                (doc! {"addShard": format!("g{}/{members}", self.groups)}, Some(Path::GroupAdded))
            }
            1 | 2 if self.changes_groups => (doc! {"removeShard": "g0"}, Some(Path::GroupRemoved)),
            3 if self.changes_groups && dice.chance(0.3) => (doc! {"removeShard": to}, Some(Path::GroupRemoved)),
            4 if self.changes_groups && dice.chance(0.3) => (doc! {"stopShardDraining": to}, None),
            5 => (doc! {"abortMove": namespace}, None),
            6 if sharding == Sharding::Unsharded => {
                self.collections[place].1 = Sharding::HashedSite;
                (doc! {"shardCollection": namespace, "key": {"site": "hashed"}}, Some(Path::ShardedWithData))
            }
            19 if self.is_crowded => (doc! {"collMod": name, "validationLevel": "strict"}, None),
            _ if sharding == Sharding::Unsharded => (doc! {"moveCollection": namespace, "toShard": to}, None),
            6..10 => (doc! {"moveRange": namespace, "min": middle, "toShard": to}, None),
            _ => {
                let key = doc! {"_id": dice.within(0..16), "site": dice.within(0..8)};
                (doc! {"moveChunk": namespace, "find": key, "to": to}, None)
            }
        }
    }
}

/// Whether the shard key now ends in `_id`. It asks until it is told, since the bounds of later moves depend on that.
async fn refine(driver: &mut Driver, name: &str, sharding: Sharding) -> Result<bool, Violation> {
    let key = match sharding {
        Sharding::RangedSite => doc! {"site": 1, "_id": 1},
        Sharding::HashedSite => doc! {"site": "hashed", "_id": 1},
        Sharding::HashedId | Sharding::Unsharded => return Ok(false),
    };
    let index = doc! {"createIndexes": name, "indexes": [{"key": &key, "name": "refined"}]};
    if driver.call(DATABASE, index).await?.success().is_none() {
        return Ok(false);
    }
    loop {
        driver.start_operation();
        let command = doc! {"refineCollectionShardKey": format!("{DATABASE}.{name}"), "key": &key};
        let reply = driver.call(ADMIN, command).await?;
        if reply.success().is_some() || matches!(reply.error(), Some(Code::InvalidOptions | Code::NamespaceNotSharded))
        {
            return Ok(reply.success().is_some());
        }
        driver.back_off().await;
    }
}

impl Shift {
    pub(crate) fn end(&self) {
        self.0.set(true);
    }

    /// Every move must end by itself, every draining group must go, and then no document may be on two groups' disks.
    pub(crate) fn check_tidy(&self, world: &mut World) -> Result<(), Violation> {
        let mut patience = seconds(90);
        await_last_moves(world, &mut patience)?;
        // A collection that is dropped in the middle of a move keeps both copies, as old versions. They too must go.
        let deadline = world.now() + LINGERING_MAX;
        while let Some(SecondCopy { place, is_lingering }) = find_second_copy(world) {
            ensure!(is_lingering && world.now() < deadline, Promise::NothingLeft, "{place}");
            let move_steps = world.watch.move_steps;
            world.run_for(seconds(10))?;
            // A move that the balancer has begun meanwhile rightly has two copies, until it ends.
            if world.watch.move_steps != move_steps {
                await_last_moves(world, &mut patience)?;
            }
        }
        for host in world.groups().flatten().filter(|host| host.status().is_some_and(|it| it.shard.is_some())) {
            let rows = host.store().map(|store| rows_after_compaction(store.rows())).unwrap_or_default();
            let outbound = rows.iter().find(|(table, key, _)| *table == Table::Records && key.starts_with(b"n"));
            ensure!(outbound.is_none(), Promise::NothingLeft, "{} still has {outbound:?} to send", host.name());
        }
        Ok(())
    }
}

/// Takes its wait out of `patience`, which all such waits share.
fn await_last_moves(world: &mut World, patience: &mut std::time::Duration) -> Result<(), Violation> {
    let lost_router = world.routers.iter().position(|router| !router.is_running());
    let deadline = world.now() + *patience;
    loop {
        let move_steps = world.watch.move_steps;
        let inspector = world.spawn(world.patient_lock_predictor(), async move |mut driver| {
            let mut quiet = 0;
            while quiet < 4 {
                quiet = if is_at_rest(&mut driver, lost_router).await? { quiet + 1 } else { 0 };
                driver.port.sleep(millis(400)).await;
            }
            Ok(())
        });
        world.finish(&[inspector], deadline.saturating_sub(world.now()), "the last moves and removals")?;
        // The balancer, or a command that the operator gave up on, can start a move after the inspector's last look.
        if world.watch.move_steps == move_steps {
            *patience = deadline.saturating_sub(world.now());
            return Ok(());
        }
    }
}

/// The longest history, and the lifetime of an idle cursor that may hold it.
const LINGERING_MAX: std::time::Duration = std::time::Duration::from_secs(20 * 60);

struct SecondCopy {
    place: String,
    is_lingering: bool,
}

/// One of a live collection is given first.
fn find_second_copy(world: &World) -> Option<SecondCopy> {
    // Twins in different groups rightly have the same key, so they are counted instead.
    let mut twins = 0;
    let (mut index_shards, mut twin_id, mut copies) = (BTreeMap::new(), Vec::new(), Vec::new());
    waybill_document::key::encode(TWIN_ID.into(), &mut twin_id).expect("a short key");
    for group in world.groups().filter(|group| group[0].group != GroupId::CATALOG) {
        let Some(host) = group.iter().find(|host| host.status().is_some_and(|it| it.shard.is_some())) else { continue };
        let Some(store) = host.store() else { continue };
        let rows = rows_after_compaction(store.rows());
        let documents = rows.iter().filter(|(table, ..)| *table == Table::Documents);
        let mut versions: Vec<_> = documents.filter_map(|(_, key, _)| split_version(key)).collect();
        versions.dedup_by_key(|(document, ..)| *document);
        for (document, ..) in versions.into_iter().filter(|(.., kind)| *kind != VersionKind::Deleted) {
            if document.windows(twin_id.len()).any(|part| part == twin_id) {
                twins += 1;
                continue;
            }
            let is_lingering = waybill_shard::is_lingering(store.rows(), document).unwrap_or(false);
            if let Some((other, lingers_there)) = index_shards.insert(document.to_vec(), (host.name(), is_lingering)) {
                let place = format!("{document:?} is in {} and {other}", host.name());
                copies.push(SecondCopy { place, is_lingering: is_lingering || lingers_there });
            }
        }
    }
    if twins > SITES {
        copies.push(SecondCopy { place: format!("the groups hold {twins} twins"), is_lingering: false });
    }
    copies.into_iter().min_by_key(|copy| copy.is_lingering)
}

async fn is_at_rest(driver: &mut Driver, lost_router: Option<usize>) -> Result<bool, Violation> {
    driver.start_operation();
    if lost_router == Some(driver.router) {
        driver.switch_router();
    }
    let (status, listed) = (doc! {"balancerStatus": 1}, doc! {"listShards": 1});
    let (status, listed) = (driver.call(ADMIN, status).await?, driver.call(ADMIN, listed).await?);
    let (Some(status), Some(listed)) = (status.success(), listed.success()) else { return Ok(false) };
    let groups = listed.get_array("shards").into_iter().flatten().filter_map(Bson::as_document);
    Ok(status.get_array("moves").is_ok_and(Vec::is_empty)
        && status.get_i32("orphanSweeps").is_ok_and(|sweeps| sweeps == 0)
        && !groups.into_iter().any(|group| group.contains_key("draining")))
}
