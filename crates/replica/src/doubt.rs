//! A member that hears of a membership which its log does not hold.
//!
//! Invariant: nothing that a member did under an outdated membership reaches a later one: no entry, vote or disk generation.
//!
//! The restart gate asks the peers that the unproven disk itself names. If they are machines which have since been replaced,
//! they let it through, and elect as the group that they once were. They cannot tell; routers can, and do not follow them.
//! But their logs *fork* from the group's, perhaps under the very same terms, so Raft would never find the difference.
//!
//! Such a member looks like one that merely missed the change. So both are *in doubt*: they write and promise nothing, and ask
//! the others which disk generation they know for them. If one knows this disk, the member carries on. If enough to make
//! a majority with it do not, it never truly passed the gate with this disk, or has since with another. It then starts again as an
//! empty one. That loses nothing of the group's, since its part of the group's log ended before the membership's entry, which
//! is committed. But a router that knew no better may have written to a fork, so the data is set aside first; see `given_up`.
//!
//! A peer at the gate may be an old disk that has merely forgotten this one. So its denial counts only once every voter has spoken.
//!
//! The later membership is not synced meanwhile, so a member that crashes in doubt comes to doubt again.

use std::collections::BTreeMap;

use waybill_protocol::{MemberId, Membership, Rule};
use waybill_storage::{LogFiles, LogPosition, MarkFile, ReplicaStore};

use crate::Replica;
use crate::gate::Gate;
use crate::given_up::Parting;
use crate::message::{Body, PeerMessage};

pub(crate) struct Doubt {
    /// The gate as it was, if the doubt has closed it.
    suspended: Option<Gate>,
    /// The voters that have spoken, and do not know this disk.
    denials: BTreeMap<MemberId, Denial>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Denial {
    /// It has lost its own disk, or doubts it.
    Worthless,
    AtGate,
    PastGate,
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// For a membership that comes from another node, and not from this one's store.
    pub(crate) fn hear_of_membership(&mut self, membership: Membership) {
        let is_logged = self.log().last_membership_entry().is_some_and(|(_, logged)| *logged == membership);
        let version = self.replacing.version;
        self.adopt_membership(membership);
        if self.replacing.is_replaced {
            self.doubt = None;
        } else if self.replacing.version > version && !is_logged && Rule::DoubtOnLaterMembership.holds() {
            self.begin_doubt();
        }
    }

    fn begin_doubt(&mut self) {
        if self.disk_generation_of(self.config.member).number == 0 && self.log().end().index.0 == 0 {
            return self.forget_disk_generations();
        }
        let mut suspended = self.doubt.take().and_then(|doubt| doubt.suspended);
        if !self.gate.is_closed() {
            self.become_follower(self.term());
            suspended = Some(std::mem::replace(&mut self.gate, Gate::Closed { lost: None }));
        }
        // As a primary, it may just have sent its entries to the new members.
        self.outbox = Default::default();
        self.doubt = Some(Doubt { suspended, denials: BTreeMap::new() });
        self.probe_peers();
    }

    /// While it is in doubt, this takes every message that is not about membership.
    pub(crate) fn handle_in_doubt(&mut self, message: PeerMessage) {
        let (own, from) = (self.config.member, message.from);
        let (known, has_disk, term) = match message.body {
            Body::Report { nonce, report, disk_generations, .. } => {
                self.handle_report(from, message.sender, nonce, report);
                let known = disk_generations.get(&own).copied().unwrap_or_default();
                (known, !report.lost && report.end.index.0 > 0, report.term)
            }
            // How a build of format 30 answers.
            Body::Outranked { rival, .. } => (rival.disk_generation, message.disk_generation.is_held, self.term()),
            _ if message.is_from_doubter() => Default::default(),
            _ => return,
        };
        let is_known = known.number > 0 && self.has_held_or_claimed(known);
        let is_vouched_for = has_disk && self.term().was_vouched_since(term);
        if let Some(doubt) = self.doubt.take_if(|_| is_known || is_vouched_for) {
            self.discard_reports();
            if let Some(gate) = doubt.suspended.filter(|_| !self.gate.is_lost()) {
                self.gate = gate;
                self.restart_election_timer();
                self.mark_sync();
            }
        } else if let Some(doubt) = self.doubt.as_mut().filter(|_| self.size.votes(from)) {
            let denial = if message.disk_generation.is_held { Denial::PastGate } else { Denial::AtGate };
            doubt.denials.insert(from, if has_disk { denial } else { Denial::Worthless });
        }
    }

    fn is_denied(&self, doubt: &Doubt) -> bool {
        let have_all_spoken = self.voting_peers().all(|peer| doubt.denials.contains_key(&peer.member));
        let least = if have_all_spoken { Denial::AtGate } else { Denial::PastGate };
        let count = doubt.denials.values().filter(|denial| **denial >= least).count();
        count + usize::from(self.is_voter()) > self.peers_needed()
    }

    /// Called at each tick.
    pub(crate) fn tend_doubt(&mut self) {
        if self.doubt.as_ref().is_none_or(|doubt| !self.is_denied(doubt)) {
            return;
        }
        self.applier.tick(self.config.heartbeat, self.majority_committed());
        self.finish_applying();
        let is_empty = self.log().end().index.0 == 0;
        if is_empty || !self.applier.is_busy() && self.set_aside(Parting::Unknown) && self.wipe_store() {
            // No copy is needed while the others' logs are whole. One that waited for a copy could not lead, whatever its log held.
            self.applier.damage.take_if(|_| !is_empty);
            self.start_as_empty();
        }
    }

    fn start_as_empty(&mut self) {
        tracing::warn!("the members have changed, and do not know this disk; it will copy their data before it votes");
        self.counters.lost_disks += u64::from(!self.gate.is_lost());
        self.return_to_gate(Some("from before the members changed".to_owned()));
        (self.doubt, self.resync, self.room) = Default::default();
        self.restart_log_at(LogPosition::default());
        self.set_floor(None);
        self.log_mut().forget_known_commit();
        self.forget_disk_generations();
    }

    pub(crate) fn doubt_waits_for(&self) -> Option<String> {
        self.doubt.as_ref().map(|_| {
            "the other members to say whether they know its disk, because the members have changed without it; or an \
             operator to vouch for its disk"
                .to_owned()
        })
    }
}
