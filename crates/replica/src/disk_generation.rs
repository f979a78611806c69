//! Which disk is the member, when there is more than one that could be.
//!
//! Invariant: once a run has passed the gate on its peers' answers, no disk that was that member before is heeded again,
//! until it has passed the gate in its turn.
//!
//! A mark proves that a disk is the last that ran on its machine, not that it is the last that ran as its member: a new
//! machine may have taken the name meanwhile. So a run at the gate asks for a new *disk generation*, numbered above the last,
//! and every message names its sender's. A peer syncs that number before it answers, and heeds no lower one afterwards.
//! Its answer therefore covers every promise that an earlier disk will ever have made. A member that forgets the
//! numbers is at the gate itself, where the third tells it.
//!
//! Among five, one peer may not have been asked, and may still be counting the earlier disk's vote or acknowledgement. To finish a
//! majority it needs a member that was asked. So messages there name every voter's number, and the receiver first learns any that it lacks.
//! Among three, acknowledgements do: a primary whose own sync is late commits on both secondaries', and after a crash its answer would not cover them.
//!
//! A run that is told of a later disk generation than its own may have an old disk, and goes back to the gate. There it waits for
//! as long as its rival is running, or the two would turn each other out for ever. Silence is no sign that the rival has stopped:
//! a peer must say so, having asked it. A run never yields to a vouching that is at odds with its own; see `dispute`.

use std::collections::BTreeSet;

use rand::Rng;
use waybill_protocol::{Instant, MemberId, Membership, Rule};
use waybill_storage::{DiskGeneration, DiskGenerations, LogFiles, MarkFile, ReplicaStore, Vouching};

use crate::Replica;
use crate::gate::{Gate, not_new};
use crate::message::{Body, Incarnation, Rival};
use crate::replication::Following;

/// What a run at the gate asks for.
#[derive(Default)]
pub(crate) struct Claim {
    disk_generation: DiskGeneration,
    /// The sync that stores it.
    sync: u64,
    /// The highest that a peer has preferred to it.
    outranked_by: Option<DiskGeneration>,
    /// When a peer first said that the rival is running, and when one last did.
    contested: Option<(Instant, Instant)>,
    /// The peers that have answered since then, and have not said so.
    unopposed_by: BTreeSet<MemberId>,
}

