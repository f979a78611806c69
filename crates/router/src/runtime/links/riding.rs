//! Sending the requests that nobody waits for, and seeing that none is held for long; see `runtime::riders`.

use waybill_protocol::{GroupId, Instant, RequestId, Rider, RouterMessage, TransactionId, request};

use super::outbox::Outgoing;
use super::{Links, NodeId};
use crate::runtime::ClaimTime;

impl Links {
    /// Whether the primary is answering, and was sent something at least this often between the last two pings.
    pub(crate) fn is_busy(&self, group: GroupId, departures_min: u32) -> bool {
        !self.removed.contains(&group)
            && self.groups.get(&group).is_some_and(|group| {
                group.troubled_since.is_none() && group.riders.departures_between_pings() >= departures_min
            })
    }

    /// Only for a group that `is_busy`. The reply rides in any case, so the lack of one is not taken for silence.
    pub(crate) fn send_riding_decision(
        &mut self,
        now: Instant,
        group: GroupId,
        decide: request::Decide,
        is_awaited: bool,
    ) -> RequestId {
        let rider = Rider::Decide(decide);
        let id = self.begin_flight(now, group, rider.to_request(), None, now);
        self.hold(now, group, RouterMessage::Rider { id, rider });
        if is_awaited || self.groups.get(&group).is_some_and(|group| group.riders.are_decisions_awaited(now)) {
            self.send_riders(group);
        }
        id
    }

    /// It is dropped if the group has no primary, or loses it first.
    pub(crate) fn send_riding_claim(&mut self, now: Instant, group: GroupId, write: TransactionId) {
        if self.groups.get(&group).is_some_and(|group| group.primary.is_some()) {
            self.last_id.0 += 1;
            self.hold(now, group, RouterMessage::Rider { id: self.last_id, rider: Rider::Claim(write) });
        }
    }

    pub(crate) fn claim_time(&self, now: Instant, group: GroupId) -> Option<ClaimTime> {
        self.groups.get(&group)?.claim_times.expected(now)
    }

    pub(crate) fn handle_decision_awaited(&mut self, now: Instant, from: NodeId) {
        self.groups.get_mut(&from.group).into_iter().for_each(|group| group.riders.note_decision_awaited(now));
        self.send_riders(from.group);
    }

    pub(crate) fn riders_due(&self) -> Option<Instant> {
        self.riders_due.front().map(|&(due, _)| due)
    }

    /// It also passes over those that have left, so that the thread is not woken for them.
    pub(super) fn send_overdue_riders(&mut self, now: Instant) {
        while let Some(&(due, group)) = self.riders_due.front() {
            if self.groups.get(&group).is_some_and(|group| group.riders.due() == Some(due)) {
                if now < due {
                    return;
                }
                self.send_riders(group);
            }
            self.riders_due.pop_front();
        }
    }

    fn hold(&mut self, now: Instant, group: GroupId, request: RouterMessage) {
        let due = self.groups.get_mut(&group).and_then(|group| group.riders.hold(now, request));
        self.riders_due.extend(due.map(|due| (due, group)));
    }

    fn send_riders(&mut self, group: GroupId) {
        let carrier = self.groups.get_mut(&group).and_then(|group| group.riders.take_carrier());
        self.outbox.extend(carrier.map(|carrier| Outgoing::ToPrimary(group, carrier)));
    }
}
