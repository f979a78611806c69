//! Drives the routers' cores. A router's workers take turns, in an order drawn from the seed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::{LinkId, MemberId, NodeMessage, Now};
use waybill_router::{Effect, NodeId, Router, Worker};
use waybill_wire::{ConnectionId, Frontend, Service};

use super::links::Dialer;
use super::{ClientId, Death, Event, Machine, World};
use crate::network::Process;
use crate::patience::Patience;
use crate::violation::{Promise, Violation, violation};

#[derive(Default)]
pub(crate) struct RouterHost {
    pub machine: Machine,
    /// For each worker and member, the addresses that it has dialled in this run. The last stands.
    pub(super) wishes: BTreeMap<(usize, usize), Vec<String>>,
    process: Option<RouterProcess>,
}

struct RouterProcess {
    router: Router,
    threads: Vec<Thread>,
    inbox: Vec<Input>,
    /// The worker that took each call in progress, and its request.
    calls: BTreeMap<ConnectionId, (usize, Bytes)>,
}

struct Thread {
    worker: Worker,
    frontend: Frontend,
    links: BTreeMap<usize, LinkId>,
    has_input: bool,
}

pub(super) enum Input {
    Message { worker: usize, node: usize, message: NodeMessage },
    LinkUp { worker: usize, node: usize, link: LinkId },
    LinkDown { worker: usize, node: usize },
    Frame { client: ClientId, wait: u64, frame: Bytes },
    HangUp { client: ClientId, wait: u64 },
}

impl RouterHost {
    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn core(&self) -> Option<&Router> {
        Some(&self.process.as_ref()?.router)
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        // A second panic would abort the whole batch.
        if !std::thread::panicking() {
            self.worker.shut_down();
        }
    }
}

impl World {
    pub(super) fn start_router(&mut self, router: usize) {
        let (time, host) = (self.agenda.now(), &mut self.routers[router]);
        if host.is_running() {
            return;
        }
        host.machine.start_process(time, &mut self.dice);
        host.wishes.clear();
        let config =
            waybill_router::Config { newest_format: host.machine.newest_format(), ..self.shape.router.clone() };
        let (core, service) = (Router::new(config, self.dice.seed()), Service::default());
        let threads = (0..self.shape.workers).map(|_| {
            let worker = core.worker(host.machine.clock.read(time));
            Thread {
                frontend: Frontend::new(&service, worker.clone()),
                worker,
                links: BTreeMap::new(),
                has_input: true,
            }
        });
        host.process =
            Some(RouterProcess { threads: threads.collect(), router: core, inbox: Vec::new(), calls: BTreeMap::new() });
        self.note(format_args!("router-{router} starts"));
        self.wake_by(Process::Router(router), time);
    }

    pub(super) fn stop_router(&mut self, router: usize, death: Death) {
        // A client that would wait for ever has keep-alives to tell it.
        let is_noticed = death == Death::Killed || self.patience != Patience::GivesUp;
        if self.routers[router].process.take().is_some() && is_noticed {
            self.break_calls_to(router);
        }
    }

    pub(super) fn tell_router(&mut self, router: usize, input: Input) {
        if let Some(process) = &mut self.routers[router].process {
            process.inbox.push(input);
            self.wake_by(Process::Router(router), Duration::ZERO);
        }
    }

    pub(super) fn run_router(&mut self, router: usize) -> Result<(), Violation> {
        let Some(mut process) = self.routers[router].process.take() else { return Ok(()) };
        let now = self.routers[router].machine.clock.read(self.now());
        for input in std::mem::take(&mut process.inbox) {
            self.pass_in(&mut process, now, input);
        }
        let mut turns: Vec<_> = (0..process.threads.len()).collect();
        self.dice.shuffle(&mut turns);
        for worker in turns {
            let thread = &mut process.threads[worker];
            if std::mem::take(&mut thread.has_input)
                || thread.worker.poll_timeout().is_some_and(|due| due <= now.instant)
            {
                thread.worker.run(now);
                self.pass_out(&mut process, router, worker)?;
            }
        }
        if let Some(due) = process.threads.iter().filter_map(|thread| thread.worker.poll_timeout()).min() {
            self.wake_by(Process::Router(router), self.routers[router].machine.clock.true_time(due));
        }
        self.routers[router].process = Some(process);
        Ok(())
    }

