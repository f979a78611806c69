//! Which waiters give their connections back.
//!
//! A driver never says that its pool is at its limit, and a holder that cannot get a connection looks just like one that is
//! thinking. So when all of a pool's connections have stood still for a while, one waiter is sent back as a *probe*. If another
//! session takes its connection at once, the pool is *exhausted*, and for a while its waiters get only three quarters of it.
//! Otherwise that one rerun is the whole cost, and the next probe needs twice as long a standstill.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use waybill_protocol::Instant;
use waybill_router::{LockWait, Sender};

use super::members::{Machine, Member, Pool, Pools};
use crate::activity::lock;

/// With fewer waiters than this at one address, a slow holder is far likelier than so small a pool.
const CROWD: usize = 8;
/// The standstill that calls for a probe: in a crowd, or in a pool that has been exhausted before.
const STANDSTILL: Duration = Duration::from_millis(25);
const STANDSTILL_OF_A_FEW: Duration = Duration::from_secs(1);
/// If the pool has no idle transaction, only unrelated work can be waiting. An address has one such probe in this time.
const STANDSTILL_WITHOUT_HOLDER: Duration = Duration::from_millis(200);
/// After this long with nothing that can be sent back, the pool's idle transactions are aborted. Less does, once it has been exhausted.
const DEADLOCK: Duration = Duration::from_secs(5);
/// How soon a connection must be taken. It doubles with each probe in vain, for a client that is far away or slow.
const TAKEN_WITHIN: Duration = Duration::from_millis(10);
const GROWING_MAX: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 6;
const EXHAUSTED_FOR: Duration = Duration::from_secs(10);
/// A new pool's connections have shared no session yet. So once one is exhausted, its address's others are probed at once, for this long.
const SUSPECTED_FOR: Duration = Duration::from_millis(200);
/// A connection that has been free for so long shows that nobody is waiting for one.
const SPARE_AFTER: Duration = Duration::from_millis(100);
/// Threads never wake each other, so each waiter looks for itself. Those that are next to go look most often.
const REVIEWS: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(200);
const NEXT_TO_GO: usize = 32;
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(10);
fn knob(name: &str, default: u64) -> u64 {
    std::env::var(format!("K_{name}")).map_or(default, |it| it.parse().unwrap())
}

/// The last gives its connection back first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// `RepeatedWrite` stands for any command that cannot be sent back.
    pub(super) wait: LockWait,
    pub(super) connection: u64,
}

pub(super) enum Verdict {
    GiveBack,
    /// The idle transactions of these connections.
    AbortHolders(Vec<Sender>),
    ReviewAfter(Duration),
}

/// One pool's waiters, and what is known of its limit.
#[derive(Default)]
pub(super) struct Queue {
    places: BTreeSet<Place>,
    exhausted_at: Option<Instant>,
    /// The probes since it was last found exhausted.
    probes: u32,
    /// Until then, a watched connection that is taken shows the pool to be exhausted.
    watched_until: Instant,
    survey: Option<Survey>,
}

/// What holds for all the pools at one address.
#[derive(Default)]
pub(super) struct Crowd {
    waiters: usize,
    until: Instant,
    /// When a pool without an idle transaction may next be probed.
    next_probe: Instant,
    /// When its latest connection was opened.
    pub(super) opened_at: Instant,
    /// See `SLOT`.
    booked_until: Instant,
}

/// A look at all of a pool's connections, which its waiters share.
#[derive(Clone, Copy)]
struct Survey {
    at: Instant,
    /// Absent if one is free.
    still_since: Option<Instant>,
    has_spare: bool,
    has_idle_transaction: bool,
}

impl Pools {
    pub(super) fn move_waiter(&self, member: &Member, from: Option<Place>, to: Option<Place>) {
        let mut machines = lock(&self.machines);
        // A command is dropped only after its connection has closed, and its pool may have gone with that.
        let Some(Machine { pools, crowd, .. }) = machines.get_mut(&member.address) else { return };
        let Some(Pool { queue, .. }) = pools.get_mut(&member.pool()) else { return };
        crowd.waiters -= usize::from(from.is_some_and(|from| queue.places.remove(&from)));
        crowd.waiters += usize::from(to.is_some_and(|to| queue.places.insert(to)));
    }

    /// The waiter has been waiting `since` then.
    pub(super) fn review(&self, member: &Member, place: Place, since: Instant, now: Instant) -> Verdict {
        let idly = Verdict::ReviewAfter(((now - since) / 2).clamp(TAKEN_WITHIN, *REVIEWS.end()));
        let mut machines = lock(&self.machines);
        let Some(Machine { pools, crowd, .. }) = machines.get_mut(&member.address) else { return idly };
        let Some(pool) = pools.get_mut(&member.pool()) else { return idly };
        let (size, places) = (pool.members.len(), &pool.queue.places);
        let room = size - size.div_ceil(knob("DIV", 4) as usize);
        if place.wait != LockWait::RepeatedWrite && pool.queue.is_exhausted(now) {
            let excess = places.len().saturating_sub(room);
            let behind = places.range(place..).skip(1).take(excess + NEXT_TO_GO).count();
            return match (behind + room).checked_sub(places.len()) {
                None => Verdict::GiveBack,
                Some(margin) => Verdict::ReviewAfter(*REVIEWS.start() * (1 + margin.min(NEXT_TO_GO) as u32)),
            };
        }
        if places.last() != Some(&place) {
            return idly;
        }
        let Survey { still_since: Some(still_since), has_idle_transaction, .. } = pool.survey(now) else { return idly };
        // A pool that is still opening connections is not at its limit. But they may be another pool's.
        let still_since = still_since.max(crowd.opened_at.min(still_since + GROWING_MAX));
        let (still_for, queue) = (now - still_since, &mut pool.queue);
        let (was_exhausted, is_crowd) = (queue.exhausted_at.is_some(), crowd.waiters >= CROWD);
        if place.wait == LockWait::RepeatedWrite {
            let is_deadlocked = match was_exhausted {
                true => still_for >= STANDSTILL_WITHOUT_HOLDER,
                false => is_crowd && still_for >= DEADLOCK,
            };
            if !(is_deadlocked && has_idle_transaction && queue.probes == 0) {
                return idly;
            }
            let senders = pool.members.values().map(|it| &it.sender).filter(|it| it.has_idle_transaction());
            return Verdict::AbortHolders(senders.cloned().collect());
        }
        let standstill = match crowd.waiters {
            _ if now < crowd.until && queue.probes == 0 => Duration::ZERO,
            _ if has_idle_transaction && (was_exhausted || is_crowd) => STANDSTILL,
            2.. if has_idle_transaction => STANDSTILL_OF_A_FEW,
            _ if (was_exhausted || is_crowd) && queue.probes == 0 && now >= crowd.next_probe => {
                STANDSTILL_WITHOUT_HOLDER
            }
            _ => return idly,
        };
        if still_for < standstill * (1 << queue.probes) {
            return idly;
        }
        (queue.probes, crowd.next_probe) = (DOUBLINGS_MAX.min(queue.probes + 1), now + STANDSTILL_WITHOUT_HOLDER);
        Verdict::GiveBack
    }

