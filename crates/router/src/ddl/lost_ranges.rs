//! What each lost group owned, so that a restore can put back that and nothing else.
//!
//! Invariant: a range is on record if and only if its documents went with the group. Today's layout cannot tell, since
//! the balancer gives an empty successor ranges at once, whose deleted documents a restore must not bring back.
//!
//! The layouts are read twice. Before the successor is listed, it cannot have given a range away. While it is joining, it
//! has been given none, but each handover to its predecessor has been settled.
//!
//! Nor may a restore bring back what has been deleted since. So until that restore, every group keeps its changes for the consumer
//! `lost-GROUP`. No router sends the successor a write until it has begun. The others have by the time that it has joined.

use std::collections::BTreeMap;
use std::time::Duration;

use bson::oid::ObjectId;
use bson::raw::CString;
use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection::{Collections, Counters, Groups};
use waybill_catalog::{CollectionEntry, GroupEntry, LostRanges};
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionId, Document, GroupId, Timestamp};

use super::{Ddl, DdlCommand};
use crate::error::{Cause, Result};
use crate::operation::perform;

const PREFIX: &str = LostRanges::RECORD_PREFIX;
const KEPT: &str = "deletionsKept";
/// A history begins only once earlier transactions are settled, which may need another group's loss to be accepted first.
const RECORDING_WAIT: Duration = Duration::from_secs(10);
/// Enough for a group that has none in doubt. The successor's service does not wait for the rest.
const EARLY_RECORDING_WAIT: Duration = Duration::from_millis(250);

/// One loss of one group, as it touched one collection.
#[derive(Debug)]
pub struct Loss {
    pub id: CollectionId,
    /// The collection's name and key now.
    pub namespace: String,
    pub shard_key: Option<Document>,
    /// Its `_id`, the `time` of the loss, `LostRanges` as `before` or `after` or both, and any restore's `progress`.
    /// `neverRestored` says that the collection was made after the last restore.
    pub record: Document,
    /// Deletions have been kept since then. Absent if format 30 accepted the loss.
    pub kept_from: Option<Timestamp>,
}

impl DdlCommand<'_> {
    /// Those of collections that still exist.
    pub async fn list_losses(&mut self, group: &str) -> Result<Vec<Loss>> {
        perform!(self.operation, async {
            let id = GroupEntry::id_of(group)?;
            let listed = self.operation.worker.load_groups().await?.into_iter().find(|it| it.id == id);
            if listed.as_ref().is_some_and(|it| it.joining || it.losses == 0) {
                let message = format!("no loss of {group} has been accepted: first run addShard with acceptDataLoss");
                return Err(Cause::new(Code::IllegalOperation, message));
            }
            // A successor may since have been removed.
            let accepted = i64::from(listed.map_or(u32::MAX, |it| it.losses));
            let records = self
                .operation
                .worker
                .read_catalog(Counters, rawdoc! { "_id": ids_of_records(group), "loss": { "$lte": accepted } })
                .await?;
            let (entries, mut losses) = (self.worker().list_entries(None).await?, Vec::new());
            let kept = self.worker().deletions_kept_from().await?;
            for record in records {
                let collection = trusted(&record).get_i64("collection")?;
                if let Some(entry) = entries.iter().find(|it| i64::from(it.id.0) == collection && !it.is_temporary) {
                    let (namespace, shard_key) = (entry.namespace.clone(), entry.layout.shard_key.clone());
                    let kept_from = kept.get(&(id, trusted(&record).get_i64("loss")?)).copied();
                    losses.push(Loss { id: entry.id, namespace, shard_key, record, kept_from });
                }
            }
            Ok(losses)
        })
    }

    /// Notes how far a restore has come with one of its files. The count never falls, so a late copy does no harm.
    pub async fn note_loss_restored(&mut self, record: &str, file: &str, documents: i64) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let mut count = RawDocumentBuf::new();
            count.append(CString::try_from(format!("progress.{file}"))?, documents);
            let raise = rawdoc! { "$max": count };
            let is_noted = record.starts_with(PREFIX)
                && self.operation.worker.replace_in_catalog(Counters, rawdoc! { "_id": record }, raise).await?;
            is_noted.then_some(()).ok_or_else(|| Cause::new(Code::BadValue, "no such loss is on record"))
        })
    }

    /// For a group whose every loss has been made good.
    pub async fn release_deletions(&mut self, group: &str) -> Result<()> {
        self.operation.configure_change_streams(|settings| _ = settings.consumers.remove(&consumer_for(group))).await
    }

    /// The same through renames, and different for every other collection of any cluster: `CLUSTER.ID`.
    pub fn identity_of(&self, collection: CollectionId) -> Result<String, Cause> {
        Ok(format!("{}.{}", self.cluster_id()?, collection.0))
    }

    /// Known once the catalog has been read.
    pub fn cluster_id(&self) -> Result<ObjectId, Cause> {
        let mut bytes = [0; 12];
        bytes[4..].copy_from_slice(&self.worker().cluster()?.0.to_be_bytes());
        Ok(ObjectId::from_bytes(bytes))
    }
}

