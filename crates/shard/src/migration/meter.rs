//! How fast a group is sending or receiving ranges, over all its migrations, for a steady estimate of the time left.

use std::time::Duration;

use waybill_protocol::{Instant, Pace};

/// A gap this long ends a run of migrations.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// At this age a run's figures are halved, so that the pace follows a change in load.
const MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Meter(Option<(Pace, Instant)>);

impl Meter {
    pub(super) fn note(&mut self, now: Instant, bytes: usize) {
        let mut pace = self.read(now).unwrap_or(Pace { bytes: 0, over: Duration::ZERO });
        if pace.over > MEMORY {
            pace = Pace { bytes: pace.bytes / 2, over: pace.over / 2 };
        }
        self.0 = Some((Pace { bytes: pace.bytes + bytes as u64, ..pace }, now));
    }

    pub(super) fn read(&self, now: Instant) -> Option<Pace> {
        let (pace, noted_at) = self.0.filter(|&(_, noted_at)| now - noted_at < IDLE_AFTER)?;
        Some(Pace { over: pace.over + (now - noted_at), ..pace })
    }
}
