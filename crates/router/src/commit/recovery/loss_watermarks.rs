//! The numbers that a lost group may have committed, unknown to any other.
//!
//! Invariant: before a successor is listed, the catalog has each session's highest number that the claim replicas had let commit.
//! Three claim replicas grant that, so one that is left knows of it. A higher number has not committed in the lost group.
//!
//! A retryable write may go on without its claim replicas, so the catalog is also given the highest that each session has reached in
//! the groups that are left. A group has that for every write that it has prepared, and passes it on with the document.
//! So it is those that routers have reported as unclaimed, which wait in pages of their own until there is a loss.
//!
//! The reservations that routers of format 30 left in the claim replicas are stored too. All of one is old until its router, finding it there, reports what it used.
//!
//! Routers also report the IDs that they have refused, which no successor's claim replicas may grant; see `reports`. One that
//! comes after the loss raises a counter, and every router then reads its copy again within a second.
//!
//! If three of a bucket's claim replicas are lost at once, as with a cluster's only group, the bucket is *blind*: any of its IDs may
//! have committed, unless a claim replica shows that it is new. That bears on statuses alone. Its old numbers are those that
//! the routers remember (see `witnesses`), and those of a backup from which the lost documents are put back.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use bson::spec::BinarySubtype;
use bson::{Binary, RawDocumentBuf, cstr, rawdoc};
use serde::{Deserialize, Serialize};
use waybill_catalog::SystemCollection;
use waybill_document::trusted;
use waybill_protocol::{
    ClaimReplica, ClaimResult, ClaimRow, Document, GroupId, GroupIncarnation, Instant, Reservation, ReservationState,
    Rule, SessionId, TransactionId, decode, encode, request,
};

use super::anchored_at_loss::Anchored;
use super::epochs::Epoch;
use super::reserved_at_loss::ReservedAtLoss;
use super::{Chore, Recovery};
use crate::commit::Coordinator;
use crate::commit::claims::MAJORITY;
use crate::commit::fences::Fences;
use crate::error::{Cause, unexpected_reply};
use crate::routing::{LossMark, LossRecords, Routing};
use crate::runtime::{lock, try_join_all};

const READ_PAUSE: Duration = Duration::from_millis(10);
/// By then every router that is well has heard of the loss, and reported.
const REPORT_WAIT: Duration = Duration::from_secs(3);
const REPORT_PAUSE: Duration = Duration::from_millis(100);
const RESERVATIONS_PER_PAGE: usize = 10_000;
const REFUSALS_IN_FLIGHT_MAX: usize = 64;
const LATE_REPORTS: &str = "lateReports";

/// A router's copy, which is read as it hears of each loss.
#[derive(Default)]
pub(super) struct LossWatermarks {
    /// See `should_hang_up_on`. Each has a reservation in the copy, which bounds them.
    hung_up_on: Mutex<BTreeSet<SessionId>>,
    copy: Mutex<Highest>,
    /// The next copy, for when this router has listed exactly these successors.
    coming: Mutex<Option<(Successors, Highest)>>,
    /// Held by the one task that is reading it.
    reading: futures::lock::Mutex<()>,
}

type Successors = Vec<(GroupId, GroupIncarnation)>;

#[derive(Default)]
struct Highest {
    /// From before it was read.
    mark: LossMark,
    /// The catalog's count of them, before it was read.
    late_reports: u64,
    by_session: BTreeMap<SessionId, u64>,
    blind: BTreeSet<ClaimReplica>,
    claimed: BTreeMap<SessionId, u64>,
    refused: BTreeMap<SessionId, u64>,
    reserved: ReservedAtLoss,
    reports_due: Instant,
    /// Some router had not reported on the latest loss, before this was read.
    lacks_witness: bool,
    /// This router's attempts whose anchors were lost, until it has looked at them.
    own_anchored: Vec<(SessionId, Reservation)>,
}

