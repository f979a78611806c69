//! A group of up to five: its restart gate when a peer is silent, and changes in the number of its voters.
//!
//! A majority now takes two others, so one's vote or acknowledgement may be counted long before the next, and its disk be
//! lost in between. Each primary logs one entry, and then perhaps changes of size. A disk goes back to how it began, unnoticed.
//! To keep the states few, only some members stand, and only some lose their disks.

use stateright::{Model, Property};

const PLACES: usize = 5;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Five {
    /// The number of voters under each version of the membership.
    pub(crate) sizes: &'static [usize],
    /// The members that may stand, each with a term that it may stand in.
    pub(crate) campaigns: &'static [(usize, u8)],
    /// Each may lose its disk once, while fewer than two others have yet to recover.
    pub(crate) frail: &'static [usize],
    pub(crate) without: Option<Rule>,
}

pub(crate) const TWO_DISKS: Five = Five { sizes: &[5], campaigns: &[(0, 1), (4, 2)], frail: &[1, 2], without: None };
pub(crate) const RIVALS: Five = Five { campaigns: &[(0, 1), (4, 1)], ..TWO_DISKS };
pub(crate) const IN_TURN: Five = Five { campaigns: &[(0, 1)], frail: &[0, 1, 2], ..TWO_DISKS };
/// Its last change changes nothing: it is there to be committed by five.
pub(crate) const GROWING: Five = Five { sizes: &[3, 4, 5, 5], campaigns: &[(0, 1), (1, 2)], frail: &[], without: None };
pub(crate) const SHRINKING: Five = Five { sizes: &[5, 4, 3], ..GROWING };

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    HearAMajority,
    HearOnlyTheProven,
    DropPromisesOfLostDisks,
    AskAgainAfterRestart,
    SameMembership,
    RecountOnResize,
}

/// A bit for each member.
type Set = u8;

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
    Backup,
    AtGate,
    Candidate,
    Primary,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Member {
    role: Role,
    term: u8,
    voted: bool,
    log: Log,
    floor: End,
    version: u8,
    /// The members whose second disk it knows of.
    new_disks: Set,
    /// Those that have answered it at the gate, voted for it, or acknowledged all its log.
    counted: Set,
    /// Those that had proven their own disks when they answered.
    proven: Set,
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
    LoseDisk(usize),
}

impl Member {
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

    fn learn(&self, member: &mut Member, new_disks: Set) {
        if self.holds(Rule::DropPromisesOfLostDisks) {
            member.counted &= member.new_disks | !new_disks;
            member.proven &= member.counted;
        }
        if member.role == Role::AtGate && new_disks & !member.new_disks != 0 && self.holds(Rule::AskAgainAfterRestart) {
            member.counted &= member.proven;
        }
        member.new_disks |= new_disks;
    }

    fn ask(&self, asker: &mut Member, peer: &mut Member, bit: Set) -> Option<()> {
        (asker.version == peer.version || !self.holds(Rule::SameMembership)).then_some(())?;
        self.learn(peer, asker.new_disks);
        self.learn(asker, peer.new_disks);
        asker.counted |= bit;
        if asker.role == Role::AtGate {
            asker.proven |= if peer.role != Role::AtGate && peer.floor == End::default() { bit } else { 0 };
            (asker.term, asker.floor) = (asker.term.max(peer.term), asker.floor.max(peer.log.end()));
            return Some(());
        }
        (peer.role != Role::AtGate && peer.term <= asker.term).then_some(())?;
        peer.voted &= peer.term == asker.term;
        (peer.term, peer.role, peer.counted) = (asker.term, Role::Backup, 0);
        if asker.role == Role::Primary {
            peer.log = asker.log;
            return Some(());
        }
        (!std::mem::replace(&mut peer.voted, true) && asker.log.end() >= peer.log.end().max(peer.floor)).then_some(())
    }

