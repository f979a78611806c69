//! When the cluster was last backed up, for the console and an alert. `waybill backup` says so as it ends, and
//! with `--follow` as it goes. Also which restore several machines last shared, so that none of them waits for one that has ended.

use std::pin::pin;
use std::time::Duration;

use bson::{DateTime, rawdoc};
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;

use super::Admin;
use crate::error::Result;

const ID: &str = "lastBackup";
const RESTORE_ID: &str = "lastSharedRestore";
const PATIENCE: Option<Duration> = Some(Duration::from_secs(3));

pub struct LastBackup {
    /// Of either kind.
    pub taken: Option<DateTime>,
    /// How far a continuous one has come.
    pub archived: Option<DateTime>,
}

impl Admin {
    /// A date in the future would hide every later lapse, so it counts as now.
    pub async fn note_backup(&self, taken: DateTime, is_continuous: bool) -> Result<()> {
        let taken = taken.min(self.date());
        let change = match is_continuous {
            true => rawdoc! { "$max": { "taken": taken, "archived": taken } },
            false => rawdoc! { "$max": { "taken": taken } },
        };
        Ok(self
            .time_limit(PATIENCE)
            .apply(pin!(self.upsert_in_catalog(Settings, rawdoc! { "_id": ID }, change)))
            .await?)
    }

    /// The name that `waybill restore` gave its backup, which `next` then replaces. Empty if there is none.
    pub async fn last_shared_restore(&self, next: Option<&str>) -> Result<String> {
        let found = self.read_catalog(Settings, rawdoc! { "_id": RESTORE_ID }).await?;
        if let Some(backup) = next {
            self.upsert_in_catalog(Settings, rawdoc! { "_id": RESTORE_ID }, rawdoc! { "backup": backup }).await?;
        }
        Ok(found.first().and_then(|stored| trusted(stored).get_str("backup").ok()).unwrap_or_default().to_owned())
    }

    pub async fn last_backup(&self) -> Result<LastBackup> {
        let found = self.time_limit(PATIENCE).apply(pin!(self.read_catalog(Settings, rawdoc! { "_id": ID }))).await?;
        let date = |name| found.first().and_then(|stored| trusted(stored).get_datetime(name).ok());
        Ok(LastBackup { taken: date("taken"), archived: date("archived") })
    }
}
