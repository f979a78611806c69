//! Drives the nodes' cores.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use waybill_node::{
    Drafts, Effect, Fatal, Node, NodeStatus, PeerMessage, Prefetch, PrefetchId, ReplicaStatus, Scanned,
    SecondaryScanned, State,
};
use waybill_protocol::{GroupId, LinkId, LogIndex, MemberId, Request, RouterMessage, encode};
use waybill_storage::{LogError, LogJob};

use super::links::Packet;
use super::workers::Workers;
use super::{Death, Event, MEMBERS, Machine, World};
use crate::coverage::Path;
use crate::dice::{Dice, micros, millis};
use crate::disk::{Disk, SimulatedStore};
use crate::network::Process;
use crate::violation::{Promise, Violation, ensure};

pub(crate) struct NodeHost {
    pub group: GroupId,
    pub member: MemberId,
    pub address: String,
    /// Its predecessor's address.
    pub replaces: Option<String>,
    pub machine: Machine,
    pub disk: Disk,
    /// While set, a sync may take this long.
    pub slow_disk: Option<Duration>,
    pub(super) process: Option<NodeProcess>,
}

pub(super) struct NodeProcess {
    pub workers: Workers,
    pub core: Node<SimulatedStore, Disk, Disk>,
    inbox: Vec<Input>,
    log_job: Option<LogJob>,
    retiring: bool,
}

pub(super) enum Input {
    Router(LinkId, RouterMessage, Drafts),
    LinkClosed(LinkId),
    Peer(PeerMessage),
    PeerLost(MemberId),
    LogDone(Result<(), LogError>),
    Prefetched(PrefetchId),
    Scanned(Scanned),
    SecondaryScanned(SecondaryScanned),
    FreeSpace(u64),
    Retire,
}

impl NodeHost {
    pub(super) fn new(group: GroupId, member: MemberId, dice: Dice) -> Self {
        let address = World::address(group, member.0 as usize);
        Self {
            group,
            member,
            address,
            replaces: None,
            machine: Machine::default(),
            disk: Disk::new(dice),
            slow_disk: None,
            process: None,
        }
    }

    pub(crate) fn name(&self) -> String {
        let place = self.replaces.as_ref().map(|_| format!("@{}", self.address)).unwrap_or_default();
        if self.group == GroupId::CATALOG {
            format!("catalog-{}{place}", self.member)
        } else {
            format!("g{}-{}{place}", self.group, self.member)
        }
    }

    /// A founder, or a replacement that knows that its group has accepted it.
    pub(crate) fn is_seated(&self) -> bool {
        let holder = self.process.as_ref().and_then(|process| process.core.membership().replacement(self.member));
        self.replaces.is_none() || holder.is_some_and(|holder| holder.address == self.address)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn status(&self) -> Option<NodeStatus> {
        Some(self.process.as_ref()?.core.status())
    }

    pub(crate) fn summary(&self) -> String {
        let Some(NodeStatus { replica, prepared, open, .. }) = self.status() else { return "down".to_owned() };
        let ReplicaStatus { state, term, last_index, applied, waiting_for, .. } = replica;
        let waiting = waiting_for.map(|what| format!(", waiting for {what}")).unwrap_or_default();
        format!(
            "{state:?} in term {term}, applied {applied} of {last_index}, {prepared} prepared, {open} open{waiting}"
        )
    }

    pub(crate) fn store(&self) -> Option<&SimulatedStore> {
        Some(self.process.as_ref()?.core.store())
    }

    pub(crate) fn has_caught_up(&self) -> bool {
        self.status().is_some_and(|status| status.replica.state != State::Recovering)
    }
}

impl World {
    /// The nodes of the same group as this one.
    pub(crate) fn group_of(&self, node: usize) -> Range<usize> {
        let first = node - node % self.shape.members;
        first..first + self.shape.members
    }

