//! How long a client may keep a router waiting, and how much memory all the waiting may take.
//!
//! A client *holds* the part of a message that has arrived and the part of a reply that it has not taken. Most hold
//! nothing between turns of the loop, and cost one comparison here. The rest are looked at once a second.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use waybill_wire::ConnectionId;

use crate::Settings;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A large message gets a second more for each of these.
const BYTES_PER_SECOND_MIN: usize = 256 << 10;
/// Drivers' monitors never log in, and are heard from every ten seconds unless an application says otherwise.
const UNAUTHENTICATED_CLIENT_TIMEOUTS: u32 = 5;
/// How long a client may take none of a large reply, while other reads wait for its memory.
const STALL_MAX: Duration = Duration::from_secs(5);
/// Small holders are never closed for memory's sake: all together they hold little.
const SMALL_BYTES: usize = 16 << 10;

/// Clone it for each worker.
#[derive(Clone)]
pub(super) struct Allowance {
    timeout: Duration,
    bytes_max: usize,
    workers: usize,
    held_by_all: Arc<AtomicUsize>,
    held_here: usize,
    now: Instant,
    review_at: Instant,
}

pub(super) struct Usage {
    held: usize,
    /// The most that it has held since `waited_from`.
    peak: usize,
    /// Its last whole message in either direction, or when it began to hold something.
    waited_from: Instant,
    has_new_message: bool,
    moved_at: Instant,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    TurnedAway,
    Unheard,
    Heard,
}

impl Usage {
    pub(super) fn note_message(&mut self) {
        (self.has_new_message, self.stage) = (true, Stage::Heard);
    }
}

impl Allowance {
    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            timeout: Duration::from_secs(settings.client_timeout_s),
            bytes_max: (settings.client_buffers_mib << 20) as usize,
            workers: settings.router_threads,
            held_by_all: Arc::default(),
            held_here: 0,
            now: Instant::now(),
            review_at: Instant::now(),
        }
    }

    pub(super) fn admit(&self, is_turned_away: bool) -> Usage {
        let stage = if is_turned_away { Stage::TurnedAway } else { Stage::Unheard };
        Usage { held: 0, peak: 0, waited_from: self.now, has_new_message: false, moved_at: self.now, stage }
    }

    /// Whether `review` is due.
    pub(super) fn advance(&mut self, now: Instant) -> bool {
        self.now = now;
        now >= self.review_at || self.is_beyond(self.bytes_max)
    }

    pub(super) fn record(&mut self, usage: &mut Usage, held: usize) {
        let has_begun = usage.held == 0 && held > 0;
        if std::mem::take(&mut usage.has_new_message) || has_begun {
            (usage.waited_from, usage.peak) = (self.now, held);
        }
        if held != usage.held {
            let change = held.wrapping_sub(usage.held);
            self.held_here = self.held_here.wrapping_add(change);
            self.held_by_all.fetch_add(change, Relaxed);
            (usage.held, usage.peak, usage.moved_at) = (held, usage.peak.max(held), self.now);
        }
    }

    /// The clients to close, each with the reason. A client comes with whether its reply is using the queries' memory.
    pub(super) fn review<'a>(
        &mut self,
        clients: impl Iterator<Item = (ConnectionId, &'a Usage, bool)>,
        are_reads_waiting: bool,
        is_unauthenticated_client: impl Fn(ConnectionId) -> bool,
    ) -> Vec<(ConnectionId, &'static str)> {
        let is_regular = self.now >= self.review_at;
        let is_tight = is_regular && self.is_beyond(self.bytes_max / 4);
        let (mut closed, mut holders) = (Vec::new(), Vec::new());
        for (id, usage, has_borrowed) in clients {
            let waited = self.now - usage.waited_from;
            let allowed = self.timeout + Duration::from_secs((usage.peak / BYTES_PER_SECOND_MIN) as u64);
            let stalled_for = self.now - usage.moved_at;
            let reason = match usage.stage {
                Stage::TurnedAway if waited > REVIEW_EVERY => "it was turned away",
                _ if usage.held > 0 && waited > allowed => {
                    "it was too slow to send a message or to take a reply; see the setting client_timeout_s"
                }
                Stage::Unheard if waited > allowed => "it never sent a message; see the setting client_timeout_s",
                _ if usage.held == 0
                    && waited > self.timeout * UNAUTHENTICATED_CLIENT_TIMEOUTS
                    && is_unauthenticated_client(id) =>
                {
                    "it fell silent without logging in; see the setting client_timeout_s"
                }
                _ if has_borrowed && are_reads_waiting && stalled_for > STALL_MAX => {
                    "it left a reply unread while other reads waited for memory; see the setting query_memory_mib"
                }
                _ if usage.held <= SMALL_BYTES => continue,
                _ if is_tight && stalled_for >= REVIEW_EVERY => OUT_OF_ROOM,
                _ => {
                    holders.push((usage.waited_from, usage.held, id));
                    continue;
                }
            };
            closed.push((id, reason));
        }
        if is_regular {
            self.review_at = self.now + REVIEW_EVERY;
        }
        if self.is_beyond(self.bytes_max) {
            // The slowest go, until there is room enough that this need not be done again at once.
            holders.sort_unstable();
            let mut excess = self.held_by_all.load(Relaxed).saturating_sub(self.bytes_max / 4 * 3).min(self.held_here);
            for (_, held, id) in holders {
                if excess > 0 {
                    excess = excess.saturating_sub(held);
                    closed.push((id, OUT_OF_ROOM));
                }
            }
        }
        closed
    }

    /// Whether all hold more than `bytes`, and this worker's clients more than their part of it.
    fn is_beyond(&self, bytes: usize) -> bool {
        self.held_here > bytes / self.workers && self.held_by_all.load(Relaxed) > bytes
    }
}

const OUT_OF_ROOM: &str = "unfinished messages and unread replies fill the router; see the setting client_buffers_mib";
