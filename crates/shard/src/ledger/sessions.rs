//! What became of each session's transactions and retryable writes in this group.
//!
//! Invariant: a number's fate never changes once it has one, and is never forgotten. The ledger keeps numbers in blocks. The
//! block in use shares a row with the latest receipts, so that a write updates one row. The others are in `closed_blocks`.
//! The one exception: a transaction that was prepared before a write's receipts came turns `Written` into `Committed`.
//!
//! A number beneath the session's highest, and not committed, is refused: a driver uses its numbers in order. That says
//! nothing of a transaction that is prepared, so callers look for one of those first. So is a number that has been
//! refused to `SessionId::anyones`, which is how a session is fenced before anyone knows whose it will be.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use waybill_protocol::{BLOCK_NUMBERS, LiveSession, NameFilter, SessionCursor, SessionId, StatementResult, Timestamp};
use waybill_storage::{Store, StoreError};

use crate::base::halt::decode_row;
use crate::base::keys;
use crate::ledger::block::Block;
use crate::ledger::closed_blocks::{ClosedBlocks, refusals_after};
use crate::ledger::receipt_rows::ReceiptRows;
use crate::ledger::receipts::{ReceiptBytes, Receipts, any_applied, first_from, results};
use crate::log::Log;
use crate::log::outcome_log::ChangedOutcome;
use crate::log::overlay::View;

/// How many of a session's refusals since its last commit are passed on to another group.
const REFUSALS_PASSED_MAX: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Undecided,
    /// By a transaction, and perhaps by a retryable write as well.
    Committed,
    /// At least one statement of a retryable write has committed, and no transaction has.
    Written,
    Refused,
}

