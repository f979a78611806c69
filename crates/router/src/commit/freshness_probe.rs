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

use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use waybill_catalog::{Groups, Route};
use waybill_protocol::{GroupId, Instant, ReadTime, Timestamp, request};

use crate::error::{Cause, is_transient};
use crate::routing::WayOut;
use crate::runtime::lock;
use crate::transaction::refresh::conflict;
use crate::{Operation, Worker};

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

    fn covers(&self, group: GroupId, snapshot: Timestamp) -> bool {
        self.caught_up.contains(&group) || self.probed.answer(group).is_some_and(|time| time <= snapshot)
    }
}

impl Worker {
    /// Returns when its requests are due, without waiting for any answer.
    pub(crate) async fn join_freshness_probe(&self) -> Arc<Probed> {
        let calls = &self.0.freshness_probes;
        let due = calls.next_due.get();
        let start = || {
            let (probed, worker) = (Arc::<Probed>::default(), self.under(None));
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
        let (mut groups, now) = (self.process().directory.groups(), self.now().instant);
        groups.retain(|&group| self.0.links.borrow().serving_term(group).is_some());
        self.0.freshness_probes.next.take();
        self.0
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

    fn heed_freshness_probe(&self, answer: Result<Timestamp, Cause>) -> Result<Timestamp, Cause> {
        let time = answer?;
        self.process().clock.observe(time, self.now());
        Ok(time)
    }
}

impl Operation {
    /// Whether it is in a transaction that must see all that was acknowledged before it began.
    pub(crate) fn must_cover_earlier_writes(&self) -> bool {
        self.hearing().is_some()
    }

    /// Those that the snapshot is not yet known to cover.
    pub(crate) fn unheard_among(&self, groups: impl IntoIterator<Item = GroupId>) -> Groups {
        let Some((hearing, snapshot)) = self.hearing() else { return Groups::new() };
        groups.into_iter().filter(|&group| !hearing.covers(group, snapshot)).collect()
    }

    /// Returns whether it had to move the snapshot. If it cannot, it fails with a conflict.
    pub(crate) async fn catch_up_with(&mut self, route: &Arc<Route>, unheard: &[GroupId]) -> Result<bool, Cause> {
        let (Some(transaction), Some((hearing, _))) = (self.transaction(), self.hearing()) else { return Ok(false) };
        let worker = &self.worker;
        let hear = async |group| {
            if let Some(time) = hearing.probed.answer(group) {
                return Ok(Some((group, time)));
            }
            let call = worker.call(group, request::FreshnessProbe, transaction.watch(group));
            let answer = worker.await_unless_overtaken(call, route, group, WayOut::Abort).await;
            match worker.heed_freshness_probe(answer.reply()) {
                // The probe's own answer has usually come meanwhile, and is the earlier.
                Ok(late) => Ok(Some((group, hearing.probed.answer(group).unwrap_or(late)))),
                // Nothing can be read or written there, and only a try at that replaces the route which names it.
                Err(_) if worker.0.links.borrow().is_gone(group) => Ok(None),
                Err(cause) => Err(or_conflict(cause)),
            }
        };
        let answers = try_join_all(unheard.iter().copied().map(&hear)).await?;
        let is_behind = answers.iter().flatten().any(|&(_, time)| time > transaction.snapshot);
        let heard: Groups = answers.into_iter().flatten().map(|(group, _)| group).collect();
        if is_behind {
            self.move_to_the_present_of(&heard).await?;
        }
        if let Some(hearing) = self.transaction_mut().and_then(|transaction| transaction.hearing.as_mut()) {
            hearing.caught_up.extend(heard);
        }
        Ok(is_behind)
    }

    fn hearing(&self) -> Option<(&Hearing, Timestamp)> {
        self.transaction().and_then(|transaction| Some((transaction.hearing.as_ref()?, transaction.snapshot)))
    }

    async fn move_to_the_present_of(&mut self, groups: &[GroupId]) -> Result<(), Cause> {
        let fresh = ReadTime::Fresh { floor: self.worker.floor() };
        try_join_all(groups.iter().map(|&group| self.read_nothing(group, fresh))).await.map_err(or_conflict)?;
        let to = self.worker.tick();
        let Some(transaction) = self.transaction_mut() else { return Ok(()) };
        if !transaction.start_no_earlier_than(to) {
            if !transaction.may_refresh() {
                return Err(conflict());
            }
            self.check_refresh(to, &[]).await?;
            self.move_snapshot(to);
        }
        Ok(())
    }
}

/// A group may have been silent because it has been removed, which a rerun will know.
fn or_conflict(cause: Cause) -> Cause {
    if is_transient(cause.code) { cause } else { conflict() }
}