/// One document in the catalog.
#[derive(Default, Serialize, Deserialize)]
struct Page {
    numbers: Vec<(SessionId, u64)>,
    /// The claim replicas of the buckets that are blind.
    blind: Vec<ClaimReplica>,
    /// The numbers in the rows that were left of those claim replicas. Also those that had been begun or refused, but
    /// not let commit, in any bucket that has lost a claim replica.
    claimed: Vec<(SessionId, u64)>,
}

impl Highest {
    fn is_blind(&self, session: SessionId) -> bool {
        self.blind.contains(&ClaimReplica::bucket_of(session)[0])
    }

    fn is_used(&self, id: TransactionId) -> bool {
        self.by_session.get(&id.session).is_some_and(|&it| id.number <= it)
            || self.reserved.covers(id, ReservationState::Ended)
    }
}

impl Recovery {
    /// A group never deletes a claim replica's rows, so those of a claim replica that is moving are found too.
    pub(super) async fn record_loss_watermarks(&self, left: &[GroupId]) -> Result<Anchored, Cause> {
        let mut anchored = Anchored::new();
        let claim_placement = Coordinator::of(self).load_claim_placement().await?;
        let is_lost = |claim_replica: &&ClaimReplica| {
            claim_placement.places_of(**claim_replica).any(|it| it != GroupId::CATALOG && !left.contains(&it))
        };
        let shaken: BTreeSet<_> =
            ClaimReplica::buckets().filter(|bucket| bucket.iter().any(|it| is_lost(&it))).flatten().collect();
        let blind = ClaimReplica::buckets().filter(|bucket| bucket.iter().filter(is_lost).count() >= MAJORITY);
        let blind: Vec<_> = blind.flatten().collect();
        for &group in left.iter().chain([&GroupId::CATALOG]) {
            let mut next = Some(None);
            while let Some(from) = next {
                let (rows, resume) = self.transfer(group, request::ListClaims { resume: from }).await?;
                let numbers =
                    rows.iter().filter_map(|(_, session, row, _)| Some((*session, row.highest_committable()?)));
                anchored.extend(self.record_lost_anchors(&rows, left).await?);
                let is_unspent = |row: &ClaimRow| row.highest_committable() != Some(row.number());
                let claimed = rows.iter().filter(|(claim_replica, _, row, _)| {
                    blind.contains(claim_replica) || shaken.contains(claim_replica) && is_unspent(row)
                });
                let claimed = claimed.map(|(_, session, row, _)| (*session, row.number())).collect();
                self.store_loss_watermarks(Page { numbers: numbers.collect(), claimed, ..Page::default() }).await?;
                let reserved = rows.iter().flat_map(|(_, session, _, all)| all.iter().map(|it| (*session, it)));
                self.store_reservations(&Vec::from_iter(reserved.filter(|_| Rule::RecordReservations.holds()))).await?;
                next = resume.map(Some);
            }
        }
        self.store_loss_watermarks(Page { blind, ..Page::default() }).await?;
        Ok(anchored)
    }

    /// Call it once these groups can no longer prepare anything that the lost one had voted for.
    pub(super) async fn record_numbers_reached(&self, left: &[GroupId], ending: Epoch) -> Result<(), Cause> {
        for &group in left {
            let mut next = Some(None);
            while let Some(from) = next {
                let (numbers, resume) = self.transfer(group, request::ListHighest { resume: from }).await?;
                self.store_old_numbers(numbers).await?;
                next = resume.map(Some);
            }
        }
        self.send_reports().await?;
        let make_old = async |document: Document| {
            let report = trusted(&document);
            let filter = rawdoc! { "_id": report.get_i64("_id")? };
            // Statuses heed a late one already, and must go on doing so even if this acceptance lists no successor.
            let change = match report.get_timestamp("epoch").is_ok_and(|epoch| epoch < ending.stored()) {
                true => rawdoc! { "$set": { "page": report.get_binary("unseated")?.to_binary() } },
                false => rawdoc! { "$rename": { "unseated": "page" } },
            };
            self.replace_in_catalog(SystemCollection::LossWatermarks, filter, change).await.map(drop)
        };
        let waiting = rawdoc! { "unseated": { "$exists": true }, "page": { "$exists": false } };
        self.walk_catalog(SystemCollection::LossWatermarks, waiting, make_old).await
    }

