//! Listing transactions' outcomes for a backup, and restoring them; see `replays::outcomes` for the documents.

use bson::{RawArrayBuf, cstr, rawdoc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use waybill_document::{Code, trusted};
use waybill_protocol::{
    Document, GroupId, Outcomes, ReadTime, Timestamp, TransactionId, VersionGate, decode, encode, request,
};

use super::merged_outcomes::{MergedListing, Prepared};
use super::{Admin, AdminCommand};
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::replays::{
    Erasure, INHERITED_PER_PAGE, LISTED_AFTER, OUTCOMES, Replays, UNKNOWN, WRITES_IN_FLIGHT_MAX, binary,
    block_to_document, blocks_in, named, session_prefix, user_prefix,
};

/// A document then has about 100 KB.
const BLOCKS_PER_DOCUMENT: usize = 500;

/// One page of a listing.
#[derive(Debug)]
pub struct ListedOutcomes {
    pub documents: Vec<Document>,
    /// Absent at the end.
    pub resume: Option<Bytes>,
    /// Only at the end of what is certain. A listing of what is possible that is resumed from here leaves out what has been listed.
    pub sequel: Option<Bytes>,
}

/// Where a listing goes on.
#[derive(Serialize, Deserialize)]
pub(crate) enum Place {
    /// The catalog's group comes last, since it takes over the ledger of any that is removed meanwhile.
    Group(GroupId, Option<Bytes>),
    /// Among the old numbers of lost groups.
    Lost(Option<i64>),
    /// After this `_id`, among the outcomes that were restored here.
    Inherited(String),
    /// In all groups at once, which takes the place of `Group` once the upgrade to format 32 is finalised.
    Merged(MergedListing),
}

impl Place {
    pub(crate) fn refusal() -> Cause {
        Cause::new(Code::BadValue, "'resume' must be as an earlier reply gave it")
    }
}

impl AdminCommand<'_> {
    /// Lists what is certain or, at a snapshot, what is possible and all that is needed to read both.
    pub async fn list_outcomes(&mut self, resume: Option<Bytes>) -> Result<ListedOutcomes> {
        self.list_outcomes_with(Prepared::Listed, resume).await
    }

    /// For a reader that has just asked each group what is prepared at the snapshot, and keeps those apart.
    pub async fn list_unprepared_outcomes(&mut self, resume: Option<Bytes>) -> Result<ListedOutcomes> {
        self.list_outcomes_with(Prepared::LeftOut, resume).await
    }

    async fn list_outcomes_with(&mut self, prepared: Prepared, resume: Option<Bytes>) -> Result<ListedOutcomes> {
        perform!(self.operation, async {
            let (time, admin, mut sequel) = (self.snapshot_time().ok(), self.worker(), None);
            let place = self.place_from(resume, MergedListing::FOR_BACKUP).await?;
            let (documents, next) = match place {
                Place::Group(group, resume) => {
                    let (mut blocks, next) = self.list_in_group(group, resume, time).await?;
                    if time.is_none() {
                        blocks = admin.surely_whole(&blocks).await?;
                    }
                    (describe_sessions(&blocks, time.is_none()), next)
                }
                Place::Merged(mut listing) if time.is_some() => {
                    let mut documents =
                        describe_sessions(&self.list_merged(&mut listing, time, prepared).await?, false);
                    if listing.has_ended() {
                        // A restore takes the certain documents that begin a backup to be of one release. Inherited ones may not be.
                        documents.extend(admin.describe_naming().await?);
                    }
                    (documents, Some(if listing.has_ended() { Place::Lost(None) } else { Place::Merged(listing) }))
                }
                Place::Merged(mut listing) => {
                    let committed = self.list_merged(&mut listing, None, Prepared::LeftOut).await?;
                    let whole = admin.surely_whole(&committed).await?;
                    if !have_same_commits(&whole, &committed) {
                        listing.forget_marks();
                    }
                    let mut next = Some(listing);
                    sequel = next.take_if(|it| it.has_ended()).and_then(MergedListing::into_sequel);
                    (describe_sessions(&whole, true), next.map(Place::Merged))
                }
                place => {
                    let (mut documents, next) = admin.list_documents(place, time).await?;
                    if next.is_none() {
                        documents.extend(admin.describe_context().await?);
                    }
                    (documents, next)
                }
            };
            let [resume, sequel] = [next, sequel.map(Place::Merged)].map(|it| it.map(|place| encode(&place).into()));
            Ok(ListedOutcomes { documents, resume, sequel })
        })
    }

    async fn place_from(&self, resume: Option<Bytes>, first: MergedListing) -> Result<Place, Cause> {
        let place = resume.map(|bytes| decode(&bytes).map_err(|_| Place::refusal())).transpose()?;
        let may_merge =
            async || Ok(VersionGate::PACKED_LEDGERS.is_open_at(self.operation.worker.cluster_version().await?));
        match place {
            Some(Place::Merged(_)) if !may_merge().await? => Err(Place::refusal()),
            Some(place) => Ok(place),
            None => {
                may_merge().await.map(|may| if may { Place::Merged(first) } else { Place::Group(GroupId(0), None) })
            }
        }
    }

    /// Keeps documents that `list_outcomes` gave. It may be repeated.
    pub async fn restore_outcomes(&mut self, documents: Vec<Document>) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            // One that is there already must come to name this backup.
            let keep = async |document: &Document| {
                let id = trusted(document).get_str("_id")?;
                if id <= LISTED_AFTER {
                    return Err(Cause::new(Code::BadValue, "each outcome must be as listOutcomes gave it"));
                }
                let filter = rawdoc! { "_id": id };
                self.operation.worker.upsert_in_catalog(OUTCOMES, filter, trusted(document).to_owned()).await
            };
            let store = stream::iter(&documents).map(keep).buffer_unordered(WRITES_IN_FLIGHT_MAX).try_collect();
            self.operation.worker.storing_blocks(&documents, store).await?;
            self.operation.worker.count_restored_batch().await
        })
    }

    /// For documents that `list_outcomes` gave before a group was lost. None of their numbers will run again. It may be repeated.
    pub async fn restore_lost_outcomes(&mut self, documents: Vec<Document>) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let mut highest = Vec::new();
            for document in &documents {
                let last = |block: &Outcomes| Some(TransactionId { session: block.session, number: block.highest()? });
                highest.extend(blocks_in(document)?.iter().filter_map(last).max());
            }
            self.operation.make_old(highest).await
        })
    }

    /// Whether data has been restored here without its outcomes, and someone may still ask about them.
    /// With no `backup` named, `false` is said of them all.
    pub async fn set_outcomes_unknown(&mut self, are_unknown: bool, backup: Option<Timestamp>) -> Result<()> {
        self.operation.read_only = false;
        let marker = unknown_marker(backup);
        perform!(self.operation, async {
            match are_unknown {
                true => self.operation.worker.insert_in_catalog(OUTCOMES, marker).await.map(drop),
                false if backup.is_some() => {
                    self.operation.worker.delete_from_catalog(OUTCOMES, marker).await.map(drop)
                }
                false => {
                    for marker in self.operation.worker.unknown_markers().await? {
                        self.operation.worker.delete_from_catalog(OUTCOMES, trusted(&marker).to_owned()).await?;
                    }
                    self.operation.worker.recovery().give_up_forgotten_groups().await?;
                    self.operation.worker.recovery().forget_ids_before_loss().await
                }
            }
        })
    }

    /// From the first group that is left, of `from` and those after it.
    pub(super) async fn list_in_group(
        &self,
        from: GroupId,
        resume: Option<Bytes>,
        time: Option<Timestamp>,
    ) -> Result<(Vec<Outcomes>, Option<Place>), Cause> {
        loop {
            let mut groups = self.operation.worker.load_groups().await?.into_iter().map(|group| group.id);
            let group = groups.find(|&group| group >= from).unwrap_or(GroupId::CATALOG);
            let page = self.ask_for_outcomes(group, resume.clone().filter(|_| group == from), time).await;
            if page.is_err() && self.operation.worker.directory().is_removed(group) {
                continue;
            }
            let (blocks, resume) = page?;
            let next = match resume {
                Some(_) => Some(Place::Group(group, resume)),
                None if group != GroupId::CATALOG => Some(Place::Group(GroupId(group.0 + 1), None)),
                None => time.map(|_| Place::Lost(None)),
            };
            return Ok((blocks, next));
        }
    }

    async fn ask_for_outcomes(
        &self,
        group: GroupId,
        resume: Option<Bytes>,
        time: Option<Timestamp>,
    ) -> Result<(Vec<Outcomes>, Option<Bytes>), Cause> {
        if let Some(time) = time.filter(|_| resume.is_none()) {
            // Whatever it prepares after this read commits at a later time.
            self.operation.read_nothing(group, ReadTime::At(time)).await?;
        }
        self.operation.worker.call(group, request::ListOutcomes { with_prepared: time.is_some(), resume }, None).await
    }
}

