//! Telling which transactions have committed here, one or all, and how far each session has got, for the loss of a
//! group.
//!
//! Invariant: a listing that is made while the group works misses no number that was committed or prepared when it
//! began. A fate moves only from a prepare record to a live session's row, from there to an idle one's, from either to a
//! loose row, and from any of them to a pack, where it stays. So they are listed in that order.

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::request::{LedgerPart, LedgerPlace, ListPacks, OutcomeChanges};
use waybill_protocol::{BLOCK_NUMBERS, Outcomes, PACK_BLOCKS, Pack, PackedOutcomes, Records, SessionId, TransactionId};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::{Halt, Result, damaged, decode_row, fail};
use crate::base::keys;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::closed_blocks::{ClosedBlocks, is_older_pack, may_pack, outcomes_in_row, stored_pack};
use crate::ledger::sessions::{Head, stored_head};
use crate::log::Log;
use crate::log::outcome_log::ChangedOutcome;
use crate::log::overlay::View;

/// The first byte of the keys of each `LedgerPart`.
const KINDS: [u8; 4] = [b's', b'x', keys::LOOSE_BLOCKS[0][0], keys::PACKS[0]];
const ROWS_PER_PAGE: usize = 500;
/// The thread may have to wait for these to come from the disk.
pub(super) const PAGE_BYTES: usize = 64 << 10;

impl Ledger {
    /// One page, which stays within one part of the ledger.
    pub(crate) fn list_packs(
        &self,
        env: &mut Env,
        view: View<'_>,
        &ListPacks { from, until, since }: &ListPacks,
    ) -> Result<(Vec<PackedOutcomes>, LedgerPlace)> {
        let until = until.min(from.part.end());
        let kind = KINDS.get(from.part as usize).filter(|_| from < until).ok_or_else(no_place)?;
        let (start, end) = (key_at(from), if until.part == from.part { key_at(until) } else { vec![kind + 1] });
        let (packs, next) = self.packs_between(env, view, &start, &end, since)?;
        Ok((packs, next.map_or(Ok(until), |key| place_of(from.part, &key))?))
    }

    /// As format 31 lists them.
    pub(crate) fn list_blocks(
        &self,
        env: &mut Env,
        view: View<'_>,
        resume: Option<&[u8]>,
    ) -> Result<(Vec<Outcomes>, Option<Bytes>)> {
        // A successor of format 31 would refuse a place among the packs.
        let kinds = if may_pack(view)? { &KINDS[..] } else { &KINDS[..LedgerPart::Packs as usize] };
        let (start, end, later) = part_from(kinds, resume)?;
        let (packs, next) = self.packs_between(env, view, start, &end, 0)?;
        Ok((packs.iter().flat_map(PackedOutcomes::unpack).collect(), next.or(later)))
    }

    /// Also gives the key at which the next page begins, if there is one. That is never within a pack's worth of loose rows.
    fn packs_between(
        &self,
        env: &mut Env,
        view: View<'_>,
        start: &[u8],
        end: &[u8],
        since: u64,
    ) -> Result<(Vec<PackedOutcomes>, Option<Bytes>), StoreError> {
        let (start, mut packs, mut bytes) = (self.past_packed_rows(start), Vec::<PackedOutcomes>::new(), 0);
        let (mut next, end) = (None, end.max(start));
        let mut rows = view.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        while start < end && rows.advance()? {
            let mut found = match keys::session_of(rows.key()) {
                Some(session) => in_head(session, &decode_row(rows.value())?),
                None => outcomes_in_row(rows.key(), rows.value())?,
            };
            let is_full = packs.len() >= ROWS_PER_PAGE || bytes >= PAGE_BYTES;
            if is_full && packs.last().is_some_and(|last| (last.session, last.index) != (found.session, found.index)) {
                next = Some(Bytes::copy_from_slice(rows.key()));
                break;
            }
            bytes += found.pack.as_bytes().len();
            if is_older_pack(rows.key(), rows.value(), since)? {
                found.pack = Pack::default();
            }
            packs.push(found);
        }
        env.charge(packs.len());
        packs.retain(|found| !found.pack.is_empty());
        Ok((packs, next))
    }

    /// A listing that would begin at this key need not read the loose rows that are in packs, since those come later.
    pub(super) fn past_packed_rows<'a>(&'a self, start: &'a [u8]) -> &'a [u8] {
        if start.starts_with(keys::LOOSE_BLOCKS[0]) { start.max(&self.loose_from[..]) } else { start }
    }
}

