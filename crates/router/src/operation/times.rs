//! The times that clients are shown and bring back.
//!
//! Invariant: no client moves the cluster's clock beyond where a router or a group has had it. A time ahead of this
//! router's is believed only if a router signed that very time. Any other is waited for, briefly, and then refused.

use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::Timestamp;

use super::{Context, Mode, Operations};
use crate::error::{Advice, Cause, Error, Result, is_outage};

/// An honest client may pass `afterClusterTime` along without the signed time. Groups' pings bring it here soon.
const UNSIGNED_WAIT_MAX: Duration = Duration::from_secs(2);
const UNSIGNED_PAUSE: Duration = Duration::from_millis(5);

impl Operations {
    /// As `try_observe`, once that has failed, for a command that cannot go on without the time.
    pub async fn observe(&self, time: Timestamp, signature: Option<&[u8]>, context: Context) -> Result<()> {
        if let Err(cause) = self.time_limit(context.time_limit).apply(std::pin::pin!(self.load_key())).await {
            // Without the key, this router has run nothing of the client's.
            let advice = match context.mode {
                _ if !is_outage(cause.code) => Advice::None,
                Mode::Transaction { start: true, .. } => Advice::HangUp,
                Mode::Retryable { .. } => Advice::RepeatWrite,
                _ => Advice::None,
            };
            return Err(Error { cause, advice });
        }
        let give_up_at = self.now().instant + UNSIGNED_WAIT_MAX;
        while !self.try_observe(time, signature) {
            if self.now().instant >= give_up_at {
                return Err(self.unproven(time).into());
            }
            self.sleep(UNSIGNED_PAUSE).await;
        }
        Ok(())
    }

    fn unproven(&self, time: Timestamp) -> Cause {
        let own = self.floor();
        let message = format!("the time {time:?} is ahead of the cluster's, {own:?}, and no router has signed it");
        Cause::new(Code::ClusterTimeFailsRateLimiter, message)
    }
}
