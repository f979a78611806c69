//! Where a session's blocks are kept, but for the one in use.
//!
//! Invariant: once the group's version allows packs, no *loose* row, which has one block, is written again. A block that is in a
//! pack has all that its loose row has. So a reader looks in the pack first, and `packing` may go at any pace.

use std::borrow::Cow;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waybill_protocol::{BLOCK_NUMBERS, Fates, PACK_BLOCKS, Pack, PackedOutcomes, SessionId, VersionGate};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::{damaged, decode_row};
use crate::base::keys;
use crate::data::version;
use crate::ledger::block::Block;
use crate::log::Log;
use crate::log::overlay::View;

/// A larger pack has so many commits to a block that reading it again for each costs little.
const CACHED_BYTES_MAX: usize = 1 << 10;

/// One session's.
#[derive(Default)]
pub(super) struct ClosedBlocks {
    /// The pack that was last written, and its index. Without it, each block that closes might wait for the disk.
    latest: Option<(u64, Pack)>,
}

#[derive(Serialize, Deserialize)]
struct PackRow {
    /// The end of the outcome log at the time. It comes first, so that it can be read alone.
    written_at: u64,
    pack: Pack,
}

impl ClosedBlocks {
    pub(super) fn read(&self, view: View<'_>, session: SessionId, block: u64) -> Result<Block, StoreError> {
        match self.pack(view, session, block / PACK_BLOCKS)?.get(block) {
            Some(fates) => Ok(fates.into()),
            None => Ok(view.record(&keys::ledger(session, block))?.unwrap_or_default()),
        }
    }

    /// `changed` has all that `read` gave.
    pub(super) fn write(
        &mut self,
        store: &dyn Store,
        log: &mut Log,
        session: SessionId,
        block: u64,
        changed: &Block,
    ) -> Result<(), StoreError> {
        let (view, index) = (log.view(store), block / PACK_BLOCKS);
        let mut pack = self.pack(view, session, index)?.into_owned();
        if pack.is_empty() && !may_pack(view)? {
            log.put_record(keys::ledger(session, block), changed);
        } else {
            pack.set(block, &changed.fates());
            let pack = store_pack(log, session, index, pack);
            self.latest = (pack.as_bytes().len() <= CACHED_BYTES_MAX).then_some((index, pack));
        }
        Ok(())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.latest.as_ref().map_or(0, |(_, pack)| 2 * pack.as_bytes().len())
    }

    fn pack(&self, view: View<'_>, session: SessionId, index: u64) -> Result<Cow<'_, Pack>, StoreError> {
        Ok(match &self.latest {
            Some((cached, pack)) if *cached == index => Cow::Borrowed(pack),
            _ => Cow::Owned(stored_pack(view, session, index)?),
        })
    }
}

pub(super) fn may_pack(view: View<'_>) -> Result<bool, StoreError> {
    Ok(VersionGate::PACKED_LEDGERS.is_open_at(version::of_group(view)?))
}

pub(super) fn stored_pack(view: View<'_>, session: SessionId, index: u64) -> Result<Pack, StoreError> {
    Ok(view.record::<PackRow>(&keys::pack(session, index))?.map(|row| row.pack).unwrap_or_default())
}

/// It gives the pack back.
pub(super) fn store_pack(log: &mut Log, session: SessionId, index: u64, pack: Pack) -> Pack {
    let row = PackRow { written_at: log.outcome_log().end(), pack };
    log.put_record(keys::pack(session, index), &row);
    row.pack
}

/// Whether this is a pack's row that has not been written since the outcome log was about to get the row `since`.
pub(super) fn is_older_pack(key: &[u8], row: &[u8], since: u64) -> Result<bool, StoreError> {
    Ok(key.starts_with(keys::PACKS) && decode_row::<u64>(row)? < since)
}

/// Of a pack's row, or a loose one.
pub(super) fn outcomes_in_row(key: &[u8], row: &[u8]) -> Result<PackedOutcomes, StoreError> {
    let named = key.get(..17).and_then(keys::session_of).zip(keys::block_of(key));
    let (session, number) = named.ok_or_else(|| damaged("a ledger's key"))?;
    Ok(match key.starts_with(keys::PACKS) {
        true => PackedOutcomes { session, index: number, pack: decode_row::<PackRow>(row)?.pack },
        false => PackedOutcomes::of_block(session, number, &decode_row::<Block>(row)?.fates()),
    })
}

/// The first `limit` numbers that are refused in the blocks after `first`, through `last`.
pub(super) fn refusals_after(
    view: View<'_>,
    session: SessionId,
    [first, last]: [u64; 2],
    limit: usize,
) -> Result<Vec<u64>, StoreError> {
    let loose = [first + 1, last + 1].map(|block| keys::ledger(session, block));
    let packed = [(first + 1) / PACK_BLOCKS, last / PACK_BLOCKS + 1].map(|index| keys::pack(session, index));
    let mut all = BTreeSet::new();
    for [start, end] in [&loose, &packed] {
        let mut rows = view.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        let mut numbers = Vec::new();
        while numbers.len() < limit && rows.advance()? {
            let found = outcomes_in_row(rows.key(), rows.value())?;
            for (place, Fates { refused, .. }) in found.pack.blocks() {
                let block = found.index * PACK_BLOCKS + place;
                numbers.extend(refused.places().filter(|_| block > first).map(|it| block * BLOCK_NUMBERS + it));
            }
        }
        all.extend(numbers);
    }
    Ok(all.into_iter().take(limit).collect())
}
