//! Work that gives way to clients' writes while the log is behind, but not for as long as they keep coming.
//!
//! Invariant: above its mark, it has one step at a time on its way to the store. So it ends, and the overlay stays
//! bounded.

use std::time::Duration;

use waybill_protocol::Instant;

use crate::admission::StoreLag;

const REST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Deference {
    /// Since when it has given way, and the latest entry then, which its last step is no later than.
    resting: Option<(Instant, u64)>,
}

impl Deference {
    /// If it may, the caller takes one step.
    pub(super) fn may_step(&mut self, lag: StoreLag, mark_bytes: usize, now: Instant) -> bool {
        let (since, entry) = *self.resting.get_or_insert((now, lag.staged_entry));
        let may_step = lag.bytes <= mark_bytes || now - since >= REST && lag.applied_entry >= entry;
        self.resting.take_if(|_| may_step);
        may_step
    }
}