    pub(super) async fn store_unclaimed_numbers(
        &self,
        numbers: Vec<(SessionId, u64)>,
        epoch: bson::Timestamp,
    ) -> Result<(), Cause> {
        let report = rawdoc! { "unseated": page_of(numbers), "epoch": epoch };
        self.insert_numbered(SystemCollection::LossWatermarks, report).await.map(drop)
    }

    /// They count only in a later epoch, and a blind bucket.
    pub(super) async fn store_used_numbers(
        &self,
        numbers: Vec<(SessionId, u64)>,
        epoch: bson::Timestamp,
    ) -> Result<(), Cause> {
        let report = rawdoc! { "used": page_of(numbers), "epoch": epoch };
        self.insert_numbered(SystemCollection::LossWatermarks, report).await.map(drop)
    }

    pub(super) async fn store_refused_numbers(
        &self,
        numbers: &[(SessionId, u64)],
        epoch: bson::Timestamp,
    ) -> Result<(), Cause> {
        for some in numbers.chunks(REFUSALS_IN_FLIGHT_MAX) {
            let ids = some.iter().map(|&(session, number)| TransactionId { session, number });
            try_join_all(ids.map(|id| Fences(self).raise_refused_number(id))).await?;
        }
        // The catalog's reply has named any later epoch.
        if epoch < self.epoch().stored() {
            self.count_late_report().await?;
        }
        Ok(())
    }

    pub(super) async fn count_late_report(&self) -> Result<(), Cause> {
        self.increment_counter(LATE_REPORTS).await
    }

    /// A report only narrows what a loss has found open. Its reservation may be from after the latest loss.
    pub(super) async fn store_ended_reservations(&self, ended: &[(SessionId, Reservation)]) -> Result<(), Cause> {
        let page = Binary { subtype: BinarySubtype::Generic, bytes: encode(&ended) };
        self.insert_numbered(SystemCollection::LossWatermarks, rawdoc! { "ended": page }).await?;
        self.count_late_report().await
    }

    pub(super) async fn store_reservations(&self, reserved: &[(SessionId, Reservation)]) -> Result<(), Cause> {
        for page in reserved.chunks(RESERVATIONS_PER_PAGE) {
            let page = Binary { subtype: BinarySubtype::Generic, bytes: encode(&page) };
            self.insert_numbered(SystemCollection::LossWatermarks, rawdoc! { "reserved": page }).await?;
        }
        Ok(())
    }

    /// Whether a router that was paused or cut off has reported it since a loss that should have made it old.
    pub(super) async fn was_reported_late(&self, id: TransactionId) -> Result<bool, Cause> {
        let mut is_reported = false;
        if self.group_incarnations().has_successors() {
            let look = async |document: Document| {
                let page = page_in(&document, "unseated")?;
                is_reported |=
                    page.numbers.iter().any(|&(session, highest)| session == id.session && id.number <= highest);
                Ok(())
            };
            self.walk_catalog(SystemCollection::LossWatermarks, self.only_late(), look).await?;
        }
        Ok(is_reported)
    }

    fn only_late(&self) -> RawDocumentBuf {
        rawdoc! { "unseated": { "$exists": true }, "epoch": { "$lt": self.epoch().stored() } }
    }

    fn only_old(&self, has_successors: bool) -> RawDocumentBuf {
        let recorded = rawdoc! { "$or": [{ "page": { "$exists": true } }, { "reserved": { "$exists": true } }] };
        match has_successors {
            true => rawdoc! { "$or": [recorded, self.only_late()] },
            false => recorded,
        }
    }

