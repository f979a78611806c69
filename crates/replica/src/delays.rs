//! Comparing the members' machines, so that the lead leaves one that is some milliseconds slower than the others.
//!
//! `echo` finds a member that is often very late. This finds one that is usually a little late, as on a crowded host.
//! A path's *delay* is its usual echo, less the least that it has ever shown, so distance and single stalls do not count.
//! A primary whose paths all have some asks its secondaries for theirs. Its path to a third member and a secondary's path
//! to that same member then differ only in their own ends.
//!
//! Invariant: the lead cannot circle for long. A member that is slow soon after getting it then declines it for four
//! times as long as the last time. journal/decisions/slow-machines.md has the figures behind each number.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_protocol::{Instant, MemberId};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::message::Body;

/// The latest few of some times.
#[derive(Default)]
pub(crate) struct Recent(VecDeque<Duration>);

/// What a member keeps whether or not it leads.
#[derive(Default)]
pub(crate) struct Delays {
    /// It times its peers for this many more heartbeats, though it does not lead.
    rounds_to_time: u32,
    /// Present from its election until it finds a secondary to be quicker.
    elected_at: Option<Instant>,
    rest: Duration,
}

/// How a secondary's machine compares with the others, as its primary sees it.
#[derive(Default)]
pub(crate) struct Standing {
    /// Its least delay to any other secondary, if it has reported one since the last heartbeat.
    reported: Option<Duration>,
    pub(crate) quicker: Finding,
    pub(crate) slower: Finding,
}

/// It holds once it has been seen at `FOUND` more heartbeats than not, and then until that count is back at zero.
#[derive(Default)]
pub(crate) struct Finding {
    count: u32,
    holds: bool,
}

/// A little over two seconds' worth.
const SAMPLES_MAX: usize = 15;
const SAMPLES_MIN: usize = 8;
/// A primary leaves for a secondary if its delay is twice that one's, and this much more. Half of it is enough to be passed over.
const MARGIN: Duration = Duration::from_millis(5);
const FOUND: u32 = 8;
/// A machine that has mended is trusted again within about six seconds.
const COUNT_MAX: u32 = 32;
/// A secondary goes on timing for this many heartbeats after it was last asked to.
const ROUNDS_ASKED: u32 = 4;
const REST_MIN: Duration = Duration::from_secs(10);
const REST_MAX: Duration = Duration::from_secs(640);
/// A member that is outpaced this soon after its election is probably slow whenever it leads.
const BRIEF_LEAD: Duration = Duration::from_secs(60);

impl Recent {
    pub(crate) fn push(&mut self, time: Duration) {
        if self.0.len() == SAMPLES_MAX {
            self.0.pop_front();
        }
        self.0.push_back(time);
    }

    /// The mean of the middle half. A median would miss a machine whose stalls catch every second heartbeat.
    pub(crate) fn usual(&self) -> Option<Duration> {
        let mut times = Vec::from(self.0.clone());
        times.sort_unstable();
        let outer = (times.len() + 1) / 4;
        let middle = &times[outer..times.len() - outer];
        (times.len() >= SAMPLES_MIN).then(|| middle.iter().sum::<Duration>() / middle.len() as u32)
    }
}

impl Delays {
    /// Every member learns how far each new run of a peer is, since the path may be slow by the time that it matters.
    pub(crate) fn note_new_run(&mut self) {
        self.rounds_to_time = SAMPLES_MAX as u32;
    }

    pub(crate) fn note_elected(&mut self, now: Instant) {
        self.elected_at = Some(now);
    }

    pub(crate) fn wants_echoes(&self) -> bool {
        self.rounds_to_time > 0
    }

    /// How long it should decline the lead after leaving it for a quicker machine.
    pub(crate) fn rest(&self) -> Duration {
        self.rest
    }

    /// Only the first time in a term counts, whether or not it can leave then.
    fn note_outpaced(&mut self, now: Instant) {
        if let Some(elected_at) = self.elected_at.take() {
            let longer = if now - elected_at < BRIEF_LEAD { 4 * self.rest } else { Duration::ZERO };
            self.rest = longer.clamp(REST_MIN, REST_MAX);
        }
    }
}

impl Finding {
    pub(crate) fn holds(&self) -> bool {
        self.holds
    }

    fn note(&mut self, is_seen: bool, count_max: u32) {
        self.count = if is_seen { count_max.min(self.count + 1) } else { self.count.saturating_sub(1) };
        self.holds = self.count >= FOUND || self.holds && self.count > 0;
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Called at each tick. Its messages share the heartbeats' packets.
    pub(crate) fn compare_delays(&mut self) {
        self.delays.rounds_to_time = self.delays.rounds_to_time.saturating_sub(1);
        let Some(leading) = &mut self.leading else { return };
        let is_slower = |one: Option<Duration>, other: Option<Duration>| {
            one.zip(other).is_some_and(|(one, other)| one > other * 3 / 2 + MARGIN / 2)
        };
        let place = self.config.place;
        // Nothing is to be gained where all the members share a machine.
        let is_spread = leading.secondaries.iter().any(|secondary| secondary.health.place != place);
        for secondary in leading.secondaries.iter_mut().filter(|_| is_spread) {
            let (to_it, to_others) =
                (self.echoes.delay_to(secondary.member), self.echoes.delay_but_for(secondary.member));
            let Standing { reported, quicker, slower } = &mut secondary.standing;
            let its_own = reported.take();
            quicker.note(to_others.zip(its_own).is_some_and(|(ours, its)| ours > 2 * its + MARGIN), FOUND);
            slower.note(is_slower(to_it, to_others) || is_slower(its_own, to_others), COUNT_MAX);
            if quicker.holds() {
                self.delays.note_outpaced(self.now);
            }
        }
        if is_spread && self.echoes.delay_but_for(self.config.member).is_some_and(|least| least >= MARGIN / 2) {
            self.send_to_all(&Body::RequestDelay);
        }
        self.favour_quick_secondary();
    }

    /// The two change places by themselves only if the first is later than the second's batch.
    fn favour_quick_secondary(&mut self) {
        let Some(first) = self.leading.as_ref().map(|leading| leading.first_secondary) else { return };
        let is_slow = self.voting_secondaries().any(|it| it.member == first && it.standing.slower.holds());
        let better = self
            .voting_secondaries()
            .find(|it| is_slow && it.is_fit_and_level() && !it.standing.slower.holds() && !it.health.disk_slow);
        if let Some((better, leading)) = better.map(|it| it.member).zip(self.leading.as_mut()) {
            leading.first_secondary = better;
        }
    }

    pub(crate) fn handle_delay_request(&mut self, from: MemberId) {
        self.delays.rounds_to_time = self.delays.rounds_to_time.max(ROUNDS_ASKED);
        if let Some(delay) = self.echoes.delay_but_for(from) {
            self.send(from, Body::Delay(delay));
        }
    }

    pub(crate) fn handle_delay(&mut self, from: MemberId, delay: Duration) {
        if let Some(leading) = &mut self.leading {
            // The bound keeps a peer's nonsense from overflowing the comparisons.
            leading.secondary_mut(from).standing.reported = Some(delay.min(REST_MAX));
        }
    }
}
