//! The commits whose writes a restore may have erased, by replacing this cluster's collections.
//!
//! Invariant: once such a restore has finished, no router reports a commit from before it that its backup lacks. A ledger does
//! not say which collections a number wrote to, so every one of those is *erased*, and its outcome is unknown.
//!
//! The restore lists them in the catalog, among the restored outcomes, and then gives every group its count of those. A router
//! asks some group for that count before it reports an earlier commit, so one that is cut off from the catalog learns of it too.
//!
//! The restore of a lost group lacks what was written to it, or moved to it, after the backup. A ledger does not say which keys a number
//! wrote to either, so every transaction and retryable write from between the backup and the loss is marked in the same way. One that
//! leaves out some of what was lost marks the backup's own commits too.
//!
//! A mark says when the harm was done. It is taken back only from the commits of an earlier backup that has been restored in full.

use bson::{RawArrayBuf, RawDocumentBuf, cstr, rawdoc};
use waybill_document::trusted;
use waybill_protocol::{Document, GroupId, Outcomes, SessionId, Timestamp, TransactionId, request};

use super::Replays;
use super::outcomes::{Inquiry, OUTCOMES, as_kept, block_to_document, blocks_in, named, session_prefix};
use crate::commit::Status;
use crate::error::{Cause, Result};

/// Any one of them knows the count. With three, an election that nobody has noticed yet costs no time.
const GROUPS_ASKED: usize = 3;

/// Which commits a restore spoils.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Erasure {
    /// All that its backup lacks.
    All,
    /// Of those, the ones from before a loss. The first loss since the backup was at this time.
    BeforeLoss(Timestamp),
    /// Every one from before a loss, since some of the lost documents are not being put back.
    AllBeforeLoss(Timestamp),
}

impl Erasure {
    /// As errors will give it.
    fn describe(self, backup: &str) -> String {
        match self {
            Self::All => backup.to_owned(),
            Self::BeforeLoss(_) => format!("a lost group from {backup}"),
            Self::AllBeforeLoss(_) => format!("part of what was lost from {backup}"),
        }
    }
}

impl Replays {
    /// For an ID that has committed here. It fails if a restore may have erased its writes.
    pub async fn confirm_commit(&self, inquiry: &Inquiry) -> Result<Status> {
        let confirm = async {
            let batches = self.batches_at_last_erasure().await?;
            self.note_restored_batches(batches);
            if batches > 0 && self.may_be_restored(inquiry.given) {
                self.check_not_erased(inquiry).await?;
            }
            Ok(Status::Committed)
        };
        Ok(self.unless_electing(confirm).await?.unwrap_or(Status::Pending))
    }

    /// For a group that is being added.
    pub(crate) async fn pass_on_erasures(&self, group: GroupId) -> Result<(), Cause> {
        let batches = self.count_of_restores(GroupId::CATALOG, 0).await?;
        self.count_of_restores(group, batches).await.map(drop)
    }

    /// For listings of one session. One that `was_restored` has no date, and a loss keeps no record of its numbers, so any of them
    /// may precede one.
    pub(crate) async fn mark_erased(
        &self,
        listings: &[Document],
        was_restored: bool,
        backup: &str,
        erasure: Erasure,
    ) -> Result<(), Cause> {
        let listings = listings.iter().map(blocks_in).collect::<Result<Vec<_>, _>>()?;
        let Some(session) = listings.iter().flatten().next().map(|block| block.session) else { return Ok(()) };
        let (spared, time) = match erasure {
            Erasure::All => (self.committed_in(backup, session).await?, self.tick()),
            Erasure::BeforeLoss(time) => (self.committed_in(backup, session).await?, time),
            Erasure::AllBeforeLoss(time) => (Vec::new(), time),
        };
        for blocks in listings {
            let mut erased = Vec::new();
            for block in blocks.iter().map(|block| without(block, &spared)) {
                let takes_all = erasure == Erasure::All || was_restored;
                erased.push(if takes_all { block } else { self.commits_before_loss(block).await? });
            }
            self.store_mark(&erased, &erasure.describe(backup), time.0.cast_signed()).await?;
        }
        Ok(())
    }

    /// The marks that `backup` makes good, once it has been restored: those of all harm `since` its time, or with none only its own.
    /// One that came with another backup speaks of data that this one has replaced.
    pub(crate) fn marks_made_good_by(backup: &str, since: Option<Timestamp>) -> RawDocumentBuf {
        match since {
            Some(time) => rawdoc! { "$or": [
                { "erasedAt": { "$gt": time.0.cast_signed() }, "backup": { "$exists": false } },
                { "erasedAt": { "$exists": true }, "backup": { "$exists": true, "$ne": backup } },
            ] },
            None => rawdoc! { "erasedBy": Erasure::AllBeforeLoss(Timestamp::ZERO).describe(backup) },
        }
    }

