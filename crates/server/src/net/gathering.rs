//! Holding messages for a moment, so that they share a packet. journal/decisions/shared-links.md has the measurements.
//!
//! Invariant: only a `Kind::Patient` message waits, and for no longer than its connection's hold. Any other leaves at the
//! next flush, and takes along all that are waiting, so holding never changes the order.
//!
//! The hold is a share of the round trip, so it costs little on a quick network, and saves more as a network fills. It is
//! zero while the router is quiet, or the connection too sparse for a message to find company. A network that has room asks for more company.
//!
//! The router decides for both ends. Ten times a second it adds a `Probe` to a packet that is leaving anyway, and the node adds
//! an `Echo` to its next. Each is stamped as it leaves, and the echo says how long it waited. So no hold is part of the round
//! trip that is measured, and holds cannot feed themselves.

use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::channel::Tag;
use super::frame;
use super::queue::Kind;

const PROBE_EVERY: Duration = Duration::from_millis(100);
/// The least of these counts, so that one long turn or pause of either end does not.
const ROUND_TRIPS_KEPT: usize = 4;
/// A request and its reply then wait for half as long as a router takes to call a group silent.
const HOLD_MAX: Duration = Duration::from_millis(4);
/// Holds end on multiples of this, so that one wake-up serves many connections. A shorter hold is none.
const TICK: Duration = Duration::from_micros(250);
/// How many others a message must expect to be joined by during its hold.
const COMPANY_MIN: f64 = 0.5;
/// Less will do on a network that is filling, which is when its round trip is so many times the least that it has been.
const COMPANY_MIN_IF_FILLING: f64 = 0.1;
const FILLING: f64 = 1.5;
/// So many messages, or bytes, are worth a packet already.
const MESSAGES_MAX: u32 = 8;
const BYTES_MAX: usize = 16 << 10;

/// When a router's connections hold messages, and for how long.
#[derive(Clone, Copy, Default)]
pub(crate) struct HoldPolicy {
    pub share_of_round_trip: f64,
    /// Of messages sent on all the connections.
    pub from_per_s: f64,
}

/// What the connections of one `Links` have in common.
#[derive(Clone, Copy)]
pub(super) struct Gatherer {
    /// A node has none, and does as each router says.
    policy: Option<HoldPolicy>,
    origin: Instant,
    traffic: Rate,
}

/// One connection's part.
pub(super) struct Gathering {
    hold: Duration,
    /// These three are of the messages since the last packet.
    messages: u32,
    is_hurried: bool,
    due: Option<Instant>,
    traffic: Rate,
    round_trips: [Duration; ROUND_TRIPS_KEPT],
    least_round_trip: Duration,
    /// The stamp of a probe that has yet to be echoed, and when that was read.
    unechoed: Option<(Duration, Instant)>,
}

#[derive(Serialize, Deserialize)]
enum Timing {
    Probe { stamp: Duration, hold: Duration },
    Echo { stamp: Duration, waited: Duration },
}

#[derive(Clone, Copy)]
struct Rate {
    count: u32,
    since: Instant,
    per_s: f64,
}

impl Gatherer {
    pub(super) fn new(now: Instant, policy: Option<HoldPolicy>) -> Self {
        Self { policy, origin: now, traffic: Rate::new(now) }
    }

    fn tick_before(&self, time: Instant) -> Instant {
        time - Duration::from_nanos((time - self.origin).as_nanos() as u64 % TICK.as_nanos() as u64)
    }
}

