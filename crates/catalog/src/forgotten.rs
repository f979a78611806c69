//! What the catalog keeps of the dropped collections whose entries it has let go: one bound on all of them.
//!
//! A dropped collection's entry gives its successor three numbers to start from. The greatest of each, over all the
//! entries that have gone, serves any name as well.

use bson::{RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::Result;
use waybill_protocol::{CollectionId, GroupId, Timestamp};

use crate::fields::number;
use crate::{CollectionEntry, Stage};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Forgotten {
    pub revision: u64,
    pub placed_at: Timestamp,
    pub retries_after: Timestamp,
}

impl Forgotten {
    /// Its `_id` among the counters.
    pub const ID: &str = "forgotten";

    pub fn and(self, entry: &CollectionEntry) -> Self {
        Self {
            revision: self.revision.max(entry.revision),
            placed_at: self.placed_at.max(entry.placed_at),
            retries_after: self.retries_after.max(entry.retries_after),
        }
    }

    /// Stands for whatever may once have had this name.
    pub fn vacancy(self, namespace: &str) -> CollectionEntry {
        let Self { revision, placed_at, retries_after } = self;
        CollectionEntry { revision: revision + 1, placed_at, retries_after, ..CollectionEntry::claim(namespace, 1) }
    }

    /// An update that raises the stored bound to this one.
    pub fn raise(self) -> RawDocumentBuf {
        let time = |time: Timestamp| bson::Timestamp { time: time.seconds(), increment: time.increment() };
        let (revision, placed_at, retries_after) =
            (self.revision as i64, time(self.placed_at), time(self.retries_after));
        rawdoc! { "$max": { "revision": revision, "placedAt": placed_at, "retriesAfter": retries_after } }
    }

    pub fn from_document(document: &RawDocument) -> Result<Self> {
        let time = |name| document.get_timestamp(name).map(|time| Timestamp::new(time.time, time.increment));
        Ok(Self {
            revision: number(document, "revision")?,
            placed_at: time("placedAt")?,
            retries_after: time("retriesAfter")?,
        })
    }
}

impl CollectionEntry {
    /// Holds a name while its vacancy is worked out, and otherwise counts as no entry. `token` tells claims apart.
    pub fn claim(namespace: &str, token: u64) -> Self {
        let blank = Self::new(namespace, CollectionId(0), GroupId::CATALOG, None);
        Self { revision: 0, version: token, stage: Stage::Dropped, ..blank }
    }

    pub fn is_claim(&self) -> bool {
        self.revision == 0
    }
}
