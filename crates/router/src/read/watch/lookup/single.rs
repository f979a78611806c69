//! Looking up one updated document by its whole key, whatever has become of its collection since.

use std::collections::BTreeMap;

use bson::{RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use futures::lock::Mutex;
use waybill_document::{Code, field, trusted};
use waybill_protocol::{CollectionId, Document, Query, Timestamp, Yield, document_key};

use crate::changes::{Changes, Event};
use crate::error::{Cause, Fault};
use crate::operation::{Operation, Scope};
use crate::read::{Scan, ScanPlan, shared};

/// The last time at which each of some collections was not sharded.
#[derive(Default)]
pub(super) struct Shardings(Mutex<BTreeMap<CollectionId, Timestamp>>);

impl Shardings {
    /// No earlier than `from`. No entry says, so it is found by halving the catalog's past.
    async fn find(&self, worker: &Changes, id: CollectionId, from: Timestamp) -> Result<Timestamp, Cause> {
        let mut known = self.0.lock().await;
        if let Some(&time) = known.get(&id) {
            return Ok(time.max(from));
        }
        let (mut unsharded, mut sharded) = (from, worker.floor());
        while sharded.0.saturating_sub(unsharded.0) > 1 {
            let time = Timestamp(unsharded.0.midpoint(sharded.0));
            let filter = rawdoc! { "id": i64::from(id.0), "layout.key": { "$type": "object" } };
            match worker.read_entries_at(Some(time), filter).await {
                Ok(found) if !found.is_empty() => sharded = time,
                Err(cause) if !is_out_of_reach(&cause) => return Err(cause),
                _ => unsharded = time,
            }
        }
        Ok(*known.entry(id).or_insert(unsharded))
    }
}

fn is_out_of_reach(cause: &Cause) -> bool {
    matches!(cause.code, Code::SnapshotTooOld | Code::SnapshotUnavailable)
}

/// What has a key.
#[derive(Default)]
struct Matches {
    /// Nothing if there are twins.
    only: Option<Document>,
    /// The shard key, if the collection has been sharded since, and so the key may be a twin's too.
    lacked: Option<Document>,
}

/// Nothing if the document has gone, or the name is now another collection's, or a restore has closed it to replace it.
pub(super) async fn look_up(
    operation: &Operation,
    shardings: &Shardings,
    event: &Event,
    id: CollectionId,
    key: &RawDocument,
) -> Result<Option<Document>, Cause> {
    let find = async |key: &RawDocument, time| Box::pin(find(operation, &event.namespace, id, key, time)).await;
    let now = find(key, None).await?;
    let Some(shard_key) = now.lacked else { return Ok(now.only) };
    // Until then the document had no twin, and the fields of its shard key could change as any others do.
    let unsharded_at = shardings.find(&operation.worker, id, event.position.time).await?;
    match find(key, Some(unsharded_at)).await {
        Ok(Matches { only: Some(then), .. }) => Ok(find(&document_key(Some(&shard_key), &then), None).await?.only),
        Err(cause) if !is_out_of_reach(&cause) => Err(cause),
        _ => Ok(now.only),
    }
}

/// At that time, or else now.
async fn find(
    operation: &Operation,
    namespace: &str,
    id: CollectionId,
    key: &RawDocument,
    time: Option<Timestamp>,
) -> Result<Matches, Cause> {
    let mut operation = operation.part();
    if time.is_some() {
        operation.scope = Scope::Snapshot(time);
    }
    let query = Query { filter: shared(filter_for(key)), sort: None, hint: None };
    let lacks =
        |shard_key: &Document| trusted(shard_key).iter().flatten().any(|it| field(key, it.0.as_str()).is_none());
    loop {
        let read = async {
            let Some(route) = operation.route(namespace, false).await? else { return Ok(Matches::default()) };
            // The read comes first all the same, since it is what shows that the route is current.
            let (is_same, lacked) = (route.entry().id == id, route.entry().layout.shard_key.clone().filter(lacks));
            let limit = Some(1 + u64::from(lacked.is_some()));
            let plan = ScanPlan { limit, ..ScanPlan::whole(query.clone(), Yield::Documents) };
            let mut scan = Scan::open(&mut operation, route, plan).await?;
            let Some((_, first)) = scan.next(&operation).await?.filter(|_| is_same) else {
                return Ok(Matches::default());
            };
            let has_twin = lacked.is_some() && scan.next(&operation).await?.is_some();
            Ok(Matches { only: (!has_twin).then_some(first), lacked })
        };
        match read.await {
            Ok(found) => return Ok(found),
            Err(Fault::Failed(cause))
                if matches!(cause.code, Code::CommandNotSupportedOnView | Code::ConflictingOperationInProgress) =>
            {
                return Ok(Matches::default());
            }
            Err(Fault::Failed(cause)) if cause.code != Code::QueryPlanKilled => return Err(cause),
            Err(_) => {}
        }
    }
}

pub(super) fn filter_for(key: &RawDocument) -> RawDocumentBuf {
    let equal = key.iter().flatten().map(|(path, value)| match value {
        // No filter may compare with it.
        RawBsonRef::Undefined => (path, rawdoc! { "$type": "undefined" }),
        value => (path, RawDocumentBuf::from_iter([(cstr!("$eq"), value)])),
    });
    equal.collect()
}
