//! Writing a pipeline's results, for `$out` and `$merge`.
//!
//! `$out` fills a collection of its own and renames it over the target, so a reader sees all of the old documents or
//! all of the new, and a failure leaves the target as it was. `$merge` is a series of ordinary writes, each atomic.

use std::time::Duration;

use bson::RawDocumentBuf;
use bson::oid::ObjectId;
use waybill_catalog::{CollectionEntry, Route};
use waybill_document::{Cap, Code, Collation, IndexSpec, Merge, Unmatched, field, storable, trusted};
use waybill_protocol::{Document, Query};

use super::Ddl;
use super::describe::CollectionInfo;
use crate::error::Cause;
use crate::operation::Operation;
use crate::read::{Aggregation, shared};
use crate::write::WriteOp;

const BATCH_DOCUMENTS: usize = 1000;
const BATCH_BYTES: usize = 4 << 20;
/// MongoDB's name for it. What follows is an ObjectId, which says when it was made.
const TEMPORARY: &str = "tmp.agg_out.";
/// One this old is taken to have been left by a router that died.
const TEMPORARY_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// An insert that meets a duplicate key may have lost a race, and is tried again as an update.
const MERGE_TRIES: u32 = 3;

/// Drops the collection of this name, which is gone already if it has been renamed.
struct Temporary(Ddl, String);

/// What a replacement must have. A collection that does not exist has what an insert would give it.
#[derive(PartialEq)]
struct Definition {
    options: Document,
    /// All but the index on `_id`.
    indexes: Vec<Document>,
}

impl Definition {
    fn of(target: Option<CollectionInfo>) -> Result<Self, Cause> {
        match target {
            Some(CollectionInfo { namespace, shard_key: Some(_), .. }) => {
                Err(Cause::new(Code(28769), format!("{namespace} is sharded, so $out cannot replace it: use $merge")))
            }
            Some(CollectionInfo { namespace, zone_ranges, .. }) if !zone_ranges.is_empty() => {
                Err(Cause::new(Code(28769), format!("{namespace} has zone ranges, which $out would lose: use $merge")))
            }
            Some(CollectionInfo { namespace, options, .. }) if Cap::of_options(trusted(&options))?.is_some() => {
                Err(Cause::new(Code(17152), format!("{namespace} is capped, so $out cannot replace it")))
            }
            Some(CollectionInfo { options, mut indexes, .. }) => Ok(Self { options, indexes: indexes.split_off(1) }),
            None => Ok(Self { options: shared(RawDocumentBuf::new()), indexes: Vec::new() }),
        }
    }
}

impl Operation {
    pub(super) async fn replace_with(&mut self, mut results: Aggregation, namespace: &str) -> Result<(), Cause> {
        let database = namespace.split('.').next().unwrap_or_default();
        let definition = Definition::of(self.describe_collection(namespace).await?)?;
        self.drop_abandoned(database).await?;
        let id = ObjectId::from_bytes(self.worker.object_id());
        let temporary = Temporary(Ddl::of(&self.worker), format!("{database}.{TEMPORARY}{id}"));
        let options = definition.options.clone();
        let create = async move |worker: &Ddl, namespace: &str| {
            let prepare = |new| CollectionEntry { is_temporary: true, ..new }.with_options(trusted(&options));
            Ok(worker.create_with(namespace, &prepare).await?.0.entry().id)
        };
        let made = self.change(&temporary.1, create).await?;
        if !definition.indexes.is_empty() {
            let again =
                |index: &Document| shared(IndexSpec::to_make_again(trusted(index), trusted(&definition.options)));
            self.create_indexes(&temporary.1, definition.indexes.iter().map(again).collect()).await?;
        }
        while let Some(batch) = self.gather(&mut results).await? {
            let outcomes = self.write(&temporary.1, batch.into_iter().map(WriteOp::Insert).collect(), true).await?;
            outcomes.into_iter().try_for_each(|outcome| outcome.result.map(drop))?;
        }
        let from = temporary.1.clone();
        let replace = async move |worker: &Ddl, namespace: &str| {
            let check = |filled: &CollectionEntry, target: Option<&CollectionEntry>| {
                // The sharding would fail, and yet its index would have been copied.
                let is_being_sharded = target.is_some_and(|target| target.coming_shard_key.is_some());
                // An insert makes a collection anew if it has been dropped, and that one would lack the earlier results.
                if filled.id == made
                    && !is_being_sharded
                    && Definition::of(target.map(CollectionInfo::of).transpose()?)? == definition
                {
                    return Ok(());
                }
                let message = format!("{namespace} or its database was changed during $out, and has not been replaced");
                Err(Cause::new(Code(125), message))
            };
            worker.rename_if(&from, namespace, check).await
        };
        Ok(self.change(namespace, replace).await?)
    }

