//! Keeping a group from taking a member for gone while its thread is at work on something large.
//!
//! No limit on size bounds a turn's time: tens of mebibytes take seconds where fresh memory is slow, or processors are
//! short. So meanwhile the watchdog repeats the last heartbeats, or the last reply to one. That cannot cost a right answer,
//! since the network may repeat any message.
//!
//! It does not for a thread that has stopped, nor for work that is running away, nor for a primary that is starved of
//! processors while its secondaries are not. Those members are replaced as if there were no watchdog.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waybill_node::PeerMessage;

use crate::net::{Links, MemberMessage, Party};

/// A turn is borne for two election timeouts less than this, which is well within the ten seconds that are promised.
const REPLACED_WITHIN: Duration = Duration::from_secs(7);
/// A heartbeat and a third, which leaves time to speak before secondaries give up early.
const HEARTBEAT_OVERDUE: Duration = Duration::from_millis(200);
/// More than the copying that the largest statement needs.
pub(super) const UNCOUNTED_IN_REQUEST_MAX: Duration = Duration::from_millis(400);
/// The kernel counts in hundredths of a second, so this asks for a thirtieth of a processor.
const PROGRESS_WITHIN: Duration = Duration::from_millis(300);
/// The same share, of each thread: several that are starved may have more between them.
const QUEUED_PER_RUNNING_MAX: u32 = 30;
const REPEAT_EVERY: Duration = Duration::from_millis(100);

/// What the node's thread leaves for the watchdog. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Pulse {
    /// The last sign of life that each peer was sent, and when.
    sent: Arc<Mutex<Vec<(PeerMessage, Instant)>>>,
    has_uncrowded_secondaries: Arc<AtomicBool>,
}

impl Pulse {
    pub(super) fn note_sent(&self, message: &PeerMessage) {
        if message.is_sign_of_life() {
            let mut sent = self.sent.lock();
            sent.retain(|(earlier, _)| earlier.to != message.to);
            sent.push((message.clone(), Instant::now()));
        }
    }

    pub(super) fn keep(&self, is_kept: impl Fn(&PeerMessage) -> bool) {
        self.sent.lock().retain(|(message, _)| is_kept(message));
    }

    pub(super) fn set_uncrowded_secondaries(&self, has_them: bool) {
        self.has_uncrowded_secondaries.store(has_them, Relaxed);
    }

    pub(super) fn has_uncrowded_secondaries(&self) -> bool {
        self.has_uncrowded_secondaries.load(Relaxed)
    }

    pub(super) fn is_leading(&self) -> bool {
        self.sent.lock().iter().any(|(message, _)| message.is_heartbeat())
    }

    pub(super) fn is_heartbeat_overdue(&self) -> bool {
        let sent = self.sent.lock().iter().filter(|(message, _)| message.is_heartbeat()).map(|(_, at)| *at).max();
        sent.is_some_and(|at| at.elapsed() >= HEARTBEAT_OVERDUE)
    }

    pub(super) fn repeat(&self, links: &mut Links) {
        for (message, _) in self.sent.lock().iter() {
            let is_meant = |party| matches!(party, Party::Node(_, member) if member == message.to);
            links.send_to_each(is_meant, &MemberMessage::ForCore(message.clone()));
        }
        links.flush_blindly();
    }
}

/// How the node's thread has fared in all, with the workers that it may be waiting for.
#[derive(Clone, Copy, Default)]
pub(super) struct Scheduling {
    /// In the kernel's hundredths of a second.
    pub processor_time: Duration,
    /// These two are exact, or zero if the kernel does not count them.
    pub running: Duration,
    pub queued: Duration,
    /// One of them has a processor just now, or is waiting for one.
    pub is_runnable: bool,
}

/// A turn of the node's thread that is overdue.
pub(super) struct LongTurn {
    noticed_at: Instant,
    borne_until: Instant,
    first: Scheduling,
    last: Scheduling,
    progressed_at: Option<Instant>,
    spoke_at: Option<Instant>,
}

impl LongTurn {
    pub(super) fn new(now: Instant, first: Scheduling, election_timeout: Duration) -> Self {
        let borne_until = now + REPLACED_WITHIN.saturating_sub(2 * election_timeout);
        Self { noticed_at: now, borne_until, first, last: first, progressed_at: None, spoke_at: None }
    }

