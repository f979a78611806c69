//! A group of up to five: its restart gate when a peer is silent, and changes in the number of its voters.
//!
//! A majority now takes two others, so one's vote or acknowledgement may be counted long before the next, and its disk be
//! lost in between. Each primary logs one entry, and then perhaps changes of size. A disk goes back to how it began, unnoticed.
//! That covers an empty one, whose member lowers its floor no sooner, and votes less.
//! To keep the states few, only some members stand, only some lose their disks, and only some are slow to sync a membership.

use stateright::{Model, Property};

const PLACES: usize = 5;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Five {
    /// The number of voters under each version of the membership. A last that repeats is an ordinary write.
    pub(crate) sizes: &'static [usize],
    /// The members that may stand, each with a term that it may stand in.
    pub(crate) campaigns: &'static [(usize, u8)],
    /// Each may lose its disk once: two at a time from the fifth's vote until a shrink begins, and otherwise one voter at a time.
    pub(crate) frail: &'static [usize],
    /// None is lost until this many changes have been committed.
    pub(crate) frail_after: u8,
    /// These sync a membership only when they must, and may crash before.
    pub(crate) slow: &'static [usize],
    /// A primary resizes without waiting for those that stay. The real one waits, but one lost disk is borne either way.
    pub(crate) is_hasty: bool,
    /// A member that is past the gate goes on asking, and lowers its floor to what it then hears.
    pub(crate) lowers_floors: bool,
    pub(crate) without: Option<Rule>,
}

pub(crate) const TWO_DISKS: Five = Five {
    sizes: &[5],
    campaigns: &[(0, 1), (4, 2)],
    frail: &[1, 2],
    frail_after: 0,
    slow: &[],
    is_hasty: false,
    lowers_floors: true,
    without: None,
};
pub(crate) const RIVALS: Five = Five { campaigns: &[(0, 1), (4, 1)], ..TWO_DISKS };
pub(crate) const IN_TURN: Five = Five { campaigns: &[(0, 1)], frail: &[0, 1, 2], ..TWO_DISKS };
pub(crate) const GROWING: Five =
    Five { sizes: &[3, 4, 5, 5], campaigns: &[(0, 1), (1, 2)], frail: &[], is_hasty: true, ..TWO_DISKS };
pub(crate) const SHRINKING: Five = Five { sizes: &[5, 4, 3], ..GROWING };
pub(crate) const FRAIL_GROWTH: Five = Five { sizes: GROWING.sizes, campaigns: &[(0, 1)], frail: &[0, 1], ..TWO_DISKS };
pub(crate) const FRAIL_SHRINK: Five = Five { sizes: &[5, 4, 3, 3], ..FRAIL_GROWTH };

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    HearAMajority,
    HearOnlyTheProven,
    DropPromisesOfLostDisks,
    AskAgainAfterRestart,
    SameMembership,
    RecountOnResize,
    HearTheFifth,
    SyncBeforeResizing,
    AskAgainAmongThree,
    NameDisksAmongThree,
}

/// A bit for each member.
type Set = u8;

fn first(count: usize) -> Set {
    (1 << count) - 1
}

/// Each entry is its term. After a term's first, they are changes of size. Zeros fill the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Log([u8; 5]);

/// A term, and a length.
type End = (u8, u8);

impl Log {
    fn entries(&self) -> &[u8] {
        &self.0[..self.0.iter().take_while(|&&term| term > 0).count()]
    }

    fn end(&self) -> End {
        (self.entries().last().copied().unwrap_or(0), self.entries().len() as u8)
    }

    fn changes(&self) -> u8 {
        self.entries().windows(2).filter(|pair| pair[0] == pair[1]).count() as u8
    }