    pub(super) async fn store_old_numbers(&self, numbers: Vec<(SessionId, u64)>) -> Result<(), Cause> {
        self.store_loss_watermarks(Page { numbers, ..Page::default() }).await
    }

    /// For a loss that has been accepted. Every router heeds them within a second.
    pub(crate) async fn add_old_numbers(&self, ids: &[TransactionId]) -> Result<(), Cause> {
        self.store_old_numbers(ids.iter().map(|id| (id.session, id.number)).collect()).await?;
        self.count_late_report().await
    }

    async fn store_loss_watermarks(&self, page: Page) -> Result<(), Cause> {
        if !(page.numbers.is_empty() && page.blind.is_empty() && page.claimed.is_empty()) {
            let document = rawdoc! { "page": Binary { subtype: BinarySubtype::Generic, bytes: encode(&page) } };
            self.insert_numbered(SystemCollection::LossWatermarks, document).await?;
        }
        Ok(())
    }

    /// One page of the highest numbers that a lost group may have committed, with its `_id`. It is the first that meets the condition.
    pub(crate) async fn list_loss_watermarks(
        &self,
        condition: Option<RawDocumentBuf>,
    ) -> Result<Option<(Vec<TransactionId>, i64)>, Cause> {
        // This router may not have heard of the loss yet.
        self.load_groups().await?;
        let mut filter = self.only_old(self.group_incarnations().has_successors());
        condition.into_iter().for_each(|condition| filter.append(cstr!("_id"), condition));
        let Some(document) = self.read_catalog_page(SystemCollection::LossWatermarks, filter, 1).await?.pop() else {
            return Ok(None);
        };
        let ids = match trusted(&document).get_binary("reserved") {
            Ok(page) => {
                let sessions = reservations_in(page.bytes)?.into_iter().map(|(session, _)| session);
                self.consult_loss_watermarks(|old| sessions.filter_map(|it| old.reserved.highest(it)).collect()).await?
            }
            Err(_) => {
                let numbers = old_page_in(&document)?.numbers.into_iter();
                numbers.map(|(session, number)| TransactionId { session, number }).collect()
            }
        };
        Ok(Some((ids, trusted(&document).get_i64("_id")?)))
    }

    /// Whether a lost group may have committed a number that `list_loss_watermarks` does not cover.
    pub(crate) async fn may_lack_old_numbers(&self) -> Result<bool, Cause> {
        self.load_groups().await?;
        Ok(self.consult_loss_watermarks(|old| !old.blind.is_empty()).await? || self.lacks_witness().await?)
    }

    /// As a transaction or as a retryable write.
    pub(crate) async fn may_precede_loss(&self, id: TransactionId) -> Result<bool, Cause> {
        self.is_old(id, &[ReservationState::Open, ReservationState::Anchored]).await
    }

    /// As `may_precede_loss`, but a number that a transaction has claimed was no write's, though a reservation covers it.
    pub(super) async fn may_have_run_before_loss(&self, id: TransactionId) -> Result<bool, Cause> {
        Ok(self.may_be_transaction_before_loss(id).await?
            || self.may_precede_loss(id).await?
                && !self.has_claim_row(id.session, |row| row.last_transaction() == Some(id.number)).await?)
    }

    /// Whether it is its session's latest transaction, or was under way as one when a group was lost.
    pub(super) async fn is_claimed_by_transaction(&self, id: TransactionId) -> Result<bool, Cause> {
        Ok(self.consult_loss_watermarks(|old| old.claimed.get(&id.session) == Some(&id.number)).await?
            || self.has_claim_row(id.session, |row| row.last_transaction() == Some(id.number)).await?)
    }

    /// A reservation that has been left wide is only for writes, so its session's transactions go on.
    pub(crate) async fn may_be_transaction_before_loss(&self, id: TransactionId) -> Result<bool, Cause> {
        self.is_old(id, &[ReservationState::Anchored]).await
    }

