//! One request that is under way, and what the groups that watch it have been told.

use std::task::Waker;
use std::time::Duration;

use waybill_protocol::{
    Attempt, DefinitionRequest, Effort, Failure, GroupId, Instant, Keeping, Reply, Request, RouterMessage, Stall,
    Transfer,
};

use super::Watch;
use super::outbox::Outgoing;
use crate::runtime::Backoff;

/// A group says when a write is queued for a lock, and while it is getting on with a long batch. This is for all other waits.
pub(super) const STALLED_AFTER: Duration = Duration::from_millis(50);
/// No turn is this long, since it would depose its primary.
const PATIENCE: Duration = Duration::from_secs(1);
const STALL_REPEAT: Duration = Duration::from_millis(100);
/// After this long, a stall that has not changed is repeated only this often.
const LONG_STALL: Duration = Duration::from_secs(1);

pub(super) struct Flight {
    pub(super) group: GroupId,
    pub(super) message: RouterMessage,
    pub(super) bytes: usize,
    pub(super) waiter: Waiter,
    pub(super) started: Instant,
    /// Then, or when its group last said that it was getting on.
    pub(super) moved_at: Instant,
    pub(super) resend_due: Instant,
    pub(super) resend_after: Backoff,
    pub(super) watch: Option<Watch>,
    pub(super) stall_due: Instant,
    /// What the watching groups were last told.
    pub(super) stall: Stall,
    pub(super) reported_at: Instant,
    /// Why it is known to be waiting: for a lock, for its place in a backlog, or for a handover.
    pub(super) queued: Stall,
    /// What its group last said of its wait for a lock.
    pub(super) lock_stall: Stall,
    /// Its group has lacked a primary, and its waiter has been woken to hear of that.
    pub(super) has_met_outage: bool,
    /// Some copy has left this router.
    pub(super) was_sent: bool,
    pub(super) resends: u32,
    pub(super) effort: Effort,
}

pub(super) enum Waiter {
    Waiting(Option<Waker>),
    Answered(Result<Reply, Failure>),
    /// The request matters, but its answer does not.
    Nobody,
}

impl Flight {
    pub(super) fn is_read(&self) -> bool {
        matches!(self.message, RouterMessage::Request { request: Request::Read(_), .. })
    }

    pub(super) fn is_unanswered(&self) -> bool {
        !matches!(self.waiter, Waiter::Answered(_))
    }

    pub(super) fn is_statement(&self) -> bool {
        matches!(&self.message, RouterMessage::Request { request, .. } if request.demand().is_statement())
    }

    /// Whether it counts on its group to know if its route is stale.
    pub(super) fn is_routed(&self) -> bool {
        let RouterMessage::Request { request, .. } = &self.message else { return false };
        matches!(request, Request::Definition(DefinitionRequest::TallyNow(_) | DefinitionRequest::TallyAt(_)))
            || matches!(request, Request::Transfer(step) if matches!(**step, Transfer::Offer(_) | Transfer::Receive(_) | Transfer::Keeping(Keeping::NoteCopied(_))))
            || request.collection().is_some_and(|collection| !collection.id.is_system())
    }

    pub(super) fn writer(&self) -> Option<Attempt> {
        let is_write = matches!(self.message, RouterMessage::Request { request: Request::Write(_), .. });
        self.watch.as_ref().filter(|_| is_write).map(|watch| watch.attempt)
    }

    pub(super) fn due(&self) -> Instant {
        if self.watch.is_some() { self.stall_due.min(self.resend_due) } else { self.resend_due }
    }

    pub(super) fn review(
        &mut self,
        now: Instant,
        group_is_silent: bool,
        group_is_troubled: bool,
        outbox: &mut Vec<Outgoing>,
    ) {
        let is_excused = self.queued == Stall::Running
            && !group_is_troubled
            && now - self.moved_at < PATIENCE
            && self.watch.as_ref().is_some_and(|watch| watch.is_patient);
        let stall = if is_excused {
            self.stall_due = now + STALLED_AFTER;
            return;
        } else if group_is_silent || self.queued == Stall::Stranded {
            Stall::Stranded
        } else if now - self.moved_at >= STALLED_AFTER {
            Stall::Waiting
        } else {
            self.stall_due = self.moved_at + STALLED_AFTER;
            return;
        };
        self.stall_due = now + STALL_REPEAT;
        if stall != self.stall || now - self.started < LONG_STALL || now - self.reported_at >= LONG_STALL {
            self.reported_at = now;
            self.report(stall, outbox);
        }
    }

    pub(super) fn report(&mut self, stall: Stall, outbox: &mut Vec<Outgoing>) {
        self.stall = stall;
        if let Some(Watch { attempt, groups, .. }) = &self.watch {
            let message = || RouterMessage::Stalled { attempt: *attempt, stall };
            outbox.extend(groups.iter().map(|&group| Outgoing::ToPrimary(group, message())));
        }
    }
}
