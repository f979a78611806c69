//! Asking a group what it holds.

use waybill_protocol::{CollectionId, GroupId, Holding, Usage, request};

use crate::ddl::Ddl;
use crate::error::{Cause, Result};

pub(crate) const HOLDINGS_PER_PAGE: u16 = 1024;

impl Ddl {
    pub(crate) async fn usage(&self, group: GroupId, from: CollectionId, limit: u16) -> Result<Usage, Cause> {
        self.transfer(group, request::ListUsage { from, limit }).await
    }

    /// Whether this is the router that the catalog's primary names for the cluster's background work.
    pub(crate) async fn is_first_router(&self) -> Result<bool, Cause> {
        Ok(self.usage(GroupId::CATALOG, CollectionId(0), 0).await?.first_router == Some(self.router_id()))
    }

    pub(crate) async fn holding(&self, group: GroupId, collection: CollectionId) -> Result<Option<Holding>, Cause> {
        Ok(self
            .usage(group, collection, 1)
            .await?
            .collections
            .into_iter()
            .find(|holding| holding.collection.id == collection))
    }
}