impl Ddl {
    /// Whether `$out` was filling it, and some of the results went with a group. That is on record before a successor answers.
    pub(super) async fn has_lost_results(&self, entry: &CollectionEntry) -> Result<bool, Cause> {
        let records = rawdoc! { "_id": { "$gt": PREFIX, "$lt": "lost/" }, "collection": i64::from(entry.id.0) };
        Ok(entry.is_temporary && !self.read_catalog(Counters, records).await?.is_empty())
    }

    /// Without a time, as of now. One whose collection has gone counts too, since an older copy may have taken its place.
    pub(crate) async fn has_unrepaired_loss(&self, at: Option<Timestamp>) -> Result<bool, Cause> {
        if self.directory().losses().is_empty() {
            return Ok(false);
        }
        let unrepaired =
            rawdoc! { "_id": { "$gt": PREFIX, "$lt": "lost/" }, "progress.repaired": { "$exists": false } };
        Ok(!self.read_catalog_page_at(at, Counters, unrepaired, 1).await?.is_empty())
    }

    /// For a lost group's entry, before its successor is listed.
    pub(super) async fn record_lost_ranges(&self, lost: &GroupEntry) -> Result<(), Cause> {
        self.record_ranges(lost, lost.losses + 1, |ranges| rawdoc! { "before": ranges }).await
    }

    /// For a vouched group that lacks these ranges, before it serves them. It counts as one more loss of the group.
    pub(super) async fn record_partial_loss(
        &self,
        listed: &GroupEntry,
        lost: Vec<(CollectionId, LostRanges)>,
    ) -> Result<(), Cause> {
        let (next, last_restored) =
            (GroupEntry { losses: listed.losses + 1, ..listed.clone() }, self.last_restored_collection().await?);
        self.keep_deletions(listed.id).await?;
        for (collection, ranges) in lost {
            let fields = rawdoc! { "before": ranges.to_document() };
            self.store_record(listed.id, next.losses, collection, last_restored, fields).await?;
        }
        if let Some(from) = self.pass_on_recording(listed.id).await? {
            self.note_deletions_kept(&next, from).await?;
        }
        let count = rawdoc! { "$max": { "losses": i64::from(next.losses) } };
        self.replace_in_catalog(Groups, rawdoc! { "_id": i64::from(listed.id.0) }, count).await?;
        self.load_groups().await.map(drop)
    }

    /// Comes before the group's successor is listed.
    pub(super) async fn keep_deletions(&self, lost: GroupId) -> Result<(), Cause> {
        self.add_consumer_after_loss(&consumer_for(&GroupEntry::name_of(lost))).await?;
        self.record_in_groups_left(EARLY_RECORDING_WAIT).await;
        Ok(())
    }

