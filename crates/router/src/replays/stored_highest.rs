//! Keeping each restored session's highest number in a document of its own, so that a router that starts need not read every block.
//!
//! Invariant: if the catalog has the document `h`, then `h.STEM` covers all blocks of that session in the batches that have been counted.
//! `h` is stored only while there are no blocks, and only once no router is left that would store some without raising `h.STEM`.
//!
//! These documents are this catalog's own. No listing has them.

use std::collections::BTreeMap;

use bson::rawdoc;
use futures::{StreamExt, TryStreamExt, stream};
use waybill_document::trusted;
use waybill_protocol::{Document, SessionId, VersionGate};

use super::Replays;
use super::outcomes::{OUTCOMES, WRITES_IN_FLIGHT_MAX, binary, blocks_in, hex, under};
use crate::error::{Cause, unexpected_reply};

const HIGHEST: &str = "h";
/// The `_id`s of the documents that listings have are all above this.
pub(crate) const LISTED_AFTER: &str = "h/";

impl Replays {
    /// Every document that has blocks is stored through here, by `store`.
    pub(crate) async fn storing_blocks(
        &self,
        documents: &[Document],
        store: impl Future<Output = Result<(), Cause>>,
    ) -> Result<(), Cause> {
        let may_keep = async || self.cluster_version().await.map(|it| VersionGate::RESTORED_HIGHEST.is_open_at(it));
        let mut highest = BTreeMap::new();
        for document in documents.iter().filter(|it| trusted(it).get_array("blocks").is_ok()) {
            for block in blocks_in(document)? {
                let known = highest.entry(block.session.with_tag(0)).or_default();
                *known = block.highest().max(*known);
            }
        }
        if !self.keeps_highest().await?
            && may_keep().await?
            && self.read_catalog_page(OUTCOMES, under("s"), 1).await?.is_empty()
        {
            self.insert_in_catalog(OUTCOMES, rawdoc! { "_id": HIGHEST }).await?;
        }
        store.await?;
        // If the gate is still shut, these blocks will keep `h` from being stored once it opens.
        if !may_keep().await? {
            return Ok(());
        }
        let raise = async |(session, number): (SessionId, u64)| {
            let number = i64::try_from(number).unwrap_or(i64::MAX);
            let change = rawdoc! { "$set": { "session": binary(&session.0) }, "$max": { "number": number } };
            self.upsert_in_catalog(OUTCOMES, rawdoc! { "_id": format!("{HIGHEST}.{}", hex(&session.0)) }, change).await
        };
        let highest = highest.into_iter().filter_map(|(session, number)| Some((session, number?)));
        stream::iter(highest).map(raise).buffer_unordered(WRITES_IN_FLIGHT_MAX).try_collect().await
    }

    /// Visits numbers of which each session's highest is one, by session without its tag. It holds one page at a time.
    pub(super) async fn walk_highest(&self, mut visit: impl FnMut(SessionId, u64)) -> Result<(), Cause> {
        if self.keeps_highest().await? {
            let read = async |document: Document| {
                let session =
                    trusted(&document).get_binary("session")?.bytes.try_into().map_err(|_| unexpected_reply())?;
                visit(SessionId(session), trusted(&document).get_i64("number")?.cast_unsigned());
                Ok(())
            };
            return self.walk_catalog(OUTCOMES, under(HIGHEST), read).await;
        }
        let read = async |document: Document| {
            for block in blocks_in(&document)? {
                block.highest().into_iter().for_each(|number| visit(block.session.with_tag(0), number));
            }
            Ok(())
        };
        self.walk_catalog(OUTCOMES, under("s"), read).await
    }

    async fn keeps_highest(&self) -> Result<bool, Cause> {
        Ok(!self.read_catalog(OUTCOMES, rawdoc! { "_id": HIGHEST }).await?.is_empty())
    }
}
