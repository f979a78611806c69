//! Ranges that moved to a group after the image of a disk that an operator has vouched for. Their documents are on no disk.
//!
//! Invariant: such a group installs no definition that gives it keys of which it has no whole copy, until an operator has
//! accepted that loss. Meanwhile it serves no route of that collection, and all its other collections as usual.

use std::collections::BTreeSet;

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::{Collection, CollectionId, GroupId, Handovers, KeySpan, Ownership, Term, Timestamp};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Halt, Result, fail};
use crate::base::keys;
use crate::data::Data;
use crate::env::Env;
use crate::log::Log;
use crate::migration::Migrations;

impl Migrations {
    /// The keys that a move has brought to the group in `next`, and whose loss nobody has accepted.
    pub(crate) fn lost_ranges(
        &self,
        env: &Env,
        log: &Log,
        data: &Data,
        store: &dyn Store,
        next: &Collection,
    ) -> Result<Vec<KeySpan>> {
        let moves = next.ownership.moves_after(accepted_through(env, log, store, next.id)?);
        if !env.term().was_vouched_since(Term(0)) || next.dropped || moves.is_empty() {
            return Ok(Vec::new());
        }
        let (held, mut copies) = (data.collections().live(next.id), Vec::new());
        if let Some(held) = held {
            let whole = self.arrivals.whole(log, store, held)?;
            copies.extend(held.orphan_ranges.inbound.iter().filter(|it| whole.contains(&it.id)).map(|it| &it.keys));
        }
        let owns = |by: &Collection, key: &[u8]| by.ownership.owner(key, Timestamp::MAX) == Some(env.group());
        let has =
            |key: &[u8]| held.is_some_and(|it| owns(&it.definition, key)) || copies.iter().any(|it| it.contains(key));
        // Keys that never moved came with a new or empty collection, so their documents are later than the disk.
        let may_lack_moves = moves.len() == next.ownership.moves.len() && moves.len() >= Ownership::MOVES_KEPT_MIN;
        let has_moved = |key: &[u8]| may_lack_moves || moves.iter().any(|moved| moved.keys.contains(key));
        let is_lost = |key: &&Bytes| owns(next, key) && !has(key) && has_moved(key);

        let definitions = held.map(|held| &held.definition).into_iter().chain([next]);
        let starts = definitions.flat_map(|it| &it.ownership.starts).map(|(start, _)| start);
        let spans = copies.iter().copied().chain(moves.iter().map(|moved| &moved.keys));
        let edges = spans.flat_map(|keys| keys.end.iter().chain([&keys.start]));
        let (mut bounds, mut lost) = (BTreeSet::from_iter(starts.chain(edges)).into_iter(), Vec::new());
        while let Some(start) = bounds.find(is_lost) {
            lost.push(KeySpan { start: start.clone(), end: bounds.find(|key| !is_lost(key)).cloned() });
        }
        Ok(lost)
    }
}

pub(crate) fn refusal(env: &Env, next: &Collection) -> Halt {
    let message = format!(
        "the disk that was vouched for in g{} is from before a range of {} moved there: repeat that group's addShard with \
         acceptDataLoss: true, and then put the range back with `waybill restore --lost-group`",
        env.group(),
        next.namespace
    );
    fail(Code::RangeLost, message)
}

/// The same definition under a version that no route names. A stale route could otherwise write to keys that have since left.
pub(crate) fn fenced(held: &Collection, group: GroupId) -> Collection {
    let mut fenced = held.clone();
    fenced.ownership.handovers = Handovers { after: held.version, through: held.version, latest: [(group, 0)].into() };
    fenced
}

/// The group gives up whatever it lacks of the ranges that had moved by then.
pub(crate) fn accept(
    env: &Env,
    log: &mut Log,
    store: &dyn Store,
    collection: CollectionId,
    through: Timestamp,
) -> Result<(), StoreError> {
    if through > accepted_through(env, log, store, collection)? {
        log.put_record(keys::accepted_loss(collection), &through);
    }
    Ok(())
}

/// No read of an earlier time is served, since it would find those ranges empty.
pub(crate) fn accepted_through(
    env: &Env,
    log: &Log,
    store: &dyn Store,
    collection: CollectionId,
) -> Result<Timestamp, StoreError> {
    if !env.term().was_vouched_since(Term(0)) {
        return Ok(Timestamp::ZERO);
    }
    Ok(log.view(store).record(&keys::accepted_loss(collection))?.unwrap_or_default())
}
