//! What became of each session's transactions and retryable writes in this group.
//!
//! Invariant: a number's fate never changes once it has one, and is never forgotten. It costs a bit: the ledger keeps
//! numbers in blocks, and the block in use shares a row with the latest receipts, so that a write updates one row.
//! The one exception: a transaction that was prepared before a write's receipts came turns `Written` into `Committed`.
//!
//! A number beneath the session's highest, and not committed, is refused: a driver uses its numbers in order. That says
//! nothing of a transaction that is prepared, so callers look for one of those first. So is a number that has been refused
//! to `SessionId::anyones`, which is how a session is fenced before anyone knows whose it will be.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use waybill_protocol::{
    LiveSession, NameFilter, Outcomes, SessionCursor, SessionId, StatementResult, Timestamp, TransactionId,
};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::env::cache::Cache;
use crate::env::effort::{KEYS_PER_ROW, rows_in};
use crate::env::halt::{damaged, decode_row};
use crate::ledger::receipts::ReceiptBytes;
use crate::log::keys;
use crate::log::overlay::{Overlay, View};
use crate::migration::passed_on::PassedOn;

const BLOCK_NUMBERS: u64 = 512;
/// How many of a session's refusals since its last commit are passed on to another group.
const REFUSALS_PASSED_MAX: usize = 512;

pub(crate) type Receipts = Vec<(u32, StatementResult)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Undecided,
    /// By a transaction, and perhaps by a retryable write as well.
    Committed,
    /// At least one statement of a retryable write has committed, and no transaction has.
    Written,
    Refused,
}

