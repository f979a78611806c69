//! Letting a rush in no faster than the groups answer, as TCP's slow start does. No delay can be seen until they have.
//!
//! A thread has a *ceiling* on its places, which each command raises by one when it first hears from a group. Steady work stays far
//! below it. Each way has a few spare places above it, so that a crowd which waits for a silent group holds up no other.
//!
//! Invariant: the ceiling is never below `CEILING_MIN`, and above that it is at most `HEADROOM` times the places that were lately in use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use waybill_protocol::Instant;

use super::gate::Way;
use super::lane::Lane;
use super::place::Slot;

/// It is small because every thread of every router has as many, and a command may cost its group many milliseconds.
const CEILING_MIN: usize = 8;
const HEADROOM: usize = 4;
const SPARE_PLACES: usize = 8;
/// The most places that were in use are remembered for this long, and for up to as long again.
const MEMORY: Duration = Duration::from_secs(1);
/// A command that has had no word counts here for this long, though its place has lapsed. It may be in a queue of costly work.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Ramp {
    ceiling: usize,
    /// They are the most places in use since `peak_since`, and in the span before.
    peaks: [usize; 2],
    peak_since: Instant,
    /// These places have lapsed without a word. Each is listed with when it was taken.
    overdue: Vec<(Instant, Arc<Slot>)>,
    /// Only those with a place in use are here.
    spares: BTreeMap<Way, Lane>,
}

impl Ramp {
    pub(super) fn new(now: Instant) -> Self {
        Self { ceiling: CEILING_MIN, peaks: [0; 2], peak_since: now, overdue: Vec::new(), spares: BTreeMap::new() }
    }

    pub(super) fn ceiling(&self) -> usize {
        self.ceiling
    }

    /// `in_use` counts all of the thread's places.
    pub(super) fn is_open(&self, in_use: usize) -> bool {
        in_use + self.overdue.len() < self.ceiling
    }

    pub(super) fn has_spare(&self, way: Way) -> bool {
        self.spares.get(&way).is_none_or(Lane::has_room)
    }

    /// Comes before the thread's own place is taken. It gives a slot only above the ceiling.
    pub(super) fn take(&mut self, way: Way, in_use: usize, now: Instant) -> Option<Arc<Slot>> {
        self.peaks[0] = self.peaks[0].max(in_use + self.overdue.len() + 1);
        let new = || Lane::new(SPARE_PLACES, PATIENCE).limited_to(SPARE_PLACES, now);
        (!self.is_open(in_use)).then(|| self.spares.entry(way).or_insert_with(new).take(now))
    }

    /// It is for each of the thread's places that has come back.
    pub(super) fn note_return(&mut self, taken_at: Instant, slot: Arc<Slot>) {
        self.overdue.extend(slot.awaits_word().then_some((taken_at, slot)));
    }

    /// It is called every few milliseconds. An outage explains a lack of answers, so the ceiling then doubles without them.
    pub(super) fn review(&mut self, is_outage: bool, now: Instant) {
        self.overdue.retain(|(at, slot)| slot.awaits_word() && now - *at < PATIENCE);
        if is_outage {
            self.advance(self.ceiling, now);
        }
    }

    /// So many commands have had their first word from a group since the last call.
    pub(super) fn advance(&mut self, heard: usize, now: Instant) {
        if now - self.peak_since >= MEMORY {
            (self.peaks, self.peak_since) = ([0, self.peaks[0]], now);
        }
        self.ceiling = (self.ceiling + heard).min(HEADROOM * self.peaks[0].max(self.peaks[1])).max(CEILING_MIN);
        self.spares.retain(|_, lane| {
            lane.reclaim(now);
            lane.in_use() > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ceiling_rises_only_with_answers_and_use_and_falls_after_a_calm() {
        let start = Instant::default();
        let mut ramp = Ramp::new(start);
        ramp.advance(10_000, start);
        assert_eq!(ramp.ceiling, CEILING_MIN);
        let slots = Vec::from_iter((0..CEILING_MIN + SPARE_PLACES).filter_map(|used| ramp.take(Way::Any, used, start)));
        ramp.advance(0, start);
        assert!(slots.len() == SPARE_PLACES && !ramp.is_open(CEILING_MIN) && !ramp.has_spare(Way::Any));
        assert!(ramp.has_spare(Way::Group(waybill_protocol::GroupId(1))));
        ramp.advance(20, start);
        assert_eq!(ramp.ceiling, CEILING_MIN + 20);
        (1..=2).for_each(|spans| ramp.advance(100, start + spans * MEMORY));
        assert!(ramp.ceiling == CEILING_MIN && ramp.spares.is_empty());
    }
}
