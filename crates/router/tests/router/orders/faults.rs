//! Lost and busy primaries, and paused and restarted routers.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use waybill_protocol::{GroupId, Instant};

use super::workload::GROUPS;
use crate::cluster::{Cluster, ROUTERS};
use crate::jitter::Dice;

pub(super) struct Faults {
    /// One comes in about this many milliseconds.
    period: u64,
    /// Operators then stop a group as soon as it has been removed.
    stops_removed: bool,
    stopped: BTreeSet<GroupId>,
    electing_until: BTreeMap<GroupId, Instant>,
    paused_until: Instant,
    busy_until: Instant,
}

pub(super) enum Fault {
    Caused(String),
    /// For the caller to do, since that router's commands go with it.
    Restart(usize),
}

impl Faults {
    pub(super) fn new(dice: &mut Dice) -> Self {
        let (period, stops_removed) = (dice.pick(&[100_000, 400, 100, 40, 10]), dice.one_in(2));
        let (stopped, electing_until, paused_until, busy_until) = Default::default();
        Self { period, stops_removed, stopped, electing_until, paused_until, busy_until }
    }

    pub(super) fn maybe_cause(&mut self, dice: &mut Dice, cluster: &mut Cluster) -> Option<Fault> {
        if !dice.one_in(self.period) {
            return None;
        }
        let until = cluster.instant() + dice.span(&[10, 100, 600, 2500]);
        let group = if dice.one_in(2) { GroupId::CATALOG } else { GroupId(dice.below(GROUPS.into()) as u32) };
        let router = dice.below(ROUTERS as u64) as usize;
        Some(Fault::Caused(match dice.below(7) {
            0..=2 if self.electing_until.len() < 2 => {
                // A busy one has answers that it will now never send.
                let group = cluster.busy.take().unwrap_or(group);
                cluster.lose_primary(group);
                self.electing_until.insert(group, until);
                for router in if dice.one_in(2) { 0..ROUTERS } else { 0..0 } {
                    cluster.drop_link(router, group);
                    cluster.mend_link(router, group);
                }
                format!("{group:?} has no primary until {until:?}")
            }
            3 | 4 if cluster.paused.is_none() => {
                (cluster.paused, self.paused_until) = (Some(router), until);
                format!("router {router} is paused until {until:?}")
            }
            5 if cluster.busy.is_none() => {
                (cluster.busy, self.busy_until) = (Some(group), cluster.instant() + dice.span(&[100]));
                format!("{group:?} is busy until {:?}", self.busy_until)
            }
            6 if cluster.paused != Some(router) => return Some(Fault::Restart(router)),
            _ => return None,
        }))
    }

    /// Ends those whose time is up.
    pub(super) fn tend(&mut self, cluster: &mut Cluster) {
        let now = cluster.instant();
        cluster.paused.take_if(|_| self.paused_until <= now);
        cluster.busy.take_if(|_| self.busy_until <= now);
        for router in if self.stops_removed { 0..ROUTERS } else { 0..0 } {
            let Some(Ok(mut operation)) = cluster.worker(router).begin(Default::default()).now_or_never() else {
                continue;
            };
            self.stopped
                .extend(operation.ddl().removed_groups().iter().map(|name| GroupId(name[1..].parse().unwrap())));
        }
        let elected = self.electing_until.extract_if(.., |_, until| *until <= now);
        elected.for_each(|(group, _)| cluster.elect(group));
        self.stopped.iter().for_each(|&group| cluster.lose_primary(group));
    }
}