impl Gathering {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            hold: Duration::ZERO,
            messages: 0,
            is_hurried: false,
            due: None,
            traffic: Rate::new(now),
            round_trips: Default::default(),
            least_round_trip: Duration::MAX,
            unechoed: None,
        }
    }

    pub(super) fn note_message(&mut self, gatherer: &mut Gatherer, kind: Kind) {
        self.messages = self.messages.saturating_add(1);
        self.is_hurried |= kind != Kind::Patient;
        [&mut self.traffic, &mut gatherer.traffic]
            .into_iter()
            .for_each(|rate| rate.count = rate.count.saturating_add(1));
    }

    pub(super) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// When the messages that are being held must leave.
    pub(super) fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Whether the connection's unsent bytes are to wait. If not, call `note_leaving`.
    pub(super) fn holds(&mut self, gatherer: &Gatherer, now: Instant, unsent_bytes: usize) -> bool {
        let may_wait = !self.is_hurried && (1..MESSAGES_MAX).contains(&self.messages) && unsent_bytes < BYTES_MAX;
        may_wait && self.hold >= TICK && now < *self.due.get_or_insert_with(|| gatherer.tick_before(now + self.hold))
    }

    /// Adds a probe or an echo to the packet, if one is due. `output` is absent for a connection that has no tags.
    pub(super) fn note_leaving(&mut self, gatherer: &mut Gatherer, now: Instant, output: Option<&mut Vec<u8>>) {
        let has_messages = std::mem::take(&mut self.messages) > 0;
        (self.is_hurried, self.due) = (false, None);
        let Some(output) = output.filter(|_| has_messages) else { return };
        let timing = match (gatherer.policy, self.unechoed.take()) {
            (None, Some((stamp, read_at))) => Timing::Echo { stamp, waited: now.saturating_duration_since(read_at) },
            (Some(policy), _) if self.traffic.renew(now) => {
                gatherer.traffic.renew(now);
                let round_trip = self.round_trips.into_iter().min().expect("some are kept");
                let hold = round_trip.mul_f64(policy.share_of_round_trip).min(HOLD_MAX);
                let is_busy = gatherer.traffic.per_s >= policy.from_per_s;
                let is_filling = round_trip.div_duration_f64(self.least_round_trip) >= FILLING;
                let company_min = if is_filling { COMPANY_MIN_IF_FILLING } else { COMPANY_MIN };
                let pays = is_busy && self.traffic.per_s * hold.as_secs_f64() >= company_min;
                self.hold = if pays { hold } else { Duration::ZERO };
                Timing::Probe { stamp: now - gatherer.origin, hold: self.hold }
            }
            _ => return,
        };
        frame::append(&(timing, Tag::Probe.byte()), output);
    }

    pub(super) fn handle_probe(&mut self, gatherer: &Gatherer, now: Instant, payload: &[u8]) -> io::Result<()> {
        match frame::decode(payload)? {
            Timing::Probe { stamp, hold } => (self.unechoed, self.hold) = (Some((stamp, now)), hold.min(HOLD_MAX)),
            Timing::Echo { stamp, waited } => {
                self.round_trips.rotate_right(1);
                self.round_trips[0] = (now - gatherer.origin).saturating_sub(stamp).saturating_sub(waited);
                self.least_round_trip = self.least_round_trip.min(self.round_trips[0]);
            }
        }
        Ok(())
    }
}

impl Rate {
    fn new(now: Instant) -> Self {
        Self { count: 0, since: now, per_s: 0.0 }
    }

