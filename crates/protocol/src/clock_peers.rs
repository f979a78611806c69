//! Checking a machine's wall clock against those of others, wherever a date could get a document deleted.
//!
//! A TTL index compares a date that one machine stamped with the time on another, so either clock could delete a live
//! document. While only one clock is wrong, a stamp is no earlier than the true time, less `SLOWNESS_MAX` and the delay
//! of the quickest message, and the time that is surely past is no later. The cluster's logical time would not do: it
//! follows the fastest clock of all.
//!
//! A machine that has been frozen, stopwatch and all, cannot know it until it hears a peer. So whoever stamps a date
//! must first have an answer to something that it asked after the request came, and then `is_settled_since`.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Instant, Now, Timestamp};

/// What other machines have said that their wall clocks read.
#[derive(Debug)]
pub struct ClockPeers<K> {
    heard: BTreeMap<K, Heard>,
    peer_clocks: PeerClocks,
    /// When a peer last leapt ahead. It may be that this machine's stopwatch has stood still, or run slow, instead.
    leapt_at: Option<Instant>,
    /// When a peer was last found ahead as it was first heard, which may have the same cause, and the latest question then.
    met_ahead: Option<(Instant, u64)>,
}

#[derive(Clone, Copy, Debug)]
struct Heard {
    at: Instant,
    latest: Timestamp,
    /// What that clock would have read when this process started. It serves on if the peer falls silent.
    origin: Duration,
    /// Since when its readings have been too early for that, and the highest origin among them. They may only have been
    /// delayed, and nearly all are, a little.
    behind: Option<(Instant, Duration)>,
    /// The lowest `origin` since its last leap, so that small gains add up to the next.
    leaps_from: Duration,
    /// The latest question that it has answered.
    answered: u64,
    /// As of its latest message.
    setting: Option<Setting>,
}

/// How a process's wall clock stands to its own stopwatch. It changes only when that clock is set.
#[derive(Clone, Copy, Debug)]
struct Setting {
    run: u64,
    origin: Duration,
}

/// All that they come to. The default is that of no peer, and leaves a clock as it is.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerClocks {
    /// The highest of their latest readings.
    latest: Option<Timestamp>,
    /// The middle one, or the earlier of the two in the middle.
    origin: Duration,
    /// Absent unless there are two. One alone cannot outvote this machine.
    highest_origin: Option<Duration>,
    /// The latest question that was put to them all.
    asked: u64,
    /// The latest that all have answered. Present only while they disagree after a leap, as they do when some have been
    /// heard since a freeze and others have not.
    unsettled_after: Option<u64>,
}

/// A clock that is less slow than this is left as it is. Expiry waits for longer.
const SLOWNESS_MAX: Duration = Duration::from_millis(250);
/// A peer that stays behind for this long has had its clock put back.
const DELAY_MAX: Duration = Duration::from_secs(10);
/// After a leap, a peer that has been silent for this long cannot speak for the stopwatch, and is forgotten.
const SILENCE_MAX: Duration = Duration::from_secs(1);

impl<K> Default for ClockPeers<K> {
    fn default() -> Self {
        Self { heard: BTreeMap::new(), peer_clocks: PeerClocks::default(), leapt_at: None, met_ahead: None }
    }
}

impl<K: Ord> ClockPeers<K> {
    pub fn hear(&mut self, now: Instant, peer: K, wall: Timestamp) {
        self.hear_with(now, peer, wall, None);
    }

    /// As `hear`, for a peer that also gives its stopwatch, and the run of its process that this belongs to. If only
    /// its wall clock has leapt, that is no sign of a freeze here.
    pub fn hear_both_clocks(&mut self, now: Instant, peer: K, theirs: Now, run: u64) {
        let origin = theirs.wall.to_unix().saturating_sub(theirs.instant.0);
        self.hear_with(now, peer, theirs.wall, Some(Setting { run, origin }));
    }