    /// As `group_of`, in a world of groups of three.
    pub(crate) fn members(node: usize) -> Range<usize> {
        let first = node - node % MEMBERS;
        first..first + MEMBERS
    }

    pub(crate) fn node_index(&self, group: GroupId, member: MemberId) -> usize {
        group.0.min(self.shape.groups) as usize * self.shape.members + member.0 as usize - 1
    }

    /// The member of this node's group that is primary in the latest term that has one.
    pub(crate) fn primary(&self, node: usize) -> Option<usize> {
        let statuses = self.group_of(node).filter_map(|node| Some((self.nodes[node].status()?.replica, node)));
        statuses
            .filter(|(status, _)| status.state == State::Primary)
            .max_by_key(|(status, _)| status.term)
            .map(|(_, node)| node)
    }

    pub(super) fn start_node(&mut self, node: usize) -> Result<(), Violation> {
        let (now, host) = (self.agenda.now(), &mut self.nodes[node]);
        if host.is_running() {
            return Ok(());
        }
        host.machine.start_process(now, &mut self.dice);
        let mut config = self.shape.node.clone();
        (config.replica.group, config.replica.member) = (host.group, host.member);
        (config.replica.seed, config.replica.bootstrap) = (self.dice.seed(), host.machine.run == 1);
        config.replica.addresses = (1..=self.shape.members).map(|member| Self::address(host.group, member)).collect();
        config.replica.replaces = host.replaces.clone();
        config.replica.addresses[host.member.0 as usize - 1].clone_from(&host.address);
        config.shard.required_format = host.formats().required;
        if self.shape.has_zones {
            config.replica.place = waybill_protocol::Place::named(&host.member.to_string(), "");
        }
        let store = SimulatedStore::open(host.disk.clone(), self.shape.miss_chance);
        match Node::open(config, store, host.disk.clone(), host.disk.clone(), host.machine.clock.read(now)) {
            Ok(core) => {
                host.process = Some(NodeProcess {
                    core,
                    workers: Workers::default(),
                    inbox: Vec::new(),
                    log_job: None,
                    retiring: false,
                })
            }
            Err(fatal) => return self.fail_node(node, &fatal),
        }
        self.note(format_args!("{} starts", self.nodes[node].name()));
        self.wake_by(Process::Node(node), now);
        Ok(())
    }

    pub(super) fn stop_node(&mut self, node: usize, death: Death) {
        self.tally_node(node);
        let host = &mut self.nodes[node];
        if let Some(process) = host.process.take() {
            let steps = process.log_job.map(|job| job.steps).unwrap_or_default();
            let reached = self.dice.within(0..=steps.len());
            let _ = steps[..reached].iter().try_for_each(|step| step.run(&mut host.disk));
            if death == Death::Killed {
                self.hang_up_on_peers(node);
            }
        }
        let mut drive = self.nodes[node].disk.drive();
        drive.lose_process();
        if death == Death::PowerLoss {
            drive.lose_power();
        }
    }

    pub(super) fn hang_up_on_peers(&mut self, node: usize) {
        let slot = self.slot_of(node);
        let peers = self.group_of(slot).filter(|&peer| peer != slot).flat_map(|peer| self.claimants(peer));
        for peer in peers.collect::<Vec<_>>() {
            let packet = Packet::PeerLost { node: peer, member: self.nodes[node].member };
            self.send(Process::Node(node), Process::Node(peer), packet);
        }
    }

    /// As on SIGTERM, followed by a supervisor's restart.
    pub(crate) fn retire(&mut self, node: usize) {
        self.tell_node(node, Input::Retire);
    }

    pub(super) fn tell_node(&mut self, node: usize, input: Input) {
        if let Some(process) = &mut self.nodes[node].process {
            process.inbox.push(input);
            self.wake_by(Process::Node(node), Duration::ZERO);
        }
    }

