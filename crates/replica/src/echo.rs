//! Finding the member that is slow to answer, whether its link is slow or lossy or its processor starved.
//!
//! A primary times an echo from each secondary at every heartbeat. If both are often late, that may be its own fault or
//! the whole network's, so it asks them to time each other. If it goes on being late while they are prompt, it is the
//! one to blame. Both must be true of the same stretch of time: they miss the start of any spell of lateness, and are
//! prompt now and then by chance.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_protocol::{Instant, LogIndex, MemberId, Membership};

use crate::delays::Recent;

pub(crate) struct Echoes {
    paths: Vec<Path>,
    round: u64,
    /// When the round should have begun. A starved member runs in bursts, and an echo may well return within one.
    due_at: Instant,
    heartbeat: Duration,
    /// How many rounds this one stands for, if it is late.
    weight: u32,
    /// This much lateness is put down to this member's own work, which would follow the lead to any other. See `processor`.
    excuse: Duration,
    excused_until: Instant,
    large_entries: LargeEntries,
    sent_at: Instant,
    /// How late it has been for its check-ins, and how much of a delay that explains while it is busy.
    waits: Recent,
    own_turns: Duration,
}

/// Late echoes are put down to entries that fill the links by themselves, unless those are late too. Slow syncs are not.
#[derive(Default)]
struct LargeEntries {
    /// Those that are not yet committed, each with how long a sound network would take over it.
    sending: VecDeque<(LogIndex, Duration)>,
    first_began: Instant,
    excuse_until: Instant,
    /// One was late, so until then the next is no excuse. Or a bulk load would keep a bad link's primary for ever.
    distrusted_until: Instant,
}

#[derive(Default)]
struct Path {
    peer: MemberId,
    is_awaited: bool,
    rounds_unheard: u32,
    samples: u32,
    /// Each late echo adds `LATE_WEIGHT`, and each prompt one takes one away.
    score: u32,
    /// From when the score reaches `SLOW` until it is back at zero.
    is_slow: bool,
    /// Kept like the score, but only since the secondaries were last anything but prompt with each other.
    blame: u32,
    times: Recent,
    /// The least time that it has ever shown.
    distance: Option<Duration>,
}

const LATE: Duration = Duration::from_millis(50);
/// So the score rises if more than one echo in nine is late.
const LATE_WEIGHT: u32 = 8;
const DOUBTFUL: u32 = 4 * LATE_WEIGHT;
const SLOW: u32 = 8 * LATE_WEIGHT;
const TO_BLAME: u32 = 6 * LATE_WEIGHT;
/// A path that has mended is trusted again within fifteen seconds.
const SCORE_MAX: u32 = 12 * LATE_WEIGHT;
/// A starved member holds few rounds, so each counts for the heartbeats that it missed too. But one stall must not be enough.
const ROUNDS_AT_ONCE_MAX: u32 = 3;
const PROMPT_SAMPLES_MIN: u32 = 2;
/// A peer that says nothing is not slow but gone, and other rules deal with it.
const ROUNDS_UNHEARD_MAX: u32 = 3;
const LONG_TURN: Duration = Duration::from_millis(10);
/// An echo waits for the turn in which it is due, for the end of the one that sends it, and for the one in which it returns.
const TURNS_IN_ECHO: u32 = 3;
const EXCUSED_FOR: Duration = Duration::from_secs(1);
/// At 80 Mbit/s, shared by two secondaries. A link that takes longer is to blame after all.
const SENDING_PER_MIB: Duration = Duration::from_millis(200);
const SENDING_MAX: Duration = Duration::from_secs(4);
const DISTRUSTED_FOR: Duration = Duration::from_secs(5);

impl Echoes {
    pub(crate) fn new(peers: impl Iterator<Item = MemberId>, heartbeat: Duration) -> Self {
        let paths = peers.map(|peer| Path { peer, ..Path::default() }).collect();
        Self {
            paths,
            round: 0,
            due_at: Instant::default(),
            heartbeat,
            weight: 1,
            excuse: Duration::ZERO,
            excused_until: Instant::default(),
            large_entries: LargeEntries::default(),
            sent_at: Instant::default(),
            waits: Recent::default(),
            own_turns: Duration::ZERO,
        }
    }

    pub(crate) fn set_peers(&mut self, peers: impl Iterator<Item = MemberId>) {
        self.paths = Self::new(peers, self.heartbeat).paths;
    }

