//! Looking up one updated document by its whole key, whatever has become of its collection since.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bson::{RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use futures::lock::Mutex;
use waybill_document::{Code, field, trusted};
use waybill_protocol::{CollectionId, Document, Query, Timestamp, Yield, document_key};

use crate::changes::{Changes, Event};
use crate::error::{Cause, Fault};
use crate::operation::{Operation, Scope};
use crate::read::{Scan, ScanPlan, shared};

/// When each of some collections' shard keys first had a field, by that field's place in the key.
#[derive(Default)]
pub(super) struct Shardings(Mutex<BTreeMap<(CollectionId, usize), (Timestamp, Document)>>);

impl Shardings {
    /// The last time, no earlier than `from`, at which the shard key lacked the field at `place` in the `present` one, and the key
    /// that came next. No entry says, so they are found by halving the catalog's past.
    async fn find(
        &self,
        worker: &Changes,
        id: CollectionId,
        (present, place): (Document, usize),
        from: Timestamp,
    ) -> Result<(Timestamp, Document), Cause> {
        let mut known = self.0.lock().await;
        if let Some((time, key)) = known.get(&(id, place)) {
            return Ok((from.max(*time), key.clone()));
        }
        let (mut lacking, mut having, mut next) = (from, worker.floor(), present);
        while having.0.saturating_sub(lacking.0) > 1 {
            let time = Timestamp(lacking.0.midpoint(having.0));
            let filter = rawdoc! { "id": i64::from(id.0), "layout.key": { "$type": "object" } };
            let key = match worker.read_entries_at(Some(time), filter).await {
                Ok(found) => found.into_iter().find_map(|entry| entry.layout.shard_key),
                Err(cause) if is_out_of_reach(&cause) => None,
                Err(cause) => return Err(cause),
            };
            match key.filter(|key| trusted(key).iter().count() > place) {
                Some(key) => (having, next) = (time, key),
                None => lacking = time,
            }
        }
        Ok(known.entry((id, place)).or_insert((lacking, next)).clone())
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
    /// The shard key and the place of the first field that the key lacks, if the collection has been sharded or refined since.
    /// The key may then be a twin's too.
    lacked: Option<(Document, usize)>,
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
    let mut key = Cow::Borrowed(key);
    loop {
        let now = find(&key, None).await?;
        let Some(lacked) = now.lacked else { return Ok(now.only) };
        // Until then the key named one document, and the fields that it lacks could change as any others do.
        let (lacked_at, next) = shardings.find(&operation.worker, id, lacked, event.position.time).await?;
        match find(&key, Some(lacked_at)).await {
            Ok(Matches { only: Some(then), .. }) => key = Cow::Owned(document_key(Some(&next), &then)),
            Err(cause) if !is_out_of_reach(&cause) => return Err(cause),
            _ => return Ok(now.only),
        }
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
    let lacks = |shard_key: Document| {
        let place = trusted(&shard_key).iter().flatten().position(|it| field(key, it.0.as_str()).is_none())?;
        Some((shard_key, place))
    };
    loop {
        let read = async {
            let Some(route) = operation.route(namespace, false).await? else { return Ok(Matches::default()) };
            // The read comes first all the same, since it is what shows that the route is current.
            let (is_same, lacked) = (route.entry().id == id, route.entry().layout.shard_key.clone().and_then(lacks));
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
