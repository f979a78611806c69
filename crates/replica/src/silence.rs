//! Giving up on a silent primary sooner than the election timeout, when routers are waiting for it too.
//!
//! No detector can tell a pause from a death. So a secondary learns how long its group's members pause: after a silence
//! that ended by itself, it waits longer than that for some minutes. A group on crowded machines soon waits as long as
//! the timeout would, and one needless election prevents the next.

use std::time::Duration;

use waybill_protocol::{Instant, MemberId};

pub(crate) struct Silence {
    election_timeout: Duration,
    /// The primary, and when it last spoke.
    last_word: Option<(MemberId, Instant)>,
    /// The same, of one that has been given up on. If it speaks again soon, that was a mistake.
    given_up_on: Option<(MemberId, Instant)>,
    /// Since the primary's last word.
    complaints: Option<Complaints>,
    /// The longest that is remembered, and until when.
    pause: (Duration, Instant),
}

#[derive(Clone, Copy)]
struct Complaints {
    first: Instant,
    latest: Instant,
}

/// In election timeouts. It is over two heartbeats, and over the longest stall that calm runs have shown.
const PATIENCE: f64 = 0.37;
const PAUSE_MARGIN: f64 = 1.25;
const PAUSE_REMEMBERED_FOR: Duration = Duration::from_secs(300);
/// If the whole machine has stalled, the router may wake first. The primary gets this long to wake too.
const COMPLAINTS_LAST: Duration = Duration::from_millis(100);
/// Routers repeat theirs more often than this.
const COMPLAINT_LAPSES: Duration = Duration::from_millis(120);

impl Silence {
    pub(crate) fn new(election_timeout: Duration) -> Self {
        Self { election_timeout, last_word: None, given_up_on: None, complaints: None, pause: Default::default() }
    }

    /// Any message, even from a primary that has been replaced meanwhile.
    pub(crate) fn hear(&mut self, now: Instant, member: MemberId, is_primary: bool) {
        let is_its = |(it, _): &mut (MemberId, Instant)| *it == member;
        if let Some((_, at)) = self.given_up_on.take_if(is_its).or(self.last_word.take_if(is_its)) {
            self.note_pause(now, now - at);
        }
        if is_primary {
            (self.last_word, self.complaints) = (Some((member, now)), None);
        }
    }

    /// Its process has ended, so its next word will end no pause.
    pub(crate) fn forget(&mut self, member: MemberId) {
        self.last_word.take_if(|(it, _)| *it == member);
        self.given_up_on.take_if(|(it, _)| *it == member);
    }

    /// One that outlasts the timeout would have caused an election anyway, and teaches nothing.
    pub(crate) fn note_pause(&mut self, now: Instant, pause: Duration) {
        if pause < self.election_timeout && pause >= self.longest_pause(now) {
            self.pause = (pause, now + PAUSE_REMEMBERED_FOR);
        }
    }

    pub(crate) fn note_complaint(&mut self, now: Instant) {
        let current = self.complaints.filter(|complaints| now < complaints.latest + COMPLAINT_LAPSES);
        self.complaints = Some(Complaints { first: current.map_or(now, |complaints| complaints.first), latest: now });
    }

    pub(crate) fn dismiss_complaints(&mut self) {
        self.complaints = None;
    }

    /// When to give up on `primary`, unless it speaks first.
    pub(crate) fn verdict_due(&self, primary: MemberId) -> Option<Instant> {
        let Complaints { first, latest } = self.complaints?;
        let patience = self.election_timeout.mul_f64(PATIENCE).max(self.longest_pause(latest).mul_f64(PAUSE_MARGIN));
        let (_, heard_at) = self.last_word.filter(|(it, _)| *it == primary)?;
        let due = (heard_at + patience).max(first + COMPLAINTS_LAST);
        (due < latest + COMPLAINT_LAPSES).then_some(due)
    }

    /// True once in each silence, at most.
    pub(crate) fn poll_verdict(&mut self, now: Instant, primary: MemberId) -> bool {
        let is_due = self.verdict_due(primary).is_some_and(|due| due <= now);
        if is_due {
            (self.given_up_on, self.complaints) = (self.last_word.take(), None);
        }
        is_due
    }

    fn longest_pause(&self, now: Instant) -> Duration {
        if now < self.pause.1 { self.pause.0 } else { Duration::ZERO }
    }
}
