//! Packing the loose rows that formats before 32 wrote, a slice at a time.
//!
//! Invariant: every loose row before `Ledger::loose_from` is in its pack. That place is logged with the packs, so any primary
//! goes on from it.
//!
//! The rows are deleted as one range, at the end. One by one they would leave as many tombstones, which a scan steps over with no
//! break.

use bytes::Bytes;
use waybill_protocol::{Pack, PackedOutcomes, SessionId};
use waybill_storage::{Mutation, Scan, StoreError, Table};

use crate::base::keys;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::closed_blocks::{ClosedBlocks, may_pack, outcomes_in_row, store_pack, stored_pack};
use crate::log::Log;
use crate::log::overlay::View;

/// What one step has read.
pub(crate) struct PackingStep {
    packs: Vec<PackedOutcomes>,
    rows: usize,
    next: Bytes,
}

impl Ledger {
    /// The first loose row that has yet to be packed, if there may be any and packs are allowed.
    pub(crate) fn next_to_pack(&self, view: View<'_>) -> Result<Option<Bytes>, StoreError> {
        Ok((self.loose_from != keys::LOOSE_BLOCKS[1] && may_pack(view)?).then(|| self.loose_from.clone()))
    }

    /// For a step that was read from `next_to_pack`, with nothing logged since.
    pub(crate) fn store_packing_step(&mut self, env: &mut Env, log: &mut Log, step: PackingStep) {
        let [start, end] = keys::LOOSE_BLOCKS;
        // A group that began at format 32 has nothing to log.
        if step.rows > 0 || self.loose_from != start {
            step.packs.iter().for_each(|packed| self.put_pack(log, packed));
            log.append_record(keys::LOOSE_FROM, &step.next);
            if step.next == end {
                log.append(Mutation::DeleteRange { table: Table::Records, start, end });
            }
            log.mark_boundary();
        }
        self.loose_from = step.next;
        env.charge(step.rows + step.packs.len());
        env.counters_mut().ledger_rows_packed += step.rows as u64;
    }

    pub(super) fn put_pack(&mut self, log: &mut Log, PackedOutcomes { session, index, pack }: &PackedOutcomes) {
        store_pack(log, *session, *index, pack.clone());
        if let Some(cached) =
            self.cache.get_mut(session).and_then(Option::as_mut).or_else(|| self.large.get_mut(session))
        {
            cached.closed_blocks = ClosedBlocks::default();
        }
    }
}

impl PackingStep {
    /// It changes nothing, so the store may miss.
    pub(crate) fn read(view: View<'_>, start: &[u8], rows_max: usize) -> Result<Self, StoreError> {
        let end = keys::LOOSE_BLOCKS[1];
        let mut rows = view.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        let (mut loose, mut next) = (Vec::new(), Bytes::from_static(end));
        while rows.advance()? {
            if loose.len() >= rows_max.max(1) {
                next = Bytes::copy_from_slice(rows.key());
                break;
            }
            loose.push(outcomes_in_row(rows.key(), rows.value())?);
        }
        Ok(Self { packs: with_stored(view, &loose)?, rows: loose.len(), next })
    }
}

/// The union of those that share a pack, with what is stored of it. They must be next to each other.
pub(super) fn with_stored(view: View<'_>, news: &[PackedOutcomes]) -> Result<Vec<PackedOutcomes>, StoreError> {
    let name = |it: &PackedOutcomes| -> (SessionId, u64) { (it.session, it.index) };
    let unite = |some: &[PackedOutcomes]| {
        let (session, index) = name(&some[0]);
        let stored = stored_pack(view, session, index)?;
        Ok(PackedOutcomes { session, index, pack: Pack::union(some.iter().map(|it| &it.pack).chain([&stored])) })
    };
    news.chunk_by(|one, other| name(one) == name(other)).map(unite).collect()
}
