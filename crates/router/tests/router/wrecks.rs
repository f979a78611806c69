//! Random transactions and retryable writes, amid moves, renames and faults, while groups are lost and their losses accepted.
//! Each write adds to a field of its own, so the documents that are left show how often it was applied.
//!
//! `WAYBILL_WRECK_SEEDS=1000..2000` runs other seeds. A run that fails prints all that it did.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use bson::{RawArrayBuf, rawdoc};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, GroupId, Instant, SessionId, TransactionId};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Pending, ROUTERS};
use crate::jitter::{Dice, Jitter};

const SEEDS: &str = "0..24";
const NAMES: [&str; 2] = [STOCK, "freight.other"];
const SITES: i32 = 6;
/// The documents from this `_id` on are counters, one at each site. Each job adds its own bit.
const COUNTERS: i32 = 10;
/// These change their sites.
const ROVERS: std::ops::Range<i32> = 20..23;
const JOBS: usize = 60;
const SESSIONS: usize = 5;

#[test]
fn what_is_left_after_a_loss_agrees_with_every_answer() {
    let seeds = std::env::var("WAYBILL_WRECK_SEEDS").unwrap_or(SEEDS.to_owned());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    let fails = |&seed: &u64| {
        let mut run = Run::new(seed);
        let has_failed = catch_unwind(AssertUnwindSafe(|| run.go())).is_err();
        if has_failed {
            println!("{}\nseed {seed} has failed", run.log.join("\n"));
        }
        has_failed
    };
    let failed: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect();
    assert!(failed.is_empty(), "these seeds have failed: {failed:?}");
}

#[derive(Clone, Copy, Debug)]
struct Change {
    document: i32,
    has_key: bool,
    new_site: Option<i32>,
}

#[derive(Clone, Debug)]
struct Job {
    tag: usize,
    id: TransactionId,
    name: &'static str,
    kind: Kind,
    changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Transaction,
    Retryable,
    Plain,
    /// An `updateMany` of all but the counters.
    Many,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Applied,
    NotApplied,
    Unknown,
}

/// A transaction's, once its commit has been sent.
type Token = Rc<RefCell<Option<RecoveryToken>>>;

struct Sending {
    job: Job,
    token: Token,
    router: usize,
    pending: Pending<(Told, Option<Error>)>,
    gives_up_at: Instant,
    tries: u32,
}

impl Job {
    fn statement(&self, Change { document, has_key, new_site }: Change) -> WriteOp {
        let (tag, is_many) = (self.tag, self.kind == Kind::Many);
        let filter = match has_key {
            _ if is_many => rawdoc! { "label": { "$in": uncounted().collect::<RawArrayBuf>() } },
            true => rawdoc! { "_id": document, "site": document % COUNTERS },
            false if tag % 2 == 0 => rawdoc! { "label": document },
            false => rawdoc! { "_id": document },
        };
        let own = bson::RawDocumentBuf::try_from(&bson::doc! { format!("t{tag}"): 1 }).unwrap();
        let change = match new_site {
            Some(site) => rawdoc! { "$inc": own, "$set": { "site": site } },
            None if is_counter(document) => rawdoc! { "$inc": { "count": 1_i64 << tag } },
            None => rawdoc! { "$inc": own },
        };
        update(filter, change, false, is_many)
    }
}

fn uncounted() -> impl Iterator<Item = i32> {
    (0..SITES).chain(ROVERS)
}

fn is_counter(document: i32) -> bool {
    (COUNTERS..ROVERS.start).contains(&document)
}

fn times_applied(document: &Document, tag: usize) -> i64 {
    let document = trusted(document);
    i64::from(document.get_i32(format!("t{tag}")).unwrap_or(0)) + (document.get_i64("count").unwrap() >> tag & 1)
}

impl Job {
    async fn send(self, client: Client, token: Token, is_repeat: bool) -> (Told, Option<Error>) {
        let answer = match self.kind {
            Kind::Transaction => return self.transact(client, token, is_repeat).await,
            Kind::Retryable => self.write(&client.retryable(self.id), self.changes[0]).await,
            Kind::Plain | Kind::Many => self.write(&client, self.changes[0]).await,
        };
        match answer {
            Ok((0, _)) => (Told::NotApplied, None),
            Ok(_) => (Told::Applied, None),
            Err(error) => (Told::Unknown, Some(error)),
        }
    }

