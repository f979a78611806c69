//! A lane's places, and the rules for how many it has. journal/decisions/the-gate.md compares these rules with others.
//!
//! Invariant: a limit is never below its lane's floor, and no slot counts for longer than its lane's lifetime, or twice its lag.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use waybill_protocol::Instant;

use super::place::{Slot, Tally};

/// A limit grows once its places have all been reused, or after this long if their holders are slow.
const GROW_AFTER: Duration = Duration::from_millis(50);
/// A limit that nobody has waited for in this long is lifted.
const LIFT_AFTER: Duration = Duration::from_secs(1);
/// A queue that the lane itself had made would have drained by the time that it has been at its floor for this long, and for its lag.
const FLOOR_TRIAL: Duration = Duration::from_millis(200);
/// Below this pressure, a limit is far too low, and each step of its growth doubles the last.
const SLACK: f64 = 0.5;
const LONG_WAIT: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 10;
const RERUNS_MAX: f64 = 1024.0;
/// A new kind's limit doubles this often, and is lifted after so many doublings, or once so many of its transactions have ended.
const TRIAL_STEP: Duration = Duration::from_millis(200);
const TRIAL_STEPS: u32 = 5;
const TRIAL_ENDS: usize = 4;

pub(super) struct Lane {
    floor: f64,
    lifetime: Duration,
    tally: Arc<Tally>,
    /// Each is listed with when it was taken, oldest first.
    slots: VecDeque<(Instant, Arc<Slot>)>,
    limit: Option<Limit>,
}

struct Limit {
    places: f64,
    /// When it was last set, and how many slots have been taken since.
    changed: (Instant, usize),
    /// Until then, delays are those of work that was admitted before the last cut.
    next_cut: Instant,
    /// It is that of the latest `Load`.
    lag: Duration,
    /// When a cut brought it to the floor, if it is there.
    floored_at: Option<Instant>,
    /// How many steps of growth in a row have met slack.
    doublings: u32,
    /// When somebody last waited for it, or it was last cut.
    needed_at: Instant,
}

/// How late some resource is.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// The delay, as a multiple of its target.
    pub(super) pressure: f64,
    /// How long a change of the limit takes to show.
    pub(super) lag: Duration,
    /// A sparse link's reading stands for many reviews, and must cut a limit only once.
    pub(super) read_at: Instant,
}

impl Load {
    /// The longer a line's head has `waited`, the more delay is borne for it. Longer queues make larger batches, so the line drains
    /// sooner. And of the threads that share a full group, those with the longest waits then get more of it, until the waits are alike.
    pub(super) fn borne_for(self, waited: Duration) -> Self {
        Self { pressure: self.pressure / (1.0 + waited.div_duration_f64(LONG_WAIT)).sqrt(), ..self }
    }
}

impl Lane {
    pub(super) fn new(floor: usize, lifetime: Duration) -> Self {
        assert!(floor > 0, "a lane without places would never move");
        Self { floor: floor as f64, lifetime, tally: Arc::default(), slots: VecDeque::new(), limit: None }
    }

    pub(super) fn limited_to(mut self, places: usize, now: Instant) -> Self {
        self.impose(places, now);
        self
    }

    pub(super) fn impose(&mut self, places: usize, now: Instant) {
        let places = self.floor.max(places as f64);
        let (lag, floored_at, doublings) = Default::default();
        self.limit = Some(Limit {
            places,
            changed: (now, 0),
            next_cut: Instant::default(),
            lag,
            floored_at,
            doublings,
            needed_at: now,
        });
    }

    /// Its cuts were in vain. It doubles from here and is not lifted, since a wrong verdict would then let the whole line in at once.
    pub(super) fn regrow(&mut self) {
        self.limit.iter_mut().for_each(|limit| (limit.doublings, limit.floored_at) = (DOUBLINGS_MAX, None));
    }

    pub(super) fn limit(&self) -> Option<usize> {
        self.limit.as_ref().map(|limit| limit.places as usize)
    }

