//! Machines that have been replaced come back, while members that stay are on disks from before that.
//!
//! It begins where the group has been through its memberships, and has acknowledged one write under the last. Each retired
//! machine is as it was under any membership that it had, and each failed disk is empty or from any before the last. A member
//! that the last change did not need may have missed it.
//!
//! Elections are one step, as `group` and `five` justify. One that is held under an earlier membership *forks* the logs of all
//! who take part: their terms may be the group's own, or higher. Of disk generations, only who knows each machine's latest is kept.

use stateright::{Model, Property};

#[derive(Debug)]
pub(crate) struct Returning {
    /// For each membership, the address of each voter.
    memberships: &'static [&'static [u8]],
    machines: &'static [Machine],
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    FollowLatestMembership,
    DoubtOnLaterMembership,
    DiscardIfUnknown,
    KeepIfKnown,
    IgnoreDoubters,
}

#[derive(Debug)]
struct Machine {
    member: usize,
    address: u8,
    /// The first membership that it had.
    since: usize,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Sound,
    MayLag,
    FailedDisk,
    RetiredAfter(usize),
}
use Fate::*;

const fn machine(member: usize, address: u8, since: usize, fate: Fate) -> Machine {
    Machine { member, address, since, fate }
}

pub(crate) const STORIES: [Returning; 4] =
    [REPLACED_AND_GROWN, NAME_TAKEN_AND_REPLACED, ADDRESS_USED_AGAIN, REPLACED_AMONG_FIVE];

const REPLACED_AND_GROWN: Returning = Returning {
    memberships: &[b"abc", b"abd", b"abde", b"abdef"],
    machines: &[
        machine(0, b'a', 0, FailedDisk),
        machine(1, b'b', 0, FailedDisk),
        machine(2, b'c', 0, RetiredAfter(0)),
        machine(2, b'd', 1, Sound),
        machine(3, b'e', 2, Sound),
        machine(4, b'f', 3, Sound),
    ],
    without: None,
};

const NAME_TAKEN_AND_REPLACED: Returning = Returning {
    memberships: &[b"abc", b"abd"],
    machines: &[
        machine(0, b'a', 0, FailedDisk),
        machine(1, b'b', 0, RetiredAfter(0)),
        machine(1, b'b', 0, Sound),
        machine(2, b'c', 0, RetiredAfter(0)),
        machine(2, b'd', 1, Sound),
    ],
    without: None,
};

const ADDRESS_USED_AGAIN: Returning = Returning {
    memberships: &[b"abc", b"abd", b"abc"],
    machines: &[
        machine(0, b'a', 0, FailedDisk),
        machine(1, b'b', 0, RetiredAfter(0)),
        machine(1, b'b', 0, Sound),
        machine(2, b'c', 0, RetiredAfter(0)),
        machine(2, b'd', 1, RetiredAfter(1)),
        machine(2, b'c', 2, Sound),
    ],
    without: None,
};

const REPLACED_AMONG_FIVE: Returning = Returning {
    memberships: &[b"abcde", b"abcdf"],
    machines: &[
        machine(0, b'a', 0, FailedDisk),
        machine(1, b'b', 0, Sound),
        machine(2, b'c', 0, Sound),
        machine(3, b'd', 0, MayLag),
        machine(4, b'e', 0, RetiredAfter(0)),
        machine(4, b'f', 1, Sound),
    ],
    without: None,
};

/// A bit for each machine.
type Set = u8;

fn each(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..Set::BITS as usize).filter(move |index| set & 1 << index != 0)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Node {
    membership: usize,
    is_open: bool,
    is_in_doubt: bool,
    has_left: bool,
    /// It knows that it has lost its disk, and has not caught up.
    is_empty: bool,
    has_write: bool,
    needs_write: bool,
    is_forked: bool,
    known_by: Set,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    nodes: Vec<Node>,
    has_missed_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    HearOf(usize, usize),
    /// On those peers' answers.
    PassGate(usize, Set),
    SettleDoubt(usize, Set),
    /// With those peers' votes. It then answers a router's read, and brings every member that it can up to date.
    Lead(usize, Set),
}

