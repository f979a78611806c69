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
use waybill_document::{field, key, trusted};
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
    /// By their encoded keys, so that a busy document is read once.
    updates: BTreeMap<Vec<u8>, SmallVec<[Update<'a>; 1]>>,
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
            let placed = route.as_ref().and_then(|it| Some((it, owner_of(it, update.key)?, encoded(update.key)?)));
            let Some(((route, group, key), id)) = placed.zip(field(update.key, "_id")) else {
                batches.alone.push(update);
                continue;
            };
            let place = *places.entry((update.collection, group)).or_insert_with(|| {
                let (ids, updates) = Default::default();
                batches.together.push(Batch { route: route.clone(), group, ids, updates });
                batches.together.len() - 1
            });
            let batch = &mut batches.together[place];
            let same = batch.updates.entry(key).or_default();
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
            while bytes <= bytes_max {
                let Some((_, document)) = scan.next(&operation).await? else {
                    settled.extend(self.updates.into_values().flatten().map(|update| (update, None)));
                    break;
                };
                let same = encoded(&document_key(shard_key, &document)).and_then(|key| self.updates.remove(&key));
                bytes += document.len();
                settled.extend(same.into_iter().flatten().map(|update| (update, Some(document.clone()))));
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

/// Nothing if the key is from before the collection had its present shard key.
fn owner_of(route: &Route, key: &RawDocument) -> Option<GroupId> {
    let pattern = route.entry().layout.shard_key.as_deref().map(trusted);
    let paths = || pattern.into_iter().flat_map(|it| it.iter().flatten()).map(|(path, _)| path.as_str());
    let expected = paths().chain(paths().all(|path| path != "_id").then_some("_id"));
    if !key.iter().flatten().map(|(path, _)| path.as_str()).eq(expected) {
        None
    } else if paths().any(|path| path.contains('.')) {
        route.pinned_owner(&filter_for(key)).ok()?
    } else {
        route.owner(key).ok()
    }
}

/// Equal for the keys that a query takes to be equal. Nothing if a list could not hold some value as itself.
fn encoded(key: &RawDocument) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(32);
    for (_, value) in key.iter().flatten() {
        if matches!(value, RawBsonRef::Undefined | RawBsonRef::RegularExpression(_)) {
            return None;
        }
        key::encode(value, &mut bytes).ok()?;
    }
    Some(bytes)
}
