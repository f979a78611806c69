//! Getting ready to hand over. Open transactions would be lost with this primary, so it takes no new ones and lets
//! the rest finish. Routers keep offering those that it turns away, and give them to its successor.

use crate::log::Log;
use crate::log::overlay::EntryNumber;
use crate::txn::Transactions;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Drain {
    #[default]
    Off,
    /// Some transactions may still be open.
    Finishing,
    /// The last of them had its vote staged in this entry, or before.
    Logging(EntryNumber),
}

impl Transactions {
    pub(crate) fn set_draining(&mut self, is_draining: bool) {
        self.drain = if is_draining { Drain::Finishing } else { Drain::Off };
        self.turned_away = 0;
    }

    /// Whether a handover would now cost no transaction.
    pub(crate) fn poll_drained(&mut self, log: &Log) -> bool {
        if self.drain == Drain::Finishing && self.open.len() == 0 {
            self.drain = Drain::Logging(log.latest());
        }
        matches!(self.drain, Drain::Logging(last) if log.next_to_take().is_none_or(|next| next > last))
    }
}
