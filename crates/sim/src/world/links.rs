//! Connections from routers to nodes, and the packets that processes exchange.
//!
//! Each end of a link learns by itself that it has closed, so a node may still be reading an old link while the
//! router is already using a new one.

use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::{LinkId, MemberId, NodeMessage, RouterMessage, decode, encode};

use super::{Death, Event, World, nodes, routers};
use crate::dice::millis;
use crate::network::Process;

#[derive(Clone, Copy)]
pub(super) struct Link {
    dialer: Dialer,
    /// The node that answered.
    host: usize,
    open_at_router: bool,
    open_at_node: bool,
}

/// One worker's wish for a link to one node.
#[derive(Clone, Copy)]
pub(super) struct Dialer {
    pub router: usize,
    pub run: u32,
    pub worker: usize,
    pub node: usize,
    /// Counts the addresses that the worker has wished to reach that member at.
    pub wish: usize,
}

/// A packet with no bytes closes its link.
#[derive(Clone)]
pub(crate) enum Packet {
    Peer { node: usize, bytes: Bytes, sender: super::builds::Formats },
    PeerLost { node: usize, member: MemberId },
    ToNode { link: LinkId, bytes: Option<Bytes> },
    ToRouter { link: LinkId, bytes: Option<Bytes> },
}

const REDIAL: Duration = millis(100);
const DECODES: &str = "a message decodes as it was encoded";

impl World {
    pub(super) fn dial(&mut self, dialer: Dialer) {
        let Dialer { router, run, worker, node, wish } = dialer;
        if !self.routers[router].is_running() || self.routers[router].machine.run != run {
            return;
        }
        let Some(address) =
            self.routers[router].wishes[&(worker, node)].split_last().filter(|(_, earlier)| earlier.len() == wish)
        else {
            return;
        };
        let mut hosts = self.claimants(node);
        hosts.retain(|&host| self.nodes[host].address == *address.0);
        if wish > 0 {
            self.close_earlier_links(dialer);
        }
        let answers = |&host: &usize| {
            self.nodes[host].is_running()
                && self.nodes[host].formats().required <= self.routers[router].machine.newest_format()
                && self.network.connects(Process::Router(router), Process::Node(host))
        };
        let Some(host) = hosts.into_iter().find(answers) else { return self.agenda.after(REDIAL, Event::Dial(dialer)) };
        let link = LinkId(self.links.len() as u64);
        self.links.push(Link { dialer, host, open_at_router: true, open_at_node: true });
        self.tell_router(router, routers::Input::LinkUp { worker, node, link });
    }

    fn close_earlier_links(&mut self, wanted: Dialer) {
        for link in self.links_of(Process::Router(wanted.router)) {
            let Dialer { worker, node, wish, .. } = self.links[link.0 as usize].dialer;
            if (worker, node) == (wanted.worker, wanted.node) && wish < wanted.wish {
                self.deliver(Packet::ToRouter { link, bytes: None });
                self.hang_up_on_node(link);
            }
        }
    }

    /// Links that the router still believes in lead to the machine that they were made with.
    pub(super) fn move_links(&mut self, from: usize, to: usize) {
        self.links.iter_mut().filter(|link| link.host == from).for_each(|link| link.host = to);
    }

    pub(super) fn send(&mut self, from: Process, to: Process, packet: Packet) {
        let agenda = &mut self.agenda;
        self.network.carry(agenda.now(), from, to, packet, |time, packet| agenda.at(time, Event::Packet(packet)));
    }

    pub(super) fn send_to_node(&mut self, link: LinkId, message: &RouterMessage) {
        let (router, node) = self.ends(link);
        let bytes = Bytes::from(encode(message));
        self.record(&bytes, |world| format!("{} > {} on {link}: {message:?}", world.name(router), world.name(node)));
        self.watch_router_message(router, node, message);
        self.draft(self.links[link.0 as usize].host, link, &bytes);
        self.send(router, node, Packet::ToNode { link, bytes: Some(bytes) });
    }

    pub(super) fn send_to_router(&mut self, link: LinkId, message: &NodeMessage) {
        let (router, node) = self.ends(link);
        let bytes = Bytes::from(encode(message));
        self.record(&bytes, |world| format!("{} > {} on {link}: {message:?}", world.name(node), world.name(router)));
        self.watch_node_message(router, node, message);
        if self.links[link.0 as usize].open_at_node {
            self.send(node, router, Packet::ToRouter { link, bytes: Some(bytes) });
        }
    }

