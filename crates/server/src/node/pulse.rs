//! Keeping a group from taking a member for gone while its thread is at work on something large.
//!
//! No limit on size bounds a turn's time: tens of mebibytes take seconds where fresh memory is slow, or processors are
//! short. So meanwhile the watchdog repeats the last heartbeats, or the last reply to one. That cannot cost a right answer,
//! since the network may repeat any message.
//!
//! It does not for a thread that has stopped using a processor, nor for work that is running away. Those members are
//! replaced as if there were no watchdog.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waybill_node::PeerMessage;

use crate::net::{Links, MemberMessage, Party};

/// A turn is borne for two election timeouts less than this, which is well within the ten seconds that are promised.
const REPLACED_WITHIN: Duration = Duration::from_secs(7);
/// A heartbeat and a third, which leaves time to speak before backups give up early.
const HEARTBEAT_OVERDUE: Duration = Duration::from_millis(200);
/// More than the copying that the largest statement needs.
pub(super) const UNCOUNTED_IN_REQUEST_MAX: Duration = Duration::from_millis(400);
/// The kernel counts in hundredths of a second, so this asks for a thirtieth of a processor.
const PROGRESS_WITHIN: Duration = Duration::from_millis(300);
const REPEAT_EVERY: Duration = Duration::from_millis(100);

/// The last sign of life that each peer was sent, and when. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Pulse(Arc<Mutex<Vec<(PeerMessage, Instant)>>>);

impl Pulse {
    pub(super) fn note_sent(&self, message: &PeerMessage) {
        if message.is_sign_of_life() {
            let mut sent = self.0.lock();
            sent.retain(|(earlier, _)| earlier.to != message.to);
            sent.push((message.clone(), Instant::now()));
        }
    }

    pub(super) fn keep(&self, is_kept: impl Fn(&PeerMessage) -> bool) {
        self.0.lock().retain(|(message, _)| is_kept(message));
    }

    pub(super) fn is_leading(&self) -> bool {
        self.0.lock().iter().any(|(message, _)| message.is_heartbeat())
    }

    pub(super) fn is_heartbeat_overdue(&self) -> bool {
        let sent = self.0.lock().iter().filter(|(message, _)| message.is_heartbeat()).map(|(_, at)| *at).max();
        sent.is_some_and(|at| at.elapsed() >= HEARTBEAT_OVERDUE)
    }

    pub(super) fn repeat(&self, links: &mut Links) {
        for (message, _) in self.0.lock().iter() {
            let is_meant = |party| matches!(party, Party::Node(_, member) if member == message.to);
            links.send_to_each(is_meant, &MemberMessage::ForCore(message.clone()));
        }
        links.flush_blindly();
    }
}

/// A turn of the node's thread that is overdue.
pub(super) struct LongTurn {
    noticed_at: Instant,
    borne_until: Instant,
    processor_time: Duration,
    progressed_at: Option<Instant>,
    spoke_at: Option<Instant>,
}

impl LongTurn {
    /// `processor_time` is all that the thread has had, with that of the workers that it may be waiting for.
    pub(super) fn new(now: Instant, processor_time: Duration, election_timeout: Duration) -> Self {
        let borne_until = now + REPLACED_WITHIN.saturating_sub(2 * election_timeout);
        Self { noticed_at: now, borne_until, processor_time, progressed_at: None, spoke_at: None }
    }

    /// Whether to repeat the pulse now.
    pub(super) fn poll_repeat(&mut self, now: Instant, processor_time: Duration, is_running_away: bool) -> bool {
        if std::mem::replace(&mut self.processor_time, processor_time) < processor_time {
            self.progressed_at = Some(now);
        }
        let is_due = !is_running_away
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

/// Whether work that no budget is counting, at its pace so far, will have computed for a whole election timeout by the time that the backups give up.
/// So a loop that never ends gets as far on a crowded machine as on an idle one. Time in the kernel, which goes to fresh
/// memory, is not `computed`.
pub(super) fn is_running_away(computed: Duration, elapsed: Duration, election_timeout: Duration) -> bool {
    !elapsed.is_zero() && computed + election_timeout.mul_f64(computed.div_duration_f64(elapsed)) >= election_timeout
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the pulse is last repeated, given how many milliseconds a job has had in all, and has computed, by each time.
    fn last_repeat(usage: impl Fn(u64) -> [u64; 2]) -> Option<u64> {
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let mut turn = LongTurn::new(began + ms(150), ms(usage(150)[0]), ms(1000));
        let repeats = (200..20_000).step_by(50).filter(|&at| {
            let [had, computed] = usage(at).map(ms);
            turn.poll_repeat(began + ms(at), had, is_running_away(computed, ms(at), ms(1000)))
        });
        repeats.max()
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