    fn pass_in(&mut self, process: &mut RouterProcess, now: Now, input: Input) {
        let worker = match input {
            Input::Message { worker, .. } | Input::LinkUp { worker, .. } | Input::LinkDown { worker, .. } => worker,
            Input::Frame { client, wait, ref frame } => {
                let call = (self.dice.within(0..self.shape.workers), frame.clone());
                process.calls.entry(client.connection(wait)).or_insert(call).0
            }
            Input::HangUp { client, wait } => match process.calls.remove(&client.connection(wait)) {
                Some((worker, _)) => worker,
                None => return,
            },
        };
        let id = |node: usize| NodeId { group: self.nodes[node].group, member: self.nodes[node].member };
        let thread = &mut process.threads[worker];
        thread.has_input = true;
        match input {
            Input::Message { node, message, .. } => thread.worker.handle_message(now, id(node), message),
            Input::LinkUp { node, link, .. } => {
                thread.links.insert(node, link);
                thread.worker.handle_link_up(now, id(node));
            }
            Input::LinkDown { node, .. } => {
                thread.links.remove(&node);
                thread.worker.handle_link_down(now, id(node));
            }
            Input::Frame { client, wait, frame } => {
                thread.frontend.handle_opened(client.connection(wait), (std::net::Ipv4Addr::LOCALHOST, 0).into());
                let _ = thread.frontend.handle_frame(client.connection(wait), frame);
            }
            Input::HangUp { client, wait } => thread.frontend.handle_closed(client.connection(wait)),
        }
    }

    fn pass_out(&mut self, process: &mut RouterProcess, router: usize, worker: usize) -> Result<(), Violation> {
        let (thread, run) = (&mut process.threads[worker], self.routers[router].machine.run);
        let mut result = Ok(());
        thread.frontend.drain_effects(|frontend, effect| match effect {
            waybill_wire::Effect::Send { connection, frame, .. } => {
                let (client, wait) = ClientId::of_connection(connection);
                self.answer(client, wait, Some(frame.into()));
                process.calls.remove(&connection);
                frontend.handle_closed(connection);
            }
            waybill_wire::Effect::Close { connection, cause: None }
                if process
                    .calls
                    .remove(&connection)
                    .is_some_and(|(_, request)| may_hang_up(&request, self.patience)) =>
            {
                let (client, wait) = ClientId::of_connection(connection);
                self.answer(client, wait, None);
                frontend.handle_closed(connection);
            }
            other => result = Err(violation!(Promise::SaneReply, "router-{router} gave {other:?}")),
        });
        thread.worker.drain_effects(|effect| match effect {
            Effect::HangUp { .. } => {}
            Effect::Dial { group, addresses } => {
                for (node, address) in self.group_of(self.node_index(group, MemberId(1))).zip(addresses) {
                    let wishes = self.routers[router].wishes.entry((worker, node)).or_default();
                    if wishes.last() != Some(address) {
                        let wish = wishes.len();
                        wishes.push(address.clone());
                        let latency = self.network.latency();
                        self.agenda.after(latency, Event::Dial(Dialer { router, run, worker, node, wish }));
                    }
                }
            }
            Effect::Send { to, message, .. } => {
                let link = thread.links.get(&self.node_index(to.group, to.member));
                self.send_to_node(*link.expect("a router sends only on links that are up"), message);
            }
        });
        result
    }
}

/// A router hangs up on a transaction's statement if too few claim replicas answer, and on nothing else. With no faults, only
/// the statement's own time limit can cause that.
fn may_hang_up(request: &[u8], patience: Patience) -> bool {
    crate::client::frame::decode(request).is_some_and(|(_, command)| {
        let is_ending = ["commitTransaction", "abortTransaction"].iter().any(|name| command.contains_key(name));
        let has_cause = patience != Patience::WaitsInCalm || command.contains_key("maxTimeMS");
        command.contains_key("autocommit") && !is_ending && has_cause
    })
}
