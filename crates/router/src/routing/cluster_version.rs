//! Reading the cluster's version. `ddl/version.rs` raises it.

use std::sync::atomic::Ordering::Relaxed;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;
use waybill_protocol::{OLDEST_FORMAT, VersionGate};

use super::Routing;
use crate::error::Cause;

pub(crate) const CLUSTER_VERSION_ID: &str = "clusterVersion";

impl Routing {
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
}