impl AdminCommand<'_> {
    /// Marks one page of what has committed here and is not in `backup`, whose own outcomes must have been restored with that
    /// name in their field `backup`. Returns where to go on. It may be repeated.
    pub async fn mark_erased_outcomes(
        &mut self,
        backup: &str,
        erasure: Erasure,
        resume: Option<Bytes>,
    ) -> Result<Option<Bytes>> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let (worker, place) = (&self.operation.worker, self.place_from(resume, MergedListing::ALONE).await?);
            let were_restored = matches!(place, Place::Inherited(_));
            let (listed, next) = match place {
                Place::Group(group, resume) => {
                    let (blocks, next) = self.list_in_group(group, resume, None).await?;
                    (describe_sessions(&blocks, true), next.or(Some(Place::Inherited(String::new()))))
                }
                Place::Merged(mut listing) => {
                    let listed =
                        describe_sessions(&self.list_merged(&mut listing, None, Prepared::LeftOut).await?, true);
                    (
                        listed,
                        Some(if listing.has_ended() {
                            Place::Inherited(String::new())
                        } else {
                            Place::Merged(listing)
                        }),
                    )
                }
                Place::Lost(_) => return Err(Place::refusal()),
                Place::Inherited(after) => {
                    let mut filter = rawdoc! { "_id": { "$gt": after }, "certain": true };
                    if !matches!(erasure, Erasure::AllBeforeLoss(_)) {
                        filter.append(cstr!("backup"), rawdoc! { "$ne": backup });
                    }
                    let page = worker.read_catalog_page(OUTCOMES, filter, INHERITED_PER_PAGE).await?;
                    let last = page.last().map(|last| trusted(last).get_str("_id")).transpose()?.map(str::to_owned);
                    (page, last.map(Place::Inherited))
                }
            };
            // This router may not have heard of the loss yet, nor of the numbers that the restore has just made old.
            worker.load_groups().await?;
            worker.recovery().refresh_loss_watermarks().await?;
            let sessions = listed.chunk_by(|one, other| first_session(one) == first_session(other));
            let marks = stream::iter(sessions).map(|some| worker.mark_erased(some, were_restored, backup, erasure));
            marks.buffer_unordered(WRITES_IN_FLIGHT_MAX).try_collect::<()>().await?;
            if next.is_none() {
                Admin::of(worker).announce_erasure().await?;
            }
            Ok(next.map(|place| encode(&place).into()))
        })
    }

    /// Takes one page of marks back from the commits of `backup`, which are whole again. Returns where to go on.
    pub async fn unmark_erased_outcomes(
        &mut self,
        backup: &str,
        since: Option<Timestamp>,
        resume: Option<Bytes>,
    ) -> Result<Option<Bytes>> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let (worker, mut filter) = (&self.operation.worker, Replays::marks_made_good_by(backup, since));
            let after: String = resume.map_or(Ok(String::new()), |it| decode(&it).map_err(|_| Place::refusal()))?;
            filter.append(cstr!("_id"), rawdoc! { "$gt": after });
            let page = worker.read_catalog_page(OUTCOMES, filter, INHERITED_PER_PAGE).await?;
            worker.load_groups().await?;
            let changes = stream::iter(&page).map(|mark| worker.unmark_erased(mark, backup));
            changes.buffer_unordered(WRITES_IN_FLIGHT_MAX).try_collect::<()>().await?;
            let last = page.last().map(|last| trusted(last).get_str("_id")).transpose()?;
            Ok(last.map(|id| encode(&id).into()))
        })
    }
}

