//! The hybrid logical clock that a router's threads share. It is at or above every time that a client has been shown.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::Timestamp;

use crate::error::Cause;

/// Far more than any honest skew, and far less than would use the clock up.
const CLIENT_LEAD_MAX: Duration = Duration::from_secs(30 * 24 * 60 * 60);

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
        if seen > self.latest() && seen > wall.after(CLIENT_LEAD_MAX) {
            let message = format!("the cluster time {seen:?} is more than 30 days ahead of this router's clock");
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
