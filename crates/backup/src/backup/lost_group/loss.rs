//! One loss of one group, as it touched one collection.
//!
//! Beside each file's counts (see `file_progress`), its `progress` has these marks:
//!
//! - `source_as_of_TIME`, before anything is put back from a backup of that time.
//! - `repaired`, once some backup has been put back in full.
//! - `named_BACKUP`, once the operator has been told of that backup's documents which are in doubt; and `in_doubt`, if there were any.

use anyhow::{Context, Result, ensure};
use bson::{Document, RawDocument, RawDocumentBuf, Timestamp, rawdoc};
use waybill_catalog::LostRanges;
use waybill_document::{Collation, field};

use crate::client::{ADMIN, Client};
use crate::definition::count_in;

pub(super) const REPAIRED: &str = "repaired";
pub(super) const IN_DOUBT: &str = "in_doubt";
const SOURCE: &str = "source_as_of_";

pub(super) struct Loss {
    pub(super) group: String,
    /// Among the group's losses, from 1.
    pub(super) number: u64,
    pub(super) time: Timestamp,
    /// Absent if an earlier release accepted it.
    pub(super) deletions_kept_from: Option<Timestamp>,
    pub(super) collection: i64,
    pub(super) database: String,
    pub(super) name: String,
    pub(super) identity: String,
    /// A restore may have made the collection, and so given it a new identity.
    pub(super) may_be_restored: bool,
    /// The collection's, now. Empty if it is not sharded.
    pub(super) shard_key: Document,
    /// As it was when the command began.
    pub(super) progress: RawDocumentBuf,
    id: String,
    ranges: Vec<LostRanges>,
}

impl Loss {
    pub(super) fn read(group: &str, record: &RawDocument) -> Result<Self> {
        let (database, name) = record.get_str("ns")?.split_once('.').context("a malformed reply")?;
        let ranges = ["before", "after"].into_iter().filter_map(|moment| record.get_document(moment).ok());
        Ok(Self {
            group: group.to_owned(),
            number: count_in(record, "loss")?,
            time: record.get_timestamp("time")?,
            deletions_kept_from: record.get_timestamp("deletionsKeptFrom").ok(),
            collection: record.get_i64("collection")?,
            database: database.to_owned(),
            name: name.to_owned(),
            identity: record.get_str("identity")?.to_owned(),
            may_be_restored: !record.get_bool("neverRestored").unwrap_or(false),
            shard_key: record.get_document("key").ok().map(Document::try_from).transpose()?.unwrap_or_default(),
            progress: record.get_document("progress").map(ToOwned::to_owned).unwrap_or_default(),
            id: record.get_str("_id")?.to_owned(),
            ranges: ranges.map(LostRanges::from_document).collect::<Result<_, _>>()?,
        })
    }

    pub(super) fn namespace(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }

    pub(super) fn took(&self, document: &RawDocument) -> bool {
        self.ranges.iter().any(|ranges| ranges.contain(document))
    }

    /// Whether a document can change its shard key, and so have a twin.
    pub(super) fn has_changeable_key(&self) -> bool {
        self.shard_key.keys().any(|path| path.split('.').next() != Some("_id"))
    }

    pub(super) fn is_marked(&self, mark: &str) -> bool {
        field(&self.progress, mark).is_some()
    }

    pub(super) fn note_source(&self, client: &mut Client, backup_time: Timestamp) -> Result<()> {
        // Release 0.3.0 did not say which backup it had put back.
        let is_unnamed = !self.progress.is_empty() && self.oldest_source().is_none();
        let (seconds, increment) = if is_unnamed { (0, 0) } else { (backup_time.time, backup_time.increment) };
        self.raise(client, &format!("{SOURCE}{seconds:010}_{increment}"), 1)
    }

    pub(super) fn oldest_source(&self) -> Option<Timestamp> {
        let read = |mark: &str| {
            let (seconds, increment) = mark.strip_prefix(SOURCE)?.split_once('_')?;
            Some(Timestamp { time: seconds.parse().ok()?, increment: increment.parse().ok()? })
        };
        self.progress.iter().flatten().filter_map(|(mark, _)| read(mark.as_str())).min()
    }

    /// Raises a count in its `progress`.
    pub(super) fn raise(&self, client: &mut Client, name: &str, count: u64) -> Result<()> {
        let note = rawdoc! {"noteLossRestored": self.id.as_str(), "file": name, "documents": count.cast_signed()};
        client.run(ADMIN, &note).map(drop)
    }

    /// An insert goes by name, and after a rename or a drop would make another collection. Gives the collection's collation.
    pub(super) fn check_name(&self, client: &mut Client) -> Result<Collation> {
        let gone = "it has been renamed or dropped meanwhile; whatever has its name now may have been given some of its documents";
        let listing = rawdoc! {"listCollections": 1, "filter": {"name": self.name.as_str()}};
        let entry = client.all(&self.database, &listing)?.pop().context(gone)?;
        let uuid = u128::try_from(self.collection)?.to_be_bytes();
        ensure!(
            entry.get_document("info").and_then(|info| info.get_binary("uuid")).is_ok_and(|it| it.bytes == uuid),
            gone
        );
        Ok(Collation::of_options(entry.get_document("options")?)?.unwrap_or_default())
    }
}
