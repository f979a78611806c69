//! A write that must search may find that each document is taken, or put further down its order, before it can lock it.
//! Once it has lost for long, it asks the groups for the right of way, so that the collection's later writers wait for it.

use std::time::Duration;

use waybill_catalog::Groups;
use waybill_protocol::{CollectionId, Instant, RightOfWay, RouterMessage, Timestamp};

use crate::Worker;

/// It holds up others only after this many lost tries, which have taken this long together.
const LOSSES_BORNE: (u32, Duration) = (3, Duration::from_secs(5));
const SPELL_MIN: Duration = Duration::from_millis(50);

/// Of one write. Dropping it gives the right of way back.
pub(super) struct Losses {
    worker: Worker,
    collection: CollectionId,
    age: Timestamp,
    count: u32,
    wasted: Duration,
    quickest: Duration,
    spell: Option<Spell>,
}

/// It is not much longer than a try should be, so that one which meets an outage or an idle transaction spreads neither.
struct Spell {
    groups: Groups,
    lasts: Duration,
    until: Instant,
}

impl Losses {
    pub(super) fn new(worker: &Worker, collection: CollectionId, age: Timestamp) -> Self {
        let (wasted, quickest) = (Duration::ZERO, Duration::MAX);
        Self { worker: worker.clone(), collection, age, count: 0, wasted, quickest, spell: None }
    }

    /// For a try that began then, and searched these groups.
    pub(super) fn note(&mut self, began: Instant, groups: Groups) {
        let now = self.worker.now().instant;
        (self.count, self.wasted) = (self.count + 1, self.wasted + (now - began));
        self.quickest = self.quickest.min(now - began);
        if self.count < LOSSES_BORNE.0 || self.wasted < LOSSES_BORNE.1 {
            return;
        }
        let lasts = match &self.spell {
            None => (2 * self.quickest).max(SPELL_MIN),
            Some(spell) if spell.until <= now => 2 * spell.lasts,
            Some(spell) => spell.lasts,
        };
        self.ask(&groups, lasts);
        self.spell = Some(Spell { groups, lasts, until: now + lasts });
    }

    fn ask(&self, groups: &Groups, lasts: Duration) {
        let right = RightOfWay { collection: self.collection, age: self.age, router: self.worker.process().id, lasts };
        groups.iter().for_each(|&group| self.worker.tell(group, RouterMessage::RightOfWay(right)));
    }
}

impl Drop for Losses {
    fn drop(&mut self) {
        self.spell.iter().for_each(|spell| self.ask(&spell.groups, Duration::ZERO));
    }
}
