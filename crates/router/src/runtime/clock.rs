//! The hybrid logical clock that a router's threads share. It is at or above every time that a client has been shown.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::Timestamp;

use crate::error::Cause;

/// How far a client's cluster time may be ahead of this machine's wall clock, as in MongoDB.
const WALL_LEAD_MAX: Duration = Duration::from_secs(365 * 24 * 60 * 60);
/// Or ahead of the times that this router has seen: one wrong clock can carry the whole cluster's beyond that year,
/// and its clients then bring honest times from other routers.
const CLUSTER_LEAD_MAX: Duration = Duration::from_secs(60 * 60);
/// The year 2097. No number of small steps may use the clock up.
const CLIENT_SECONDS_MAX: u32 = 0xF000_0000;

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct SharedClock(AtomicU64);

impl SharedClock {
    pub(crate) fn latest(&self) -> Timestamp {
        Timestamp(self.0.load(SeqCst))
    }

    pub(crate) fn observe(&self, seen: Timestamp) {
        // Reading first leaves the cache line shared when there is nothing to learn.
        if seen > self.latest() {
            self.0.fetch_max(seen.0, SeqCst);
        }
    }

    pub(crate) fn observe_from_client(&self, seen: Timestamp, wall: Timestamp) -> Result<(), Cause> {
        let latest = self.latest();
        let believable = || {
            seen <= wall.after(WALL_LEAD_MAX).max(latest.after(CLUSTER_LEAD_MAX))
                && seen.seconds() <= CLIENT_SECONDS_MAX
        };
        if seen > latest && !believable() {
            let message = format!("the cluster time {seen:?} is too far ahead of this router's, which is {latest:?}");
            return Err(Cause::new(Code::ClusterTimeFailsRateLimiter, message));
        }
        self.observe(seen);
        Ok(())
    }

    pub(crate) fn tick(&self, wall: Timestamp) -> Timestamp {
        let next = |latest: u64| latest.saturating_add(1).max(wall.0);
        let (Ok(before) | Err(before)) = self.0.fetch_update(SeqCst, SeqCst, |latest| Some(next(latest)));
        Timestamp(next(before))
    }
}

#[test]
fn a_cluster_whose_clock_has_jumped_believes_its_own_times() {
    let (clock, wall) = (SharedClock::default(), Timestamp::new(1_800_000_000, 0));
    let jumped = wall.after(2 * WALL_LEAD_MAX);
    assert!(clock.observe_from_client(jumped, wall).is_err());
    clock.observe(jumped);
    assert!(clock.observe_from_client(jumped.after(Duration::from_secs(1)), wall).is_ok());
}