    /// It is also if a reservation in one of these states covers it, and is not reported in time.
    async fn is_old(&self, id: TransactionId, unreported: &[ReservationState]) -> Result<bool, Cause> {
        let look_up = |old: &Highest| {
            (old.is_used(id), unreported.iter().any(|&state| old.reserved.covers(id, state)).then_some(old.reports_due))
        };
        if self.is_blind(id.session).await? {
            self.lacks_witness().await?;
        }
        loop {
            match self.consult_loss_watermarks(look_up).await? {
                (false, Some(due)) if self.now().instant < due => self.read_loss_watermarks_ahead(),
                (is_used, due) => return Ok(is_used || due.is_some()),
            }
            self.sleep(REPORT_PAUSE).await;
        }
    }

    /// Whether any of the session's IDs may have run in a lost group, unknown to all that is left.
    pub(crate) fn may_have_run_unseen(&self, session: SessionId) -> bool {
        self.may_be_blind(session) && self.may_lack_witness()
    }

    /// Also true while this router has still to find out.
    pub(super) fn may_lack_witness(&self) -> bool {
        self.may_find(|old| old.lacks_witness)
    }

    /// Just after a loss, it gives the other routers time to report.
    pub(super) async fn lacks_witness(&self) -> Result<bool, Cause> {
        loop {
            match self.consult_loss_watermarks(|old| old.lacks_witness.then_some(old.reports_due)).await? {
                Some(due) if self.now().instant < due && self.has_seen_an_epoch_begin() => {
                    self.read_loss_watermarks_ahead();
                }
                due => return Ok(due.is_some()),
            }
            self.sleep(REPORT_PAUSE).await;
        }
    }

    /// True once for a session whose write is old only by a dead router's reservation, as its next thousand would be. A driver
    /// takes a pooled session again after any error, but discards one whose connection has closed.
    pub(crate) fn should_hang_up_on(&self, id: TransactionId) -> bool {
        let known = &self.process().loss_watermarks;
        let old = lock(&known.copy);
        !old.is_used(id)
            && old.reserved.covers(id, ReservationState::Open)
            && lock(&known.hung_up_on).insert(id.session)
    }

    /// What claim replicas that are gone may have said of it. If they refused it, its client was told that it will never commit.
    pub(super) async fn claim_result_before_loss(&self, id: TransactionId) -> Result<ClaimResult, Cause> {
        let highest = |old: &Highest| old.claimed.get(&id.session).max(old.refused.get(&id.session)).copied();
        Ok(match self.consult_loss_watermarks(highest).await?.cmp(&Some(id.number)) {
            Ordering::Less => ClaimResult::Granted,
            Ordering::Equal => ClaimResult::Refused,
            Ordering::Greater => ClaimResult::Passed,
        })
    }

    pub(crate) fn take_own_anchored(&self) -> Vec<(SessionId, Reservation)> {
        std::mem::take(&mut lock(&self.process().loss_watermarks.copy).own_anchored)
    }

    /// Also true while this router has still to find out.
    pub(in crate::commit) fn may_be_blind(&self, session: SessionId) -> bool {
        self.may_find(|old| old.is_blind(session))
    }

    fn may_find(&self, look_up: impl FnOnce(&Highest) -> bool) -> bool {
        let mark = self.group_incarnations().mark();
        mark.has_losses() && {
            let copy = lock(&self.process().loss_watermarks.copy);
            copy.mark < mark || look_up(&copy)
        }
    }

    pub(super) async fn is_blind(&self, session: SessionId) -> Result<bool, Cause> {
        self.consult_loss_watermarks(|old| old.is_blind(session)).await
    }