pub(crate) fn list_highest(env: &mut Env, log: &Log, store: &dyn Store, resume: Option<&[u8]>) -> Result<Records> {
    let (start, end, mut resume) = part_from(&KINDS[..LedgerPart::LooseBlocks as usize], resume)?;
    let scan = Scan { table: Table::Records, start, end: &end, reverse: false, one_document: false };
    let (mut rows, mut numbers) = (log.view(store).scan(scan), Vec::new());
    while rows.advance()? {
        if numbers.len() == ROWS_PER_PAGE {
            resume = Some(Bytes::copy_from_slice(rows.key()));
            break;
        }
        let session = keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?;
        numbers.push((session, decode_row::<Head>(rows.value())?.highest));
    }
    env.charge(numbers.len());
    Ok(Records::Highest { numbers, resume })
}

/// One page of what has changed from the row `since` on. Nothing if the outcome log does not reach back so far.
pub(crate) fn list_changes(
    env: &mut Env,
    log: &mut Log,
    store: &dyn Store,
    since: Option<u64>,
    prepared: Vec<TransactionId>,
) -> Result<Option<OutcomeChanges>> {
    if since.is_some_and(|row| !log.outcome_log().covers(row)) {
        return Ok(None);
    }
    log.note_reading_of_outcomes(env);
    let (view, end) = (log.view(store), log.outcome_log().end());
    let (from, mut packs, mut documents) = (since.unwrap_or(end), Vec::new(), Vec::new());
    let next = end.min(from + ROWS_PER_PAGE as u64);
    for changed in log.outcome_log().rows(view, from, next)? {
        match changed {
            ChangedOutcome::Block(session, block) => packs.push(in_block(view, session, block)?),
            ChangedOutcome::Pack(session, index) => {
                packs.push(PackedOutcomes { session, index, pack: stored_pack(view, session, index)? })
            }
            ChangedOutcome::Document(document) => documents.push(document),
        }
    }
    env.charge(2 * packs.len() + documents.len());
    packs.retain(|found| !found.pack.is_empty());
    let began = log.outcome_log().began();
    Ok(Some(OutcomeChanges { prepared, packs, documents, began, next, has_more: next < end }))
}

fn in_block(view: View<'_>, session: SessionId, block: u64) -> Result<PackedOutcomes, StoreError> {
    Ok(match stored_head(view, session)?.filter(|head| head.highest / BLOCK_NUMBERS == block) {
        Some(head) => in_head(session, &head),
        None => PackedOutcomes::of_block(session, block, &ClosedBlocks::default().read(view, session, block)?.fates()),
    })
}

fn in_head(session: SessionId, head: &Head) -> PackedOutcomes {
    PackedOutcomes::of_block(session, head.highest / BLOCK_NUMBERS, &head.block.fates())
}

/// What is left of the kind of row that `resume` is among, and where the next kind begins.
pub(super) fn part_from<'a>(kinds: &'a [u8], resume: Option<&'a [u8]>) -> Result<(&'a [u8], [u8; 1], Option<Bytes>)> {
    let start = resume.unwrap_or(&kinds[..1]);
    let place = kinds.iter().position(|kind| start.first() == Some(kind)).ok_or_else(no_place)?;
    Ok((start, [kinds[place] + 1], kinds.get(place + 1).map(|&kind| Bytes::from(vec![kind]))))
}

/// It is empty for the end of the ledger.
fn key_at(LedgerPlace { part, session, index }: LedgerPlace) -> Vec<u8> {
    match part {
        LedgerPart::LiveSessions => keys::session(session),
        LedgerPart::IdleSessions => keys::idle_session(session),
        LedgerPart::LooseBlocks => keys::ledger(session, index.saturating_mul(PACK_BLOCKS)),
        LedgerPart::Packs => keys::pack(session, index),
        LedgerPart::End => Vec::new(),
    }
}

fn place_of(part: LedgerPart, key: &[u8]) -> Result<LedgerPlace, StoreError> {
    let named = key.get(..17).and_then(keys::session_of).zip(keys::block_of(key));
    let (session, number) = named.ok_or_else(|| damaged("a ledger's key"))?;
    Ok(LedgerPlace::of(part, session, if part == LedgerPart::LooseBlocks { number / PACK_BLOCKS } else { number }))
}

fn no_place() -> Halt {
    fail(Code::BadValue, "that is no place in a listing of outcomes")
}