    pub(super) fn in_use(&self) -> usize {
        self.tally.in_use()
    }

    pub(super) fn take_heard(&self) -> usize {
        self.tally.take_heard()
    }

    pub(super) fn has_room(&self) -> bool {
        self.limit().is_none_or(|places| self.in_use() < places)
    }

    pub(super) fn take(&mut self, now: Instant) -> Arc<Slot> {
        let slot = Slot::take(&self.tally);
        self.slots.push_back((now, slot.clone()));
        self.limit.iter_mut().for_each(|limit| limit.changed.1 += 1);
        slot
    }

    /// An idle client, a long scan or a silent group thus keeps nobody out for long.
    /// Work that is only queued behind a long delay must keep its slot, or costly commands would be let in faster than they end.
    pub(super) fn reclaim(&mut self, now: Instant) {
        self.reclaim_into(now, |_, _| {});
    }

    /// `take` is given each slot that has come back, with when it was taken.
    pub(super) fn reclaim_into(&mut self, now: Instant, mut take: impl FnMut(Instant, Arc<Slot>)) {
        let lifetime = self.limit.as_ref().map_or(self.lifetime, |limit| self.lifetime.max(2 * limit.lag));
        while let Some((at, slot)) = self.slots.pop_front_if(|(at, slot)| !slot.is_counted() || now - *at >= lifetime) {
            slot.give_back();
            take(at, slot);
        }
    }

    /// Whether it has had its fewest places for long enough that any queue of its making would have drained.
    pub(super) fn has_cut_all_it_can(&self, now: Instant) -> bool {
        self.limit.as_ref().is_some_and(|limit| limit.floored_at.is_some_and(|at| now - at >= FLOOR_TRIAL + limit.lag))
    }

    /// The limit is divided by the root of the pressure, and grows by half of its own root. Large limits thus lose more and gain less, in
    /// proportion, than small ones, so the threads of all routers tend to equal shares.
    pub(super) fn follow(&mut self, load: Load, is_waited_for: bool, now: Instant) {
        let Some(limit) = &mut self.limit else { return };
        if is_waited_for {
            limit.needed_at = now;
        }
        limit.lag = load.lag;
        let (changed_at, taken) = limit.changed;
        let places = if load.pressure > 1.0 {
            if load.read_at < limit.next_cut {
                return;
            }
            (limit.next_cut, limit.needed_at, limit.doublings) = (now + load.lag, now, 0);
            let used =
                if is_waited_for { limit.places } else { limit.places.min(taken.max(self.tally.in_use()) as f64) };
            used / load.pressure.sqrt()
        } else if is_waited_for && (taken as f64 >= limit.places || now - changed_at >= GROW_AFTER.max(load.lag)) {
            let step = limit.places.sqrt() / 2.0 * f64::from(1 << limit.doublings);
            limit.doublings = if load.pressure < SLACK { DOUBLINGS_MAX.min(limit.doublings + 1) } else { 0 };
            limit.places + step.min(limit.places)
        } else {
            self.limit.take_if(|limit| now - limit.needed_at >= LIFT_AFTER);
            return;
        };
        (limit.places, limit.changed) = (places.max(self.floor), (now, 0));
        limit.floored_at = limit.floored_at.or(Some(now)).filter(|_| places <= self.floor);
    }

    /// This is for a document's lane. Each rerun that commits while others wait makes room for one more, and each that aborts takes an eighth of the room back.
    pub(super) fn follow_reruns(&mut self, is_waited_for: bool, now: Instant) {
        let (committed, aborted) = self.tally.take_outcomes();
        let Some(limit) = &mut self.limit else { return };
        let grown = limit.places + if is_waited_for { committed as f64 } else { 0.0 };
        limit.places = (0..aborted).fold(grown, |places, _| places * 0.875).clamp(self.floor, RERUNS_MAX);
        if is_waited_for || self.tally.in_use() > 0 {
            limit.needed_at = now;
        }
        self.limit.take_if(|limit| now - limit.needed_at >= LIFT_AFTER);
    }

