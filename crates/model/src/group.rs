//! One group's elections, replication and rollback, with members that restart on old or empty disks.
//!
//! A vote or an acknowledgement is counted in a later step than it is given, so it may outlive the disk that it rested
//! on. Each primary logs one entry, so a log is a set of terms. Any member may be late to sync its log, and two secondaries
//! then make a majority without their primary.
//!
//! With `beyond`, one fault from outside the fault model is added, at a moment when the other members know of the latest
//! write. No primary may then lack it, though the group may stop for good.

use stateright::{Model, Property};

const MEMBERS: usize = 3;

#[derive(Debug)]
pub(crate) struct Group {
    pub(crate) term_max: u8,
    /// Of one member, or of all at once.
    pub(crate) restarts_max: u8,
    pub(crate) disk_losses_max: u8,
    pub(crate) syncs_late: bool,
    pub(crate) beyond: Option<Beyond>,
    pub(crate) without: Option<Rule>,
}

pub(crate) const SMALL: Group =
    Group { term_max: 2, restarts_max: 1, disk_losses_max: 1, syncs_late: true, beyond: None, without: None };

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Beyond {
    /// The first member goes back to a copy of its disk, with a mark that proves the copy current.
    RestoredMachine,
    /// The first two reboot, one on a copy of its disk and one on the disk that it began with. Neither notices.
    TwoOldDisks,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    Gate,
    HearEveryPeer,
    AdoptTerm,
    NeverVoteInAdoptedTerm,
    Floor,
    NameDisks,
    SyncBeforeAcknowledging,
    SyncBeforeCountingItself,
    ReportKnownCommit,
    VoteByKnownCommit,
    StandByKnownCommit,
}

/// Bit `t` is set if the log has the entry of term `t`.
type Log = u8;

