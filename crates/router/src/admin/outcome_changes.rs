//! Following one group's outcomes, for an archive: all of them once, and from then on only those that have changed.
//!
//! Invariant: a reader that goes on from each page's bookmark until `has_more` is false has been given the latest state of every
//! outcome that changed before it asked. The bookmark is all the state there is, so any router can go on from it.
//!
//! The catalog's group takes over the ledger of any that is removed, so a reader asks it last. It also has the outcomes that are documents.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_catalog::GroupEntry;
use waybill_document::{Code, field, trusted};
use waybill_protocol::request::{LedgerPart, LedgerPlace};
use waybill_protocol::{
    BLOCK_NUMBERS, Bitmap, CollectionId, Document, Fates, GroupId, Outcomes, PackedOutcomes, ReadTime, Timestamp,
    VersionGate, decode, encode, request,
};

use super::outcomes::{Place, describe_lost, describe_session, have_same_commits};
use super::{Admin, AdminCommand};
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::replays::{INHERITED_PER_PAGE, LISTED_AFTER, OUTCOMES, binary};

/// What is small enough to be listed whole each time.
#[derive(Debug)]
pub struct OutcomesOutline {
    /// The catalog's is not among them.
    pub groups: Vec<String>,
    /// How many losses have been accepted. Each takes back the certainty of earlier transactions, until it is repaired.
    pub losses: u32,
    pub has_unrepaired_loss: bool,
    /// At a snapshot, those that are needed to read the others.
    pub documents: Vec<Document>,
}

#[derive(Debug, Default)]
pub struct OutcomesPage {
    /// Each is `{session, first, pack}`, with the bytes of a `Pack`. At a snapshot none is certain.
    pub certain: Vec<RawDocumentBuf>,
    pub possible: Vec<RawDocumentBuf>,
    /// These are certain too. A listing that begins with this one's `relisting` leaves them out, unless they have changed.
    pub packed: Vec<RawDocumentBuf>,
    /// A bookmark for a later listing of all outcomes. It comes with the first page of one, unless that is at a snapshot.
    pub relisting: Option<Bytes>,
    /// At a snapshot, all the transactions that are prepared. They are possible only until the next listing.
    pub prepared: Vec<Document>,
    /// The restored outcomes and the loss watermarks. One that has been deleted is `{_id, gone: true}`.
    pub documents: Vec<Document>,
    /// The catalog's fences that have changed, which only a standby keeps. A listing of all outcomes has none.
    pub fences: Vec<Document>,
    /// Absent if the group has been removed.
    pub bookmark: Option<Bytes>,
    pub has_more: bool,
}

#[derive(Serialize, Deserialize)]
struct Bookmark {
    /// In the group's outcome log.
    row: u64,
    /// How far the listing of all outcomes has got, which comes before that row.
    whole: Option<WholeListing>,
}

#[derive(Serialize, Deserialize)]
enum WholeListing {
    /// It has yet to begin, and an earlier one began at the bookmark's row.
    Again,
    /// Packs that have not been written `since` that row are left out.
    Ledger { from: LedgerPlace, since: u64 },
    /// Only in the catalog's group.
    Documents(Place),
}

