//! `fullDocument: "updateLookup"`: the document as it is now, by an ordinary read.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bson::{RawDocumentBuf, cstr};
use futures::{StreamExt, stream};
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionId, Document, Position, Query, Yield};

use crate::changes::Event;
use crate::error::{Cause, Fault};
use crate::operation::Operation;
use crate::read::{Scan, ScanPlan, shared};

const AT_ONCE: usize = 16;
const AHEAD_EVENTS_MAX: usize = 256;
const AHEAD_BYTES_MAX: usize = 1 << 20;

/// The documents of a stream's next few updates.
#[derive(Default)]
pub(super) struct LookedUp(BTreeMap<Position, Option<Document>>);

impl LookedUp {
    pub(super) fn bytes(&self) -> usize {
        self.0.values().flatten().map(Document::len).sum()
    }

    /// For the first of these events.
    pub(super) async fn take(
        &mut self,
        operation: &Operation,
        events: &VecDeque<Arc<Event>>,
    ) -> Result<Option<Document>, Cause> {
        let Some(first) = events.front().filter(|event| event.updated().is_some()) else { return Ok(None) };
        if !self.0.contains_key(&first.position) {
            let updates = events.iter().take(AHEAD_EVENTS_MAX).filter_map(|event| Some((event, event.updated()?)));
            let reads = updates.map(|(event, (collection, key))| async move {
                let read = Box::pin(look_up(operation.part(), &event.namespace, collection, key));
                (&event.position, operation.worker.share_lookup(&event.position, read).await)
            });
            let (mut reads, mut bytes) = (stream::iter(reads).buffered(AT_ONCE), 0);
            while bytes < AHEAD_BYTES_MAX
                && let Some((position, found)) = reads.next().await
            {
                let found = found?;
                bytes += found.as_ref().map_or(0, Document::len);
                self.0.insert(position.clone(), found);
            }
        }
        Ok(self.0.remove(&first.position).flatten())
    }
}

/// Nothing if the document has gone, or the name is now another collection's.
async fn look_up(
    mut operation: Operation,
    namespace: &str,
    id: CollectionId,
    key: &[u8],
) -> Result<Option<Document>, Cause> {
    let equal =
        trusted(key).iter().flatten().map(|(path, value)| (path, RawDocumentBuf::from_iter([(cstr!("$eq"), value)])));
    let query = Query { filter: shared(equal.collect()), sort: None, hint: None };
    let plan = ScanPlan { limit: Some(1), ..ScanPlan::whole(query, Yield::Documents) };
    loop {
        let read = async {
            let Some(route) = operation.route(namespace, false).await? else { return Ok(None) };
            // The read comes first all the same, since it is what shows that the route is current.
            let is_same = route.entry().id == id;
            let found = Scan::open(&mut operation, route, plan.clone()).await?.next(&operation).await?;
            Ok(found.filter(|_| is_same).map(|(_, document)| document))
        };
        match read.await {
            Ok(found) => return Ok(found),
            Err(Fault::Failed(cause)) if cause.code == Code::CommandNotSupportedOnView => return Ok(None),
            Err(Fault::Failed(cause)) if cause.code != Code::QueryPlanKilled => return Err(cause),
            Err(_) => {}
        }
    }
}
