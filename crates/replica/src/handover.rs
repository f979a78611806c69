//! Giving up the lead on purpose: before an exit, or when a secondary would serve better, because this member's disk is in
//! trouble or slow, its answers are late, or routers cannot reach it.
//!
//! The primary stops proposing, brings one secondary level, and tells it to stand at once. The gap is two syncs and
//! three round trips.

use std::time::Duration;

use raft::eraftpb::MessageType;
use waybill_protocol::{Instant, Lead, MemberId, Term};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::consensus::raft_message;
use crate::processor::UNCROWDED_WAIT_MAX;
use crate::replication::Secondary;
use crate::resize::Size;
use crate::{ProcessorUse, Replica};

#[derive(Default)]
pub(crate) struct Handover {
    /// When the attempt under way is given up.
    attempt_until: Instant,
    /// The secondary that was last asked. If it has not taken over, another is preferred.
    asked: Option<MemberId>,
    /// When it stops waiting for a successor and exits anyway.
    retire_by: Option<Instant>,
    /// It should stop leading once its transactions have drained: a node has applied to replace it, or most routers
    /// cannot reach it.
    pub(crate) is_wanted: bool,
    pub(crate) router_links: RouterLinks,
    /// When it took over from a sluggish primary, until it has shown that it does better.
    relieved_at: Option<Instant>,
    is_emptied: bool,
    stepped_down_until: Instant,
    /// Until then, its successor should be one of the first three.
    shrinking_until: Instant,
}

/// Why a member should not be handed the lead: an operator's wish, or its having just left it for a quicker machine. It never keeps one from standing for election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(crate) enum Reluctance {
    #[default]
    None,
    SteppedDown,
    MachineEmptied,
}

/// How many routers reach a member.
#[derive(Clone, Copy, Debug, Default)]
pub struct RouterLinks {
    pub direct: u32,
    /// Only through another member.
    pub relayed: u32,
}

// In election timeouts.
const ATTEMPT: f64 = 0.6;
const RETIREMENT: f64 = 1.8;
/// About five seconds. A machine that keeps failing is given no primaries, and no group moves more often than this.
const STEADY_HEARTBEATS: u32 = 32;
/// A member that is sluggish this soon after relieving another has shown that the cause moves with the lead.
const RELIEF_TRIAL: Duration = Duration::from_secs(3);
/// It then keeps the lead for this long.
const RELIEF_MAX: Duration = Duration::from_secs(60);
/// As in MongoDB.
const STEP_DOWN: Duration = Duration::from_secs(60);

impl Handover {
    pub(crate) fn ask_for_founder(&mut self, now: Instant) {
        (self.is_wanted, self.shrinking_until) = (true, now + STEP_DOWN);
    }

    pub(crate) fn note_relieving(&mut self, now: Instant) {
        self.relieved_at = Some(now);
    }

    pub(crate) fn reluctance(&self, now: Instant) -> Reluctance {
        match (self.is_emptied, now < self.stepped_down_until) {
            (true, _) => Reluctance::MachineEmptied,
            (false, true) => Reluctance::SteppedDown,
            (false, false) => Reluctance::None,
        }
    }

    pub(crate) fn is_retiring(&self) -> bool {
        self.retire_by.is_some()
    }
}

