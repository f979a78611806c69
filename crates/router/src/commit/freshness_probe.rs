//! Asking groups how late a write they have acknowledged, for a transaction that must miss none; see `operation::catch_up`.
//!
//! Any answer to a question that was put after the transaction began will do, so a group is asked when it is first used. But a
//! late answer also covers writes from after the beginning, and a transaction that meets one may have to be run again. So one
//! that is likely to need answers asks a few groups *early*, as it begins. Nobody waits for those, and no result rests on the guess.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use waybill_catalog::Groups;
use waybill_protocol::request::{self, Acknowledged};
use waybill_protocol::{CollectionId, GroupId, Instant, Timestamp};

use super::Coordinator;
use crate::runtime::lock;

/// A larger cluster's early probes go to the groups where a late answer has most recently covered a change.
const EARLY_GROUPS_MAX: usize = 8;
const BUSY_FOR: Duration = Duration::from_secs(60);
/// After this many transactions of one kind in a row have had no use for an early probe, the next makes none.
const NEEDLESS_MAX: u8 = 8;
const KINDS: usize = 256;
/// So that a silent group builds up no backlog.
const ANSWERS_WAIT: Duration = Duration::from_millis(500);

/// What a router has learned of which transactions should probe early, and where.
pub(crate) struct EarlyProbes {
    needless: [AtomicU8; KINDS],
    /// Latest last, each with when it is forgotten.
    busy: Mutex<VecDeque<(GroupId, Instant)>>,
}

/// What one transaction knows of the groups.
pub(crate) struct FreshnessState {
    /// How often it has been run before, up to two.
    reruns: u8,
    /// Its kind, which is a hash of its first request, and the groups that that went to.
    first: Option<(usize, Groups)>,
    early: Option<Arc<Mutex<FxHashMap<GroupId, Acknowledged>>>>,
    own: RefCell<SmallVec<[(GroupId, Acknowledged); 4]>>,
    /// Nothing rests on its snapshot yet, so even one that is fixed may move.
    pub(crate) is_snapshot_unused: bool,
}

impl Default for EarlyProbes {
    fn default() -> Self {
        Self { needless: [const { AtomicU8::new(0) }; KINDS], busy: Mutex::default() }
    }
}

impl FreshnessState {
    pub(crate) fn new(reruns: u8) -> Self {
        Self { reruns, first: None, early: None, own: RefCell::default(), is_snapshot_unused: true }
    }

    pub(crate) fn answer(&self, group: GroupId) -> Option<Acknowledged> {
        let early = self.early.as_ref().and_then(|early| lock(early).get(&group).copied());
        early.or_else(|| self.own.borrow().iter().find(|it| it.0 == group).map(|it| it.1))
    }

    pub(crate) fn note_answer(&self, group: GroupId, answer: Acknowledged) {
        self.own.borrow_mut().push((group, answer));
    }

    /// The highest time in any answer so far.
    pub(crate) fn latest(&self) -> Timestamp {
        let early = self.early.as_ref().and_then(|early| lock(early).values().map(|it| it.time).max());
        self.own.borrow().iter().map(|it| it.1.time).chain(early).max().unwrap_or_default()
    }
}

impl Coordinator {
    /// Comes before each of a transaction's requests, and does nothing after the first. Its own `groups` are left to it.
    pub(crate) fn probe_early(
        &self,
        freshness: &mut FreshnessState,
        collection: CollectionId,
        is_read: bool,
        groups: &[GroupId],
    ) {
        if freshness.first.is_some() {
            return;
        }
        let (known, kind) = (&self.process().early_probes, (2 * collection.0 as usize + usize::from(is_read)) % KINDS);
        freshness.first = Some((kind, groups.into()));
        let is_likely = known.needless[kind].fetch_update(Relaxed, Relaxed, |it| (it < NEEDLESS_MAX).then_some(it + 1));
        if is_likely.is_err() && freshness.reruns == 0 {
            return;
        }
        let (mut others, now) = (self.directory().groups(), self.now().instant);
        // A second rerun asks them all, or one that reads in many busy groups might never finish.
        if others.len() > EARLY_GROUPS_MAX && freshness.reruns < 2 {
            let busy = lock(&known.busy);
            others.retain(|group| busy.iter().any(|(it, until)| it == group && now < *until));
        }
        others.retain(|&group| !groups.contains(&group) && self.serving_term(group).is_some());
        if others.is_empty() {
            return;
        }
        let (answers, worker) = (freshness.early.insert(Arc::default()).clone(), Self::of(&self.under(None)));
        self.spawn(async move {
            let mut calls = worker.call_each(&others, |_| request::FreshnessProbe);
            let listen = async {
                while let Some((group, answer)) = calls.next().await {
                    if let Ok(answer) = answer {
                        worker.observe_time(answer.time);
                        lock(&answers).insert(group, answer);
                    }
                }
            };
            worker.until(now + ANSWERS_WAIT, pin!(listen)).await;
        });
    }

    /// For a result that no lock shows to be current.
    pub(crate) fn note_answer_needed(&self, freshness: &FreshnessState, group: GroupId) {
        if let Some((kind, _)) = freshness.first.as_ref().filter(|(_, first)| !first.contains(&group)) {
            self.process().early_probes.needless[*kind].store(0, Relaxed);
        }
    }

    /// Its answer has covered a change to what some transaction was reading.
    pub(crate) fn note_busy(&self, group: GroupId) {
        let mut busy = lock(&self.process().early_probes.busy);
        busy.retain(|&(it, _)| it != group);
        busy.push_back((group, self.now().instant + BUSY_FOR));
        if busy.len() > EARLY_GROUPS_MAX {
            busy.pop_front();
        }
    }
}
