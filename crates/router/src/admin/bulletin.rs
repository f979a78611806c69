//! Where routers tell each other of their long operations. A driver sends each command to any router, so `currentOp`
//! and `killOp` would be of little use if they knew only the one that they reached.
//!
//! A router that has such operations keeps one document in the catalog up to date, and learns from it which
//! of them to kill. One that has none writes nothing.

use std::pin::pin;
use std::time::Duration;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection::Bulletins;
use waybill_document::trusted;
use waybill_protocol::{Change, Document, Query, RouterId, Target};

use super::Admin;
use crate::error::{Cause, Result, is_transient};

/// A bulletin that has not been renewed for this long is a dead router's.
const VALID_FOR: Duration = Duration::from_secs(5);
/// Operators ask what is running when things are stuck, so the answer cannot wait for an election.
const CATALOG_PATIENCE: Duration = Duration::from_secs(1);

impl Admin {
    /// Replaces this router's bulletin. Gives the `opid`s that others have asked it to kill since the last.
    pub async fn post_operations(&self, operations: RawArrayBuf) -> Result<Vec<String>> {
        let own = rawdoc! { "_id": self.router_id().0 as i64 };
        if operations.is_empty() {
            self.delete_from_catalog(Bulletins, own).await?;
            let abandoned = rawdoc! { "at": { "$lt": self.bulletins_valid_since() } };
            while self.delete_from_catalog(Bulletins, abandoned.clone()).await? {}
            return Ok(Vec::new());
        }
        let bulletin =
            rawdoc! { "u": { "$set": { "at": i64::from(self.tick().seconds()), "operations": operations } } };
        let query = Query { filter: own.clone().into_bytes().into(), sort: None, hint: None };
        let (target, update) = (Target { query, only: None }, bulletin.into_bytes().into());
        let change = Change::Update { target, update, upsert: Some([0; 12]), image: None };
        self.write_catalog(Bulletins, change).await.inspect_err(|cause| {
            if !is_transient(cause.code) {
                tracing::warn!(code = cause.code.0, "the catalog refused this router's list of operations");
            }
        })?;

        let requested = rawdoc! { "$and": [own.clone(), { "kill.0": { "$exists": true } }] };
        let Some(bulletin) = self.read_catalog(Bulletins, requested).await?.pop() else { return Ok(Vec::new()) };
        let doomed = trusted(&bulletin).get_array("kill").map_err(Cause::from)?;
        self.replace_in_catalog(Bulletins, own, rawdoc! { "$pullAll": { "kill": doomed.to_owned() } }).await?;
        Ok(doomed.into_iter().flatten().filter_map(|opid| opid.as_str().map(str::to_owned)).collect())
    }

    /// What other routers have posted; `None` if the catalog does not answer soon.
    pub async fn others_operations(&self) -> Option<Vec<RawDocumentBuf>> {
        let since = self.bulletins_valid_since();
        let filter = rawdoc! { "_id": { "$ne": self.router_id().0 as i64 }, "at": { "$gte": since } };
        let reading = pin!(self.read_catalog(Bulletins, filter));
        let bulletins: Vec<Document> = self.until(self.now().instant + CATALOG_PATIENCE, reading).await?.ok()?;
        let operations = bulletins.iter().filter_map(|it| trusted(it).get_array("operations").ok()).flatten().flatten();
        Some(operations.filter_map(|operation| operation.as_document().map(ToOwned::to_owned)).collect())
    }

    /// Does nothing unless that router has a bulletin, which need not have had room for this operation.
    pub async fn request_kill(&self, router: RouterId, opid: &str) -> Result<()> {
        let (posted, request) = (rawdoc! { "_id": router.0 as i64 }, rawdoc! { "$addToSet": { "kill": opid } });
        self.replace_in_catalog(Bulletins, posted, request).await?;
        Ok(())
    }

    fn bulletins_valid_since(&self) -> i64 {
        self.recovery().time_before(self.tick(), VALID_FOR).seconds().into()
    }
}
