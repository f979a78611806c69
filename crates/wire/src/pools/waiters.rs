//! Which waiters give their connections back.
//!
//! A driver never says that its pool is at its limit, and a holder that cannot get a connection looks just like one that is
//! thinking. So when all of a pool's connections have stood still for a while, one waiter is sent back as a *probe*. If another
//! session takes its connection at once while the rest still stand, and that happens twice running, the pool is *exhausted*. For a while its
//! waiters then get only three quarters of it. Otherwise that one rerun is the whole cost, and the next probe needs twice as long a standstill.
//!
//! If no waiter can be sent back, the pool's idle transactions are aborted. That is a probe too: it was in vain if the pool has a connection to
//! spare when such a holder next comes. A *fragment*, which is a pool of only a few connections, may be a part of any other at its address. So while
//! one is being served, a pool that only seems full is given far longer.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::Instant;
use waybill_router::{LockWait, Sender};

use super::members::{Member, Pool, Pools};

/// With fewer waiters than this at one address, a slow holder is far likelier than so small a pool.
const CROWD: usize = 8;
/// The standstill that calls for a probe: in a crowd, or in a pool that has been exhausted before.
const STANDSTILL: Duration = Duration::from_millis(25);
const STANDSTILL_OF_A_FEW: Duration = Duration::from_secs(1);
/// If the pool has no idle transaction, only unrelated work can be waiting for it.
const STANDSTILL_WITHOUT_HOLDER: Duration = Duration::from_millis(200);
/// A pool that is still opening connections is not at its limit. But they may be another's, so they put a probe off by at most this.
const GROWING_MAX: Duration = Duration::from_secs(1);
/// And they void at most this many.
const PROBES_WHILE_GROWING_MAX: u32 = 4;
/// After this long with no waiter that can be sent back, the pool's idle transactions are aborted. While it is exhausted, `STANDSTILL` is enough.
const DEADLOCK: Duration = Duration::from_secs(5);
/// For a pool beside which a fragment has been served. That fragment may be another driver's, so the wait must still end.
const DEADLOCK_IF_UNLIKELY: Duration = Duration::from_secs(30);
/// An address may have thousands of connections, so its fragments are looked at no more often than this.
const FRAGMENTS_SEEN_FOR: Duration = Duration::from_millis(100);
/// For a pool that has been exhausted before, or that has filled again after a probe.
const DEADLOCK_IF_LIKELY: Duration = Duration::from_millis(200);
/// How soon a connection must be taken. It doubles with each probe in vain, for a client that is far away or slow.
const TAKEN_WITHIN: Duration = Duration::from_millis(10);
const SECOND_PROBE_WITHIN: Duration = Duration::from_millis(50);
const DOUBLINGS_MAX: u32 = 6;
const PROBES_REMEMBERED_FOR: Duration = Duration::from_secs(60);
const EXHAUSTED_FOR: Duration = Duration::from_secs(10);
/// A new pool's connections have shared no session yet. So once one is exhausted, its address's others are probed at once, for this long.
const SUSPECTED_FOR: Duration = Duration::from_millis(200);
/// Threads never wake each other, so each waiter looks for itself. Those that are next to go look most often.
const REVIEWS: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(200);
const NEXT_TO_GO: usize = 32;
/// Each look polls a whole command, so the waiters at an address with thousands look less often, by up to this factor.
const REVIEW_SLOWING_MAX: usize = 5;
const WAITERS_PER_SLOWING: usize = 500;

/// The last gives its connection back first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// `Write` stands for any command that cannot be sent back.
    pub(super) wait: LockWait,
    pub(super) connection: u64,
}

pub(super) enum Verdict {
    GiveBack,
    /// The idle transactions of these connections are to be aborted.
    AbortHolders(Vec<Sender>),
    ReviewAfter(Duration),
}

/// One pool's waiters, and what is known of its limit.
#[derive(Default)]
pub(super) struct Queue {
    places: BTreeSet<Place>,
    /// By connection.
    place_of: FxHashMap<u64, Place>,
    exhausted_at: Option<Instant>,
    /// The probes since it was last found exhausted.
    probes: u32,
    /// From when a connection was last given back, for as long as it counts as taken at once.
    watched: Range<Instant>,
    /// One has been, so until then a second probe needs no standstill.
    suspected_until: Instant,
    /// When its idle transactions were aborted, until one of them comes.
    aborted_at: Option<Instant>,
    aborts_in_vain: u32,
    survey: Option<Survey>,
}