/// The term of a log's last entry, which here also fixes its length.
fn end(log: Log) -> u8 {
    log.checked_ilog2().unwrap_or(0) as u8
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    term: u8,
    voted: bool,
    log: Log,
    /// It supports no candidate whose log ends before this, itself included.
    floor: u8,
    /// It knows that it lost data, and votes for nobody until it has reached its floor.
    learner: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Role {
    AtGate,
    Secondary,
    /// With whether a vote for it is on its way.
    Candidate(bool),
    Primary(Acknowledgements),
}

/// Those of a primary's log that it has, or that are on their way. Each field has a bit for each member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Acknowledgements {
    from: u8,
    /// These have since asked the other secondary for a new disk generation.
    outranked: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct State {
    disks: [Disk; MEMBERS],
    /// What a crash would leave of each log.
    synced: [Log; MEMBERS],
    roles: [Role; MEMBERS],
    /// Each member's latest answer from each peer, since it started: a term and a log end.
    reports: [[Option<(u8, u8)>; MEMBERS]; MEMBERS],
    /// The latest entry that each member lacks, and has heard since it started to be acknowledged.
    heard: [u8; MEMBERS],
    has_gone_beyond: bool,
    /// A copy of one member's disk, which may later be put back.
    copy: Option<(usize, Disk)>,
    /// The member that has lost its disk and not yet caught up.
    recovering: Option<usize>,
    restarts: u8,
    disk_losses: u8,
    terms_with_primary: u8,
    /// Entries that a majority held in their own term. Those before them in the log follow.
    acknowledged: Log,
    two_primaries: bool,
    rolled_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Campaign(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Append {
        primary: usize,
        secondary: usize,
    },
    Acknowledge {
        primary: usize,
        secondary: usize,
    },
    Sync(usize),
    Heartbeat {
        primary: usize,
        secondary: usize,
    },
    /// Votes or acknowledgements arrive, and make a majority.
    Count(usize),
    Probe {
        asker: usize,
        peer: usize,
    },
    CopyDisk(usize),
    /// On its own disk, which its mark proves current.
    Restart(usize),
    /// On its own disk, with no mark.
    Reboot(usize),
    RebootAll,
    /// It notices an empty disk, but an old one only if it still has its mark.
    LoseDisk {
        member: usize,
        to_copy: bool,
        noticed: bool,
    },
    GoBeyond(Beyond),
}

impl Group {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn unproven(&self) -> Role {
        if self.holds(Rule::Gate) { Role::AtGate } else { Role::Secondary }
    }

    /// What a member has heard, as far as that rule heeds it.
    fn heard(&self, state: &State, member: usize, rule: Rule) -> u8 {
        if self.holds(rule) { state.heard[member] } else { 0 }
    }

    fn probe(&self, state: &mut State, asker: usize, peer: usize) -> Option<()> {
        state.sync(peer);
        let third = (0..MEMBERS).find(|member| ![asker, peer].contains(member))?;
        if !state.is_open(asker)
            && let Role::Primary(acknowledgements) = &mut state.roles[third]
        {
            acknowledgements.outranked |= acknowledgements.from & 1 << asker;
        }
        let claim = |disk: Disk| end(disk.log).max(if disk.learner { disk.floor } else { 0 });
        let claimed = claim(state.disks[peer]).max(self.heard(state, peer, Rule::ReportKnownCommit));
        state.reports[asker][peer] = Some((state.disks[peer].term, claimed));
        let reports = state.reports[asker].iter().flatten();
        if reports.clone().count() < MEMBERS - 1 && self.holds(Rule::HearEveryPeer) {
            return Some(());
        }
        let disk = &mut state.disks[asker];
        let (term, latest) = (reports.clone().map(|it| it.0).max()?, reports.map(|it| it.1).max()?.max(claim(*disk)));
        if state.roles[asker] != Role::AtGate {
            // A floor that was only a precaution is lowered if the entries have since gone from the peer that had them.
            disk.floor = disk.floor.min(latest);
            return Some(());
        }
        if self.holds(Rule::AdoptTerm) {
            disk.voted = self.holds(Rule::NeverVoteInAdoptedTerm) || (disk.voted && disk.term >= term);
            disk.term = disk.term.max(term);
        }
        if self.holds(Rule::Floor) {
            disk.floor = latest;
        }
        state.roles[asker] = Role::Secondary;
        Some(())
    }

    fn acknowledge(&self, state: &mut State, primary: usize, secondary: usize) -> Option<()> {
        let [theirs, its] = [primary, secondary].map(|member| (state.disks[member].term, state.disks[member].log));
        (state.is_open(secondary) && theirs == its).then_some(())?;
        if self.holds(Rule::SyncBeforeAcknowledging) {
            state.sync(secondary);
        }
        let Role::Primary(Acknowledgements { from, outranked }) = state.roles[primary] else { return None };
        let dropped = if self.holds(Rule::NameDisks) { outranked } else { 0 };
        state.roles[primary] = Role::Primary(Acknowledgements { from: from & !dropped | 1 << secondary, outranked: 0 });
        Some(())
    }

    fn count(&self, state: &mut State, member: usize) -> Option<()> {
        let disk = &mut state.disks[member];
        match std::mem::replace(&mut state.roles[member], Role::Primary(Acknowledgements::default())) {
            Role::Primary(Acknowledgements { from, .. }) => {
                let counts_itself = state.synced[member] == disk.log || !self.holds(Rule::SyncBeforeCountingItself);
                (counts_itself || from.count_ones() == 2).then_some(())?;
                state.acknowledged |= 1 << disk.term;
            }
            _ => {
                disk.log |= 1 << disk.term;
                state.two_primaries |= state.terms_with_primary & 1 << disk.term != 0;
                state.terms_with_primary |= 1 << disk.term;
            }
        }
        Some(())
    }
}

impl State {
    fn is_open(&self, member: usize) -> bool {
        !matches!(self.roles[member], Role::AtGate)
    }

    /// Whether `member` takes a message of `term`, which it then adopts.
    fn admits(&mut self, member: usize, term: u8) -> bool {
        if self.is_open(member) && self.disks[member].term < term {
            (self.disks[member].term, self.disks[member].voted, self.roles[member]) = (term, false, Role::Secondary);
        }
        self.is_open(member) && self.disks[member].term == term
    }

    fn wants_reports(&self, member: usize) -> bool {
        !self.is_open(member) || (self.disks[member].floor > 0 && !self.disks[member].learner)
    }

    fn sync(&mut self, member: usize) {
        self.synced[member] = self.disks[member].log;
    }

    fn put_in(&mut self, member: usize, disk: Disk) {
        (self.disks[member], self.synced[member]) = (disk, disk.log);
    }

    fn restart(&mut self, member: usize, role: Role) {
        self.disks[member].log = self.synced[member];
        (self.reports[member], self.heard[member]) = Default::default();
        self.roles[member] = if self.is_open(member) { role } else { Role::AtGate };
    }

    /// Whether the latest term has acknowledged its entry, and this member holds that or has heard of it.
    fn knows_latest(&self, member: usize) -> bool {
        let latest = end(self.acknowledged);
        self.disks.iter().all(|disk| disk.term <= latest)
            && end(self.disks[member].log).max(self.heard[member]) == latest
    }

    fn go_beyond(&mut self, beyond: Beyond) -> Option<()> {
        (self.knows_latest(2) && (beyond == Beyond::TwoOldDisks || self.knows_latest(1))).then_some(())?;
        let (_, copy) = self.copy.take().filter(|&(of, _)| of == 0)?;
        self.put_in(0, copy);
        if beyond == Beyond::TwoOldDisks {
            self.put_in(1, Disk::default());
            (0..2).for_each(|member| self.restart(member, Role::AtGate));
        } else {
            self.restart(0, Role::Secondary);
        }
        self.has_gone_beyond = true;
        Some(())
    }

    /// Whether, but for what one of them has heard, the voter would elect the candidate in some term.
    fn is_vetoed(&self, voter: usize, candidate: usize) -> bool {
        let (theirs, its) = (self.disks[voter], self.disks[candidate]);
        let are_able = self.is_open(voter) && self.is_open(candidate) && !theirs.learner && its.floor == 0;
        let heard = self.heard[voter].max(self.heard[candidate]);
        are_able && (end(theirs.log).max(theirs.floor)..heard).contains(&end(its.log))
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            disks: Default::default(),
            synced: Default::default(),
            roles: [Role::Secondary; MEMBERS],
            reports: Default::default(),
            heard: Default::default(),
            has_gone_beyond: false,
            copy: None,
            recovering: None,
            restarts: 0,
            disk_losses: 0,
            terms_with_primary: 0,
            acknowledged: 0,
            two_primaries: false,
            rolled_back: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // A restart forgets what was heard.
        let may_restart = state.restarts < self.restarts_max && !state.has_gone_beyond;
        for member in 0..MEMBERS {
            for other in (0..MEMBERS).filter(|&other| other != member) {
                actions.extend(match state.roles[member] {
                    Role::AtGate | Role::Secondary => {
                        state.wants_reports(member).then_some(Action::Probe { asker: member, peer: other })
                    }
                    Role::Candidate(_) => Some(Action::Vote { voter: other, candidate: member }),
                    Role::Primary(_) => Some(Action::Append { primary: member, secondary: other }),
                });
                if matches!(state.roles[member], Role::Primary(_)) {
                    actions.push(Action::Heartbeat { primary: member, secondary: other });
                    actions.push(Action::Acknowledge { primary: member, secondary: other });
                }
            }
            if matches!(state.roles[member], Role::Candidate(true) | Role::Primary(Acknowledgements { from: 1.., .. }))
            {
                actions.push(Action::Count(member));
            }
            let disk = state.disks[member];
            actions.extend((state.synced[member] != disk.log).then_some(Action::Sync(member)));
            let bar = disk.floor.max(self.heard(state, member, Rule::StandByKnownCommit));
            if state.is_open(member) && bar == 0 && disk.term < self.term_max {
                actions.push(Action::Campaign(member));
            }
            if may_restart {
                actions.extend([Action::Restart(member), Action::Reboot(member)]);
            }
            // Members are alike, so the first disk to be lost may as well be the first member's.
            if state.disk_losses < self.disk_losses_max && (member == 0 || state.disk_losses > 0) {
                actions.extend(state.copy.is_none().then_some(Action::CopyDisk(member)));
                if state.recovering.is_none_or(|recovering| recovering == member) {
                    actions.extend(
                        [(false, true), (true, true), (true, false)].map(|(to_copy, noticed)| Action::LoseDisk {
                            member,
                            to_copy,
                            noticed,
                        }),
                    );
                }
            }
        }
        actions.extend(may_restart.then_some(Action::RebootAll));
        if let Some(beyond) = self.beyond.filter(|_| !state.has_gone_beyond) {
            actions.push(if state.copy.is_none() { Action::CopyDisk(0) } else { Action::GoBeyond(beyond) });
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(member) => {
                state.sync(member);
                state.disks[member].term += 1;
                (state.disks[member].voted, state.roles[member]) = (true, Role::Candidate(false));
            }
            Action::Vote { voter, candidate } => {
                let Disk { term, log, .. } = state.disks[candidate];
                let admitted = state.admits(voter, term);
                let heard = self.heard(&state, voter, Rule::VoteByKnownCommit);
                let disk = &mut state.disks[voter];
                if admitted && !disk.voted && !disk.learner && end(log) >= end(disk.log).max(disk.floor).max(heard) {
                    disk.voted = true;
                    state.sync(voter);
                    state.roles[candidate] = Role::Candidate(true);
                }
            }
            Action::Count(member) => self.count(&mut state, member)?,
            Action::Append { primary, secondary } => {
                let Disk { term, log, .. } = state.disks[primary];
                state.admits(secondary, term).then_some(())?;
                state.rolled_back |= state.disks[secondary].log & !log != 0;
                (state.disks[secondary].log, state.roles[secondary]) = (log, Role::Secondary);
            }
            Action::Acknowledge { primary, secondary } => self.acknowledge(&mut state, primary, secondary)?,
            Action::Sync(member) => state.sync(member),
            Action::Heartbeat { primary, secondary } => {
                let term = state.disks[primary].term;
                (state.acknowledged & 1 << term != 0 && state.admits(secondary, term)).then_some(())?;
                (state.heard[secondary], state.roles[secondary]) = (term, Role::Secondary);
            }
            Action::GoBeyond(beyond) => state.go_beyond(beyond)?,
            Action::Probe { asker, peer } => self.probe(&mut state, asker, peer)?,
            Action::CopyDisk(member) => {
                state.copy = Some((member, Disk { log: state.synced[member], ..state.disks[member] }))
            }
            Action::Restart(member) => state.restart(member, Role::Secondary),
            Action::Reboot(member) => state.restart(member, self.unproven()),
            Action::RebootAll => (0..MEMBERS).for_each(|member| state.restart(member, self.unproven())),
            Action::LoseDisk { member, to_copy, noticed } => {
                let copy = state.copy.take().filter(|&(of, _)| of == member);
                state.put_in(member, if to_copy { copy?.1 } else { Disk::default() });
                state.disks[member].learner |= noticed;
                state.restart(member, self.unproven());
                state.recovering = Some(member);
                state.disk_losses += 1;
            }
        }
        state.restarts += u8::from(matches!(action, Action::Restart(_) | Action::Reboot(_) | Action::RebootAll));
        for member in 0..MEMBERS {
            if !self.syncs_late {
                state.sync(member);
            }
            if state.is_open(member) && state.disks[member].floor <= end(state.synced[member]) {
                (state.disks[member].floor, state.disks[member].learner) = (0, false);
            }
            if state.heard[member] <= end(state.disks[member].log) {
                state.heard[member] = 0;
            }
            if !state.wants_reports(member) {
                state.reports[member] = Default::default();
            }
        }
        state.recovering = state.recovering.filter(|&member| !state.is_open(member) || state.disks[member].floor > 0);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one primary", |_, state: &State| !state.two_primaries),
            Property::always("a primary holds all that was acknowledged in earlier terms", |_, state: &State| {
                let mut primaries =
                    state.disks.iter().zip(state.roles).filter(|(_, role)| matches!(role, Role::Primary(_)));
                primaries.all(|(disk, _)| state.acknowledged & ((1 << disk.term) - 1) & !disk.log == 0)
            }),
            Property::always("some disk holds all that was acknowledged", |_, state: &State| {
                state.has_gone_beyond || state.synced.iter().any(|log| state.acknowledged & !log == 0)
            }),
            Property::always("hearsay stops no election within the fault model", |model: &Self, state: &State| {
                // A rule is shown to be needed only by a loss.
                let is_exempt = state.has_gone_beyond || model.without.is_some();
                let mut pairs = (0..MEMBERS).flat_map(|voter| [1, 2].map(|step| (voter, (voter + step) % MEMBERS)));
                is_exempt || !pairs.any(|(voter, candidate)| state.is_vetoed(voter, candidate))
            }),
            Property::sometimes("commits before the primary has synced", |model: &Self, state: &State| {
                let is_late = |member: usize| state.acknowledged & state.disks[member].log & !state.synced[member] != 0;
                !model.syncs_late
                    || (0..MEMBERS).any(|member| matches!(state.roles[member], Role::Primary(_)) && is_late(member))
            }),
            Property::sometimes("rolls back", |_, state: &State| state.rolled_back),
            Property::sometimes("takes writes again after a lost disk and a restart", |model: &Self, state: &State| {
                let whole = state.disks.iter().all(|disk| state.acknowledged & !disk.log == 0);
                let has_lost_disk = state.disk_losses > 0 || state.has_gone_beyond;
                has_lost_disk && state.restarts > 0 && whole && end(state.acknowledged) == model.term_max
            }),
        ]
    }
}

#[test]
fn nothing_acknowledged_is_lost() {
    crate::report(SMALL);
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::Gate,
        Rule::HearEveryPeer,
        Rule::AdoptTerm,
        Rule::NeverVoteInAdoptedTerm,
        Rule::Floor,
        Rule::NameDisks,
        Rule::SyncBeforeAcknowledging,
        Rule::SyncBeforeCountingItself,
    ] {
        crate::assert_breaks(Group { without: Some(rule), ..SMALL });
    }
}

#[test]
fn a_laggard_that_has_heard_of_a_write_keeps_it_from_being_lost_silently() {
    let model =
        |beyond, without| Group { disk_losses_max: 0, syncs_late: false, beyond: Some(beyond), without, ..SMALL };
    crate::report(model(Beyond::RestoredMachine, None));
    crate::report(model(Beyond::TwoOldDisks, None));
    crate::assert_breaks(model(Beyond::RestoredMachine, Some(Rule::VoteByKnownCommit)));
    crate::assert_breaks(model(Beyond::RestoredMachine, Some(Rule::StandByKnownCommit)));
    crate::assert_breaks(model(Beyond::TwoOldDisks, Some(Rule::ReportKnownCommit)));
}