    pub(crate) fn note_proposal(&mut self, now: Instant, index: LogIndex, bytes: usize) {
        if bytes >> 20 > 0 {
            self.large_entries.push(now, index, SENDING_MAX.min(SENDING_PER_MIB * bytes.div_ceil(1 << 20) as u32));
        }
    }

    /// `overdue` is how late the heartbeat's own timer ran. Returns the number to send to every peer.
    pub(crate) fn begin_round(
        &mut self,
        now: Instant,
        overdue: Duration,
        excuse: Duration,
        committed: LogIndex,
    ) -> u64 {
        if !excuse.is_zero() && overdue >= LONG_TURN {
            (self.excuse, self.excused_until) = (excuse, now + EXCUSED_FOR);
        }
        self.own_turns = excuse.min(TURNS_IN_ECHO * self.waits.usual().unwrap_or_default());
        self.large_entries.review(now, committed);
        let is_late = self.is_late(now, LATE.max(now - self.due_at));
        for path in &mut self.paths {
            if std::mem::replace(&mut path.is_awaited, true) && path.rounds_unheard <= ROUNDS_UNHEARD_MAX {
                path.record(is_late, self.weight);
                path.times.push(now - self.sent_at);
            }
            path.rounds_unheard = path.rounds_unheard.saturating_add(1);
        }
        (self.round, self.due_at) = (self.round + 1, Instant(now.0.saturating_sub(overdue)));
        self.sent_at = now;
        self.weight = ROUNDS_AT_ONCE_MAX.min((overdue + self.heartbeat).div_duration_f64(self.heartbeat) as u32);
        self.round
    }

    /// How long after this round's start it should ask to run again. That varies, since a machine that runs in bursts
    /// falls into step with any fixed timer.
    pub(crate) fn check_in_after(&self) -> Duration {
        self.heartbeat / 3 - self.heartbeat / 64 * (self.round * 7 % 13) as u32
    }

    pub(crate) fn note_check_in(&mut self, lateness: Duration) {
        self.waits.push(lateness);
    }

    pub(crate) fn handle_echo(&mut self, now: Instant, from: MemberId, round: u64) {
        let is_late = self.is_late(now, now - self.due_at);
        for path in self.paths.iter_mut().filter(|path| path.peer == from) {
            path.rounds_unheard = 0;
            if round == self.round && std::mem::take(&mut path.is_awaited) {
                let took = now - self.sent_at;
                path.record(is_late, self.weight);
                path.times.push(took);
                path.distance = Some(path.distance.map_or(took, |least| least.min(took)));
            }
        }
    }

    /// How much longer than its distance the path to that peer usually takes, with the wait for its own thread, if that is known.
    pub(crate) fn delay_to(&self, peer: MemberId) -> Option<Duration> {
        let path = self.paths.iter().find(|path| path.peer == peer && path.rounds_unheard <= ROUNDS_UNHEARD_MAX)?;
        let delay = (self.waits.usual()? + path.times.usual()?).saturating_sub(path.distance? + self.own_turns);
        (self.due_at >= self.large_entries.excuse_until).then_some(delay)
    }

    /// The least delay to any peer but that one.
    pub(crate) fn delay_but_for(&self, peer: MemberId) -> Option<Duration> {
        self.paths.iter().filter(|path| path.peer != peer).filter_map(|path| self.delay_to(path.peer)).min()
    }

    fn is_late(&self, now: Instant, took: Duration) -> bool {
        took.saturating_sub(self.excuse(now)) >= LATE && now >= self.large_entries.excuse_until
    }

    pub(crate) fn forget(&mut self, is_forgotten: impl Fn(MemberId) -> bool) {
        for path in self.paths.iter_mut().filter(|path| is_forgotten(path.peer)) {
            *path = Path { peer: path.peer, distance: path.distance, ..Path::default() };
        }
    }

    /// Another node takes that member's place, and may be anywhere.
    pub(crate) fn forget_distance(&mut self, peer: MemberId) {
        self.paths.iter_mut().filter(|path| path.peer == peer).for_each(|path| path.distance = None);
    }

    /// When it stops leading. Its entries may never be committed, through no fault of its links.
    pub(crate) fn forget_proposals(&mut self) {
        self.large_entries = LargeEntries::default();
    }

    pub(crate) fn excuse(&self, now: Instant) -> Duration {
        if now < self.excused_until { self.excuse } else { Duration::ZERO }
    }