    /// Whether its bucket is blind, and nothing shows that it is new. A claim since the loss does so only if every router
    /// has reported. Until then nothing does: a whole old transaction that is sent again looks like a new session's first.
    pub(super) async fn may_precede_loss_of_claim_replicas(&self, id: TransactionId) -> Result<bool, Cause> {
        // Nobody runs anything as `anyones`.
        if !self.is_blind(id.session).await? || id.session == id.session.anyones() {
            return Ok(false);
        } else if self.lacks_witness().await? && self.read_counter(&self.forgetting_counter()).await? == 0 {
            return Ok(true);
        }
        let highest_then = self.consult_loss_watermarks(|old| old.claimed.get(&id.session).copied()).await?;
        self.has_claim_row(id.session, |row| row.shows_new(id.number, highest_then)).await.map(|is_new| !is_new)
    }

    /// On an operator's word that no ID from before the latest loss will be sent or asked about again.
    pub(crate) async fn forget_ids_before_loss(&self) -> Result<(), Cause> {
        self.load_groups().await?;
        if self.group_incarnations().has_successors() {
            self.increment_counter(&self.forgetting_counter()).await?;
        }
        Ok(())
    }

    fn forgetting_counter(&self) -> String {
        format!("forgottenBefore.{}", self.epoch_began().0)
    }

    /// Whether a claim replica has heard it, or an earlier number's commit, first claimed since the latest loss.
    pub(super) async fn is_claimed_since_loss(&self, id: TransactionId) -> Result<bool, Cause> {
        let highest = |old: &Highest| old.by_session.get(&id.session).max(old.claimed.get(&id.session)).copied();
        let highest_then = self.consult_loss_watermarks(highest).await?;
        self.has_claim_row(id.session, |row| row.shows_new(id.number, highest_then)).await
    }

    /// The first that is found ends the wait.
    async fn has_claim_row(&self, session: SessionId, is_sought: impl Fn(&ClaimRow) -> bool) -> Result<bool, Cause> {
        let groups: Vec<_> = self.directory().groups().into_iter().chain([GroupId::CATALOG]).collect();
        let (mut calls, mut missing) = (self.call_each(&groups, |_| request::FetchClaims(session)), None);
        while let Some((_, answer)) = calls.next().await {
            match answer {
                Ok(rows) if rows.iter().any(&is_sought) => return Ok(true),
                Ok(_) => {}
                Err(cause) => missing = Some(cause),
            }
        }
        missing.map_or(Ok(false), Err)
    }

    /// Every retryable write needs them, and the first might come while the catalog is silent.
    pub(super) fn read_loss_watermarks_ahead(&self) {
        if self.group_incarnations().has_successors() {
            self.start_chore(Chore::ReadLossWatermarks, async |worker| worker.refresh_loss_watermarks().await);
        }
    }

    /// Afterwards this router heeds every report that had been made on the losses that it knows of.
    pub(crate) async fn refresh_loss_watermarks(&self) -> Result<(), Cause> {
        let group_incarnations = self.group_incarnations();
        while group_incarnations.has_successors()
            && self.consult_loss_watermarks(|old| old.late_reports).await? != self.read_counter(LATE_REPORTS).await?
        {
            self.read_loss_watermarks(group_incarnations.mark()).await?;
        }
        Ok(())
    }

    /// Of every loss that this router knows of by the time that it returns. With none, it does not wait.
    async fn consult_loss_watermarks<T: Default>(&self, look_up: impl FnOnce(&Highest) -> T) -> Result<T, Cause> {
        loop {
            let mark = self.group_incarnations().mark();
            if !mark.has_losses() {
                return Ok(T::default());
            } else if let copy = lock(&self.process().loss_watermarks.copy)
                && copy.mark >= mark
            {
                return Ok(look_up(&copy));
            }
            Box::pin(self.read_loss_watermarks(mark)).await?;
        }
    }