/// A session's record, taken out of the cache. Give it back with `Sessions::put_back`.
pub(crate) struct Session {
    id: SessionId,
    head: Head,
    /// The receipts of `head.highest` that no longer share its row.
    earlier_receipts: BTreeMap<u32, StatementResult>,
    earlier_bytes: ReceiptBytes,
    /// Its number or its receipts have changed since it was taken out.
    is_changed: bool,
    /// Whether its `anyones` has a row, and the count of `Sessions::common_changes` at which that was so.
    has_common_row: Option<(bool, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Head {
    /// The highest number that has committed here, has left a receipt, or has been prepared with its receipt elsewhere.
    highest: u64,
    /// The block that `highest` is in.
    block: Block,
    receipts: Receipts,
    earlier_receipt_rows: u32,
    /// `highest` had receipts, and they went when the session fell idle.
    receipts_expired: bool,
    /// The highest number that has been refused here.
    highest_refused: u64,
    used_at: Timestamp,
    /// Here or in a group that passed it on. They go when it falls idle, unless it has an `expired` number.
    names: NameFilter,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Block {
    committed: Bits,
    /// Those of `committed` that only a retryable write has.
    written: Bits,
    refused: Bits,
    /// Refused by a voter on its participant list. Other refusals are left by status queries, even of a number that committed elsewhere.
    vetoed: Bits,
    /// Refused only because the groups that had its writes were lost.
    abstained: Bits,
}

impl Block {
    /// A write never hides a transaction, whichever comes first.
    fn commit(&mut self, number: u64, is_transaction: bool) {
        if is_transaction {
            self.written.remove(number);
        } else if !self.committed.contains(number) {
            self.written.insert(number);
        }
        self.committed.insert(number);
    }

    fn is_empty(&self) -> bool {
        [&self.committed, &self.refused, &self.vetoed, &self.abstained].iter().all(|bits| bits.0.is_empty())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Bits(#[serde(with = "serde_bytes")] Vec<u8>);

impl Bits {
    fn place(number: u64) -> (usize, u8) {
        ((number % BLOCK_NUMBERS / 8) as usize, 1 << (number % 8))
    }

    fn contains(&self, number: u64) -> bool {
        let (byte, bit) = Self::place(number);
        self.0.get(byte).is_some_and(|byte| byte & bit != 0)
    }

    /// In order, given which block these are of.
    fn numbers(&self, block: u64) -> impl Iterator<Item = u64> {
        let places = 0..8 * self.0.len() as u64;
        places.filter(|&place| self.contains(place)).map(move |place| block * BLOCK_NUMBERS + place)
    }

    fn insert(&mut self, number: u64) {
        let (byte, bit) = Self::place(number);
        self.0.resize(self.0.len().max(byte + 1), 0);
        self.0[byte] |= bit;
    }

    fn remove(&mut self, number: u64) {
        let (byte, bit) = Self::place(number);
        if let Some(byte) = self.0.get_mut(byte) {
            *byte &= !bit;
        }
    }
}

pub(crate) fn sample_bits(numbers: &[u64]) -> Vec<u8> {
    let mut bits = Bits::default();
    numbers.iter().for_each(|number| bits.insert(*number));
    bits.0
}

const LARGE_SESSION_BYTES: usize = 256 << 10;
/// Enough for several of the longest batches.
const LARGE_SESSIONS_BYTES_MAX: usize = 64 << 20;

pub(crate) struct Sessions {
    cache: Cache<SessionId, Session>,
    /// Those with a long batch's receipts. In a small cache they would push out all the others and then themselves,
    /// and be read again at each of the batch's turns.
    large: Cache<SessionId, Session>,
    /// Counts changes to any session's `anyones`, so that the others need not look for that row at every write.
    common_changes: u64,
    /// The effort of reading sessions that were not cached. Only long batches' receipts and large documents come to any.
    uncounted_rows: usize,
    pub(crate) passed_on: PassedOn,
}

impl Sessions {
    pub(crate) fn new(cache_bytes: usize, passed_on: PassedOn) -> Self {
        Self {
            cache: Cache::new(cache_bytes),
            large: Cache::new(LARGE_SESSIONS_BYTES_MAX),
            common_changes: 0,
            uncounted_rows: 0,
            passed_on,
        }
    }

    pub(crate) fn take(&mut self, view: View<'_>, id: SessionId) -> Result<Session, StoreError> {
        let cached = self.cache.take(&id).or_else(|| self.large.take(&id));
        let mut session = cached.map_or_else(|| Session::load(view, id, &mut self.uncounted_rows), Ok)?;
        if session.has_common_row.is_none_or(|(_, changes)| changes != self.common_changes) {
            session.has_common_row = Some((stored_head(view, id.anyones())?.is_some(), self.common_changes));
        }
        Ok(session)
    }

    /// Since the last call. The smallest request can have a session's 100,000 receipts read.
    pub(crate) fn take_effort(&mut self) -> usize {
        std::mem::take(&mut self.uncounted_rows)
    }

    /// For one that may have changed, in the entry that has the change.
    pub(crate) fn put_back_changed(&mut self, overlay: &mut Overlay, mut session: Session) {
        if std::mem::take(&mut session.is_changed) {
            self.passed_on.note_change(overlay, session.id);
            self.common_changes += u64::from(session.id == session.id.anyones());
        }
        self.put_back(session);
    }

    pub(crate) fn put_back(&mut self, session: Session) {
        assert!(!session.is_changed, "no move would send this change to a session: use put_back_changed");
        let bytes = session.bytes();
        let cache = if bytes > LARGE_SESSION_BYTES { &mut self.large } else { &mut self.cache };
        cache.insert(session.id, session, bytes);
    }

    pub(crate) fn fate(&mut self, view: View<'_>, id: TransactionId) -> Result<Fate, StoreError> {
        let session = self.take(view, id.session)?;
        let fate = session.fate(view, id.number);
        self.put_back(session);
        fate
    }

    pub(crate) fn commit(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        id: TransactionId,
        receipts: Receipts,
        names: NameFilter,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let mut session = self.take(overlay.view(store), id.session)?;
        session.commit(store, overlay, id.number, receipts, names, time)?;
        self.put_back_changed(overlay, session);
        Ok(())
    }

    /// Makes the number the session's highest, unless it has a higher, and gives it no fate. A retry makes an idle session
    /// live again, so that the number follows its write in a move.
    pub(crate) fn reach(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        id: TransactionId,
        names: NameFilter,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let mut session = self.take(overlay.view(store), id.session)?;
        session.add_names(overlay, names, time);
        if id.number > session.head.highest {
            session.move_to(store, overlay, id.number)?;
        }
        if id.number == session.head.highest {
            (session.head.used_at, session.is_changed) = (session.head.used_at.max(time), true);
            overlay.put_record(keys::session(id.session), &session.head);
        }
        self.put_back_changed(overlay, session);
        Ok(())
    }

    /// For a number that is refused here.
    pub(crate) fn veto(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        id: TransactionId,
    ) -> Result<(), StoreError> {
        let mut session = self.take(overlay.view(store), id.session)?;
        if !session.block(overlay.view(store), id.number)?.vetoed.contains(id.number) {
            session.change_block(store, overlay, id.number, |block| block.vetoed.insert(id.number))?;
        }
        self.put_back(session);
        Ok(())
    }

    pub(crate) fn has_vetoed(&mut self, view: View<'_>, id: TransactionId) -> Result<bool, StoreError> {
        let session = self.take(view, id.session)?;
        let has_vetoed = session.block(view, id.number)?.vetoed.contains(id.number);
        self.put_back(session);
        Ok(has_vetoed)
    }

    /// For a number that is about to be refused here.
    pub(crate) fn abstain(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        id: TransactionId,
    ) -> Result<(), StoreError> {
        let mut session = self.take(overlay.view(store), id.session)?;
        session.change_block(store, overlay, id.number, |block| block.abstained.insert(id.number))?;
        self.put_back(session);
        Ok(())
    }

    pub(crate) fn has_abstained(&mut self, view: View<'_>, id: TransactionId) -> Result<bool, StoreError> {
        let session = self.take(view, id.session)?;
        let has_abstained = session.block(view, id.number)?.abstained.contains(id.number);
        self.put_back(session);
        Ok(has_abstained)
    }

    /// Does nothing to a number that already has a fate, and returns whether it had none.
    pub(crate) fn refuse(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        id: TransactionId,
        time: Timestamp,
    ) -> Result<bool, StoreError> {
        let mut session = self.take(overlay.view(store), id.session)?;
        let is_new = session.refuse(store, overlay, id.number, time)?;
        if is_new {
            // What it wrote to may have been lost with a primary.
            session.add_names(overlay, NameFilter::ALL, time);
            overlay.count_operation();
        }
        self.put_back_changed(overlay, session);
        Ok(is_new)
    }
}

impl Session {
    /// Adds to `effort` also if it fails, as it does at a row that must come from the disk.
    fn load(view: View<'_>, id: SessionId, effort: &mut usize) -> Result<Self, StoreError> {
        let mut session = Self {
            id,
            head: stored_head(view, id)?.unwrap_or_default(),
            earlier_receipts: BTreeMap::new(),
            earlier_bytes: ReceiptBytes::default(),
            is_changed: false,
            has_common_row: None,
        };
        let read = (0..session.head.earlier_receipt_rows).try_for_each(|row| {
            let receipts = view.record(&keys::receipts(id, row))?.ok_or_else(|| damaged("a session's receipts"));
            receipts.map(|receipts| session.keep_earlier(receipts))
        });
        *effort += session.earlier_receipts.len() / KEYS_PER_ROW + rows_in(session.bytes());
        read.map(|()| session)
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

    fn block(&self, view: View<'_>, number: u64) -> Result<Cow<'_, Block>, StoreError> {
        Ok(if self.heads(number) {
            Cow::Borrowed(&self.head.block)
        } else {
            Cow::Owned(self.stored_block(view, number)?)
        })
    }

    /// Whether no statement of a retryable write with this number may run here.
    ///
    /// A status query makes every group that has no record refuse the number, even if another has applied the write. That
    /// group's receipts, when they come, lift the bar. The refusal stays as this group's vote.
    pub(crate) fn bars(&self, view: View<'_>, number: u64) -> Result<bool, StoreError> {
        Ok(self.has_passed(number) || self.fate(view, number)? == Fate::Refused && !self.has_applied(number))
    }

    fn has_applied(&self, number: u64) -> bool {
        let mut receipts = results(&self.head.receipts).chain(self.earlier_receipts.values());
        number == self.head.highest && receipts.any(is_applied)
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

    pub(crate) fn bytes(&self) -> usize {
        size_of::<Session>() + self.receipt_bytes(self.head.highest).total()
    }

    /// What the write with this number has stored so far.
    pub(crate) fn receipt_bytes(&self, number: u64) -> ReceiptBytes {
        if number == self.head.highest {
            self.earlier_bytes.and(results(&self.head.receipts))
        } else {
            ReceiptBytes::default()
        }
    }

    pub(crate) fn receipt(&self, number: u64, statement: u32) -> Option<&StatementResult> {
        if number != self.head.highest {
            return None;
        }
        let latest = self.head.receipts.iter().find(|(numbered, _)| *numbered == statement);
        latest.map(|(_, result)| result).or_else(|| self.earlier_receipts.get(&statement))
    }

    /// In order. It goes through the receipts that there are, since the range may be of any width.
    pub(crate) fn receipts_among(&self, number: u64, statements: Range<u32>) -> Receipts {
        if statements.is_empty() {
            return Receipts::new();
        }
        let latest = self.head.receipts.iter().map(|&(it, _)| it).filter(|it| statements.contains(it));
        let earlier = self.earlier_receipts.range(statements.clone()).map(|(&it, _)| it);
        let held = BTreeSet::from_iter(latest.chain(earlier));
        held.into_iter().filter_map(|it| Some((it, self.receipt(number, it)?.clone()))).collect()
    }

    /// A retryable write whose statements have all failed, or been missed tentatively, keeps their receipts, and has no fate yet.
    pub(crate) fn commit(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        number: u64,
        receipts: Receipts,
        names: NameFilter,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let (is_transaction, is_applied) = (receipts.is_empty(), any_applied(&receipts));
        // With no receipt to lift it, a refusal was adopted after this statement was prepared, and has been no vote here.
        let is_lifted = self.has_applied(number);
        self.add_names(overlay, names, time);
        self.record(store, overlay, number, receipts, time)?;
        self.change_block(store, overlay, number, |block| {
            if is_transaction || is_applied && !(is_lifted && block.refused.contains(number)) {
                block.commit(number, is_transaction);
            }
        })
    }

    /// Whether the number had no fate until now.
    fn refuse(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        number: u64,
        time: Timestamp,
    ) -> Result<bool, StoreError> {
        if self.fate(overlay.view(store), number)? != Fate::Undecided {
            return Ok(false);
        }
        self.head.highest_refused = self.head.highest_refused.max(number);
        (self.head.used_at, self.is_changed) = (self.head.used_at.max(time), true);
        self.change_block(store, overlay, number, |block| block.refused.insert(number))?;
        if !self.heads(number) {
            overlay.put_record(keys::session(self.id), &self.head);
        }
        Ok(true)
    }

    /// Those that `highest` does not already imply.
    fn refusals(&self, view: View<'_>) -> Result<Vec<u64>, StoreError> {
        let (first, last) = (self.head.highest / BLOCK_NUMBERS, self.head.highest_refused / BLOCK_NUMBERS);
        let mut numbers: Vec<_> =
            self.head.block.refused.numbers(first).filter(|&it| it >= self.head.highest).collect();
        if last > first {
            let (start, end) = (keys::ledger(self.id, first + 1), keys::ledger(self.id, last + 1));
            let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
            let mut rows = view.scan(scan);
            while numbers.len() < REFUSALS_PASSED_MAX && rows.advance()? {
                let block = keys::block_of(rows.key()).ok_or_else(|| damaged("a ledger's key"))?;
                numbers.extend(decode_row::<Block>(rows.value())?.refused.numbers(block));
            }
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
        // A later receipt for the same statement replaces an earlier one.
        let latest: BTreeMap<_, _> =
            self.head.receipts.iter().map(|(statement, result)| (*statement, result)).collect();
        let next = |from: u32| {
            let latest = latest.range(from..).next().map(|(&statement, &result)| (statement, result));
            let earlier = self.earlier_receipts.range(from..).next().map(|(&statement, result)| (statement, result));
            latest.into_iter().chain(earlier).min_by_key(|(statement, _)| *statement)
        };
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
        for (statement, result) in std::iter::successors(next(first), |(last, _)| next(last.checked_add(1)?)) {
            if *room == 0 {
                return Ok((summary, Some(SessionCursor { session: self.id, number: highest, statement, ..from })));
            }
            *room = room.saturating_sub(ReceiptBytes::of(result).total());
            summary.receipts.push((statement, result.clone()));
        }
        *room = room.saturating_sub(size_of_val(&summary.refused[..]));
        Ok((summary, None))
    }

    /// Whether there was anything new.
    pub(crate) fn adopt(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        other: &LiveSession,
    ) -> Result<bool, StoreError> {
        let mut has_news = self.add_names(overlay, other.names, other.used_at);
        has_news |= self.adopt_highest(store, overlay, other)?;
        for &number in &other.refused {
            has_news |= self.refuse(store, overlay, number, other.used_at)?;
        }
        Ok(has_news)
    }

    fn adopt_highest(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        other: &LiveSession,
    ) -> Result<bool, StoreError> {
        let number = other.highest;
        let is_news = |(statement, result): &&(u32, StatementResult)| {
            self.receipt(number, *statement).is_none_or(|own| result.outranks(own))
        };
        let news: Receipts = other.receipts.iter().filter(is_news).cloned().collect();
        let committed =
            (other.is_spent || any_applied(&news)) && self.fate(overlay.view(store), number)? == Fate::Undecided;
        if self.has_passed(number) || number == self.head.highest && news.is_empty() && !committed && !other.has_expired
        {
            return Ok(false);
        }
        self.record(store, overlay, number, news, other.used_at)?;
        if other.has_expired {
            // Any that are here are of the same write, whose other statements can no longer be answered.
            self.expire_receipts(overlay);
        }
        self.change_block(store, overlay, number, |block| {
            if committed {
                block.commit(number, other.is_transaction);
            }
        })?;
        Ok(true)
    }

    /// Lets the receipts go, and takes the session off the list of live ones. Every number keeps its fate.
    pub(crate) fn retire(mut self, overlay: &mut Overlay, publishes: bool) {
        self.head.receipts_expired |= !self.head.receipts.is_empty() || self.head.earlier_receipt_rows > 0;
        self.drop_receipts(overlay);
        if self.head.expired().is_none() {
            self.head.names = NameFilter::default();
        } else if publishes {
            overlay.put_record(keys::unpublished(self.id), &self.head);
        }
        overlay.put_record(keys::idle_session(self.id), &self.head);
        overlay.delete_record(keys::session(self.id));
    }

    /// For a write whose receipts have expired in another group. A session that is not live stays so.
    pub(crate) fn bar(mut self, store: &dyn Store, overlay: &mut Overlay, number: u64) -> Result<(), StoreError> {
        if !self.has_passed(number) {
            let is_live = overlay.view(store).record::<Head>(&keys::session(self.id))?.is_some();
            self.record(store, overlay, number, Receipts::new(), Timestamp::ZERO)?;
            self.expire_receipts(overlay);
            overlay.put_record(if is_live { keys::session(self.id) } else { keys::idle_session(self.id) }, &self.head);
        }
        Ok(())
    }

    fn expire_receipts(&mut self, overlay: &mut Overlay) {
        self.drop_receipts(overlay);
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
    fn add_names(&mut self, overlay: &mut Overlay, names: NameFilter, time: Timestamp) -> bool {
        let is_new = !self.head.names.includes(names);
        if is_new {
            (self.head.names, self.head.used_at) = (self.head.names.and(names), self.head.used_at.max(time));
            self.is_changed = true;
            overlay.put_record(keys::session(self.id), &self.head);
        }
        is_new
    }

    /// The caller saves the head.
    fn record(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        number: u64,
        receipts: Receipts,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        if number > self.head.highest {
            self.move_to(store, overlay, number)?;
        }
        if number == self.head.highest {
            (self.head.used_at, self.is_changed) = (self.head.used_at.max(time), true);
            let earlier = std::mem::replace(&mut self.head.receipts, receipts);
            if !earlier.is_empty() {
                // Rewriting a large batch's receipts with each part of it would take quadratic time.
                overlay.put_record(keys::receipts(self.id, self.head.earlier_receipt_rows), &earlier);
                self.head.earlier_receipt_rows += 1;
                self.keep_earlier(earlier);
            }
        }
        Ok(())
    }

    fn move_to(&mut self, store: &dyn Store, overlay: &mut Overlay, number: u64) -> Result<(), StoreError> {
        if !self.heads(number) {
            let next = self.stored_block(overlay.view(store), number)?;
            let last = std::mem::replace(&mut self.head.block, next);
            if !last.is_empty() {
                overlay.put_record(keys::ledger(self.id, self.head.highest / BLOCK_NUMBERS), &last);
            }
        }
        self.drop_receipts(overlay);
        (self.head.highest, self.head.receipts_expired) = (number, false);
        Ok(())
    }

    fn drop_receipts(&mut self, overlay: &mut Overlay) {
        for row in 0..std::mem::take(&mut self.head.earlier_receipt_rows) {
            overlay.delete_record(keys::receipts(self.id, row));
        }
        (self.earlier_receipts, self.earlier_bytes) = Default::default();
        self.head.receipts.clear();
    }

    fn change_block(
        &mut self,
        store: &dyn Store,
        overlay: &mut Overlay,
        number: u64,
        change: impl FnOnce(&mut Block),
    ) -> Result<(), StoreError> {
        if self.heads(number) {
            change(&mut self.head.block);
            overlay.put_record(keys::session(self.id), &self.head);
        } else {
            let mut block = self.stored_block(overlay.view(store), number)?;
            change(&mut block);
            overlay.put_record(keys::ledger(self.id, number / BLOCK_NUMBERS), &block);
        }
        Ok(())
    }

    fn heads(&self, number: u64) -> bool {
        number / BLOCK_NUMBERS == self.head.highest / BLOCK_NUMBERS
    }

    fn stored_block(&self, view: View<'_>, number: u64) -> Result<Block, StoreError> {
        Ok(view.record(&keys::ledger(self.id, number / BLOCK_NUMBERS))?.unwrap_or_default())
    }

    fn keep_earlier(&mut self, receipts: Receipts) {
        self.earlier_bytes = self.earlier_bytes.and(results(&receipts));
        self.earlier_receipts.extend(receipts);
    }
}

fn stored_head(view: View<'_>, id: SessionId) -> Result<Option<Head>, StoreError> {
    view.record(&keys::session(id))?.map_or_else(|| view.record(&keys::idle_session(id)), |head| Ok(Some(head)))
}

/// Drivers make IDs at random, so there are many only by design. They cannot be gone through in turns.
pub(crate) fn count_namesake(passed: &mut usize) -> crate::env::halt::Result<()> {
    const NAMESAKES_MAX: usize = 1000;
    *passed += 1;
    if *passed <= NAMESAKES_MAX {
        return Ok(());
    }
    let message = format!("over {NAMESAKES_MAX} users have used this session's ID; say whose is meant, with `user`");
    Err(crate::env::halt::fail(waybill_document::Code::Unauthorized, message))
}

/// Those that have committed a number here. A refusal does not count, since anyone who asks for a status leaves one.
pub(crate) fn committed_namesakes(view: View<'_>, of: SessionId) -> crate::env::halt::Result<BTreeSet<SessionId>> {
    let (mut found, mut passed) = (BTreeSet::new(), 0);
    for key_of in [keys::session, keys::idle_session] {
        let [start, mut end] = of.namesakes().map(key_of);
        end.push(0);
        let mut rows =
            view.scan(Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false });
        while rows.advance()? {
            count_namesake(&mut passed)?;
            let head: Head = decode_row(rows.value())?;
            if head.highest > 0 || head.block.committed.contains(0) {
                found.insert(keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?);
            }
        }
    }
    Ok(found)
}

/// Of a session's row, or of one of its blocks.
pub(crate) fn committed_in_row(key: &[u8], row: &[u8]) -> Result<Outcomes, StoreError> {
    let (session, place, block) = match keys::session_of(key) {
        Some(session) => decode_row::<Head>(row).map(|head| (session, head.highest / BLOCK_NUMBERS, head.block))?,
        None => {
            let named = key.get(..17).and_then(keys::session_of).zip(keys::block_of(key));
            let (session, place) = named.ok_or_else(|| damaged("a ledger's key"))?;
            (session, place, decode_row(row)?)
        }
    };
    let (bits, written) = (block.committed.0.into(), block.written.0.into());
    Ok(Outcomes { session, first: place.saturating_mul(BLOCK_NUMBERS), bits, written })
}

/// Of a session's row, live or idle.
pub(crate) fn highest_in_row(key: &[u8], row: &[u8]) -> Result<(SessionId, u64), StoreError> {
    Ok((keys::session_of(key).ok_or_else(|| damaged("a session's key"))?, decode_row::<Head>(row)?.highest))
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

    /// Of an idle session, the number up to which every group must refuse it: its last write, if that one's receipts have
    /// expired. A number that was only reached may have left no receipt anywhere, but it has replaced those of earlier ones.
    fn expired(&self) -> Option<u64> {
        match self.receipts_expired {
            true => Some(self.highest),
            false => self.highest.checked_sub(1).filter(|_| !self.block.committed.contains(self.highest)),
        }
    }
}

fn any_applied(receipts: &Receipts) -> bool {
    results(receipts).any(is_applied)
}

fn is_applied(result: &StatementResult) -> bool {
    !result.is_error() && *result != StatementResult::TentativeMiss
}

fn results(receipts: &Receipts) -> impl Iterator<Item = &StatementResult> {
    receipts.iter().map(|(_, result)| result)
}
