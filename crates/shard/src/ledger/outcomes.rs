//! Telling which transactions have committed here, one or all, and how far each session has got, for the loss of a
//! group.
//!
//! Invariant: a listing that is made while the group works misses no number that was committed or prepared when it
//! began. A fate moves only from a prepare record to a live session's row, from there to an idle one's, and from either
//! to a block of its own, where it stays. So they are listed in that order.

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::request::OutcomeChanges;
use waybill_protocol::{Outcomes, Records, SessionId, TransactionId};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::{Result, damaged, decode_row, fail};
use crate::base::keys;
use crate::env::Env;
use crate::ledger::block::{BLOCK_NUMBERS, Block};
use crate::ledger::sessions::{Head, stored_head};
use crate::log::Log;
use crate::log::outcome_log::ChangedOutcome;
use crate::log::overlay::View;

pub(crate) const KINDS: [u8; 3] = [b's', b'x', b'l'];
const SESSION_KINDS: [u8; 2] = [b's', b'x'];
const ROWS_PER_PAGE: usize = 500;

pub(crate) fn list_highest(env: &mut Env, log: &Log, store: &dyn Store, resume: Option<&[u8]>) -> Result<Records> {
    let mut numbers = Vec::new();
    let note = |key: &[u8], row: &[u8]| highest_in_row(key, row).map(|highest| numbers.push(highest));
    let resume = walk_ledger(env, log, store, &SESSION_KINDS, resume, note)?;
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
    let (from, mut blocks, mut documents) = (since.unwrap_or(end), Vec::new(), Vec::new());
    let next = end.min(from + ROWS_PER_PAGE as u64);
    for changed in log.outcome_log().rows(view, from, next)? {
        match changed {
            ChangedOutcome::Block(session, place) => blocks.push(committed_in_block(view, session, place)?),
            ChangedOutcome::Document(document) => documents.push(document),
        }
    }
    env.charge(2 * blocks.len() + documents.len());
    blocks.retain(|block| !block.bits.is_empty());
    Ok(Some(OutcomeChanges { prepared, blocks, documents, next, has_more: next < end }))
}

fn committed_in_block(view: View<'_>, session: SessionId, place: u64) -> Result<Outcomes, StoreError> {
    let block = match stored_head(view, session)?.filter(|head| head.highest / BLOCK_NUMBERS == place) {
        Some(head) => head.block,
        None => view.record(&keys::ledger(session, place))?.unwrap_or_default(),
    };
    Ok(committed_in(session, place, block))
}

fn committed_in(session: SessionId, place: u64, block: Block) -> Outcomes {
    let (bits, written) = (block.committed.0.into(), block.written.0.into());
    Outcomes { session, first: place.saturating_mul(BLOCK_NUMBERS), bits, written }
}

/// Visits one page of the rows of these kinds, and returns where the next begins.
pub(crate) fn walk_ledger(
    env: &mut Env,
    log: &Log,
    store: &dyn Store,
    kinds: &[u8],
    resume: Option<&[u8]>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), StoreError>,
) -> Result<Option<Bytes>> {
    let start = resume.unwrap_or(&kinds[..1]);
    let place = kinds.iter().position(|kind| start.first() == Some(kind));
    let place = place.ok_or_else(|| fail(Code::BadValue, "that is no place in a listing of outcomes"))?;
    let (view, end) = (log.view(store), [kinds[place] + 1]);
    let mut rows = view.scan(Scan { table: Table::Records, start, end: &end, reverse: false, one_document: false });
    let (mut count, mut resume) = (0, kinds.get(place + 1).map(|&kind| Bytes::from(vec![kind])));
    while rows.advance()? {
        if count == ROWS_PER_PAGE {
            resume = Some(Bytes::copy_from_slice(rows.key()));
            break;
        }
        count += 1;
        visit(rows.key(), rows.value())?;
    }
    env.charge(count);
    Ok(resume)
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
    Ok(committed_in(session, place, block))
}

/// Of a session's row, live or idle.
pub(crate) fn highest_in_row(key: &[u8], row: &[u8]) -> Result<(SessionId, u64), StoreError> {
    Ok((keys::session_of(key).ok_or_else(|| damaged("a session's key"))?, decode_row::<Head>(row)?.highest))
}
