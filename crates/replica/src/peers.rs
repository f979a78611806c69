//! Who is at the other end, and when a message may leave.
//!
//! Invariant: a message is heeded only between the two runs that it names. A restarted member may have lost its log,
//! so nothing said to or by its last run may count, and a primary starts afresh with it. Incarnations are random and
//! have no order, so a new one is believed only when it answers a nonce drawn after the last was believed.

use std::collections::VecDeque;

use rand::Rng;
use waybill_protocol::{Instant, LogIndex, MemberId, Membership, Rule, Term};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::gate::Gate;
use crate::message::{Body, Incarnation, PeerMessage, Report};

pub(crate) struct Peer {
    pub(crate) member: MemberId,
    incarnation: Option<Incarnation>,
    nonce: u64,
    /// The run whose message has already drawn a probe in this tick.
    probed: Option<Incarnation>,
    /// It has been sent this member's membership in this tick.
    told_membership: bool,
    /// The run that has already been told in this tick that it is outranked.
    told_outranked: Option<Incarnation>,
    /// When the run with its latest disk generation was last heard of.
    pub(crate) active_at: Option<Instant>,
    /// When it has since been first and last asked whether it is running.
    pub(crate) asked: Option<(Instant, Instant)>,
    /// Its latest message was from another incarnation of the group.
    pub(crate) is_foreign: bool,
    /// Its latest message was from no incarnation at all.
    pub(crate) is_empty: bool,
    /// From its latest answer, even one that was not heeded.
    pub(crate) reported_term: Term,
    /// Its latest answer to a probe from this run.
    pub(crate) report: Option<Report>,
    /// The run that had lost its disk when an operator vouched for this member's. A later loss needs a word of its own.
    excused: Option<Incarnation>,
    /// It had not answered when the operator vouched, so that word holds for its first answer.
    pub(crate) was_unheard_at_vouching: bool,
    /// It is resyncing, and needs the entries after this one until then.
    pub(crate) pin: Option<(LogIndex, Instant)>,
}

impl Peer {
    pub(crate) fn new(member: MemberId, nonce: u64) -> Self {
        Self {
            member,
            incarnation: None,
            nonce,
            probed: None,
            told_membership: false,
            told_outranked: None,
            active_at: None,
            asked: None,
            is_foreign: false,
            is_empty: false,
            reported_term: Term(0),
            report: None,
            excused: None,
            was_unheard_at_vouching: false,
            pin: None,
        }
    }

    pub(crate) fn has_lost_disk(&self) -> bool {
        self.report.is_some_and(|report| report.lost)
    }

    pub(crate) fn excuse(&mut self, is_excused: bool) {
        self.excused = self.incarnation.filter(|_| is_excused);
    }

    pub(crate) fn is_excused(&self) -> bool {
        self.excused.is_some()
    }

    /// Asks a run that is not known to prove itself, once in each tick.
    fn probe_for(&mut self, run: Incarnation) -> Option<Body> {
        (self.probed.replace(run) != Some(run)).then_some(Body::Probe { nonce: self.nonce })
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    ready: VecDeque<PeerMessage>,
    /// Each waits for the sync with that number.
    held: VecDeque<(u64, PeerMessage)>,
}

/// Reached only when the disk hangs. Later messages are dropped, as a network might.
const HELD_MAX: usize = 1024;

impl Outbox {
    pub(crate) fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn poll_message(&mut self) -> Option<PeerMessage> {
        self.outbox.ready.pop_front().inspect(|_| self.counters.messages_sent += 1)
    }

