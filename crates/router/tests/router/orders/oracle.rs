//! Every state that some order of the steps so far could have left, and that explains every answer.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::model::{Answer, Command, Name, Number, Phase, State};

/// With more than this, the run ends early.
const WORLDS_MAX: usize = 30_000;

/// A command's place in the run.
pub(super) type Ticket = u32;
type World = (State, BTreeMap<Ticket, Phase>);

pub(super) struct Oracle {
    running: BTreeMap<Ticket, Command>,
    worlds: FxHashSet<World>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Outcome {
    Answered(Answer),
    /// It has at most created its collection.
    NoEffect,
    /// It has stopped after any number of its steps.
    Stopped,
}

impl Oracle {
    pub(super) fn new() -> Self {
        Self { running: BTreeMap::new(), worlds: FxHashSet::from_iter([World::default()]) }
    }

    /// One whose outcome is unknown is never ended, so it may take effect at any time.
    pub(super) fn begin(&mut self, ticket: Ticket, command: Command) {
        self.running.insert(ticket, command);
        let mut worlds: Vec<_> = self.worlds.drain().collect();
        worlds.iter_mut().for_each(|(_, phases)| _ = phases.insert(ticket, Phase::Start));
        self.worlds.extend(worlds);
    }

    /// Fails with some of what was possible.
    pub(super) fn end(&mut self, ticket: Ticket, outcome: &Outcome) -> Result<(), String> {
        self.explore();
        if self.is_overwhelmed() {
            return Ok(());
        }
        self.running.remove(&ticket);
        let explains = |phase: &Phase| match (phase, outcome) {
            (Phase::Ended(expected), Outcome::Answered(answer)) => expected == answer,
            (Phase::Start, Outcome::NoEffect) => true,
            (phase, Outcome::Stopped) => *phase != Phase::Switching,
            _ => false,
        };
        if !self.worlds.iter().any(|(_, phases)| explains(&phases[&ticket])) {
            let ended = self.worlds.iter().filter(|(_, phases)| matches!(phases[&ticket], Phase::Ended(_)));
            return Err(ended.take(8).map(|(state, phases)| format!("\n{:?} in {state:?}", phases[&ticket])).collect());
        }
        let kept = |(state, mut phases): World| explains(&phases.remove(&ticket)?).then_some((state, phases));
        self.worlds = std::mem::take(&mut self.worlds).into_iter().filter_map(kept).collect();
        Ok(())
    }

    /// Whether one more command at once might overwhelm it.
    pub(super) fn is_strained(&self) -> bool {
        self.worlds.len() > WORLDS_MAX / 100
    }

    pub(super) fn is_overwhelmed(&self) -> bool {
        self.worlds.len() > WORLDS_MAX
    }

    pub(super) fn running(&self) -> impl Iterator<Item = &Command> {
        self.running.values()
    }

    /// Some documents that the name may well have.
    pub(super) fn likely_numbers(&self, name: Name) -> Vec<Number> {
        let counts = self.worlds.iter().map(|(state, _)| state.read(name)).min().unwrap_or_default();
        counts.into_iter().map(|(number, _)| number).collect()
    }

    fn explore(&mut self) {
        let mut unexplored: Vec<_> = self.worlds.iter().cloned().collect();
        while let Some((state, phases)) = unexplored.pop().filter(|_| !self.is_overwhelmed()) {
            let mut next: Vec<_> = state.expiries().into_iter().map(|state| (state, phases.clone())).collect();
            for (ticket, phase) in &phases {
                for (state, phase) in state.steps(&self.running[ticket], phase) {
                    let mut phases = phases.clone();
                    phases.insert(*ticket, phase);
                    next.push((state, phases));
                }
            }
            unexplored.extend(next.into_iter().filter(|world| self.worlds.insert(world.clone())));
        }
    }
}
