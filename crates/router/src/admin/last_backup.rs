//! When the cluster was last backed up, for the console and an alert. `waybill backup` says so as it ends.

use std::pin::pin;
use std::time::Duration;

use bson::{DateTime, rawdoc};
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;

use super::Admin;
use crate::error::Result;

const ID: &str = "lastBackup";
const PATIENCE: Option<Duration> = Some(Duration::from_secs(3));

impl Admin {
    /// A date in the future would hide every later lapse, so it counts as now.
    pub async fn note_backup(&self, taken: DateTime) -> Result<()> {
        let change = rawdoc! { "$max": { "taken": taken.min(self.date()) } };
        Ok(self
            .time_limit(PATIENCE)
            .apply(pin!(self.upsert_in_catalog(Settings, rawdoc! { "_id": ID }, change)))
            .await?)
    }

    pub async fn last_backup(&self) -> Result<Option<DateTime>> {
        let found = self.time_limit(PATIENCE).apply(pin!(self.read_catalog(Settings, rawdoc! { "_id": ID }))).await?;
        Ok(found.first().and_then(|stored| trusted(stored).get_datetime("taken").ok()))
    }
}
