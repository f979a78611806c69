//! The restart gate.
//!
//! Invariant: no member acknowledges, votes or confirms until it has shown that it remembers every promise that it
//! made, or has bound itself to keep any that it may have forgotten. An old disk looks like a current one, so every
//! start is unproven until one of three things happens:
//!
//! 1. Its mark names a sync that the disk holds. Every promise followed a mark, so none is forgotten.
//! 2. Every peer answers a fresh probe. A forgotten vote or acknowledgement went to one of them, so it is covered by
//!    their highest term, in which this member then never votes, and by their latest log end, its *floor*.
//!    No other disk of this member makes a promise afterwards; see `disk_generation`.
//!    Among five, three peers will do if each has proven its own disk: a majority with this member in it has one of them too.
//! 3. An operator vouches for it, or for a peer that knew of this run's lost disk or had yet to hear from this member. That may give up acknowledged
//!    entries; see `given_up`.
//!
//! A run whose machine is loaded from a snapshot has passed the gate for a past that is no longer the latest. It ends.

use rand::Rng;
use waybill_protocol::{MemberId, Now, Rule};
use waybill_storage::{Floor, Found, LogFiles, LogPosition, Mark, MarkFile, ReplicaStore, Standing, Vouching};

use crate::given_up::first_of_new_era;
use crate::message::Report;
use crate::peers::Peer;
use crate::{DiskState, Fatal, Replica};

/// How a disk that holds nothing is said to be lost.
pub(crate) const EMPTY: &str = "empty";

pub(crate) enum Gate {
    /// `lost` says how the disk is known to have lost data, if it is.
    Closed {
        lost: Option<String>,
    },
    /// Proven, once the sync with this number is done.
    Opening {
        sync: u64,
    },
    Open,
}

impl Gate {
    pub(crate) fn is_open(&self) -> bool {
        matches!(self, Self::Open)
    }

    pub(crate) fn is_closed(&self) -> bool {
        matches!(self, Self::Closed { .. })
    }

