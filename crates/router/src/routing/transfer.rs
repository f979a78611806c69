//! Requests that copy ranges, receipts and claim replicas from one group to another.

use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::{Ask, GroupId, Instant};

use super::Routing;
use crate::error::Cause;

const REST_FACTOR: u32 = 2;

const REST_MAX: Duration = Duration::from_millis(10);

impl Routing {
    /// For long work beside live traffic. The rest grows with the step's time, so the work slows as the groups do.
    pub(crate) async fn rest_after(&self, began: Instant) {
        self.sleep((REST_FACTOR * (self.now().instant - began)).min(REST_MAX)).await;
    }

    pub(crate) async fn transfer<Q: Ask>(&self, group: GroupId, step: Q) -> Result<Q::Reply, Cause> {
        self.call(group, step, None)
            .answer()
            .await
            .result
            .map_err(|failure| failure.into_error().unwrap_or_else(called_off))
    }
}

pub(crate) fn called_off() -> Cause {
    Cause::new(Code::Interrupted, "the move was called off")
}
