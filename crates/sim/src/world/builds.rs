//! Two builds side by side, and what `waybill-server` does about their formats: marks, greetings and reports.
//!
//! The next build is this code with a higher number. A real link keeps its order, so a peer hears of a mark before all that follows
//! it. Here packets may pass each other, so each says what its sender requires.

use bson::rawdoc;
use waybill_protocol::{LinkId, NodeMessage, OLDEST_FORMAT, RouterMessage, decode};
use waybill_storage::{Store, Table};

use super::links::Packet;
use super::{Death, Event, Machine, NodeHost, World};
use crate::dice::millis;
use crate::network::Process;
use crate::violation::{Promise, Violation, ensure};

pub(crate) const NEXT_FORMAT: u32 = OLDEST_FORMAT + 1;

#[derive(Clone, Copy)]
pub(crate) struct Formats {
    pub required: u32,
    newest: u32,
}

impl Machine {
    pub(super) fn newest_format(&self) -> u32 {
        if self.has_next_build { NEXT_FORMAT } else { OLDEST_FORMAT }
    }
}

impl NodeHost {
    pub(crate) fn formats(&self) -> Formats {
        Formats { required: self.disk.drive().contents.format.max(OLDEST_FORMAT), newest: self.machine.newest_format() }
    }

    pub(super) fn check_mark(&self) -> Result<(), Violation> {
        let row = self.store().and_then(|store| store.rows().get(Table::Records, b"V").ok().flatten());
        let stored = row.map_or(0, |row| decode::<u32>(&row).expect("the group's version decodes"));
        ensure!(stored <= self.formats().required, Promise::Upgrade, "{} stores the version unmarked", self.name());
        Ok(())
    }
}

impl World {
    /// From now on, one process after another is restarted into the next build. A replacement begins with the old one.
    pub(crate) fn begin_upgrade(&mut self) {
        self.is_upgrading = true;
        let pause = self.dice.span(millis(1)..=millis(300));
        self.agenda.after(pause, Event::Upgrade);
    }

    pub(super) fn upgrade_one(&mut self) -> Result<(), Violation> {
        self.begin_upgrade();
        let mut left = self.processes();
        left.retain(|&process| !self.machine(process).has_next_build);
        if left.is_empty() {
            return Ok(());
        }
        // Unlike another group's, these have been part of the cluster from the start.
        let catalog = &self.nodes[Self::members(self.slots().end - 1)];
        let is_mixed = catalog.iter().any(|host| host.replaces.is_none() && !host.machine.has_next_build);
        let is_marked = catalog.iter().any(|host| host.formats().required == NEXT_FORMAT);
        ensure!(!(is_mixed && is_marked), Promise::Upgrade, "there is no way back, though a member has the old build");

        let process = self.dice.pick(&left);
        self.change_build(process, true)
    }

    pub(crate) fn change_build(&mut self, process: Process, has_next_build: bool) -> Result<(), Violation> {
        (self.is_upgrading, self.machine(process).has_next_build) = (true, has_next_build);
        let is_running = match process {
            Process::Node(node) => self.nodes[node].is_running(),
            Process::Router(router) => self.routers[router].is_running(),
        };
        if is_running {
            self.stop(process, Death::Killed);
            self.start(process)?;
        }
        Ok(())
    }

    /// Whether the node has a link with such a peer.
    pub(super) fn greet_peer(&mut self, node: usize, peer: Formats) -> bool {
        let own = self.nodes[node].formats();
        self.require_format(node, peer.required);
        own.required.max(peer.required) <= own.newest.min(peer.newest)
    }

    pub(super) fn serve_formats(&mut self, node: usize, link: LinkId, message: &RouterMessage) {
        match *message {
            _ if self.nodes[node].machine.paused => {}
            RouterMessage::RequireFormat(version) => self.require_format(node, version),
            RouterMessage::Inspect { id, .. } => {
                let Formats { required, newest } = self.nodes[node].formats();
                let report = rawdoc! {
                    "required_format": i64::from(required),
                    "newest_format": i64::from(newest),
                    "routers_format": i64::from(if self.outdated_links(node).is_empty() { newest } else { OLDEST_FORMAT }),
                };
                self.send_to_router(link, &NodeMessage::Report { id, report: report.into_bytes().into() });
            }
            _ => {}
        }
    }

    fn require_format(&mut self, node: usize, version: u32) {
        let host = &mut self.nodes[node];
        let Formats { required, newest } = host.formats();
        let Some(process) = host.process.as_mut().filter(|_| required < version && version <= newest) else { return };
        host.disk.drive().contents.format = version;
        process.core.require_format(version);
        for link in self.outdated_links(node) {
            self.deliver(Packet::ToNode { link, bytes: None });
            self.hang_up_on_router(link);
        }
    }
}