    pub(super) fn run_node(&mut self, node: usize) -> Result<(), Violation> {
        let host = &mut self.nodes[node];
        let Some(NodeProcess { core, inbox, retiring, .. }) = &mut host.process else { return Ok(()) };
        let now = host.machine.clock.read(self.agenda.now());
        let mut settling = self.watch.renewals.as_mut().map(|renewals| (renewals, core.status().replica.last_index));
        for input in inbox.drain(..) {
            if let (
                Some((renewals, _)),
                Input::Router(_, RouterMessage::Request { request: Request::Read(_), .. }, _),
            ) = (&mut settling, &input)
            {
                renewals.note_read(host.group, host.member, self.agenda.now());
            }
            match input {
                Input::Router(link, message, drafts) => core.handle_drafted(now, link, message, drafts),
                Input::Scanned(scanned) => core.handle_scanned(now, scanned),
                Input::SecondaryScanned(scanned) => core.handle_secondary_scanned(scanned),
                Input::LinkClosed(link) => core.handle_link_closed(now, link),
                Input::Peer(message) => core.handle_peer_message(now, message),
                Input::PeerLost(member) => core.handle_peer_lost(now, member),
                Input::LogDone(result) => core.handle_log_done(now, result),
                Input::Prefetched(id) => core.handle_prefetched(now, id),
                Input::FreeSpace(bytes) => core.handle_free_space(bytes),
                Input::Retire => {
                    *retiring = true;
                    core.retire(now);
                }
            }
        }
        if let Err(fatal) = core.flush(now) {
            return self.fail_node(node, &fatal);
        }
        if let Some((renewals, before)) = settling {
            for index in before.0 + 1..=core.status().replica.last_index.0 {
                renewals.note_logged(host.group, host.member, LogIndex(index), self.agenda.now());
            }
        }
        let effects: Vec<_> = std::iter::from_fn(|| core.poll_effect()).collect();
        let applied = std::mem::take(&mut core.store_mut().newly_applied);
        let (timeout, retired) = (host.machine.clock.true_time(core.poll_timeout()), *retiring && core.is_retired());

        if self.is_upgrading && !applied.is_empty() {
            self.nodes[node].check_mark()?;
        }
        self.watch_applied(node, applied)?;
        effects.into_iter().try_for_each(|effect| self.carry_out(node, effect))?;
        if retired {
            self.restart_later(node);
        } else {
            self.wake_by(Process::Node(node), timeout);
        }
        Ok(())
    }

    fn carry_out(&mut self, node: usize, effect: Effect) -> Result<(), Violation> {
        match effect {
            Effect::ToRouter { link, message } => {
                self.watch_leadership(node, &message)?;
                self.send_to_router(link, &message);
            }
            // The answer to a forgery. A server has no link for it either.
            Effect::ToPeer(message) if !(1..=self.shape.members as u64).contains(&message.to.0) => {}
            Effect::ToPeer(message) => {
                let (peer, bytes) =
                    (self.node_index(self.nodes[node].group, message.to), Bytes::from(encode(&message)));
                self.record(&bytes, |world| {
                    format!("{} > {}: {message:?}", world.nodes[node].name(), world.nodes[peer].name())
                });
                for peer in self.claimants(peer) {
                    self.send(
                        Process::Node(node),
                        Process::Node(peer),
                        Packet::Peer { node: peer, bytes: bytes.clone(), sender: self.nodes[node].formats() },
                    );
                }
            }
            Effect::WriteLog(job) => {
                let host = &mut self.nodes[node];
                let outstanding = host.process.as_mut().and_then(|process| process.log_job.replace(job));
                assert!(outstanding.is_none(), "{} issued two log jobs at once", host.name());
                let duration = self.dice.span(micros(100)..=host.slow_disk.unwrap_or(self.shape.sync_time_max));
                self.agenda.after(duration, Event::LogJobDone { node, run: host.machine.run });
            }
            Effect::Scan(job) => self.begin_scan(node, job),
            Effect::SecondaryScan(job) => self.begin_secondary_scan(node, job),
            Effect::Prefetch(Prefetch { id, misses }) => {
                let host = &self.nodes[node];
                assert!(!misses.is_empty(), "{} parked a request with nothing to fetch", host.name());
                let duration = self.dice.span(micros(100)..=host.slow_disk.unwrap_or(self.shape.sync_time_max));
                self.agenda.after(duration, Event::Prefetched { node, run: host.machine.run, id });
            }
        }
        Ok(())
    }

