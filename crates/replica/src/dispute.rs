//! Two vouchings that knew nothing of each other.
//!
//! Invariant: a member that holds the writes of one does not go over to the other for the writes of a single peer.
//!
//! Clocks have put the two eras in order, and clocks may be wrong. So the higher may be the one whose writes the operator
//! gave up, brought back by a member that missed the second vouching. Raft would elect it. But writes took a majority: if
//! they are still the group's, the third member is in their era too. If it is not, the one that holds them is not heeded.

use waybill_protocol::{MemberId, Term};
use waybill_storage::{DiskGenerations, LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::message::Report;

/// In election timeouts. Members that are in dispute meet again sooner than this.
const DISPUTED_FOR: f64 = 3.0;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Whether the peer that answered with these may be heeded.
    pub(crate) fn may_heed(&mut self, from: MemberId, report: Report, disk_generations: &DiskGenerations) -> bool {
        self.peer_mut(from).reported_term = report.term;
        let is_seconded = |era| self.voting_peers().all(|peer| peer.reported_term >= era);
        let is_alone = rival_era(report, disk_generations, self.report()).is_some_and(|era| !is_seconded(era));
        // It would turn the vouched disk out.
        let has_known_commit = disk_generations.iter().any(|(&member, &disk_generation)| {
            let known = self.disk_generation_of(member);
            member != from && disk_generation.outranks(known) && disk_generation.is_at_odds_with(known)
        });
        if is_alone || has_known_commit || rival_era(self.report(), self.log().disk_generations(), report).is_some() {
            self.note_dispute();
        }
        !is_alone && !has_known_commit
    }

    pub(crate) fn note_dispute(&mut self) {
        self.disputed_until = self.now + self.election_timeouts(DISPUTED_FOR);
    }

    /// Meanwhile it keeps asking both peers.
    pub(crate) fn is_in_dispute(&self) -> bool {
        self.now < self.disputed_until
    }

    pub(crate) fn dispute_waits_for(&self) -> Option<String> {
        (self.is_in_dispute() && self.primary().is_none()).then(|| {
            "an operator: the group has been vouched for twice, and its members differ on which time was the last; \
             start any that is down, or move away the data directory of the one that missed it, and restart that empty"
                .to_owned()
        })
    }
}

/// The first term of the era in which `ahead`'s log ends, if that is above `behind`, and began in ignorance of the era in
/// which `behind`'s ends.
fn rival_era(ahead: Report, disk_generations: &DiskGenerations, behind: Report) -> Option<Term> {
    let vouchings = disk_generations.values().filter_map(|disk_generation| disk_generation.vouching);
    let latest = vouchings.filter(|vouching| vouching.first <= ahead.end.term).max_by_key(|vouching| vouching.first)?;
    (latest.first > behind.term && behind.end.term.was_vouched_since(latest.after)).then_some(latest.first)
}
