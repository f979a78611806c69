//! For inserts with `unchangedSince`: the documents that have taken their `_id`s since then, under any shard key and in any group,
//! even if they have gone again.
//!
//! One that comes after this look is a twin that an application has added to the restored document, as it may to any other.

use std::collections::BTreeSet;
use std::sync::Arc;

use bson::{RawArrayBuf, rawdoc};
use waybill_catalog::Route;
use waybill_document::{Code, field, trusted};
use waybill_protocol::{Document, Query, Timestamp, Yield};

use super::families::name_of;
use super::op::WriteOp;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Operation;
use crate::read::{Scan, ScanPlan, shared};

/// Their `_id`s, under the collection's collation.
#[derive(Default)]
pub(super) struct Newcomers(BTreeSet<Vec<u8>>);

impl Newcomers {
    pub(super) fn check(&self, route: &Route, write: &WriteOp) -> Result<(), Cause> {
        match write {
            WriteOp::Insert(document) if !self.0.is_empty() && self.0.contains(&collated_id(route, document)?) => {
                Err(Cause::new(Code::ChangedSince, "a document with this _id has been inserted or deleted meanwhile"))
            }
            _ => Ok(()),
        }
    }
}

impl Operation {
    pub(super) async fn find_newcomers(
        &self,
        route: &Arc<Route>,
        writes: &[WriteOp],
        since: Timestamp,
    ) -> Result<Newcomers, Fault> {
        let ids = RawArrayBuf::from_iter(writes.iter().filter_map(|write| match write {
            WriteOp::Insert(document) => field(trusted(document), "_id"),
            _ => None,
        }));
        let query = Query { filter: shared(rawdoc! { "_id": { "$in": ids } }), sort: None, hint: None };
        let query = route.binding().bind(&query).unwrap_or(query);
        let mut present = self.list_ids(route, query.clone(), Yield::Ids).await?;
        if !present.is_empty() {
            let older = self.list_ids(route, query, Yield::IdsPresentSince(since)).await?;
            let older = BTreeSet::from_iter(older.iter().map(name_of));
            present.retain(|id| !older.contains(&name_of(id)));
        }
        let deleted = self.write_options.deleted_since.iter().filter(|(collection, _)| *collection == route.entry().id);
        Ok(Newcomers(
            present
                .iter()
                .chain(deleted.map(|(_, id)| id))
                .map(|id| collated_id(route, id))
                .collect::<Result<_, _>>()?,
        ))
    }

    async fn list_ids(&self, route: &Arc<Route>, query: Query, yields: Yield) -> Result<Vec<Document>, Fault> {
        let (mut part, mut ids) = (self.part(), Vec::new());
        let mut scan = Scan::open(&mut part, route.clone(), ScanPlan::whole(query, yields)).await?;
        while let Some((_, id)) = scan.next(&part).await? {
            ids.push(id);
        }
        Ok(ids)
    }
}

fn collated_id(route: &Route, document: &Document) -> Result<Vec<u8>, Cause> {
    let (id, mut key) = (field(trusted(document), "_id").ok_or_else(unexpected_reply)?, Vec::new());
    route.binding().collation().encode(id, &mut key)?;
    Ok(key)
}
