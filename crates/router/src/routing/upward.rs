//! All that `Routing`, and the commands that go by its routes, need of later handles. They implement these traits for it, so the calls are static.

use std::sync::Arc;

use waybill_catalog::{CollectionEntry, Route, Stage, SystemCollection};
use waybill_protocol::{Change, Document, GroupId, GroupIncarnation, Query, SessionId, Timestamp};

use crate::error::Cause;

/// The catalog is read and written by the same paths as any collection. Implemented in `operation`.
pub(crate) trait CatalogAccess {
    /// Holds one page at a time. Without a time, it reads the present.
    async fn scan_catalog(
        &self,
        at: Option<Timestamp>,
        collection: SystemCollection,
        query: Query,
        limit: Option<u64>,
        visit: impl AsyncFnMut(Document) -> Result<(), Cause>,
    ) -> Result<(), Cause>;

    async fn change_catalog(&self, collection: SystemCollection, change: Change) -> Result<CatalogWrite, Cause>;

    /// Afterwards, the catalog writes nothing beneath this time.
    async fn raise_catalog_clock(&self, time: Timestamp) -> Result<(), Cause>;
}

pub(crate) struct CatalogWrite {
    pub(crate) matched: u64,
    pub(crate) image: Option<Document>,
}

/// Once a router knows of a loss, every retryable write and transaction needs the catalog's record of it. Implemented in `commit::recovery`.
pub(crate) trait LossRecords {
    /// Whether they have been read since the catalog listed exactly these successors. If not, it takes a step towards that.
    async fn are_ready_for(&self, successors: Vec<(GroupId, GroupIncarnation)>) -> Result<bool, Cause>;
}

/// Whoever needs a route finishes the change that is in its way. Implemented in `ddl`.
pub(crate) trait Repair {
    /// The entry, once whatever change it was in the middle of has been finished.
    async fn finish_change(&self, namespace: &str) -> Result<Option<Arc<Route>>, Cause>;

    async fn create_for_write(&self, namespace: &str, stage: &Stage) -> Result<Arc<Route>, Cause>;

    /// Until a collection that another transaction has defined exists, or is gone.
    async fn await_creator(&self, route: &Route, asker: Option<SessionId>) -> Result<(), Cause>;

    /// Whether a provisional collection still has its name, and no write to it has committed.
    async fn is_unused(&self, entry: &CollectionEntry) -> Result<bool, Cause>;

    /// Gives a catalog that was vouched for whatever later definition the groups hold.
    async fn adopt_forgotten(&self, namespace: &str) -> Result<(), Cause>;

    async fn tell_of_drop(&self, entry: &CollectionEntry) -> Result<(), Cause>;

    fn resume_index_builds(&self, entry: &CollectionEntry);

    /// Records what the donor of the entry's handover has chosen.
    async fn record_handover(&self, entry: &CollectionEntry) -> Result<(), Cause>;

    /// The entry that `record_handover` would store, if the donor has chosen.
    async fn foresee_turn(&self, entry: &CollectionEntry) -> Result<Option<CollectionEntry>, Cause>;

    /// For a request that has met a closed group, and need not wait for the balancer.
    async fn take_out_of(&self, closed: GroupId, namespace: &str) -> Result<(), Cause>;

    /// The entry of a name that a write found no collection under. A provisional one is taken as it is.
    async fn entry_or_vacancy(&self, namespace: &str) -> Result<Arc<Route>, Cause>;

    /// Makes a collection, unless the name's entry has changed since it was `dropped`.
    async fn create_in_vacancy(&self, dropped: &CollectionEntry) -> Result<(), Cause>;

    /// Whether the name has stayed unused since it was `found` so, and its next user will pass on all that `holders` have now.
    async fn list_as_holders(&self, found: &CollectionEntry, holders: &[GroupId]) -> Result<bool, Cause>;
}