    /// For a command that ends in a conflict, or `has_given_back`. Returns the longest that its driver should pause, if it is to.
    ///
    /// A wait that has timed out serves as a probe too. Nothing else does for a pool of one connection.
    pub(super) fn note_sent_back(
        &self,
        member: &Member,
        has_given_back: bool,
        has_waited: bool,
        now: Instant,
    ) -> Option<Duration> {
        let mut machines = lock(&self.machines);
        let Machine { pools, crowd } = machines.get_mut(&member.address)?;
        let Pool { queue, members } = pools.get_mut(&member.pool())?;
        let is_alone = || now - member.state().1 >= STANDSTILL_OF_A_FEW && has_waited;
        if has_given_back || is_alone() {
            let within = TAKEN_WITHIN * (1 << queue.probes.saturating_sub(1));
            queue.watched_until = now + if now < crowd.until { SUSPECTED_FOR } else { within };
            member.is_watched.store(true, Relaxed);
        }
        (member.backs_off() && (has_given_back || queue.is_exhausted(now)))
            .then(|| {
                let small = members.len() > 1 && members.len() <= 4;
                let slot = Duration::from_micros(if small { knob("SMALL", 8000) } else { knob("SLOT", 4000) });
                crowd.booked_until = (crowd.booked_until.max(now) + slot).min(now + *PAUSES.end());
                (crowd.booked_until - now + slot * crowd.waiters as u32 * knob("W", 0) as u32 / 2)
                    .max(Duration::from_millis(knob("MIN", 20)))
            })
            .filter(|_| knob("PAUSE", 1) == 1)
    }

    pub(super) fn again(&self, member: &Member, now: Instant) -> Option<Duration> {
        let mut machines = lock(&self.machines);
        let Machine { pools, crowd } = machines.get_mut(&member.address)?;
        let Pool { queue, members } = pools.get_mut(&member.pool())?;
        let room = members.len() - members.len().div_ceil(knob("DIV", 4) as usize);
        (knob("AGAIN", 0) > 0 && member.backs_off() && queue.is_exhausted(now) && queue.places.len() >= room.max(1))
            .then(|| {
                crowd.booked_until =
                    (crowd.booked_until.max(now) + Duration::from_micros(knob("AGAIN", 0))).min(now + *PAUSES.end());
                (crowd.booked_until - now).max(Duration::from_millis(knob("MIN", 20))) / 2
            })
    }

    /// Another session has taken a connection that was given back.
    pub(super) fn note_taken(&self, member: &Member, now: Instant) {
        let mut machines = lock(&self.machines);
        let Some(Machine { pools, crowd, .. }) = machines.get_mut(&member.address) else { return };
        if let Some(pool) = pools.get_mut(&member.pool())
            && now <= pool.queue.watched_until
            && !pool.survey(now).has_spare
        {
            if pool.queue.exhausted_at.replace(now).is_none() {
                crowd.until = now + SUSPECTED_FOR;
            }
            pool.queue.probes = 0;
        }
    }
}

impl Pool {
    fn survey(&mut self, now: Instant) -> Survey {
        let recent = self.queue.survey.filter(|survey| now < survey.at + *REVIEWS.start());
        *self.queue.survey.insert(recent.unwrap_or_else(|| {
            let mut survey = Survey {
                at: now,
                still_since: Some(Instant::default()),
                has_spare: false,
                has_idle_transaction: false,
            };
            for member in self.members.values() {
                let (is_busy, since) = member.state();
                survey.still_since = survey.still_since.filter(|_| is_busy).map(|latest| latest.max(since));
                survey.has_idle_transaction |= member.sender.has_idle_transaction();
                if !is_busy && now >= since + SPARE_AFTER {
                    return Survey { has_spare: true, ..survey };
                }
            }
            survey
        }))
    }
}

impl Queue {
    fn is_exhausted(&self, now: Instant) -> bool {
        self.exhausted_at.is_some_and(|at| now < at + EXHAUSTED_FOR)
    }

    pub(super) fn absorb(&mut self, other: Self) {
        self.places.extend(other.places);
        self.exhausted_at = self.exhausted_at.max(other.exhausted_at);
        self.watched_until = self.watched_until.max(other.watched_until);
        (self.probes, self.survey) =
            (if self.exhausted_at.is_some() { 0 } else { self.probes.max(other.probes) }, None);
    }
}
