//! Growing and shrinking a live cluster: moving ranges, choosing which to move, and removing groups.
//!
//! Invariant: as for every change to the catalog, a router may die at any step. A move that has lost its router holds
//! up no request, and is resumed by the balancer, or by whoever wants to move the same keys.

mod balancer;
mod bookmark;
mod carry;
mod census;
mod jobs;
mod load;
mod moves;
mod plan;
mod precedence;
mod progress;
mod removal;
mod settings;
mod spacing;
pub(crate) mod spread;
mod survey;
mod usage;

use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::{Ask, GroupId, Instant};

pub(crate) use self::bookmark::{Bookmark, PAGES_AT_ONCE};
pub use self::load::Sparing;
pub use self::progress::{BalancerStatus, MoveProgress};
pub use self::removal::{Removal, RemovalState};
pub use self::settings::BalancerSettings;
pub(crate) use self::spacing::Spacing;
pub use self::usage::Share;
use crate::Worker;
use crate::error::Cause;

/// How many of the balancer's moves a group takes part in at once, not counting those of small collections.
pub(crate) const MOVES_PER_GROUP: usize = 4;
const REST_FACTOR: u32 = 2;
const REST_MAX: Duration = Duration::from_millis(10);

impl Worker {
    /// For long work beside live traffic. The rest grows with the step's time, so the work slows as the groups do.
    async fn rest_after(&self, began: Instant) {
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

fn called_off() -> Cause {
    Cause::new(Code::Interrupted, "the move was called off")
}
