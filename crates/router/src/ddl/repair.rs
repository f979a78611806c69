//! The only ways into `Ddl` from the handles before it.

use std::sync::Arc;

use waybill_catalog::{CollectionEntry, Route, Stage};
use waybill_document::Destination;
use waybill_protocol::{GroupId, SessionId};

use super::provisional::IfProvisional;
use super::{Ddl, DdlCommand};
use crate::error::Cause;
use crate::operation::{Operation, Operations};
use crate::read::{Aggregation, WriteResults};
use crate::routing::{Repair, Routing};

impl Repair for Routing {
    async fn finish_change(&self, namespace: &str) -> Result<Option<Arc<Route>>, Cause> {
        Ddl::of(self).load_settled(namespace, IfProvisional::Ask).await
    }

    async fn create_for_write(&self, namespace: &str, stage: &Stage) -> Result<Arc<Route>, Cause> {
        Ddl::of(self).create_for_write(namespace, stage).await
    }

    async fn await_creator(&self, route: &Route, asker: Option<SessionId>) -> Result<(), Cause> {
        Ddl::of(self).await_creator(route, asker).await
    }

    async fn is_unused(&self, entry: &CollectionEntry) -> Result<bool, Cause> {
        Ddl::of(self).is_unused(entry).await
    }

    async fn adopt_forgotten(&self, namespace: &str) -> Result<(), Cause> {
        Ddl::of(self).adopt_forgotten(namespace).await.map(drop)
    }

    async fn tell_of_drop(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        Ddl::of(self).tell_of_drop(entry).await
    }

    fn resume_index_builds(&self, entry: &CollectionEntry) {
        Ddl::of(self).resume_index_builds(entry);
    }

    async fn record_handover(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        Ddl::of(self).settle_turn(entry, None).await
    }

    async fn foresee_turn(&self, entry: &CollectionEntry) -> Result<Option<CollectionEntry>, Cause> {
        Ddl::of(self).foresee_turn(entry).await
    }

    async fn take_out_of(&self, closed: GroupId, namespace: &str) -> Result<(), Cause> {
        Ddl::of(self).take_out_of(closed, namespace).await
    }

    async fn entry_or_vacancy(&self, namespace: &str) -> Result<Arc<Route>, Cause> {
        Ddl::of(self).load_or_vacancy(namespace, IfProvisional::Use).await
    }

    async fn create_in_vacancy(&self, dropped: &CollectionEntry) -> Result<(), Cause> {
        Ddl::of(self).create_over(dropped, &Ok).await.map(drop)
    }

    async fn list_as_holders(&self, found: &CollectionEntry, holders: &[GroupId]) -> Result<bool, Cause> {
        Ddl::of(self).list_as_holders(found, holders).await
    }
}

impl WriteResults for Operation {
    async fn write_results(&mut self, results: Aggregation, destination: Destination) -> Result<(), Cause> {
        self.read_only = false;
        self.worker = Operations::of(&self.worker.writing_for_someone());
        let mut command = DdlCommand::of(self);
        match destination {
            Destination::Out(namespace) => command.replace_with(results, &namespace).await,
            Destination::Merge(merge) => command.merge_into(results, &merge).await,
        }
    }
}
