//! Whether a resync or a move is delaying live traffic, so that it may go as fast as that permits.
//!
//! A copy takes from threads, disks and the network, and a resync's donor is often the only secondary that can
//! acknowledge a commit. All of that shows in how long commits take. So the primary times them, and at each heartbeat
//! tells whoever is copying whether they are slower than usual.
//!
//! Invariant: no copy raises the usual time. No answer rests on anything here.

use std::time::Duration;

use waybill_protocol::{Instant, LogIndex, MemberId, VersionGate};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::message::Body;

/// Commits are strained when they take this many times as long as usual, and `NOISE` more.
const TOLERANCE: f64 = 1.5;
const NOISE: Duration = Duration::from_micros(500);
/// The usual time follows about this many heartbeats.
const MEMORY_BEATS: u32 = 32;

/// How long a primary's entries take to commit. It times one at a time.
#[derive(Default)]
pub(crate) struct CommitTimes {
    timed: Option<(LogIndex, Instant)>,
    /// Of the entries since the last heartbeat.
    total: Duration,
    count: u32,
    usual: Option<Duration>,
    is_moving_ranges: bool,
    /// The latest, until it is polled.
    verdict: Option<bool>,
}

impl CommitTimes {
    pub(crate) fn note_proposal(&mut self, now: Instant, index: LogIndex) {
        self.timed.get_or_insert((index, now));
    }

    pub(crate) fn note_committed(&mut self, now: Instant, through: LogIndex) {
        if let Some((_, proposed_at)) = self.timed.take_if(|(index, _)| *index <= through) {
            (self.total, self.count) = (self.total + (now - proposed_at), self.count + 1);
        }
    }

    /// Whether commits have been strained since the last call. During a copy, only a shorter time becomes the usual one.
    fn judge(&mut self, now: Instant, is_copying: bool) -> bool {
        let (total, count) = (std::mem::take(&mut self.total), std::mem::take(&mut self.count));
        let awaited = self.timed.map(|(_, proposed_at)| now - proposed_at);
        let Some(recent) = total.checked_div(count).or(awaited) else { return false };
        let usual = *self.usual.get_or_insert(recent);
        if count > 0 && (!is_copying || recent < usual) {
            self.usual = Some((usual * (MEMORY_BEATS - 1) + recent) / MEMORY_BEATS);
        }
        recent > usual.mul_f64(TOLERANCE) + NOISE
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Gives each heartbeat's verdict once: whether commits were strained.
    pub fn poll_strain(&mut self, is_moving_ranges: bool) -> Option<bool> {
        let times = &mut self.leading.as_mut()?.commit_times;
        times.is_moving_ranges = is_moving_ranges;
        times.verdict.take()
    }

    /// Called at each tick.
    pub(crate) fn report_strain(&mut self) {
        let now = self.now;
        let pinning = self.peers.iter().filter(|peer| peer.pin.is_some_and(|(_, until)| now < until));
        let copying: Vec<MemberId> = pinning.map(|peer| peer.member).collect();
        let Some(leading) = &mut self.leading else { return };
        let times = &mut leading.commit_times;
        let is_strained = times.judge(now, times.is_moving_ranges || !copying.is_empty());
        times.verdict = Some(is_strained);
        if VersionGate::STRAIN_REPORTS.is_open_at(self.config.required_format) {
            copying.into_iter().for_each(|member| self.send(member, Body::Strain { is_strained }));
        }
    }
}

#[test]
fn a_copy_settles_near_the_pace_at_which_commits_slow() {
    const BEAT: Duration = Duration::from_millis(150);
    for (bearable_mib, expected_mib) in [(10, 64..65), (300, 210..380), (5000, 1024..1025)] {
        let (mut now, mut times) = (Instant::default(), CommitTimes::default());
        let mut pace = waybill_protocol::YieldingPace::new(now, 64 << 20);
        for beat in 1..400 {
            let (is_copying, mib) = (beat > 50, pace.bytes_per_second(1024 << 20) >> 20);
            let took = Duration::from_millis(if is_copying && mib > bearable_mib { 4 } else { 2 });
            times.note_proposal(now, LogIndex(beat));
            times.note_committed(now + took, LogIndex(beat));
            now = now + BEAT;
            let is_strained = times.judge(now, is_copying);
            if is_copying {
                pace.note_copied(((mib << 20) as f64 * BEAT.as_secs_f64()) as u64);
                pace.hear_verdict(now, is_strained);
            }
            assert!(beat < 100 || expected_mib.contains(&mib), "{mib} MiB a second, where {bearable_mib} are bearable");
        }
    }
}
