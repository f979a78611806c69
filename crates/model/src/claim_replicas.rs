//! One claim replica that moves from group to group, and must go on acting as a single set of rows.
//!
//! Routers keep nothing, so any step of any move that has ever begun may be taken again at any time, with any page that
//! was ever listed for it. Each of the claim replica's two rows is a page.

use std::collections::BTreeSet;

use stateright::{Model, Property};

#[derive(Debug)]
pub(crate) struct ClaimReplicas {
    pub(crate) groups: usize,
    pub(crate) moves_max: usize,
    pub(crate) claims_max: u8,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    CloseBeforeListing,
    IgnoreLateClosing,
    IgnoreLatePage,
    IgnoreLateOpening,
    CopyEveryPage,
}

const PAGES: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Group {
    version: usize,
    is_open: bool,
    /// How many claims each row has had.
    rows: [u8; PAGES],
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct State {
    groups: Vec<Group>,
    /// The catalog's choice at each version. The last is still moving, unless `is_settled`.
    holders: Vec<usize>,
    is_settled: bool,
    /// By version and page.
    listed: BTreeSet<(usize, usize, u8)>,
    stored: BTreeSet<(usize, usize)>,
    /// The rows as they would be if the claim replica had never moved.
    truth: [u8; PAGES],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Claim {
        group: usize,
        page: usize,
    },
    Begin {
        to: usize,
    },
    List {
        version: usize,
        page: usize,
    },
    Store {
        version: usize,
        page: usize,
        row: u8,
    },
    /// Also what a router sends for a move that has ended, if it finds the claim replica missing.
    Open {
        version: usize,
    },
}

impl ClaimReplicas {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for ClaimReplicas {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut groups = vec![Group::default(); self.groups];
        groups[0].is_open = true;
        let (listed, stored, truth) = Default::default();
        vec![State { groups, holders: vec![0], is_settled: true, listed, stored, truth }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (group, held) in state.groups.iter().enumerate() {
            if held.is_open && state.truth.iter().sum::<u8>() < self.claims_max {
                actions.extend((0..PAGES).map(|page| Action::Claim { group, page }));
            }
            if state.is_settled && state.holders.len() <= self.moves_max && state.holders.last() != Some(&group) {
                actions.push(Action::Begin { to: group });
            }
        }
        for version in 1..state.holders.len() {
            actions.extend((0..PAGES).map(|page| Action::List { version, page }));
            let needed = if self.holds(Rule::CopyEveryPage) { PAGES } else { 1 };
            if (0..needed).all(|page| state.stored.contains(&(version, page))) {
                actions.push(Action::Open { version });
            }
        }
        actions.extend(state.listed.iter().map(|&(version, page, row)| Action::Store { version, page, row }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Claim { group, page } => {
                state.groups[group].rows[page] += 1;
                state.truth[page] += 1;
            }
            Action::Begin { to } => {
                state.holders.push(to);
                state.is_settled = false;
            }
            Action::List { version, page } => {
                let donor = &mut state.groups[state.holders[version - 1]];
                let closes = page == PAGES - 1 || self.holds(Rule::CloseBeforeListing);
                if closes && (version > donor.version || !self.holds(Rule::IgnoreLateClosing)) {
                    (donor.version, donor.is_open) = (version, false);
                }
                state.listed.insert((version, page, donor.rows[page]));
            }
            Action::Store { version, page, row } => {
                let recipient = &mut state.groups[state.holders[version]];
                if version > recipient.version || !self.holds(Rule::IgnoreLatePage) {
                    recipient.rows[page] = row;
                }
                state.stored.insert((version, page));
            }
            Action::Open { version } => {
                let recipient = &mut state.groups[state.holders[version]];
                if version > recipient.version || !self.holds(Rule::IgnoreLateOpening) {
                    (recipient.version, recipient.is_open) = (version, true);
                }
                state.is_settled |= version + 1 == state.holders.len();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it is open in at most one group", |_, state: &State| {
                state.groups.iter().filter(|group| group.is_open).count() <= 1
            }),
            Property::always("where it is open, it has every claim", |_, state: &State| {
                state.groups.iter().all(|group| !group.is_open || group.rows == state.truth)
            }),
            Property::always("between moves, it is open where the catalog says", |_, state: &State| {
                !state.is_settled || state.holders.last().is_some_and(|&holder| state.groups[holder].is_open)
            }),
            Property::sometimes("comes back", |_, state: &State| {
                state.groups[0].is_open && state.groups[0].version > 0
            }),
        ]
    }
}

#[test]
fn a_claim_replica_moves_whole() {
    crate::report(ClaimReplicas { groups: 3, moves_max: 3, claims_max: 2, without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::CloseBeforeListing,
        Rule::IgnoreLateClosing,
        Rule::IgnoreLatePage,
        Rule::IgnoreLateOpening,
        Rule::CopyEveryPage,
    ] {
        crate::assert_breaks(ClaimReplicas { groups: 2, moves_max: 3, claims_max: 2, without: Some(rule) });
    }
}