    async fn drop_abandoned(&mut self, database: &str) -> Result<(), Cause> {
        for CollectionEntry { namespace, is_temporary, .. } in
            Ddl::of(&self.worker).list_entries(Some(database)).await?
        {
            let Some(id) = temporary_id(&namespace).filter(|_| is_temporary) else { continue };
            let age = self.worker.agreed_time().await?.to_unix().as_millis() as i64 - id.timestamp().timestamp_millis();
            if age > TEMPORARY_LIFETIME.as_millis() as i64 {
                Ddl::of(&self.worker).drop_if(&namespace, |entry| entry.is_temporary).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn merge_into(&mut self, mut results: Aggregation, merge: &Merge) -> Result<(), Cause> {
        let on = self.fields_to_match_on(merge).await?;
        while let Some(mut batch) = self.gather(&mut results).await? {
            for result in batch.iter_mut().filter(|result| field(trusted(result), "_id").is_none()) {
                if on.paths.iter().any(|path| path == "_id") {
                    *result = shared(
                        storable(trusted(result), || ObjectId::from_bytes(self.worker.object_id()))?.into_owned(),
                    );
                }
            }
            if on.is_sparse {
                batch.iter().try_for_each(|result| Merge::check_present(trusted(result), &on.paths))?;
            }
            self.merge_batch(merge, &on, batch).await?;
        }
        Ok(())
    }

    /// As `identifying_fields`. A refusal needs the catalog, which is the first to know that an index has been built.
    /// So does an index whose transaction may not have committed.
    async fn fields_to_match_on(&self, merge: &Merge) -> Result<MergeKey, Cause> {
        let (route, asked) = (self.part().current_route(&merge.namespace).await?, merge.on.as_deref());
        match identifying_fields(route.as_deref(), asked) {
            Ok(fields) if route.is_none_or(|route| route.entry().creator.is_none()) => Ok(fields),
            _ => identifying_fields(Ddl::of(&self.worker).load_ready(&merge.namespace).await?.as_deref(), asked),
        }
    }

    async fn merge_batch(&mut self, merge: &Merge, on: &MergeKey, mut batch: Vec<Document>) -> Result<(), Cause> {
        for tries in 1.. {
            let (unmatched, may_match) = self.update_matches(merge, on, batch).await?;
            match merge.unmatched {
                _ if unmatched.is_empty() => break,
                Unmatched::Discard => break,
                Unmatched::Fail => {
                    let message = "$merge could not find a matching document in the target collection";
                    return Err(Cause::new(Code(13113), message));
                }
                Unmatched::Insert => batch = Vec::new(),
            }
            let inserts = unmatched.iter().cloned().map(WriteOp::Insert).collect();
            for outcome in self.write(&merge.namespace, inserts, false).await? {
                match outcome.result {
                    Err(cause) if cause.code == Code::DuplicateKey && may_match && tries < MERGE_TRIES => {
                        batch.push(unmatched[outcome.index].clone());
                    }
                    result => drop(result?),
                }
            }
        }
        Ok(())
    }

    /// Gives the results that matched nothing, and whether a match would have been acceptable.
    async fn update_matches(
        &mut self,
        merge: &Merge,
        on: &MergeKey,
        batch: Vec<Document>,
    ) -> Result<(Vec<Document>, bool), Cause> {
        let (mut unmatched, mut updates, mut bytes, mut sent) = (Vec::new(), Vec::new(), 0, 0);
        let mut pacer = self.worker.pacer();
        for (count, result) in (1..).zip(&batch) {
            let filter = Merge::filter(trusted(result), &on.paths)?;
            let filter = on.collation.map(|collation| collation.attach(&filter)).unwrap_or(filter);
            let query = Query { filter: shared(filter), sort: None, hint: None };
            let Some(update) = merge.update(trusted(result))?.map(shared) else { continue };
            // A pipeline's statement can be far larger than its result.
            bytes += update.len();
            updates.push(WriteOp::Update { query, update, upsert: false, multi: false, image: None });
            if bytes >= 2 * BATCH_BYTES || count == batch.len() {
                for outcome in self.write(&merge.namespace, std::mem::take(&mut updates), false).await? {
                    unmatched.extend((outcome.result?.matched == 0).then(|| batch[sent + outcome.index].clone()));
                }
                (bytes, sent) = (0, count);
            } else if pacer.is_due() {
                pacer.pause().await;
            }
        }
        Ok(if sent == 0 { (batch, false) } else { (unmatched, true) })
    }

    async fn gather(&mut self, results: &mut Aggregation) -> Result<Option<Vec<Document>>, Cause> {
        let (mut batch, mut bytes, mut pacer) = (Vec::new(), 0, self.worker.pacer());
        while batch.len() < BATCH_DOCUMENTS
            && bytes < BATCH_BYTES
            && let Some(result) = results.next(self, &mut pacer).await?
        {
            bytes += result.len();
            batch.push(result);
        }
        Ok(Some(batch).filter(|batch| !batch.is_empty()))
    }
}

fn temporary_id(namespace: &str) -> Option<ObjectId> {
    ObjectId::parse_str(namespace.split_once('.')?.1.strip_prefix(TEMPORARY)?).ok()
}

/// The fields that `$merge` matches on, which something must keep unique.
struct MergeKey {
    paths: Vec<String>,
    /// Whether only a sparse index does.
    is_sparse: bool,
    /// That index's, unless it is the collection's default.
    collation: Option<Collation>,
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
    let Some(asked) = asked.filter(|asked| **asked != default) else {
        return Ok(MergeKey { paths: default, is_sparse: false, collation: None });
    };
    let mut sparse = None;
    for index in route.iter().flat_map(|route| &route.entry().indexes).filter(|index| !index.building) {
        let spec = index.parsed()?;
        let paths = sorted(spec.pattern().paths().map(str::to_owned).collect());
        if spec.is_unique() && spec.partial_filter().is_none() && paths == asked {
            let collation =
                Some(spec.collation()).filter(|own| route.is_some_and(|it| it.binding().collation() != *own));
            let key = MergeKey { paths, is_sparse: spec.is_sparse(), collation };
            if !key.is_sparse {
                return Ok(key);
            }
            sparse = Some(key);
        }
    }
    sparse.ok_or_else(|| Cause::new(Code(51183), "Cannot find index to verify that join fields will be unique"))
}

impl Drop for Temporary {
    fn drop(&mut self) {
        let (worker, namespace) = (self.0.clone(), std::mem::take(&mut self.1));
        self.0.spawn(async move {
            if let Err(cause) = worker.drop_collection(&namespace).await {
                tracing::warn!(%cause, namespace, "could not drop the collection that $out was filling");
            }
        });
    }
}