impl Returning {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn latest(&self) -> usize {
        self.memberships.len() - 1
    }

    fn those(&self, is_meant: impl Fn(usize) -> bool) -> Set {
        (0..self.machines.len()).filter(|index| is_meant(*index)).map(|index| 1 << index).sum()
    }

    fn beginnings(&self, machine: &Machine) -> Vec<Node> {
        let unsound = self.those(|index| !matches!(self.machines[index].fate, Sound | MayLag));
        let old = |membership, is_open| Node { membership, is_open, known_by: unsound, ..Node::default() };
        let sound = Node { has_write: true, known_by: self.those(|_| true), ..old(self.latest(), true) };
        match machine.fate {
            Sound => vec![sound],
            MayLag => vec![sound, Node { membership: self.latest() - 1, has_write: false, ..sound }],
            FailedDisk => {
                let copies = (machine.since..self.latest()).map(|membership| old(membership, false));
                copies.chain([Node { is_empty: true, ..Node::default() }]).collect()
            }
            RetiredAfter(last) => (machine.since..=last).flat_map(|it| [old(it, false), old(it, true)]).collect(),
        }
    }

    fn pass_gate(&self, nodes: &mut [Node], own: usize, peers: Set) -> Option<()> {
        let voters = self.memberships[nodes[own].membership].len();
        let proven = each(peers).filter(|&peer| nodes[peer].may_vote()).count();
        let empty = each(peers | 1 << own).filter(|&index| nodes[index].is_empty).count();
        ((proven > voters / 2 || each(peers).count() == voters - 1) && voters - empty > voters / 2).then_some(())?;
        for twin in each(self.those(|index| self.machines[index].member == self.machines[own].member)) {
            nodes[twin].known_by &= !peers;
        }
        let needs_write = each(peers).any(|peer| nodes[peer].has_write || nodes[peer].needs_write);
        nodes[own] = Node { is_open: true, needs_write, known_by: peers, ..nodes[own] };
        Some(())
    }

    fn settle_doubt(&self, nodes: &mut [Node], own: usize, peers: Set) -> Option<()> {
        let denials = each(peers).filter(|&peer| !nodes[peer].is_empty).count();
        let node = &mut nodes[own];
        if node.known_by & peers == 0 || !self.holds(Rule::KeepIfKnown) {
            (denials >= self.memberships[node.membership].len() / 2).then_some(())?;
            let is_forked = node.is_forked && !self.holds(Rule::DiscardIfUnknown);
            *node = Node { membership: node.membership, is_empty: true, is_forked, ..Node::default() };
        }
        node.is_in_doubt = false;
        Some(())
    }

    fn lead(&self, state: &mut State, own: usize, peers: Set) -> Option<()> {
        let primary = state.nodes[own];
        let supports = |it: Node| it.may_vote() && (primary.is_forked || primary.has_write || !it.has_write);
        let is_elected = each(peers | 1 << own).all(|index| supports(state.nodes[index]))
            && each(peers).count() == self.memberships[primary.membership].len() / 2
            && primary.known_by & peers == peers;
        is_elected.then_some(())?;
        let is_stale = primary.membership < self.latest();
        state.has_missed_write |= !primary.has_write && (!is_stale || !self.holds(Rule::FollowLatestMembership));
        let follows = |it: &&mut Node| it.membership == primary.membership && it.is_open && !it.is_in_doubt;
        for node in state.nodes.iter_mut().filter(follows) {
            (node.has_write, node.is_empty, node.needs_write) = (primary.has_write, false, false);
            node.is_forked |= primary.is_forked || is_stale;
        }
        Some(())
    }
}

impl Node {
    fn may_vote(self) -> bool {
        self.is_open && !self.is_in_doubt && !self.is_empty && !self.needs_write
    }
}