    pub(crate) fn is_lost(&self) -> bool {
        matches!(self, Self::Closed { lost: Some(_) })
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub(crate) fn examine_disk(&mut self, found: Found) -> Result<(), Fatal> {
        let (group, member) = (self.config.group, self.config.member);
        let standing = self.log().standing();
        // A log of which nothing can be read names nobody.
        if standing.member != MemberId::default() && (standing.group, standing.member) != (group, member) {
            return Err(Fatal(format!(
                "this data directory belongs to member {} of group {}, not to member {member} of group {group}; \
                 start on the right directory, or on an empty one to copy the data from the other members",
                standing.member, standing.group
            )));
        }
        // A floor may have been reached just before the crash, with no later sync to record that.
        let floor = standing.floor.filter(|floor| floor.end > self.log().end());
        self.log_mut().set_standing(Standing { group, member, floor, ..standing });

        let (mark, found_something) = (self.mark.load(), found != Found::Nothing);
        let lost = match found {
            Found::Nothing if self.config.bootstrap && self.store.applied().is_ok_and(|at| at.index.0 > 0) => {
                return Err(not_new("the store in this data directory holds writes"));
            }
            // Any mark is from a group that no longer exists. If it is not, the peers will say so.
            Found::Nothing if self.config.bootstrap => {
                self.mark.store(None).map_err(|error| Fatal(format!("erasing the mark: {error}")))?;
                return Ok(());
            }
            Found::Nothing => Some(EMPTY.to_owned()),
            Found::Damaged(why) => {
                self.counters.damaged_logs += 1;
                Some(format!("damaged ({why})"))
            }
            Found::Intact { torn_tail, damaged_prefix } => {
                self.counters.torn_tails += u64::from(torn_tail);
                self.counters.damaged_logs += u64::from(damaged_prefix);
                let holds = |mark: Mark| mark.token == standing.token && mark.syncs <= self.log().durable_sync();
                let old = mark.is_some_and(|mark| !holds(mark) && standing.proven_by != Some(mark));
                // A run that was wrongly told that its group is new has written a log, which holds nothing.
                let is_empty = standing.group_incarnation.is_none() && !self.config.bootstrap;
                old.then_some("older than its last sync").or(is_empty.then_some(EMPTY)).map(str::to_owned)
            }
        };
        if let Some(how) = lost.as_ref().filter(|_| found_something || !self.config.is_newcomer()) {
            tracing::warn!("this member's disk is {how}; it will catch up before it votes");
            self.counters.lost_disks += 1;
        }
        if mark.is_some() && lost.is_none() || !Rule::RestartGate.holds() {
            self.counters.proven_by_mark += 1;
            self.record_proof(mark, floor);
        } else {
            self.gate = Gate::Closed { lost };
        }
        Ok(())
    }

    /// Comes before a message is heeded, and between any input and the output that rests on it. What a restored run can
    /// still send was therefore decided before the snapshot, and is no worse than a late copy.
    ///
    /// It does not go back to the gate in place: every restore of one snapshot would draw the same nonces there.
    pub(crate) fn stop_if_machine_is_restored(&mut self) {
        if self.mark.is_machine_restored() {
            let remedy = "start this node again, and it will rejoin as after a reboot";
            self.stop(format!("this machine has been restored from a snapshot; {remedy}"));
        }
    }

    pub(crate) fn report(&self) -> Report {
        // Among five, the uncommitted tail that a learner's floor rests on may be on a second disk that is lost. So there the
        // floor is not passed on, and learners are counted instead.
        let floor = self.floor().filter(|_| !self.may_lower_floor()).map(|floor| floor.end);
        // Should both other disks have gone back, this is all that is left to say so.
        let floor = floor.max(self.missing_commit());
        // No checkpoint holds an entry that is not committed, so if this member cannot read one back, a floor that
        // rests on it could never be reached. It answers as it would after a restart: as one that has lost its log.
        let unreadable = self.log().damaged_through().is_some_and(|index| index > self.majority_committed());
        let end = if unreadable { LogPosition::default() } else { self.log().end() };
        Report {
            group_incarnation: self.group_incarnation(),
            term: self.term(),
            end,
            floor,
            lost: self.gate.is_lost() || unreadable,
            excuses: false,
            learning: self.may_lower_floor() && self.is_learner(),
            proven: self.gate.is_open() && self.floor().is_none() && !unreadable,
        }
    }

    /// Whether it still has a use for its peers' answers.
    pub(crate) fn wants_reports(&self) -> bool {
        self.gate.is_closed() || self.may_lower_floor()
    }

    fn is_learner(&self) -> bool {
        self.floor().is_some_and(|floor| floor.learner)
    }

    fn may_lower_floor(&self) -> bool {
        self.floor().is_some_and(|floor| !floor.learner || self.bears_two_losses())
    }

    /// Among five, disks may be lost one after another while this member waits, and each answer while it lacks an entry. So
    /// those that are unproven must all answer after the last of them has started. That holds among three too: an old disk cannot tell
    /// that its group has grown since. A founder need not ask again, since it ceases to be one on hearing of any entry.
    pub(crate) fn note_new_run(&mut self) {
        if !self.is_founder() && self.wants_reports() && Rule::AskAgainAfterRestart.holds() {
            self.discard_unproven_reports();
        }
    }

    /// It takes its empty disk for a new one, on the operator's word.
    pub(crate) fn is_founder(&self) -> bool {
        self.config.bootstrap && self.group_incarnation().is_none() && self.gate.is_closed() && !self.gate.is_lost()
    }

    pub(crate) fn try_proof_by_peers(&mut self) {
        if self.doubt.is_some() {
            return;
        }
        // The earlier run may have been a founder that died in good time, but the group has gone on since.
        if self.is_founder() && self.has_had_a_rival() && self.reports().any(|report| report.end.index.0 > 0) {
            tracing::warn!("this group is not new, so this member's empty disk counts as lost");
            self.gate = Gate::Closed { lost: Some(EMPTY.to_owned()) };
        }
        // With a majority's disks lost, an acknowledged entry may have been on those alone.
        let is_excused =
            self.gate.is_closed() && self.has_lost_majority() && self.reports().any(|it| it.excuses && !it.lost);
        if !self.wants_reports() || !self.has_heard_enough() || self.has_lost_majority() && !is_excused {
            return;
        }
        if std::mem::take(&mut self.replacing.must_ask_again) {
            return self.discard_reports();
        }
        if self.is_outranked() || !self.settle_group_incarnation(self.config.member == MemberId(1)) {
            return;
        }
        // A learner's floor counts: it may be all that is left to say that entries are missing.
        let claims = self.reports().chain([self.report()]).flat_map(|report| [Some(report.end), report.floor]);
        let end = claims.flatten().max().unwrap_or_default();
        if self.gate.is_closed() {
            // With a majority of learners, nobody could be elected to teach them.
            let learner = !is_excused && (self.gate.is_lost() || self.is_learner());
            self.counters.proven_by_peers += 1;
            self.bind(Floor { end, learner });
        } else if self.floor().is_some_and(|floor| end < floor.end) {
            // The floor was only a precaution, and the member that it came from has since lost its disk. That makes
            // this disk a sound one, and the entries in between were on no majority.
            self.set_floor(Some(Floor { end, learner: self.is_learner() }).filter(|_| end > self.log().end()));
        }
    }

    /// An operator declares this disk fit to vote with. Returns false if nothing was holding it or its group back,
    /// or if it is empty and its peers have not told it which incarnation to be part of.
    pub fn vouch(&mut self, now: Now) -> bool {
        self.now = now.instant;
        let closed = self.gate.is_closed();
        let is_held_back = closed || self.floor().is_some() || self.vetoed_for().is_some() || self.is_sole_survivor();
        if !is_held_back || !self.is_member() || !self.is_voter() || !self.settle_group_incarnation(true) {
            return false;
        }
        tracing::warn!("an operator vouched for this member's disk");
        self.counters.proven_by_operator += 1;
        // No more than a majority needs. The rest become learners, whose floors stop the group if this disk is lost too.
        let needed = self.peers_needed();
        for peer in &mut self.peers {
            peer.excuse(false);
            peer.was_unheard_at_vouching = peer.report.is_none();
        }
        self.peers.iter_mut().filter(|peer| peer.has_lost_disk()).take(needed).for_each(|peer| peer.excuse(true));
        let after = self.reports().map(|report| report.term).fold(self.term(), Ord::max);
        let first = first_of_new_era(after, now.wall, self.random.random());
        self.become_follower(first);
        self.claim_by_vouching(Vouching { after, first });
        // At the gate, peers that have answered are still heeded, so that no more is lost than has to be.
        let end = self.reports().map(|report| report.end).max().filter(|_| closed).unwrap_or_default();
        (self.replacing.must_ask_again, self.doubt) = (false, None);
        self.bind(Floor { end, learner: false });
        true
    }

    /// Only until the group has had a primary, since a disk that is lost later may have held what that acknowledged.
    pub(crate) fn excuse_if_unheard_at_vouching(&mut self, member: MemberId) {
        let vouching = self.disk_generation_of(self.config.member).vouching;
        let is_leaderless = vouching.is_some_and(|it| self.log().end().term < it.first) && self.primary().is_none();
        let has_room = self.peers.iter().filter(|peer| peer.is_excused()).count() < self.peers_needed();
        let peer = self.peer_mut(member);
        if std::mem::take(&mut peer.was_unheard_at_vouching) && peer.has_lost_disk() && has_room && is_leaderless {
            peer.excuse(true);
        }
    }

    /// Its peers wait at the gate, having lost their disks. Their reports stay fresh until they have passed it.
    fn is_sole_survivor(&self) -> bool {
        let is_waiting = |peer: &Peer| !self.disk_generation_of(peer.member).is_held;
        self.has_lost_majority() && self.voting_peers().any(|peer| peer.has_lost_disk() && is_waiting(peer))
    }

    fn has_lost_majority(&self) -> bool {
        self.voters().saturating_sub(self.lost_members().len()) <= self.peers_needed()
    }

    /// A peer that is itself unproven may be a second old disk, so its word counts only beside all the others'.
    fn has_heard_enough(&self) -> bool {
        let proven = self.reports().filter(|report| report.proven || !Rule::HearProvenMajority.holds());
        proven.count() > self.peers_needed() || self.silent_peers().is_empty()
    }

    fn bind(&mut self, floor: Floor) {
        let term = self.reports().map(|report| report.term).max().unwrap_or_default();
        self.become_follower(term);
        // A vote for itself, with no campaign, is a vote that nobody can have.
        self.raft.vote = self.config.member.0;
        self.absorb();
        self.take_disk_generation();
        self.record_proof(None, Some(floor).filter(|floor| floor.end > self.log().end() && Rule::VoteFloor.holds()));
    }

    fn record_proof(&mut self, proven_by: Option<Mark>, floor: Option<Floor>) {
        let standing = Standing { token: self.incarnation.0, proven_by, floor, ..self.log().standing() };
        self.log_mut().set_standing(standing);
        self.gate = Gate::Opening { sync: self.log().covering_sync() };
    }

    /// Called after every sync, before any message that rests on it is released.
    pub(crate) fn mark_sync(&mut self) {
        let syncs = self.log().durable_sync();
        if matches!(self.gate, Gate::Opening { sync } if sync <= syncs) {
            self.gate = Gate::Open;
            self.campaign_soon();
        }
        if !self.gate.is_open() {
            return;
        }
        if let Err(error) = self.mark.store(Some(Mark { token: self.incarnation.0, syncs })) {
            return self.stop(format!("storing the mark: {error}"));
        }
        if self.floor().is_some_and(|floor| floor.end <= self.log().durable_end()) {
            self.set_floor(None);
        }
    }

    pub(crate) fn floor(&self) -> Option<Floor> {
        self.log().standing().floor
    }

    pub(crate) fn raise_floor(&mut self, end: LogPosition) {
        let floor = self.floor().unwrap_or(Floor { end, learner: false });
        self.set_floor(Some(Floor { end: floor.end.max(end), ..floor }));
    }

    pub(crate) fn set_floor(&mut self, floor: Option<Floor>) {
        let standing = Standing { floor, ..self.log().standing() };
        self.log_mut().set_standing(standing);
    }

    /// Whether the floor lets this member vote for a candidate whose log ends there.
    pub(crate) fn may_support(&self, end: LogPosition) -> bool {
        self.floor().is_none_or(|floor| !floor.learner && end >= floor.end)
    }

    fn reports(&self) -> impl Iterator<Item = Report> {
        self.voting_peers().filter_map(|peer| peer.report)
    }

    fn silent_peers(&self) -> Vec<MemberId> {
        let awaited = self.peers.iter().filter(|peer| self.size.votes(peer.member) || self.may_have_five_voters());
        awaited.filter(|peer| peer.report.is_none()).map(|peer| peer.member).collect()
    }

    /// A learner still counts if no log holds what it waits for: the last copy may be in one that cannot be read now.
    fn lost_members(&self) -> Vec<MemberId> {
        let held = self.reports().chain([self.report()]).map(|report| report.end).max();
        let peers =
            self.voting_peers().filter(|peer| peer.report.is_some_and(|it| it.lost || it.learning || it.floor > held));
        let own = ((self.gate.is_lost() || self.report().learning) && self.is_voter()).then_some(self.config.member);
        own.into_iter().chain(peers.map(|peer| peer.member)).collect()
    }

    pub(crate) fn gate_waits_for(&self) -> Option<String> {
        if let Some(wait) =
            self.membership_waits_for().or_else(|| self.doubt_waits_for()).or_else(|| self.disk_generation_waits_for())
        {
            return Some(wait);
        }
        let lost = match &self.gate {
            Gate::Closed { lost } => lost,
            Gate::Opening { .. } => return Some("its first sync".to_owned()),
            Gate::Open => {
                let LogPosition { term, index } = self.floor()?.end;
                let goal = format!("entry {index} of term {term}, which it may have acknowledged before it restarted");
                return Some(match self.primary() {
                    Some(_) => format!("the log up to {goal}"),
                    None => format!("a primary that holds {goal}; or an operator to vouch for its disk"),
                });
            }
        };
        let silent = self.silent_peers();
        let disk = match lost {
            Some(how) => format!("its disk is {how}"),
            None if self.term().0 == 0 => "the group is being formed".to_owned(),
            None => "it has no mark (as after a reboot) to prove its disk current".to_owned(),
        };
        Some(if silent.is_empty() && !self.has_lost_majority() {
            format!("the other members, because {disk}")
        } else if silent.is_empty() {
            let lost = self.lost_members();
            let survivor = self.size.members().find(|member| !lost.contains(member));
            let may_be_new = survivor.is_none() && self.disk_state() == DiskState::Blank;
            let if_new = if may_be_new { "`waybill cluster init`, if the group is new; otherwise " } else { "" };
            format!(
                "{if_new}an operator: {} have lost their disks, so acknowledged writes may be gone; restore one of the disks, \
                 or vouch for {} to go on with what is left",
                name(&lost),
                survivor.map_or("one".to_owned(), |survivor| name(&[survivor]))
            )
        } else {
            format!("an answer from {}, because {disk}; or an operator to vouch for its disk", name(&silent))
        })
    }
}

pub(crate) fn not_new(evidence: &str) -> Fatal {
    Fatal(format!("this group is not new: {evidence}; start this member without --new-group, and it will catch up"))
}

fn name(members: &[MemberId]) -> String {
    let numbers: Vec<_> = members.iter().map(MemberId::to_string).collect();
    format!("member{} {}", if numbers.len() == 1 { "" } else { "s" }, numbers.join(" and "))
}