impl Secondary {
    fn is_emptied(&self) -> bool {
        self.health.reluctance == Reluctance::MachineEmptied
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Hands over if elected, and never stands again.
    pub fn retire(&mut self, now: Instant) {
        self.now = now;
        if !self.handover.is_retiring() {
            let responsive = self.leading.iter().flat_map(|leading| &leading.secondaries).any(|b| b.is_responsive());
            self.handover.retire_by = Some(if responsive { now + self.election_timeouts(RETIREMENT) } else { now });
            self.tend_handover();
        }
    }

    /// A primary stays until its successor is elected, in case its vote is needed.
    pub fn is_retired(&self) -> bool {
        self.handover.retire_by.is_some_and(|by| by <= self.now || self.leading.is_none() && self.primary().is_some())
    }

    pub(crate) fn tend_handover(&mut self) {
        if self.leading.is_none() || self.raft.lead_transferee.is_some() && self.now < self.handover.attempt_until {
            return;
        }
        self.raft.abort_leader_transfer();
        let well =
            self.voting_secondaries().filter(|b| b.is_responsive() && b.health.electable && !b.health.disk_trouble);
        let well = well.count();
        let rested = self.now >= self.handover.attempt_until + self.config.election_timeout;
        let answering = || self.voting_secondaries().filter(|b| b.is_responsive());
        let are_disks_quick = !answering().any(|b| b.health.disk_slow);
        let are_prompt = answering().count() > self.peers_needed() && answering().all(|b| b.health.prompt);
        let is_slowest = self.syncer.is_too_slow_to_lead() && are_disks_quick;
        let trial = if self.echoes.are_all_doubtful() { RELIEF_MAX } else { RELIEF_TRIAL };
        self.handover.relieved_at.take_if(|at| self.now >= *at + trial);
        if !are_prompt {
            self.echoes.acquit();
        }
        let is_sluggish = self.echoes.are_all_slow() && are_disks_quick && self.handover.relieved_at.is_none();
        let is_unwell = self.is_full_or_log_stalled() || is_slowest || is_sluggish;
        let must_go = self.handover.is_retiring() || self.is_full_or_log_stalled() || self.is_store_stuck();
        // Without its own disk the group needs a majority of the others, so it stays unless they are well. But a
        // secondary needs no store to count towards a majority.
        let troubled = rested && (is_unwell && well > self.peers_needed() || self.is_store_stuck() && well > 0);
        let Some(successor) = self.best_secondary(must_go) else { return };
        let RouterLinks { direct, relayed } = self.handover.router_links;
        if self.handover.is_retiring() || troubled {
            if troubled {
                tracing::warn!(slow_disk = is_slowest, late_answers = is_sluggish, "a secondary would serve better");
            }
            self.transfer_to(successor.member);
        } else if relayed > direct && successor.health.router_links > direct && self.is_as_well(successor) {
            // Each such handover is to a member with more links, so they cannot go round in a circle.
            self.handover.is_wanted = true;
        } else if self.handover.is_emptied && !successor.is_emptied() {
            self.handover.is_wanted |= self.is_steady(successor);
        } else if self.is_on_quicker_machine(successor) && self.handover.relieved_at.is_none() {
            if self.handover.stepped_down_until <= self.now {
                tracing::warn!(successor = successor.member.0, "a secondary's machine answers sooner than this one");
            }
            let rested_at = self.now + self.delays.rest();
            self.handover.stepped_down_until = rested_at.max(self.handover.stepped_down_until);
            self.handover.is_wanted = true;
        }
    }

    /// Whether an operator has emptied this member's machine of primaries.
    pub fn set_emptied(&mut self, is_emptied: bool) {
        self.handover.is_emptied = is_emptied;
    }

    /// Asks to give way, and is then for a while not given the lead for the sake of balance.
    pub fn ask_to_step_down(&mut self) {
        if self.best_secondary(false).is_some_and(Secondary::is_fit) {
            (self.handover.is_wanted, self.handover.stepped_down_until) = (true, self.now + STEP_DOWN);
        }
    }

    fn is_steady(&self, secondary: &Secondary) -> bool {
        self.is_as_well(secondary)
            && secondary.steady_heartbeats >= STEADY_HEARTBEATS
            && secondary.health.router_links >= self.handover.router_links.direct
    }

    fn is_on_quicker_machine(&self, secondary: &Secondary) -> bool {
        secondary.standing.quicker.holds() && secondary.health.place != self.config.place && self.is_willing(secondary)
    }

    /// It may be given the lead for the sake of balance or of speed.
    fn is_willing(&self, secondary: &Secondary) -> bool {
        self.is_steady(secondary)
            && secondary.health.reluctance == Reluctance::None
            && !secondary.standing.slower.holds()
    }

    pub fn set_router_links(&mut self, links: RouterLinks) {
        self.handover.router_links = links;
    }

    /// Report it about once a second.
    pub fn set_processor_use(&mut self, latest: ProcessorUse) {
        self.processor.set(latest);
    }

    /// Whether it leads, and the secondaries that answer all have a processor as soon as they want one.
    pub fn has_uncrowded_secondaries(&self) -> bool {
        let answering = self.voting_secondaries().filter(|secondary| secondary.is_responsive());
        answering.map(|secondary| secondary.health.processor_wait).max().is_some_and(|wait| wait < UNCROWDED_WAIT_MAX)
    }

    /// It would have no reason to hand the lead back.
    fn is_as_well(&self, secondary: &Secondary) -> bool {
        secondary.is_fit()
            && (!secondary.health.disk_slow || self.syncer.is_slow())
            && !self.echoes.is_laggard(secondary.member)
    }

    /// Whether `give_way` has been asked for since the last call.
    pub fn poll_request_to_give_way(&mut self) -> bool {
        std::mem::take(&mut self.handover.is_wanted)
    }

    /// Whether the secondary that would succeed it is on a quicker machine.
    pub fn is_outpaced(&self) -> bool {
        self.best_secondary(false).is_some_and(|successor| self.is_on_quicker_machine(successor))
    }

    pub fn has_successor(&self) -> bool {
        self.best_secondary(true).is_some()
    }

    /// `None` unless it leads a group that is in more than one place.
    pub fn lead(&self) -> Option<Lead> {
        let place = self.config.place;
        let elsewhere = || self.voting_secondaries().filter(|secondary| secondary.health.place != place);
        let willing = elsewhere().filter(|secondary| self.is_willing(secondary));
        let successors = willing.map(|secondary| (secondary.member, secondary.health.place)).collect();
        let backups_zones = elsewhere().map(|secondary| secondary.health.place.zone).collect();
        elsewhere().next().map(|_| Lead { term: self.term(), place, successors, backups_zones })
    }

    /// Makes one attempt to hand over, to that secondary or else to the best.
    pub fn give_way(&mut self, successor: Option<MemberId>) {
        if self.leading.is_some()
            && self.now >= self.handover.attempt_until
            && !self.voting_secondaries().any(|b| Some(b.member) == successor && b.is_emptied())
            && let Some(successor) = successor.or_else(|| self.choose_successor())
        {
            self.transfer_to(successor);
        }
    }

    fn transfer_to(&mut self, successor: MemberId) {
        tracing::info!(successor = successor.0, "handing over");
        self.counters.handovers += 1;
        self.handover.asked = Some(successor);
        self.handover.attempt_until = self.now + self.election_timeouts(ATTEMPT);
        self.send_delayed(self.now + self.config.trailing_delay);
        self.step(raft_message(MessageType::MsgTransferLeader, successor, Term(0)));
    }

    /// Steps down at once, because it must not serve any more.
    pub fn resign(&mut self) {
        if self.leading.is_some() {
            self.send_delayed(self.now + self.config.trailing_delay);
            if let Some(successor) = self.best_secondary(true).map(|secondary| secondary.member) {
                self.raft.send_timeout_now(successor.0);
            }
            self.become_follower(self.term());
        }
    }

    fn choose_successor(&self) -> Option<MemberId> {
        // An operator's wish can wait for a secondary that has faltered during the drain. A replacement may have no other to wait for.
        self.best_secondary(self.handover.reluctance(self.now) == Reluctance::None).map(|secondary| secondary.member)
    }

    fn best_secondary(&self, may_be_emptied: bool) -> Option<&Secondary> {
        let able = self.voting_secondaries().filter(|b| b.is_responsive() && b.health.electable);
        let failed =
            self.handover.asked.filter(|_| self.now < self.handover.attempt_until + self.config.election_timeout);
        able.filter(|b| may_be_emptied || !b.is_emptied()).max_by_key(|b| {
            let health =
                (!b.health.disk_trouble, b.is_fit() && !b.is_emptied(), self.is_as_well(b), b.health.router_links);
            let stays = self.now >= self.handover.shrinking_until || Size::AS_FOUNDED.votes(b.member);
            let (reluctance, speed) = (b.health.reluctance, (!b.standing.slower.holds(), b.standing.quicker.holds()));
            (stays, Some(b.member) != failed, health, std::cmp::Reverse(reluctance), speed, self.matched(b.member))
        })
    }
}