    /// Returns whether enough time had passed to measure it again.
    fn renew(&mut self, now: Instant) -> bool {
        let span = now.saturating_duration_since(self.since);
        if span >= PROBE_EVERY {
            *self = Self { per_s: f64::from(self.count) / span.as_secs_f64(), ..Self::new(now) };
        }
        span >= PROBE_EVERY
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_micros(50);

    struct End {
        gatherer: Gatherer,
        gathering: Gathering,
        /// When each message that has not left was given.
        waiting: Vec<Instant>,
        /// Each with its time of arrival, its count of messages, and any probe.
        packets: VecDeque<(Instant, usize, Vec<u8>)>,
        sent: usize,
        longest_wait: Duration,
    }

    /// A router, and a node that answers each request at once, in made-up time.
    struct Pair {
        now: Instant,
        ends: [End; 2],
    }

    impl Pair {
        fn new(from_per_s: f64) -> Self {
            let now = Instant::now();
            let end = |policy| End {
                gatherer: Gatherer::new(now, policy),
                gathering: Gathering::new(now),
                waiting: Vec::new(),
                packets: VecDeque::new(),
                sent: 0,
                longest_wait: Duration::ZERO,
            };
            Self { now, ends: [Some(HoldPolicy { share_of_round_trip: 0.5, from_per_s }), None].map(end) }
        }

        /// Runs for two seconds, and gives each end's packets and longest wait in the second of them.
        fn run(&mut self, round_trip_us: u64, gap_us: u32, kind: Kind) -> [(usize, u128); 2] {
            for step in 0..40_000 {
                self.now += STEP;
                let (now, [router, node]) = (self.now, &mut self.ends);
                let counts = [usize::from(step * 50 % gap_us == 0), node.receive(now, router)];
                router.receive(now, node);
                for (end, count) in self.ends.iter_mut().zip(counts) {
                    if step == 20_000 {
                        (end.sent, end.longest_wait) = Default::default();
                    }
                    end.send(now, count, kind, Duration::from_micros(round_trip_us / 2));
                }
            }
            self.ends.each_ref().map(|end| (end.sent, end.longest_wait.as_micros()))
        }
    }

    impl End {
        fn receive(&mut self, now: Instant, from: &mut End) -> usize {
            let mut messages = 0;
            while let Some((_, count, bytes)) = from.packets.pop_front_if(|packet| packet.0 <= now) {
                if let Some(probe) = frame::take(&mut &bytes[..], 100).unwrap() {
                    self.gathering.handle_probe(&self.gatherer, now, probe).unwrap();
                }
                messages += count;
            }
            messages
        }

        fn send(&mut self, now: Instant, count: usize, kind: Kind, delay: Duration) {
            for _ in 0..count {
                self.gathering.note_message(&mut self.gatherer, kind);
                self.waiting.push(now);
            }
            if !self.waiting.is_empty() && !self.gathering.holds(&self.gatherer, now, 100) {
                let mut bytes = Vec::new();
                self.gathering.note_leaving(&mut self.gatherer, now, Some(&mut bytes));
                (self.sent, self.longest_wait) = (self.sent + 1, self.longest_wait.max(now - self.waiting[0]));
                self.packets.push_back((now + delay, self.waiting.drain(..).len(), bytes));
            }
        }
    }

    #[test]
    fn the_hold_follows_the_network_up_and_down_and_does_not_feed_itself() {
        let mut pair = Pair::new(0.0);
        for (round_trip_us, hold_us) in [(1000, 500), (3000, 1500), (20_000, 4000), (1000, 500), (200, 0)] {
            let [(packets, waited), (_, replies_waited)] = pair.run(round_trip_us, 400, Kind::Patient);
            assert!(hold_us == 0 || packets < 2500, "{packets} packets at {round_trip_us} µs");
            // A connection this dense fills a packet before the longest hold has ended.
            let least = u128::min(hold_us, 2800).saturating_sub(TICK.as_micros());
            assert!((least..=hold_us).contains(&waited) && replies_waited <= hold_us, "{waited}, {replies_waited}");
        }
    }

    #[test]
    fn a_little_company_is_waited_for_only_once_the_network_fills() {
        let mut pair = Pair::new(0.0);
        assert_eq!(pair.run(1000, 2000, Kind::Patient), [(500, 0); 2]);
        assert!(pair.run(3000, 5000, Kind::Patient)[0].1 > 0);
        assert_eq!(Pair::new(0.0).run(3000, 5000, Kind::Patient), [(200, 0); 2]);
    }

    #[test]
    fn nothing_waits_that_is_urgent_or_would_find_no_company_or_is_from_a_quiet_router() {
        assert_eq!(Pair::new(0.0).run(3000, 400, Kind::Sent), [(2500, 0); 2]);
        assert_eq!(Pair::new(0.0).run(3000, 20_000, Kind::Patient), [(50, 0); 2]);
        assert_eq!(Pair::new(3000.0).run(3000, 400, Kind::Patient), [(2500, 0); 2]);
    }
}
