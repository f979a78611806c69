//! Sending a source cluster's changes to a standby's groups, as statements of its follower's transaction.
//!
//! Invariant: every request begins by naming the follower, and the changes to one document are run in their order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bson::raw::{CStr, CString};
use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::{Route, SystemCollection};
use waybill_document::{Code, KeyPattern, Version, compare, encode_id, field, is_well_formed, trusted};
use waybill_protocol::{
    Change, Document, GroupId, Query, Replicated, Statement, StatementResult, Writer, Yield, document_key,
};

use super::op::Applied;
use super::send::Round;
use crate::error::{Cause, Fault, Result, unexpected_reply};
use crate::operation::{Operation, perform};
use crate::read::{Scan, ScanPlan, shared};

/// What a change event says of one document.
pub struct SourceChange {
    /// The event's `documentKey`.
    pub key: Document,
    pub kind: SourceChangeKind,
}

pub enum SourceChangeKind {
    Insert(Document),
    Replace(Document),
    /// With the event's `updateDescription`.
    Update(Document),
    Delete,
}

impl Operation {
    /// Only in a transaction.
    pub async fn replicate(&mut self, follower: u64, namespace: &str, changes: Vec<SourceChange>) -> Result<()> {
        self.read_only = false;
        perform!(self, async {
            let mut unsent = VecDeque::from(changes);
            while !unsent.is_empty() {
                let lacking = || Cause::new(Code::StandbyDiverged, format!("the standby lacks {namespace}"));
                let route = self.route_to_write(namespace, false).await?.ok_or_else(lacking)?;
                if let Some(first) = unsent.front_mut().filter(|first| first.is_unplaced(&route)) {
                    match Fault::unless_moved(Box::pin(self.supply_key(&route, first)).await)? {
                        None => continue,
                        Some(None) => {}
                        Some(Some(arrival)) => unsent.insert(1, arrival),
                    }
                }
                let (round, sent) = self.next_round(Writer::Follower(follower), &route, &mut unsent).await?;
                let mut stale = Vec::new();
                for run in self.send_round(&route, round, None, true).await? {
                    match run.results {
                        Some(results) => check_all_done(results, run.numbers.len())?,
                        None => stale.push(run.group),
                    }
                }
                let again = sent.into_iter().rev().filter(|(group, _)| stale.contains(group));
                again.for_each(|(_, change)| unsent.push_front(change));
            }
            Ok(())
        })
    }

    /// For a change that `is_unplaced`, once all earlier ones have run. One that gives its document another key becomes a delete, and
    /// this gives the insert that must follow.
    async fn supply_key(
        &mut self,
        route: &Arc<Route>,
        change: &mut SourceChange,
    ) -> Result<Option<SourceChange>, Fault> {
        let pattern = route.shard_key().ok_or_else(|| lacks_key(route))?;
        let id_of = |document: &Document| encode_id(field(trusted(document), "_id")?).ok();
        let id = field(trusted(&change.key), "_id").ok_or_else(|| lacks_key(route))?;
        let mut equal = RawDocumentBuf::new();
        equal.append(cstr!("$eq"), id);
        let query = Query { filter: shared(rawdoc! { "_id": equal }), sort: None, hint: None };
        let mut scan = Scan::open(self, route.clone(), ScanPlan::whole(query, Yield::Documents)).await?;
        let mut found = None;
        // Under a collation, the filter finds other `_id`s too. A key from before a refinement tells twins apart.
        let is_meant = |document: &Document| {
            let own = document_key(Some(pattern.as_document().as_bytes()), document);
            let is_own = |(path, value): (&CStr, _)| {
                field(&own, path.as_str()).is_none_or(|it| compare(it, value).is_ok_and(|order| order.is_eq()))
            };
            id_of(document) == id_of(&change.key) && trusted(&change.key).iter().flatten().all(is_own)
        };
        while let Some((_, document)) = scan.next(self).await? {
            found = found.or(Some(document).filter(is_meant));
        }
        let before = found.ok_or_else(|| lacks_key(route))?;
        let after = match &change.kind {
            SourceChangeKind::Delete => None,
            SourceChangeKind::Insert(after) | SourceChangeKind::Replace(after) => Some(after.clone()),
            SourceChangeKind::Update(description) => {
                let mut after = Version::of(trusted(&before));
                after.update(trusted(description))?;
                if after.is_in_doubt || !is_well_formed(after.document.as_bytes()) {
                    let message =
                        format!("a change to {} does not fit the standby's document", route.entry().namespace);
                    return Err(Cause::new(Code::StandbyDiverged, message).into());
                }
                Some(shared(after.document))
            }
        };
        let key_of = |document: &Document| shared(document_key(Some(pattern.as_document().as_bytes()), document));
        change.key = key_of(&before);
        let moved = after.filter(|after| !pattern.has_identical_shard_keys(trusted(&before), trusted(after)));
        Ok(moved.map(|after| {
            change.kind = SourceChangeKind::Delete;
            SourceChange { key: key_of(&after), kind: SourceChangeKind::Insert(after) }
        }))
    }