    pub(super) fn finish_log_job(&mut self, node: usize, run: u32) {
        self.disown_predecessors(node);
        let host = &mut self.nodes[node];
        if let Some(job) =
            host.process.as_mut().filter(|_| host.machine.run == run).and_then(|process| process.log_job.take())
        {
            let result = job.run(&mut host.disk);
            self.tell_node(node, Input::LogDone(result));
        }
    }

    pub(super) fn finish_prefetch(&mut self, node: usize, run: u32, id: PrefetchId) {
        if self.nodes[node].machine.run == run {
            self.tell_node(node, Input::Prefetched(id));
        }
    }

    /// The work of a server's and a store's other threads.
    pub(super) fn keep_up(&mut self, node: usize) -> Result<(), Violation> {
        let delay = millis(self.dice.within(50..400));
        self.agenda.after(delay, Event::Upkeep { node });
        let host = &mut self.nodes[node];
        let Some(process) = host.process.as_mut().filter(|_| !host.machine.paused) else { return Ok(()) };
        let dropped = process.core.store_mut().work_in_background(self.dice.chance(0.05), self.dice.chance(0.1));
        if let Some(damage) = process.core.store().stumble_on_damage().filter(|_| self.dice.chance(0.1)) {
            process.core.handle_store_error(damage);
        }
        // Some groups are left with none of their reserve, and others with enough to finish their transactions.
        let little = if host.group.0.is_multiple_of(2) { 200 << 20 } else { 0 };
        let free_bytes = if host.disk.drive().short_of_space { little } else { u64::MAX };
        self.ledger.borrow_mut().coverage.add(Path::RowCompacted, dropped);
        self.tell_node(node, Input::FreeSpace(free_bytes));
        self.watch_status(node)
    }

    fn fail_node(&mut self, node: usize, fatal: &Fatal) -> Result<(), Violation> {
        let host = &self.nodes[node];
        if !self.slots().contains(&node) && fatal.0.contains("has been replaced") {
            self.ledger.borrow_mut().coverage.count(Path::PredecessorStopped);
            // A supervisor may keep bringing it back.
            if self.dice.chance(0.6) {
                self.restart_later(node)
            } else {
                self.stop(Process::Node(node), Death::Killed)
            }
            return Ok(());
        }
        // The operator empties it and starts it again, so that its group grows once more.
        if host.member.0 as usize > MEMBERS
            && self.voters_min == MEMBERS
            && fatal.0.starts_with("this node has been re")
        {
            self.restart_later(node);
            self.nodes[node].disk = Disk::new(self.dice.fork());
            self.ledger.borrow_mut().coverage.count(Path::PredecessorStopped);
            return Ok(());
        }
        let is_refused = host.replaces.is_some() && fatal.0.contains("refuses this replacement");
        let excused = host.disk.drive().has_failed || host.disk.drive().full || is_refused;
        ensure!(excused, Promise::KeepsRunning, "{} stopped on a sound disk: {fatal}", host.name());
        self.note(format_args!("{} stops: {fatal}", host.name()));
        self.ledger.borrow_mut().coverage.count(Path::StoppedByFault);
        self.restart_later(node);
        Ok(())
    }

    fn restart_later(&mut self, node: usize) {
        self.stop(Process::Node(node), Death::Killed);
        let delay = self.dice.span(millis(10)..=millis(1000));
        self.agenda.after(delay, Event::Restart { node });
    }
}