impl AdminCommand<'_> {
    /// Nothing until the upgrade is finalised.
    pub async fn outline_outcomes(&mut self) -> Result<Option<OutcomesOutline>> {
        perform!(self.operation, async {
            let (time, worker, mut documents) = (self.snapshot_time().ok(), &self.operation.worker, Vec::new());
            if !VersionGate::OUTCOME_LOGS.is_open_at(worker.cluster_version().await?) {
                return Ok(None);
            }
            if time.is_some() {
                documents = Admin::of(worker).describe_context().await?;
            }
            let groups = worker.load_groups().await?.iter().map(|group| GroupEntry::name_of(group.id)).collect();
            let losses = worker.directory().losses().iter().map(|(_, count)| count).sum();
            let has_unrepaired_loss = Admin::of(worker).has_unrepaired_loss(time).await?;
            Ok(Some(OutcomesOutline { groups, losses, has_unrepaired_loss, documents }))
        })
    }

    /// With no bookmark it begins with every outcome. It fails with `ChangeStreamHistoryLost` if the bookmark is too old.
    pub async fn follow_outcomes(&mut self, group: &str, bookmark: Option<Bytes>) -> Result<OutcomesPage> {
        perform!(self.operation, async {
            let is_catalog = group == GroupEntry::name_of(GroupId::CATALOG);
            let group = if is_catalog { GroupId::CATALOG } else { GroupEntry::id_of(group)? };
            let bookmark = bookmark.map(|bytes| decode(&bytes).map_err(|_| Place::refusal())).transpose()?;
            if !VersionGate::OUTCOME_LOGS.is_open_at(self.operation.worker.cluster_version().await?) {
                return Err(Cause::new(Code::IllegalOperation, "followOutcomes needs the upgrade to be finalised"));
            }
            let is_listed = self.operation.worker.load_groups().await?.iter().any(|it| it.id == group);
            if !is_catalog && !is_listed && !self.operation.worker.directory().is_removed(group) {
                return Err(Cause::new(Code::ShardNotFound, "the cluster has no such group"));
            }
            match self.page_after(group, bookmark).await {
                Err(_) if self.operation.worker.directory().is_removed(group) => Ok(OutcomesPage::default()),
                page => page,
            }
        })
    }

    /// A bookmark from which `follow_outcomes` gives only what changes from now on.
    pub async fn begin_following_outcomes(&mut self, group: &str) -> Result<OutcomesPage> {
        let mut page = self.follow_outcomes(group, None).await?;
        let first = page.bookmark.take().map(|bytes| decode(&bytes).map_err(|_| Place::refusal())).transpose()?;
        let bookmark = first.map(|first: Bookmark| encode(&Bookmark { whole: None, ..first }).into());
        Ok(OutcomesPage { bookmark, ..OutcomesPage::default() })
    }

    async fn page_after(&self, group: GroupId, bookmark: Option<Bookmark>) -> Result<OutcomesPage, Cause> {
        let (time, mut page) = (self.snapshot_time().ok(), OutcomesPage { has_more: true, ..OutcomesPage::default() });
        let mut are_packed = false;
        let (packs, next) = match bookmark {
            Some(Bookmark { row, whole: Some(WholeListing::Ledger { from, since }) }) => {
                are_packed = from.part == LedgerPart::Packs;
                let (packs, next) = self
                    .operation
                    .worker
                    .call(group, request::ListPacks { from, until: LedgerPlace::END, since }, None)
                    .await?;
                let whole = match next {
                    LedgerPlace::END => {
                        (group == GroupId::CATALOG).then_some(WholeListing::Documents(Place::Lost(None)))
                    }
                    from => Some(WholeListing::Ledger { from, since }),
                };
                (packs, Bookmark { row, whole })
            }
            Some(Bookmark { row, whole: Some(WholeListing::Documents(place)) }) => {
                let next;
                (page.documents, next) = self.worker().list_documents(place, time).await?;
                (Vec::new(), Bookmark { row, whole: next.map(WholeListing::Documents) })
            }
            Some(Bookmark { whole: None | Some(WholeListing::Again), .. }) | None => {
                if let Some(time) = time {
                    // Whatever it prepares after this read commits at a later time.
                    self.operation.read_nothing(group, ReadTime::At(time)).await?;
                }
                let row_if = |is_again| bookmark.as_ref().filter(|it| it.whole.is_some() == is_again).map(|it| it.row);
                let (since, earlier_listing) = (row_if(false), row_if(true));
                let changes = self.operation.worker.call(group, request::FollowOutcomes { since }, None).await?;
                let too_old =
                    || Cause::new(Code::ChangeStreamHistoryLost, "the group's outcome log no longer reaches back");
                let changes =
                    changes.filter(|it| earlier_listing.is_none_or(|row| it.began <= row)).ok_or_else(too_old)?;
                let prepared = changes.prepared.into_iter().filter(|_| time.is_some());
                page.prepared = prepared.map(|id| describe_session(&[Outcomes::only(id)], false)).collect();
                page.documents = self.worker().describe_changed(&changes.documents, time).await?;
                page.fences = self.worker().describe_changed_fences(&changes.documents).await?;
                page.has_more = changes.has_more || since.is_none();
                let again = Bookmark { row: changes.next, whole: Some(WholeListing::Again) };
                page.relisting = (since.is_none() && time.is_none()).then(|| encode(&again).into());
                let from = LedgerPart::LiveSessions.start();
                let whole =
                    since.is_none().then_some(WholeListing::Ledger { from, since: earlier_listing.unwrap_or(0) });
                (changes.packs, Bookmark { row: changes.next, whole })
            }
        };
        let listed = packs.iter().map(pack_to_document).collect();
        if time.is_some() {
            page.possible = listed;
        } else if let Some(certain) = self.worker().fewer_if_in_part(&packs).await? {
            (page.certain, page.possible) = (certain.iter().map(pack_to_document).collect(), listed);
        } else if are_packed {
            page.packed = listed;
        } else {
            page.certain = listed;
        }
        Ok(OutcomesPage { bookmark: Some(encode(&next).into()), ..page })
    }
}