    /// This is for a new kind's lane. The lock predictor learns from transactions that end, and until then each reads without a lock
    /// what it will write. If thousands did so to one document, all but one would have to be run again.
    pub(super) fn follow_trial(&mut self, now: Instant) {
        let Some(limit) = &mut self.limit else { return };
        if now - limit.changed.0 >= TRIAL_STEP {
            (limit.places, limit.changed, limit.doublings) = (2.0 * limit.places, (now, 0), limit.doublings + 1);
        }
        self.limit.take_if(|limit| limit.doublings >= TRIAL_STEPS || self.tally.ended() >= TRIAL_ENDS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// Lanes with endless lines share a server that has a queue once `pipe` commands are under way, and that reaches its target delay with `queue` more.
    fn settle(lanes: &mut [Lane], pipe: f64, queue: f64) -> Vec<f64> {
        let mut now = Instant::default();
        let mut totals = Vec::new();
        for _ in 0..600 {
            now = now + TICK;
            let total: usize = lanes.iter().filter_map(Lane::limit).sum();
            let load = Load { pressure: (total as f64 - pipe).max(0.0) / queue, lag: 2 * TICK, read_at: now };
            for lane in lanes.iter_mut() {
                (0..lane.limit().unwrap() / 2 + 1).for_each(|_| lane.take(now).give_back());
                lane.reclaim(now);
                lane.follow(load, true, now);
            }
            totals.push(total as f64);
        }
        totals.split_off(300)
    }

    fn lane(places: usize) -> Lane {
        Lane::new(2, Duration::from_secs(1)).limited_to(places, Instant::default())
    }

    #[test]
    fn a_limit_keeps_its_server_busy_and_its_queue_short_from_any_start() {
        for start in [2, 100_000] {
            let totals = settle(&mut [lane(start)], 100.0, 100.0);
            assert!(totals.iter().all(|total| (100.0..300.0).contains(total)), "from {start}: {totals:?}");
        }
    }

    #[test]
    fn lanes_that_share_a_server_come_to_equal_shares() {
        let mut lanes = [lane(2), lane(400)];
        settle(&mut lanes, 100.0, 100.0);
        let [small, large] = lanes.map(|lane| lane.limit().unwrap());
        assert!(4 * large <= 5 * small, "{small} and {large}");
    }

    #[test]
    fn one_reading_cuts_a_limit_once() {
        let (mut lane, start) = (lane(100), Instant::default());
        (0..50).for_each(|ticks| {
            lane.follow(Load { pressure: 4.0, lag: TICK, read_at: start }, true, start + ticks * TICK)
        });
        assert_eq!(lane.limit(), Some(50));
    }

    #[test]
    fn behind_a_long_delay_slots_last_and_the_floor_is_tried_for_as_long() {
        let (mut lane, at) = (lane(4), |seconds| Instant(Duration::from_secs(seconds)));
        let _slots = [lane.take(at(0)), lane.take(at(0))];
        lane.follow(Load { pressure: 100.0, lag: Duration::from_secs(2), read_at: at(0) }, true, at(0));
        lane.reclaim(at(2));
        assert!(!lane.has_room() && !lane.has_cut_all_it_can(at(2)));
        lane.reclaim(at(4));
        assert!(lane.has_room() && lane.has_cut_all_it_can(at(4)));
    }

    #[test]
    fn a_slot_lapses_and_a_limit_that_nobody_waits_for_is_lifted() {
        let (mut lane, start) = (lane(2), Instant::default());
        let slots = [lane.take(start), lane.take(start + TICK)];
        lane.reclaim(start + TICK);
        assert!(!lane.has_room());
        lane.reclaim(start + Duration::from_secs(1));
        assert!(lane.has_room());
        slots.iter().for_each(|slot| slot.give_back());
        assert_eq!(lane.in_use(), 0);
        lane.follow(Load::default(), false, start + LIFT_AFTER);
        assert_eq!(lane.limit(), None);
    }
}
