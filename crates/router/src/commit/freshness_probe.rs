//! Making a transaction's snapshot cover every write that was acknowledged before it began, whatever the clocks say.
//!
//! A snapshot is taken from the router's clock, which keeps up only with the clocks that it hears of. So as a transaction
//! begins, every group is asked how late a write it has acknowledged. Any answer to a question that was put after the
//! transaction began will do. It is put at once because a later answer would cover later writes, and move the snapshot for
//! nothing. Nobody waits for the answer of a group that it does not touch.
//!
//! Invariant: nothing is read or written in a group until the snapshot is at or above one such answer of that group's.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_catalog::Groups;
use waybill_protocol::{GroupId, Instant, Timestamp, request};

use super::Coordinator;
use crate::error::Cause;
use crate::runtime::lock;

/// A large cluster's freshness probes are a millisecond apart for each this many groups, which bounds what a thread spends on them.
const GROUPS_PER_MILLISECOND: usize = 16;
/// So that a silent group builds up no backlog.
const ANSWERS_WAIT: Duration = Duration::from_millis(500);

/// The answers to one freshness probe, so far. Transactions that begin together share it.
#[derive(Default)]
pub(crate) struct Probed(Mutex<FxHashMap<GroupId, Timestamp>>);

/// One worker's.
#[derive(Default)]
pub(crate) struct FreshnessProbes {
    /// None of its requests has been made yet.
    next: RefCell<Option<Arc<Probed>>>,
    next_due: Cell<Instant>,
}

/// What one transaction knows of the groups.
pub(crate) struct Hearing {
    probed: Arc<Probed>,
    /// The snapshot covers these, whatever the probe has of them.
    caught_up: Groups,
}

impl Probed {
    fn answer(&self, group: GroupId) -> Option<Timestamp> {
        lock(&self.0).get(&group).copied()
    }
}

impl Hearing {
    pub(crate) fn new(probed: Arc<Probed>) -> Self {
        Self { probed, caught_up: Groups::new() }
    }

    pub(crate) fn answer(&self, group: GroupId) -> Option<Timestamp> {
        self.probed.answer(group)
    }

    pub(crate) fn note_caught_up(&mut self, groups: Groups) {
        self.caught_up.extend(groups);
    }

    pub(crate) fn covers(&self, group: GroupId, snapshot: Timestamp) -> bool {
        self.caught_up.contains(&group) || self.probed.answer(group).is_some_and(|time| time <= snapshot)
    }
}

impl Coordinator {
    /// Returns when its requests are due, without waiting for any answer.
    pub(crate) async fn join_freshness_probe(&self) -> Arc<Probed> {
        let calls = &self.local().freshness_probes;
        let due = calls.next_due.get();
        let start = || {
            let (probed, worker) = (Arc::<Probed>::default(), Self::of(&self.under(None)));
            let shared = probed.clone();
            self.spawn(async move { worker.probe_freshness(&shared, due).await });
            probed
        };
        let probed = calls.next.borrow_mut().get_or_insert_with(start).clone();
        self.sleep(due - self.now().instant).await;
        probed
    }

    async fn probe_freshness(&self, probed: &Probed, due: Instant) {
        self.sleep(due - self.now().instant).await;
        let (mut groups, now) = (self.directory().groups(), self.now().instant);
        groups.retain(|&group| self.serving_term(group).is_some());
        self.local().freshness_probes.next.take();
        self.local()
            .freshness_probes
            .next_due
            .set(now + Duration::from_millis((groups.len() / GROUPS_PER_MILLISECOND) as u64));
        let mut calls = self.call_each(&groups, |_| request::FreshnessProbe);
        let listen = async {
            while let Some((group, answer)) = calls.next().await {
                if let Ok(time) = self.heed_freshness_probe(answer) {
                    lock(&probed.0).insert(group, time);
                }
            }
        };
        self.until(now + ANSWERS_WAIT, pin!(listen)).await;
    }

    pub(crate) fn heed_freshness_probe(&self, answer: Result<Timestamp, Cause>) -> Result<Timestamp, Cause> {
        let time = answer?;
        self.observe_time(time);
        Ok(time)
    }
}