    async fn write(&self, client: &Client, change: Change) -> Result<(u64, Option<RecoveryToken>)> {
        let mut operation = client.begin().await?;
        let applied = operation.write(self.name, vec![self.statement(change)], true).await?.remove(0).result?;
        Ok((applied.matched, operation.succeed()))
    }

    async fn transact(&self, client: Client, sent: Token, is_repeat: bool) -> (Told, Option<Error>) {
        let mut token = sent.borrow().clone();
        for (place, &change) in self.changes.iter().enumerate().filter(|_| !is_repeat) {
            let mode = Mode::Transaction { number: self.id.number, start: place == 0, at: None };
            match self.write(&client.in_mode(self.id.session, mode), change).await {
                Ok((1, latest)) => token = latest,
                other => {
                    _ = client.worker.abort_transaction(self.id, token, None).await;
                    return (Told::NotApplied, other.err());
                }
            }
        }
        sent.replace(token.clone());
        match client.worker.commit_transaction(self.id, token, None).await {
            Ok(()) => (Told::Applied, None),
            Err(error) if error.advice == Advice::RerunTransaction => (Told::NotApplied, Some(error)),
            Err(error) => (Told::Unknown, Some(error)),
        }
    }
}

/// Of one router's tasks that are no client's writes.
struct Chore<T> {
    router: usize,
    pending: Pending<T>,
}

struct Run {
    dice: Dice,
    cluster: Cluster,
    groups: u32,
    renames: bool,
    /// The last group is then drained, and a range may be anywhere.
    balances: bool,
    jobs: Vec<Job>,
    told: Vec<(usize, Told)>,
    sessions: [Option<Sending>; SESSIONS],
    /// Their clients have tried another router.
    strays: Vec<Sending>,
    /// Gives the site that it has moved, and where to.
    reshaping: Option<Chore<Option<(i32, GroupId)>>>,
    /// Each read is with how many answers had been given when it began.
    reading: Vec<(usize, Chore<Result<Vec<Document>>>)>,
    snapshots: Vec<(usize, Vec<Document>)>,
    unaccepted: BTreeSet<GroupId>,
    accepting: BTreeMap<GroupId, Chore<Result<()>>>,
    may_be_in: Vec<BTreeSet<GroupId>>,
    may_be_lost: BTreeSet<i32>,
    electing_until: BTreeMap<GroupId, Instant>,
    paused_until: Instant,
    log: Vec<String>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut dice = Dice(seed.wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let groups = dice.pick(&[3, 3, 4]);
        let balancer_period = dice.one_in(3).then_some(Duration::from_millis(100));
        let retry_window = Duration::from_secs(3600);
        let mut cluster = Cluster::configured(groups, |it| Config { retry_window, balancer_period, ..it });
        let home = move |site: i32| GroupId(site as u32 % groups);
        let is_indexed = dice.one_in(3);
        cluster.run(0, async move |client| {
            let mut operation = client.begin().await.unwrap();
            operation.ddl().shard_collection(STOCK, bytes(rawdoc! { "site": 1 }), false).await.unwrap();
            for site in 1..SITES {
                operation.ddl().split(STOCK, bytes(rawdoc! { "site": site })).await.unwrap();
            }
            for site in 0..SITES {
                let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
                operation.ddl().move_range(STOCK, range, &format!("g{}", home(site).0)).await.unwrap();
            }
            if is_indexed {
                let index = bytes(rawdoc! { "key": { "label": 1 }, "name": "label", "global": true });
                operation.ddl().create_indexes(STOCK, vec![index]).await.unwrap();
            }
            for id in (0..SITES).chain(COUNTERS..COUNTERS + SITES).chain(ROVERS) {
                let document = rawdoc! { "_id": id, "site": id % COUNTERS, "label": id, "count": 0_i64 };
                client.write(insert(document)).await.unwrap();
            }
        });
        cluster.jitter = Jitter::new(!dice.0, dice.pick(&[0, 20, 100, 300]), dice.pick(&[0, 0, 20, 100]));
        let clocks_disagree = dice.one_in(3);
        for group in (0..groups).map(GroupId).chain([GroupId::CATALOG]) {
            cluster.set_clock_ahead(group, dice.span(if clocks_disagree { &[1, 300, 3000] } else { &[1] }));
        }
        Self {
            renames: dice.one_in(2),
            balances: balancer_period.is_some(),
            dice,
            cluster,
            groups,
            jobs: Vec::new(),
            told: Vec::new(),
            sessions: Default::default(),
            strays: Vec::new(),
            reshaping: None,
            reading: Vec::new(),
            snapshots: Vec::new(),
            unaccepted: BTreeSet::new(),
            accepting: BTreeMap::new(),
            may_be_in: (0..SITES).map(|site| [home(site)].into()).collect(),
            may_be_lost: BTreeSet::new(),
            electing_until: BTreeMap::new(),
            paused_until: Instant::default(),
            log: Vec::new(),
        }
    }

