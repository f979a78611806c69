//! Nodes that take each other's places.
//!
//! `World::nodes` begins with the node that the operator means to be each member. Those that they replace, or have
//! asked to, come after, on machines of their own: they may be running, and may still be the member.

use std::ops::Range;

use super::{Death, NodeHost, World};
use crate::network::Process;

impl World {
    /// The indexes of the intended members, group after group.
    pub(crate) fn slots(&self) -> Range<usize> {
        0..(self.shape.groups as usize + 1) * self.shape.members
    }

    pub(crate) fn groups(&self) -> impl Iterator<Item = &[NodeHost]> {
        self.nodes[self.slots()].chunks(self.shape.members)
    }

    /// The node itself, or the one that is to replace it.
    pub(crate) fn slot_of(&self, node: usize) -> usize {
        self.node_index(self.nodes[node].group, self.nodes[node].member)
    }

    /// The intended member, and all its predecessors.
    pub(crate) fn claimants(&self, slot: usize) -> Vec<usize> {
        let predecessors = (self.slots().end..self.nodes.len()).filter(|&node| self.slot_of(node) == slot);
        std::iter::once(slot).chain(predecessors).collect()
    }

    /// Once the intended member takes part, its predecessors' syncs make no write durable.
    pub(super) fn disown_predecessors(&self, node: usize) {
        let claimants = self.claimants(self.slot_of(node));
        if let [slot, predecessors @ ..] = &claimants[..]
            && predecessors.iter().any(|&old| !self.nodes[old].disk.drive().is_disowned)
            && self.nodes[*slot].has_caught_up()
        {
            predecessors.iter().for_each(|&old| self.nodes[old].disk.drive().is_disowned = true);
        }
    }

    /// Routers restart with the founders' addresses, so each group keeps one founder for them to find.
    pub(crate) fn may_replace(&self, slot: usize) -> bool {
        let keeps_founder =
            self.group_of(slot).take(super::MEMBERS).any(|peer| peer != slot && self.nodes[peer].replaces.is_none());
        keeps_founder && self.group_of(slot).all(|member| self.nodes[member].is_seated())
    }

    /// Stops the node, and puts one with an empty disk and a new address in its place. Returns the old one's new index.
    pub(crate) fn replace(&mut self, slot: usize, death: Death) -> usize {
        self.stop(Process::Node(slot), death);
        let old = &self.nodes[slot];
        let mut new = NodeHost::new(old.group, old.member, self.dice.fork());
        new.machine.has_next_build = self.shape.has_next_build;
        (new.address, new.replaces) = (format!("127.1.0.{}:7000", self.nodes.len()), Some(old.address.clone()));
        // Events that are on their way name the slot and a run of its machine, and must find that run over.
        new.machine.run = old.machine.run + 1;
        let old = std::mem::replace(&mut self.nodes[slot], new);
        self.nodes.push(old);
        let old = self.nodes.len() - 1;
        self.move_links(slot, old);
        self.nodes[old].machine.wake_at = None;
        self.agenda.after(Default::default(), super::Event::Upkeep { node: old });
        self.note(format_args!("{} is to replace {}", self.nodes[slot].name(), self.nodes[old].name()));
        old
    }

    /// As `replace`, but the new machine has the old one's address, and the membership does not change.
    pub(crate) fn reuse_name(&mut self, slot: usize, death: Death) -> usize {
        let old = self.replace(slot, death);
        (self.nodes[slot].address, self.nodes[slot].replaces) =
            (self.nodes[old].address.clone(), self.nodes[old].replaces.clone());
        old
    }
}
