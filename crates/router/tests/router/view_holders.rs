//! By a seed, a view is changed and read while its view holders and its routers come and go. No read goes by a definition
//! that had been replaced before it began, and at the end the view can be changed and a group removed.
//!
//! `WAYBILL_SPONSOR_SEEDS=1000..2000` runs other seeds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{RangeChoice, View};
use waybill_protocol::{DefinitionRequest, GroupId, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::jitter::{Dice, Jitter};

const SEEDS: &str = "0..20";
const INNER: &str = "freight.inner";
const OUTER: &str = "freight.outer";
const OTHER: &str = "freight.other";
const GROUPS: [GroupId; 4] = [G0, G1, G2, GroupId(3)];
const NEVER: u64 = u64::MAX;

/// A change or a read. It has no edition if the view was dropped.
#[derive(Clone, Copy, Debug)]
struct Event {
    edition: Option<i32>,
    began: u64,
    /// For a change: when it was first known to have been made.
    ended: u64,
}

#[derive(Default)]
struct History {
    clock: Cell<u64>,
    changes: RefCell<Vec<Event>>,
    reads: RefCell<Vec<Event>>,
}

impl History {
    fn tick(&self) -> u64 {
        self.clock.replace(self.clock.get() + 1)
    }

    async fn change(&self, client: Client, source: Option<&str>, how: ViewChange) -> Result<()> {
        let (place, began) = (self.changes.borrow().len(), self.tick());
        let edition = place as i32;
        self.changes.borrow_mut().push(Event { edition: source.map(|_| edition), began, ended: NEVER });
        let mut operation = client.begin().await?;
        if let Some(source) = source {
            let stages = [
                rawdoc! { "$match": { "site": edition % 3 } },
                rawdoc! { "$facet": { "all": [{ "$limit": 1 }] } },
                rawdoc! { "$project": { "edition": { "$literal": edition } } },
            ];
            operation.ddl().define_view(INNER, View::new(source, stages.map(bytes).into()), how).await?;
        } else {
            operation.ddl().drop_collection(INNER).await?;
        }
        self.note_made(place);
        Ok(())
    }

    fn note_made(&self, place: usize) {
        let change = &mut self.changes.borrow_mut()[place];
        change.ended = change.ended.min(self.tick());
    }

    async fn read(&self, client: Client, namespace: &str) -> Result<()> {
        let began = self.tick();
        let mut operation = client.begin().await?;
        let batch = operation.aggregate(namespace, &[], None, Batching::default()).await?;
        operation.succeed();
        let (edition, ended) = (numbers(&batch.documents, "edition").pop(), self.tick());
        self.reads.borrow_mut().push(Event { edition, began, ended });
        edition.into_iter().for_each(|edition| self.note_made(edition as usize));
        Ok(())
    }

    fn stale_read(&self) -> Option<Event> {
        let changes = self.changes.borrow();
        let could_show = |read: &Event, change: &Event| {
            change.edition == read.edition
                && change.began < read.ended
                && !changes.iter().any(|later| change.ended < later.began && later.ended < read.began)
        };
        self.reads.borrow().iter().copied().find(|read| !changes.iter().any(|change| could_show(read, change)))
    }
}

async fn reshape(client: Client, kind: u64, site: i32, group: String) -> Result<()> {
    let mut it = client.begin().await?;
    match kind {
        0 => it.write(OTHER, vec![insert(rawdoc! { "site": site })], true).await.map(drop),
        1 => it.ddl().move_range(OTHER, RangeChoice::Everything, &group).await,
        2 => it.ddl().drop_collection(OTHER).await.map(drop),
        3 => it.ddl().rename_collection(STOCK, OTHER, true).await,
        4 => it.ddl().rename_collection(OTHER, STOCK, false).await,
        5 => it.balancer().remove_group("g0").await.map(drop),
        _ => it.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": site })), &group).await,
    }
}

fn run(seed: u64) {
    let (mut dice, history) = (Dice(seed), Rc::new(History::default()));
    let mut cluster = Cluster::with_balancer(4, Some(Duration::from_secs(2))).split_by_site();
    let change = |cluster: &mut Cluster, router, source: Option<&'static str>, how| {
        let history = history.clone();
        cluster.start(router, async move |it| history.change(it, source, how).await)
    };
    let read = |cluster: &mut Cluster, router, namespace: &'static str, mode| {
        let history = history.clone();
        let session = id(history.tick() as u32).session;
        cluster.start(router, async move |it| history.read(it.in_mode(session, mode), namespace).await)
    };
    let made = change(&mut cluster, 0, Some(dice.pick(&["stock", "other"])), ViewChange::Create);
    cluster.finish(made).unwrap();
    let outer = View::new("inner", Vec::new());
    cluster.run(0, async |it| it.begin().await?.ddl().define_view(OUTER, outer, ViewChange::Create).await).unwrap();
    cluster.jitter = Jitter::new(seed, dice.pick(&[0, 20, 100]), dice.pick(&[0, 50]));

    let mut down = Vec::new();
    for _ in 0..150 {
        let (router, group) = (dice.below(3) as usize, dice.pick(&GROUPS));
        match dice.below(28) {
            0..=3 => drop(change(&mut cluster, router, Some(dice.pick(&["stock", "other"])), ViewChange::Replace)),
            4 => drop(change(&mut cluster, router, dice.pick(&[None, Some("stock")]), ViewChange::Create)),
            5 => drop(change(&mut cluster, router, Some("other"), ViewChange::Create)),
            6..=8 => {
                let (kind, site, group) = (dice.below(10), dice.below(3) as i32, format!("g{}", group.0));
                cluster.start(router, async move |it| reshape(it, kind, site, group).await);
            }
            9 => cluster.restart_router(router),
            10 | 11 => cluster.paused = dice.pick(&[None, Some(router)]),
            12..=14 => {
                let group = dice.pick(&[group, GroupId::CATALOG]);
                cluster.lose_primary(group);
                down.push(group);
            }
            15..=18 => down.drain(..).for_each(|group| cluster.elect(group)),
            19 if !down.contains(&group) => cluster.set_clock_ahead(group, dice.span(&[1, 5000])),
            // So that a renewal of the view holders comes now and then.
            20 if down.is_empty() => cluster.pass(dice.span(&[30_000]).as_millis() as u64),
            // A change loses its router when all the view holders but one have dropped the token.
            21 => {
                let drops_token =
                    |it: &Request| matches!(it, Request::Definition(DefinitionRequest::Probe(probe)) if probe.evicts);
                cluster.lose(move |to, it| if to == group && drops_token(it) { Lose::Request } else { Lose::Nothing });
                change(&mut cluster, router, Some("stock"), ViewChange::Replace);
                cluster.pass(100);
                cluster.restart_router(router);
                cluster.heal();
                cluster.pass(dice.pick(&[0, 31_000]));
            }
            22 if group != G0 && down.is_empty() && cluster.paused.is_none() && dice.one_in(3) => {
                cluster.form_again(group);
                let name = format!("g{}", group.0);
                let add =
                    async move |it: Client| it.begin().await?.ddl().add_group_again(&name, vec![name.clone()]).await;
                cluster.run(router, add).unwrap();
            }
            // One group answers first.
            _ => {
                let others = GROUPS.into_iter().filter(|&other| other != group);
                cluster.lags.extend(others.map(|other| (other, Duration::from_millis(10))));
                cluster.lose_primary(GroupId::CATALOG);
                for router in 0..3 {
                    let transaction = Mode::Transaction { number: 1, start: true, at: None };
                    let mode = dice.pick(&[Mode::Plain, Mode::Snapshot { at: None }, transaction]);
                    read(&mut cluster, router, dice.pick(&[INNER, OUTER]), mode);
                }
                cluster.pass(400);
                cluster.lags.clear();
                cluster.elect(GroupId::CATALOG);
            }
        }
        cluster.pass(dice.span(&[3, 12, 300]).as_millis() as u64);
    }

    cluster.paused = None;
    down.into_iter().for_each(|group| cluster.elect(group));
    cluster.pass(10_000);
    for tries in 0.. {
        let removal = cluster.run(1, async |it| it.begin().await?.balancer().remove_group("g0").await);
        if removal.as_ref().is_ok_and(|it| it.state == RemovalState::Completed) {
            break;
        }
        assert!(tries < 300, "seed {seed}: {removal:?}");
        cluster.pass(1000);
    }
    for source in [None, Some("stock")] {
        let changed = change(&mut cluster, 2, source, ViewChange::Create);
        cluster.finish(changed).unwrap();
    }
    println!("seed {seed}: {} reads", history.reads.borrow().len());
    assert!(history.stale_read().is_none(), "seed {seed}: {:?} after {:?}", history.stale_read(), history.changes);
}

#[test]
fn no_read_goes_by_a_definition_that_has_been_replaced() {
    let seeds = std::env::var("WAYBILL_SPONSOR_SEEDS").unwrap_or(SEEDS.to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}
