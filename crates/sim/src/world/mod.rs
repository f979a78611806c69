//! A whole cluster and its clients in one thread.
//!
//! The world plays the part of `waybill-server`: it passes input to the cores and carries out their effects. Input
//! waits in a process's inbox until the process wakes, so batching and pauses come about as they do on a machine.

mod builds;
mod clients;
mod forgery;
mod links;
mod nodes;
mod renewals;
mod replacements;
mod routers;
mod watch;
mod workers;

use std::fmt;
use std::hash::Hasher;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHasher;
use waybill_node::NodeConfig;
use waybill_protocol::{GroupId, MemberId};

pub(crate) use builds::NEXT_FORMAT;
pub(crate) use clients::ClientId;
pub(crate) use nodes::NodeHost;
pub(crate) use watch::Stage;

use crate::agenda::Agenda;
use crate::clock::MachineClock;
use crate::dice::{Dice, micros, millis};
use crate::network::{CutId, Network, Process};
use crate::patience::Patience;
use crate::violation::{Promise, Violation, ensure};
use crate::workload::SharedLedger;

pub(crate) const MEMBERS: usize = 3;
/// Far more than any run needs, so that a livelock fails in place of hanging.
const EVENTS_MAX: u64 = 5_000_000;

/// The cluster's size and settings, none of which may change an answer.
#[derive(Clone, Debug)]
pub(crate) struct Shape {
    /// Besides the catalog's.
    pub groups: u32,
    /// Of each group. Any beyond three join it once it has formed.
    pub members: usize,
    pub routers: usize,
    pub workers: usize,
    /// Each member of a group is in a zone of its own, so routers spread the primaries.
    pub has_zones: bool,
    /// Otherwise every machine begins with the last release. See `builds`.
    pub has_next_build: bool,
    pub latency_max: Duration,
    /// From a client to its router, if that is not a trip over the network.
    pub client_latency: Option<Duration>,
    pub sync_time_max: Duration,
    /// The chance that any one row is not in memory, whatever has been prefetched.
    pub miss_chance: f64,
    /// That a worker drafts a request.
    pub draft_chance: f64,
    /// Each node's identity and seed are filled in when it starts.
    pub node: NodeConfig,
    pub router: waybill_router::Config,
}

pub(crate) struct World {
    pub shape: Shape,
    pub dice: Dice,
    pub ledger: SharedLedger,
    pub network: Network<links::Packet>,
    /// Group after group, and the catalog's last; then nodes that have been replaced.
    pub nodes: Vec<NodeHost>,
    pub routers: Vec<routers::RouterHost>,
    /// The share of clients' calls whose connection breaks.
    pub client_trouble: f64,
    pub patience: Patience,
    pub stores_dates: bool,
    /// No group has fewer.
    pub voters_min: usize,
    pub prefers_secondaries: bool,
    is_upgrading: bool,
    pub watch: watch::Watch,
    pub forger: Option<crate::Forger>,
    agenda: Agenda<Event>,
    links: Vec<links::Link>,
    clients: Vec<clients::ClientHost>,
    trace: Trace,
}

enum Event {
    Wake(Process),
    Packet(links::Packet),
    Dial(links::Dialer),
    LogJobDone { node: usize, run: u32 },
    Prefetched { node: usize, run: u32, id: waybill_node::PrefetchId },
    WorkerStep { node: usize, run: u32 },
    Upkeep { node: usize },
    Restart { node: usize },
    Upgrade,
    ToRouter { router: usize, run: u32, input: routers::Input },
    ToClient { client: ClientId, wait: u64, reply: Option<Bytes> },
}

/// What a node's machine and a router's have in common.
#[derive(Default)]
pub(crate) struct Machine {
    pub clock: MachineClock,
    pub paused: bool,
    /// See `builds`.
    has_next_build: bool,
    /// Counts the starts of its process.
    run: u32,
    wake_at: Option<Duration>,
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Death {
    /// The kernel closes its sockets, and keeps its files and its mark.
    Killed,
    /// Nobody is told.
    PowerLoss,
}

struct Trace {
    hash: FxHasher,
    events: u64,
    printed: bool,
}

impl World {
    pub(crate) fn new(shape: Shape, mut dice: Dice, print_trace: bool) -> Result<Self, Violation> {
        let groups = (0..shape.groups).map(GroupId).chain([GroupId::CATALOG]);
        let members = groups.flat_map(|group| (1..=shape.members as u64).map(move |member| (group, MemberId(member))));
        let mut world = Self {
            nodes: members.map(|(group, member)| NodeHost::new(group, member, dice.fork())).collect(),
            routers: (0..shape.routers).map(|_| Default::default()).collect(),
            network: Network::new(dice.fork(), shape.latency_max),
            ledger: SharedLedger::default(),
            client_trouble: 0.0,
            patience: Patience::default(),
            stores_dates: false,
            voters_min: MEMBERS,
            prefers_secondaries: false,
            is_upgrading: false,
            watch: watch::Watch::default(),
            forger: None,
            agenda: Agenda::default(),
            links: Vec::new(),
            clients: Vec::new(),
            trace: Trace { hash: FxHasher::default(), events: 0, printed: print_trace },
            shape,
            dice,
        };
        for process in world.processes() {
            world.machine(process).has_next_build = world.shape.has_next_build;
        }
        for node in 0..world.nodes.len() {
            world.start_node(node)?;
            world.agenda.after(millis(node as u64), Event::Upkeep { node });
        }
        (0..world.routers.len()).for_each(|router| world.start_router(router));
        Ok(world)
    }

