//! `$merge`: a series of ordinary writes, each atomic.
//!
//! Invariant: a result meets the target as all the earlier ones have left it. Each is one statement, which matches or inserts,
//! and a group runs its statements in order. Those for different groups cannot tell their order, unless one changes a shard key
//! or a key of a spanning index.

use bson::oid::ObjectId;
use waybill_catalog::Route;
use waybill_document::{Code, Collation, KeyPattern, Merge, Unmatched, field, storable, trusted};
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
        // Results cannot tell their order if each is matched on the whole shard key, and no index spans groups.
        let ordered =
            on.is_spanned || on.may_be_changed_by(merge) || !batch.iter().all(|result| on.is_whole_in(result));
        let (mut writes, mut bytes, mut pacer) = (Vec::new(), 0, self.operation.worker.pacer());
        for (count, result) in (1..).zip(batch) {
            let write = on.write_for(merge, result)?;
            // A pipeline's statement can be far larger than its result.
            bytes += write.bytes();
            writes.push(write);
            if bytes >= 2 * BATCH_BYTES || count == batch.len() {
                bytes = 0;
                self.write_results(merge, std::mem::take(&mut writes), ordered).await?;
            }
            pacer.pause_if_due().await;
        }
        Ok(())
    }

    /// Fails if any write does, or finds what it must not.
    async fn write_results(&mut self, merge: &Merge, writes: Vec<WriteOp>, ordered: bool) -> Result<(), Cause> {
        // No reply lists the `_id`s that were upserted.
        self.operation.result_budget = ResultBudget::default();
        let inserts = writes.iter().filter(|write| matches!(write, WriteOp::Insert(_))).count();
        let (count, mut matched, mut upserted) = (writes.len(), 0, 0);
        for outcome in self.operation.write(&merge.namespace, writes, ordered).await? {
            let applied = outcome.result?;
            matched += usize::from(applied.matched > 0);
            upserted += usize::from(applied.upserted_id.is_some());
        }
        if merge.unmatched == Unmatched::Fail && matched < count {
            Err(Cause::new(Code(13113), "$merge could not find a matching document in the target collection"))
        } else if merge.refuses_matches() && inserts + upserted < count {
            Err(Cause::new(Code::DuplicateKey, "$merge with whenMatched: fail found an existing document"))
        } else {
            Ok(())
        }
    }
}

/// The fields that `$merge` matches on, which something must keep unique.
#[derive(Clone)]
struct MergeKey {
    paths: Vec<String>,
    /// Those that refinements have added to the shard key. A program from before knows nothing of them, so a result that
    /// lacks one matches whatever a document has there.
    added: Vec<String>,
    /// They are `_id` and a key that has been refined since.
    is_earlier_key: bool,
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

    fn paths_for(&self, result: &Document) -> impl Iterator<Item = &String> {
        self.paths.iter().filter(move |path| !(self.added.contains(path) && Merge::lacks(trusted(result), path)))
    }

    /// Whether the result goes to the only group that could have its match.
    fn is_whole_in(&self, result: &Document) -> bool {
        !self.is_earlier_key && self.paths_for(result).count() == self.paths.len()
    }

    fn write_for(&self, merge: &Merge, result: &Document) -> Result<WriteOp, Cause> {
        let upsert = merge.unmatched == Unmatched::Insert;
        let filter = Merge::filter(trusted(result), self.paths_for(result))?;
        let filter = self.collation.map(|collation| collation.attach(&filter)).unwrap_or(filter);
        let query = Query { filter: shared(filter), sort: None, hint: None };
        if merge.refuses_matches() && self.is_whole_in(result) {
            return Ok(WriteOp::Insert(result.clone()));
        }
        let update = shared(merge.update(trusted(result), upsert)?);
        Ok(WriteOp::Update { query, update, upsert, multi: false, image: None })
    }
}

/// By default, `_id` and the shard key.
fn identifying_fields(route: Option<&Route>, asked: Option<&[String]>) -> Result<MergeKey, Cause> {
    let sorted = |mut paths: Vec<String>| {
        paths.sort();
        paths.dedup();
        paths
    };
    let with_id = |key: Option<&KeyPattern>| {
        sorted(key.into_iter().flat_map(KeyPattern::paths).chain(["_id"]).map(str::to_owned).collect())
    };
    let is_spanned = route.is_some_and(|route| !route.spanning_indexes().is_empty());
    let (paths, added) = (with_id(route.and_then(Route::shard_key)), Vec::new());
    let whole = MergeKey { paths, added, is_earlier_key: false, is_sparse: false, collation: None, is_spanned };
    let Some(asked) = asked else {
        let first = with_id(route.and_then(Route::first_key));
        let added = whole.paths.iter().filter(|path| !first.contains(path)).cloned().collect();
        return Ok(MergeKey { added, ..whole });
    };
    if asked == whole.paths {
        return Ok(whole);
    }
    let mut sparse = None;
    for index in route.iter().flat_map(|route| &route.entry().indexes).filter(|index| !index.building) {
        let spec = index.parsed()?;
        let paths = sorted(spec.pattern().paths().map(str::to_owned).collect());
        if spec.is_unique() && spec.partial_filter().is_none() && paths == asked {
            let collation =
                Some(spec.collation()).filter(|own| route.is_some_and(|it| it.binding().collation() != *own));
            let key = MergeKey { paths, is_sparse: spec.is_sparse(), collation, ..whole.clone() };
            if !key.is_sparse {
                return Ok(key);
            }
            sparse = Some(key);
        }
    }
    if route.into_iter().flat_map(Route::earlier_keys).any(|key| with_id(Some(key)) == asked) {
        return Ok(MergeKey { paths: asked.to_vec(), is_earlier_key: true, ..whole });
    }
    sparse.ok_or_else(|| Cause::new(Code(51183), "Cannot find index to verify that join fields will be unique"))
}
