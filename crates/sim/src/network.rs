//! Who can reach whom, and what becomes of a message on its way.
//!
//! In calm weather each pair of processes keeps its order, as TCP would. In a storm nothing is promised.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::dice::{Dice, micros, millis};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Process {
    Node(usize),
    Router(usize),
}

pub(crate) struct Network<M> {
    dice: Dice,
    latency_max: Duration,
    /// Processes that are nearer to each other than to the rest, and the longest latency between them.
    pub neighbours: (Vec<Process>, Duration),
    /// Processes whose messages all take longer, and by how much.
    pub late_senders: (Vec<Process>, Duration),
    pub storm: Option<Storm>,
    /// A storm on one process's links alone.
    pub bad_links: Option<(Process, Storm)>,
    cuts: BTreeMap<CutId, Cut<M>>,
    cuts_made: u32,
    last_arrival: FxHashMap<(Process, Process), Duration>,
}

/// The share of messages that meets each fate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Storm {
    pub lost: f64,
    pub repeated: f64,
    pub late: f64,
    pub lateness_max: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CutId(u32);

struct Cut<M> {
    pairs: Vec<(Process, Process)>,
    /// Present if senders' buffers keep what could not cross, and deliver it when the cut is mended.
    held: Option<Vec<(Process, Process, M)>>,
}

impl<M: Clone> Network<M> {
    pub(crate) fn new(dice: Dice, latency_max: Duration) -> Self {
        Self {
            dice,
            latency_max,
            neighbours: Default::default(),
            late_senders: Default::default(),
            storm: None,
            bad_links: None,
            cuts: BTreeMap::new(),
            cuts_made: 0,
            last_arrival: FxHashMap::default(),
        }
    }

    pub(crate) fn latency(&mut self) -> Duration {
        self.dice.span(micros(50)..=self.latency_max)
    }

    /// Calls `arrive` with the time of each copy that gets through.
    pub(crate) fn carry(
        &mut self,
        now: Duration,
        from: Process,
        to: Process,
        message: M,
        mut arrive: impl FnMut(Duration, M),
    ) {
        if let Some(cut) = self.cuts.values_mut().find(|cut| cut.pairs.contains(&(from, to))) {
            if let Some(held) = &mut cut.held {
                held.push((from, to, message));
            }
            return;
        }
        let local = self.bad_links.filter(|(process, _)| [from, to].contains(process)).map(|(_, storm)| storm);
        if let Some(Storm { lost, repeated, late, lateness_max }) = local.or(self.storm) {
            if self.dice.chance(repeated) {
                arrive(now + self.dice.span(micros(100)..=lateness_max), message.clone());
            }
            if self.dice.chance(lost) {
                return;
            } else if self.dice.chance(late) {
                return arrive(now + self.dice.span(millis(1)..=lateness_max), message);
            }
        }
        let now = if self.late_senders.0.contains(&from) { now + self.late_senders.1 } else { now };
        let is_near = [from, to].iter().all(|process| self.neighbours.0.contains(process));
        let earliest = now + if is_near { self.dice.span(micros(50)..=self.neighbours.1) } else { self.latency() };
        let arrival = self.last_arrival.entry((from, to)).or_default();
        *arrival = earliest.max(*arrival);
        arrive(*arrival, message);
    }

    pub(crate) fn connects(&self, one: Process, other: Process) -> bool {
        !self.cuts.values().any(|cut| cut.pairs.contains(&(one, other)) || cut.pairs.contains(&(other, one)))
    }

    /// Each pair is one direction.
    pub(crate) fn cut(&mut self, pairs: Vec<(Process, Process)>, holds: bool) -> CutId {
        self.cuts_made += 1;
        self.cuts.insert(CutId(self.cuts_made), Cut { pairs, held: holds.then(Vec::new) });
        CutId(self.cuts_made)
    }

    pub(crate) fn cuts(&self) -> Vec<CutId> {
        self.cuts.keys().copied().collect()
    }

    /// Returns the messages to send again.
    pub(crate) fn mend(&mut self, cut: CutId) -> Vec<(Process, Process, M)> {
        self.cuts.remove(&cut).and_then(|cut| cut.held).unwrap_or_default()
    }
}

pub(crate) fn between(side: &[Process], other: &[Process], both_ways: bool) -> Vec<(Process, Process)> {
    let one_way = side.iter().flat_map(|&from| other.iter().map(move |&to| (from, to)));
    one_way.clone().chain(one_way.filter(|_| both_ways).map(|(from, to)| (to, from))).collect()
}
