//! Random commands, several at once over a few names and amid faults. Some one order of their steps must explain every answer.
//!
//! `WAYBILL_ORDER_SEEDS=1000..2000` runs other seeds. A run that fails prints all that it did.

mod faults;
mod model;
mod oracle;
mod perform;
mod workload;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::{GroupId, Instant, Timestamp};
use waybill_router::{Advice, Config, Error, Result, Signature};

use self::faults::{Fault, Faults};
use self::model::{Answer, Command, NAMES};
use self::oracle::{Oracle, Outcome, Ticket};
use self::perform::{Sending, check_soundness};
use self::workload::{GROUPS, Workload};
use crate::client::id;
use crate::cluster::{Cluster, Pending, ROUTERS};
use crate::jitter::{Dice, Jitter};

const SEEDS: &str = "0..24";
const COMMANDS: Ticket = 150;
const RUNNING_MAX: usize = 6;
/// With this many unknown outcomes, no router is made to lose another.
const UNKNOWN_MAX: usize = 2;
/// Faults can keep cutting a command short. They stop while one is this old, and it must then end within as long again.
const PATIENCE: Duration = Duration::from_secs(45);

#[test]
fn some_order_explains_every_answer() {
    let seeds = std::env::var("WAYBILL_ORDER_SEEDS").unwrap_or(SEEDS.to_owned());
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

struct Run {
    dice: Dice,
    cluster: Cluster,
    workload: Workload,
    faults: Faults,
    oracle: Oracle,
    running: BTreeMap<Ticket, Running>,
    begun: Ticket,
    /// Retryable writes and snapshot reads, which must give the same answers when they are sent again.
    repeatable: Vec<(Sending, Answer)>,
    seen: (Timestamp, Option<Signature>),
    /// How many commands may be new at once, and about how many milliseconds pass between bursts.
    width: usize,
    pace: u64,
    /// Whether a router may die with a command whose outcome nobody can then learn.
    loses_outcomes: bool,
    padding: usize,
    log: Vec<String>,
}

struct Running {
    sending: Sending,
    router: usize,
    since: Instant,
    pending: Pending<Result<(Answer, Timestamp)>>,
    /// Of a repeat, which the oracle does not hear of.
    expected: Option<Answer>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut dice = Dice(seed.wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let balancer_period = dice.one_in(2).then_some(Duration::from_millis(300));
        let (follows_fastest_clock, forgets_soon) = (!dice.one_in(3), dice.one_in(7));
        let mut cluster = Cluster::configured(GROUPS, |config| Config {
            transit_bytes_max: 60_000,
            balancer_period,
            follows_fastest_clock,
            retry_window: if forgets_soon { Duration::from_secs(2) } else { config.retry_window },
            ..config
        });
        cluster.rows_per_turn = 6;
        cluster.jitter = Jitter::new(!dice.0, dice.pick(&[0, 20, 100, 300]), dice.pick(&[0, 0, 20, 100]));
        let clocks_disagree = dice.one_in(3);
        for group in (0..GROUPS).map(GroupId).chain([GroupId::CATALOG]) {
            cluster.set_clock_ahead(group, dice.span(if clocks_disagree { &[1, 3000, 6000] } else { &[1] }));
            cluster.elect(group);
        }
        Self {
            cluster,
            workload: Workload::new(&mut dice),
            faults: Faults::new(&mut dice),
            oracle: Oracle::new(),
            running: BTreeMap::new(),
            begun: 0,
            repeatable: Vec::new(),
            seen: (Timestamp::ZERO, None),
            width: dice.pick(&[2, 3, 4]),
            pace: dice.pick(&[3, 3, 30, 100, 300]),
            loses_outcomes: dice.one_in(3),
            padding: dice.pick(&[0, 0, 0, 9000]),
            log: Vec::new(),
            dice,
        }
    }

    fn go(&mut self) {
        while self.begun < COMMANDS || !self.running.is_empty() {
            if self.oracle.is_overwhelmed() {
                return;
            }
            let oldest = self.running.values().map(|it| self.cluster.instant() - it.since).max().unwrap_or_default();
            assert!(oldest < 2 * PATIENCE, "a command goes on without faults: {:?}", self.running.keys());
            if self.begun < COMMANDS && oldest < PATIENCE {
                self.maybe_begin();
                self.maybe_cause_fault();
            }
            self.pass();
            let ended = self.running.iter().filter(|(_, it)| it.pending.is_done()).map(|(ticket, _)| *ticket);
            ended.collect::<Vec<_>>().into_iter().for_each(|ticket| self.end(ticket));
        }
        if self.unknown() == 0 {
            (0..6000).for_each(|_| self.pass());
            for name in 0..NAMES.len() {
                self.cluster
                    .run(1, async move |client| check_soundness(&mut client.begin().await?, name).await)
                    .unwrap();
            }
        }
    }

    fn pass(&mut self) {
        self.faults.tend(&mut self.cluster);
        self.cluster.pass(1);
    }

    /// How many commands have ended with no known outcome.
    fn unknown(&self) -> usize {
        self.oracle.running().count() - self.running.values().filter(|it| it.expected.is_none()).count()
    }

    fn maybe_begin(&mut self) {
        let since = self.cluster.instant();
        let new = self.running.values().filter(|it| since - it.since < Duration::from_millis(150)).count();
        let is_in_burst = !self.running.is_empty() && self.begun % 8 < 5;
        if !self.running.is_empty() && self.oracle.is_strained()
            || new >= self.width
            || self.running.len() >= RUNNING_MAX
            || !self.dice.one_in(if is_in_burst { 3 } else { self.pace })
        {
            return;
        }
        let (sending, expected) = if !self.repeatable.is_empty() && self.dice.one_in(10) {
            let (sending, answer) = self.dice.pick(&self.repeatable[self.repeatable.len().saturating_sub(8)..]);
            (sending, Some(answer))
        } else {
            let Some(command) = self.workload.pick(&mut self.dice, &self.oracle) else { return };
            self.oracle.begin(self.begun, command.clone());
            (Sending { command, id: id(self.begun + 1), seen: self.seen, padding: self.padding }, None)
        };
        self.send(self.begun, sending, since, expected);
        self.begun += 1;
    }

    fn send(&mut self, ticket: Ticket, sending: Sending, since: Instant, expected: Option<Answer>) {
        let (router, copy) = (self.dice.below(ROUTERS as u64) as usize, sending.clone());
        self.note(format!("#{ticket} to router {router}: {:?}", sending.command));
        let pending = self.cluster.start(router, async move |client| copy.send(client).await);
        self.running.insert(ticket, Running { sending, router, since, pending, expected });
    }

    fn maybe_cause_fault(&mut self) {
        match self.faults.maybe_cause(&mut self.dice, &mut self.cluster) {
            None => {}
            Some(Fault::Caused(what)) => self.note(what),
            Some(Fault::Restart(router)) => {
                let may_repeat =
                    |it: &Running| is_retryable(&it.sending.command) || changes_nothing(&it.sending.command);
                let may_lose = self.loses_outcomes && self.unknown() < UNKNOWN_MAX;
                if !may_lose && !self.running.values().filter(|it| it.router == router).all(may_repeat) {
                    return;
                }
                self.cluster.restart_router(router);
                self.note(format!("router {router} restarts"));
                let lost: Vec<_> = self.running.extract_if(.., |_, it| it.router == router).collect();
                for (ticket, mut lost) in lost.into_iter().filter(|(_, it)| may_repeat(it)) {
                    if !is_retryable(&lost.sending.command) {
                        lost.sending.id = id(COMMANDS + 1 + self.dice.below(1 << 30) as u32);
                    }
                    self.send(ticket, lost.sending, lost.since, lost.expected);
                }
            }
        }
    }

    fn end(&mut self, ticket: Ticket) {
        let Running { mut sending, router, since, pending, expected } = self.running.remove(&ticket).unwrap();
        let result = self.cluster.finish(pending);
        self.note(format!("  #{ticket} {:?} => {result:?}", sending.command));
        let (worker, command) = (self.cluster.worker(router), &sending.command);
        if let (time, Some(signature)) = (worker.cluster_time(), worker.sign_time(worker.cluster_time()))
            && time > self.seen.0
        {
            self.seen = (time, Some(signature));
        }
        let (outcome, time) = match result {
            Err(error) if is_retryable(command) && error.advice == Advice::RepeatWrite => {
                // A new router has refused it for its time, and a driver's retry has the one that came with that.
                if error.cause.message.contains("send it again") {
                    sending.seen = self.seen;
                }
                return self.send(ticket, sending, since, expected);
            }
            Err(error) => (outcome_of_error(command, &error), Timestamp::ZERO),
            Ok(_) if leaves_no_trace(command) => (Some(Outcome::NoEffect), Timestamp::ZERO),
            Ok((answer, time)) => (Some(Outcome::Answered(answer)), time),
        };
        let Some(outcome) = outcome else { return };
        if let Some(expected) = expected {
            return assert!(
                outcome == Outcome::NoEffect || outcome == Outcome::Answered(expected),
                "#{ticket} differs"
            );
        }
        self.oracle.end(ticket, &outcome).unwrap_or_else(|possible| panic!("nothing explains #{ticket}: {possible}"));
        match (command, outcome) {
            (&Command::Snapshot(name), Outcome::Answered(answer)) => {
                self.repeatable.push((
                    Sending { command: Command::SnapshotAgain(name, time), seen: self.seen, ..sending },
                    answer,
                ));
            }
            (command, Outcome::Answered(answer)) if is_retryable(command) => self.repeatable.push((sending, answer)),
            _ => {}
        }
    }

    fn note(&mut self, what: String) {
        self.log.push(format!("{:?} {what}", self.cluster.instant()));
    }
}

/// `None` if it may yet take effect.
fn outcome_of_error(command: &Command, error: &Error) -> Option<Outcome> {
    use Command::*;
    let code = error.cause.code;
    assert_ne!(code, Code::InternalError, "{error:?}");
    Some(match (command, code) {
        _ if changes_nothing(command) => Outcome::NoEffect,
        (InsertBoth { .. } | IncrementBoth { .. }, _) if error.advice == Advice::RepeatCommit => return None,
        (InsertBoth { .. } | IncrementBoth { .. }, _) => Outcome::NoEffect,
        (_, Code::HostUnreachable) => return None,
        (WriteMany { .. } | Merge { .. }, _) | (Switch { .. }, Code::IndexBuildAborted) => Outcome::Stopped,
        (Out { .. } | Shard { .. } | UniqueIndex { .. }, _) | (Rename { .. }, Code::NamespaceExists) => {
            Outcome::NoEffect
        }
        (
            _,
            Code::NamespaceNotFound
            | Code::NamespaceExists
            | Code::DocumentValidationFailure
            | Code::CommandNotSupportedOnView,
        ) => Outcome::Answered(Answer::Refused(code.0)),
        _ => Outcome::NoEffect,
    })
}

fn is_retryable(command: &Command) -> bool {
    matches!(command, Command::Write { is_retryable: true, .. })
}

/// Nothing that the model has, that is.
fn changes_nothing(command: &Command) -> bool {
    use Command::*;
    matches!(command, Find { .. } | Count(_) | Union(..) | Join(..) | Snapshot(_) | SnapshotAgain(..) | ReadBoth { .. })
        || matches!(command, Backup | Figures(_) | Describe(_) | List)
        || matches!(command, Split { .. } | Move { .. } | AbortMove(_) | RemoveGroup(_))
}

/// Whether its success tells the model nothing.
fn leaves_no_trace(command: &Command) -> bool {
    use Command::*;
    matches!(command, Split { .. } | Move { .. } | AbortMove(_) | RemoveGroup(_))
        || matches!(command, Shard { .. } | UniqueIndex { .. } | InsertBoth { commits: false, .. })
}
