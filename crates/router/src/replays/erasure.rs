//! The commits whose writes a restore may have erased, by replacing this cluster's collections.
//!
//! Invariant: once such a restore has finished, no router reports a commit from before it that its backup lacks. A ledger does
//! not say which collections a number wrote to, so every one of those is *erased*, and its outcome is unknown for good.
//!
//! The restore lists them in the catalog, among the restored outcomes, and then gives every group its count of those. A router
//! asks some group for that count before it reports an earlier commit, so one that is cut off from the catalog learns of it too.
//!
//! The restore of a lost group leaves in part the transactions that wrote to it after the backup. A ledger does not say which groups
//! a number wrote to either, so every transaction from between the backup and the loss is marked in the same way.

use bson::{RawArrayBuf, rawdoc};
use waybill_document::trusted;
use waybill_protocol::{Document, GroupId, Outcomes, SessionId, TransactionId, request};

use super::Replays;
use super::outcomes::{Inquiry, OUTCOMES, as_kept, block_to_document, blocks_in, named, session_prefix};
use crate::commit::Status;
use crate::error::{Cause, Result};

/// Any one of them knows the count. With three, an election that nobody has noticed yet costs no time.
const GROUPS_ASKED: usize = 3;

/// Which of the commits that a backup lacks its restore has spoiled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Erasure {
    All,
    TransactionsBeforeLoss,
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

    pub(crate) async fn mark_erased(&self, listing: &Document, backup: &str, erasure: Erasure) -> Result<(), Cause> {
        let blocks = blocks_in(listing)?;
        let Some(session) = blocks.first().map(|block| block.session) else { return Ok(()) };
        // The catalog's group keeps a removed group's ledger under other names, which the backup may be too early to have.
        let directory = self.directory();
        let removed = directory.groups().into_iter().filter(|&group| directory.is_removed(group));
        let mut restored = Vec::new();
        let names = Vec::from_iter(removed.map(Some).chain([None]).map(|index_shard| as_kept(session, index_shard)));
        for &name in &names {
            for document in self.outcomes_under(&session_prefix(name)).await? {
                let fields = trusted(&document);
                if fields.get_bool("certain")? && fields.get_str("backup").is_ok_and(|it| it == backup) {
                    restored.extend(blocks_in(&document)?.into_iter().filter(|block| block.session == name));
                }
            }
        }
        let mut erased = RawArrayBuf::new();
        for mut block in blocks.iter().map(|block| without(block, &restored)) {
            if erasure == Erasure::TransactionsBeforeLoss {
                block = self.transactions_before_loss(block, &names).await?;
            }
            if block.highest().is_some() {
                erased.push(block_to_document(&block));
            }
        }
        if !erased.is_empty() {
            let backup =
                if erasure == Erasure::All { backup.to_owned() } else { format!("a lost group from {backup}") };
            let mark =
                named(&session_prefix(session), &rawdoc! { "certain": false, "erasedBy": backup, "blocks": erased });
            self.insert_in_catalog(OUTCOMES, trusted(&mark).to_owned()).await?;
        }
        Ok(())
    }

    /// A session's numbers run in order, so all beneath one that may precede the loss do too. `names` are the session's.
    async fn transactions_before_loss(&self, block: Outcomes, names: &[SessionId]) -> Result<Outcomes, Cause> {
        let writes = Outcomes { bits: block.written.clone(), ..block.clone() };
        let mut bits = without(&block, &[writes]).bits.to_vec();
        'search: for place in (0..8 * bits.len()).rev() {
            let (number, bit) = (block.first.saturating_add(place as u64), 1 << (place % 8));
            if bits[place / 8] & bit == 0 {
                continue;
            }
            for &session in names {
                if self.may_precede_loss(TransactionId { session, number }).await? {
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
    async fn batches_at_last_erasure(&self) -> Result<u64, Cause> {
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

/// The numbers of `block` that none of `others` has.
fn without(block: &Outcomes, others: &[Outcomes]) -> Outcomes {
    let mut bits = block.bits.to_vec();
    for other in others.iter().filter(|other| other.first == block.first) {
        bits.iter_mut().zip(&other.bits).for_each(|(byte, theirs)| *byte &= !theirs);
    }
    Outcomes { bits: bits.into(), ..block.clone() }
}
