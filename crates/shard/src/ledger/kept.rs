//! The ledger of a group that leaves the cluster, which the catalog's group keeps for it; see `migration::closing`.

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::{BLOCK_NUMBERS, GroupId, PACK_BLOCKS, PackedOutcomes, Records, Rule};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::{Result, decode_row, fail};
use crate::base::keys;
use crate::data::Data;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::closed_blocks::{ClosedBlocks, may_pack, outcomes_in_row};
use crate::ledger::outcomes::{PAGE_BYTES, part_from};
use crate::ledger::packing::with_stored;
use crate::ledger::sessions::Head;
use crate::log::Log;
use crate::log::outcome_log::ChangedOutcome;
use crate::log::overlay::Secrecy;

const LOOSE: u8 = keys::LOOSE_BLOCKS[0][0];
const PACK: u8 = keys::PACKS[0];
/// The kinds of row that hold fates, in order. Each key goes on with a session. Packs come last, since fates move into them.
const LEDGER_KINDS: [u8; 4] = [LOOSE, b's', b'x', PACK];
const ROWS_PER_PAGE: usize = 500;

impl Ledger {
    pub(crate) fn list_ledger(
        &mut self,
        env: &mut Env,
        log: &Log,
        data: &Data,
        store: &dyn Store,
        resume: Option<&[u8]>,
    ) -> Result<Records> {
        if !data.closed() {
            return Err(fail(Code::IllegalOperation, "only a closed group's ledger can be listed"));
        }
        let view = log.view(store);
        // A successor of format 31 would refuse a place among the packs.
        let kinds = &LEDGER_KINDS[..LEDGER_KINDS.len() - usize::from(!may_pack(view)?)];
        let (start, end, mut resume) = part_from(kinds, resume)?;
        let start = self.past_packed_rows(start).to_vec();
        let mut scan =
            view.scan(Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false });
        let (mut rows, mut cost, mut bytes) = (Vec::new(), 0, 0);
        while start[..] < end[..] && scan.advance()? {
            let key = Bytes::copy_from_slice(scan.key());
            if rows.len() == ROWS_PER_PAGE || cost >= env.config().rows_per_turn as usize || bytes >= PAGE_BYTES {
                resume = Some(key);
                break;
            }
            let (key, row): (Bytes, Bytes) = match keys::session_of(&key) {
                Some(id) => (keys::idle_session(id).into(), self.take(view, id)?.into_idle_row().into()),
                None => (key, Bytes::copy_from_slice(scan.value())),
            };
            (cost, bytes) = (cost + self.take_cost(), bytes + row.len());
            rows.push((key, row));
        }
        env.charge(cost + rows.len());
        Ok(Records::Ledger { rows, resume })
    }

    /// Closed blocks are added to what is here, so a late repeat can undo nothing but a refusal in a session's own row, which
    /// would be given again.
    pub(crate) fn keep_ledger(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        store: &dyn Store,
        of: GroupId,
        rows: &[(Bytes, Bytes)],
    ) -> Result<Records> {
        let (mut heads, mut closed) = (Vec::new(), Vec::new());
        let refusal = || fail(Code::BadValue, "that is not a row of a ledger");
        for (key, row) in rows.iter().filter(|_| Rule::KeepLedger.holds()) {
            match (key.first(), keys::session_of(key)) {
                (Some(b'x'), Some(session)) => {
                    heads.push((session.kept_for(of), decode_row::<Head>(row).map_err(|_| refusal())?.highest, row))
                }
                (Some(&LOOSE | &PACK), None) => {
                    let found = outcomes_in_row(key, row).map_err(|_| refusal())?;
                    closed.push(PackedOutcomes { session: found.session.kept_for(of), ..found });
                }
                _ => return Err(refusal()),
            }
        }
        for (session, highest, row) in heads {
            log.note_changed_outcome(ChangedOutcome::Block(session, highest / BLOCK_NUMBERS));
            log.put(Table::Records, &keys::idle_session(session), row.clone(), Secrecy::UntilCommitted);
        }
        if may_pack(log.view(store))? {
            for packed in with_stored(log.view(store), &closed)? {
                log.note_changed_outcome(ChangedOutcome::Pack(packed.session, packed.index));
                self.put_pack(log, &packed);
            }
        } else {
            closed.iter().try_for_each(|packed| keep_loose(log, store, packed))?;
        }
        env.charge(rows.len());
        Ok(Records::Stored)
    }
}

fn keep_loose(log: &mut Log, store: &dyn Store, packed: &PackedOutcomes) -> Result<(), StoreError> {
    for (place, mut fates) in packed.pack.blocks() {
        let (block, mut blocks) = (packed.index.saturating_mul(PACK_BLOCKS) | place, ClosedBlocks::default());
        fates.add(&blocks.read(log.view(store), packed.session, block)?.fates());
        blocks.write(store, log, packed.session, block, &fates.into())?;
    }
    Ok(())
}