/// What holds for all the pools at one address.
#[derive(Default)]
pub(super) struct Crowd {
    pub(super) waiters: usize,
    /// When its latest connection was opened.
    pub(super) opened_at: Instant,
    /// When a wait last ended, in a pool that was not exhausted.
    moved_at: Instant,
    suspected_until: Instant,
    /// When a probe's connection was last taken at once.
    taken_at: Instant,
    /// Of pools without an idle transaction, since one was last found exhausted or nobody was waiting.
    probes: u32,
    next_probe: Instant,
    fragments: Fragments,
}

/// A look at those connections of an address's fragments that have carried a session, and are not waiting for a lock.
#[derive(Clone, Copy, Default)]
struct Fragments {
    at: Instant,
    /// When one was last running a command.
    served_at: Instant,
    /// When the newest was opened.
    opened_at: Instant,
}

/// A look at all of a pool's connections, which its waiters share.
#[derive(Clone, Copy)]
struct Survey {
    at: Instant,
    /// Absent if one is free.
    still_since: Option<Instant>,
    has_idle_transaction: bool,
}

impl Pools {
    pub(super) fn move_waiter(&self, member: &Member, to: Option<Place>, now: Instant) {
        self.with_pool(member, |pool, crowd, _| {
            if to.is_none() && !pool.is_exhausted(now) {
                crowd.moved_at = now;
            }
            let queue = &mut pool.queue;
            crowd.waiters -= queue.forget(member.serial);
            crowd.waiters += usize::from(to.is_some());
            queue.places.extend(to);
            queue.place_of.extend(to.map(|to| (member.serial, to)));
            if crowd.waiters == 0 {
                crowd.probes = 0;
            }
        });
    }

    /// The waiter has been waiting `since` then.
    pub(super) fn review(&self, member: &Member, place: Place, since: Instant, now: Instant) -> Verdict {
        if place.wait == LockWait::Write && now - member.state().1 >= DEADLOCK {
            self.with_address(member, |pools, crowd| crowd.fragments.refresh(pools, now));
        }
        let mut slowing = 1;
        let verdict = self.with_pool(member, |pool, crowd, _| {
            slowing = (crowd.waiters / WAITERS_PER_SLOWING).clamp(1, REVIEW_SLOWING_MAX) as u32;
            match place.wait {
                LockWait::Transaction { .. } if pool.is_exhausted(now) => Some(pool.ration(place)),
                _ if pool.queue.places.last() != Some(&place) => None,
                LockWait::Write => pool.break_deadlock(crowd, now),
                LockWait::Transaction { .. } => pool.probe(crowd, now),
            }
        });
        verdict
            .flatten()
            .unwrap_or(Verdict::ReviewAfter(((now - since) / 2).clamp(TAKEN_WITHIN, *REVIEWS.end() * slowing)))
    }

    /// For a connection that is being given back. So is one whose wait has timed out, which is the only probe that a pool of one gets.
    pub(super) fn watch(&self, member: &Member, now: Instant) {
        self.with_pool(member, |pool, crowd, _| {
            if pool.is_exhausted(now) {
                return;
            }
            let within = TAKEN_WITHIN * (1 << pool.queue.probes.saturating_sub(1));
            pool.queue.watched = now..now + if now < crowd.suspected_until { SUSPECTED_FOR } else { within };
            member.is_watched.store(true, Relaxed);
        });
    }

    /// Another session has taken a connection that was being watched.
    pub(super) fn note_taken(&self, member: &Member, now: Instant) {
        self.with_pool(member, |pool, crowd, _| {
            // If anything else has moved, that may be why the session has come.
            let has_stood =
                |other: &Member| matches!(other.state(), (true, since) if since <= pool.queue.watched.start);
            let mut others = pool.members.values().filter(|other| other.serial != member.serial);
            if now > pool.queue.watched.end || !others.all(|other| has_stood(other)) {
                return;
            }
            crowd.taken_at = now;
            let queue = &mut pool.queue;
            let is_new = queue.exhausted_at.is_none() && now >= crowd.suspected_until;
            if is_new && now - crowd.opened_at < STANDSTILL && queue.probes <= PROBES_WHILE_GROWING_MAX {
                return;
            }
            if now >= queue.suspected_until.max(crowd.suspected_until) {
                queue.suspected_until = now + SECOND_PROBE_WITHIN;
                return;
            }
            if queue.exhausted_at.replace(now).is_none() {
                crowd.suspected_until = now + SUSPECTED_FOR;
            }
            (queue.probes, crowd.probes) = (0, 0);
        });
    }