    async fn read_loss_watermarks(&self, mark: LossMark) -> Result<(), Cause> {
        let known = &self.process().loss_watermarks;
        let Some(_alone) = known.reading.try_lock() else {
            self.sleep(READ_PAUSE).await;
            return Ok(());
        };
        let listed = self.group_incarnations().successors();
        let is_new_loss = lock(&known.copy).mark < mark;
        let coming = lock(&known.coming).take_if(|(read_for, _)| *read_for == listed);
        let old = match coming.filter(|_| is_new_loss) {
            Some((_, old)) => old,
            None => self.fetch_loss_watermarks().await?,
        };
        let mut copy = lock(&known.copy);
        let reports_due = if is_new_loss { self.now().instant + REPORT_WAIT } else { copy.reports_due };
        *copy = Highest { mark, reports_due, ..old };
        Ok(())
    }

    /// Only once the catalog has listed a successor.
    async fn fetch_loss_watermarks(&self) -> Result<Highest, Cause> {
        let late_reports = self.read_counter(LATE_REPORTS).await?;
        let lacks_witness = self.find_silent_witness().await?;
        let mut old = Highest { late_reports, lacks_witness, ..Highest::default() };
        let mut ended = self.process().reports.ended_reservations();
        let note = async |document: Document| {
            if let Ok(page) = trusted(&document).get_binary("ended") {
                ended.extend(reservations_in(page.bytes)?);
                return Ok(());
            } else if let Ok(page) = trusted(&document).get_binary("reserved") {
                old.reserved.merge(reservations_in(page.bytes)?);
                return Ok(());
            }
            let page = old_page_in(&document)?;
            raise(&mut old.by_session, page.numbers);
            raise(&mut old.claimed, page.claimed);
            old.blind.extend(page.blind);
            Ok(())
        };
        let heeded = rawdoc! { "$or": [self.only_old(true), { "ended": { "$exists": true } }] };
        self.walk_catalog(SystemCollection::LossWatermarks, heeded, note).await?;
        if !old.blind.is_empty() && Rule::HeedUsedNumbers.holds() {
            let note = async |document: Document| {
                let mut page = page_in(&document, "used")?;
                page.numbers.retain(|&(session, _)| old.is_blind(session));
                raise(&mut old.by_session, page.numbers);
                Ok(())
            };
            let earlier = rawdoc! { "used": { "$exists": true }, "epoch": { "$lt": self.epoch().stored() } };
            self.walk_catalog(SystemCollection::LossWatermarks, earlier, note).await?;
        }
        old.reserved.narrow(ended);
        old.refused = Fences(self).refused_numbers().await?;
        old.own_anchored = old.reserved.anchored_by(self.router_id());
        Ok(old)
    }
}

impl LossRecords for Routing {
    async fn are_ready_for(&self, successors: Successors) -> Result<bool, Cause> {
        let worker = Recovery::of(self);
        let known = &worker.process().loss_watermarks;
        if lock(&known.coming).as_ref().is_some_and(|(read_for, _)| *read_for == successors) {
            return Ok(true);
        }
        match known.reading.try_lock() {
            Some(_alone) => {
                let old = worker.fetch_loss_watermarks().await?;
                *lock(&known.coming) = Some((successors, old));
            }
            None => worker.sleep(READ_PAUSE).await,
        }
        Ok(false)
    }
}

fn old_page_in(document: &Document) -> Result<Page, Cause> {
    page_in(document, if trusted(document).get("page")?.is_some() { "page" } else { "unseated" })
}

fn reservations_in(page: &[u8]) -> Result<Vec<(SessionId, Reservation)>, Cause> {
    decode(page).map_err(|_| unexpected_reply())
}

fn page_of(numbers: Vec<(SessionId, u64)>) -> Binary {
    Binary { subtype: BinarySubtype::Generic, bytes: encode(&Page { numbers, ..Page::default() }) }
}

fn page_in(document: &Document, field: &str) -> Result<Page, Cause> {
    decode(trusted(document).get_binary(field)?.bytes).map_err(|_| unexpected_reply())
}

fn raise(by_session: &mut BTreeMap<SessionId, u64>, numbers: Vec<(SessionId, u64)>) {
    for (session, number) in numbers {
        let highest = by_session.entry(session).or_default();
        *highest = number.max(*highest);
    }
}
