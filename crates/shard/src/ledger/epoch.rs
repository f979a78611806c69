//! The latest epoch that this group has joined. Accepting the loss of a group begins one; see `epochs` in the router's crate.
//!
//! Invariant: nothing is written beneath the start of that epoch any more, and every reply names it.

use waybill_protocol::{Now, Rule, Timestamp};
use waybill_storage::{Store, StoreError};

use crate::log::keys;
use crate::log::outbox::Gate;
use crate::log::overlay::{EntryNumber, Overlay};
use crate::log::timeline::Timeline;

pub(crate) struct Epoch {
    began: Option<Timestamp>,
    logged_in: EntryNumber,
}

impl Epoch {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self { began: Overlay::default().view(store).record(keys::EPOCH)?, logged_in: EntryNumber::NONE })
    }

    pub(crate) fn began(&self) -> Option<Timestamp> {
        self.began
    }

    pub(crate) fn join(&mut self, overlay: &mut Overlay, timeline: &mut Timeline, now: Now, began: Timestamp) {
        if Some(began) > self.began {
            if Rule::EpochRaisesClocks.holds() {
                timeline.observe(began);
                timeline.cover(overlay, now, began);
            }
            overlay.log_record(keys::EPOCH, &began);
            (self.began, self.logged_in) = (Some(began), overlay.latest());
        }
    }

    /// A router that heard of an epoch which was then rolled back might take the next for no news.
    pub(crate) fn hold_back(&self, gate: Gate) -> Gate {
        Gate { entry: gate.entry.max(self.logged_in), ..gate }
    }
}
