//! The order of an `updateMany` that may pass a spanning index's key from one document to another.
//!
//! Invariant: it meets the duplicates that one group would meet. So its documents are read in the order of the index that a group
//! scans, and two that have or will have the same key are never written in one round.

use std::collections::BTreeSet;
use std::sync::Arc;

use bson::{RawDocument, rawdoc};
use rustc_hash::FxHashSet;
use waybill_catalog::Route;
use waybill_document::{Filter, Update, UpdateContext, WorkMeter, field, trusted};
use waybill_protocol::{Document, GroupId, IndexId, Page, Query, Read, ReadTime, Yield};

use super::families::{Name, name_of};
use super::gains::may_change_keys;
use super::op::{WriteOp, name_of_stored};
use crate::error::{Cause, Fault};
use crate::operation::Operation;
use crate::read::{IndexOrder, ScanPlan, shared};

/// A round ends once its documents have this many keys.
const KEYS_MAX: usize = 1 << 14;

pub(super) struct KeyOrder {
    route: Arc<Route>,
    filter: Filter,
    update: Update,
    time: UpdateContext,
    /// Those that the documents since the last of `firsts` have, or will have.
    keys: FxHashSet<(IndexId, Document)>,
    /// The documents that must begin a round.
    firsts: BTreeSet<Name>,
    /// For the scan to take, if the index that it reads gives no sort, as a collated or a multikey one may not.
    pub(super) merge_by: Option<IndexOrder>,
}

impl KeyOrder {
    /// Notes the scan's next document, and gives its `Target::only`.
    pub(super) fn admit(&mut self, document: &Document) -> Result<Document, Cause> {
        let (name, meter) = (name_of_stored(&self.route, document)?, WorkMeter::start());
        // If this fails, so will its statement.
        let after = self.update.apply(trusted(document), &self.filter, &self.time).ok();
        let versions = [trusted(document)].into_iter().chain(after.as_deref());
        let keys = Vec::from_iter(versions.flat_map(|it| self.route.gains(it, &meter)).map(|it| (it.index, it.key)));
        if self.keys.len() >= KEYS_MAX || keys.iter().any(|key| self.keys.contains(key)) {
            self.keys.clear();
            self.firsts.insert(name_of(&name));
        }
        self.keys.extend(keys);
        Ok(name)
    }

    /// It says so once for each.
    pub(super) fn must_begin_round(&mut self, name: &Document) -> bool {
        self.firsts.remove(&name_of(name))
    }
}

impl Operation {
    /// With the plan of its scan. Absent if the order cannot matter.
    pub(super) async fn key_order(
        &self,
        route: &Arc<Route>,
        write: &WriteOp,
        query: &Query,
    ) -> Result<Option<(KeyOrder, ScanPlan)>, Fault> {
        let WriteOp::Update { update, .. } = write else { return Ok(None) };
        if !may_change_keys(route, update) {
            return Ok(None);
        }
        let [group, _, ..] = route.targets(trusted(&query.filter))?[..] else { return Ok(None) };
        let scanned = self.first_match(route, group, query).await?.index;
        let (mut query, filter, mut merge_by) = (query.clone(), Filter::parse(trusted(&query.filter))?, None);
        // Nothing is sorted in memory for this.
        if let Some(sorted) = in_order_of(route, scanned, &query)
            && self.first_match(route, group, &sorted).await?.ordered
        {
            query = sorted;
        } else if let Some(index) = route.entry().indexes.iter().find(|index| Some(index.id) == scanned) {
            let spec = index.parsed()?;
            merge_by = self.worker.paced(|| IndexOrder::new(spec, &filter)).await;
        }
        let order = KeyOrder {
            route: route.clone(),
            filter,
            update: Update::of_query(trusted(update), trusted(&query.filter))?,
            time: self.time(),
            keys: FxHashSet::default(),
            firsts: BTreeSet::new(),
            merge_by,
        };
        Ok(Some((order, ScanPlan::whole(query, Yield::Documents))))
    }

    /// For a write whose scan has begun, perhaps by a later route than the one that its order was chosen by.
    pub(super) fn check_order_is_current(&self, route: &Route, write: &WriteOp) -> Result<(), Fault> {
        let WriteOp::Update { update, .. } = write else { return Ok(()) };
        let is_stale =
            |latest: &Route| latest.entry().indexes != route.entry().indexes && may_change_keys(latest, update);
        let latest = self.worker.routes().get(&route.entry().namespace);
        if latest.is_some_and(|latest| is_stale(&latest)) { Err(Fault::Moved) } else { Ok(()) }
    }

    /// Only the plan is of interest, so it is no part of any transaction.
    async fn first_match(&self, route: &Arc<Route>, group: GroupId, query: &Query) -> Result<Page, Fault> {
        let read = Read::new(route.reference(group), query.clone(), ReadTime::Fresh { floor: self.worker.floor() });
        self.part().ask_read(route, group, Read { limit: Some(1), page_documents_max: 1, ..read }).await
    }
}

/// Absent unless the index is an ordinary one.
fn in_order_of(route: &Route, index: Option<IndexId>, query: &Query) -> Option<Query> {
    let hinted = query.hint.as_ref().and_then(|hint| field(trusted(hint), "hint")?.as_document());
    let (sort, hint) = match index.filter(|&index| index != IndexId::PRIMARY) {
        None => {
            let direction = hinted.and_then(|pattern| field(pattern, "$natural")).unwrap_or(1.into());
            (bson::RawDocumentBuf::from_iter([(bson::cstr!("_id"), direction)]), rawdoc! { "hint": { "_id": 1 } })
        }
        Some(index) => {
            let spec = route.entry().spec_of(index)?;
            let (pattern, name) = (trusted(&spec).get_document("key").ok()?, trusted(&spec).get_str("name").ok()?);
            (Some(pattern).filter(|it| is_sort(it))?.to_owned(), rawdoc! { "hint": name })
        }
    };
    Some(Query { filter: query.filter.clone(), sort: Some(shared(sort)), hint: Some(shared(hint)) })
}

fn is_sort(pattern: &RawDocument) -> bool {
    waybill_document::Sort::parse(pattern).is_ok()
}
