//! A standing wish for a link to one node, and when to dial it again.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use waybill_protocol::LinkId;

use super::dial::Destination;
use super::greeting::Party;

const REDIAL_PAUSE_MIN: Duration = Duration::from_millis(10);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(160);
const REFUSED_PAUSE: Duration = Duration::from_secs(1);

/// A process may keep several connections to one party, each on a line with its own number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Callee {
    pub party: Party,
    pub line: u32,
}

impl From<Party> for Callee {
    fn from(party: Party) -> Self {
        Self { party, line: 0 }
    }
}

pub(super) struct Call {
    pub(super) destination: Destination,
    pub(super) link: Option<LinkId>,
    pub(super) dial_at: Instant,
    pause: Duration,
    /// The last failure logged, so that a dead node costs one line.
    complaint: String,
}

impl Call {
    pub(super) fn new(now: Instant, address: &str) -> Self {
        let destination = Destination::new(address, now);
        Self { destination, link: None, dial_at: now, pause: REDIAL_PAUSE_MIN, complaint: String::new() }
    }

    pub(super) fn succeed(&mut self, callee: Party) {
        self.pause = REDIAL_PAUSE_MIN;
        if !std::mem::take(&mut self.complaint).is_empty() {
            tracing::info!(address = self.destination.name(), "reached {callee}");
        }
    }

    pub(super) fn fail(&mut self, now: Instant, callee: Party, error: &io::Error) {
        self.link = None;
        self.back_off(now);
        let complaint = error.to_string();
        if complaint != self.complaint {
            tracing::warn!(address = self.destination.name(), %error, "cannot reach {callee}; still trying");
            self.complaint = complaint;
        }
        if error.kind() == ErrorKind::InvalidData {
            // Only an operator can mend a refusal, and the other side logs each one.
            self.dial_at = now + REFUSED_PAUSE;
        }
    }

    pub(super) fn back_off(&mut self, now: Instant) {
        self.dial_at = now + self.pause;
        self.pause = (self.pause * 2).min(REDIAL_PAUSE_MAX);
    }
}
