//! `waybill cluster init` never founds a group again that has held data, however often it runs and wherever it pauses.
//!
//! The catalog and one data group are each a single disk here, since only the loss of all three matters. A loss also takes the
//! marks, as a reboot does. Two commands run side by side, from directories that record nothing, and each may start over at any step.
//! If both groups are lost, nothing is left to tell the cluster from a new one but that record, so the model leaves that case out.

use stateright::{Model, Property};

const CATALOG: usize = 0;
const DATA: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A node takes the word only in the run that was found empty.
    NameTheRun,
    /// The run is read before the evidence is.
    RunBeforeEvidence,
    /// A data group is founded only if the catalog does not list it.
    AskCatalog,
    /// The catalog is founded only if every data group is blank.
    AskDataGroups,
}

#[derive(Debug)]
pub(crate) struct Founding {
    runs_max: u8,
    without: Option<Rule>,
}

pub(crate) const WHOLE: Founding = Founding { runs_max: 3, without: None };

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    groups: [Group; 2],
    /// This is on the catalog's disk.
    is_listed: bool,
    has_held_data: bool,
    is_founded_again: bool,
    /// What each command has learnt about each group.
    findings: [[Findings; 2]; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    run: u8,
    is_formed: bool,
    was_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Findings {
    empty_run: Option<u8>,
    is_unused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Restart(usize),
    Lose(usize),
    Add,
    ReadRun { command: usize, group: usize },
    ReadEvidence { command: usize, group: usize },
    Found { command: usize, group: usize },
    StartOver(usize),
}

impl Founding {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Founding {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Add, Action::StartOver(0), Action::StartOver(1)]);
        for group in [CATALOG, DATA] {
            actions.extend([Action::Restart(group), Action::Lose(group)]);
            for command in 0..2 {
                actions.extend([Action::ReadRun { command, group }, Action::ReadEvidence { command, group }]);
                actions.push(Action::Found { command, group });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, groups) = (state.clone(), state.groups);
        match action {
            Action::Restart(group) if groups[group].run < self.runs_max => next.groups[group].run += 1,
            Action::Lose(group) if groups[group].run < self.runs_max && !groups[1 - group].was_lost => {
                next.groups[group] = Group { run: groups[group].run + 1, is_formed: false, was_lost: true };
                next.is_listed &= group != CATALOG;
            }
            Action::Add if groups.iter().all(|group| group.is_formed) => {
                (next.is_listed, next.has_held_data) = (true, true);
            }
            Action::ReadRun { command, group } if !groups[group].is_formed => {
                let findings = &mut next.findings[command][group];
                findings.empty_run = Some(groups[group].run);
                findings.is_unused &= !self.holds(Rule::RunBeforeEvidence);
            }
            Action::ReadEvidence { command, group } => {
                next.findings[command][group].is_unused = match group {
                    CATALOG => !groups[DATA].is_formed || !self.holds(Rule::AskDataGroups),
                    _ => groups[CATALOG].is_formed && !state.is_listed || !self.holds(Rule::AskCatalog),
                };
            }
            Action::Found { command, group } if !groups[group].is_formed => {
                let Findings { empty_run: Some(run), is_unused: true } = state.findings[command][group] else {
                    return None;
                };
                if run == groups[group].run || !self.holds(Rule::NameTheRun) {
                    next.groups[group].is_formed = true;
                    next.is_founded_again |= state.has_held_data;
                }
            }
            Action::StartOver(command) => next.findings[command] = Default::default(),
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no group that has held data is founded", |_, state: &State| !state.is_founded_again),
            Property::sometimes("the cluster is formed, and a group then lost", |_, state: &State| {
                state.has_held_data && !state.groups[DATA].is_formed
            }),
        ]
    }
}

#[test]
fn no_group_is_founded_twice() {
    crate::report(WHOLE);
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::NameTheRun, Rule::RunBeforeEvidence, Rule::AskCatalog, Rule::AskDataGroups] {
        crate::assert_breaks(Founding { without: Some(rule), ..WHOLE });
    }
}