impl Model for Returning {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        self.machines.iter().fold(vec![State::default()], |states, machine| {
            let with = |node| states.iter().map(move |it| State { nodes: [&it.nodes[..], &[node]].concat(), ..*it });
            self.beginnings(machine).into_iter().flat_map(with).collect()
        })
    }

    fn actions(&self, State { nodes, .. }: &State, actions: &mut Vec<Action>) {
        for (own, node) in nodes.iter().enumerate().filter(|(_, node)| !node.has_left) {
            let later = nodes.iter().map(|other| other.membership).filter(|it| *it > node.membership);
            actions.extend(later.map(|membership| Action::HearOf(own, membership)));
            let answers = |it: Node| {
                it.membership == node.membership
                    && !it.has_left
                    && !(it.is_in_doubt && self.holds(Rule::IgnoreDoubters))
            };
            let in_step = self.those(|index| index != own && answers(nodes[index]));
            let are_distinct = |set: Set| {
                let members = each(set).fold(0 as Set, |members, index| members | 1 << self.machines[index].member);
                members.count_ones() == set.count_ones()
            };
            let action = match node {
                Node { is_in_doubt: true, .. } => Action::SettleDoubt,
                Node { is_open: false, .. } => Action::PassGate,
                _ => Action::Lead,
            };
            let sets = (1..=in_step).filter(|peers| peers & !in_step == 0 && are_distinct(peers | 1 << own));
            actions.extend(sets.map(|peers| action(own, peers)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::HearOf(own, membership) => {
                let (node, machine) = (&mut state.nodes[own], &self.machines[own]);
                node.membership = membership;
                node.is_in_doubt = (node.is_open || !node.is_empty) && self.holds(Rule::DoubtOnLaterMembership);
                if self.memberships[membership][machine.member] != machine.address {
                    *node = Node { membership, has_left: true, ..Node::default() };
                }
            }
            Action::PassGate(own, peers) => self.pass_gate(&mut state.nodes, own, peers)?,
            Action::SettleDoubt(own, peers) => self.settle_doubt(&mut state.nodes, own, peers)?,
            Action::Lead(own, peers) => self.lead(&mut state, own, peers)?,
        }
        // With no past of its own, it keeps nothing that it has been told of the others' either.
        if let Action::HearOf(own, _) | Action::SettleDoubt(own, _) = action
            && state.nodes[own].is_empty
            && !state.nodes[own].is_open
        {
            state.nodes.iter_mut().for_each(|node| node.known_by &= !(1 << own));
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no read misses the write", |_, state: &State| !state.has_missed_write),
            Property::always("no forked log takes part in the group", |model: &Self, state: &State| {
                !state.nodes.iter().any(|it| it.is_forked && it.membership == model.latest() && it.may_vote())
            }),
            Property::always("a sound member keeps its disk, and its history", |model: &Self, state: &State| {
                let sound = model.those(|index| matches!(model.machines[index].fate, Sound | MayLag));
                each(sound).all(|index| !state.nodes[index].is_empty && !state.nodes[index].is_forked)
            }),
            Property::sometimes("every failed disk catches up", |model: &Self, state: &State| {
                each(model.those(|index| model.machines[index].fate == FailedDisk)).all(|it| state.nodes[it].has_write)
            }),
        ]
    }
}

#[test]
fn machines_that_return_lose_nothing() {
    STORIES.into_iter().for_each(crate::report);
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [FollowLatestMembership, DoubtOnLaterMembership, DiscardIfUnknown, IgnoreDoubters] {
        for model in [REPLACED_AND_GROWN, NAME_TAKEN_AND_REPLACED, ADDRESS_USED_AGAIN] {
            crate::assert_breaks(Returning { without: Some(rule), ..model });
        }
    }
    crate::assert_breaks(Returning { without: Some(KeepIfKnown), ..REPLACED_AMONG_FIVE });
}