    /// A command has come for a transaction that had been aborted.
    pub(crate) fn note_late_holder(&self, member: &Member, now: Instant) {
        self.with_pool(member, |Pool { members, queue }, crowd, _| {
            let Some(aborted_at) = queue.aborted_at.take() else { return };
            let is_spare = |other: &Arc<Member>| matches!(other.state(), (false, since) if now - since >= STANDSTILL);
            if crowd.opened_at > aborted_at || member.last_rest() >= STANDSTILL || members.values().any(is_spare) {
                queue.aborts_in_vain = DOUBLINGS_MAX.min(queue.aborts_in_vain + 1);
            } else {
                (queue.exhausted_at, queue.probes, queue.aborts_in_vain, crowd.probes) = (Some(now), 0, 0, 0);
            }
        });
    }
}

impl Pool {
    pub(super) fn is_exhausted(&self, now: Instant) -> bool {
        self.queue.exhausted_at.is_some_and(|at| now < at + EXHAUSTED_FOR)
    }

    /// Whether another waiter would be one too many, while it is exhausted.
    pub(super) fn is_full(&self) -> bool {
        self.queue.places.len() >= self.room().max(1)
    }

    /// How many waiters it may have while it is exhausted.
    fn room(&self) -> usize {
        self.members.len() - self.members.len().div_ceil(4)
    }

    fn ration(&self, place: Place) -> Verdict {
        let (places, room) = (&self.queue.places, self.room());
        let behind = places.range(place..).skip(1).take(places.len().saturating_sub(room) + NEXT_TO_GO).count();
        match (behind + room).checked_sub(places.len()) {
            None => Verdict::GiveBack,
            Some(margin) => Verdict::ReviewAfter(*REVIEWS.start() * (1 + margin.min(NEXT_TO_GO) as u32)),
        }
    }

    fn probe(&mut self, crowd: &mut Crowd, now: Instant) -> Option<Verdict> {
        let Survey { still_since, has_idle_transaction, .. } = self.survey(now);
        let (still_since, queue) = (still_since?, &mut self.queue);
        let growing_max = if queue.exhausted_at.is_some() { Duration::ZERO } else { GROWING_MAX };
        let still_for = now - still_since.max(crowd.opened_at.min(still_since + growing_max));
        queue.forget_old_probes(now);
        let is_likely = queue.exhausted_at.is_some() || crowd.waiters >= CROWD;
        if now < queue.suspected_until || now < crowd.suspected_until && queue.probes == 0 {
            // It needs no standstill.
        } else if has_idle_transaction {
            let standstill = if is_likely { STANDSTILL } else { STANDSTILL_OF_A_FEW };
            ((is_likely || crowd.waiters > 1) && still_for >= standstill * (1 << queue.probes)).then_some(())?;
        } else {
            let is_due = now >= crowd.next_probe && still_for >= STANDSTILL_WITHOUT_HOLDER * (1 << queue.probes);
            // A new connection looks like a pool of its own, and in a queue that is moving it will soon be free.
            let is_stuck = self.members.len() >= CROWD || now - crowd.moved_at >= STANDSTILL_WITHOUT_HOLDER;
            (is_likely && is_due && is_stuck).then_some(())?;
            crowd.next_probe = now + STANDSTILL_WITHOUT_HOLDER * (1 << crowd.probes);
            crowd.probes = DOUBLINGS_MAX.min(crowd.probes + 1);
        }
        (queue.probes, queue.watched) = (DOUBLINGS_MAX.min(queue.probes + 1), now..now);
        Some(Verdict::GiveBack)
    }

