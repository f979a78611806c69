//! One member's place passing to a new node, while its predecessor runs on and never hears the news.
//!
//! Nodes 0 and 1 stay. Node 2 is replaced by node 3. Elections and the log are as in `group`; here a message also
//! needs both ends to hold the same membership. The new membership may come at any moment, and spreads one node at a time.
//!
//! A node that stays may lose its disk. While the newcomer is catching up that makes two lost disks, so the model
//! keeps the lost disk's log and term, and forgets only its membership: what is checked is that the predecessor stays out.
//!
//! A newcomer that takes its predecessor's name has no membership. Its disk generation stands in for one: the others hear of it
//! only from the newcomer, or in an answer at the gate, and heed each other regardless. Here a second disk is lost only
//! after the newcomer has passed the gate.

use stateright::{Model, Property};

const NODES: usize = 4;
const OLD: usize = 2;
const NEW: usize = 3;

#[derive(Debug)]
pub(crate) struct Replacement {
    pub(crate) takes_name: bool,
    pub(crate) term_max: u8,
    pub(crate) restarts_max: u8,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    SameMembership,
    SyncMembershipBeforeAnswering,
    HearBoth,
    AskAgain,
    AdoptTerm,
    CatchUpBeforeVoting,
    PassOnDiskGenerations,
}

/// Bit `t` is set if the log has the entry of term `t`.
type Log = u8;