    fn note(&mut self, event: String) {
        self.log.push(format!("{:?} {event}", self.cluster.instant()));
    }

    fn router(&mut self) -> usize {
        self.dice.below(ROUTERS as u64) as usize
    }

    fn go(&mut self) {
        let (pace, fault_period) = (self.dice.pick(&[2, 10, 50]), self.dice.pick(&[10_000, 300, 60, 20]));
        let (reshape_period, patience) = (self.dice.pick(&[5, 50, 5000]), self.dice.pick(&[3, 100, 1500]));
        let mut losses =
            Vec::from_iter((0..self.dice.pick(&[0, 1, 1, 1, 2])).map(|_| 10 + self.dice.below(45) as usize));
        let (deadline, mut has_stopped_moves) = (self.cluster.instant() + Duration::from_secs(400), false);
        if self.balances {
            let last = format!("g{}", self.groups - 1);
            self.cluster.run(0, async move |it| it.begin().await?.balancer().remove_group(&last).await).unwrap();
        }
        while self.jobs.len() < JOBS || self.is_busy() {
            assert!(self.cluster.instant() < deadline, "it does not end: {:?}", self.unfinished());
            if self.jobs.len() < JOBS {
                if self.dice.one_in(pace) {
                    self.begin_job();
                    self.begin_read();
                }
                if self.dice.one_in(fault_period) {
                    self.cause_fault();
                }
                if self.reshaping.is_none() && self.dice.one_in(reshape_period) {
                    self.begin_reshaping();
                }
            } else if self.reshaping.is_none() && self.unaccepted.is_empty() && !has_stopped_moves {
                // A change of shard key may wait for a move whose router has died, and there may be no balancer.
                has_stopped_moves = true;
                for name in NAMES {
                    self.cluster.start(0, async move |it| it.begin().await?.ddl().abort_move(name).await);
                }
            }
            if losses.last().is_some_and(|&at| at <= self.jobs.len()) && self.dice.one_in(8) {
                losses.pop();
                self.lose_group();
            }
            if self.dice.one_in(patience) {
                self.begin_accepting();
            }
            self.cluster.pass(1);
            self.tend();
        }
        self.check();
    }

    fn is_busy(&self) -> bool {
        self.sessions.iter().any(Option::is_some)
            || self.reshaping.is_some()
            || !self.reading.is_empty()
            || self.cluster.paused.is_some()
            || !(self.strays.is_empty() && self.unaccepted.is_empty() && self.electing_until.is_empty())
    }

    fn unfinished(&self) -> impl std::fmt::Debug {
        let jobs = Vec::from_iter(self.strays.iter().map(|it| (it.job.tag, it.tries)));
        (jobs, self.reshaping.is_some(), self.reading.len(), self.unaccepted.clone())
    }

