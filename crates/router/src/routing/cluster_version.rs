//! Reading the cluster's version. `ddl/version.rs` raises it.

use bson::rawdoc;
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;
use waybill_protocol::OLDEST_FORMAT;

use super::Routing;
use crate::error::Cause;

pub(crate) const CLUSTER_VERSION_ID: &str = "clusterVersion";

impl Routing {
    /// What a router's gates go by. It only rises, so a gate that has been found open need not be asked again.
    pub(crate) async fn cluster_version(&self) -> Result<u32, Cause> {
        let found = self.read_catalog(Settings, rawdoc! { "_id": CLUSTER_VERSION_ID }).await?;
        let recorded = found.first().map(|it| trusted(it).get_i64("version")).transpose()?;
        Ok(OLDEST_FORMAT.max(recorded.unwrap_or(0) as u32))
    }
}