    /// The sender, if the message is to be handled.
    pub(crate) fn admit(&mut self, message: &PeerMessage) -> Option<MemberId> {
        if self.has_stopped() || (message.group, message.to) != (self.config.group, self.config.member) {
            return None;
        }
        let is_foreign = self.is_foreign(message.group_incarnation);
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.member == message.from) else {
            return (!is_foreign && self.admits_outsider(message)).then_some(message.from);
        };
        peer.is_empty = message.group_incarnation.is_none() && message.membership_version == 0;
        if !std::mem::replace(&mut peer.is_foreign, is_foreign) && is_foreign && peer.active_at.is_none() {
            tracing::warn!(member = message.from.0, "that member's disk is from another founding of the group");
        }
        if is_foreign {
            // So that it can tell its own operator.
            let probe = peer.probe_for(message.sender)?;
            self.send(message.from, probe);
            return None;
        }
        let is_in_step = message.membership_version == self.replacing.version || !Rule::ShutOutPredecessor.holds();
        if !is_in_step && !std::mem::replace(&mut peer.told_membership, true) {
            // Whichever is behind learns from the exchange that this starts.
            self.send(message.from, Body::Membership(self.membership().clone()));
        }
        if message.body.is_about_membership() {
            return Some(message.from);
        }
        if !is_in_step || !self.is_member() {
            return None;
        }
        let addressed = message.addressee == Some(self.incarnation);
        if message.is_from_doubter() {
            return Some(message.from);
        }
        if self.doubt.is_some() {
            return addressed.then_some(message.from);
        }
        // Two that are both outranked must be able to tell each other.
        if matches!(message.body, Body::Outranked { .. }) {
            return addressed.then_some(message.from);
        }
        if !self.note_disk_generation(message.from, message.disk_generation) {
            if self.peer_mut(message.from).told_outranked.replace(message.sender) != Some(message.sender) {
                self.tell_outranked(message.from, message.sender, message.disk_generation);
            }
            return None;
        }
        let (is_open, now) = (self.gate.is_open(), self.now);
        let is_informed = message.is_relayed() || self.knows_of_disks(&message.known_disks);
        let peer = self.peer_mut(message.from);
        peer.active_at = Some(now);
        let known = peer.incarnation == Some(message.sender);
        let (admitted, stranger) = match message.body {
            Body::Probe { .. } => (true, !known),
            Body::Report { .. } => (true, false),
            _ => (known && addressed && is_informed && is_open, !(known && addressed && is_informed)),
        };
        if stranger && let Some(probe) = peer.probe_for(message.sender) {
            self.send(message.from, probe);
        }
        admitted.then_some(message.from)
    }

    /// A fourth or fifth that this membership lacks is applying, has been removed, or knows of a later one.
    fn admits_outsider(&mut self, message: &PeerMessage) -> bool {
        if message.from == self.config.member || !(1..=Membership::SIZE_MAX as u64).contains(&message.from.0) {
            return false;
        }
        let (theirs, ours) = (message.membership_version, self.replacing.version);
        if theirs < ours || theirs > ours && !message.body.is_about_membership() {
            self.send(message.from, Body::Membership(self.membership().clone()));
        }
        message.body.is_about_membership()
    }

    /// Another node has taken that member's place, or is about to.
    pub(crate) fn forget_run(&mut self, member: MemberId) {
        let peer = self.peer_mut(member);
        (peer.incarnation, peer.probed, peer.active_at, peer.report, peer.pin) = (None, None, None, None, None);
        peer.reported_term = Term(0);
        if self.peers_needed() > 1 {
            self.forget_votes();
        }
        self.forget_progress(member);
        self.echoes.forget_distance(member);
        self.suspect_primary(member);
    }