    fn hear_with(&mut self, now: Instant, peer: K, wall: Timestamp, setting: Option<Setting>) {
        let origin = wall.to_unix().saturating_sub(now.0);
        if !self.peer_clocks.is_empty()
            && origin > self.peer_clocks.origin + SLOWNESS_MAX
            && !self.heard.contains_key(&peer)
        {
            self.met_ahead = Some((now, self.peer_clocks.asked));
        }
        let heard = self.heard.entry(peer).or_insert(Heard {
            at: now,
            latest: wall,
            origin,
            behind: None,
            leaps_from: origin,
            answered: 0,
            setting,
        });
        (heard.at, heard.latest) = (now, wall);
        heard.leaps_from = heard.leaps_from.min(heard.origin);
        let settings =
            std::mem::replace(&mut heard.setting, setting).zip(setting).filter(|(old, new)| old.run == new.run);
        let set_ahead_by = settings.map_or(Duration::ZERO, |(old, new)| new.origin.saturating_sub(old.origin));
        if origin > heard.leaps_from + SLOWNESS_MAX {
            // A little of it is no excuse, or gains that add up would be lost.
            if set_ahead_by <= SLOWNESS_MAX || origin > heard.leaps_from + set_ahead_by + SLOWNESS_MAX {
                self.leapt_at = Some(now);
            }
            heard.leaps_from = origin;
        }
        let (since, highest) = heard.behind.get_or_insert((now, origin));
        *highest = origin.max(*highest);
        if origin >= heard.origin || now - *since > DELAY_MAX {
            (heard.origin, heard.behind) = (*highest, None);
            self.weigh_origins();
        }
        self.review_doubts(now);
        self.peer_clocks.latest = self.latest();
    }

    /// Forgets those whose word may be from before a freeze, once they have had time to speak.
    fn review_doubts(&mut self, now: Instant) {
        let has_leapt = self.leapt_at.is_some_and(|at| now - at <= DELAY_MAX);
        let met_after = self.met_ahead.filter(|&(at, _)| now - at <= DELAY_MAX).map(|(_, question)| question);
        self.peer_clocks.unsettled_after = None;
        if !has_leapt && met_after.is_none() {
            return;
        }
        let is_silent = |heard: &Heard| now - heard.at >= SILENCE_MAX;
        let is_doubted = |heard: &Heard| has_leapt || Some(heard.answered) <= met_after;
        if has_leapt || Some(self.peer_clocks.asked) > met_after {
            self.heard.retain(|_, heard| !(is_silent(heard) && is_doubted(heard)));
            self.weigh_origins();
        }
        if self.peer_clocks.highest_origin > Some(self.peer_clocks.origin + SLOWNESS_MAX) {
            let awaited = self.heard.values().filter(|heard| is_doubted(heard));
            self.peer_clocks.unsettled_after = awaited.map(|heard| heard.answered).min();
        }
    }

    /// Each is put to every peer, and has a higher number than the last.
    pub fn note_question(&mut self, number: u64) {
        self.peer_clocks.asked = number;
    }

    /// Comes before `hear`, for the same message.
    pub fn note_answer(&mut self, peer: K, question: u64) {
        self.heard.entry(peer).and_modify(|heard| heard.answered = heard.answered.max(question));
    }

    /// It has left for good, so it would never say that its clock has been put right.
    pub fn dismiss(&mut self, peer: K) {
        if self.heard.remove(&peer).is_some() {
            self.peer_clocks.latest = self.latest();
            self.weigh_origins();
        }
    }

    fn latest(&self) -> Option<Timestamp> {
        self.heard.values().map(|heard| heard.latest).max()
    }

    fn weigh_origins(&mut self) {
        let mut origins: Vec<_> = self.heard.values().map(|heard| heard.origin).collect();
        origins.sort_unstable();
        self.peer_clocks.origin = origins.get(origins.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.peer_clocks.highest_origin = origins.last().copied().filter(|_| origins.len() > 1);
    }

    pub fn peer_clocks(&self) -> PeerClocks {
        self.peer_clocks
    }
}

/// `own`, unless that is slow by `theirs`.
pub fn corrected(own: Timestamp, theirs: Timestamp) -> Timestamp {
    if theirs > own.after(SLOWNESS_MAX) { theirs } else { own }
}

impl PeerClocks {
    pub fn is_empty(self) -> bool {
        self.latest.is_none()
    }

    /// For a date that may be stored: this machine's own, unless most peers say that it is slow. Their time is
    /// carried forward by the stopwatch, since their messages may be held up.
    pub fn stamp(self, now: Now) -> Timestamp {
        let theirs = self.origin.saturating_add(now.instant.0);
        if self.is_empty() { now.wall } else { corrected(now.wall, Timestamp::from_unix(theirs)) }
    }

    pub fn latest_question(self) -> u64 {
        self.asked
    }

    /// False while `stamp` may go by a reading from before that question, which a later one contradicts.
    pub fn is_settled_since(self, question: u64) -> bool {
        self.unsettled_after.is_none_or(|answered| answered > question)
    }

    /// Like `stamp`, but not ahead of every peer either. Others stamp by it, so it too carries their time forward.
    pub fn median(self, now: Now) -> Timestamp {
        let fastest = self.highest_origin.map(|origin| Timestamp::from_unix(origin.saturating_add(now.instant.0)));
        self.stamp(now).min(fastest.unwrap_or(Timestamp::MAX))
    }

