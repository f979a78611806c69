//! What a reply must wait for before it is sent. A handler names it, and the outbox sees to it.

use waybill_protocol::{LinkId, NodeMessage, Rule};

use crate::base::wait::Round;
use crate::log::Log;
use crate::log::outbox::Gate;
use crate::log::overlay::EntryNumber;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Safety {
    /// It shows nothing that could be rolled back.
    Now,
    /// The entries that the request has seen must be majority-committed.
    Seen,
    /// So must all that has been staged.
    Logged,
    /// As `Logged`, and this member must still have led after the request arrived.
    Fresh,
    /// The same check of the lead, after `Seen`.
    FreshlySeen,
    /// That check alone.
    Leading,
    /// As `Logged` or `Fresh`, but no client is waiting, so the entry may linger until other traffic carries it.
    Unhurried { is_fresh: bool },
}

impl Log {
    /// Asked once the request has run, before any other does.
    pub(crate) fn gate(&mut self, safety: Safety) -> Gate {
        let seen = || if Rule::HideOverlay.holds() { self.overlay.take_seen() } else { EntryNumber::NONE };
        let (entry, checks_lead) = match safety {
            Safety::Now => (EntryNumber::NONE, false),
            Safety::Seen => (seen(), false),
            Safety::Logged => (self.overlay.latest(), false),
            Safety::Fresh => (self.overlay.latest(), true),
            Safety::FreshlySeen => (seen(), true),
            Safety::Leading => (EntryNumber::NONE, true),
            Safety::Unhurried { is_fresh } => (self.overlay.latest(), is_fresh),
        };
        let round =
            if checks_lead && Rule::ConfirmLeadership.holds() { self.outbox.request_round() } else { Round::default() };
        Gate { entry, round, patient: matches!(safety, Safety::Unhurried { .. }), rides: false }
    }

    pub(crate) fn reply(&mut self, link: LinkId, reply: NodeMessage, gate: Gate) {
        let latest = self.overlay.latest();
        assert!(gate.entry <= latest, "a reply would wait for ever for {:?}, beyond {latest:?}", gate.entry);
        self.outbox.send(link, reply, gate);
    }

    /// For a message that answers no request, and on which no answer rests.
    pub(crate) fn notify(&mut self, link: LinkId, message: NodeMessage) {
        self.outbox.send(link, message, Gate::default());
    }

    /// As `notify`, in the same packet as a reply that is `Logged`.
    pub(crate) fn notify_once_logged(&mut self, link: LinkId, message: NodeMessage) {
        self.outbox.send(link, message, Gate::default().not_before(self.overlay.latest()));
    }
}
