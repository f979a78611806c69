//! Expiry's share of the thread. It goes on with no client connected, and clients choose what it costs.
//!
//! Invariant: however many routers and collections there are, each of two *lanes* asks a fifth of the time of the query
//! engine at most, beyond a short burst and one request. Collections that are costly have one, so that the rest do not wait for them.

use std::collections::BTreeSet;
use std::time::Duration;

use waybill_protocol::{Change, CollectionId, Expiry, Instant, Request};

use crate::effort::STEP_WORK_MAX;

/// How long a lane takes to pay for a unit of work, which takes about one.
const NANOSECONDS_PER_WORK: u64 = 5;
/// A lane may be this far in debt, so that a round of ordinary deletes does not rest after each.
const CREDIT: Duration = Duration::from_millis(50);
/// Those that wait look again this far apart, so that a crowd of them is no load either.
const WAKE_SPACING: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct ExpiryShare {
    /// When the ordinary lane and the costly one will have paid for their work.
    paid_at: [Instant; 2],
    last_wake: [Instant; 2],
    /// Their documents have proved costly in this term.
    costly: BTreeSet<CollectionId>,
}

impl ExpiryShare {
    /// When the request is to look again, if it must wait.
    pub(crate) fn rest_before(&mut self, request: &Request, now: Instant) -> Option<Instant> {
        let (_, lane) = self.lane_of(request).filter(|&(_, lane)| self.paid_at[lane] > now + CREDIT)?;
        self.last_wake[lane] = Instant(self.paid_at[lane].0 - CREDIT).max(self.last_wake[lane] + WAKE_SPACING);
        Some(self.last_wake[lane])
    }

    pub(crate) fn charge(&mut self, request: &Request, work: usize, now: Instant) {
        let Some((collection, lane)) = self.lane_of(request) else { return };
        self.paid_at[lane] = self.paid_at[lane].max(now) + Duration::from_nanos(NANOSECONDS_PER_WORK * work as u64);
        if work >= STEP_WORK_MAX {
            self.costly.insert(collection);
        }
    }

    fn lane_of(&self, request: &Request) -> Option<(CollectionId, usize)> {
        let (collection, query) = match request {
            Request::Read(read) => (read.collection.id, &read.query),
            Request::Write(write) => match &write.statements.first()?.change {
                Change::Delete { target, .. } => (write.collection.id, &target.query),
                _ => return None,
            },
            _ => return None,
        };
        Some((collection, usize::from(Expiry::of(query)?.is_costly || self.costly.contains(&collection))))
    }
}
