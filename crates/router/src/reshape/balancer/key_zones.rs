//! Balancing a collection that has key zones. Each zone is evened out by itself over its own groups, and what is in none
//! over all. A group that holds a zone's keys from outside it is drained of them.
//!
//! Groups count only whole collections, so a zone's sizes take a survey. That is repeated only once something has changed.

use std::collections::BTreeMap;

use waybill_catalog::{CollectionEntry, ZonePart};
use waybill_protocol::GroupId;

use super::{Leeway, Rounds, SMALL_BYTES};
use crate::error::Cause;
use crate::reshape::census::{Census, takers_of};
use crate::reshape::jobs::Subject;
use crate::reshape::plan::Outlook;

/// A collection is surveyed again when a group's share has changed by this part.
const CHANGE_PART: u64 = 8;

pub(super) type Sizes = BTreeMap<GroupId, u64>;

impl Rounds {
    /// As `consider_moves`.
    pub(super) fn consider_zones(&self, census: &Census, entry: &CollectionEntry) -> Result<bool, Cause> {
        let mut parts = entry.zone_parts(&census.groups)?;
        let sizes: Sizes = census.groups.iter().map(|it| (it.id, census.holdings.bytes(it.id, entry.id))).collect();
        let (takers, is_urgent) = (takers_of(&parts), parts.iter().any(ZonePart::must_move));
        let is_light = sizes.values().all(|&bytes| bytes < SMALL_BYTES);
        let has_room =
            |&group: &GroupId| self.jobs.borrow().has_room_in(group, is_light, Subject::Collection(entry.id));
        if !entry.moves.running.is_empty() || !sizes.keys().all(has_room) {
            return Ok(true);
        }
        let is_as_surveyed =
            self.memory.borrow().surveyed.get(&entry.id).is_some_and(|(then, _)| is_near(then, &sizes));
        if !is_urgent && (self.was_just_placed_by_hand(entry) || is_as_surveyed && entry.was_evened_over(&takers)) {
            return Ok(false);
        }
        parts.retain(|part| if is_urgent { part.must_move() } else { part.takers.len() > 1 });
        let leeway = Leeway { collection: entry.id, is_light, is_held: is_urgent };
        self.start_on(entry, async move |this, mut entry| {
            let mut is_even = !is_urgent;
            for part in parts {
                let outlook = this.survey(&entry, part).await?;
                let is_uneven = outlook.next_shift(|_| true, |_| true).is_some();
                entry = this.begin_moves(entry, outlook, leeway).await?;
                // That a group has no cut in this zone says nothing of the next.
                let uncuttable = &mut this.memory.borrow_mut().uncuttable;
                is_even &= uncuttable.extract_if(.., |(id, _), _| *id == entry.id).count() > 0 || !is_uneven;
            }
            if is_even
                && entry.moves.running.is_empty()
                && (entry.was_evened_over(&takers) || this.worker.store_entry(&entry.evened_over(&takers)).await?)
            {
                this.memory.borrow_mut().surveyed.insert(entry.id, (sizes, entry.layout.key_fields()));
            }
            Ok(())
        });
        Ok(true)
    }

    async fn survey(&self, entry: &CollectionEntry, part: ZonePart) -> Result<Outlook, Cause> {
        let mut sizes = Sizes::new();
        for &owner in &part.owners {
            for run in entry.runs_within(owner, Some(&part))? {
                *sizes.entry(owner).or_default() += self.worker.weigh(entry, owner, &run.keys).await?;
            }
        }
        Ok(Outlook::of_part(part, &sizes))
    }
}

fn is_near(then: &Sizes, now: &Sizes) -> bool {
    now.iter().all(|(group, now)| {
        then.get(group).is_some_and(|&then| now.abs_diff(then) <= (then / CHANGE_PART).max(SMALL_BYTES))
    })
}