    fn begin_job(&mut self) {
        let (session, tag, dice) = (self.dice.below(SESSIONS as u64) as usize, self.jobs.len(), &mut self.dice);
        if self.sessions[session].is_some() {
            return;
        }
        let kinds = [Kind::Transaction, Kind::Transaction, Kind::Retryable, Kind::Retryable, Kind::Plain];
        let kind = if dice.one_in(12) { Kind::Many } else { dice.pick(&kinds) };
        let mut changes = Vec::<Change>::new();
        for _ in 0..if kind == Kind::Transaction { 1 + dice.below(3) } else { 1 } {
            let site = dice.below(SITES as u64) as i32;
            let change = match dice.below(5) {
                0 => Change { document: ROVERS.start + dice.below(3) as i32, has_key: false, new_site: Some(site) },
                1 | 2 => Change { document: COUNTERS + site, has_key: !dice.one_in(4), new_site: None },
                _ => Change { document: site, has_key: dice.one_in(2), new_site: None },
            };
            changes.extend(changes.iter().all(|it| it.document != change.document).then_some(change));
        }
        if kind == Kind::Many {
            changes = uncounted().map(|document| Change { document, has_key: false, new_site: None }).collect();
        }
        let name = if self.renames { dice.pick(&NAMES) } else { STOCK };
        let id = TransactionId { session: SessionId([session as u8 + 1; 16]), number: tag as u64 + 1 };
        let job = Job { tag, id, name, kind, changes };
        self.jobs.push(job.clone());
        self.sessions[session] = Some(self.send(job, Token::default(), 0));
    }

    fn send(&mut self, job: Job, token: Token, tries: u32) -> Sending {
        let (router, copies) = (self.router(), (job.clone(), token.clone()));
        self.note(format!("router {router} is sent try {tries} of {job:?}"));
        let pending = self.cluster.start(router, async move |it| copies.0.send(it, copies.1, tries > 0).await);
        let gives_up_at = self.cluster.instant() + self.dice.span(&[30, 500, 5000, 5000]);
        Sending { job, token, router, pending, gives_up_at, tries }
    }

    /// A transaction whose commit has not been sent cannot be sent again.
    fn send_again(&mut self, last: &Sending) -> Option<Sending> {
        let is_repeatable = last.job.kind == Kind::Retryable || last.token.borrow().is_some();
        (is_repeatable && last.tries < 3).then(|| self.send(last.job.clone(), last.token.clone(), last.tries + 1))
    }

    fn begin_read(&mut self) {
        if self.reading.len() < 4 {
            let (router, name) = (self.router(), if self.renames { self.dice.pick(&NAMES) } else { STOCK });
            let (way, reader) = (self.dice.below(4), id(self.log.len() as u32 + 100));
            self.note(format!("router {router} reads in way {way}"));
            let pending = self.cluster.start(router, async move |it| match way {
                0 => read(&it, name, rawdoc! {}).await,
                1 => read(&it, name, rawdoc! { "label": { "$gte": 0 } }).await,
                2 => read(&it.in_mode(reader.session, Mode::Snapshot { at: None }), name, rawdoc! {}).await,
                _ => read(&it.in_transaction(reader), name, rawdoc! {}).await,
            });
            self.reading.push((self.told.len(), Chore { router, pending }));
        }
    }

    fn begin_reshaping(&mut self) {
        let (router, renames) = (self.router(), self.renames && self.dice.one_in(2));
        let (site, to) = (self.dice.below(SITES as u64) as i32, GroupId(self.dice.below(self.groups.into()) as u32));
        self.note(format!(
            "router {router} {}",
            if renames { "renames".into() } else { format!("moves {site} to {to:?}") }
        ));
        if !renames {
            self.may_be_in[site as usize].insert(to);
        }
        let pending = self.cluster.start(router, async move |client| {
            for (name, other) in [(NAMES[0], NAMES[1]), (NAMES[1], NAMES[0])] {
                let (mut it, range) =
                    (client.begin().await.ok()?, RangeChoice::Holding(bytes(rawdoc! { "site": site })));
                if renames && it.ddl().rename_collection(name, other, false).await.is_ok() {
                    break;
                } else if !renames && it.ddl().move_range(name, range, &format!("g{}", to.0)).await.is_ok() {
                    return Some((site, to));
                }
            }
            None
        });
        self.reshaping = Some(Chore { router, pending });
    }

    fn lose_group(&mut self) {
        let group = GroupId(self.dice.below(self.groups.into()) as u32);
        if self.unaccepted.insert(group) {
            self.note(format!("{group:?} is lost"));
            let may_hold = |&site: &i32| self.balances || self.may_be_in[site as usize].contains(&group);
            self.may_be_lost.extend((0..SITES).filter(may_hold));
            self.cluster.jitter.cut(group);
            self.cluster.form_again(group);
        }
    }

