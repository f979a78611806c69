//! A slow queue, for commands that cost more than their users have any right to. No role is needed to open a transaction,
//! which takes memory, or to ask for a status, which leaves a record for good.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use waybill_document::{Code, Error, Result};
use waybill_protocol::Instant;

const SPACING_MS: u64 = 10;
const WAIT_MAX_MS: u64 = 10_000;

/// When the next turn is, in milliseconds.
#[derive(Default)]
pub(crate) struct Ration(AtomicU64);

impl Ration {
    /// How long to wait for it.
    pub(crate) fn take_turn(&self, now: Instant) -> Result<Duration> {
        let now = now.0.as_millis() as u64;
        let take = |turn: u64| (turn <= now + WAIT_MAX_MS).then(|| turn.max(now) + SPACING_MS);
        match self.0.fetch_update(Relaxed, Relaxed, take) {
            Ok(turn) => Ok(Duration::from_millis(turn.saturating_sub(now))),
            Err(_) => Err(Error::new(
                Code::IngressRequestRateLimitExceeded,
                "users who may not write send too many such commands",
            )),
        }
    }
}