    /// A time that both this clock and another have reached.
    pub fn surely_past(self, now: Now) -> Timestamp {
        now.wall.min(self.latest.unwrap_or(Timestamp::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u32 = 1_000_000;

    fn at(seconds: u32, error: i32) -> Now {
        let wall = Timestamp::new((START + seconds).strict_add_signed(error), 0);
        Now { instant: Instant(Duration::from_secs(seconds.into())), wall }
    }

    #[test]
    fn no_one_wrong_clock_stamps_early_or_expires_early_even_with_a_member_down() {
        for (wrong, error, silent) in (0..3 * 2 * 3).map(|case| (case % 3, [-7200, 7200][case / 3 % 2], case / 6)) {
            let (mut peers, error_of) = (ClockPeers::default(), |member| if member == wrong { error } else { 0 });
            for second in 0..100 {
                for peer in (1..3).filter(|peer| *peer != silent || second == 0) {
                    peers.hear(at(second, 0).instant, peer, at(second, error_of(peer)).wall);
                }
                let (peer_clocks, own, truth) = (peers.peer_clocks(), at(second, error_of(0)), at(second, 0).wall);
                let case = format!("member {wrong} is off by {error}, {silent} is silent, second {second}");
                assert!(peer_clocks.surely_past(own) <= truth, "{case}");
                assert_eq!(peer_clocks.stamp(own), own.wall.max(truth), "{case}");
            }
        }
    }

    /// The router shares a machine with the secondary that is slow.
    #[test]
    fn a_primary_tells_a_slow_router_no_early_date_even_with_a_member_down() {
        for heard_until in [0, 1, 50] {
            let (mut primary, mut router) = (ClockPeers::default(), ClockPeers::default());
            for second in 0..100 {
                let (now, slow) = (at(second, 0), at(second, -7200));
                primary.hear(now.instant, 1, slow.wall);
                if second < heard_until {
                    primary.hear(now.instant, 2, now.wall);
                }
                router.hear(now.instant, 0, primary.peer_clocks().median(now));
                assert_eq!(router.peer_clocks().stamp(slow), now.wall, "at {second}, heard until {heard_until}");
            }
        }
    }

    #[test]
    fn a_fast_primary_tells_the_time_of_its_secondaries() {
        let mut primary = ClockPeers::default();
        (1..3).for_each(|peer| primary.hear(at(0, 0).instant, peer, at(0, 0).wall));
        primary.hear(at(100, 0).instant, 1, at(100, 0).wall);
        assert_eq!(primary.peer_clocks().median(at(100, 7200)), at(100, 0).wall);
    }

    #[test]
    fn a_slow_clocks_stamps_keep_up_while_every_message_is_held_up() {
        for error in [-7200, -5, 0] {
            let mut peers = ClockPeers::default();
            for (second, peer, delay) in [(0, 1, 0), (0, 2, 0), (30, 1, 29), (30, 2, 29)] {
                peers.hear(at(second, 0).instant, peer, at(second, -delay).wall);
            }
            assert_eq!(peers.peer_clocks().stamp(at(31, error)), at(31, 0).wall, "off by {error}");
        }
    }

    #[test]
    fn so_they_do_whenever_that_begins_though_few_messages_are_as_quick_as_the_quickest() {
        for held_from in 1..40 {
            let mut peers = ClockPeers::default();
            for second in 0..held_from + 8 {
                let jitter = Duration::from_millis(second.into());
                let sent = if second < held_from { second } else { held_from };
                peers.hear(at(second, 0).instant + jitter, 1, at(sent, 0).wall);
                let stamp = peers.peer_clocks().stamp(at(second + 1, -7200));
                assert!(stamp > at(second, 0).wall, "held up from {held_from}, at {second}");
            }
        }
    }

    /// As a virtual machine's do while it is frozen.
    #[test]
    fn a_silent_peer_does_not_hide_that_both_of_this_machines_clocks_have_stood_still() {
        for silent_from in [1, 10] {
            let mut peers = ClockPeers::default();
            for second in 0..20 {
                let lost = if second < 10 { 0 } else { 7200 };
                peers.hear(at(second, 0).instant, 1, at(second, lost).wall);
                if second < silent_from {
                    peers.hear(at(second, 0).instant, 2, at(second, lost).wall);
                }
                assert_eq!(peers.peer_clocks().stamp(at(second, 0)), at(second, lost).wall, "at {second}");
            }
        }
    }

    #[test]
    fn nor_does_it_if_the_other_is_first_heard_afterwards() {
        let mut peers = ClockPeers::default();
        peers.hear(at(0, 0).instant, 2, at(0, 0).wall);
        peers.hear(at(5, 0).instant, 1, at(5, 7200).wall);
        assert!(!peers.peer_clocks().is_settled_since(0));
        peers.note_question(1);
        peers.note_answer(1, 1);
        peers.hear(at(5, 0).instant, 1, at(5, 7200).wall);
        assert!(peers.peer_clocks().is_settled_since(0));
        assert_eq!(peers.peer_clocks().stamp(at(5, 0)), at(5, 7200).wall);
    }

    /// The second peer says nothing, or what was on its way as this machine froze, or that the first is wrong.
    #[test]
    fn a_leap_leaves_the_date_unsettled_until_the_other_peer_answers_or_is_forgotten() {
        for other in [None, Some(7200), Some(0)] {
            let (mut peers, now) = (ClockPeers::default(), at(0, 0));
            peers.note_question(1);
            (1..3).for_each(|peer| peers.hear(now.instant, peer, now.wall));
            assert!(peers.peer_clocks().is_settled_since(1));
            peers.note_question(2);
            peers.note_answer(1, 2);
            peers.hear(now.instant, 1, at(0, 7200).wall);
            assert!(!peers.peer_clocks().is_settled_since(1));
            peers.note_answer(2, 1);
            peers.hear(now.instant, 2, now.wall);
            assert!(!peers.peer_clocks().is_settled_since(1));
            if let Some(lead) = other {
                peers.note_answer(2, 2);
                peers.hear(now.instant + SILENCE_MAX / 2, 2, at(0, lead).wall.after(SILENCE_MAX / 2));
            }
            peers.hear(at(1, 0).instant, 1, at(1, 7200).wall);
            assert!(peers.peer_clocks().is_settled_since(1), "{other:?}");
            assert_eq!(peers.peer_clocks().stamp(at(1, 0)), at(1, other.unwrap_or(7200)).wall);
        }
    }

    /// The other peer has been silent from the first.
    #[test]
    fn a_peer_whose_wall_clock_alone_has_leapt_is_not_taken_for_a_freeze_here() {
        let frozen = at(7210, 0);
        let restarted = Now { instant: at(1, 0).instant, ..frozen };
        for (theirs, run, truth) in [(at(10, 7200), 0, at(10, 0)), (frozen, 0, frozen), (restarted, 1, frozen)] {
            let mut peers = ClockPeers::default();
            (1..3).for_each(|peer| peers.hear_both_clocks(at(0, 0).instant, peer, at(0, 0), 0));
            for _ in 0..2 {
                peers.hear_both_clocks(at(10, 0).instant, 1, theirs, run);
                assert_eq!(peers.peer_clocks().stamp(at(10, 0)), truth.wall, "{theirs:?}");
            }
        }
    }

    #[test]
    fn nor_that_both_run_slow() {
        let mut peers = ClockPeers::default();
        peers.hear(at(0, 0).instant, 2, at(0, 0).wall);
        for second in 0..100 {
            let truth = at(second, 0).wall.after(Duration::from_millis(100) * second);
            peers.hear(at(second, 0).instant, 1, truth);
            assert!(peers.peer_clocks().stamp(at(second, 0)).after(SLOWNESS_MAX) >= truth, "at {second}");
        }
    }

    #[test]
    fn a_peer_whose_clock_jumps_ahead_dates_nothing_while_another_is_heard() {
        let mut peers = ClockPeers::default();
        for tenth in 0..200 {
            let passed = Duration::from_millis(100 * tenth);
            let now = Now { instant: Instant(passed), wall: at(0, 0).wall.after(passed) };
            for (peer, lead) in [(1, if tenth < 50 { 0 } else { 7200 }), (2, 0)] {
                peers.hear(now.instant, peer, now.wall.after(Duration::from_secs(lead)));
                assert_eq!(peers.peer_clocks().stamp(now), now.wall);
            }
        }
    }

    #[test]
    fn a_late_message_does_not_slow_a_peer_and_a_clock_that_was_put_back_does() {
        let mut peers = ClockPeers::default();
        for (second, peer, error) in [(0, 1, 0), (0, 2, 0), (90, 1, -89), (90, 2, 0)] {
            peers.hear(at(second, 0).instant, peer, at(second, error).wall);
        }
        assert_eq!(peers.peer_clocks().stamp(at(90, -7200)), at(90, 0).wall);
        peers.hear(at(101, 0).instant, 1, at(101, -89).wall);
        assert_eq!(peers.peer_clocks().stamp(at(101, -7200)), at(101, -89).wall);
    }
}