    /// Takes changes until some group's request is full, or one has to be looked up.
    async fn next_round(
        &self,
        writer: Writer,
        route: &Route,
        unsent: &mut VecDeque<SourceChange>,
    ) -> Result<(Round, Vec<(GroupId, SourceChange)>), Cause> {
        let (mut round, mut sent, mut loads) = (Round::default(), Vec::new(), BTreeMap::new());
        let mut pacer = self.worker.pacer();
        while let Some(change) = unsent.pop_front_if(|next| sent.is_empty() || !next.is_unplaced(route)) {
            pacer.pause_if_due().await;
            let ((group, replicated), size) = (change.placed(route)?, change.bytes());
            let (count, bytes) = loads.entry(group).or_insert_with(|| {
                round.push(group, Statement { number: 0, change: Change::WriteAs(writer), digest: None }, 0);
                (0, 0)
            });
            (*count, *bytes) = (*count + 1, *bytes + size);
            round.push(group, Statement { number: *count, change: Change::Replicate(replicated), digest: None }, size);
            sent.push((group, change));
            if !Round::has_room(*count as usize, *bytes) {
                break;
            }
        }
        Ok((round, sent))
    }

    /// Sends changes to one of the catalog's collections in one request, which fails unless the cluster's mode admits the writer.
    pub(crate) async fn write_catalog_as(
        &mut self,
        writer: Writer,
        collection: SystemCollection,
        changes: Vec<Change>,
    ) -> Result<Vec<StatementResult>, Cause> {
        let (route, mut round) = (self.worker.routes().system(collection), Round::default());
        for (number, change) in (0..).zip(std::iter::once(Change::WriteAs(writer)).chain(changes)) {
            round.push(GroupId::CATALOG, Statement { number, change, digest: None }, 0);
        }
        let run = Box::pin(self.send_round(&route, round, None, false)).await?.pop();
        let mut results = run.and_then(|run| run.results).ok_or_else(unexpected_reply)?.into_iter();
        Applied::from_result(results.next().ok_or_else(unexpected_reply)?)?;
        Ok(results.collect())
    }
}

fn check_all_done(results: Vec<StatementResult>, sent: usize) -> Result<(), Cause> {
    let answered = results.len();
    results.into_iter().try_for_each(|result| Applied::from_result(result).map(drop))?;
    if answered == sent { Ok(()) } else { Err(unexpected_reply()) }
}

impl SourceChange {
    fn bytes(&self) -> usize {
        use SourceChangeKind::{Delete, Insert, Replace, Update};
        match &self.kind {
            Insert(body) | Replace(body) | Update(body) => self.key.len() + body.len(),
            Delete => self.key.len(),
        }
    }

    /// Its group recorded it without the shard key, just after the collection was sharded, and the standby has spread the collection since.
    /// Or it lacks the fields that a refinement has just added.
    fn is_unplaced(&self, route: &Route) -> bool {
        let lacks = |pattern: &KeyPattern| pattern.paths().any(|path| field(trusted(&self.key), path).is_none());
        !matches!(self.kind, SourceChangeKind::Insert(_))
            && (route.groups().len() > 1 || !route.earlier_keys().is_empty())
            && route.shard_key().is_some_and(lacks)
    }

    fn placed(&self, route: &Route) -> Result<(GroupId, Replicated), Cause> {
        let target = || target_of(trusted(&self.key), route);
        Ok(match &self.kind {
            SourceChangeKind::Insert(document) => {
                (route.owner(trusted(document))?, Replicated::Insert(document.clone()))
            }
            SourceChangeKind::Replace(document) => {
                target().map(|(group, only)| (group, Replicated::Replace { only, document: document.clone() }))?
            }
            SourceChangeKind::Update(description) => {
                target().map(|(group, only)| (group, Replicated::Update { only, description: description.clone() }))?
            }
            SourceChangeKind::Delete => target().map(|(group, only)| (group, Replicated::Delete { only }))?,
        })
    }
}

/// The document's group, and what names it there.
fn target_of(document_key: &RawDocument, route: &Route) -> Result<(GroupId, Document), Cause> {
    let id = field(document_key, "_id").ok_or_else(|| Cause::new(Code::BadValue, "a change's key has no _id"))?;
    let mut only = RawDocumentBuf::new();
    only.append(cstr!("_id"), id);
    // For a moment after a collection was sharded, its group may have recorded changes without the key. There were no twins then.
    let is_in_key = |pattern: &&KeyPattern| pattern.paths().all(|path| field(document_key, path).is_some());
    let group = match (route.shard_key().filter(is_in_key), route.groups()) {
        (Some(pattern), _) => {
            let key = if pattern.paths().any(|path| path.contains('.')) {
                let values = pattern.paths().filter_map(|path| Some((path, field(document_key, path)?)));
                pattern.shard_key(&nested(&Vec::from_iter(values))?)?
            } else {
                pattern.shard_key(document_key)?
            };
            only.append(cstr!("key"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes: &key });
            route.owner_of_key(&key)
        }
        (None, [group]) => *group,
        (None, _) => return Err(lacks_key(route)),
    };
    Ok((group, only.into_bytes().into()))
}

fn lacks_key(route: &Route) -> Cause {
    Cause::new(Code::StandbyDiverged, format!("a change to {} lacks the standby's shard key", route.entry().namespace))
}

/// The document that has these values at these dotted paths.
fn nested(values: &[(&str, RawBsonRef<'_>)]) -> Result<RawDocumentBuf, Cause> {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for &(path, value) in values {
        let (name, rest) = path.split_once('.').map_or((path, None), |(name, rest)| (name, Some(rest)));
        by_name.entry(name).or_default().push((rest, value));
    }
    let mut document = RawDocumentBuf::new();
    for (name, within) in by_name {
        let name = CString::try_from(name.to_owned())?;
        match within.iter().find(|(rest, _)| rest.is_none()) {
            Some((_, whole)) => document.append(name, *whole),
            None => {
                let deeper = Vec::from_iter(within.iter().filter_map(|(rest, value)| Some(((*rest)?, *value))));
                document.append(name, nested(&deeper)?);
            }
        }
    }
    Ok(document)
}
