//! What the gate asks of the requests that are in flight.

use std::time::Duration;

use waybill_protocol::{GroupId, Instant, LARGE_MESSAGE_BYTES, RequestId, Stall};

use super::Links;

impl Links {
    pub(crate) fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Counts the reads and writes that the group has been sent, but for those that are waiting for locks.
    pub(crate) fn running_statements(&self, group: GroupId) -> usize {
        let flights = self.flights.unanswered_by(group).into_iter().filter_map(|id| self.flights.get(id));
        flights.filter(|flight| flight.is_statement() && flight.lock_stall == Stall::Running).count()
    }

    /// For how long the request has been out, if that says anything of its path: it must be small, and have been sent just once.
    pub(crate) fn time_out(&self, now: Instant, group: GroupId, id: RequestId) -> Option<Duration> {
        let flight = self.flights.get(id).filter(|flight| flight.group == group)?;
        let is_telling = flight.resends == 0 && !flight.has_met_outage && flight.bytes < LARGE_MESSAGE_BYTES;
        is_telling.then(|| now - flight.started)
    }

    pub(crate) fn awaits_lock(&self, id: RequestId) -> bool {
        self.flights.get(id).is_some_and(|flight| flight.lock_stall != Stall::Running)
    }
}
