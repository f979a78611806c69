//! The outcomes that a standby has from its source. They are restored outcomes, which say in their field `copy` which copy they came with.
//!
//! Invariant: a block only gains numbers. So it may be merged any number of times, in any order.

use std::collections::BTreeMap;

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr, rawdoc};
use futures::{StreamExt, TryStreamExt, stream};
use waybill_document::{Code, field, trusted};
use waybill_protocol::{Bitmap, Document, Outcomes, Writer};

use super::AdminCommand;
use super::standby::upsert;
use crate::error::{Cause, Result};
use crate::operation::{Scope, perform};
use crate::replays::{OUTCOMES, WRITES_IN_FLIGHT_MAX, block_to_document, blocks_in};
use crate::write::Applied;

const MERGED_AT_ONCE: usize = 500;
const SETTLED_AT_ONCE: u64 = 500;
/// It will be `certain` once its copy is in place.
const AWAITS_COPY: &bson::raw::CStr = cstr!("awaitsCopy");

impl AdminCommand<'_> {
    /// Each document has one block, whose numbers are added to the stored one with its `_id`.
    pub async fn merge_standby_outcomes(&mut self, follower: u64, documents: Vec<Document>) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let merge = async {
                for some in documents.chunks(MERGED_AT_ONCE) {
                    while !self.try_to_merge(Writer::Follower(follower), some).await? {}
                }
                Ok(())
            };
            self.operation.worker.storing_blocks(&documents, merge).await
        })
    }

    /// False if someone else has changed one of them meanwhile.
    async fn try_to_merge(&self, writer: Writer, documents: &[Document]) -> Result<bool, Cause> {
        let ids = documents.iter().map(|it| id_of(trusted(it))).collect::<Result<RawArrayBuf, _>>()?;
        let found = self.operation.worker.read_catalog(OUTCOMES, rawdoc! { "_id": { "$in": ids } }).await?;
        let found = found.iter().map(|it| Ok((id_of(trusted(it))?, it))).collect::<Result<BTreeMap<_, _>, Cause>>()?;
        let mut changes = Vec::new();
        for document in documents {
            let (id, mut block) = (id_of(trusted(document))?, only_block(document)?);
            let mut filter = rawdoc! { "_id": id };
            match found.get(id) {
                Some(stored) => {
                    let old = only_block(stored)?;
                    block = union(&old, &block);
                    if (&block.bits, &block.written) == (&old.bits, &old.written) {
                        continue;
                    }
                    filter.append(cstr!("blocks"), trusted(stored).get_array("blocks")?);
                }
                None => filter.append(cstr!("blocks"), rawdoc! { "$exists": false }),
            }
            let mut merged = without(trusted(document), &["blocks"]);
            merged.append(cstr!("blocks"), RawArrayBuf::from_iter([block_to_document(&block)]));
            changes.push(upsert(filter, merged));
        }
        let mut has_all = true;
        for result in self.operation.worker.operation(Scope::Plain).write_catalog_as(writer, OUTCOMES, changes).await? {
            match Applied::from_result(result) {
                Err(cause) if cause.code == Code::DuplicateKey => has_all = false,
                applied => _ = applied?,
            }
        }
        Ok(has_all)
    }

    /// For a copy that has been put in place: makes one page of its outcomes certain, and deletes other copies'. Gives where to go on.
    pub async fn settle_standby_outcomes(&mut self, follower: u64, copy: &str, after: &str) -> Result<Option<String>> {
        self.operation.read_only = false;
        self.write_as(Writer::Follower(follower));
        perform!(self.operation, async {
            let unsettled = rawdoc! {
                "_id": { "$gt": after },
                "copy": { "$exists": true },
                "$or": [{ "copy": { "$ne": copy } }, { (AWAITS_COPY): true }],
            };
            let page = self.operation.worker.read_catalog_page(OUTCOMES, unsettled, SETTLED_AT_ONCE).await?;
            let settle = async |outcome: &Document| {
                let filter = rawdoc! { "_id": id_of(trusted(outcome))? };
                if trusted(outcome).get_str("copy")? != copy {
                    return self.operation.worker.delete_from_catalog(OUTCOMES, filter).await.map(drop);
                }
                let mut certain = without(trusted(outcome), &["certain", AWAITS_COPY.as_str()]);
                certain.append(cstr!("certain"), true);
                self.operation.worker.replace_in_catalog(OUTCOMES, filter, certain).await.map(drop)
            };
            stream::iter(&page).map(settle).buffer_unordered(WRITES_IN_FLIGHT_MAX).try_collect::<()>().await?;
            page.last().map(|last| id_of(trusted(last)).map(str::to_owned)).transpose()
        })
    }
}

fn id_of(outcome: &RawDocument) -> Result<&str, Cause> {
    field(outcome, "_id").and_then(|id| id.as_str()).filter(|id| id.starts_with("s.")).ok_or_else(malformed)
}

fn only_block(outcome: &Document) -> Result<Outcomes, Cause> {
    trusted(outcome).get_bool("certain")?;
    let [block] = <[_; 1]>::try_from(blocks_in(outcome)?).map_err(|_| malformed())?;
    Ok(block)
}

fn malformed() -> Cause {
    Cause::new(Code::BadValue, "each outcome must be of one session, and have one block")
}

/// A number counts as a transaction's if it does in either.
fn union(one: &Outcomes, other: &Outcomes) -> Outcomes {
    let [(bits, written), (other_bits, other_written)] =
        [one, other].map(|it| (Bitmap::from_bytes(&it.bits), Bitmap::from_bytes(&it.written)));
    let (all, transactions) = (bits | other_bits, bits & !written | other_bits & !other_written);
    Outcomes { bits: all.to_vec().into(), written: (all & !transactions).to_vec().into(), ..one.clone() }
}

fn without(document: &RawDocument, unwanted: &[&str]) -> RawDocumentBuf {
    document.iter().flatten().filter(|(name, _)| !unwanted.contains(&name.as_str())).collect()
}
