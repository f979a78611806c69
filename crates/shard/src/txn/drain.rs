//! Getting ready to hand over. Open transactions would be lost with this primary, so it takes no new ones and lets
//! the rest finish. Routers keep offering those that it turns away, and give them to its successor.

use waybill_protocol::Instant;

use crate::log::overlay::EntryNumber;
use crate::shard::Shard;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Drain {
    #[default]
    Off,
    /// Some transactions may still be open.
    Finishing,
    /// The last of them had its vote staged in this entry, or before.
    Logging(EntryNumber),
}

impl Shard {
    /// Everything else is still served: routers resend it to a successor, unknown to their clients.
    pub fn set_draining(&mut self, is_draining: bool) {
        self.drain = if is_draining { Drain::Finishing } else { Drain::Off };
        self.turned_away = 0;
    }

    /// What the drain has cost so far.
    pub fn turned_away(&self) -> u32 {
        self.turned_away
    }

    pub fn oldest_open_began(&self) -> Option<Instant> {
        self.open.first_began()
    }

    /// Whether a handover would now cost no transaction.
    pub fn poll_drained(&mut self) -> bool {
        if self.drain == Drain::Finishing && self.open.len() == 0 {
            self.drain = Drain::Logging(self.overlay.latest());
        }
        matches!(self.drain, Drain::Logging(last) if self.overlay.next_to_take().is_none_or(|next| next > last))
    }
}
