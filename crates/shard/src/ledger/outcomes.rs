//! Telling which transactions have committed here, one or all, and how far each session has got, for the loss of a group.
//!
//! Invariant: a listing that is made while the group works misses no number that was committed or prepared when it began.
//! A fate moves only from a prepare record to a live session's row, from there to an idle one's, and from either to a
//! block of its own, where it stays. So they are listed in that order.

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::{Glimpse, Outcomes, Records, TransactionId};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::env::halt::{Result, fail};
use crate::ledger::sessions::{Fate, committed_in_row, highest_in_row};
use crate::shard::Shard;

const KINDS: [u8; 3] = [b's', b'x', b'l'];
const SESSION_KINDS: [u8; 2] = [b's', b'x'];
const ROWS_PER_PAGE: usize = 500;

impl Shard {
    pub(crate) fn glimpse(&mut self, store: &dyn Store, id: TransactionId) -> Result<Glimpse> {
        let prepared = self.prepared.attempt_of(id).and_then(|attempt| self.prepared.get(attempt));
        if let Some(prepared) = prepared {
            return Ok(if prepared.committed_at.is_some() { Glimpse::Committed } else { Glimpse::Undecided });
        }
        Ok(match self.sessions.fate(self.overlay.view(store), id)? {
            Fate::Committed | Fate::Written => Glimpse::Committed,
            // A prepared transaction that carries a retryable write's receipt can still commit that number.
            Fate::Refused if self.prepared.receipt_lock(id).is_none() => Glimpse::Refused,
            Fate::Refused | Fate::Undecided => Glimpse::Undecided,
        })
    }

    pub(crate) fn list_outcomes(
        &mut self,
        store: &dyn Store,
        with_prepared: bool,
        resume: Option<&[u8]>,
    ) -> Result<Records> {
        let prepared = self.prepared.iter().filter(|_| with_prepared && resume.is_none());
        let mut blocks: Vec<_> = prepared.map(|prepared| Outcomes::only(prepared.participant_list.id)).collect();
        let resume = self.walk_ledger(store, &KINDS, resume, |key, row| {
            blocks.extend(Some(committed_in_row(key, row)?).filter(|block| !block.bits.is_empty()));
            Ok(())
        })?;
        Ok(Records::Outcomes { blocks, resume })
    }

    pub(crate) fn list_highest(&mut self, store: &dyn Store, resume: Option<&[u8]>) -> Result<Records> {
        let mut numbers = Vec::new();
        let note = |key: &[u8], row: &[u8]| highest_in_row(key, row).map(|highest| numbers.push(highest));
        let resume = self.walk_ledger(store, &SESSION_KINDS, resume, note)?;
        Ok(Records::Highest { numbers, resume })
    }

    /// Visits one page of the rows of these kinds, and returns where the next begins.
    fn walk_ledger(
        &mut self,
        store: &dyn Store,
        kinds: &[u8],
        resume: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), StoreError>,
    ) -> Result<Option<Bytes>> {
        let start = resume.unwrap_or(&kinds[..1]);
        let place = kinds.iter().position(|kind| start.first() == Some(kind));
        let place = place.ok_or_else(|| fail(Code::BadValue, "that is no place in a listing of outcomes"))?;
        let (view, end) = (self.overlay.view(store), [kinds[place] + 1]);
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
        self.effort += count;
        Ok(resume)
    }
}