/// A session's record, taken out of the cache. Give it back with `Ledger::put_back`.
pub(crate) struct Session {
    pub(super) id: SessionId,
    pub(super) head: Head,
    /// The receipts of `head.highest` that no longer share its row.
    pub(super) earlier_receipts: ReceiptRows,
    pub(super) closed_blocks: ClosedBlocks,
    /// Its number or its receipts have changed since it was taken out.
    pub(super) is_changed: bool,
    /// Those that it has been given since it was taken out, even if it had them.
    pub(super) names_given: NameFilter,
    /// Whether its `anyones` has a row, and the count of `Ledger::common_changes` at which that was so.
    pub(super) has_common_row: Option<(bool, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Head {
    /// The highest number that has committed here, has left a receipt, or has been prepared with its receipt elsewhere.
    pub(super) highest: u64,
    /// The block that `highest` is in.
    pub(super) block: Block,
    /// In memory they are in order. A move brings tens of thousands at once, and looks each up among the last lot.
    pub(super) receipts: Receipts,
    pub(super) earlier_receipt_rows: u32,
    /// `highest` had receipts, and they went when the session fell idle.
    pub(super) receipts_expired: bool,
    /// The highest number that has been refused here.
    pub(super) highest_refused: u64,
    pub(super) used_at: Timestamp,
    /// Here or in a group that passed it on. They go when it falls idle, unless it has an `expired` number.
    pub(super) names: NameFilter,
}

impl Session {
    /// Adds to `cost` also if it fails, as it does at a row that must come from the disk.
    pub(super) fn load(view: View<'_>, id: SessionId, cost: &mut usize) -> Result<Self, StoreError> {
        let mut head = stored_head(view, id)?.unwrap_or_default();
        head.receipts.sort_by_key(|&(statement, _)| statement);
        *cost += ReceiptBytes::cost_of_reading(&head.receipts);
        let earlier_receipts = ReceiptRows::load(view, id, head.earlier_receipt_rows, cost)?;
        let closed_blocks = ClosedBlocks::default();
        Ok(Self {
            id,
            head,
            earlier_receipts,
            closed_blocks,
            is_changed: false,
            names_given: NameFilter::default(),
            has_common_row: None,
        })
    }

    pub(crate) fn fate(&self, view: View<'_>, number: u64) -> Result<Fate, StoreError> {
        let block = self.block(view, number)?;
        Ok(if block.written.contains(number) {
            Fate::Written
        } else if block.committed.contains(number) {
            Fate::Committed
        } else if block.refused.contains(number) || self.has_passed(number) || self.is_refused_to_all(view, number)? {
            Fate::Refused
        } else {
            Fate::Undecided
        })
    }

    fn is_refused_to_all(&self, view: View<'_>, number: u64) -> Result<bool, StoreError> {
        let Some((true, _)) = self.has_common_row else { return Ok(false) };
        Ok(Self::load(view, self.id.anyones(), &mut 0)?.block(view, number)?.refused.contains(number))
    }

    pub(super) fn block(&self, view: View<'_>, number: u64) -> Result<Cow<'_, Block>, StoreError> {
        Ok(if self.heads(number) {
            Cow::Borrowed(&self.head.block)
        } else {
            Cow::Owned(self.stored_block(view, number)?)
        })
    }

    /// Whether no statement of a retryable write with this number may run here.
    ///
    /// A status query makes every group that has no record refuse the number, even if another has applied the write.
    /// That group's receipts, when they come, lift the bar. The refusal stays as this group's vote.
    pub(crate) fn bars(&self, view: View<'_>, number: u64) -> Result<bool, StoreError> {
        Ok(self.has_passed(number) || self.fate(view, number)? == Fate::Refused && !self.has_applied(number))
    }

    fn has_applied(&self, number: u64) -> bool {
        number == self.head.highest && (any_applied(&self.head.receipts) || self.earlier_receipts.any_applied())
    }

    /// Whether this number's receipts have been replaced by a later one's, or have expired.
    pub(crate) fn has_passed(&self, number: u64) -> bool {
        number < self.head.highest || number == self.head.highest && self.head.receipts_expired
    }

    /// Whether this number is the latest to have committed, and has no receipts, as a transaction never has.
    pub(crate) fn is_spent(&self, number: u64) -> bool {
        let has_receipts = !self.head.receipts.is_empty() || self.head.earlier_receipt_rows > 0;
        number == self.head.highest && self.head.block.committed.contains(number) && !has_receipts
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let latest = ReceiptBytes::default().and(results(&self.head.receipts));
        size_of::<Session>() + latest.total() + self.earlier_receipts.memory_bytes() + self.closed_blocks.memory_bytes()
    }

    /// Of reading its receipts, since the last call. The ledger counts what is left when it is put back.
    pub(crate) fn take_cost(&self) -> usize {
        self.earlier_receipts.take_cost()
    }

    /// What the write with this number has stored so far.
    pub(crate) fn receipt_bytes(&self, number: u64) -> ReceiptBytes {
        if number == self.head.highest {
            self.earlier_receipts.bytes().and(results(&self.head.receipts))
        } else {
            ReceiptBytes::default()
        }
    }

    pub(crate) fn receipt(
        &self,
        view: View<'_>,
        number: u64,
        statement: u32,
    ) -> Result<Option<StatementResult>, StoreError> {
        Ok(self.first_receipt(view, number, statement, statement)?.map(|(_, result)| result))
    }

    /// In order. It goes through the receipts that there are, since the range may be of any width.
    pub(crate) fn receipts_among(
        &self,
        view: View<'_>,
        number: u64,
        mut statements: Range<u32>,
    ) -> Result<Receipts, StoreError> {
        let mut receipts = Receipts::new();
        while !statements.is_empty()
            && let Some(receipt) = self.first_receipt(view, number, statements.start, statements.end - 1)?
        {
            statements.start = receipt.0 + 1;
            receipts.push(receipt);
        }
        Ok(receipts)
    }

    /// Among the statements from `first` through `last`. A later receipt for the same statement replaces an earlier one.
    fn first_receipt(
        &self,
        view: View<'_>,
        number: u64,
        first: u32,
        last: u32,
    ) -> Result<Option<(u32, StatementResult)>, StoreError> {
        if number != self.head.highest {
            return Ok(None);
        }
        let latest = first_from(&self.head.receipts, first).filter(|&&(statement, _)| statement <= last);
        let earlier = match latest {
            Some(&(statement, _)) if statement == first => None,
            Some(&(statement, _)) => self.earlier_receipts.first_among(view, self.id, first, statement - 1)?,
            None => self.earlier_receipts.first_among(view, self.id, first, last)?,
        };
        Ok(earlier.or_else(|| latest.cloned()))
    }

    /// A retryable write whose statements have all failed, or been missed tentatively, keeps their receipts, and has no
    /// fate yet.
    pub(crate) fn commit(
        &mut self,
        store: &dyn Store,
        log: &mut Log,
        number: u64,
        receipts: Receipts,
        names: NameFilter,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let (is_transaction, is_applied) = (receipts.is_empty(), any_applied(&receipts));
        // With no receipt to lift it, a refusal was adopted after this statement was prepared, and has been no vote
        // here.
        let is_lifted = self.has_applied(number);
        self.add_names(log, names, time);
        self.record(store, log, number, receipts, time)?;
        self.note_commit(log, number);
        self.change_block(store, log, number, |block| {
            if is_transaction || is_applied && !(is_lifted && block.refused.contains(number)) {
                block.commit(number, is_transaction);
            }
        })
    }

    /// Every call of `Block::commit` needs it.
    fn note_commit(&self, log: &mut Log, number: u64) {
        log.note_changed_outcome(ChangedOutcome::Block(self.id, number / BLOCK_NUMBERS));
    }

    /// Whether the number had no fate until now.
    pub(super) fn refuse(
        &mut self,
        store: &dyn Store,
        log: &mut Log,
        number: u64,
        time: Timestamp,
    ) -> Result<bool, StoreError> {
        if self.fate(log.view(store), number)? != Fate::Undecided {
            return Ok(false);
        }
        self.head.highest_refused = self.head.highest_refused.max(number);
        (self.head.used_at, self.is_changed) = (self.head.used_at.max(time), true);
        self.change_block(store, log, number, |block| block.refused.insert(number))?;
        if !self.heads(number) {
            log.put_record(keys::session(self.id), &self.head);
        }
        Ok(true)
    }

    /// Those that `highest` does not already imply.
    fn refusals(&self, view: View<'_>) -> Result<Vec<u64>, StoreError> {
        let (first, last) = (self.head.highest / BLOCK_NUMBERS, self.head.highest_refused / BLOCK_NUMBERS);
        let mut numbers: Vec<_> =
            self.head.block.refused.numbers(first).filter(|&it| it >= self.head.highest).collect();
        if last > first {
            numbers.extend(refusals_after(view, self.id, [first, last], REFUSALS_PASSED_MAX)?);
        }
        numbers.truncate(REFUSALS_PASSED_MAX);
        Ok(numbers)
    }

    /// What another group needs in order to take over this session's writes: from `from`, until `room` bytes are used
    /// up. Also returns where the rest begins, if there is any.
    pub(crate) fn summary(
        &self,
        view: View<'_>,
        from: SessionCursor,
        room: &mut usize,
    ) -> Result<(LiveSession, Option<SessionCursor>), StoreError> {
        let Head { highest, used_at, names, receipts_expired: has_expired, .. } = self.head;
        let first = if (from.session, from.number) == (self.id, highest) { from.statement } else { 0 };
        let mut summary = LiveSession {
            id: self.id,
            highest,
            used_at,
            names,
            receipts: Vec::new(),
            is_spent: self.is_spent(highest),
            is_transaction: self.fate(view, highest)? == Fate::Committed,
            has_expired,
            refused: self.refusals(view)?,
        };
        let mut next = Some(first);
        while let Some(first) = next
            && let Some((statement, result)) = self.first_receipt(view, highest, first, u32::MAX)?
        {
            if *room == 0 {
                return Ok((summary, Some(SessionCursor { session: self.id, number: highest, statement, ..from })));
            }
            *room = room.saturating_sub(ReceiptBytes::of(&result).total());
            summary.receipts.push((statement, result));
            next = statement.checked_add(1);
        }
        *room = room.saturating_sub(size_of_val(&summary.refused[..]));
        Ok((summary, None))
    }

    /// Whether there was anything new.
    pub(crate) fn adopt(&mut self, store: &dyn Store, log: &mut Log, other: &LiveSession) -> Result<bool, StoreError> {
        let mut has_news = self.add_names(log, other.names, other.used_at);
        has_news |= self.adopt_highest(store, log, other)?;
        for &number in &other.refused {
            has_news |= self.refuse(store, log, number, other.used_at)?;
        }
        Ok(has_news)
    }

    fn adopt_highest(&mut self, store: &dyn Store, log: &mut Log, other: &LiveSession) -> Result<bool, StoreError> {
        let number = other.highest;
        let mut news = Receipts::new();
        for (statement, result) in &other.receipts {
            if self.receipt(log.view(store), number, *statement)?.is_none_or(|own| result.outranks(&own)) {
                news.push((*statement, result.clone()));
            }
        }
        let committed =
            (other.is_spent || any_applied(&news)) && self.fate(log.view(store), number)? == Fate::Undecided;
        if self.has_passed(number) || number == self.head.highest && news.is_empty() && !committed && !other.has_expired
        {
            return Ok(false);
        }
        self.record(store, log, number, news, other.used_at)?;
        if other.has_expired {
            // Any that are here are of the same write, whose other statements can no longer be answered.
            self.expire_receipts(log);
        }
        if committed {
            self.note_commit(log, number);
        }
        self.change_block(store, log, number, |block| {
            if committed {
                block.commit(number, other.is_transaction);
            }
        })?;
        Ok(true)
    }

    /// Lets the receipts go, and takes the session off the list of live ones. Every number keeps its fate.
    pub(crate) fn retire(mut self, log: &mut Log, publishes: bool) {
        self.head.receipts_expired |= !self.head.receipts.is_empty() || self.head.earlier_receipt_rows > 0;
        self.drop_receipts(log);
        if self.head.expired().is_none() {
            self.head.names = NameFilter::default();
        } else if publishes {
            log.put_record(keys::unpublished(self.id), &self.head);
        }
        log.put_record(keys::idle_session(self.id), &self.head);
        log.delete_record(keys::session(self.id));
    }

    /// For a write whose receipts have expired in another group. A session that is not live stays so.
    pub(crate) fn bar(mut self, store: &dyn Store, log: &mut Log, number: u64) -> Result<(), StoreError> {
        if !self.has_passed(number) {
            let is_live = log.view(store).record::<Head>(&keys::session(self.id))?.is_some();
            self.record(store, log, number, Receipts::new(), Timestamp::ZERO)?;
            self.expire_receipts(log);
            log.put_record(if is_live { keys::session(self.id) } else { keys::idle_session(self.id) }, &self.head);
        }
        Ok(())
    }

    fn expire_receipts(&mut self, log: &mut Log) {
        self.drop_receipts(log);
        self.head.receipts_expired = true;
    }

    /// The row that `retire` would leave.
    pub(crate) fn into_idle_row(self) -> Vec<u8> {
        waybill_protocol::encode(&Head {
            receipts: Vec::new(),
            earlier_receipt_rows: 0,
            receipts_expired: true,
            names: NameFilter::default(),
            ..self.head
        })
    }

    /// Whether any is new.
    pub(super) fn add_names(&mut self, log: &mut Log, names: NameFilter, time: Timestamp) -> bool {
        self.names_given = self.names_given.and(names);
        let is_new = !self.head.names.includes(names);
        if is_new {
            (self.head.names, self.head.used_at) = (self.head.names.and(names), self.head.used_at.max(time));
            self.is_changed = true;
            log.put_record(keys::session(self.id), &self.head);
        }
        is_new
    }

    /// The caller saves the head.
    fn record(
        &mut self,
        store: &dyn Store,
        log: &mut Log,
        number: u64,
        receipts: Receipts,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        if number > self.head.highest {
            self.move_to(store, log, number)?;
        }
        if number == self.head.highest {
            (self.head.used_at, self.is_changed) = (self.head.used_at.max(time), true);
            let earlier = std::mem::replace(&mut self.head.receipts, receipts);
            self.head.receipts.sort_by_key(|&(statement, _)| statement);
            if !earlier.is_empty() {
                // Rewriting a large batch's receipts with each part of it would take quadratic time.
                log.put_record(keys::receipts(self.id, self.head.earlier_receipt_rows), &earlier);
                self.earlier_receipts.note(self.head.earlier_receipt_rows, &earlier);
                self.head.earlier_receipt_rows += 1;
            }
        }
        Ok(())
    }

    pub(super) fn move_to(&mut self, store: &dyn Store, log: &mut Log, number: u64) -> Result<(), StoreError> {
        if !self.heads(number) {
            let next = self.stored_block(log.view(store), number)?;
            let last = std::mem::replace(&mut self.head.block, next);
            if !last.is_empty() {
                self.closed_blocks.write(store, log, self.id, self.head.highest / BLOCK_NUMBERS, &last)?;
            }
        }
        self.drop_receipts(log);
        (self.head.highest, self.head.receipts_expired) = (number, false);
        Ok(())
    }

    fn drop_receipts(&mut self, log: &mut Log) {
        for row in 0..std::mem::take(&mut self.head.earlier_receipt_rows) {
            log.delete_record(keys::receipts(self.id, row));
        }
        self.earlier_receipts = ReceiptRows::default();
        self.head.receipts.clear();
    }

    pub(super) fn change_block(
        &mut self,
        store: &dyn Store,
        log: &mut Log,
        number: u64,
        change: impl FnOnce(&mut Block),
    ) -> Result<(), StoreError> {
        if self.heads(number) {
            self.head.block.change(number, change);
            log.put_record(keys::session(self.id), &self.head);
        } else {
            let mut block = self.stored_block(log.view(store), number)?;
            block.change(number, change);
            self.closed_blocks.write(store, log, self.id, number / BLOCK_NUMBERS, &block)?;
        }
        Ok(())
    }

    fn heads(&self, number: u64) -> bool {
        number / BLOCK_NUMBERS == self.head.highest / BLOCK_NUMBERS
    }

    fn stored_block(&self, view: View<'_>, number: u64) -> Result<Block, StoreError> {
        self.closed_blocks.read(view, self.id, number / BLOCK_NUMBERS)
    }
}

pub(super) fn stored_head(view: View<'_>, id: SessionId) -> Result<Option<Head>, StoreError> {
    view.record(&keys::session(id))?.map_or_else(|| view.record(&keys::idle_session(id)), |head| Ok(Some(head)))
}

pub(crate) struct Usage {
    pub(crate) used_at: Timestamp,
    pub(crate) names: NameFilter,
    /// As `Head::expired`.
    pub(crate) expired: Option<u64>,
}

/// Of the session whose row this is.
pub(crate) fn usage(row: &[u8]) -> Result<Usage, StoreError> {
    decode_row(row).map(Head::usage)
}

pub(crate) fn stored_usage(view: View<'_>, key: &[u8]) -> Result<Option<Usage>, StoreError> {
    Ok(view.record(key)?.map(Head::usage))
}

impl Head {
    fn usage(self) -> Usage {
        Usage { used_at: self.used_at, names: self.names, expired: self.expired() }
    }

    /// Of an idle session, the number up to which every group must refuse it: its last write, if that one's receipts
    /// have expired. A number that was only reached may have left no receipt anywhere, but it has replaced those of
    /// earlier ones.
    fn expired(&self) -> Option<u64> {
        match self.receipts_expired {
            true => Some(self.highest),
            false => self.highest.checked_sub(1).filter(|_| !self.block.committed.contains(self.highest)),
        }
    }
}