/// In election timeouts: a node that has left a probe unanswered for longer may lose its place to another disk.
const ACTIVE_FOR: f64 = 1.0;
/// In heartbeats, at each of which the peers are asked again.
const CONTESTED_FOR: u32 = 2;
/// In election timeouts. A rival that is said to be running for this long is not just this node's last run.
const OTHER_MACHINE_AFTER: f64 = 2.0;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// The one that its messages name.
    pub(crate) fn disk_generation(&self) -> DiskGeneration {
        let disk_generation = if self.doubt.is_some() {
            DiskGeneration::default()
        } else if self.gate.is_closed() {
            self.claim.disk_generation
        } else {
            self.disk_generation_of(self.config.member)
        };
        DiskGeneration { is_held: self.gate.is_open(), ..disk_generation }
    }

    pub(crate) fn disk_generation_of(&self, member: MemberId) -> DiskGeneration {
        self.log().disk_generations().get(&member).copied().unwrap_or_default()
    }

    pub(crate) fn has_held_or_claimed(&self, disk_generation: DiskGeneration) -> bool {
        let held = self.disk_generation_of(self.config.member);
        // A build of format 30 passes the gate without forgetting them.
        let pending = self.log().claims().filter(|claim| claim.number > held.number);
        pending.chain([held, self.claim.disk_generation]).any(|own| own.is_same_as(disk_generation))
    }

    /// Peers remember a claim, so none should hear of one that this disk would not know again.
    pub(crate) fn is_storing_claim(&self) -> bool {
        self.gate.is_closed()
            && !self.gate.is_lost()
            && self.doubt.is_none()
            && self.log().durable_sync() < self.claim.sync
    }

    pub(crate) fn known_disks(&self, body: &Body) -> Box<[u64]> {
        let count = if self.peers_needed() > 1 || matches!(body, Body::Appended { .. }) { self.voters() } else { 0 };
        self.size.members().take(count).map(|member| self.disk_generation_of(member).number).collect()
    }

    pub(crate) fn knows_of_disks(&self, numbers: &[u64]) -> bool {
        let is_known = |(&number, member)| number <= self.disk_generation_of(member).number;
        let compares = Rule::ShutOutPredecessor.holds() && Rule::CompareDiskGenerations.holds();
        numbers.iter().zip(self.size.members()).all(is_known) || !compares
    }

    /// Asks for a disk generation above any that this run has held, asked for or heard of.
    pub(crate) fn claim_disk_generation(&mut self) {
        let known = [self.claim.disk_generation].into_iter().chain(self.claim.outranked_by);
        let highest = known.fold(self.disk_generation_of(self.config.member), higher);
        let (number, draw) = (highest.number.saturating_add(1), self.random.random());
        self.claim =
            Claim { disk_generation: DiskGeneration { number, draw, is_held: false, ..highest }, ..Claim::default() };
        if self.gate.is_closed() && self.disk_generation_of(self.config.member).number > 0 {
            let claim = self.claim.disk_generation;
            self.log_mut().add_claim(claim);
            self.claim.sync = self.log().covering_sync();
        }
    }

    /// They may have been given out by machines that were no longer members, and would turn the true ones out.
    pub(crate) fn forget_disk_generations(&mut self) {
        let has_held_one = self.disk_generation_of(self.config.member).number > 0;
        self.log_mut().forget_disk_generations();
        if has_held_one || self.claim.disk_generation.number != 1 {
            self.claim = Claim::default();
            self.claim_disk_generation();
        }
        self.claim = Claim { disk_generation: self.claim.disk_generation, ..Claim::default() };
    }

    /// A silent peer may know of disk generations that this disk has forgotten, as it may of terms. So the number leaps too.
    pub(crate) fn claim_by_vouching(&mut self, vouching: Vouching) {
        self.claim_disk_generation();
        let claimed = &mut self.claim.disk_generation;
        (claimed.number, claimed.vouching) = (claimed.number.max(vouching.first.0), Some(vouching));
    }

    /// As it leaves the gate.
    pub(crate) fn take_disk_generation(&mut self) {
        let (member, disk_generation) = (self.config.member, self.claim.disk_generation);
        self.log_mut().set_disk_generation(member, disk_generation);
        self.log_mut().forget_claims();
    }

    /// Whether this is the peer's latest disk generation, which it has just become if it outranks the last.
    pub(crate) fn note_disk_generation(&mut self, peer: MemberId, disk_generation: DiskGeneration) -> bool {
        if !Rule::ShutOutPredecessor.holds() {
            return true;
        }
        let known = self.disk_generation_of(peer);
        if disk_generation.outranks(known) {
            self.log_mut().set_disk_generation(peer, disk_generation);
            if !disk_generation.is_same_as(known) {
                self.forget_run(peer);
                self.peer_mut(peer).active_at = Some(self.now);
            }
            if disk_generation.vouching != known.vouching {
                // What they have reported may be at odds with it.
                let others: Vec<_> =
                    self.peers.iter().map(|other| other.member).filter(|other| *other != peer).collect();
                others.into_iter().for_each(|other| self.forget_run(other));
            }
        }
        disk_generation.is_same_as(self.disk_generation_of(peer))
    }

    /// From a peer's report. A vacant place's number is kept too, or its next holder could be given one that has been used.
    pub(crate) fn note_disk_generations(&mut self, disk_generations: &DiskGenerations) {
        for (&member, &disk_generation) in disk_generations {
            if self.peers.iter().any(|peer| peer.member == member) {
                self.note_disk_generation(member, disk_generation);
            } else if (self.group_size() as u64 + 1..=Membership::SIZE_MAX as u64).contains(&member.0)
                && disk_generation.outranks(self.disk_generation_of(member))
            {
                self.log_mut().set_disk_generation(member, disk_generation);
            }
        }
    }

    pub(crate) fn tell_outranked(&mut self, peer: MemberId, run: Incarnation, disk_generation: DiskGeneration) {
        if disk_generation.is_at_odds_with(self.disk_generation_of(peer)) {
            self.note_dispute();
        }
        let is_active = self.ask_if_running(peer);
        let rival = Rival { disk_generation: self.disk_generation_of(peer), is_active };
        self.send_to_run(peer, run, Body::Outranked { rival, addresses: self.addresses() });
    }

    /// Returns whether it may be. Two secondaries do not otherwise speak to each other, and a lost link proves nothing.
    fn ask_if_running(&mut self, member: MemberId) -> bool {
        let (now, patience) = (self.now, self.election_timeouts(ACTIVE_FOR));
        let peer = self.peer_mut(member);
        let is_unanswered = |&(first, last): &_| peer.active_at < Some(first) && now - last < patience;
        let first = peer.asked.filter(is_unanswered).map_or(now, |(first, _)| first);
        peer.asked = Some((first, now));
        self.probe(member);
        now - first < patience
    }

    pub(crate) fn handle_outranked(&mut self, from: MemberId, rival: Rival) {
        let own = self.disk_generation();
        if own.outranks(rival.disk_generation) || own.is_same_as(rival.disk_generation) {
            return;
        }
        if self.is_founder() && rival.disk_generation.is_held {
            return self.stop(not_new("another member knows of an earlier disk in this one's place").0);
        }
        if own.is_at_odds_with(rival.disk_generation) {
            return self.note_dispute();
        }
        if !self.gate.is_closed() {
            tracing::warn!(
                "another disk has claimed this member's place; this one will catch up before it votes again"
            );
            let is_held = rival.disk_generation.is_held;
            self.counters.lost_disks += u64::from(is_held);
            // A rival that only asked may have promised nothing, and then this disk is as good as any after a reboot.
            self.return_to_gate(is_held.then(|| "older than another that has been this member".to_owned()));
        }
        self.claim.outranked_by = self.claim.outranked_by.into_iter().chain([rival.disk_generation]).reduce(higher);
        if rival.is_active {
            self.claim.contested.get_or_insert((self.now, self.now)).1 = self.now;
            self.claim.unopposed_by.clear();
        } else {
            self.note_unopposed(from);
        }
    }

    pub(crate) fn note_unopposed(&mut self, by: MemberId) {
        self.claim.unopposed_by.insert(by);
    }

    /// It is a new run from here on, so that nothing which was said to the old one counts.
    pub(crate) fn return_to_gate(&mut self, lost: Option<String>) {
        if let Err(error) = self.mark.store(None) {
            self.stop(format!("erasing the mark: {error}"));
        }
        self.become_follower(self.term());
        self.claim = Claim { disk_generation: self.disk_generation(), ..Claim::default() };
        self.gate = Gate::Closed { lost };
        self.incarnation = Incarnation(self.random.random());
        (self.outbox, self.following) = (Default::default(), Following::default());
        self.discard_reports();
    }

    /// Every tick, so that both peers have had time to object.
    pub(crate) fn raise_claim_if_outranked(&mut self) {
        if self.is_outranked() && !self.is_contested() && !self.claim.unopposed_by.is_empty() {
            self.claim_disk_generation();
            self.discard_reports();
        }
    }

    pub(crate) fn is_outranked(&self) -> bool {
        self.claim.outranked_by.is_some()
    }

    pub(crate) fn has_had_a_rival(&self) -> bool {
        self.is_outranked() || self.claim.disk_generation.number > 1
    }

    fn is_contested(&self) -> bool {
        self.claim.contested.is_some_and(|(first, last)| {
            // Fewer may just be cut off from it, while it serves with the rest.
            let may_serve_on = last - first > self.election_timeouts(OTHER_MACHINE_AFTER)
                && self.claim.unopposed_by.len() <= self.peers_needed();
            may_serve_on || self.now < last + CONTESTED_FOR * self.config.heartbeat
        })
    }

    pub(crate) fn disk_generation_waits_for(&self) -> Option<String> {
        let member = self.config.member;
        self.is_contested().then(|| format!("the other node that is running as member {member} to be stopped"))
    }
}

fn higher(one: DiskGeneration, other: DiskGeneration) -> DiskGeneration {
    if other.outranks(one) { other } else { one }
}