    pub(crate) fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub(crate) fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Says whether `done` came true within `limit`. It is asked after every event, so it must be cheap.
    pub(crate) fn run_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now() + limit;
        while !done(self) {
            let Some(event) = self.agenda.next(deadline) else { return Ok(false) };
            self.trace.events += 1;
            ensure!(self.trace.events < EVENTS_MAX, Promise::Progress, "a livelock at {:?}", self.now());
            self.dispatch(event)?;
        }
        Ok(true)
    }

    /// Like `run_until`, for a condition that is too dear to ask so often.
    pub(crate) fn poll_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now() + limit;
        while !done(self) {
            if self.now() >= deadline {
                return Ok(false);
            }
            self.run_for(millis(50))?;
        }
        Ok(true)
    }

    fn dispatch(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Wake(process) => return self.wake(process),
            Event::Packet(packet) => {
                self.deliver_forgery_of(&packet);
                self.deliver(packet);
            }
            Event::Dial(dialer) => self.dial(dialer),
            Event::LogJobDone { node, run } => self.finish_log_job(node, run),
            Event::Prefetched { node, run, id } => self.finish_prefetch(node, run, id),
            Event::WorkerStep { node, run } => self.step_worker(node, run),
            Event::Upkeep { node } => return self.keep_up(node),
            Event::Upgrade => return self.upgrade_one(),
            Event::Restart { node } => return self.start_node(node),
            Event::ToRouter { router, run, input } if self.routers[router].machine.run == run => {
                self.tell_router(router, input)
            }
            Event::ToRouter { .. } => {}
            Event::ToClient { client, wait, reply } => return self.resume_client(client, wait, reply),
        }
        Ok(())
    }

    fn wake(&mut self, process: Process) -> Result<(), Violation> {
        let now = self.now();
        let machine = self.machine(process);
        if machine.wake_at.take_if(|time| *time == now).is_none() || machine.paused {
            return Ok(());
        }
        match process {
            Process::Node(node) => self.run_node(node),
            Process::Router(router) => self.run_router(router),
        }
    }

    /// The small delay lets input gather, and lets time pass for a core that always has more to do.
    fn wake_by(&mut self, process: Process, time: Duration) {
        let time = time.max(self.now() + micros(self.dice.within(10..100)));
        let wake_at = &mut self.machine(process).wake_at;
        if wake_at.is_none_or(|sooner| time < sooner) {
            *wake_at = Some(time);
            self.agenda.at(time, Event::Wake(process));
        }
    }

    pub(crate) fn machine(&mut self, process: Process) -> &mut Machine {
        match process {
            Process::Node(node) => &mut self.nodes[node].machine,
            Process::Router(router) => &mut self.routers[router].machine,
        }
    }

    pub(crate) fn processes(&self) -> Vec<Process> {
        (0..self.nodes.len()).map(Process::Node).chain((0..self.routers.len()).map(Process::Router)).collect()
    }

    pub(crate) fn stop(&mut self, process: Process, death: Death) {
        self.note(format_args!("{}: {death:?}", self.name(process)));
        self.machine(process).paused = false;
        match process {
            Process::Node(node) => self.stop_node(node, death),
            Process::Router(router) => self.stop_router(router, death),
        }
        self.drop_links_of(process, death);
    }

    /// Does nothing if it is running.
    pub(crate) fn start(&mut self, process: Process) -> Result<(), Violation> {
        match process {
            Process::Node(node) => self.start_node(node)?,
            Process::Router(router) => self.start_router(router),
        }
        Ok(())
    }

    pub(crate) fn resume(&mut self, process: Process) {
        self.machine(process).paused = false;
        self.wake_by(process, Duration::ZERO);
    }

    pub(crate) fn mend(&mut self, cut: CutId) {
        for (from, to, packet) in self.network.mend(cut) {
            self.send(from, to, packet);
        }
    }

    pub(crate) fn name(&self, process: Process) -> String {
        match process {
            Process::Node(node) => self.nodes[node].name(),
            Process::Router(router) => format!("router-{router}"),
        }
    }

    pub(crate) fn note(&self, line: fmt::Arguments<'_>) {
        if self.trace.printed {
            println!("{:10.6} {line}", self.now().as_secs_f64());
        }
    }

    /// Adds a message to the trace, whose hash shows whether two runs were the same.
    fn record(&mut self, bytes: &[u8], describe: impl FnOnce(&Self) -> String) {
        self.trace.hash.write_u128(self.agenda.now().as_nanos());
        self.trace.hash.write(bytes);
        if self.trace.printed {
            self.note(format_args!("{}", describe(self)));
        }
    }

    pub(crate) fn trace_hash(&self) -> u64 {
        self.trace.hash.finish()
    }
}

impl Machine {
    fn start_process(&mut self, now: Duration, dice: &mut Dice) {
        self.run += 1;
        self.clock.start_process(now, dice);
    }
}
