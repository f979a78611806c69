//! A group is lost for good, perhaps a cluster's only one. Routers die before that, and start after it. Then clients send their
//! commands again, ask what became of them, and write at a snapshot from before.
//!
//! `WAYBILL_LOSS_SEEDS=500` runs more seeds.

use std::cell::Cell;
use std::rc::Rc;

use bson::spec::BinarySubtype;
use bson::{Binary, Bson, Document, doc};
use waybill_document::Code;
use waybill_protocol::{GroupId, Rule};

use crate::client::{ADMIN, DATABASE, Reply, frame};
use crate::dice::{Dice, millis, seconds};
use crate::network::Process;
use crate::violation::{Promise, Violation, ensure, violation};
use crate::world::{Death, Shape, World};

/// The rarest story, in which `JudgeAfterListing` matters, comes up in about one seed of eleven.
const SEEDS: u64 = 72;
const ROUTERS: usize = 2;
const LOST: GroupId = GroupId(0);
const NAME: &str = "papers";

#[test]
fn every_answer_stays_true_after_a_loss() {
    let seeds = std::env::var("WAYBILL_LOSS_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    let failures: Vec<_> = (0..seeds).filter_map(|seed| Some(format!("seed {seed}: {}", play(seed).err()?))).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn switching_off_any_rule_for_outcomes_is_caught() {
    for &rule in Rule::FOR_OUTCOMES {
        Rule::switch_off(Some(rule));
        let promise = match rule {
            Rule::HeedUsedNumbers => Promise::AppliedOnce,
            Rule::CheckWritesSnapshot => Promise::Snapshot,
            _ => Promise::SettledStatus,
        };
        assert!((0..SEEDS).any(|seed| play(seed).is_err_and(|it| it.promise == promise)), "{rule:?}");
    }
}

/// A transaction or a retryable write, in a session of its own. It inserts one document.
struct Job {
    session: Document,
    is_transaction: bool,
    site: i32,
    router: usize,
    /// Only its router and the lost group know of its number.
    is_unclaimed: bool,
}

struct Run {
    world: World,
    dice: Dice,
    groups: i32,
}

fn play(seed: u64) -> Result<(), Violation> {
    let mut run = Run::new(seed)?;
    let before = run.book_in_every_group()?;
    let mut jobs = Vec::new();
    for _ in 0..8 {
        let (is_transaction, site) = (run.dice.chance(0.5), run.dice.within(0..run.groups));
        jobs.push(run.commit(is_transaction, site)?);
    }
    let asked = run.dice.within(0..jobs.len());
    let mut dead = Vec::new();
    if run.dice.chance(0.3) {
        dead.push(run.restart_any()?);
        run.check_status(dead[0], &jobs[asked])?;
    }

    let others = run.world.nodes.iter().enumerate().filter(|(_, host)| host.group != LOST);
    let others: Vec<_> = others.map(|(node, _)| Process::Node(node)).collect();
    let last = Job { is_unclaimed: true, ..run.commit(false, 0)? };
    others.iter().for_each(|&node| run.world.stop(node, Death::Killed));
    let unclaimed = Job { session: run.session(), ..last };
    ensure!(run.send(unclaimed.router, &unclaimed)?, Promise::Progress, "a write needed another group");
    jobs.push(unclaimed);
    if run.dice.chance(0.5) {
        dead.push(run.restart_any()?);
    }
    run.world.form_again(0)?;
    others.into_iter().try_for_each(|node| run.world.start(node))?;
    run.world.run_for(seconds(10))?;
    let members = World::addresses(LOST).join(",");
    run.insist(0, ADMIN, doc! {"addShard": format!("g0/{members}"), "acceptDataLoss": true})?;
    run.world.run_for(seconds(4))?;

    run.check_write_at(before)?;
    run.dice.shuffle(&mut jobs);
    for job in &jobs {
        let router = if run.dice.chance(0.5) { run.restart_any()? } else { run.dice.within(0..ROUTERS) };
        let has_left_no_trace = job.is_unclaimed && dead.contains(&job.router);
        if run.dice.chance(0.4) {
            let has_run = run.call(router, DATABASE, job.statement())?.success().is_some() && job.site == 0;
            ensure!(!has_run || has_left_no_trace, Promise::AppliedOnce, "{} ran again", job.statement());
        }
        run.check_status(router, job)?;
        let pause = run.dice.span(millis(1)..=seconds(2));
        run.world.run_for(pause)?;
    }
    if run.groups == 1 && !dead.is_empty() {
        run.check_nothing_is_new()?;
        run.insist(0, ADMIN, doc! {"forgetUnknownOutcomes": 1})?;
    }
    run.check_new_work()
}

impl Job {
    fn statement(&self) -> Document {
        let insert =
            doc! {"insert": NAME, "documents": [{"site": self.site}], "lsid": &self.session, "txnNumber": 1_i64};
        if self.is_transaction { starting(within(&self.session, insert)) } else { insert }
    }
}

fn within(session: &Document, mut command: Document) -> Document {
    command.extend(doc! {"lsid": session, "txnNumber": 1_i64, "autocommit": false});
    command
}

fn starting(mut command: Document) -> Document {
    command.insert("startTransaction", true);
    command
}

impl Run {
    /// Group N owns site N.
    fn new(seed: u64) -> Result<Self, Violation> {
        let (mut dice, groups) = (Dice::new(seed), 1 + (seed % 3) as u32);
        let mut world = World::new(Shape::new(groups, ROUTERS), dice.fork(), false)?;
        world.register_groups(groups)?;
        let (mut run, namespace) = (Self { world, dice, groups: groups as i32 }, format!("{DATABASE}.{NAME}"));
        run.insist(0, ADMIN, doc! {"shardCollection": &namespace, "key": {"site": 1}})?;
        for site in 1..run.groups {
            run.insist(0, ADMIN, doc! {"split": &namespace, "middle": {"site": site}})?;
        }
        for site in 0..run.groups {
            run.insist(0, ADMIN, doc! {"moveChunk": &namespace, "find": {"site": site}, "to": format!("g{site}")})?;
        }
        Ok(run)
    }

    fn call(&mut self, router: usize, database: &str, mut command: Document) -> Result<Reply, Violation> {
        command.insert("$db", database);
        let reply = Rc::new(Cell::new(None));
        let (slot, request) = (reply.clone(), frame::encode(1, &command));
        let client = self.world.spawn(self.world.patient_lock_predictor(), async move |driver| {
            slot.set(driver.port.call(router, request, seconds(40)).await);
            Ok(())
        });
        self.world.finish(&[client], seconds(60), "a command")?;
        Ok(Reply(reply.take().and_then(|frame| frame::decode(&frame)).map(|(_, body)| body)))
    }

    fn insist(&mut self, router: usize, database: &str, command: Document) -> Result<Document, Violation> {
        let reply = self.call(router, database, command.clone())?;
        reply.success().cloned().ok_or_else(|| violation!(Promise::Progress, "{command} got {reply:?}"))
    }

    fn session(&mut self) -> Document {
        doc! {"id": Binary { subtype: BinarySubtype::Uuid, bytes: self.dice.bytes::<16>().to_vec() }}
    }

    fn restart_any(&mut self) -> Result<usize, Violation> {
        let router = self.dice.within(0..ROUTERS);
        self.world.stop(Process::Router(router), Death::Killed);
        self.world.start(Process::Router(router)).map(|()| router)
    }

    /// Whether it was acknowledged.
    fn send(&mut self, router: usize, job: &Job) -> Result<bool, Violation> {
        let commit = within(&job.session, doc! {"commitTransaction": 1});
        Ok(self.call(router, DATABASE, job.statement())?.success().is_some()
            && (!job.is_transaction || self.call(router, ADMIN, commit)?.success().is_some()))
    }

    fn commit(&mut self, is_transaction: bool, site: i32) -> Result<Job, Violation> {
        let (session, router) = (self.session(), self.dice.within(0..ROUTERS));
        let job = Job { session, is_transaction, site, router, is_unclaimed: self.groups == 1 };
        ensure!(self.send(router, &job)?, Promise::Progress, "{} failed", job.statement());
        Ok(job)
    }

    /// In one transaction. Gives a time after it.
    fn book_in_every_group(&mut self) -> Result<Bson, Violation> {
        let papers: Vec<_> = (0..self.groups).map(|site| doc! {"_id": site, "site": site}).collect();
        let session = self.session();
        self.insist(0, DATABASE, starting(within(&session, doc! {"insert": NAME, "documents": papers})))?;
        let mut reply = self.insist(0, ADMIN, within(&session, doc! {"commitTransaction": 1}))?;
        reply.remove("operationTime").ok_or_else(|| violation!(Promise::SaneReply, "{reply} has no time"))
    }

    fn check_write_at(&mut self, time: Bson) -> Result<(), Violation> {
        let update = doc! {
            "update": NAME,
            "updates": [{"q": {"_id": 0, "site": 0}, "u": {"$set": {"checked": true}}}],
            "readConcern": {"level": "snapshot", "atClusterTime": time},
        };
        let update = starting(within(&self.session(), update));
        let reply = self.call(1, DATABASE, update)?;
        ensure!(reply.success().is_none(), Promise::Snapshot, "a successor answered for an earlier time: {reply:?}");
        Ok(())
    }

    fn ask_status(&mut self, router: usize, session: &Document, number: i64) -> Result<Reply, Violation> {
        self.call(router, ADMIN, doc! {"transactionStatus": 1, "sessionId": session, "transactionNumber": number})
    }

    fn is_called_aborted(&mut self, router: usize, session: &Document, number: i64) -> Result<bool, Violation> {
        let reply = self.ask_status(router, session, number)?;
        Ok(reply.success().is_some_and(|body| body.get_str("status").is_ok_and(|it| it == "aborted")))
    }

    fn check_status(&mut self, router: usize, job: &Job) -> Result<(), Violation> {
        let is_aborted = self.is_called_aborted(router, &job.session, 1)?;
        ensure!(!is_aborted, Promise::SettledStatus, "{} was acknowledged, and is called aborted", job.statement());
        Ok(())
    }

    /// With no claim replica left and a router silent, a commit may be the replay of one that had a later number after it.
    fn check_nothing_is_new(&mut self) -> Result<(), Violation> {
        self.world.run_for(seconds(2))?;
        let job = self.commit(true, 0)?;
        self.world.run_for(seconds(1))?;
        let is_unknown = self.ask_status(0, &job.session, 2)?.error() == Some(Code::OutcomeUnknown);
        ensure!(is_unknown, Promise::SettledStatus, "a number that may have committed is not called unknown");
        Ok(())
    }

    /// A session that has committed since the loss has statuses that settle.
    fn check_new_work(&mut self) -> Result<(), Violation> {
        self.world.run_for(seconds(2))?;
        self.commit(false, 0)?;
        let job = self.commit(true, 0)?;
        self.world.run_for(seconds(1))?;
        ensure!(self.is_called_aborted(0, &job.session, 2)?, Promise::Progress, "an unused number is not aborted");
        Ok(())
    }
}