    pub(crate) fn probe_peers(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.told_membership = false);
        for member in (self.group_size() + 1..=self.addresses_to_call().len()).map(|place| MemberId(place as u64)) {
            if member != self.config.member {
                self.send(member, Body::Membership(self.membership().clone()));
            }
        }
        self.stop_applying_if_group_is_lost();
        if !self.is_member() {
            return self.ask_to_join_or_leave();
        }
        self.raise_claim_if_outranked();
        // Nobody speaks first to a member that has been removed.
        let may_be_removed = self.config.member.0 > Membership::FOUNDERS as u64 && self.primary().is_none();
        let wanted = self.wants_reports() || self.is_in_dispute() || may_be_removed;
        for place in 0..self.peers.len() {
            let is_admitted = self.disk_generation_of(self.peers[place].member).is_held;
            let peer = &mut self.peers[place];
            (peer.probed, peer.told_outranked) = (None, None);
            if peer.incarnation.is_none() || !is_admitted || wanted {
                self.probe(self.peers[place].member);
            }
        }
    }

    pub(crate) fn probe(&mut self, member: MemberId) {
        let nonce = self.peer_mut(member).nonce;
        let send = if self.is_storing_claim() { Self::send_once_durable } else { Self::send };
        send(self, member, Body::Probe { nonce });
    }

    /// Answered in every state: members that all wait at the gate must be able to let each other through.
    pub(crate) fn handle_probe(&mut self, from: MemberId, sender: Incarnation, nonce: u64) {
        let (disk_generations, addresses) = (self.log().disk_generations().clone(), self.addresses());
        let excuses = !self.gate.is_closed() && self.peer_mut(from).excused == Some(sender);
        let report = Body::Report { nonce, report: Report { excuses, ..self.report() }, disk_generations, addresses };
        let message = PeerMessage { addressee: Some(sender), ..self.envelope(from, report) };
        // A lost disk is not written to, but then its word proves nothing either.
        if self.gate.is_lost() { self.outbox.ready.push_back(message) } else { self.hold(message) }
    }

    /// Only answers to probes that are sent from now on will count.
    pub(crate) fn discard_reports(&mut self) {
        for peer in &mut self.peers {
            (peer.report, peer.nonce) = (None, self.random.random());
        }
    }

    /// A peer whose run is not known yet keeps its nonce: its first answer will bring this about again.
    pub(crate) fn discard_unproven_reports(&mut self) {
        for peer in self.peers.iter_mut().filter(|peer| peer.incarnation.is_some()) {
            (peer.report, peer.nonce) = (peer.report.filter(|report| report.proven), self.random.random());
        }
    }

    pub(crate) fn handle_report(&mut self, from: MemberId, sender: Incarnation, nonce: u64, report: Report) {
        if !self.is_believable(report.term.max(report.end.term)) {
            return;
        }
        let next_nonce = self.random.random();
        let peer = self.peer_mut(from);
        if nonce != peer.nonce {
            return;
        }
        (peer.nonce, peer.report) = (next_nonce, Some(report));
        if peer.incarnation.replace(sender) != Some(sender) {
            self.forget_progress(from);
            self.echoes.forget(|peer| peer == from);
            self.delays.note_new_run();
            self.suspect_primary(from);
            self.note_new_run();
        }
        self.excuse_if_unheard_at_vouching(from);
        self.note_unopposed(from);
        self.try_proof_by_peers();
    }

    pub(crate) fn peer_mut(&mut self, member: MemberId) -> &mut Peer {
        self.peers.iter_mut().find(|peer| peer.member == member).expect("only peers' messages are admitted")
    }

    pub(crate) fn send(&mut self, to: MemberId, body: Body) {
        self.post(self.envelope(to, body));
    }

    pub(crate) fn send_to_run(&mut self, to: MemberId, run: Incarnation, body: Body) {
        self.post(PeerMessage { addressee: Some(run), ..self.envelope(to, body) });
    }

    /// No peer hears of a vouching that this disk could still forget, or the next would be at odds with it.
    fn post(&mut self, message: PeerMessage) {
        if message.disk_generation.vouching.is_some() && matches!(self.gate, Gate::Opening { .. }) {
            return self.hold(message);
        }
        self.outbox.ready.push_back(message);
    }

    pub(crate) fn send_to_all(&mut self, body: &Body) {
        for place in 0..self.peers.len() {
            self.send(self.peers[place].member, body.clone());
        }
    }

    /// For a message that promises something about the log as it is now.
    pub(crate) fn send_once_durable(&mut self, to: MemberId, body: Body) {
        self.hold(self.envelope(to, body));
    }

    fn hold(&mut self, message: PeerMessage) {
        let sync = self.log().covering_sync();
        if sync <= self.log().durable_sync() || !Rule::SyncBeforeAcknowledging.holds() {
            return self.outbox.ready.push_back(message);
        }
        // One acknowledgement does for all the appends that share a sync.
        if let Body::Appended { term, through } = message.body
            && let Some((last_sync, last)) = self.outbox.held.back_mut()
            && (*last_sync, last.to, last.addressee) == (sync, message.to, message.addressee)
            && last.known_disks == message.known_disks
            && let Body::Appended { term: last_term, through: last_through } = &mut last.body
            && *last_term == term
        {
            *last_through = through.max(*last_through);
        } else if self.outbox.held.len() < HELD_MAX {
            self.outbox.held.push_back((sync, message));
        }
    }

    pub(crate) fn release_held(&mut self) {
        let durable = self.log().durable_sync();
        while let Some((_, message)) = self.outbox.held.pop_front_if(|(sync, _)| *sync <= durable) {
            // However slow the disks, an election gets its full time from when its messages leave.
            if matches!(message.body, Body::RequestVote { .. } | Body::Vote { granted: true, .. }) {
                self.restart_election_timer();
            }
            self.outbox.ready.push_back(message);
        }
    }

    fn envelope(&self, to: MemberId, body: Body) -> PeerMessage {
        let addressee = self.peers.iter().find(|peer| peer.member == to).and_then(|peer| peer.incarnation);
        PeerMessage {
            from: self.config.member,
            to,
            group: self.config.group,
            group_incarnation: self.group_incarnation(),
            disk_generation: self.disk_generation(),
            known_disks: self.known_disks(&body),
            membership_version: self.replacing.version,
            wall: self.clocks.wall,
            uptime: self.clocks.instant.0,
            sender: self.incarnation,
            addressee,
            body,
        }
    }
}
