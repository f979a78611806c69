//! Giving a zone a range, while another router may be taking out its last group.
//!
//! Invariant: no range is stored in a zone that has no group, wherever either router dies. The giver notes which revision of which
//! entry it means to follow, and then cancels any claim on a group of the zone; see `leaving`. The taker claims its group, revises
//! each entry that is noted, and then lists the ranges. So either the claim or the giver's write fails, or the range is seen.

use bson::rawdoc;
use waybill_catalog::CollectionEntry;
use waybill_catalog::SystemCollection::Counters;
use waybill_document::trusted;

use super::Ddl;
use crate::error::Cause;

const PREFIX: &str = "zoneIntent";

impl Ddl {
    /// As `store_without_moves`. `None` if the zone has no group.
    pub(super) async fn store_in_zone(
        &self,
        zone: &str,
        entry: &CollectionEntry,
        next: &CollectionEntry,
    ) -> Result<Option<bool>, Cause> {
        let (id, revision) = (format!("{PREFIX}.{:x}", self.random()), entry.revision.cast_signed());
        let intent = rawdoc! { "_id": id.as_str(), "zone": zone, "ns": entry.namespace.as_str(), "revision": revision };
        self.insert_in_catalog(Counters, intent).await?;
        let is_stored = match self.keep_a_group_in(zone).await? {
            true => Some(self.store_without_moves(entry, next).await?),
            false => None,
        };
        // One that is left over only costs a taker a look.
        self.with_reserve().delete_from_catalog(Counters, rawdoc! { "_id": id }).await.ok();
        Ok(is_stored)
    }

    /// Each range that was on its way to the zone has then been stored, or never will be.
    pub(super) async fn settle_zone_intents(&self, zone: &str) -> Result<(), Cause> {
        let intents = rawdoc! { "_id": { "$gt": format!("{PREFIX}."), "$lt": format!("{PREFIX}/") }, "zone": zone };
        for intent in self.read_catalog(Counters, intents).await? {
            let intent = trusted(&intent);
            let revision = intent.get_i64("revision")?.cast_unsigned();
            while let Some(route) = self.load_route(intent.get_str("ns")?).await?
                && route.entry().revision == revision
                && !self.store_entry(&route.entry().revised()).await?
            {}
            self.delete_from_catalog(Counters, rawdoc! { "_id": intent.get_str("_id")? }).await?;
        }
        Ok(())
    }

    async fn keep_a_group_in(&self, zone: &str) -> Result<bool, Cause> {
        while let Some(group) = self.load_groups().await?.iter().find(|group| group.key_zones.contains(zone)) {
            if self.rely_on(group.id, &rawdoc! { "key_zones": zone }).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