fn end(log: Log) -> u8 {
    log.checked_ilog2().unwrap_or(0) as u8
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Node {
    term: u8,
    voted: bool,
    log: Log,
    /// It votes for nobody until its log ends here.
    floor: u8,
    knows_membership: bool,
    synced_membership: bool,
    role: Role,
    /// At the gate, the latest answer from each other member: a term and a log end.
    reports: [Option<(u8, u8)>; 3],
    must_ask_again: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Role {
    AtGate,
    #[default]
    Secondary,
    /// With whether a vote for it is on its way.
    Candidate(bool),
    /// With whether an acknowledgement of its log is on its way.
    Primary(bool),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct State {
    nodes: [Node; NODES],
    restarts: u8,
    has_lost_disk: bool,
    terms_with_primary: u8,
    acknowledged: Log,
    two_primaries: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Campaign(usize),
    Count(usize),
    /// Whatever the first node's role has it send: a probe, a request for a vote, or its log.
    Send(usize, usize),
    HearOfMembership(usize),
    /// With its mark, and so with no gate.
    Restart(usize),
    LoseMembership(usize),
}

fn member(node: usize) -> usize {
    node.min(OLD)
}

impl Replacement {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn send(&self, state: &mut State, from: usize, to: usize) -> Option<()> {
        if self.takes_name {
            self.compare_disk_generations(state, from, to)?;
        }
        let (mut sender, mut receiver) = (state.nodes[from], state.nodes[to]);
        if !self.takes_name && sender.knows_membership != receiver.knows_membership && self.holds(Rule::SameMembership)
        {
            // The exchange of memberships that follows; the predecessor is deaf to it.
            let behind = if sender.knows_membership { to } else { from };
            return (behind != OLD).then(|| state.nodes[behind].hear_of_membership());
        }
        if sender.role == Role::AtGate {
            // One that has lost its disk says so, and two lost disks wait for an operator.
            (receiver.role != Role::AtGate).then_some(())?;
            receiver.synced_membership |= receiver.knows_membership && self.holds(Rule::SyncMembershipBeforeAnswering);
            sender.reports[member(to)] = Some((receiver.term, end(receiver.log)));
            self.try_gate(&mut sender, from);
        } else {
            (receiver.role != Role::AtGate && receiver.term <= sender.term).then_some(())?;
            if receiver.term < sender.term {
                (receiver.term, receiver.voted, receiver.role) = (sender.term, false, Role::Secondary);
            }
            if matches!(sender.role, Role::Primary(_)) {
                (receiver.log, receiver.role, sender.role) = (sender.log, Role::Secondary, Role::Primary(true));
                receiver.floor = if end(receiver.log) >= receiver.floor { 0 } else { receiver.floor };
            } else if !receiver.voted && receiver.floor == 0 && end(sender.log) >= end(receiver.log) {
                (receiver.voted, sender.role) = (true, Role::Candidate(true));
            }
        }
        (state.nodes[from], state.nodes[to]) = (sender, receiver);
        Some(())
    }

    /// Nothing if the two do not heed each other.
    fn compare_disk_generations(&self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let (lower, higher) = (from.min(to), from.max(to));
        let is_told = state.nodes[from].role == Role::AtGate && state.nodes[to].knows_membership;
        let hearer = match higher {
            OLD => return (!state.nodes[lower].knows_membership || !self.holds(Rule::SameMembership)).then_some(()),
            NEW => lower,
            _ if is_told && self.holds(Rule::PassOnDiskGenerations) => from,
            _ => return Some(()),
        };
        if !std::mem::replace(&mut state.nodes[hearer].knows_membership, true) {
            state.nodes[hearer].reports[OLD] = None;
        }
        Some(())
    }

    fn try_gate(&self, node: &mut Node, index: usize) {
        let reports = node.reports;
        let reports = reports.iter().flatten();
        if reports.clone().count() < 2 && (self.holds(Rule::HearBoth) || index != NEW) {
            return;
        }
        node.reports = Default::default();
        if std::mem::take(&mut node.must_ask_again) {
            return;
        }
        if index == NEW {
            if self.holds(Rule::AdoptTerm) {
                (node.term, node.voted) = (reports.clone().map(|it| it.0).max().unwrap_or(0), true);
            }
            if self.holds(Rule::CatchUpBeforeVoting) {
                node.floor = reports.map(|it| it.1).max().unwrap_or(0);
            }
        }
        (node.role, node.synced_membership) = (Role::Secondary, node.knows_membership);
    }
}

impl Node {
    fn hear_of_membership(&mut self) {
        (self.knows_membership, self.reports) = (true, Default::default());
    }
}

impl Model for Replacement {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut nodes = [Node::default(); NODES];
        let must_ask_again = !self.takes_name && self.holds(Rule::AskAgain);
        nodes[NEW] = Node { role: Role::AtGate, knows_membership: true, must_ask_again, ..Node::default() };
        let (restarts, has_lost_disk, terms_with_primary, acknowledged, two_primaries) = Default::default();
        vec![State { nodes, restarts, has_lost_disk, terms_with_primary, acknowledged, two_primaries }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, node) in state.nodes.iter().enumerate() {
            if node.role != Role::Secondary {
                let others = (0..NODES).filter(|&other| member(other) != member(index));
                actions.extend(others.map(|other| Action::Send(index, other)));
            }
            if matches!(node.role, Role::Candidate(true) | Role::Primary(true)) {
                actions.push(Action::Count(index));
            }
            if node.role != Role::AtGate && node.floor == 0 && node.term < self.term_max {
                actions.push(Action::Campaign(index));
            }
            if index < OLD {
                actions.extend((!node.knows_membership && !self.takes_name).then_some(Action::HearOfMembership(index)));
                actions.extend((state.restarts < self.restarts_max).then_some(Action::Restart(index)));
                let is_too_soon = self.takes_name && state.nodes[NEW].role == Role::AtGate;
                actions.extend((!state.has_lost_disk && !is_too_soon).then_some(Action::LoseMembership(index)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(index) => {
                let node = &mut state.nodes[index];
                (node.term, node.voted, node.role) = (node.term + 1, true, Role::Candidate(false));
            }
            Action::Count(index) => {
                let node = &mut state.nodes[index];
                if std::mem::replace(&mut node.role, Role::Primary(false)) == Role::Candidate(true) {
                    node.log |= 1 << node.term;
                    state.two_primaries |= state.terms_with_primary & 1 << node.term != 0;
                    state.terms_with_primary |= 1 << node.term;
                } else {
                    state.acknowledged |= 1 << node.term;
                }
            }
            Action::Send(from, to) => self.send(&mut state, from, to)?,
            Action::HearOfMembership(index) => state.nodes[index].hear_of_membership(),
            Action::Restart(index) => {
                let node = &mut state.nodes[index];
                (node.knows_membership, node.reports) = (node.synced_membership, Default::default());
                node.role = if node.role == Role::AtGate { Role::AtGate } else { Role::Secondary };
                state.restarts += 1;
            }
            Action::LoseMembership(index) => {
                let node = &mut state.nodes[index];
                (node.knows_membership, node.synced_membership, node.role) = (false, false, Role::AtGate);
                state.has_lost_disk = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one primary", |_, state: &State| !state.two_primaries),
            Property::always("a primary holds all that was acknowledged in earlier terms", |_, state: &State| {
                let mut primaries = state.nodes.iter().filter(|node| matches!(node.role, Role::Primary(_)));
                primaries.all(|node| state.acknowledged & ((1 << node.term) - 1) & !node.log == 0)
            }),
            Property::always("nothing acknowledged is on the predecessor alone", |_, state: &State| {
                [0, 1, NEW].iter().any(|&index| state.acknowledged & !state.nodes[index].log == 0)
            }),
            Property::sometimes("the newcomer leads while its predecessor thinks that it does", |_, state: &State| {
                state.nodes[OLD..].iter().all(|node| matches!(node.role, Role::Primary(_))) && state.acknowledged > 0
            }),
        ]
    }
}

#[test]
fn a_replacement_loses_nothing() {
    crate::report(Replacement { takes_name: false, term_max: 2, restarts_max: 1, without: None });
}

#[test]
fn nor_does_a_machine_that_takes_a_name() {
    crate::report(Replacement { takes_name: true, term_max: 2, restarts_max: 1, without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [SameMembership, SyncMembershipBeforeAnswering, HearBoth, AskAgain, AdoptTerm, CatchUpBeforeVoting] {
        crate::assert_breaks(Replacement { takes_name: false, term_max: 2, restarts_max: 1, without: Some(rule) });
    }
    for rule in [SameMembership, SyncMembershipBeforeAnswering, HearBoth, PassOnDiskGenerations] {
        crate::assert_breaks(Replacement { takes_name: true, term_max: 2, restarts_max: 1, without: Some(rule) });
    }
}
