//! When to stand for election, and whom to hear out.
//!
//! No timer here bears on safety. A campaign begins with a pre-vote, which changes nothing, and which a member that
//! still hears its primary ignores. So a member may stand on mere suspicion: it succeeds only if another shares it.

use std::ops::Range;
use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;
use waybill_protocol::{Instant, MemberId, Term};
use waybill_storage::{LogFiles, LogPosition, MarkFile, ReplicaStore};

use crate::Replica;
use crate::consensus::raft_message;
use crate::message::Campaign;

#[derive(Default)]
pub(crate) struct ElectionTimer {
    pub(crate) deadline: Instant,
    /// Until then, it has heard from its primary too recently to support another.
    loyal_until: Instant,
    campaigned_at: Instant,
    /// Terms in a row that it has stood in without seeing a primary. Each gets longer, in case disks are slow.
    failed_terms: u32,
}

// All in election timeouts.
const SILENCE: Range<f64> = 1.0..1.4;
/// Shorter than any `SILENCE`, so that the first secondary to time out finds the other willing.
const LOYALTY: f64 = 0.75;
const RETRY: Range<f64> = 0.15..0.4;
const SOON: Range<f64> = 0.005..0.05;
/// Long enough for the other secondary to have reached the same verdict.
const AFTER_VERDICT: Range<f64> = 0.025..0.05;
const BACKOFF_MAX: u32 = 4;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn handle_peer_lost(&mut self, now: Instant, member: MemberId) {
        self.now = now;
        self.suspect_primary(member);
        self.peers.iter_mut().filter(|peer| peer.member == member).for_each(|peer| peer.active_at = None);
        for secondary in self.leading.iter_mut().flat_map(|leading| &mut leading.secondaries) {
            secondary.health.caught_up &= secondary.member != member;
        }
    }

    /// A router says that its requests are waiting for the primary of `term`.
    pub fn handle_complaint(&mut self, now: Instant, term: Term) {
        if term == self.term() {
            self.silence.note_complaint(now);
        }
    }

    /// Its process is running, so only the election timeout may replace it.
    pub fn handle_peer_busy(&mut self, member: MemberId) {
        if self.raft.leader_id == member.0 {
            self.silence.dismiss_complaints();
        }
    }

    pub(crate) fn heed_complaints(&mut self) {
        if self.silence.poll_verdict(self.now, MemberId(self.raft.leader_id)) {
            tracing::info!("the primary is silent, and routers are waiting for it");
            self.counters.early_suspicions += 1;
            self.election.loyal_until = self.now;
            self.election.deadline = self.election.deadline.min(self.now + self.draw(AFTER_VERDICT));
        }
    }

    pub(crate) fn suspect_primary(&mut self, member: MemberId) {
        self.silence.forget(member);
        if self.raft.leader_id == member.0 && self.leading.is_none() {
            self.election.loyal_until = self.now;
            self.campaign_soon();
        }
    }

    pub(crate) fn heard_from_primary(&mut self) {
        self.election.loyal_until = self.now + self.election_timeouts(LOYALTY);
        self.election.failed_terms = 0;
        self.restart_election_timer();
    }

    pub(crate) fn restart_election_timer(&mut self) {
        let backoff = self.election.failed_terms.clamp(1, BACKOFF_MAX);
        self.election.deadline = self.now + self.draw(SILENCE) * backoff;
    }

    pub(crate) fn campaign_soon(&mut self) {
        self.election.deadline = self.now + self.draw(SOON);
    }

    fn draw(&mut self, timeouts: Range<f64>) -> Duration {
        let factor = self.random.random_range(timeouts);
        self.election_timeouts(factor)
    }

    /// When this process has not been running, its primary's silence proves little: the whole machine may have stalled.
    pub(crate) fn excuse_own_stall(&mut self, stall: Duration) {
        if stall > self.config.heartbeat {
            // It began at some time after the last tick.
            self.silence.note_pause(self.now, stall + self.config.heartbeat);
            self.election.deadline = self.election.deadline.max(self.now + 2 * self.config.heartbeat);
        }
    }

    pub(crate) fn is_electable(&self) -> bool {
        self.gate.is_open() && self.floor().is_none() && self.resync_need().is_none() && !self.handover.is_retiring()
    }

    /// raft-rs cannot take back one vote, so the campaign ends.
    pub(crate) fn forget_votes(&mut self) {
        if matches!(self.role(), StateRole::Candidate | StateRole::PreCandidate) {
            self.become_follower(self.term());
            self.campaign_soon();
        }
    }

    pub(crate) fn campaign_if_due(&mut self) {
        if self.leading.is_some() || self.now < self.election.deadline {
            return;
        }
        self.election.deadline = self.now + self.draw(RETRY);
        // A vote that is still being synced may yet settle the last election.
        if self.is_electable() && self.is_voter() && !self.outbox.is_holding() {
            self.counters.campaigns += 1;
            self.election.campaigned_at = self.now;
            self.step(raft_message(MessageType::MsgHup, self.config.member, Term(0)));
        } else if self.now >= self.election.loyal_until {
            self.raft.leader_id = raft::INVALID_ID;
        }
    }

    pub(crate) fn handle_vote_request(&mut self, from: MemberId, term: Term, end: LogPosition, campaign: Campaign) {
        if !self.may_support(end) || self.veto(end) {
            return;
        }
        let loyal = self.leading.is_some() || self.now < self.election.loyal_until;
        if campaign == Campaign::PreVote && term > self.term() && !loyal && !self.make_way_for(from, end) {
            return;
        }
        // This is all that raft-rs knows of time: whether the primary's lease has run out.
        self.raft.election_elapsed = if loyal { 0 } else { self.raft.election_timeout() };
        let (kind, context) = match campaign {
            Campaign::PreVote => (MessageType::MsgRequestPreVote, &[][..]),
            Campaign::Election => (MessageType::MsgRequestVote, &[][..]),
            Campaign::Handover => (MessageType::MsgRequestVote, raft::CAMPAIGN_TRANSFER),
        };
        let (index, log_term) = (end.index.0, end.term.0);
        self.step(Message { index, log_term, context: context.into(), ..raft_message(kind, from, term) });
        if campaign != Campaign::PreVote && self.raft.vote == from.0 {
            self.restart_election_timer();
        }
    }

    /// Keeps two members from standing at once and splitting the vote. False if this one has the better claim to a
    /// campaign that is under way.
    fn make_way_for(&mut self, rival: MemberId, end: LogPosition) -> bool {
        let own_end = self.log().end();
        let racing =
            self.role() == StateRole::PreCandidate && self.now < self.election.campaigned_at + self.config.heartbeat;
        if end < own_end {
            // The rival cannot have this vote, and there is no point in waiting for this member's own timer.
            if !racing && self.role() != StateRole::Candidate {
                self.election.deadline = self.now;
            }
            return true;
        }
        if racing && end == own_end && self.config.member < rival {
            return false;
        }
        if self.role() == StateRole::PreCandidate {
            self.become_follower(self.term());
        }
        self.election.deadline = self.election.deadline.max(self.now + self.draw(RETRY));
        true
    }

    pub(crate) fn handle_vote(&mut self, from: MemberId, term: Term, pre_vote: bool, granted: bool) {
        // A pre-vote for an earlier campaign, or one that this member can no longer use, must not start an election.
        if granted && (!self.is_electable() || pre_vote && term.0 != self.term().0 + 1) {
            return;
        }
        // It still asks for votes, since that makes a better candidate stand sooner.
        if granted && self.veto(self.log().end()) {
            return;
        }
        let kind = if pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
        self.step_towards_candidacy(Message { reject: !granted, ..raft_message(kind, from, term) });
    }

    pub(crate) fn handle_take_over(&mut self, from: MemberId, term: Term) {
        if self.is_electable() && self.is_voter() {
            self.step_towards_candidacy(raft_message(MessageType::MsgTimeoutNow, from, term));
        }
    }

    fn step_towards_candidacy(&mut self, message: Message) {
        let term = self.term();
        self.step(message);
        if self.role() == StateRole::Candidate && self.term() > term {
            self.election.failed_terms += 1;
            self.restart_election_timer();
        }
    }
}