    /// Takes the backup's commits out of a mark.
    pub(crate) async fn unmark_erased(&self, mark: &Document, backup: &str) -> Result<(), Cause> {
        let (blocks, fields) = (blocks_in(mark)?, trusted(mark));
        let Some(session) = blocks.first().map(|block| block.session) else { return Ok(()) };
        let whole = self.committed_in(backup, session).await?;
        let left = Vec::from_iter(blocks.iter().map(|block| without(block, &whole)));
        if left.iter().zip(&blocks).any(|(left, marked)| left.bits != marked.bits) {
            self.store_mark(&left, fields.get_str("erasedBy")?, fields.get_i64("erasedAt")?).await?;
            self.delete_from_catalog(OUTCOMES, rawdoc! { "_id": fields.get_str("_id")? }).await?;
        }
        Ok(())
    }

    /// Of one session. The time is no part of its `_id`, so a repeat adds nothing.
    async fn store_mark(&self, blocks: &[Outcomes], erased_by: &str, erased_at: i64) -> Result<(), Cause> {
        let erased: RawArrayBuf = blocks.iter().filter(|it| it.highest().is_some()).map(block_to_document).collect();
        if erased.is_empty() {
            return Ok(());
        }
        let content = rawdoc! { "certain": false, "erasedBy": erased_by, "blocks": erased };
        let mut mark = trusted(&named(&session_prefix(blocks[0].session), &content)).to_owned();
        mark.append(cstr!("erasedAt"), erased_at);
        let marks = [mark.clone().into_bytes().into()];
        self.storing_blocks(&marks, async { self.insert_in_catalog(OUTCOMES, mark).await.map(drop) }).await
    }

    /// What the backup is certain of, in the order of the numbers.
    async fn committed_in(&self, backup: &str, session: SessionId) -> Result<Vec<Outcomes>, Cause> {
        let mut committed = Vec::new();
        for name in self.names_in_ledgers(session) {
            for document in self.outcomes_under(&session_prefix(name)).await? {
                let fields = trusted(&document);
                let is_certain = fields.get_bool("certain")? || fields.get_bool("spared").unwrap_or(false);
                if is_certain && fields.get_str("backup").is_ok_and(|it| it == backup) {
                    committed.extend(blocks_in(&document)?.into_iter().filter(|block| block.session == name));
                }
            }
        }
        committed.sort_by_key(|block| block.first);
        Ok(committed)
    }

    /// The catalog's group keeps a removed group's ledger under other names, which a backup may be too early to have.
    fn names_in_ledgers(&self, session: SessionId) -> Vec<SessionId> {
        let directory = self.directory();
        let removed = directory.groups().into_iter().filter(|&group| directory.is_removed(group));
        removed.map(Some).chain([None]).map(|index_shard| as_kept(session, index_shard)).collect()
    }

    pub(crate) async fn without_commits_before_loss(&self, block: Outcomes) -> Result<Outcomes, Cause> {
        Ok(without(&block, &[self.commits_before_loss(block.clone()).await?]))
    }

    /// A session's numbers run in order, so all beneath one that may precede the loss do too.
    async fn commits_before_loss(&self, block: Outcomes) -> Result<Outcomes, Cause> {
        let names = self.names_in_ledgers(block.session);
        let mut bits = block.bits.to_vec();
        'search: for place in (0..8 * bits.len()).rev() {
            let (number, bit) = (block.first.saturating_add(place as u64), 1 << (place % 8));
            if bits[place / 8] & bit == 0 {
                continue;
            }
            for &session in &names {
                let id = TransactionId { session, number };
                let may_precede = match block.is_only_written(number) {
                    true => self.recovery().may_precede_loss(id).await?,
                    false => self.recovery().may_be_transaction_before_loss(id).await?,
                };
                if may_precede {
                    break 'search;
                }
            }
            bits[place / 8] &= !bit;
        }
        Ok(Outcomes { bits: bits.into(), ..block })
    }

    pub(crate) async fn count_of_restores(&self, group: GroupId, at_least: u64) -> Result<u64, Cause> {
        self.call(group, request::Restores(at_least), None).await
    }

    /// Zero if there has been none.
    pub(super) async fn batches_at_last_erasure(&self) -> Result<u64, Cause> {
        let directory = self.directory();
        loop {
            let mut groups = Vec::from_iter(directory.groups().into_iter().chain([GroupId::CATALOG]));
            groups.sort_by_cached_key(|&group| (directory.is_removed(group) || self.is_silent(group), self.random()));
            groups.truncate(GROUPS_ASKED);
            let first_count = async {
                let mut calls = self.call_each(&groups, |_| request::Restores(0));
                while let Some((_, answer)) = calls.next().await {
                    if answer.is_ok() {
                        return answer;
                    }
                }
                // They may all have been removed.
                self.count_of_restores(GroupId::CATALOG, 0).await
            };
            // Once the silent ones are known, a slow answer from the best is still worth waiting for.
            if let Some(count) = self.unless_silent(&groups[..1], first_count).await {
                return count;
            }
        }
    }
}

/// The numbers of `block` that none of `others` has. Those are in order.
fn without(block: &Outcomes, others: &[Outcomes]) -> Outcomes {
    let mut bits = block.bits.to_vec();
    let later = &others[others.partition_point(|other| other.first < block.first)..];
    for other in later.iter().take_while(|other| other.first == block.first) {
        bits.iter_mut().zip(&other.bits).for_each(|(byte, theirs)| *byte &= !theirs);
    }
    Outcomes { bits: bits.into(), ..block.clone() }
}