    /// Among five, one peer may be gone, and those that are left still be a majority without the primary.
    fn paths_that_count(&self) -> impl Iterator<Item = &Path> {
        let may_spare_one = self.paths.len() + 1 == Membership::SIZE_MAX;
        let gone = self.paths.iter().max_by_key(|path| path.rounds_unheard);
        let gone = gone.filter(|path| may_spare_one && path.rounds_unheard > ROUNDS_UNHEARD_MAX).map(|path| path.peer);
        self.paths.iter().filter(move |path| Some(path.peer) != gone)
    }

    /// Whether the peers should start timing each other.
    pub(crate) fn are_all_doubtful(&self) -> bool {
        self.paths_that_count().all(|path| path.score >= DOUBTFUL)
    }

    /// The lateness so far may have been everyone's.
    pub(crate) fn acquit(&mut self) {
        self.paths.iter_mut().for_each(|path| path.blame = 0);
    }

    /// Since it was last acquitted.
    pub(crate) fn are_all_slow(&self) -> bool {
        self.paths_that_count().all(|path| path.is_slow && path.blame >= TO_BLAME)
    }

    /// Slow where some other peer is not, so that the fault is its own.
    pub(crate) fn is_laggard(&self, peer: MemberId) -> bool {
        self.paths.iter().any(|path| path.peer == peer && path.is_slow)
            && !self.paths_that_count().all(|path| path.is_slow)
    }

    pub(crate) fn are_prompt_but_for(&self, primary: MemberId) -> bool {
        let is_prompt = |path: &Path| path.samples >= PROMPT_SAMPLES_MIN && path.score <= LATE_WEIGHT;
        self.paths_that_count().all(|path| path.peer == primary || is_prompt(path))
    }
}

impl LargeEntries {
    fn push(&mut self, now: Instant, index: LogIndex, allowance: Duration) {
        if self.sending.is_empty() {
            self.first_began = now;
        }
        self.sending.push_back((index, allowance));
    }

    fn review(&mut self, now: Instant, committed: LogIndex) {
        while self.sending.pop_front_if(|(index, _)| *index <= committed).is_some() {
            self.first_began = now;
        }
        match self.sending.front() {
            Some(&(_, allowance)) if now - self.first_began > allowance => self.distrusted_until = now + DISTRUSTED_FOR,
            Some(_) if now >= self.distrusted_until => self.excuse_until = now + EXCUSED_FOR,
            _ => {}
        }
    }
}

impl Path {
    fn record(&mut self, is_late: bool, weight: u32) {
        self.samples = self.samples.saturating_add(1);
        for score in [&mut self.score, &mut self.blame] {
            *score = if is_late { (*score + weight * LATE_WEIGHT).min(SCORE_MAX) } else { score.saturating_sub(1) };
        }
        self.is_slow = self.score >= SLOW || self.is_slow && self.score > 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn echoes_behind_a_large_entry_are_excused_but_not_for_ever() {
        let (mut echoes, mut now) = (Echoes::new([MemberId(2)].into_iter(), 3 * LATE), Instant::default());
        echoes.note_proposal(now, LogIndex(1), 15 << 20);
        let mut is_slow_after = |rounds| {
            for _ in 0..rounds {
                now = now + 3 * LATE;
                let round = echoes.begin_round(now, Duration::ZERO, Duration::ZERO, LogIndex(0));
                echoes.handle_echo(now + 2 * LATE, MemberId(2), round);
            }
            echoes.are_all_slow()
        };
        assert!(!is_slow_after(20));
        assert!(is_slow_after(20));
    }

    #[test]
    fn a_stream_of_large_entries_excuses_only_links_that_carry_each_in_time() {
        for (rounds_each, is_slow) in [(2, false), (8, true)] {
            let (mut echoes, mut now) = (Echoes::new([MemberId(2)].into_iter(), 3 * LATE), Instant::default());
            echoes.note_proposal(now, LogIndex(1), 2 << 20);
            for round in 0..40 {
                let committed = round / rounds_each;
                if round % rounds_each == 0 {
                    echoes.note_proposal(now, LogIndex(committed + 2), 2 << 20);
                }
                now = now + 2 * LATE;
                let round = echoes.begin_round(now, Duration::ZERO, Duration::ZERO, LogIndex(committed));
                echoes.handle_echo(now + LATE, MemberId(2), round);
            }
            assert_eq!(echoes.are_all_slow(), is_slow);
        }
    }
}