    fn count(&self, state: &mut State, place: usize) -> Option<()> {
        let member = &mut state.members[place];
        let voters = self.voters(member);
        let among_voters = |set: Set| (set & ((1 << voters) - 1)).count_ones() as usize;
        let with_itself = among_voters(member.counted | 1 << place);
        if member.role == Role::AtGate {
            let witnesses = if self.holds(Rule::HearOnlyTheProven) { member.proven } else { member.counted };
            let needed = voters / 2 + usize::from(self.holds(Rule::HearAMajority));
            (with_itself == voters || among_voters(witnesses) >= needed).then_some(())?;
            state.passed_without_a_peer |= with_itself < voters;
            (member.role, member.voted, member.counted, member.proven) = (Role::Backup, true, 0, 0);
        } else if with_itself <= voters / 2 {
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
        let recovering =
            state.members.iter().filter(|it| it.role == Role::AtGate || it.floor != End::default()).count();
        actions.extend(
            self.frail.iter().copied().filter(|it| recovering < 2 && state.lost & 1 << it == 0).map(Action::LoseDisk),
        );
        for (asker, member) in state.members.iter().enumerate() {
            if member.role != Role::Backup {
                let peers = (0..self.voters(member)).filter(|&peer| peer != asker);
                actions.extend(peers.map(|peer| Action::Ask { asker, peer }).chain([Action::Count(asker)]));
            }
            actions.extend((member.version < state.acknowledged.changes()).then_some(Action::Adopt(asker)));
            let is_settled = state.acknowledged.holds(&member.log) && member.version == member.log.changes();
            if member.role == Role::Primary && is_settled && usize::from(member.version) + 1 < self.sizes.len() {
                actions.push(Action::Resize(asker));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(which) => {
                let (place, term) = self.campaigns[which];
                let member = &mut state.members[place];
                let is_able = member.role != Role::AtGate && member.floor == End::default();
                (is_able && member.term < term && place < self.voters(member)).then_some(())?;
                (member.role, member.term, member.voted, member.counted) = (Role::Candidate, term, true, 0);
                state.campaigned |= 1 << which;
            }
            Action::Ask { asker, peer: place } => {
                let [asker, peer] = state.members.get_disjoint_mut([asker, place]).ok()?;
                self.ask(asker, peer, 1 << place)?;
            }
            Action::Count(place) => self.count(&mut state, place)?,
            Action::Resize(place) => state.members[place].append(),
            Action::Adopt(place) => {
                let member = &mut state.members[place];
                member.version += 1;
                if self.holds(Rule::RecountOnResize) {
                    (member.counted, member.proven) = (0, 0);
                }
            }
            Action::LoseDisk(place) => {
                state.members[place] = Member { role: Role::AtGate, new_disks: 1 << place, ..Member::default() };
                state.lost |= 1 << place;
            }
        }
        for member in state.members.iter_mut().filter(|member| member.floor <= member.log.end()) {
            member.floor = End::default();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one primary, and commits agree", |_, state: &State| !state.is_broken),
            Property::always("a primary holds all that was acknowledged in earlier terms", |_, state: &State| {
                let is_later = |it: &&Member| it.role == Role::Primary && it.term > state.acknowledged.end().0;
                state.members.iter().filter(is_later).all(|primary| primary.log.holds(&state.acknowledged))
            }),
            Property::always("no three of five could elect one that lacks any", |model: &Self, state: &State| {
                let lacks =
                    |it: &&Member| it.role != Role::AtGate && it.log.end().max(it.floor) < state.acknowledged.end();
                model.sizes != [5] || state.members.iter().filter(lacks).count() < 3
            }),
            Property::sometimes("gets through every change and loss", |model: &Self, state: &State| {
                let has_recovered = |&it: &usize| state.lost & 1 << it != 0 && state.members[it].role != Role::AtGate;
                usize::from(state.acknowledged.changes()) + 1 == model.sizes.len()
                    && state.acknowledged.end().0 > 0
                    && model.frail.iter().all(has_recovered)
                    && (state.passed_without_a_peer || model.frail.is_empty())
            }),
        ]
    }
}

#[cfg(test)]
const ONE_DISK: Five = Five { frail: &[1], ..TWO_DISKS };

#[test]
fn nothing_acknowledged_is_lost() {
    [ONE_DISK, Five { frail: &[1], ..RIVALS }, GROWING, SHRINKING].into_iter().for_each(crate::report);
}

#[test]
fn each_rule_is_needed() {
    for (model, rule) in [
        (ONE_DISK, Rule::HearAMajority),
        (ONE_DISK, Rule::DropPromisesOfLostDisks),
        (RIVALS, Rule::HearOnlyTheProven),
        (IN_TURN, Rule::AskAgainAfterRestart),
        (GROWING, Rule::SameMembership),
        (SHRINKING, Rule::RecountOnResize),
    ] {
        crate::assert_breaks(Five { without: Some(rule), ..model });
    }
}