    /// Whether to repeat the pulse now. Waiting for a processor counts against a member only if others would not have to.
    pub(super) fn poll_repeat(
        &mut self,
        now: Instant,
        latest: Scheduling,
        is_running_away: bool,
        has_uncrowded_secondaries: bool,
    ) -> bool {
        let has_run = std::mem::replace(&mut self.last, latest).processor_time < latest.processor_time;
        if has_run || latest.is_runnable && !has_uncrowded_secondaries {
            self.progressed_at = Some(now);
        }
        let running = latest.running.saturating_sub(self.first.running);
        let is_starved = latest.queued.saturating_sub(self.first.queued) > QUEUED_PER_RUNNING_MAX * running;
        let should_go = is_running_away || is_starved && has_uncrowded_secondaries;
        let is_due = !should_go
            && now < self.borne_until
            && self.progressed_at.is_some_and(|at| now < at + PROGRESS_WITHIN)
            && self.spoke_at.is_none_or(|at| now >= at + REPEAT_EVERY);
        if is_due {
            self.spoke_at = Some(now);
        }
        is_due
    }

    /// For how long, at least, the peers have heard nothing.
    pub(super) fn silence(&self, now: Instant) -> Duration {
        now - self.spoke_at.unwrap_or(self.noticed_at)
    }
}

/// Whether work that no budget is counting, at its pace so far, will have computed for a whole election timeout by the time that the secondaries give up.
/// So a loop that never ends gets as far on a crowded machine as on an idle one. Time in the kernel, which goes to fresh
/// memory, is not `computed`.
pub(super) fn is_running_away(computed: Duration, elapsed: Duration, election_timeout: Duration) -> bool {
    !elapsed.is_zero() && computed + election_timeout.mul_f64(computed.div_duration_f64(elapsed)) >= election_timeout
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the pulse is repeated, given how the threads have fared by each time, and how many milliseconds a job has computed.
    fn repeats(has_uncrowded_secondaries: bool, usage: impl Fn(u64) -> (Scheduling, u64)) -> Vec<u64> {
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let mut turn = LongTurn::new(began + ms(150), usage(150).0, ms(1000));
        let repeats = (200..20_000).step_by(50).filter(|&at| {
            let (latest, computed) = usage(at);
            let is_running_away = is_running_away(ms(computed), ms(at), ms(1000));
            turn.poll_repeat(began + ms(at), latest, is_running_away, has_uncrowded_secondaries)
        });
        repeats.collect()
    }

    /// Given how many milliseconds a job has had in all, and has computed, by each time.
    fn last_repeat(usage: impl Fn(u64) -> [u64; 2]) -> Option<u64> {
        let usage = |at| {
            let ([had, computed], is_runnable) = (usage(at), usage(at)[0] < usage(at + 10)[0]);
            let running = Duration::from_millis(had);
            (Scheduling { processor_time: running, running, queued: Duration::ZERO, is_runnable }, computed)
        };
        assert_eq!(repeats(true, usage), repeats(false, usage));
        repeats(true, usage).pop()
    }

    /// So many threads always want a processor, and each has one part in `parts`.
    fn sharing(threads: u64, parts: u64) -> impl Fn(u64) -> (Scheduling, u64) {
        move |at| {
            let (had, ms) = (threads * at / parts, Duration::from_millis);
            let (running, queued) = (ms(had), ms(threads * at - had));
            (Scheduling { processor_time: ms(had / 10 * 10), running, queued, is_runnable: true }, 0)
        }
    }

    #[test]
    fn a_thread_that_waits_for_a_processor_is_spoken_for_if_its_secondaries_are_crowded_too() {
        let throughout = Vec::from_iter((200..=5100).step_by(100));
        assert_eq!(repeats(false, sharing(1, 100)), throughout);
        assert_eq!(repeats(false, sharing(3, 70)), throughout);
    }

    #[test]
    fn starved_threads_are_not_spoken_for_beside_uncrowded_secondaries_however_many_they_are() {
        assert!(repeats(true, sharing(3, 70)).is_empty());
        assert_eq!(repeats(true, sharing(3, 20)).pop(), Some(5100), "they are only crowded");
    }

    #[test]
    fn a_thread_is_spoken_for_only_while_it_gets_on() {
        assert_eq!(last_repeat(|_| [0, 0]), None, "it waits for a disk");
        assert_eq!(last_repeat(|at| [at, at]), None, "it spins");
        assert_eq!(last_repeat(|at| [at / 2, at / 2]), Some(900), "it spins on half a processor");
        assert_eq!(last_repeat(|at| [at.min(2000), 0]), Some(2200), "it copies, and then hangs");
        assert_eq!(last_repeat(|at| [at, 0]), Some(5100), "it copies for ever");
    }
}
