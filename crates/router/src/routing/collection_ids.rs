//! Drawing collections' ids from the catalog's counter.
//!
//! Invariant: no id is drawn under which a group holds documents. A catalog that was vouched for on old disks has
//! forgotten some that it gave out, so the counter notes the term in which the groups were last asked for theirs.

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection;
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionId, Document, GroupId, Term, request};

use super::Routing;
use super::catalog::update;
use crate::error::{Cause, unexpected_reply};

/// A router's cached route may name an id that no group has heard of yet. The counter leaps this far past what the
/// groups know, and by chance up to as far again, so that two leaps from one place do not end in one place.
const LEAP: u64 = 1 << 22;

impl Routing {
    pub(crate) async fn new_collection_id(&self) -> Result<CollectionId, Cause> {
        loop {
            let change = update(counter(), rawdoc! { "$inc": { "used": 1_i64 } }, true);
            let drawn = self.write_catalog(SystemCollection::Counters, change).await?;
            let drawn = drawn.image.ok_or_else(unexpected_reply)?;
            let checked_in = Term(trusted(&drawn).get_i64("checked_in").unwrap_or(0).cast_unsigned());
            let term = self.term(GroupId::CATALOG);
            if !term.was_vouched_since(checked_in) {
                return id_in(&drawn);
            }
            self.skip_forgotten_ids(term).await?;
        }
    }

    pub(crate) async fn last_collection_id(&self) -> Result<CollectionId, Cause> {
        let found = self.read_catalog(SystemCollection::Counters, counter()).await?;
        found.first().map_or(Ok(CollectionId::default()), id_in)
    }

    async fn skip_forgotten_ids(&self, term: Term) -> Result<(), Cause> {
        let groups: Vec<_> = self.load_groups().await?.iter().map(|group| group.id).collect();
        let (mut calls, mut last) = (self.call_each(&groups, |_| request::LastCollection), CollectionId::default());
        while let Some((_, answer)) = calls.next().await {
            let id = answer?;
            last = last.max(id);
        }
        let used = (u64::from(last.0) + LEAP + self.random() % LEAP).cast_signed();
        let raise = rawdoc! { "$max": { "used": used, "checked_in": term.0.cast_signed() } };
        self.upsert_in_catalog(SystemCollection::Counters, counter(), raise).await
    }
}

fn counter() -> RawDocumentBuf {
    rawdoc! { "_id": "collections" }
}

fn id_in(counter: &Document) -> Result<CollectionId, Cause> {
    let id = trusted(counter).get_i64("used")?.saturating_add(SystemCollection::ID_MAX.into());
    id.try_into().map(CollectionId).map_err(|_| Cause::new(Code::Overflow, "every collection id has been used"))
}
