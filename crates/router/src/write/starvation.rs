//! A write that must search may find that each document is taken, or put further down its order, before it can lock it. An
//! `updateMany` or a `deleteMany` may find that each time the one that it follows has gone again.
//! Once it has lost for long, it asks the groups for the right of way, so that the collection's later writers wait for it.
//!
//! It gives that back while it is held up itself, and a transaction may then lock its next document. So from then on it also
//! wounds any that began later. It could not make those wait: their clients may be the ones that it is waiting for.

use std::pin::Pin;
use std::time::Duration;

use waybill_catalog::Groups;
use waybill_protocol::{CollectionId, Instant, RightOfWay, RouterMessage, Timestamp};

use super::Writes;

const SPELL_MIN: Duration = Duration::from_millis(50);
const LOOK_AGAIN: Duration = Duration::from_millis(100);

/// Of one write. Dropping it gives the right of way back.
pub(super) struct Starvation {
    worker: Writes,
    collection: CollectionId,
    age: Timestamp,
    count: u32,
    wasted: Duration,
    quickest: Duration,
    spell: Option<Spell>,
    first_asked: Option<Timestamp>,
}

/// What a write's transactions carry, so that its right of way is theirs.
#[derive(Clone, Copy)]
pub(super) struct Seniority {
    pub(super) age: Timestamp,
    /// As in `WriteScope::Transaction`. It is present once the right has been asked for.
    pub(super) wounds_from: Option<Timestamp>,
}

/// It is not much longer than a try has been, in case no word comes of what holds the next one up.
struct Spell {
    groups: Groups,
    lasts: Duration,
    until: Instant,
}

impl Starvation {
    pub(super) fn new(worker: &Writes, collection: CollectionId, age: Timestamp) -> Self {
        let (wasted, quickest) = (Duration::ZERO, Duration::MAX);
        Self { worker: worker.clone(), collection, age, count: 0, wasted, quickest, spell: None, first_asked: None }
    }

    /// For a try that began then, and searched these groups.
    pub(super) fn note(&mut self, began: Instant, groups: Groups) {
        let now = self.worker.now().instant;
        (self.count, self.wasted) = (self.count + 1, self.wasted + (now - began));
        self.quickest = self.quickest.min(now - began);
        if !RightOfWay::is_due(self.count, self.wasted) {
            return;
        }
        let lasts = match &self.spell {
            None => (2 * self.quickest).max(SPELL_MIN),
            Some(spell) if spell.until <= now => 2 * spell.lasts,
            Some(spell) => spell.lasts,
        };
        self.first_asked.get_or_insert_with(|| self.worker.tick());
        self.ask(&groups, lasts);
        self.spell = Some(Spell { groups, lasts, until: now + lasts });
    }

    pub(super) fn seniority(&self) -> Seniority {
        Seniority { age: self.age, wounds_from: self.first_asked }
    }

    /// Waits for a try. The right is given back if one of the groups has no primary, or the write is behind an open
    /// transaction or an overdue decision. Otherwise the collection's writers would all wait for that too.
    pub(super) async fn await_try<F: Future>(&mut self, mut work: Pin<&mut F>) -> F::Output {
        while let Some(spell) = self.spell.as_ref().filter(|spell| self.worker.now().instant < spell.until) {
            let holds_it_up =
                |&group| self.worker.is_troubled(group) || self.worker.is_holding_up(group, self.collection, self.age);
            if spell.groups.iter().any(holds_it_up) {
                self.give_back();
            } else if let Some(output) = self.worker.until(self.worker.now().instant + LOOK_AGAIN, work.as_mut()).await
            {
                return output;
            }
        }
        work.await
    }

    pub(super) fn give_back(&mut self) {
        if let Some(spell) = self.spell.take() {
            self.ask(&spell.groups, Duration::ZERO);
        }
    }

    fn ask(&self, groups: &Groups, lasts: Duration) {
        let right = RightOfWay { collection: self.collection, age: self.age, router: self.worker.router_id(), lasts };
        groups.iter().for_each(|&group| self.worker.tell(group, RouterMessage::RightOfWay(right)));
    }
}

impl Drop for Starvation {
    fn drop(&mut self) {
        self.give_back();
    }
}
