//! Reading the cluster's version. `ddl/version.rs` raises it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;
use waybill_protocol::{GroupId, NEWEST_FORMAT, OLDEST_FORMAT, VersionGate, request};

use super::{Chore, Routing};
use crate::error::Cause;
use crate::runtime::lock;

pub(crate) const CLUSTER_VERSION_ID: &str = "clusterVersion";
const ASKING_PERIOD: Duration = Duration::from_secs(1);

impl Routing {
    /// For work that must not ask the catalog each time, nor wait while it is silent. So it may be too low.
    pub(crate) async fn recent_cluster_version(&self) -> u32 {
        let (known, due) = (&self.process().cluster_version, &self.process().version_due);
        if known.load(Relaxed) < NEWEST_FORMAT && self.now().instant >= *lock(due) {
            // A new cluster's version rises as its first group is added, and its first writes must not go by the old one.
            let is_founded = !self.directory().groups().is_empty();
            self.unless_silent(&[GroupId::CATALOG], self.cluster_version()).await;
            if is_founded {
                *lock(due) = self.now().instant + ASKING_PERIOD;
            }
        }
        known.load(Relaxed)
    }

    /// For the gates that go by `has_found_open`. Nobody waits for it.
    pub(crate) fn learn_cluster_version(&self) {
        if self.process().cluster_version.load(Relaxed) < NEWEST_FORMAT {
            self.start_chore(Chore::LearnVersion, async |worker| {
                worker.recent_cluster_version().await;
                Ok(())
            });
        }
    }

    /// It needs the catalog only until this router has found the gate open.
    pub(crate) async fn is_open(&self, gate: VersionGate) -> Result<bool, Cause> {
        Ok(self.has_found_open(gate) || gate.is_open_at(self.cluster_version().await?))
    }

    pub(crate) fn has_found_open(&self, gate: VersionGate) -> bool {
        gate.is_open_at(self.process().cluster_version.load(Relaxed))
    }

    /// What a router's gates go by. It only rises, so a gate that has been found open need not be asked again.
    pub(crate) async fn cluster_version(&self) -> Result<u32, Cause> {
        let found = self.read_catalog(Settings, rawdoc! { "_id": CLUSTER_VERSION_ID }).await?;
        let recorded = found.first().map(|it| trusted(it).get_i64("version")).transpose()?;
        let version = OLDEST_FORMAT.max(recorded.unwrap_or(0) as u32);
        self.process().cluster_version.fetch_max(version, Relaxed);
        Ok(version)
    }

    pub(crate) async fn version_of(&self, group: GroupId) -> Result<u32, Cause> {
        self.call(group, request::RaiseVersion(0), None).await
    }
}
