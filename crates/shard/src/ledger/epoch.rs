//! The latest epoch that this group has joined. Accepting the loss of a group begins one; see `epochs` in the router's
//! crate.
//!
//! Invariant: nothing is written beneath the start of that epoch any more, and every reply names it.

use waybill_protocol::{Rule, Timestamp};
use waybill_storage::{Store, StoreError};

use crate::base::keys;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::log::outbox::Gate;
use crate::log::overlay::{EntryNumber, Overlay};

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

    /// A router that heard of an epoch which was then rolled back might take the next for no news.
    pub(crate) fn hold_back(&self, gate: Gate) -> Gate {
        gate.not_before(self.logged_in)
    }
}

impl Ledger {
    pub(crate) fn join_epoch(&mut self, env: &Env, log: &mut Log, began: Timestamp) {
        if Some(began) > self.epoch.began {
            if Rule::EpochRaisesClocks.holds() {
                log.observe(began);
                log.cover(env, began);
            }
            log.append_record(keys::EPOCH, &began);
            (self.epoch.began, self.epoch.logged_in) = (Some(began), log.latest());
        }
    }
}
