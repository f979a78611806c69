//! The fastest wall clock of any router, which dates the writes that pass through it. Routers do not hear from each
//! other, so a primary passes it on. Each reports only its own, so a lead ends with the clock that had it.

use std::time::Duration;

use waybill_protocol::{Instant, Now, Timestamp};

/// Every router has been heard several times in this long.
const STRETCH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct FastestRouter {
    /// What it would have read when this process started: by this stretch's reports, and by the last one's.
    origins: [Duration; 2],
    stretch_ends: Instant,
}

impl FastestRouter {
    pub(crate) fn hear(&mut self, wall: Timestamp, now: Now) {
        if now.instant >= self.stretch_ends {
            let last = if now.instant - self.stretch_ends < STRETCH { self.origins[0] } else { Duration::ZERO };
            *self = Self { origins: [Duration::ZERO, last], stretch_ends: now.instant + STRETCH };
        }
        if wall > now.wall {
            self.origins[0] = self.origins[0].max(wall.to_unix().saturating_sub(now.instant.0));
        }
    }

    /// With that clock in place of this machine's, if it is ahead.
    pub(crate) fn overtake(&self, now: Now) -> Now {
        let fastest = Timestamp::from_unix(self.origins[0].max(self.origins[1]) + now.instant.0);
        Now { wall: now.wall.max(fastest), ..now }
    }
}
