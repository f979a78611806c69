//! Counting the routers that have stopped one after another. A driver still remembers how slow each made itself seem, so the next
//! must seem slower. The count only steers drivers, so two routers that race may both take the same one.

use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;
use waybill_protocol::{Timestamp, VersionGate};

use super::Admin;
use crate::error::{Cause, Result};

const ID: &str = "routerDrains";
/// Node's driver averages its last ten timings, which are ten seconds apart.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);

impl Admin {
    /// For a router that is about to steer drivers away. Gives how many have done so in an unbroken run before it.
    pub async fn count_drain(&self) -> Result<u32> {
        let count = async {
            if !VersionGate::DRAIN_COUNTS.is_open_at(self.cluster_version().await?) {
                return Ok::<_, Cause>(0);
            }
            let (found, now) = (self.read_catalog(Settings, rawdoc! { "_id": ID }).await?, self.tick());
            let mut before = 0;
            if let Some(last) = found.first().map(|last| trusted(last))
                && now < Timestamp(last.get_i64("at")?.cast_unsigned()).after(REMEMBERED_FOR)
            {
                before = last.get_i64("count")?;
            }
            let change = rawdoc! { "$set": { "at": now.0.cast_signed(), "count": before + 1 } };
            self.upsert_in_catalog(Settings, rawdoc! { "_id": ID }, change).await?;
            Ok(before as u32)
        };
        Ok(count.await?)
    }
}
