//! Telling which transactions have committed here, one or all, and how far each session has got, for the loss of a
//! group.
//!
//! Invariant: a listing that is made while the group works misses no number that was committed or prepared when it
//! began. A fate moves only from a prepare record to a live session's row, from there to an idle one's, and from either
//! to a block of its own, where it stays. So they are listed in that order.

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::{Outcomes, Records, SessionId};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::{Result, damaged, decode_row, fail};
use crate::base::keys;
use crate::env::Env;
use crate::ledger::block::BLOCK_NUMBERS;
use crate::ledger::sessions::Head;
use crate::log::Log;

pub(crate) const KINDS: [u8; 3] = [b's', b'x', b'l'];
const SESSION_KINDS: [u8; 2] = [b's', b'x'];
const ROWS_PER_PAGE: usize = 500;

pub(crate) fn list_highest(env: &mut Env, log: &Log, store: &dyn Store, resume: Option<&[u8]>) -> Result<Records> {
    let mut numbers = Vec::new();
    let note = |key: &[u8], row: &[u8]| highest_in_row(key, row).map(|highest| numbers.push(highest));
    let resume = walk_ledger(env, log, store, &SESSION_KINDS, resume, note)?;
    Ok(Records::Highest { numbers, resume })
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
    let (bits, written) = (block.committed.0.into(), block.written.0.into());
    Ok(Outcomes { session, first: place.saturating_mul(BLOCK_NUMBERS), bits, written })
}

/// Of a session's row, live or idle.
pub(crate) fn highest_in_row(key: &[u8], row: &[u8]) -> Result<(SessionId, u64), StoreError> {
    Ok((keys::session_of(key).ok_or_else(|| damaged("a session's key"))?, decode_row::<Head>(row)?.highest))
}
