//! The balancer: it evens out each collection, splits ranges that have grown, drains groups, and tidies up after
//! routers that died in the middle of a move.
//!
//! It runs on the router that the catalog's primary names, and keeps nothing that matters: two at once, or none for a
//! while, do no harm. Each group takes part in one of its moves at a time, not counting those of small collections.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use waybill_catalog::{CollectionEntry, GroupEntry, Shift, Stage, Standing};
use waybill_protocol::{CollectionId, GroupId, Instant, Request, Sample};

use super::census::Census;
use crate::Worker;
use crate::error::Cause;

/// How long a range that an operator has placed is left there, at least.
const BY_HAND_SECONDS: u32 = 30;
/// Rounds come this much faster while there is work.
const HURRY: u32 = 5;
/// In rounds at their idle pace: how long a collection must stay uneven, since a bulk load often is for a moment.
const UNEVEN_FOR: u32 = 3;
const REST_AFTER_FAILURE: u32 = 3;
/// After a job that seems to have stopped a primary.
const REST_AFTER_HARM: Duration = Duration::from_secs(24 * 60 * 60);
/// Moving so little is all round trips and no load, so several such moves run at once.
const SMALL_BYTES: u64 = 256 << 10;
const LIGHT_JOBS_MAX: usize = 8;

#[derive(Default)]
struct Memory {
    /// What each job under way is about, and the groups that it keeps busy.
    jobs: BTreeMap<Subject, Vec<GroupId>>,
    resting_until: BTreeMap<Subject, Instant>,
    uneven_since: BTreeMap<CollectionId, Instant>,
    /// What a group held when no cut could be found in it, and the most that was then allowed. It is not searched
    /// again until one of those changes.
    uncuttable: BTreeMap<(CollectionId, GroupId), (u64, u64)>,
    /// What a group held when its ranges were last measured for splitting, and the limit then.
    measured: BTreeMap<(CollectionId, GroupId), (u64, u64)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Collection(CollectionId),
    Group(GroupId),
}

#[derive(Clone)]
struct Balancer {
    worker: Worker,
    period: Duration,
    memory: Rc<RefCell<Memory>>,
}

impl Worker {
    pub(crate) async fn run_balancer(self, period: Duration) {
        let balancer = Balancer { worker: self, period, memory: Rc::default() };
        loop {
            let began = balancer.worker.now().instant;
            if let Err(cause) = balancer.round().await {
                tracing::debug!(%cause, "a round of the balancer failed");
            }
            let (now, mut memory) = (balancer.worker.now().instant, balancer.memory.take());
            memory.resting_until.retain(|_, until| now < *until + period);
            let is_idle = memory.jobs.is_empty() && memory.resting_until.is_empty();
            balancer.memory.replace(memory);
            // A large catalog makes for long rounds, which must not take up the router.
            let pause = if is_idle { period } else { period / HURRY };
            balancer.worker.sleep(pause.max((4 * (now - began)).min(4 * period))).await;
        }
    }
}

impl Balancer {
    async fn round(&self) -> Result<(), Cause> {
        let worker = &self.worker;
        if !worker.is_first_router().await? {
            return Ok(());
        }
        let (settings, census) = (worker.balancer_settings().await?, worker.census().await?);
        self.tell_laggards(&census);
        {
            let (mut memory, live) = (self.memory.borrow_mut(), census.entries.iter().map(|entry| entry.id));
            let live: BTreeSet<_> = live.collect();
            let uneven = census.entries.iter().filter(|entry| census.astray(entry).is_some());
            let since = |id| (id, memory.uneven_since.get(&id).copied().unwrap_or(worker.now().instant));
            memory.uneven_since = uneven.map(|entry| since(entry.id)).collect();
            memory.uncuttable.retain(|(id, _), _| live.contains(id));
            memory.measured.retain(|(id, _), _| live.contains(id));
        }
        for group in census.groups.iter().filter(|group| group.standing != Standing::Active) {
            let (id, has_data) = (group.id, census.entries.iter().any(|entry| entry.involves(group.id)));
            if group.standing == Standing::Closing || !has_data {
                self.start(Subject::Group(id), Vec::new(), async move |this| this.worker.finish_removal(id).await);
            }
        }
        for entry in &census.entries {
            let (subject, owned) = (Subject::Collection(entry.id), || entry.clone());
            let holders = entry.holders();
            // No range moves during a build, so one whose router has died must not be left unfinished.
            worker.resume_index_builds(entry);
            if entry.stage != Stage::Ready {
                let namespace = entry.namespace.clone();
                self.start(subject, Vec::new(), async move |this| {
                    this.worker.load_finished(&namespace).await.map(drop)
                });
            } else if entry.moves.current.is_some() {
                let entry = owned();
                self.start(subject, Vec::new(), async move |this| this.worker.end_move_if_stalled(&entry).await);
            } else if let Some(&gone) = holders.iter().find(|&&group| worker.process().directory.is_removed(group)) {
                self.start(subject, Vec::new(), async move |this| this.worker.replace_in_entries(gone).await);
            } else if !settings.stopped && census.is_settled(entry) && !self.consider_move(&census, entry)? {
                self.consider_split(&census, entry, u64::from(settings.range_mib) << 20);
            }
        }
        Ok(())
    }