    fn begin_accepting(&mut self) {
        let waiting = Vec::from_iter(self.unaccepted.iter().copied().filter(|it| !self.accepting.contains_key(it)));
        if !waiting.is_empty() {
            let (group, router) = (self.dice.pick(&waiting), self.router());
            self.note(format!("router {router} accepts the loss of {group:?}"));
            let name = format!("g{}", group.0);
            let accept =
                async move |it: Client| it.begin().await?.ddl().add_group_again(&name, vec![name.clone()]).await;
            self.accepting.insert(group, Chore { router, pending: self.cluster.start(router, accept) });
        }
    }

    fn cause_fault(&mut self) {
        let (router, until) = (self.router(), self.cluster.instant() + self.dice.span(&[10, 100, 600, 2500]));
        let group = Some(self.dice.below(u64::from(self.groups) + 1) as u32).filter(|&it| it < self.groups);
        let group = group.map_or(GroupId::CATALOG, GroupId);
        match self.dice.below(4) {
            0 if self.electing_until.is_empty() => {
                self.note(format!("{group:?} has no primary until {until:?}"));
                self.cluster.lose_primary(group);
                self.electing_until.insert(group, until);
            }
            1 | 2 if self.cluster.paused.is_none() => {
                self.note(format!("router {router} is paused until {until:?}"));
                (self.cluster.paused, self.paused_until) = (Some(router), until);
            }
            3 if self.cluster.paused != Some(router) => {
                self.note(format!("router {router} restarts"));
                self.cluster.restart_router(router);
                self.strays.retain(|it| it.router != router);
                self.reshaping.take_if(|it| it.router == router);
                self.reading.retain(|(_, it)| it.router != router);
                self.accepting.retain(|_, it| it.router != router);
                for session in 0..SESSIONS {
                    if let Some(dead) = self.sessions[session].take_if(|it| it.router == router) {
                        self.sessions[session] = self.send_again(&dead);
                    }
                }
            }
            _ => {}
        }
    }

    fn tend(&mut self) {
        let now = self.cluster.instant();
        self.cluster.paused.take_if(|_| self.paused_until <= now);
        self.electing_until.extract_if(.., |_, until| *until <= now).for_each(|(group, _)| self.cluster.elect(group));
        for session in 0..SESSIONS {
            if let Some(sent) = self.sessions[session].take_if(|it| it.pending.is_done() || it.gives_up_at <= now) {
                // An answer may be lost on its way to the client.
                if !sent.pending.is_done() || self.dice.one_in(3) {
                    self.sessions[session] = self.send_again(&sent);
                }
                self.strays.push(sent);
            }
        }
        for done in Vec::from_iter(self.strays.extract_if(.., |it| it.pending.is_done())) {
            let (told, error) = self.cluster.finish(done.pending);
            self.note(format!("try {} of job {} is told {told:?} {error:?}", done.tries, done.job.tag));
            self.told.push((done.job.tag, told));
        }
        if let Some(done) = self.reshaping.take_if(|it| it.pending.is_done()) {
            let moved = self.cluster.finish(done.pending);
            self.note(format!("the reshaping ends with {moved:?}"));
            moved.into_iter().for_each(|(site, to)| self.may_be_in[site as usize] = [to].into());
        }
        for (known, done) in self.reading.extract_if(.., |(_, it)| it.pending.is_done()) {
            self.snapshots.extend(self.cluster.finish(done.pending).map(|found| (known, found)));
        }
        for (group, done) in Vec::from_iter(self.accepting.extract_if(.., |_, it| it.pending.is_done())) {
            let accepted = self.cluster.finish(done.pending);
            self.note(format!("the loss of {group:?} is accepted: {accepted:?}"));
            let must_repeat = accepted.is_err_and(|it| !it.cause.message.contains("never used again"));
            self.unaccepted.retain(|&it| it != group || must_repeat);
        }
    }

