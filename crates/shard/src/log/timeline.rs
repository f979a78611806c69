//! The group's clock, and the two logged bounds on the times that it serves.
//!
//! Invariant: nothing is ever written at or beneath a time that has been read at. Within a term, a read raises the
//! clock and a write ticks it. Across terms, the *ceiling* is logged ahead of every time used, a read is not answered
//! until a ceiling above it is majority-committed, and a successor starts from there.
//!
//! The *horizon* is the lower bound, beneath which versions may be gone. It trails the clock by monotonic time, so a
//! jump in some machine's wall clock expires nothing.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_protocol::{Clock, Coasting, Instant, Now, Rule, Timestamp};
use waybill_storage::{HORIZON_KEY, Mutation, Store, StoreError, Table};

use crate::base::halt::{damaged, decode_row};
use crate::base::keys;
use crate::log::overlay::{EntryNumber, Overlay};

pub(crate) struct Timeline {
    clock: Clock,
    coasting: Coasting,
    lead: Duration,
    /// The last that is known to be majority-committed, then those staged since.
    ceilings: VecDeque<(Timestamp, EntryNumber)>,
    horizon: Timestamp,
    /// What the clock read at moments in the recent past.
    samples: VecDeque<(Instant, Timestamp)>,
    /// A few such readings over a much longer past, which no pin changes.
    milestones: VecDeque<(Instant, Timestamp)>,
    /// Once the horizon has passed this, moving it frees nothing, and an idle group stops logging.
    newest_write: Timestamp,
}

impl Timeline {
    pub(crate) fn load(store: &dyn Store, lead: Duration, now: Now) -> Result<Self, StoreError> {
        let ceiling = store.get(Table::Records, keys::CEILING)?.as_deref().map(decode_row).transpose()?;
        let ceiling = ceiling.unwrap_or(Timestamp::ZERO);
        let horizon = stored_horizon(store)?;
        let mut clock = Clock::default();
        if Rule::Ceiling.holds() {
            clock.observe(ceiling);
        }
        let coasting =
            if ceiling > now.wall { Coasting::starting_at(ceiling, now.instant) } else { Coasting::default() };
        let ceilings = VecDeque::from([(ceiling, EntryNumber::NONE)]);
        let (samples, milestones) = Default::default();
        Ok(Self { coasting, clock, lead, ceilings, horizon, samples, milestones, newest_write: ceiling })
    }

    pub(crate) fn clock(&self) -> Timestamp {
        self.clock.latest()
    }

    /// Where the routers' clocks should have got to, for one that has just started.
    pub(crate) fn cluster_time(&self, now: Instant) -> Timestamp {
        self.clock().max(self.coasting.read(now))
    }

    pub(crate) fn horizon(&self) -> Timestamp {
        self.horizon
    }

    pub(crate) fn observe(&mut self, time: Timestamp) {
        self.clock.observe(time);
    }

    /// A time for a write. The ceiling that covers it goes into the log first.
    pub(crate) fn tick(&mut self, overlay: &mut Overlay, now: Now) -> Timestamp {
        let time = self.clock.tick(now.wall);
        self.cover(overlay, now, time);
        time
    }

    /// Promises that nothing more will be written at or beneath `time`.
    pub(crate) fn read_at(&mut self, overlay: &mut Overlay, now: Now, time: Timestamp) {
        if Rule::ReadRaisesClock.holds() {
            self.clock.observe(time);
        }
        let entry = self.cover(overlay, now, time);
        overlay.note_seen(entry);
    }

    /// Returns the first entry with a ceiling at or above `time`. Renews early, so that steady reads never wait.
    pub(crate) fn cover(&mut self, overlay: &mut Overlay, now: Now, time: Timestamp) -> EntryNumber {
        if time > now.wall {
            self.coasting = self.coasting.max(Coasting::starting_at(time, now.instant));
        }
        while self.ceilings.get(1).is_some_and(|&(_, entry)| entry <= overlay.applied()) {
            self.ceilings.pop_front();
        }
        if self.ceilings.back().is_none_or(|&(ceiling, _)| ceiling < time.after(self.lead / 2)) {
            let ceiling = time.max(now.wall).after(self.lead);
            overlay.append_record(keys::CEILING, &ceiling);
            self.ceilings.push_back((ceiling, overlay.latest()));
        }
        self.ceilings.iter().find(|&&(ceiling, _)| ceiling >= time).expect("the last ceiling covers it").1
    }

    /// For a time that has been read at: the ceiling that the read's reply waits for.
    pub(crate) fn ceiling_over(&self, time: Timestamp) -> Timestamp {
        self.ceilings.iter().map(|&(ceiling, _)| ceiling).find(|&ceiling| ceiling >= time).unwrap_or_default()
    }

    pub(crate) fn note_write(&mut self, time: Timestamp) {
        self.newest_write = self.newest_write.max(time);
    }

    /// Keeps `time` readable for a whole `history` more, so that a backup outlives the router that was holding it.
    pub(crate) fn hold(&mut self, time: Timestamp) {
        self.samples.iter_mut().rev().take_while(|sample| sample.1 > time).for_each(|sample| sample.1 = time);
    }

    /// The oldest time that a router may still ask to have kept: where the clock was `history_max` ago.
    pub(crate) fn pinnable_from(&mut self, now: Instant, history_max: Duration) -> Timestamp {
        if self.milestones.back().is_none_or(|&(taken, _)| now - taken >= history_max / 64) {
            self.milestones.push_back((now, self.clock.latest()));
        }
        let is_past = |milestone: &&(Instant, Timestamp)| now - milestone.0 >= history_max;
        while self.milestones.get(1).filter(is_past).is_some() {
            self.milestones.pop_front();
        }
        self.milestones.front().filter(is_past).map_or(Timestamp::ZERO, |&(_, time)| time)
    }

    /// Moves the horizon to where the clock was `history` ago, or to `still_needed` if that is earlier.
    pub(crate) fn advance_horizon(
        &mut self,
        overlay: &mut Overlay,
        now: Now,
        history: Duration,
        still_needed: Timestamp,
    ) {
        self.samples.push_back((now.instant, self.clock.latest()));
        let mut horizon = self.horizon;
        while let Some(&(taken, time)) = self.samples.front()
            && now.instant - taken >= history
        {
            horizon = time.min(still_needed);
            self.samples.pop_front();
        }
        if horizon > self.horizon && self.horizon < self.newest_write {
            // The clock may have seen times that no ceiling covers, and a successor must not start beneath the horizon.
            self.cover(overlay, now, horizon);
            self.horizon = horizon;
            overlay.append(Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &horizon.0.to_be_bytes() });
        }
    }
}

pub(crate) fn stored_horizon(store: &dyn Store) -> Result<Timestamp, StoreError> {
    Ok(match store.get(Table::Records, HORIZON_KEY)? {
        Some(value) => Timestamp(u64::from_be_bytes(value.try_into().map_err(|_| damaged("the horizon"))?)),
        None => Timestamp::ZERO,
    })
}