    fn holds(&self, other: &Self) -> bool {
        self.entries().starts_with(other.entries())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Role {
    #[default]
    Secondary,
    AtGate,
    Candidate,
    Primary,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Report {
    term: u8,
    end: End,
    proven: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Member {
    role: Role,
    term: u8,
    voted: bool,
    log: Log,
    floor: End,
    version: u8,
    /// How many of the versions that it has adopted a crash would undo.
    unsynced: u8,
    /// The members whose second disk it knows of.
    new_disks: Set,
    /// Those that have voted for it, or acknowledged all its log.
    counted: Set,
    /// Each peer's latest answer to a probe.
    reports: [Option<Report>; PLACES],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    members: [Member; PLACES],
    lost: Set,
    campaigned: Set,
    terms_with_primary: u8,
    acknowledged: Log,
    is_broken: bool,
    passed_without_a_peer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Campaign(usize),
    /// A probe, a request for a vote or an append, as the asker's role has it; and the answer.
    Ask {
        asker: usize,
        peer: usize,
    },
    /// It has enough answers.
    Count(usize),
    Resize(usize),
    /// It hears of a membership that has been committed.
    Adopt(usize),
    /// It restarts, and its mark proves its disk.
    Crash(usize),
    LoseDisk(usize),
}

impl Member {
    fn is_proven(&self) -> bool {
        self.role != Role::AtGate && self.floor == End::default()
    }

    fn append(&mut self) {
        self.log.0[self.log.entries().len()] = self.term;
        self.counted = 0;
    }
}

impl Five {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn voters(&self, member: &Member) -> usize {
        self.sizes[usize::from(member.version)]
    }

    fn committed_voters(&self, state: &State) -> usize {
        self.sizes[usize::from(state.acknowledged.changes())]
    }

    /// With those that have no vote yet.
    fn members(&self, member: &Member) -> usize {
        let is_growing = self.sizes[0] < PLACES;
        if is_growing { PLACES } else { self.voters(member) }
    }

    fn bears_loss_of(&self, state: &State, place: usize) -> bool {
        let voters = self.committed_voters(state);
        let is_shrinking = state.members.iter().any(|it| self.sizes[usize::from(it.log.changes())] < self.sizes[0]);
        let recovering = state.members[..voters].iter().filter(|it| !it.is_proven()).count();
        let bearable = if voters == PLACES && !is_shrinking { 2 } else { 1 };
        state.acknowledged.changes() >= self.frail_after && (place >= voters || recovering < bearable)
    }

    fn may_resize(&self, state: &State, place: usize) -> bool {
        let primary = &state.members[place];
        let Some(&next) = self.sizes.get(usize::from(primary.version) + 1) else { return false };
        let is_settled = state.acknowledged.holds(&primary.log) && primary.version == primary.log.changes();
        let is_ready = |it: usize| match self.holds(Rule::SyncBeforeResizing) {
            true => it == place || primary.counted & 1 << it != 0,
            false => state.members[it].is_proven() && state.members[it].version == primary.version,
        };
        let are_ready = (0..self.sizes[self.sizes.len() - 1]).all(is_ready);
        primary.role == Role::Primary && is_settled && (are_ready || self.is_hasty || next == self.voters(primary))
    }

    fn wants_reports(&self, member: &Member) -> bool {
        member.role == Role::AtGate || self.lowers_floors && !member.is_proven()
    }

    /// That saves states: a member that only answers could do nothing more by adopting sooner.
    fn adopts_when_asked(&self, state: &State, place: usize) -> bool {
        let member = &state.members[place];
        let may_stand = self.campaigns.iter().any(|&(who, term)| who == place && term > member.term);
        let only_answers = member.role == Role::Secondary && member.is_proven() && !may_stand;
        only_answers && self.holds(Rule::SameMembership) && self.holds(Rule::SyncBeforeResizing)
    }

    /// The disks that its messages name.
    fn named_disks(&self, member: &Member, place: usize, acknowledges: bool) -> Set {
        let voters = self.voters(member);
        let names_all = voters > 3 || acknowledges && self.holds(Rule::NameDisksAmongThree);
        member.new_disks & (1 << place | if names_all { first(voters) } else { 0 })
    }

    fn learn(&self, member: &mut Member, new_disks: Set) {
        let news = new_disks & !member.new_disks;
        let dropped = if self.holds(Rule::DropPromisesOfLostDisks) { news } else { 0 };
        let asks_again = news != 0
            && self.holds(Rule::AskAgainAfterRestart)
            && (self.voters(member) > 3 || self.holds(Rule::AskAgainAmongThree));
        for (place, report) in member.reports.iter_mut().enumerate() {
            report.take_if(|it| dropped & 1 << place != 0 || asks_again && !it.proven);
        }
        member.counted &= !dropped;
        member.new_disks |= news;
    }

    fn ask(&self, state: &mut State, from: usize, to: usize) -> Option<()> {
        if self.adopts_when_asked(state, to) {
            state.members[to].version = state.members[to].version.max(state.members[from].version);
        }
        let [asker, peer] = state.members.get_disjoint_mut([from, to]).ok()?;
        (asker.version == peer.version || !self.holds(Rule::SameMembership)).then_some(())?;
        peer.unsynced = 0;
        if !asker.is_proven() {
            self.learn(peer, 1 << from);
            self.learn(asker, peer.new_disks);
            asker.reports[to] = Some(Report { term: peer.term, end: peer.log.end(), proven: peer.is_proven() });
            return Some(());
        }
        self.learn(peer, self.named_disks(asker, from, false));
        self.learn(asker, self.named_disks(peer, to, asker.role == Role::Primary));
        asker.counted |= 1 << to;
        (peer.role != Role::AtGate && peer.term <= asker.term).then_some(())?;
        peer.voted &= peer.term == asker.term;
        (peer.term, peer.role, peer.counted) = (asker.term, Role::Secondary, 0);
        if asker.role == Role::Primary {
            peer.log = asker.log;
            return Some(());
        }
        (!std::mem::replace(&mut peer.voted, true) && asker.log.end() >= peer.log.end().max(peer.floor)).then_some(())
    }

    /// So that states which differ only in what will never be read are one.
    fn forget_what_is_spent(&self, member: &mut Member) {
        if member.floor <= member.log.end() {
            member.floor = End::default();
        }
        let (voters, is_wanted) = (self.voters(member), self.wants_reports(member));
        for (place, report) in member.reports.iter_mut().enumerate() {
            match report {
                Some(_) if !is_wanted || place >= voters && voters == 3 => *report = None,
                Some(it) if place >= voters => (it.term, it.end) = Default::default(),
                Some(it) if member.role != Role::AtGate => (it.term, it.end) = (0, it.end.min(member.floor)),
                _ => {}
            }
        }
    }

    /// Passes the gate, or lowers a floor.
    fn weigh_reports(&self, state: &mut State, place: usize) -> Option<()> {
        let member = &mut state.members[place];
        let (voters, all) = (self.voters(member), member.reports);
        let awaited = if voters > 3 && self.holds(Rule::HearTheFifth) { self.members(member) } else { voters };
        let has_heard_all = (0..awaited).all(|it| it == place || all[it].is_some());
        let reports = || all[..voters].iter().flatten();
        let reporters = reports().filter(|it| it.proven || !self.holds(Rule::HearOnlyTheProven)).count();
        (has_heard_all || reporters >= voters / 2 + usize::from(self.holds(Rule::HearAMajority))).then_some(())?;
        let end = reports().map(|it| it.end).max()?;
        if member.role == Role::AtGate {
            state.passed_without_a_peer |= !has_heard_all;
            member.term = reports().map(|it| it.term).max()?;
            (member.role, member.voted, member.floor) = (Role::Secondary, true, end);
        }
        member.floor = member.floor.min(end);
        Some(())
    }

    fn count(&self, state: &mut State, place: usize) -> Option<()> {
        let member = &mut state.members[place];
        let voters = self.voters(member);
        let is_majority = |set: Set| (set & first(voters)).count_ones() as usize > voters / 2;
        if !is_majority(member.counted) {
            member.unsynced = 0;
        }
        if !is_majority(member.counted | 1 << place) {
            return None;
        } else if member.role == Role::Candidate {
            state.is_broken |= state.terms_with_primary & 1 << member.term != 0;
            state.terms_with_primary |= 1 << member.term;
            member.role = Role::Primary;
            member.append();
        } else if !state.acknowledged.holds(&member.log) {
            state.is_broken |= !member.log.holds(&state.acknowledged);
            state.acknowledged = member.log;
        }
        Some(())
    }
}

impl Model for Five {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..self.campaigns.len()).filter(|it| state.campaigned & 1 << it == 0).map(Action::Campaign));
        let may_be_lost = |&it: &usize| state.lost & 1 << it == 0 && self.bears_loss_of(state, it);
        actions.extend(self.frail.iter().copied().filter(may_be_lost).map(Action::LoseDisk));
        for (asker, member) in state.members.iter().enumerate() {
            if member.role != Role::Secondary || self.wants_reports(member) {
                let asked = if member.role == Role::Candidate { self.voters(member) } else { self.members(member) };
                let peers = (0..asked).filter(|&peer| peer != asker);
                actions.extend(peers.map(|peer| Action::Ask { asker, peer }).chain([Action::Count(asker)]));
            }
            let is_behind =
                member.version < state.acknowledged.changes() && self.voters(member) != self.committed_voters(state);
            actions.extend((is_behind && !self.adopts_when_asked(state, asker)).then_some(Action::Adopt(asker)));
            actions.extend((member.unsynced > 0).then_some(Action::Crash(asker)));
            actions.extend(self.may_resize(state, asker).then_some(Action::Resize(asker)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(which) => {
                let (place, term) = self.campaigns[which];
                let member = &mut state.members[place];
                (member.is_proven() && member.term < term && place < self.voters(member)).then_some(())?;
                (member.role, member.term, member.voted, member.counted) = (Role::Candidate, term, true, 0);
                member.unsynced = 0;
                state.campaigned |= 1 << which;
            }
            Action::Ask { asker, peer } => self.ask(&mut state, asker, peer)?,
            Action::Count(place) if state.members[place].is_proven() => self.count(&mut state, place)?,
            Action::Count(place) => self.weigh_reports(&mut state, place)?,
            Action::Resize(place) => {
                let member = &mut state.members[place];
                let is_write = self.sizes[usize::from(member.version) + 1] == self.voters(member);
                if self.holds(Rule::SyncBeforeResizing) && !is_write {
                    member.unsynced = 0;
                }
                member.append();
            }
            Action::Adopt(place) => {
                let member = &mut state.members[place];
                member.version += 1;
                member.unsynced += u8::from(self.slow.contains(&place) && member.role != Role::AtGate);
                member.reports = Default::default();
                if self.holds(Rule::RecountOnResize) {
                    member.counted = 0;
                }
            }
            Action::Crash(place) => {
                let member = &mut state.members[place];
                member.version -= std::mem::take(&mut member.unsynced);
                // What a primary has logged since is lost too.
                while member.log.changes() > member.version + 1 {
                    member.log.0[member.log.entries().len() - 1] = 0;
                }
                (member.role, member.counted, member.reports) = (Role::Secondary, 0, Default::default());
            }
            Action::LoseDisk(place) => {
                state.members[place] = Member { role: Role::AtGate, new_disks: 1 << place, ..Member::default() };
                state.lost |= 1 << place;
            }
        }
        state.members.iter_mut().for_each(|member| self.forget_what_is_spent(member));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one primary, and commits agree", |_, state: &State| !state.is_broken),
            Property::always("a primary holds all that was acknowledged in earlier terms", |_, state: &State| {
                let is_later = |it: &&Member| it.role == Role::Primary && it.term > state.acknowledged.end().0;
                state.members.iter().filter(is_later).all(|primary| primary.log.holds(&state.acknowledged))
            }),
            Property::always("no majority could elect one that lacks any", |model: &Self, state: &State| {
                let lacks =
                    |it: &&Member| it.role != Role::AtGate && it.log.end().max(it.floor) < state.acknowledged.end();
                let voters = model.committed_voters(state);
                state.members[..voters].iter().filter(lacks).count() <= voters / 2
            }),
            Property::sometimes("gets through every change and loss", |model: &Self, state: &State| {
                let has_recovered = |&it: &usize| state.lost & 1 << it != 0 && state.members[it].role != Role::AtGate;
                usize::from(state.acknowledged.changes()) + 1 == model.sizes.len()
                    && state.acknowledged.end().0 > 0
                    && model.frail.iter().all(has_recovered)
                    && (state.passed_without_a_peer
                        || model.frail.is_empty()
                        || !model.sizes[usize::from(model.frail_after)..].contains(&PLACES))
            }),
        ]
    }
}

#[cfg(test)]
const ONE_DISK: Five = Five { frail: &[1], ..TWO_DISKS };
#[cfg(test)]
const JUST_SHRUNK: Five = Five { frail: &[1], frail_after: 2, slow: &[0], ..FRAIL_SHRINK };
#[cfg(test)]
const JUST_GROWN: Five = Five { frail_after: 3, slow: &[2], ..FRAIL_GROWTH };

#[test]
fn nothing_acknowledged_is_lost() {
    [ONE_DISK, Five { frail: &[1], ..RIVALS }, GROWING, SHRINKING, JUST_GROWN, JUST_SHRUNK]
        .into_iter()
        .for_each(crate::report);
}

#[test]
fn each_rule_is_needed() {
    for (model, rule) in [
        (ONE_DISK, Rule::HearAMajority),
        (ONE_DISK, Rule::DropPromisesOfLostDisks),
        (Five { lowers_floors: false, ..RIVALS }, Rule::HearOnlyTheProven),
        (Five { sizes: &[5, 5], frail_after: 1, lowers_floors: false, ..IN_TURN }, Rule::AskAgainAfterRestart),
        (GROWING, Rule::SameMembership),
        (SHRINKING, Rule::RecountOnResize),
        (JUST_SHRUNK, Rule::NameDisksAmongThree),
        (JUST_GROWN, Rule::HearTheFifth),
        (JUST_GROWN, Rule::SyncBeforeResizing),
        (Five { frail: &[0, 1, 2], slow: &[], lowers_floors: false, ..JUST_GROWN }, Rule::AskAgainAmongThree),
    ] {
        crate::assert_breaks(Five { without: Some(rule), ..model });
    }
}
