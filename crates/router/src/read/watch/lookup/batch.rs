//! Looking up many updated documents of one collection in one group, by a list of their `_id`s.
//!
//! The list may match twins too, so each document goes to the updates whose whole key it has.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bson::{RawArrayBuf, RawBsonRef, RawDocument, rawdoc};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use waybill_catalog::Route;
use waybill_document::{KeyPattern, key, trusted};
use waybill_protocol::{CollectionId, GroupId, Query, Yield, document_key};

use super::single::filter_for;
use super::{Settled, Update};
use crate::error::{Cause, Fault, is_transient};
use crate::operation::Operation;
use crate::read::{Scan, ScanPlan, shared};

/// How some updates are to be looked up. Both lists are in the order of the events.
pub(super) struct Batches<'a> {
    pub(super) together: Vec<Batch<'a>>,
    pub(super) alone: Vec<Update<'a>>,
}

pub(super) struct Batch<'a> {
    route: Arc<Route>,
    group: GroupId,
    ids: RawArrayBuf,
    /// By their keys' bytes, so that a busy document is read once.
    updates: BTreeMap<&'a [u8], SmallVec<[Update<'a>; 1]>>,
}

impl<'a> From<&[Update<'a>]> for Batches<'a> {
    fn from(alone: &[Update<'a>]) -> Self {
        Self { together: Vec::new(), alone: alone.to_vec() }
    }
}

impl<'a> Batches<'a> {
    pub(super) async fn plan(operation: &Operation, updates: &[Update<'a>]) -> Result<Self, Cause> {
        let (mut batches, mut routes) = (Self::from(&[][..]), FxHashMap::default());
        let mut places = FxHashMap::<(CollectionId, GroupId), usize>::default();
        for &update in updates {
            let route = match routes.entry((update.collection, update.event.namespace.as_str())) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => unknown.insert(Box::pin(route_of(operation, update)).await?),
            };
            let Some((route, (group, id))) = route.as_ref().and_then(|it| Some((it, place_of(it, update.key)?))) else {
                batches.alone.push(update);
                continue;
            };
            let place = *places.entry((update.collection, group)).or_insert_with(|| {
                let (ids, updates) = Default::default();
                batches.together.push(Batch { route: route.clone(), group, ids, updates });
                batches.together.len() - 1
            });
            let batch = &mut batches.together[place];
            let same = batch.updates.entry(update.key.as_bytes()).or_default();
            if same.is_empty() {
                batch.ids.push(id);
            }
            same.push(update);
        }
        Ok(batches)
    }
}

impl<'a> Batch<'a> {
    /// It settles fewer updates, or none, if the documents pass `bytes_max`, the route is stale, or the group refuses the list.
    pub(super) async fn read(mut self, operation: &Operation, bytes_max: usize) -> Result<Settled<'a>, Cause> {
        let (mut operation, mut settled, mut bytes) = (operation.part(), Vec::new(), 0);
        let query = Query { filter: shared(rawdoc! { "_id": { "$in": self.ids } }), sort: None, hint: None };
        let plan = ScanPlan { first_page: 1 + self.updates.len() as u32, ..ScanPlan::whole(query, Yield::Documents) };
        let read = async {
            let mut scan = Scan::open_in_owner(&mut operation, self.route.clone(), plan, self.group).await?;
            let shard_key = self.route.entry().layout.shard_key.as_deref();
            let mut documents = Vec::new();
            while let Some((_, document)) = scan.next(&operation).await? {
                let same = self.updates.remove(document_key(shard_key, &document).as_bytes());
                settled.extend(same.into_iter().flatten().map(|update| (update, Some(document.clone()))));
                bytes += document.len();
                documents.push(document);
                if bytes > bytes_max {
                    return Ok(());
                }
            }
            if !self.updates.is_empty() {
                // Most of these have been deleted. But a key may be written otherwise now, as 1.0 is for 1.
                let by_key =
                    BTreeMap::from_iter(documents.iter().map(|it| (encoded(&document_key(shard_key, it)), it)));
                for (key, same) in self.updates {
                    let Some(key) = encoded(trusted(key)) else { continue };
                    let document = by_key.get(&Some(key)).copied();
                    settled.extend(same.into_iter().map(|update| (update, document.cloned())));
                }
            }
            Ok(())
        };
        match read.await {
            Err(Fault::Failed(cause)) if is_transient(cause.code) => Err(cause),
            Ok(()) | Err(_) => Ok(settled),
        }
    }
}

/// Nothing unless the name is still that of the update's collection, as far as this router knows.
async fn route_of(operation: &Operation, update: Update<'_>) -> Result<Option<Arc<Route>>, Cause> {
    match operation.part().route(&update.event.namespace, false).await {
        Err(cause) if is_transient(cause.code) => Err(cause),
        route => Ok(route.ok().flatten().filter(|route| route.entry().id == update.collection)),
    }
}

/// The document's group, and its `_id`. Nothing if the key is from before the collection had its present shard key, or if a list
/// could not hold some value as itself.
fn place_of<'a>(route: &Route, key: &'a RawDocument) -> Option<(GroupId, RawBsonRef<'a>)> {
    let (mut paths, mut id, mut is_dotted) = (route.shard_key().into_iter().flat_map(KeyPattern::paths), None, false);
    for (name, value) in key.iter().flatten() {
        let name = name.as_str();
        if name != paths.next().unwrap_or("_id")
            || matches!(value, RawBsonRef::Undefined | RawBsonRef::RegularExpression(_))
        {
            return None;
        }
        (id, is_dotted) = (id.or((name == "_id").then_some(value)), is_dotted || name.contains('.'));
    }
    if paths.next().is_some() {
        return None;
    }
    let owner = if is_dotted { route.pinned_owner(&filter_for(key)).ok()? } else { route.owner(key).ok() };
    owner.zip(id)
}

/// Equal for the keys that a query takes to be equal.
fn encoded(key: &RawDocument) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    key.iter().flatten().try_for_each(|(_, value)| key::encode(value, &mut bytes)).ok().map(|()| bytes)
}
