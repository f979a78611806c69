//! `$merge`: a series of ordinary writes, each atomic.
//!
//! Invariant: a result meets the target as all the earlier ones have left it. Each is one statement, which matches or inserts,
//! and a group runs its statements in order. Those for different groups cannot tell their order, unless one changes a shard key
//! or a key of a spanning index.

use bson::oid::ObjectId;
use waybill_catalog::Route;
use waybill_document::{Code, Collation, Merge, Unmatched, field, storable, trusted};
use waybill_protocol::{Document, Query};

use super::DdlCommand;
use super::output::BATCH_BYTES;
use crate::error::Cause;
use crate::read::{Aggregation, shared};
use crate::write::{ResultBudget, WriteOp};

impl DdlCommand<'_> {
    pub(super) async fn merge_into(&mut self, mut results: Aggregation, merge: &Merge) -> Result<(), Cause> {
        let on = self.fields_to_match_on(merge).await?;
        while let Some(mut batch) = self.next_results(&mut results).await? {
            for result in batch.iter_mut().filter(|result| field(trusted(result), "_id").is_none()) {
                if on.paths.iter().any(|path| path == "_id") {
                    *result = shared(
                        storable(trusted(result), || ObjectId::from_bytes(self.operation.worker.object_id()))?
                            .into_owned(),
                    );
                }
            }
            if on.is_sparse {
                batch.iter().try_for_each(|result| Merge::check_present(trusted(result), &on.paths))?;
            }
            self.merge_batch(merge, &on, &batch).await?;
        }
        self.operation.check_no_write_lost().await
    }

    /// As `identifying_fields`. A refusal needs the catalog, which is the first to know that an index has been built.
    /// So does an index whose transaction may not have committed.
    async fn fields_to_match_on(&self, merge: &Merge) -> Result<MergeKey, Cause> {
        let (route, asked) = (self.operation.part().current_route(&merge.namespace).await?, merge.on.as_deref());
        match identifying_fields(route.as_deref(), asked) {
            Ok(fields) if route.is_none_or(|route| route.entry().creator.is_none()) => Ok(fields),
            _ => identifying_fields(self.worker().load_ready(&merge.namespace).await?.as_deref(), asked),
        }
    }

    async fn merge_batch(&mut self, merge: &Merge, on: &MergeKey, batch: &[Document]) -> Result<(), Cause> {
        // Unless an index spans groups, any shard key is among the fields that are matched on.
        let ordered = on.is_spanned || on.may_be_changed_by(merge);
        let (mut writes, mut bytes, mut pacer) = (Vec::new(), 0, self.operation.worker.pacer());
        for (count, result) in (1..).zip(batch) {
            let write = on.write_for(merge, result)?;
            // A pipeline's statement can be far larger than its result.
            bytes += write.bytes();
            writes.push(write);
            if bytes >= 2 * BATCH_BYTES || count == batch.len() {
                bytes = 0;
                if !self.all_match(merge, std::mem::take(&mut writes), ordered).await?
                    && merge.unmatched == Unmatched::Fail
                {
                    let message = "$merge could not find a matching document in the target collection";
                    return Err(Cause::new(Code(13113), message));
                }
            }
            pacer.pause_if_due().await;
        }
        Ok(())
    }

    /// Runs the writes, and fails if any does. An insert counts as a match.
    async fn all_match(&mut self, merge: &Merge, writes: Vec<WriteOp>, ordered: bool) -> Result<bool, Cause> {
        // No reply lists the `_id`s that were upserted.
        self.operation.result_budget = ResultBudget::default();
        let outcomes = self.operation.write(&merge.namespace, writes, ordered).await?;
        outcomes.into_iter().try_fold(true, |all, outcome| Ok(outcome.result?.matched > 0 && all))
    }
}

/// The fields that `$merge` matches on, which something must keep unique.
struct MergeKey {
    paths: Vec<String>,
    /// Whether only a sparse index does.
    is_sparse: bool,
    /// That index's, unless it is the collection's default.
    collation: Option<Collation>,
    /// Some unique index of the target spans groups.
    is_spanned: bool,
}

impl MergeKey {
    fn may_be_changed_by(&self, merge: &Merge) -> bool {
        self.paths.iter().any(|path| path != "_id" && merge.may_change(path))
    }

    fn write_for(&self, merge: &Merge, result: &Document) -> Result<WriteOp, Cause> {
        let upsert = merge.unmatched == Unmatched::Insert;
        let filter = Merge::filter(trusted(result), &self.paths)?;
        let filter = self.collation.map(|collation| collation.attach(&filter)).unwrap_or(filter);
        let query = Query { filter: shared(filter), sort: None, hint: None };
        Ok(match merge.update(trusted(result), upsert)?.map(shared) {
            Some(update) => WriteOp::Update { query, update, upsert, multi: false, image: None },
            None => WriteOp::Insert(result.clone()),
        })
    }
}

/// By default, `_id` and the shard key.
fn identifying_fields(route: Option<&Route>, asked: Option<&[String]>) -> Result<MergeKey, Cause> {
    let sorted = |mut paths: Vec<String>| {
        paths.sort();
        paths.dedup();
        paths
    };
    let shard_key = route.and_then(Route::shard_key).into_iter().flat_map(|key| key.paths());
    let default = sorted(shard_key.chain(["_id"]).map(str::to_owned).collect());
    let is_spanned = route.is_some_and(|route| !route.spanning_indexes().is_empty());
    let Some(asked) = asked.filter(|asked| **asked != default) else {
        return Ok(MergeKey { paths: default, is_sparse: false, collation: None, is_spanned });
    };
    let mut sparse = None;
    for index in route.iter().flat_map(|route| &route.entry().indexes).filter(|index| !index.building) {
        let spec = index.parsed()?;
        let paths = sorted(spec.pattern().paths().map(str::to_owned).collect());
        if spec.is_unique() && spec.partial_filter().is_none() && paths == asked {
            let collation =
                Some(spec.collation()).filter(|own| route.is_some_and(|it| it.binding().collation() != *own));
            let key = MergeKey { paths, is_sparse: spec.is_sparse(), collation, is_spanned };
            if !key.is_sparse {
                return Ok(key);
            }
            sparse = Some(key);
        }
    }
    sparse.ok_or_else(|| Cause::new(Code(51183), "Cannot find index to verify that join fields will be unique"))
}