    fn check(&mut self) {
        self.cluster.pass(6000);
        for job in self.jobs.clone().into_iter().filter(|job| job.kind == Kind::Transaction) {
            let status = self.cluster.run(1, async move |it| it.worker.transaction_status(job.id, None).await);
            self.note(format!("the status of job {} is {status:?}", job.tag));
            // One that was not committed wrote nothing, whatever its statements matched.
            match status.map_err(|it| it.cause.code) {
                Ok(Status::Committed) => self.told.push((job.tag, Told::Applied)),
                Ok(Status::Aborted) => self.told.push((job.tag, Told::NotApplied)),
                other => assert_eq!(other, Err(Code::OutcomeUnknown)),
            }
        }
        let both = async |it: Client, filter: bson::RawDocumentBuf| {
            [read(&it, NAMES[0], filter.clone()).await.unwrap(), read(&it, NAMES[1], filter).await.unwrap()].concat()
        };
        let left = self.cluster.run(2, async move |it| both(it, rawdoc! {}).await);
        let ids = numbers(&left, "_id");
        for site in (0..SITES).filter(|site| !self.may_be_lost.contains(site)) {
            assert!(ids.contains(&site) && ids.contains(&(COUNTERS + site)), "site {site} is lost");
        }
        assert!(!self.may_be_lost.is_empty() || ROVERS.clone().all(|rover| ids.contains(&rover)), "{ids:?}");
        for &id in &ids {
            let found = self.cluster.run(0, async move |it| both(it, rawdoc! { "label": id }).await);
            assert_eq!(numbers(&found, "_id"), [id]);
        }
        self.snapshots.push((self.told.len(), left.clone()));
        for (known, snapshot) in self.snapshots.iter().filter(|(_, found)| !found.is_empty()) {
            let found = numbers(snapshot, "_id");
            assert_eq!(BTreeSet::from_iter(&found).len(), found.len(), "{found:?}");
            assert!(ids.iter().all(|id| found.contains(id)), "a read has only {found:?} of {ids:?}");
            for job in &self.jobs {
                let times = job.times_applied_in(snapshot);
                assert!(times.iter().all(|&it| it <= 1), "job {} is applied twice", job.tag);
                let is_missing = |documents| job.times_applied_in(documents).contains(&0);
                let is_whole = !times.contains(&1) || !is_missing(snapshot) && !is_missing(&left);
                assert!(is_whole || job.kind == Kind::Many, "job {} is half done, or undone", job.tag);
            }
            for &(tag, _) in self.told[..*known].iter().filter(|(_, told)| *told == Told::Applied) {
                assert!(
                    !self.jobs[tag].times_applied_in(snapshot).contains(&0),
                    "a read after {known} of {} answers lacks job {tag}: {:?}",
                    self.told.len(),
                    Vec::from_iter(
                        snapshot.iter().map(|it| (trusted(it).get_i32("_id").unwrap(), times_applied(it, tag)))
                    )
                );
            }
        }
        for &(tag, _) in self.told.iter().filter(|(_, told)| *told == Told::NotApplied) {
            assert!(!self.jobs[tag].times_applied_in(&left).contains(&1), "job {tag} was applied after all");
            let is_transaction = self.jobs[tag].kind == Kind::Transaction;
            let has_two_fates = self.told.contains(&(tag, Told::Applied));
            assert!(!(is_transaction && has_two_fates), "job {tag} has two fates");
        }
        let is_missed = |&(tag, told): &(usize, Told)| {
            let Job { kind, changes, .. } = &self.jobs[tag];
            told == Told::NotApplied && *kind != Kind::Transaction && ids.contains(&changes[0].document)
        };
        assert_eq!(self.told.iter().find(|it| !self.renames && is_missed(it)), None);
    }
}

impl Job {
    fn times_applied_in(&self, documents: &[Document]) -> BTreeSet<i64> {
        let is_changed =
            |it: &&Document| self.changes.iter().any(|change| trusted(it).get_i32("_id").unwrap() == change.document);
        documents.iter().filter(is_changed).map(|document| times_applied(document, self.tag)).collect()
    }
}

async fn read(client: &Client, name: &str, filter: bson::RawDocumentBuf) -> Result<Vec<Document>> {
    let mut operation = client.begin().await?;
    let batch = operation.find(name, find(filter), Batching::default()).await?;
    assert!(batch.cursor.is_none());
    Ok(batch.documents)
}