    pub(super) fn deliver(&mut self, packet: Packet) {
        match packet {
            Packet::Peer { node, sender, .. } if !self.greet_peer(node, sender) => {}
            Packet::Peer { node, bytes, .. } => {
                self.tell_node(node, nodes::Input::Peer(decode(&bytes).expect(DECODES)))
            }
            Packet::PeerLost { node, member } => self.tell_node(node, nodes::Input::PeerLost(member)),
            Packet::ToNode { link, bytes } => {
                let Link { host: node, open_at_node, .. } = self.links[link.0 as usize];
                match bytes {
                    Some(bytes) if open_at_node => {
                        let undrafted = || (decode(&bytes).expect(DECODES), Default::default());
                        let (message, drafts) = self.take_drafted(node, link, &bytes).unwrap_or_else(undrafted);
                        self.serve_formats(node, link, &message);
                        self.tell_node(node, nodes::Input::Router(link, message, drafts))
                    }
                    Some(_) if self.nodes[node].is_running() => self.hang_up_on_router(link),
                    None if open_at_node => {
                        self.links[link.0 as usize].open_at_node = false;
                        self.tell_node(node, nodes::Input::LinkClosed(link));
                    }
                    _ => {}
                }
            }
            Packet::ToRouter { link, bytes } => {
                let Link { dialer, open_at_router, .. } = self.links[link.0 as usize];
                let Dialer { router, worker, node, .. } = dialer;
                match bytes {
                    Some(bytes) if open_at_router => {
                        let message = decode(&bytes).expect(DECODES);
                        self.tell_router(router, routers::Input::Message { worker, node, message });
                    }
                    Some(_) if self.routers[router].is_running() => self.hang_up_on_node(link),
                    None if open_at_router => {
                        self.links[link.0 as usize].open_at_router = false;
                        self.tell_router(router, routers::Input::LinkDown { worker, node });
                        let delay = self.dice.span(millis(1)..=REDIAL);
                        self.agenda.after(delay, Event::Dial(dialer));
                    }
                    _ => {}
                }
            }
        }
    }

    pub(super) fn drop_links_of(&mut self, process: Process, death: Death) {
        for link in self.links_of(process) {
            let state = &mut self.links[link.0 as usize];
            match process {
                Process::Node(_) => state.open_at_node = false,
                Process::Router(_) => state.open_at_router = false,
            }
            match (death, process) {
                (Death::Killed, Process::Node(_)) => self.hang_up_on_router(link),
                (Death::Killed, Process::Router(_)) => self.hang_up_on_node(link),
                (Death::PowerLoss, _) => {}
            }
        }
    }

    /// Something in the middle resets a process's connections. Routers hear at once, and nodes when they hear.
    pub(crate) fn reset_links(&mut self, process: Process) {
        for link in self.links_of(process) {
            self.deliver(Packet::ToRouter { link, bytes: None });
            self.hang_up_on_node(link);
        }
        if let Process::Node(node) = process {
            self.hang_up_on_peers(node);
        }
    }

    /// Each end gives up the links that cannot carry anything, as kernels do after some seconds of silence.
    pub(crate) fn time_out_links(&mut self) {
        for link in (0..self.links.len() as u64).map(LinkId) {
            let ((router, node), state) = (self.ends(link), self.links[link.0 as usize]);
            if !self.network.connects(router, node) || state.open_at_node != state.open_at_router {
                self.deliver(Packet::ToRouter { link, bytes: None });
                self.deliver(Packet::ToNode { link, bytes: None });
            }
        }
    }

    /// The links that this node has with routers that lack the next build.
    pub(super) fn outdated_links(&self, node: usize) -> Vec<LinkId> {
        let is_outdated =
            |link: &LinkId| !self.routers[self.links[link.0 as usize].dialer.router].machine.has_next_build;
        self.links_of(Process::Node(node)).into_iter().filter(is_outdated).collect()
    }

    pub(super) fn hang_up_on_router(&mut self, link: LinkId) {
        let (router, node) = self.ends(link);
        self.send(node, router, Packet::ToRouter { link, bytes: None });
    }

    fn hang_up_on_node(&mut self, link: LinkId) {
        let (router, node) = self.ends(link);
        self.send(router, node, Packet::ToNode { link, bytes: None });
    }

    fn links_of(&self, process: Process) -> Vec<LinkId> {
        let held = |link: &Link| match process {
            Process::Node(node) => link.open_at_node && link.host == node,
            Process::Router(router) => link.open_at_router && link.dialer.router == router,
        };
        (0..).map(LinkId).zip(&self.links).filter(|(_, link)| held(link)).map(|(id, _)| id).collect()
    }

    fn ends(&self, link: LinkId) -> (Process, Process) {
        let Link { dialer, host, .. } = self.links[link.0 as usize];
        (Process::Router(dialer.router), Process::Node(host))
    }
}
