//! A ration of log lines about what unauthenticated clients do, so that they cannot fill the disk with them.

use std::time::{Duration, Instant};

const LINES_AT_ONCE: u32 = 10;
const RENEW_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Complaints {
    renew_at: Option<Instant>,
    left: u32,
    unlogged: u64,
}

impl Complaints {
    /// If there is a line to spare, how many have gone unlogged since the last.
    pub(crate) fn allow(&mut self, now: Instant) -> Option<u64> {
        if self.renew_at.is_none_or(|due| due <= now) {
            (self.renew_at, self.left) = (Some(now + RENEW_EVERY), LINES_AT_ONCE);
        }
        if self.left == 0 {
            self.unlogged += 1;
            return None;
        }
        self.left -= 1;
        Some(std::mem::take(&mut self.unlogged))
    }
}