impl Admin {
    /// Those that are `surely_whole`, unless all are.
    async fn fewer_if_in_part(&self, packs: &[PackedOutcomes]) -> Result<Option<Vec<PackedOutcomes>>, Cause> {
        if packs.is_empty() || !self.has_unrepaired_loss(None).await? {
            return Ok(None);
        }
        let committed = Vec::from_iter(packs.iter().flat_map(PackedOutcomes::unpack));
        let whole = self.surely_whole(&committed).await?;
        let pack = |block: &Outcomes| {
            let [committed, written] = [&block.bits, &block.written].map(|bits| Bitmap::from_bytes(bits));
            let fates = Fates { committed, written, ..Fates::default() };
            PackedOutcomes::of_block(block.session, block.first / BLOCK_NUMBERS, &fates)
        };
        Ok((!have_same_commits(&whole, &committed)).then(|| whole.iter().map(pack).collect()))
    }

    /// The catalog's documents with these `{_id}`s, as a listing of that time would give them.
    async fn describe_changed(
        &self,
        changed: &[request::ChangedDocument],
        time: Option<Timestamp>,
    ) -> Result<Vec<Document>, Cause> {
        let ids_in = |collection| {
            let own = changed.iter().filter(move |it| it.collection == collection);
            own.filter_map(|it| field(trusted(&it.id), "_id"))
        };
        let mut described = Vec::new();
        for id in ids_in(CollectionId::LOSS_WATERMARKS).filter_map(|id| id.as_i64()) {
            let page = self.recovery().list_loss_watermarks(Some(rawdoc! { "$eq": id })).await?;
            described.extend(page.into_iter().flat_map(|(highest, _)| describe_lost(highest)));
        }
        let ids =
            Vec::from_iter(ids_in(CollectionId::OUTCOMES).filter_map(|id| id.as_str()).filter(|&id| id > LISTED_AFTER));
        for some in ids.chunks(INHERITED_PER_PAGE as usize) {
            let filter = rawdoc! { "_id": { "$in": RawArrayBuf::from_iter(some.iter().copied()) } };
            let page = self.read_catalog_page_at(time, OUTCOMES, filter, INHERITED_PER_PAGE).await?;
            let found = BTreeSet::from_iter(page.iter().filter_map(|it| trusted(it).get_str("_id").ok()));
            let gone = some.iter().filter(|id| !found.contains(*id));
            described.extend(gone.map(|id| rawdoc! { "_id": *id, "gone": true }.into_bytes().into()));
            described.extend(self.allowing_for_losses(page, time).await?);
        }
        Ok(described)
    }
}

fn pack_to_document(packed: &PackedOutcomes) -> RawDocumentBuf {
    let [session, pack] = [&packed.session.0[..], packed.pack.as_bytes()].map(binary);
    rawdoc! { "session": session, "first": packed.first().cast_signed(), "pack": pack }
}
