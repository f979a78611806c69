//! `$out` fills a collection of its own and renames it over the target, so a reader sees all of the old documents or
//! all of the new, and a failure leaves the target as it was.

use std::rc::Rc;
use std::time::Duration;

use bson::RawDocumentBuf;
use bson::oid::ObjectId;
use waybill_catalog::CollectionEntry;
use waybill_document::{Cap, Code, IndexSpec, trusted};
use waybill_protocol::{Document, read_only_refusal};

use super::describe::CollectionInfo;
use super::{Ddl, DdlCommand};
use crate::error::{Cause, is_outage};
use crate::read::{Aggregation, shared};
use crate::write::WriteOp;

const BATCH_DOCUMENTS: usize = 1000;
pub(super) const BATCH_BYTES: usize = 4 << 20;
/// MongoDB's name for it. What follows is an ObjectId, which says when it was made.
const TEMPORARY: &str = "tmp.agg_out.";
/// One this old is taken to have been left by a router that died.
const TEMPORARY_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

/// Drops the collection of this name, which is gone already if it has been renamed. Each change to it outlives a
/// command that is interrupted, and so holds this too.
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
            Some(CollectionInfo { namespace, is_read_only: true, .. }) => Err(read_only_refusal(&namespace)),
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

impl DdlCommand<'_> {
    pub(super) async fn replace_with(&mut self, mut results: Aggregation, namespace: &str) -> Result<(), Cause> {
        let database = namespace.split('.').next().unwrap_or_default();
        let definition = Definition::of(self.describe_collection(namespace).await?)?;
        self.drop_abandoned(database).await?;
        let id = ObjectId::from_bytes(self.operation.worker.object_id());
        let temporary = Rc::new(Temporary(self.worker(), format!("{database}.{TEMPORARY}{id}")));
        let (held, options) = (temporary.clone(), definition.options.clone());
        let again = |index: &Document| shared(IndexSpec::to_make_again(trusted(index), trusted(&options)));
        let indexes: Vec<_> = definition.indexes.iter().map(again).collect();
        let create = async move |worker: &Ddl, _: &str| {
            let prepare = |new| CollectionEntry { is_temporary: true, ..new }.with_options_alone(trusted(&options));
            let made = worker.create_with(&held.1, &prepare).await?.0.entry().id;
            if !indexes.is_empty() {
                worker.create_indexes(&held.1, &indexes).await?;
            }
            Ok(made)
        };
        let made = self.change(&temporary.1, create).await?;
        while let Some(batch) = self.next_results(&mut results).await? {
            let outcomes =
                self.operation.write(&temporary.1, batch.into_iter().map(WriteOp::Insert).collect(), true).await?;
            outcomes.into_iter().try_for_each(|outcome| outcome.result.map(drop))?;
        }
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
            worker.rename_if(&temporary.1, namespace, check).await?;
            worker.confirm_definition().await.map_err(super::unfinished)
        };
        Ok(self.change(namespace, replace).await?)
    }

    async fn drop_abandoned(&mut self, database: &str) -> Result<(), Cause> {
        for CollectionEntry { namespace, is_temporary, .. } in self.worker().list_entries(Some(database)).await? {
            let Some(id) = temporary_id(&namespace).filter(|_| is_temporary) else { continue };
            let age = self.operation.worker.agreed_time().await?.to_unix().as_millis() as i64
                - id.timestamp().timestamp_millis();
            if age > TEMPORARY_LIFETIME.as_millis() as i64 {
                self.worker().drop_if(&namespace, |entry| entry.is_temporary).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn next_results(&mut self, results: &mut Aggregation) -> Result<Option<Vec<Document>>, Cause> {
        let (mut batch, mut bytes, mut pacer) = (Vec::new(), 0, self.operation.worker.pacer());
        while batch.len() < BATCH_DOCUMENTS
            && bytes < BATCH_BYTES
            && let Some(result) = results.next(self.operation, &mut pacer).await?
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

impl Drop for Temporary {
    fn drop(&mut self) {
        let (worker, namespace) = (self.0.clone(), std::mem::take(&mut self.1));
        self.0.spawn(async move {
            while let Err(cause) = worker.drop_collection(&namespace).await {
                tracing::warn!(%cause, namespace, "could not drop the collection that $out was filling");
                if !is_outage(cause.code) {
                    break;
                }
                worker.sleep(OUTAGE_PAUSE).await;
            }
        });
    }
}