    /// A group that missed the end of a move would keep its copies for ever, or seem to have the wrong ranges.
    fn tell_laggards(&self, census: &Census) {
        let entries: BTreeMap<_, _> = census.entries.iter().map(|entry| (entry.id, entry)).collect();
        for (&group, holdings) in &census.holdings.0 {
            for held in holdings.values() {
                let install = match entries.get(&held.collection.id) {
                    Some(entry) if entry.version <= held.collection.version => continue,
                    Some(entry) if held.receiving || held.owns_keys != entry.layout.groups().contains(&group) => {
                        entry.install()
                    }
                    None if held.receiving => CollectionEntry::gone(held.collection),
                    _ => continue,
                };
                self.worker.call(group, Request::Install(install), None).detach();
            }
        }
    }

    /// Whether there was anything to do.
    fn consider_move(&self, census: &Census, entry: &CollectionEntry) -> Result<bool, Cause> {
        let (memory, wall) = (self.memory.borrow(), self.worker.now().wall);
        let is_small = entry.layout.groups().iter().all(|&group| census.holdings.bytes(group, entry.id) < SMALL_BYTES);
        let light_jobs = memory.jobs.values().filter(|groups| groups.is_empty()).count();
        let is_busy = |group| memory.jobs.values().flatten().any(|&busy| busy == group);
        let is_free = |group| if is_small { light_jobs < LIGHT_JOBS_MAX } else { !is_busy(group) };
        let staying = census.staying();
        let least = staying.iter().map(|&group| census.holdings.bytes(group, entry.id)).min().unwrap_or(0);
        let is_cuttable = |group| {
            let (tried, now) = (memory.uncuttable.get(&(entry.id, group)), census.holdings.bytes(group, entry.id));
            tried.is_none_or(|&(then, allowed)| {
                now.abs_diff(then) > then / 16 || now.saturating_sub(least) * 3 / 4 > allowed
            })
        };
        let may_give = |group| is_cuttable(group) || !staying.contains(&group);
        let is_done = census.plan(entry, may_give, |_| true)?.is_none();
        let planned =
            if is_done { None } else { census.plan(entry, |group| is_free(group) && may_give(group), is_free)? };
        let uneven_for = memory.uneven_since.get(&entry.id).map(|&since| self.worker.now().instant - since);
        drop(memory);
        if is_done && entry.layout.shard_key.is_some() && !entry.was_evened_over(&staying) {
            let next = entry.evened_over(&staying);
            self.start(Subject::Collection(entry.id), Vec::new(), async move |this| {
                this.worker.store_entry(&next).await.map(drop)
            });
            return Ok(true);
        }
        let is_held = wall.seconds().abs_diff(entry.moves.by_hand_at) < BY_HAND_SECONDS
            || uneven_for.is_none_or(|time| time < UNEVEN_FOR * self.period);
        let Some((shift, samples)) = planned.filter(|(shift, _)| shift.draining || !is_held) else { return Ok(false) };
        let (entry, bytes) = (entry.clone(), census.holdings.bytes(shift.donor, entry.id));
        let groups = if is_small { Vec::new() } else { vec![shift.donor, shift.recipient] };
        self.start(Subject::Collection(entry.id), groups, async move |this| {
            let shifted = this.shift(&entry, shift, samples).await;
            if let (true, Err(cause)) = (shift.draining, &shifted) {
                this.worker.record_failure(&entry.namespace, shift, cause).await?;
            }
            if !shifted? {
                this.memory.borrow_mut().uncuttable.insert((entry.id, shift.donor), (bytes, shift.bytes_max));
            }
            Ok(())
        });
        Ok(true)
    }