impl Admin {
    /// One page of the outcomes that the catalog keeps as documents, and where the next begins.
    pub(super) async fn list_documents(
        &self,
        place: Place,
        time: Option<Timestamp>,
    ) -> Result<(Vec<Document>, Option<Place>), Cause> {
        Ok(match place {
            Place::Group(..) | Place::Merged(_) => return Err(Place::refusal()),
            Place::Lost(after) => {
                match self.recovery().list_loss_watermarks(after.map(|id| rawdoc! { "$gt": id })).await? {
                    Some((highest, last)) => (describe_lost(highest), Some(Place::Lost(Some(last)))),
                    None => (Vec::new(), Some(Place::Inherited(String::new()))),
                }
            }
            Place::Inherited(after) => {
                let filter = rawdoc! { "_id": { "$gt": after.as_str().max(LISTED_AFTER) } };
                // A later restore adds commits, and takes marks back, for documents that the snapshot lacks.
                let page = self.read_catalog_page_at(time, OUTCOMES, filter, INHERITED_PER_PAGE).await?;
                let last = page.last().map(|last| trusted(last).get_str("_id")).transpose()?.map(str::to_owned);
                (self.allowing_for_losses(page, time).await?, last.map(Place::Inherited))
            }
        })
    }

    /// While some lost documents have not been put back, any commit from before a loss may be here only in part, or not at all.
    pub(super) async fn surely_whole(&self, committed: &[Outcomes]) -> Result<Vec<Outcomes>, Cause> {
        let mut blocks = committed.to_vec();
        if !blocks.is_empty() && self.has_unrepaired_loss(None).await? {
            for block in &mut blocks {
                *block = self.without_commits_before_loss(block.clone()).await?;
            }
        }
        Ok(blocks)
    }

