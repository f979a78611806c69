//! The messages for one group's primary that nobody waits for. They leave with the next that somebody does, and so cost no packet.
//!
//! Invariant: a request among them has a time at which it leaves regardless, and is never held for a later primary.

use std::time::Duration;

use waybill_protocol::{Attempt, Instant, LocationHint, RouterMessage};

/// At the peak of the main job, nine requests in ten find other traffic in this time.
const WAIT_MAX: Duration = Duration::from_millis(20);
/// It outlasts the wait for the other groups' pre-commits, since a primary may ask for a decision before that has been made.
const PROMPT_FOR: Duration = Duration::from_millis(20);
const LOCATION_HINTS_MAX: usize = 10_000;

#[derive(Default)]
pub(super) struct Riders {
    requests: Vec<RouterMessage>,
    due: Option<Instant>,
    /// These wait for the next ping, if need be.
    finished: Vec<Attempt>,
    location_hints: Vec<LocationHint>,
    /// How often something has left since the last ping, and between the last two.
    departures: u32,
    departures_before: u32,
    departed_at: Instant,
    /// Decisions do not wait until then.
    prompt_until: Instant,
}

impl Riders {
    /// Returns when the requests are due, if this is the first.
    pub(super) fn hold(&mut self, now: Instant, request: RouterMessage) -> Option<Instant> {
        self.requests.push(request);
        self.due.is_none().then(|| *self.due.insert(now + WAIT_MAX))
    }

    pub(super) fn forget(&mut self, attempt: Attempt) {
        self.finished.push(attempt);
    }

    pub(super) fn report(&mut self, location_hint: LocationHint) {
        if self.location_hints.len() < LOCATION_HINTS_MAX {
            self.location_hints.push(location_hint);
        }
    }

    pub(super) fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Gives a request to send now, with which the rest will leave.
    pub(super) fn take_carrier(&mut self) -> Option<RouterMessage> {
        self.due = None;
        self.requests.pop()
    }

    /// For a message that is leaving now.
    pub(super) fn board(&mut self, now: Instant) -> impl Iterator<Item = RouterMessage> {
        self.departures += u32::from(std::mem::replace(&mut self.departed_at, now) != now);
        self.due = None;
        let located =
            (!self.location_hints.is_empty()).then(|| RouterMessage::Located(std::mem::take(&mut self.location_hints)));
        let forgotten = self.finished.drain(..).map(|attempt| RouterMessage::Forget { attempt });
        self.requests.drain(..).chain(forgotten).chain(located)
    }

    /// A decision is sent to the next primary as any request is, and a claim is not.
    pub(super) fn drop_requests(&mut self) {
        self.due = None;
        self.requests.clear();
    }

    pub(super) fn note_ping(&mut self) {
        self.departures_before = std::mem::take(&mut self.departures);
    }

    pub(super) fn departures_between_pings(&self) -> u32 {
        self.departures_before
    }

    pub(super) fn note_decision_awaited(&mut self, now: Instant) {
        self.prompt_until = now + PROMPT_FOR;
    }

    pub(super) fn are_decisions_awaited(&self, now: Instant) -> bool {
        now < self.prompt_until
    }
}