    /// Whether there was a range to move.
    async fn shift(
        &self,
        planned: &CollectionEntry,
        shift: Shift,
        samples: Option<Vec<Sample>>,
    ) -> Result<bool, Cause> {
        let worker = &self.worker;
        let samples = match samples {
            None if shift.bytes.is_some() => worker.sample_group(planned, shift.donor).await?,
            samples => samples.unwrap_or_default(),
        };
        let Some(range) = planned.layout.choose(shift, &samples)? else { return Ok(false) };
        // This fails if anything has changed the entry since the plan was made.
        if let Some(next) = planned.begin_move(&range, shift.recipient, None)?
            && worker.store_entry(&next).await?
        {
            let takes_data = |group: &GroupEntry| group.id == shift.recipient && group.takes_data();
            if worker.balancer_settings().await?.stopped || !worker.load_groups().await?.iter().any(takes_data) {
                worker.end_move(&next, None).await?;
            } else {
                worker.run_move(&next).await?;
            }
        }
        Ok(true)
    }

    /// Measuring reads all that a group has of the collection, so it waits for that to grow by a tenth.
    fn consider_split(&self, census: &Census, entry: &CollectionEntry, bytes_max: u64) {
        if !entry.layout.is_ranged() {
            return;
        }
        let has_grown = |&group: &GroupId| {
            let (memory, now) = (self.memory.borrow(), census.holdings.bytes(group, entry.id));
            let ranges = entry.layout.ranges.iter().filter(|range| range.group == group).count() as u64;
            match memory.measured.get(&(entry.id, group)).filter(|(_, limit)| *limit == bytes_max) {
                Some(&(then, _)) => now > then + (then / 10).max(bytes_max / 4),
                None => now > bytes_max.max(ranges * bytes_max * 5 / 8),
            }
        };
        let Some(group) = entry.layout.groups().into_iter().find(has_grown) else { return };
        let (entry, bytes) = (entry.clone(), census.holdings.bytes(group, entry.id));
        self.start(Subject::Collection(entry.id), vec![group], async move |this| {
            let samples = this.worker.sample_group(&entry, group).await?;
            let points = entry.layout.split_points(group, &samples, bytes_max)?;
            if points.is_empty()
                || !this.worker.balancer_settings().await?.stopped
                    && this.worker.store_entry(&entry.split(&points)?).await?
            {
                this.memory.borrow_mut().measured.insert((entry.id, group), (bytes, bytes_max));
            }
            Ok(())
        });
    }

    /// Does nothing if the subject has a job under way, or is resting after one.
    fn start(
        &self,
        subject: Subject,
        groups: Vec<GroupId>,
        job: impl AsyncFnOnce(&Self) -> Result<(), Cause> + 'static,
    ) {
        let (this, mut memory, now) = (self.clone(), self.memory.borrow_mut(), self.worker.now().instant);
        if memory.jobs.contains_key(&subject) || memory.resting_until.get(&subject).is_some_and(|until| now < *until) {
            return;
        }
        memory.jobs.insert(subject, groups);
        self.worker.spawn(async move {
            let began = this.worker.now().instant;
            let failed = job(&this).await.inspect_err(|cause| tracing::warn!(%cause, "the balancer will try again"));
            let (mut memory, now) = (this.memory.borrow_mut(), this.worker.now().instant);
            // A move that can never finish, as when its recipient's disks are full, must not be copied without end.
            let rest = match failed {
                Ok(()) => this.period / 2,
                Err(cause) if cause.code == waybill_document::Code::Interrupted => this.period,
                Err(cause) if cause.code == waybill_document::Code::RequestStoppedPrimary => REST_AFTER_HARM,
                Err(_) => REST_AFTER_FAILURE * (this.period + (now - began).min(20 * this.period)),
            };
            memory.jobs.remove(&subject);
            memory.resting_until.insert(subject, now + rest);
        });
    }
}
