//! Growing from three members to five, and back.
//!
//! Invariant: any two majorities that can still act have a member in common.
//!
//! Each change of voters adds or removes one, and is committed under the membership before it. Members heed only those with the
//! same membership, so once a second change is committed, too few are left at the first to make a majority.
//!
//! Four voters bear no more failures than three, so a group only passes through. Newcomers copy the data without a vote, and get
//! theirs once all five are well. The membership itself says which way a group of four is going, so any primary finishes the change.
//!
//! Five voters bear two lost disks at once, and those may be the only others that knew of the fifth's vote. So all have first
//! synced the fourth's, and the restart gate of four waits for the fifth member too.

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use rand::Rng;
use waybill_protocol::{MemberId, Membership, Rule};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::peers::Peer;
use crate::replication::Secondary;

const FOUNDERS: usize = Membership::FOUNDERS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Size {
    members: usize,
    voters: usize,
}

impl Size {
    pub(crate) const AS_FOUNDED: Self = Self { members: FOUNDERS, voters: FOUNDERS };

    pub(crate) fn members(self) -> impl Iterator<Item = MemberId> + Clone {
        (1..=self.members as u64).map(MemberId)
    }

    pub(crate) fn votes(self, member: MemberId) -> bool {
        member.0 <= self.voters as u64
    }

    fn role_of(self, member: MemberId) -> ConfChangeType {
        match member.0 as usize {
            place if place <= self.voters => ConfChangeType::AddNode,
            place if place <= self.members => ConfChangeType::AddLearnerNode,
            _ => ConfChangeType::RemoveNode,
        }
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn group_size(&self) -> usize {
        self.size.members
    }

    pub fn voters(&self) -> usize {
        self.size.voters
    }

    /// How many other members make a majority with this one.
    pub(crate) fn peers_needed(&self) -> usize {
        self.size.voters / 2
    }

    pub(crate) fn bears_two_losses(&self) -> bool {
        self.size.voters == Membership::SIZE_MAX
    }

    /// Whether or not this member has heard so.
    pub(crate) fn may_have_five_voters(&self) -> bool {
        let is_next = self.size.members == Membership::SIZE_MAX && self.size.voters > FOUNDERS;
        self.bears_two_losses() || is_next && Rule::HearTheFifth.holds()
    }

    pub(crate) fn is_voter(&self) -> bool {
        self.size.votes(self.config.member)
    }

    pub(crate) fn voting_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| self.size.votes(peer.member))
    }

    /// None unless it leads.
    pub(crate) fn voting_secondaries(&self) -> impl Iterator<Item = &Secondary> {
        self.leading
            .iter()
            .flat_map(|leading| &leading.secondaries)
            .filter(|secondary| self.size.votes(secondary.member))
    }

    /// Follows the membership that has just been adopted or loaded.
    pub(crate) fn resize(&mut self) {
        let size = Size { members: self.membership().size(), voters: self.membership().voters() };
        let old = std::mem::replace(&mut self.size, size);
        if old == size {
            return;
        }
        let others: Vec<_> = size.members().filter(|member| *member != self.config.member).collect();
        for removed in self.peers.extract_if(.., |peer| !others.contains(&peer.member)) {
            self.clock_peers.dismiss(removed.member);
        }
        let added = &others[self.peers.len()..];
        self.peers.extend(added.iter().map(|&member| Peer::new(member, self.random.random())));
        self.echoes.set_peers(others.iter().copied().filter(|member| size.votes(*member)));
        if let Some(leading) = &mut self.leading {
            leading.secondaries.truncate(others.len());
            leading.secondaries.extend(added.iter().copied().map(Secondary::new));
            leading.first_secondary = self.config.member;
        }
        // A deposed primary may hear of two changes at once, and its old acknowledgements could make a majority of what is left.
        if old.voters != size.voters {
            others.into_iter().for_each(|member| self.forget_progress(member));
            self.forget_votes();
            self.replacing.voters_sync = self.log().covering_sync();
        }
        for member in (1..=Membership::SIZE_MAX as u64).map(MemberId).filter(|it| old.role_of(*it) != size.role_of(*it))
        {
            let change =
                ConfChangeSingle { change_type: size.role_of(member), node_id: member.0, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("one member changes, and the founders' places stay");
        }
        if self.leading.is_some() {
            // Between two removals it may have written to the second.
            self.raft.msgs.retain(|message| message.to <= size.members as u64);
            self.raft.bcast_append();
            self.absorb();
        }
    }

    /// Called at each tick.
    pub(crate) fn tend_size(&mut self) {
        let Size { members, voters } = self.size;
        if members == Membership::SIZE_MAX && voters < members && self.may_rely_on(members) {
            self.propose_membership(&self.membership().resized(members, voters + 1), None);
        } else if members < Membership::SIZE_MAX && voters > FOUNDERS {
            self.ask_to_shrink();
        }
    }

    /// Takes the next step back to three members, if this is the primary and those three are well.
    pub fn ask_to_shrink(&mut self) {
        if self.size == Size::AS_FOUNDED || !self.may_rely_on(FOUNDERS) {
            return;
        }
        if !Size::AS_FOUNDED.votes(self.config.member) {
            return self.handover.ask_for_founder(self.now);
        }
        let kept = self.size.voters.min(self.size.members - 1);
        self.void_invitations();
        self.propose_membership(&self.membership().resized(kept, kept), None);
    }

    /// Whether it can propose a change now, and the members up to this one are all well and level.
    fn may_rely_on(&self, last: usize) -> bool {
        let secondaries = self.leading.iter().flat_map(|leading| &leading.secondaries);
        let mut secondaries = secondaries.filter(|secondary| secondary.member.0 <= last as u64);
        // A change of voters forgets all acknowledgements, and any since has followed a sync of the membership.
        let have_synced = self.replacing.voters_sync <= self.log().durable_sync()
            && secondaries.clone().all(|secondary| self.matched(secondary.member).0 > 0);
        let are_well =
            secondaries.all(Secondary::is_fit_and_level) && (have_synced || !Rule::SyncBeforeResizing.holds());
        are_well && self.may_propose() && !self.is_replacing() && !self.has_disk_trouble()
    }

    pub(crate) fn size_waits_for(&self) -> Option<String> {
        (!self.is_voter())
            .then(|| "its vote, which it gets once the group has five members and all are well".to_owned())
    }
}
