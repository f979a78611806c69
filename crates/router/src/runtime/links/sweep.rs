//! When requests are sent again, and when they are given up.

use std::time::Duration;

use waybill_catalog::GroupEntry;
use waybill_document::Code;
use waybill_protocol::{GroupId, Instant, RouterMessage, Stall};

use super::flight::Waiter;
use super::outbox::Outgoing;
use super::{Links, NodeId, cut_off, usurped};
use crate::error::Cause;
use crate::runtime::Backoff;

pub(super) const SWEEP_GAP: Duration = Duration::from_millis(5);
/// With thousands in flight the gap widens, or sweeping a backlog would take the time that is needed to drain it.
const SWEEP_GAP_PER_FLIGHT: Duration = Duration::from_micros(15);
/// Complaints of a silent primary must still come often enough to count.
const SWEEP_GAP_MAX: Duration = Duration::from_millis(40);
/// Links lose messages only when they break, which is noticed. So this is a last resort, and doubles each time.
pub(super) const RESEND_AFTER: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(4));
const BACKLOG_AT_ONCE: u32 = 64;
const BACKLOG_SPACING: Duration = Duration::from_micros(600);
const BACKLOG_TIME_MAX: Duration = Duration::from_secs(2);
/// A request that nobody waits for may be all that frees a transaction's locks before they lapse by themselves.
const DETACHED_WAIT: Duration = Duration::from_secs(60);
/// Requests fail this long after a router that is cut off begins to give up, and drivers retry them elsewhere.
const CUT_OFF_WAIT: Duration = Duration::from_millis(400);

impl Links {
    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.sweep_due.filter(|_| !self.flights.is_empty()).map(|due| due.max(self.rested_at))
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        if now < self.rested_at || self.sweep_due.take_if(|due| *due <= now).is_none() {
            return;
        }
        self.rested_at = now + (SWEEP_GAP_PER_FLIGHT * self.flights.len() as u32).min(SWEEP_GAP_MAX);
        let mut expired = Vec::new();
        for (&id, flight) in self.flights.iter_mut().filter(|(_, flight)| flight.is_unanswered()) {
            let serving =
                self.groups.get(&flight.group).filter(|it| !(it.awaits_reconciliation() && flight.is_routed()));
            let troubled_since = serving.map_or(Some(flight.started), |group| group.troubled_since);
            let is_detached = matches!(flight.waiter, Waiter::Nobody);
            let patience = if is_detached { self.election_wait.max(DETACHED_WAIT) } else { self.election_wait };
            let has_lasted =
                |since: Option<Instant>, span| since.is_some_and(|it| now - it.max(flight.started) >= span);
            if has_lasted(troubled_since, patience) || !is_detached && has_lasted(self.giving_up_since, CUT_OFF_WAIT) {
                expired.push((id, flight.group));
                continue;
            }
            if troubled_since.is_some()
                && !std::mem::replace(&mut flight.has_met_outage, true)
                && let Waiter::Waiting(Some(waker)) = &flight.waiter
            {
                waker.wake_by_ref();
            }
            if now >= flight.resend_due {
                flight.resend_after.double();
                flight.resend_due = now + flight.resend_after.pause();
                self.outbox.push(Outgoing::Request(id));
            }
            if now >= flight.stall_due {
                let is_silent = self.groups.get(&flight.group).is_none_or(|group| group.is_silent(now));
                flight.review(now, is_silent, troubled_since.is_some(), &mut self.outbox);
            }
            let mut due = flight.due();
            if let Some(group) = self.groups.get_mut(&flight.group) {
                let (id, term) = (flight.group, group.term);
                let complaint =
                    |member| Outgoing::ToMember(NodeId { group: id, member }, RouterMessage::Unanswered { term });
                self.outbox.extend(group.complain(now).map(complaint));
                due = group.complaint_due().map_or(due, |complaint| complaint.min(due));
            }
            let due = due.max(now + SWEEP_GAP);
            self.sweep_due = Some(self.sweep_due.map_or(due, |earlier| earlier.min(due)));
        }
        for (id, group) in expired {
            let (name, wait) = (GroupEntry::name_of(group), self.election_wait);
            let cause = match self.cut_off_since {
                Some(_) => cut_off(),
                None if self.is_usurped(group) => Cause::new(Code::HostUnreachable, usurped(group)),
                None if self.awaits_reconciliation(group) && !self.is_troubled(group) => {
                    let message =
                        format!("group {name} was vouched for, and has yet to be reconciled with the catalog");
                    Cause::new(Code::HostUnreachable, message)
                }
                None => Cause::new(Code::HostUnreachable, format!("group {name} has had no primary for {wait:?}")),
            };
            self.answer(id, Err(cause.into()));
        }
    }

    /// In their first order, which is their order in queues for locks. Statements are spread out: all at once, they
    /// and the reruns that they cause would hold up this router's work for every other group.
    pub(super) fn resend_backlog(&mut self, now: Instant, group: GroupId) {
        let backlog = self.flights.unanswered_by(group);
        let spacing = BACKLOG_SPACING.min(BACKLOG_TIME_MAX / backlog.len().max(1) as u32);
        for (place, id) in (0u32..).zip(backlog) {
            let Some(flight) = self.flights.get_mut(id) else { continue };
            flight.resend_after = RESEND_AFTER;
            if place > BACKLOG_AT_ONCE && flight.is_statement() {
                (flight.resend_due, flight.queued) = (now + spacing * (place - BACKLOG_AT_ONCE), Stall::Stranded);
            } else {
                flight.resend_due = now + RESEND_AFTER.pause();
                self.outbox.push(Outgoing::Request(id));
            }
        }
        self.sweep_by(now + SWEEP_GAP);
    }

    pub(super) fn sweep_by(&mut self, due: Instant) {
        self.sweep_due = Some(self.sweep_due.map_or(due, |earlier| earlier.min(due)));
    }
}