    /// For a joining group's entry, once the moves of any predecessor have ended.
    pub(super) async fn record_inherited_ranges(&self, joining: &GroupEntry) -> Result<(), Cause> {
        if joining.losses == 0 {
            return Ok(());
        }
        self.record_ranges(joining, joining.losses, |ranges| rawdoc! { "after": ranges }).await
    }

    /// For a joining group's entry, once its ranges are on record. Its history began at `from`.
    pub(super) async fn note_deletions_kept(&self, joining: &GroupEntry, from: Timestamp) -> Result<(), Cause> {
        let (name, loss) = (GroupEntry::name_of(joining.id), i64::from(joining.losses));
        let consumer = consumer_for(&name);
        if loss == 0 || !self.load_change_settings().await?.consumers.contains_key(&consumer) {
            return Ok(());
        }
        // If some history begins later still, a restore finds that, and says so.
        let from = from.max(self.record_in_groups_left(RECORDING_WAIT).await.unwrap_or_default());
        let note = rawdoc! {
            "_id": format!("{KEPT}.{name}.{loss}"),
            "group": i64::from(joining.id.0),
            "loss": loss,
            "from": from.0.cast_signed(),
        };
        self.insert_in_catalog(Counters, note).await?;
        if self.read_catalog_page(Counters, rawdoc! { "_id": ids_of_records(&name) }, 1).await?.is_empty() {
            self.store_change_settings(|settings| _ = settings.consumers.remove(&consumer)).await?;
            self.record_in_groups_left(EARLY_RECORDING_WAIT).await;
        }
        Ok(())
    }

    /// By each group, and the number of its loss.
    pub(crate) async fn deletions_kept_from(&self) -> Result<BTreeMap<(GroupId, i64), Timestamp>, Cause> {
        let read = |note: &Document| {
            let [group, loss, from] = ["group", "loss", "from"].map(|name| trusted(note).get_i64(name));
            Ok(((GroupId(group? as u32), loss?), Timestamp(from?.cast_unsigned())))
        };
        let notes = rawdoc! { "_id": { "$gt": format!("{KEPT}."), "$lt": format!("{KEPT}/") } };
        self.read_catalog(Counters, notes).await?.iter().map(read).collect()
    }

    async fn record_ranges(
        &self,
        group: &GroupEntry,
        loss: u32,
        fields: impl Fn(RawDocumentBuf) -> RawDocumentBuf,
    ) -> Result<(), Cause> {
        let last_restored = self.last_restored_collection().await?;
        let record = async |document: Document| {
            let entry = CollectionEntry::from_document(trusted(&document))?;
            let Some(ranges) = LostRanges::of(&entry.layout, group.id)? else { return Ok(()) };
            // This router may have been paused, while another went on and the layout changed.
            let stage = |it: &GroupEntry| (it.id, it.group_incarnation, it.joining);
            if !self.load_groups().await?.iter().any(|it| stage(it) == stage(group)) {
                return Ok(());
            }
            self.store_record(group.id, loss, entry.id, last_restored, fields(ranges.to_document())).await
        };
        self.walk_catalog(Collections, rawdoc! { "stage": { "$ne": "dropped" } }, record).await
    }

    async fn store_record(
        &self,
        group: GroupId,
        loss: u32,
        collection: CollectionId,
        last_restored: CollectionId,
        fields: RawDocumentBuf,
    ) -> Result<(), Cause> {
        let now = self.tick();
        let time = bson::Timestamp { time: now.seconds(), increment: now.increment() };
        let change = rawdoc! {
            "$set": fields,
            "$setOnInsert": {
                "loss": i64::from(loss),
                "collection": i64::from(collection.0),
                "time": time,
                "neverRestored": collection > last_restored,
            },
        };
        self.upsert_in_catalog(Counters, rawdoc! { "_id": LostRanges::record_id(group, loss, collection) }, change)
            .await
    }
}

fn ids_of_records(group: &str) -> RawDocumentBuf {
    rawdoc! { "$gt": format!("{PREFIX}{group}."), "$lt": format!("{PREFIX}{group}/") }
}

fn consumer_for(group: &str) -> String {
    format!("lost-{group}")
}
