//! Sending a source cluster's changes to a standby's groups, as statements of its follower's transaction.
//!
//! Invariant: every request begins by naming the follower, and the changes to one document are run in their order.

use std::collections::{BTreeMap, VecDeque};

use bson::raw::CString;
use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use waybill_catalog::{Route, SystemCollection};
use waybill_document::{Code, KeyPattern, field, trusted};
use waybill_protocol::{Change, Document, GroupId, Replicated, Statement, StatementResult, Writer};

use super::op::Applied;
use super::send::Round;
use crate::error::{Cause, Result, unexpected_reply};
use crate::operation::{Operation, perform};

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

    /// Takes changes until some group's request is full.
    async fn next_round(
        &self,
        writer: Writer,
        route: &Route,
        unsent: &mut VecDeque<SourceChange>,
    ) -> Result<(Round, Vec<(GroupId, SourceChange)>), Cause> {
        let (mut round, mut sent, mut loads) = (Round::default(), Vec::new(), BTreeMap::new());
        let mut pacer = self.worker.pacer();
        while let Some(change) = unsent.pop_front() {
            pacer.pause_if_due().await;
            let ((group, replicated), size) = (change.placed(route)?, change.bytes());
            let (count, bytes) = loads.entry(group).or_insert_with(|| {
                round.push(group, Statement { number: 0, change: Change::WriteAs(writer) }, 0);
                (0, 0)
            });
            (*count, *bytes) = (*count + 1, *bytes + size);
            round.push(group, Statement { number: *count, change: Change::Replicate(replicated) }, size);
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
            round.push(GroupId::CATALOG, Statement { number, change }, 0);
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
        (None, _) => {
            let message = format!("a change to {} lacks the standby's shard key", route.entry().namespace);
            return Err(Cause::new(Code::StandbyDiverged, message));
        }
    };
    Ok((group, only.into_bytes().into()))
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