    /// Each abort in vain doubles the standstill, so a holder that is only slow commits in the end.
    fn break_deadlock(&mut self, crowd: &Crowd, now: Instant) -> Option<Verdict> {
        let Survey { still_since, has_idle_transaction, .. } = self.survey(now);
        let (still_since, is_exhausted, queue) = (still_since?, self.is_exhausted(now), &mut self.queue);
        queue.forget_old_probes(now);
        // A new pool's connections have shared no session yet, so the probe may have been on one that seems to be another's.
        let is_in_full_crowd = crowd.waiters >= CROWD && crowd.taken_at > still_since;
        let standstill = if is_exhausted {
            STANDSTILL
        } else if queue.exhausted_at.is_some() || queue.probes > 0 || is_in_full_crowd {
            DEADLOCK_IF_LIKELY
        } else if crowd.waiters < CROWD {
            return None;
        } else if crowd.fragments.may_be_room_for(self.members.len(), still_since) {
            DEADLOCK_IF_UNLIKELY
        } else {
            // The holder's connection may seem to be a pool of its own, which stands still while the real one is growing.
            DEADLOCK + (crowd.opened_at.max(still_since) - still_since).min(DEADLOCK)
        };
        (has_idle_transaction && now - still_since >= standstill * (1 << queue.aborts_in_vain)).then_some(())?;
        (queue.aborted_at, queue.watched, queue.survey) = (Some(now), now..now, None);
        let senders = self.members.values().map(|member| &member.sender).filter(|it| it.has_idle_transaction());
        Some(Verdict::AbortHolders(senders.cloned().collect()))
    }

    fn survey(&mut self, now: Instant) -> Survey {
        let recent = self.queue.survey.filter(|survey| now < survey.at + *REVIEWS.start());
        *self.queue.survey.insert(recent.unwrap_or_else(|| {
            let busy_since = |member: &Arc<Member>| Some(member.state()).filter(|state| state.0).map(|state| state.1);
            let still_since =
                self.members.values().try_fold(Instant::default(), |latest, it| Some(latest.max(busy_since(it)?)));
            let has_idle_transaction =
                still_since.is_some() && self.members.values().any(|it| it.sender.has_idle_transaction());
            Survey { at: now, still_since, has_idle_transaction }
        }))
    }
}

impl Fragments {
    fn refresh<'a>(&mut self, pools: impl Iterator<Item = &'a Pool>, now: Instant) {
        if now < self.at + FRAGMENTS_SEEN_FOR {
            return;
        }
        *self = Self { at: now, ..Self::default() };
        for Pool { members, queue } in pools.filter(|pool| pool.members.len() < CROWD) {
            for member in
                members.values().filter(|it| it.has_carried_session() && !queue.place_of.contains_key(&it.serial))
            {
                let (is_busy, since) = member.state();
                self.served_at = self.served_at.max(if is_busy { now } else { since });
                self.opened_at = self.opened_at.max(member.opened_at);
            }
        }
    }

    /// A large pool's old connections have all shared sessions, so only a new one can be its own. Any can be a fragment's.
    fn may_be_room_for(&self, connections: usize, still_since: Instant) -> bool {
        still_since < if connections < CROWD { self.served_at } else { self.opened_at }
    }
}

impl Queue {
    fn forget_old_probes(&mut self, now: Instant) {
        if now >= self.watched.end + PROBES_REMEMBERED_FOR {
            (self.probes, self.aborts_in_vain) = (0, 0);
        }
    }

    /// For a connection that has closed. Returns how many places it had.
    pub(super) fn forget(&mut self, connection: u64) -> usize {
        self.place_of.remove(&connection).map_or(0, |place| self.places.remove(&place).into())
    }

    pub(super) fn absorb(&mut self, other: Self) {
        self.places.extend(other.places);
        self.place_of.extend(other.place_of);
        self.exhausted_at = self.exhausted_at.max(other.exhausted_at);
        self.watched = std::cmp::max_by_key(self.watched.clone(), other.watched, |watched| watched.end);
        self.suspected_until = self.suspected_until.max(other.suspected_until);
        self.aborted_at = self.aborted_at.max(other.aborted_at);
        self.aborts_in_vain = self.aborts_in_vain.max(other.aborts_in_vain);
        (self.probes, self.survey) =
            (if self.exhausted_at.is_some() { 0 } else { self.probes.max(other.probes) }, None);
    }
}