    /// The same for what was restored here, of which nothing says whether it came before the loss.
    pub(super) async fn allowing_for_losses(
        &self,
        mut inherited: Vec<Document>,
        at: Option<Timestamp>,
    ) -> Result<Vec<Document>, Cause> {
        self.load_groups().await?;
        if self.has_unrepaired_loss(at).await? {
            for listing in inherited.iter_mut().filter(|it| trusted(it).get_bool("certain").unwrap_or(false)) {
                let blocks = blocks_in(listing)?;
                if !blocks.is_empty() {
                    *listing = describe_session(&blocks, false);
                }
            }
        }
        Ok(inherited)
    }

    /// What is needed to read the other documents of a listing.
    pub(super) async fn describe_context(&self) -> Result<Vec<Document>, Cause> {
        let mut documents = self.describe_naming().await?;
        documents
            .extend(self.recovery().may_lack_old_numbers().await?.then(|| unknown_marker(None).into_bytes().into()));
        Ok(documents)
    }

    pub(super) async fn describe_naming(&self) -> Result<Vec<Document>, Cause> {
        self.load_groups().await?;
        let directory = self.directory();
        let removed = directory.groups().into_iter().filter(|&group| directory.is_removed(group));
        let removed: RawArrayBuf = removed.map(|group| i64::from(group.0)).collect();
        let stems = binary(&self.load_key().await?.stems_key());
        let mut documents = vec![named("o", &rawdoc! { "stems": stems, "removed": removed })];
        for user in self.read_users(rawdoc! {}).await? {
            let tag = self.owner(&user.name).await?.number();
            documents.push(named(&user_prefix(&user.name), &rawdoc! { "tag": tag as i64 }));
        }
        Ok(documents)
    }

    /// A group that is listed too late to be told is given the count by the catalog's, which is told first.
    pub(super) async fn announce_erasure(&self) -> Result<(), Cause> {
        // The backup may be another cluster's, and then does not say how this one names the sessions that have been marked.
        for document in self.describe_naming().await? {
            self.insert_in_catalog(OUTCOMES, trusted(&document).to_owned()).await?;
        }
        self.count_restored_batch().await?;
        self.learn_of_restores().await?;
        let batches = self.count_of_restores(GroupId::CATALOG, self.restored_batches()).await?;
        let groups = Vec::from_iter(self.load_groups().await?.iter().map(|group| group.id));
        self.call_each(&groups, |_| request::Restores(batches)).all().await
    }
}

fn describe_sessions(blocks: &[Outcomes], are_certain: bool) -> Vec<Document> {
    let parts = blocks.chunk_by(|a, b| a.session == b.session).flat_map(|blocks| blocks.chunks(BLOCKS_PER_DOCUMENT));
    parts.map(|blocks| describe_session(blocks, are_certain)).collect()
}

pub(super) fn have_same_commits(some: &[Outcomes], others: &[Outcomes]) -> bool {
    some.iter().map(|it| &it.bits).eq(others.iter().map(|it| &it.bits))
}

/// Of a listing's document.
fn first_session(listing: &Document) -> Option<&[u8]> {
    let first = trusted(listing).get_array("blocks").ok()?.get_document(0).ok()?;
    Some(first.get_binary("session").ok()?.bytes)
}

pub(super) fn describe_session(blocks: &[Outcomes], are_certain: bool) -> Document {
    let listed: RawArrayBuf = blocks.iter().map(block_to_document).collect();
    named(&session_prefix(blocks[0].session), &rawdoc! { "certain": are_certain, "blocks": listed })
}

fn unknown_marker(backup: Option<Timestamp>) -> bson::RawDocumentBuf {
    rawdoc! { "_id": backup.map_or(UNKNOWN.to_owned(), |time| format!("{UNKNOWN}.{}", time.0)) }
}

pub(super) fn describe_lost(highest: Vec<TransactionId>) -> Vec<Document> {
    let describe = |id: TransactionId| {
        let content = rawdoc! { "certain": false, "lost": true, "blocks": [block_to_document(&Outcomes::only(id))] };
        named(&session_prefix(id.session), &content)
    };
    highest.into_iter().map(describe).collect()
}
