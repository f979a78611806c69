//! Reading and writing the catalog for `Routing`, as a command of the router's own.

use waybill_catalog::SystemCollection;
use waybill_protocol::{
    Change, Document, GroupId, Query, ReadTime, Statement, StatementResult, Timestamp, VersionGate, Yield,
};

use super::{Operations, Scope};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::read::{Scan, ScanPlan};
use crate::routing::{CatalogAccess, CatalogWrite, Routing};
use crate::write::Applied;

impl CatalogAccess for Routing {
    async fn scan_catalog(
        &self,
        at: Option<Timestamp>,
        collection: SystemCollection,
        query: Query,
        limit: Option<u64>,
        mut visit: impl AsyncFnMut(Document) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        let mut operation = Operations::of(self).operation(at.map_or(Scope::Plain, |at| Scope::Snapshot(Some(at))));
        let plan = ScanPlan { limit, ..ScanPlan::whole(query, Yield::Documents) };
        let scan = Scan::open(&mut operation, self.routes().system(collection), plan).await;
        let mut scan = Fault::unless_moved(scan)?.ok_or_else(unexpected_reply)?;
        for _ in 0..limit.unwrap_or(u64::MAX) {
            let Some((_, document)) = scan.next(&operation).await? else { break };
            visit(document).await?;
        }
        Ok(())
    }

    async fn change_catalog(&self, collection: SystemCollection, change: Change) -> Result<CatalogWrite, Cause> {
        let mut operation = Operations::of(self).operation(Scope::Plain);
        let result = match self.writer() {
            Some(writer) if self.is_open(VersionGate::STANDBYS).await? => {
                operation.write_catalog_as(writer, collection, vec![change]).await?.pop()
            }
            _ => {
                let (route, statement) =
                    (self.routes().system(collection), Statement { number: 0, change, digest: None });
                Fault::unless_moved(operation.write_one(&route, GroupId::CATALOG, statement).await)?
            }
        };
        let Applied { matched, image, .. } = match result {
            Some(StatementResult::SearchTooLong) | None => return Err(unexpected_reply()),
            Some(result) => Applied::from_result(result)?,
        };
        Ok(CatalogWrite { matched, image })
    }

    async fn raise_catalog_clock(&self, time: Timestamp) -> Result<(), Cause> {
        Operations::of(self).operation(Scope::Plain).read_nothing(GroupId::CATALOG, ReadTime::At(time)).await
    }
}
